//! `cjson.decode`. Unlike a strict JSON parser, it accepts strings that are not UTF-8 and, by
//! default, every number that `strtod` does, because existing scripts depend on both.

use std::ffi::c_int;

use super::check_depth;
use super::json::Setting;
use crate::lua::Lua;

/// The most that is scanned of a string between two polls for interrupts.
const MAX_CHUNK_BYTES: usize = 2048;

pub(super) extern "C-unwind" fn decode_json(lua: Lua) -> c_int {
    lua.check_argument(lua.get_top() == 1, 1, c"expected 1 argument");
    let input = &*lua.check_string(1);
    if matches!(input, [0, _, ..] | [_, 0, ..]) {
        lua.raise("JSON parser does not support UTF-16 or UTF-32");
    }
    // White space and numbers are scanned without a poll.
    lua.poll_interrupt(input.len());
    let mut decoder = Decoder { lua, input, offset: 0, token_offset: 0, unescaped: Vec::new() };
    let token = decoder.read_token();
    decoder.complete_value(token, 1);
    decoder.expect_token(Token::End, "the end");
    lua.drop_buffer(decoder.unescaped);
    1
}

/// Reading a string, number, boolean or null also pushes its value.
#[derive(Clone, Copy, PartialEq)]
enum Token {
    Punctuation(u8),
    String,
    Number,
    Boolean,
    Null,
    End,
    Invalid(&'static str),
}

impl Token {
    fn get_name(self) -> &'static str {
        match self {
            Self::Punctuation(b'{') => "T_OBJ_BEGIN",
            Self::Punctuation(b'}') => "T_OBJ_END",
            Self::Punctuation(b'[') => "T_ARR_BEGIN",
            Self::Punctuation(b']') => "T_ARR_END",
            Self::Punctuation(b':') => "T_COLON",
            Self::Punctuation(_) => "T_COMMA",
            Self::String => "T_STRING",
            Self::Number => "T_NUMBER",
            Self::Boolean => "T_BOOLEAN",
            Self::Null => "T_NULL",
            Self::End => "T_END",
            Self::Invalid(reason) => reason,
        }
    }
}

struct Decoder<'a> {
    lua: Lua<'a>,
    /// The whole of a Lua string, so a NUL byte follows it.
    input: &'a [u8],
    offset: usize,
    token_offset: usize,
    unescaped: Vec<u8>,
}

impl Decoder<'_> {
    fn reject_token(&self, token: Token, expected: &str) -> ! {
        let offset =
            if matches!(token, Token::Invalid(_)) { self.offset } else { self.token_offset };
        self.lua.raise(format!(
            "Expected {expected} but found {} at character {}",
            token.get_name(),
            offset + 1
        ))
    }

    fn expect_token(&mut self, expected: Token, description: &str) {
        let token = self.read_token();
        if token != expected {
            self.reject_token(token, description);
        }
    }

    /// Reads the rest of the value that starts with `token`, leaving the value at the top.
    fn complete_value(&mut self, token: Token, depth: usize) {
        let (end, expected_separator) = match token {
            Token::String | Token::Number | Token::Boolean | Token::Null => return,
            Token::Punctuation(b'[') => (b']', "comma or array end"),
            Token::Punctuation(b'{') => (b'}', "comma or object end"),
            _ => self.reject_token(token, "value"),
        };
        check_depth(self.lua, depth, Setting::DecodeMaxDepth.get_value(self.lua), || {
            format!("Found too many nested data structures ({depth}) at character {}", self.offset)
        });
        self.lua.push_table(0);
        for index in 1.. {
            let token = self.read_token();
            if index == 1 && token == Token::Punctuation(end) {
                return;
            } else if end == b']' {
                self.complete_value(token, depth + 1);
                self.lua.set_element(-2, index);
            } else if token == Token::String {
                self.expect_token(Token::Punctuation(b':'), "colon");
                let token = self.read_token();
                self.complete_value(token, depth + 1);
                self.lua.set_entry(-3);
            } else {
                self.reject_token(token, "object key string");
            }
            match self.read_token() {
                Token::Punctuation(b',') => {}
                Token::Punctuation(byte) if byte == end => return,
                token => self.reject_token(token, expected_separator),
            }
        }
    }

    fn read_token(&mut self) -> Token {
        self.offset += self.input[self.offset..]
            .iter()
            .take_while(|byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'))
            .count();
        self.lua.poll_interrupt(self.offset - self.token_offset);
        self.token_offset = self.offset;
        let (token, length) = match self.input[self.offset..] {
            [] | [0, ..] => return Token::End,
            [b'"', ..] => {
                return self.read_string().map_or_else(Token::Invalid, |()| Token::String);
            }
            [byte @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (Token::Punctuation(byte), 1),
            [b't', b'r', b'u', b'e', ..] => (Token::Boolean, 4),
            [b'f', b'a', b'l', b's', b'e', ..] => (Token::Boolean, 5),
            [b'n', b'u', b'l', b'l', ..] => (Token::Null, 4),
            _ => return self.read_number(),
        };
        match token {
            Token::Boolean => self.lua.push_boolean(self.input[self.offset] == b't'),
            Token::Null => self.lua.push_json_null(),
            _ => {}
        }
        self.offset += length;
        token
    }

    fn read_number(&mut self) -> Token {
        let text = &self.input[self.offset..];
        let invalid = Token::Invalid(if matches!(text[0], b'-' | b'0'..=b'9') {
            "invalid number"
        } else {
            "invalid token"
        });
        let is_standard = match text.strip_prefix(b"-").unwrap_or(text) {
            [b'0', b'x' | b'X' | b'0'..=b'9', ..] => false,
            digits => digits.first().is_some_and(u8::is_ascii_digit),
        };
        if !is_standard && Setting::DecodeInvalidNumbers.get_value(self.lua) == 0 {
            return invalid;
        }
        let mut end = std::ptr::null_mut();
        // SAFETY: `text` is a suffix of a Lua string, which is NUL-terminated.
        let value = unsafe { libc::strtod(text.as_ptr().cast(), &mut end) };
        let length = end.addr() - text.as_ptr().addr();
        if length == 0 {
            return invalid;
        }
        self.offset += length;
        self.lua.push_number(value);
        Token::Number
    }

    fn read_string(&mut self) -> Result<(), &'static str> {
        self.unescaped.clear();
        self.offset += 1;
        loop {
            let remaining = &self.input[self.offset..];
            let chunk = remaining.iter().take(MAX_CHUNK_BYTES);
            let length = chunk.take_while(|byte| !matches!(byte, b'"' | b'\\' | 0)).count();
            self.unescaped.extend_from_slice(&remaining[..length]);
            self.offset += length;
            if self.unescaped.len() >= MAX_CHUNK_BYTES {
                self.lua.check_buffer(&mut self.unescaped, 0, length);
            }
            let byte = match remaining[length..] {
                [b'"', ..] => break,
                _ if length == MAX_CHUNK_BYTES => continue,
                [b'\\', b'u', ..] => {
                    let character =
                        self.decode_unicode_escape().ok_or("invalid unicode escape code")?;
                    self.unescaped.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                    self.offset += 6 * character.len_utf16();
                    continue;
                }
                [b'\\', byte @ (b'"' | b'\\' | b'/'), ..] => byte,
                [b'\\', b'b', ..] => 8,
                [b'\\', b't', ..] => b'\t',
                [b'\\', b'n', ..] => b'\n',
                [b'\\', b'f', ..] => 12,
                [b'\\', b'r', ..] => b'\r',
                [b'\\', ..] => return Err("invalid escape code"),
                _ => return Err("unexpected end of string"),
            };
            self.unescaped.push(byte);
            self.offset += 2;
        }
        self.offset += 1;
        self.lua.push_string(&self.unescaped);
        Ok(())
    }

    /// Decodes one `\uXXXX` escape, or two that form a surrogate pair.
    fn decode_unicode_escape(&self) -> Option<char> {
        let code_units = self.input[self.offset..].chunks_exact(6).map_while(|escape| {
            let mut digits = escape.strip_prefix(b"\\u")?.iter();
            digits.try_fold(0, |code_unit, &digit| {
                Some(code_unit << 4 | char::from(digit).to_digit(16)? as u16)
            })
        });
        char::decode_utf16(code_units).next()?.ok()
    }
}
