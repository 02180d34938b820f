//! A recursive-descent parser for paths.
//!
//! Beyond RFC 9535 it accepts what Redis and Valkey do: any punctuation that is not an operator in
//! a name without quotes, a dot before a bracket, and `=~`.

use std::borrow::Cow;

use super::patterns::PatternSyntax;
use super::{Comparator, Expression, Operand, Path, Query, Segment, Selector, Slice};
use crate::{JsonError, PackedValue, Result, Value};

const MAX_PATH_BYTES: usize = 1 << 20;
/// Bounds the stack of the parser and of the evaluator.
const MAX_NESTING_DEPTH: usize = 32;
const MAX_INTEGER: i64 = (1 << 53) - 1;

const COMPARATORS: [(&str, Comparator); 6] = [
    ("==", Comparator::Equal),
    ("!=", Comparator::NotEqual),
    ("<=", Comparator::LessOrEqual),
    (">=", Comparator::GreaterOrEqual),
    ("<", Comparator::Less),
    (">", Comparator::Greater),
];

pub(super) fn parse_path(text: &[u8]) -> Result<Path<'_>> {
    if text.len() > MAX_PATH_BYTES {
        return Err(JsonError::TooCostly("it is longer than 1 MiB"));
    }
    let text = str::from_utf8(text).map_err(|error| JsonError::InvalidPath {
        expected: "UTF-8",
        offset: error.valid_up_to(),
    })?;
    let mut parser = Parser { text, offset: 0, depth: 0, has_pattern: false };
    let mut path = Path { segments: Default::default(), is_legacy: true, has_pattern: false };
    match text.as_bytes() {
        [b'$'] | [b'$', b'.' | b'[' | b' ' | b'\t' | b'\n' | b'\r', ..] => {
            (parser.offset, path.is_legacy) = (1, false)
        }
        [] | [b'.'] => return Ok(path),
        [b'.' | b'[', ..] => {}
        _ => {
            let selector = parser.parse_shorthand()?;
            path.segments.push(Segment { selector, is_recursive: false });
        }
    }
    while let Some(segment) = parser.parse_segment()? {
        path.segments.push(segment);
    }
    path.has_pattern = parser.has_pattern;
    if parser.offset < text.len() { parser.fail("'.' or '['") } else { Ok(path) }
}

#[inline]
fn is_name_byte(byte: u8) -> bool {
    const TABLE: [bool; 256] = {
        let (mut table, mut index, operators) = ([true; 256], 0, b".[]()<>=!&|,'\"*?");
        while index < operators.len() {
            table[operators[index] as usize] = false;
            index += 1;
        }
        table
    };
    byte > b' ' && TABLE[usize::from(byte)]
}

/// What can start a filter's test.
enum Term<'a> {
    Query(Query<'a>),
    Operand(Operand<'a>),
    Test(Expression<'a>),
}

struct Parser<'a> {
    text: &'a str,
    offset: usize,
    depth: usize,
    has_pattern: bool,
}

impl<'a> Parser<'a> {
    fn fail<T>(&self, expected: &'static str) -> Result<T> {
        Err(JsonError::InvalidPath { expected, offset: self.offset })
    }

    #[inline]
    fn peek_byte(&self) -> Option<u8> {
        self.text.as_bytes().get(self.offset).copied()
    }

    #[inline]
    fn take_prefix(&mut self, prefix: &str) -> bool {
        let is_present = self.text.as_bytes()[self.offset..].starts_with(prefix.as_bytes());
        self.offset += if is_present { prefix.len() } else { 0 };
        is_present
    }

    /// `predicate` must give one result for all bytes above 127.
    #[inline]
    fn take_while(&mut self, predicate: impl Fn(u8) -> bool) -> &'a str {
        let start = self.offset;
        self.offset += self.text.bytes().skip(start).take_while(|&byte| predicate(byte)).count();
        &self.text[start..self.offset]
    }

    #[inline]
    fn skip_whitespace(&mut self) {
        while matches!(self.peek_byte(), Some(b' ' | b'\t' | b'\n' | b'\r')) {
            self.offset += 1;
        }
    }

    /// Takes `token`, if it is next, and the whitespace around it.
    #[inline]
    fn take_token(&mut self, token: &str) -> bool {
        self.skip_whitespace();
        let is_present = self.take_prefix(token);
        self.skip_whitespace();
        is_present
    }

    fn expect_closing(&mut self, bracket: &str, expected: &'static str) -> Result<()> {
        self.skip_whitespace();
        if self.take_prefix(bracket) { Ok(()) } else { self.fail(expected) }
    }

    fn parse_nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_NESTING_DEPTH {
            return Err(JsonError::TooCostly("its filters are nested more than 32 levels deep"));
        }
        self.depth += 1;
        let result = parse(self);
        self.depth -= 1;
        result
    }

    #[inline(always)]
    fn parse_segment(&mut self) -> Result<Option<Segment<'a>>> {
        let start = self.offset;
        self.skip_whitespace();
        let is_recursive = self.take_prefix("..");
        let has_dot = is_recursive || self.take_prefix(".");
        let selector = if self.take_prefix("[") {
            self.parse_bracket()?
        } else if has_dot {
            self.parse_shorthand()?
        } else {
            self.offset = start;
            return Ok(None);
        };
        Ok(Some(Segment { selector, is_recursive }))
    }

    #[inline(always)]
    fn parse_shorthand(&mut self) -> Result<Selector<'a>> {
        match self.take_while(is_name_byte) {
            "" if self.take_prefix("*") => Ok(Selector::Wildcard),
            "" => self.fail("a name or '*'"),
            name => Ok(Selector::Name(name.into())),
        }
    }

    fn parse_bracket(&mut self) -> Result<Selector<'a>> {
        self.skip_whitespace();
        let mut selector = self.parse_selector()?;
        if self.take_token(",") {
            let mut selectors = vec![selector, self.parse_selector()?];
            while self.take_token(",") {
                selectors.push(self.parse_selector()?);
            }
            selector = Selector::Union(selectors);
        }
        self.expect_closing("]", "',' or ']'")?;
        Ok(selector)
    }

    fn parse_selector(&mut self) -> Result<Selector<'a>> {
        if matches!(self.peek_byte(), Some(b'"' | b'\'')) {
            return self.parse_string().map(Selector::Name);
        } else if self.take_prefix("*") {
            return Ok(Selector::Wildcard);
        } else if self.take_token("?") {
            return Ok(Selector::Filter(Box::new(self.parse_nested(Self::parse_disjunction)?)));
        }
        let start = self.parse_integer()?;
        if !self.take_token(":") {
            return start
                .map_or_else(|| self.fail("a selector"), |index| Ok(Selector::Index(index)));
        }
        let end = self.parse_integer()?;
        let step = if self.take_token(":") { self.parse_integer()? } else { None };
        Ok(Selector::Slice(Box::new(Slice { start, end, step: step.unwrap_or(1) })))
    }

    fn parse_integer(&mut self) -> Result<Option<i64>> {
        let digits = self.take_while(|byte| byte.is_ascii_digit() || byte == b'-');
        match (digits.as_bytes(), digits.parse::<i64>()) {
            ([], _) => Ok(None),
            ([b'0', _, ..] | [b'-', b'0', ..], _) => self.fail("an index without a leading zero"),
            // No array is that long, so the clamp changes no match, and prevents an overflow.
            (_, Ok(number)) => Ok(Some(number.clamp(-MAX_INTEGER, MAX_INTEGER))),
            _ => self.fail("an index of at most 64 bits"),
        }
    }

    /// The next byte is the opening quote.
    fn parse_string(&mut self) -> Result<Cow<'a, str>> {
        let quote = self.text.as_bytes()[self.offset];
        self.offset += 1;
        let is_plain = |byte| byte >= b' ' && byte != b'\\' && byte != b'"' && byte != quote;
        let prefix = self.take_while(is_plain);
        if self.peek_byte() == Some(quote) {
            self.offset += 1;
            return Ok(prefix.into());
        }
        // Apart from the quotes, the escapes are those of JSON.
        let mut json = format!("\"{prefix}");
        loop {
            let (text, length) = match self.text.as_bytes()[self.offset..] {
                [byte, ..] if byte == quote => break,
                [b'"', ..] => ("\\\"", 1),
                [b'\\', b'\'', ..] if quote == b'\'' => ("'", 2),
                [b'\\', byte, ..] if byte.is_ascii() && (byte != b'"' || quote == b'"') => {
                    (&self.text[self.offset..][..2], 2)
                }
                _ => return self.fail("a valid escape or the closing quote"),
            };
            self.offset += length;
            json += text;
            json += self.take_while(is_plain);
        }
        let text: String =
            serde_json::from_str(&(json + "\"")).or_else(|_| self.fail("valid escapes"))?;
        self.offset += 1;
        Ok(text.into())
    }

    fn parse_disjunction(&mut self) -> Result<Expression<'a>> {
        self.parse_list("||", Expression::Or, |parser| {
            parser.parse_list("&&", Expression::And, Self::parse_test)
        })
    }

    fn parse_list(
        &mut self,
        separator: &str,
        combine: fn(Vec<Expression<'a>>) -> Expression<'a>,
        parse_part: fn(&mut Self) -> Result<Expression<'a>>,
    ) -> Result<Expression<'a>> {
        let mut parts = vec![parse_part(self)?];
        while self.take_token(separator) {
            parts.push(parse_part(self)?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { combine(parts) })
    }

    fn parse_test(&mut self) -> Result<Expression<'a>> {
        let is_negated = self.take_token("!");
        let expression = if self.take_token("(") {
            let expression = self.parse_nested(Self::parse_disjunction)?;
            self.expect_closing(")", "')'")?;
            expression
        } else {
            let term = self.parse_term()?;
            let comparator =
                COMPARATORS.iter().find(|entry| !is_negated && self.take_token(entry.0));
            match (term, comparator) {
                (term, Some(&(_, comparator))) => Expression::Comparison(
                    self.to_operand(term)?,
                    comparator,
                    self.parse_operand()?,
                ),
                (term, None) if !is_negated && self.take_token("=~") => Expression::PatternTest {
                    text: self.to_operand(term)?,
                    pattern: self.parse_operand()?,
                    syntax: PatternSyntax::Native,
                },
                (Term::Query(query), None) => Expression::Exists(query),
                (Term::Test(test), None) => test,
                (Term::Operand(_), None) => return self.fail("a comparison"),
            }
        };
        self.has_pattern |= matches!(expression, Expression::PatternTest { .. });
        Ok(if is_negated { Expression::Not(Box::new(expression)) } else { expression })
    }

    fn parse_operand(&mut self) -> Result<Operand<'a>> {
        let term = self.parse_term()?;
        self.to_operand(term)
    }

    fn to_operand(&self, term: Term<'a>) -> Result<Operand<'a>> {
        match term {
            Term::Operand(operand) => Ok(operand),
            Term::Query(query) if query.segments.iter().all(Segment::is_singular) => {
                Ok(Operand::Value(query))
            }
            _ => self.fail("a single value"),
        }
    }

    fn parse_query(&mut self) -> Result<Query<'a>> {
        let is_absolute = self.take_prefix("$");
        if !is_absolute && !self.take_prefix("@") {
            return self.fail("'@' or '$'");
        }
        let segments = std::iter::from_fn(|| self.parse_segment().transpose());
        Ok(Query { is_absolute, segments: segments.collect::<Result<_>>()? })
    }

    fn parse_term(&mut self) -> Result<Term<'a>> {
        let literal = match self.peek_byte() {
            Some(b'$' | b'@') => return self.parse_query().map(Term::Query),
            Some(b'"' | b'\'') => Value::String(self.parse_string()?.as_bytes()).into(),
            _ => {
                let word =
                    self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte));
                if self.take_prefix("(") {
                    return self.parse_nested(|parser| parser.parse_call(word));
                }
                PackedValue::parse(word.as_bytes()).or_else(|_| self.fail("a value"))?
            }
        };
        Ok(Term::Operand(Operand::Literal(literal)))
    }

    fn parse_call(&mut self, name: &str) -> Result<Term<'a>> {
        self.skip_whitespace();
        let term = match name {
            "length" => Term::Operand(Operand::Length(Box::new(self.parse_operand()?))),
            "count" => Term::Operand(Operand::Count(self.parse_query()?)),
            "value" => Term::Operand(Operand::Value(self.parse_query()?)),
            "match" | "search" => {
                let text = self.parse_operand()?;
                if !self.take_token(",") {
                    return self.fail("','");
                }
                let syntax = PatternSyntax::Standard { is_anchored: name == "match" };
                Term::Test(Expression::PatternTest { text, pattern: self.parse_operand()?, syntax })
            }
            _ => return self.fail("the function length, count, value, match or search"),
        };
        self.expect_closing(")", "')'")?;
        Ok(term)
    }
}
