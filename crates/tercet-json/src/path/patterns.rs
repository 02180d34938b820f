//! The regular expressions of filters.
//!
//! Only a lazy DFA runs them, and it fails when its cache is full. A search therefore takes one
//! step for each byte, whatever the pattern is.

use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;

use crate::{JsonError, Result};

const MAX_PATTERN_COUNT: usize = 16;
const MAX_PATTERN_BYTES: usize = 1024;
const MAX_AUTOMATON_BYTES: usize = 1 << 20;
const TOO_COMPLEX: JsonError = JsonError::TooCostly("its regular expression is too complex");

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PatternSyntax {
    /// That of the `regex` crate, for `=~`.
    Native,
    /// RFC 9485, for `match` and `search`.
    Standard { is_anchored: bool },
}

struct Pattern {
    source: Vec<u8>,
    syntax: PatternSyntax,
    /// `None` if `source` is invalid. Such a pattern matches nothing.
    automaton: Option<(DFA, Cache)>,
}

/// The patterns that one evaluation has compiled.
#[derive(Default)]
pub(super) struct Patterns(Vec<Pattern>);

impl Patterns {
    pub fn test_text(&mut self, source: &[u8], syntax: PatternSyntax, text: &[u8]) -> Result<bool> {
        let is_same = |pattern: &Pattern| pattern.source == source && pattern.syntax == syntax;
        let index = self.0.iter().position(is_same).unwrap_or(self.0.len());
        if index == MAX_PATTERN_COUNT {
            return Err(JsonError::TooCostly("it uses more than 16 regular expressions"));
        } else if index == self.0.len() {
            let automaton = compile_pattern(source, syntax)?;
            self.0.push(Pattern { source: source.to_vec(), syntax, automaton });
        }
        let Some((dfa, cache)) = &mut self.0[index].automaton else { return Ok(false) };
        let result = dfa.try_search_fwd(cache, &Input::new(text).earliest(true));
        result.map(|found| found.is_some()).map_err(|_| TOO_COMPLEX)
    }
}

/// In RFC 9485, `^` and `$` are ordinary characters, except for the `^` that negates a class.
fn escape_anchors(source: &str) -> String {
    let (mut output, mut previous) = (String::new(), None);
    for character in source.chars() {
        if matches!((previous, character), (None | Some('['), '$') | (None, '^')) {
            output.push('\\');
        }
        output.push(character);
        previous = Some(character).filter(|_| previous != Some('\\') && "\\[".contains(character));
    }
    output
}

fn compile_pattern(source: &[u8], syntax: PatternSyntax) -> Result<Option<(DFA, Cache)>> {
    if source.len() > MAX_PATTERN_BYTES {
        return Err(TOO_COMPLEX);
    }
    let source = String::from_utf8_lossy(source);
    // With the flag `R`, a dot matches no carriage return.
    let source = match syntax {
        PatternSyntax::Native => source.into_owned(),
        PatternSyntax::Standard { is_anchored } => {
            let group = format!("(?R:{})", escape_anchors(&source));
            if is_anchored { format!(r"\A{group}\z") } else { group }
        }
    };
    let limits = thompson::Config::new().nfa_size_limit(Some(MAX_AUTOMATON_BYTES));
    let nfa = match thompson::Compiler::new().configure(limits).build(&source) {
        Ok(nfa) => nfa,
        Err(error) if error.size_limit().is_some() => return Err(TOO_COMPLEX),
        Err(_) => return Ok(None),
    };
    let config = DFA::config().minimum_cache_clear_count(Some(0)).unicode_word_boundary(true);
    let dfa = DFA::builder().configure(config).build_from_nfa(nfa).map_err(|_| TOO_COMPLEX)?;
    let cache = dfa.create_cache();
    Ok(Some((dfa, cache)))
}
