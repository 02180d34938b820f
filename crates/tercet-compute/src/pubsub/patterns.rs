//! Subscribed patterns by literal prefix, so that a message is not matched against all of them.

use std::collections::{BTreeMap, BTreeSet};

use ahash::HashMap;
use tercet_commands::{get_literal_prefix, matches_glob};

use super::Name;
use crate::long_names::is_match_slow;

/// Bounds the lookups and the hashed bytes for one message.
const MAX_PREFIX_LENGTH: usize = 128;

/// The patterns, by the length of their prefix and then by the prefix.
#[derive(Default)]
pub(super) struct PatternIndex(BTreeMap<usize, HashMap<Name, BTreeSet<Vec<u8>>>>);

fn get_indexed_prefix(pattern: &[u8]) -> &[u8] {
    get_literal_prefix(&pattern[..pattern.len().min(MAX_PREFIX_LENGTH)])
}

impl PatternIndex {
    pub fn insert(&mut self, pattern: &[u8]) {
        let prefix = get_indexed_prefix(pattern);
        let prefixes = self.0.entry(prefix.len()).or_default();
        prefixes.entry(prefix.into()).or_default().insert(pattern.to_vec());
    }

    pub fn remove(&mut self, pattern: &[u8]) {
        let prefix = get_indexed_prefix(pattern);
        let prefixes = self.0.get_mut(&prefix.len()).expect("the pattern was inserted");
        let patterns = prefixes.get_mut(prefix).expect("the pattern was inserted");
        patterns.remove(pattern);
        if patterns.is_empty() {
            prefixes.remove(prefix);
        }
        if prefixes.is_empty() {
            self.0.remove(&prefix.len());
        }
    }

    /// The patterns whose indexed prefix starts `channel`, each with the length of that prefix.
    fn find_candidates(&self, channel: &[u8]) -> impl Iterator<Item = (&[u8], usize)> {
        self.0.range(..=channel.len()).flat_map(move |(&length, prefixes)| {
            let patterns = prefixes.get(&channel[..length]).into_iter().flatten();
            patterns.map(move |pattern| (pattern.as_slice(), length))
        })
    }

    /// Omits the patterns of [`Self::copy_slow_candidates`], unless it `includes_slow` ones.
    pub fn find_matches(&self, channel: &[u8], includes_slow: bool) -> impl Iterator<Item = &[u8]> {
        let is_match = move |&(pattern, length): &(&[u8], usize)| {
            (includes_slow || !is_match_slow(pattern, channel))
                && matches_glob(&pattern[length..], &channel[length..])
        };
        self.find_candidates(channel).filter(is_match).map(|(pattern, _)| pattern)
    }

    pub fn copy_slow_candidates(&self, channel: &[u8]) -> Vec<Vec<u8>> {
        let patterns = self.find_candidates(channel).map(|(pattern, _)| pattern);
        patterns.filter(|pattern| is_match_slow(pattern, channel)).map(<[u8]>::to_vec).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_finds_the_same_patterns_as_a_linear_search() {
        let long_name = "a".repeat(MAX_PREFIX_LENGTH + 1);
        let mut patterns =
            ["", "*", "*b", "a", "a*", "a?", "a[b]", "a\\", "a\\*", "ab*", "b*", &long_name]
                .map(str::as_bytes)
                .to_vec();
        let mut index = PatternIndex::default();
        patterns.iter().for_each(|pattern| index.insert(pattern));
        while !patterns.is_empty() {
            for channel in ["", "a", "a*", "a\\", "ab", "abc", "b", &long_name].map(str::as_bytes) {
                let mut expected = patterns.clone();
                expected.retain(|pattern| matches_glob(pattern, channel));
                let mut actual = Vec::from_iter(index.find_matches(channel, true));
                expected.sort_unstable();
                actual.sort_unstable();
                assert_eq!(actual, expected);
            }
            index.remove(patterns.pop().unwrap());
        }
        assert!(index.0.is_empty());
    }
}
