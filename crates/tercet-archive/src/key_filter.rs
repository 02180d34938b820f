//! `--key` and `--hash-tag`: a few keys of a backup.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use tercet_loader::quote_bytes;
use tercet_log::Slot;
use tercet_resp::{SLOT_COUNT, hash_slot};

const KEY_FLAG: &str = "--key";

#[derive(Clone, Debug, clap::Args)]
pub struct KeyFilter {
    /// Select only this key; may be repeated
    #[arg(long, value_name = "KEY")]
    key: Vec<OsString>,

    /// Select only the keys with this hash tag, given without its braces; may be repeated
    #[arg(long, value_name = "TAG", value_parser = OsStringValueParser::new().try_map(check_hash_tag))]
    hash_tag: Vec<OsString>,
}

fn check_hash_tag(tag: OsString) -> Result<OsString> {
    ensure!(
        !tag.is_empty() && !tag.as_bytes().contains(&b'}'),
        "expected the text between the braces"
    );
    Ok(tag)
}

fn find_hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    Some(&rest[..rest.iter().position(|&byte| byte == b'}')?]).filter(|tag| !tag.is_empty())
}

fn get_tag_slot(tag: &[u8]) -> Slot {
    hash_slot(&[b"{", tag, b"}"].concat())
}

impl KeyFilter {
    pub fn selects_all(&self) -> bool {
        self.key.is_empty() && self.hash_tag.is_empty()
    }

    pub fn selects_key(&self, key: &[u8]) -> bool {
        self.selects_all() || self.find_matches(key).next().is_some()
    }

    pub fn iter_keys(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        self.key.iter().map(|key| key.as_bytes()).filter(move |key| hash_slot(key) == slot)
    }

    pub fn iter_hash_tags(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        self.hash_tag.iter().map(|tag| tag.as_bytes()).filter(move |tag| get_tag_slot(tag) == slot)
    }

    /// Returns each flag with its value.
    fn iter_selectors(&self) -> impl Iterator<Item = (&'static str, &[u8])> {
        let keys = self.key.iter().map(|key| (KEY_FLAG, key.as_bytes()));
        keys.chain(self.hash_tag.iter().map(|tag| ("--hash-tag", tag.as_bytes())))
    }

    /// Returns the indexes of the selectors that match `key`.
    pub fn find_matches(&self, key: &[u8]) -> impl Iterator<Item = usize> {
        self.iter_selectors().enumerate().filter_map(move |(index, (flag, value))| {
            let part = if flag == KEY_FLAG { Some(key) } else { find_hash_tag(key) };
            (part == Some(value)).then_some(index)
        })
    }

    pub fn describe_unmatched(&self, matched_indexes: &BTreeSet<usize>) -> String {
        let selectors = self.iter_selectors().enumerate();
        (selectors.filter(|(index, _)| !matched_indexes.contains(index)))
            .map(|(_, (flag, value))| format!("\nNo key matched {flag} {}.", quote_bytes(value)))
            .collect()
    }

    /// Returns the slots that can have selected keys.
    pub fn list_slots(&self) -> BTreeSet<Slot> {
        if self.selects_all() {
            return (0..SLOT_COUNT).collect();
        }
        let tags = self.hash_tag.iter().map(|tag| get_tag_slot(tag.as_bytes()));
        self.key.iter().map(|key| hash_slot(key.as_bytes())).chain(tags).collect()
    }
}
