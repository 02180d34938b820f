//! The regular expressions of filters.
//!
//! Only a lazy DFA runs them, and it fails when its cache is full. A search therefore takes one
//! step for each byte, whatever the pattern is.

use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;

use super::case_folding::count_folded_characters;
use crate::budget::MAX_STEP_COUNT;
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
    automaton: Option<DFA>,
    /// Whether the current evaluation has used it.
    is_used: bool,
    cache: Option<Cache>,
}

/// The patterns that one command has compiled.
#[derive(Default)]
pub(crate) struct Patterns {
    compiled: Vec<Pattern>,
    /// Of all compilations. A small document's budget would not cover one.
    step_count: usize,
}

impl Patterns {
    pub(crate) const EMPTY: Self = Self { compiled: Vec::new(), step_count: 0 };

    /// Whether a search fills its cache must not depend on the command's other keys and paths.
    pub(super) fn begin_evaluation(&mut self) {
        for pattern in &mut self.compiled {
            (pattern.is_used, pattern.cache) = (false, None);
        }
    }

    pub(super) fn test_text(
        &mut self,
        source: &[u8],
        syntax: PatternSyntax,
        text: &[u8],
    ) -> Result<bool> {
        let is_same = |pattern: &Pattern| pattern.source == source && pattern.syntax == syntax;
        let index = match self.compiled.iter().position(is_same) {
            Some(index) => index,
            None => self.add_pattern(source, syntax)?,
        };
        let Pattern { automaton, is_used, cache, .. } = &mut self.compiled[index];
        *is_used = true;
        let Some(dfa) = automaton else { return Ok(false) };
        let cache = cache.get_or_insert_with(|| dfa.create_cache());
        let result = dfa.try_search_fwd(cache, &Input::new(text).earliest(true));
        result.map(|found| found.is_some()).map_err(|_| TOO_COMPLEX)
    }

    /// Returns its index.
    fn add_pattern(&mut self, source: &[u8], syntax: PatternSyntax) -> Result<usize> {
        if self.compiled.len() == MAX_PATTERN_COUNT {
            let index = self.compiled.iter().position(|pattern| !pattern.is_used);
            let error = JsonError::TooCostly("it uses more than 16 regular expressions");
            self.compiled.remove(index.ok_or(error)?);
        }
        let automaton = compile_pattern(source, syntax, &mut self.step_count)?;
        let source = source.to_vec();
        self.compiled.push(Pattern { source, syntax, automaton, is_used: true, cache: None });
        Ok(self.compiled.len() - 1)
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

fn compile_pattern(
    source: &[u8],
    syntax: PatternSyntax,
    step_count: &mut usize,
) -> Result<Option<DFA>> {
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
    // Case folding precedes the automaton, so its size limit does not stop that.
    *step_count += count_folded_characters(&source);
    if *step_count > MAX_STEP_COUNT {
        return Err(TOO_COMPLEX);
    }
    let limits = thompson::Config::new().nfa_size_limit(Some(MAX_AUTOMATON_BYTES));
    let nfa = match thompson::Compiler::new().configure(limits).build(&source) {
        Ok(nfa) => nfa,
        Err(error) if error.size_limit().is_some() => return Err(TOO_COMPLEX),
        Err(_) => return Ok(None),
    };
    *step_count += nfa.memory_usage();
    let config = DFA::config().minimum_cache_clear_count(Some(0)).unicode_word_boundary(true);
    DFA::builder().configure(config).build_from_nfa(nfa).map(Some).map_err(|_| TOO_COMPLEX)
}
