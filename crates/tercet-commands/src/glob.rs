//! Redis's glob patterns, as used by KEYS, SCAN, PSUBSCRIBE and ACL rules.

use crate::{CommandError, CommandResult};

/// The most bytes after a pattern's literal prefix. Each byte of a text may be compared with all.
const MAX_PATTERN_BYTES: usize = 1024;

/// Refuses a pattern whose matching could block an event loop.
pub fn check_glob(pattern: &[u8]) -> CommandResult {
    if pattern.len() - get_literal_prefix(pattern).len() > MAX_PATTERN_BYTES {
        let message = format!("pattern exceeds {MAX_PATTERN_BYTES} bytes after its literal prefix");
        return Err(CommandError::Internal(message.into()));
    }
    Ok(())
}

/// Returns whether `text` matches `pattern`, in O(`pattern.len()` × `text.len()`) time at worst.
pub fn matches_glob(pattern: &[u8], text: &[u8]) -> bool {
    let (mut pattern, mut text) = (pattern, text);
    // Only the most recent `*` needs a retry: it can absorb whatever an earlier one could.
    let mut retry: Option<(&[u8], &[u8])> = None;
    while let Some((&byte, remaining_text)) = text.split_first() {
        if let [b'*', remaining_pattern @ ..] = pattern {
            if remaining_pattern.is_empty() {
                return true;
            }
            pattern = remaining_pattern;
            retry = Some((pattern, text));
        } else if let Some(remaining_pattern) = match_token(pattern, byte) {
            (pattern, text) = (remaining_pattern, remaining_text);
        } else if let Some((retry_pattern, retry_text)) = retry {
            (pattern, text) = (retry_pattern, &retry_text[1..]);
            retry = Some((pattern, text));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&byte| byte == b'*')
}

/// Returns the part of `pattern` before its first special character.
pub fn get_literal_prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
}

/// Returns the rest of `pattern` if its first token matches `byte`.
fn match_token(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (is_match, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (is_member, rest) = match_class(class, byte);
            (!is_member, rest)
        }
        [b'[', class @ ..] => match_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    is_match.then_some(rest)
}

/// Returns whether `class` contains `byte`, and the pattern after the closing bracket.
fn match_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut is_member = false;
    loop {
        let (first, last, rest) = match class {
            [] => return (is_member, class),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] => return (is_member, rest),
            [first, b'-', last, rest @ ..] => (first.min(last), first.max(last), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        is_member |= (*first..=*last).contains(&byte);
        class = rest;
    }
}
