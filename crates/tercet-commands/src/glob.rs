//! Redis's glob patterns, as used by KEYS, SCAN, PSUBSCRIBE and ACL rules.

use crate::{CommandError, CommandResult};

/// The most bytes after a pattern's literal prefix. Each byte of a text may be compared with all.
const MAX_PATTERN_BYTES: usize = 1024;
/// Backtracking ends once it has compared this many bytes of the pattern.
const MAX_BACKTRACKING_STEPS: usize = 4096;
const WORD_BITS: usize = u64::BITS as usize;

/// Refuses a pattern whose matching could block an event loop.
pub fn check_glob(pattern: &[u8]) -> CommandResult {
    if pattern.len() - get_literal_prefix(pattern).len() > MAX_PATTERN_BYTES {
        let message = format!("pattern exceeds {MAX_PATTERN_BYTES} bytes after its literal prefix");
        return Err(CommandError::Internal(message.into()));
    }
    Ok(())
}

/// Returns whether `text` matches `pattern`. A long text costs one step for each of its bytes and
/// each 64 bytes of the pattern.
pub fn matches_glob(pattern: &[u8], text: &[u8]) -> bool {
    let (mut pattern, mut text) = (pattern, text);
    let mut step_count = 0;
    // Only the most recent `*` needs a retry: it can absorb whatever an earlier one could.
    let mut retry: Option<(&[u8], &[u8])> = None;
    while let Some((&byte, remaining_text)) = text.split_first() {
        if let [b'*', remaining_pattern @ ..] = pattern {
            if remaining_pattern.is_empty() {
                return true;
            }
            pattern = remaining_pattern;
            retry = Some((pattern, text));
            continue;
        }
        let (is_match, remaining_pattern) = match_token(pattern, byte);
        step_count += pattern.len() - remaining_pattern.len();
        if is_match {
            (pattern, text) = (remaining_pattern, remaining_text);
        } else if let Some((retry_pattern, retry_text)) = retry {
            (pattern, text) = (retry_pattern, &retry_text[1..]);
            if step_count > MAX_BACKTRACKING_STEPS {
                return matches_suffix(pattern, text);
            }
            retry = Some((pattern, text));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&byte| byte == b'*')
}

/// Returns whether `pattern` matches a suffix of `text`, by the Shift-And algorithm. Bit `n` of the
/// state is set if the first `n` tokens other than `*` can match up to the current byte.
fn matches_suffix(mut pattern: &[u8], text: &[u8]) -> bool {
    let (mut tokens, mut star_bits) = (Vec::new(), vec![1_u64]);
    while let Some((&first, rest)) = pattern.split_first() {
        if first == b'*' {
            star_bits[tokens.len() / WORD_BITS] |= 1 << (tokens.len() % WORD_BITS);
            pattern = rest;
        } else {
            tokens.push(pattern);
            star_bits.resize(tokens.len() / WORD_BITS + 1, 0);
            pattern = match_token(pattern, 0).1;
        }
    }
    let has_final_bit =
        |words: &[u64]| words[tokens.len() / WORD_BITS] >> (tokens.len() % WORD_BITS) & 1 == 1;
    let mut state = vec![0; star_bits.len()];
    state[0] = 1;
    let mut masks_by_byte = [const { Vec::new() }; 256];
    for &byte in text {
        let mask = &mut masks_by_byte[usize::from(byte)];
        if mask.is_empty() {
            mask.resize(state.len(), 0);
            for (index, token) in tokens.iter().enumerate() {
                mask[index / WORD_BITS] |=
                    u64::from(match_token(token, byte).0) << (index % WORD_BITS);
            }
        }
        let mut carry = 0;
        for index in 0..state.len() {
            let matched_bits = state[index] & mask[index];
            state[index] = state[index] & star_bits[index] | matched_bits << 1 | carry;
            carry = matched_bits >> (WORD_BITS - 1);
        }
        if has_final_bit(&state) && has_final_bit(&star_bits) {
            break;
        }
    }
    has_final_bit(&state)
}

/// Returns the part of `pattern` before its first special character.
pub fn get_literal_prefix(pattern: &[u8]) -> &[u8] {
    pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default()
}

/// Returns whether the first token of `pattern` matches `byte`, and the pattern after it.
fn match_token(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    match pattern {
        [] => (false, pattern),
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (is_member, rest) = match_class(class, byte);
            (!is_member, rest)
        }
        [b'[', class @ ..] => match_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    }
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

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn shift_and_agrees_with_backtracking() {
        let tokens = [
            ("a", "a"),
            ("b", "b"),
            ("*", ""),
            ("*", "ab"),
            ("?", "*"),
            ("[^a]", "b"),
            ("[*-a]", "a"),
            ("\\*", "*"),
        ];
        let rng = &mut rand::rng();
        for length in (0..140).cycle().take(20_000) {
            let mut pairs = Vec::from_iter((0..length).map(|_| *tokens.choose(rng).unwrap()));
            let edit =
                [("", ""), ("", "a"), ("b", ""), ("[", "a"), ("\\", "\\")].choose(rng).unwrap();
            pairs.insert(rand::random_range(0..=length), *edit);
            let (pattern, text): (String, String) = pairs.into_iter().unzip();
            let expected = matches_glob(format!("*{pattern}").as_bytes(), text.as_bytes());
            assert_eq!(
                matches_suffix(pattern.as_bytes(), text.as_bytes()),
                expected,
                "{pattern} {text}"
            );
        }
    }
}
