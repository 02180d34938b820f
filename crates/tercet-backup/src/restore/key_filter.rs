//! `--key` and `--hash-tag`: the restore of a few keys.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use tercet_log::Slot;
use tercet_resp::{SLOT_COUNT, hash_slot};

#[derive(Clone, Debug, clap::Args)]
pub struct KeyFilter {
    /// Restore only this key; may be repeated
    #[arg(long, value_name = "KEY", conflicts_with = "users_and_settings")]
    key: Vec<OsString>,

    /// Restore only the keys with this hash tag, given without its braces; may be repeated
    #[arg(long, value_name = "TAG", conflicts_with = "users_and_settings")]
    hash_tag: Vec<OsString>,
}

fn find_hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    Some(&rest[..rest.iter().position(|&byte| byte == b'}')?]).filter(|tag| !tag.is_empty())
}

impl KeyFilter {
    pub fn selects_all(&self) -> bool {
        self.key.is_empty() && self.hash_tag.is_empty()
    }

    pub fn selects_key(&self, key: &[u8]) -> bool {
        self.selects_all()
            || self.key.iter().any(|selected| selected.as_bytes() == key)
            || self.hash_tag.iter().any(|tag| find_hash_tag(key) == Some(tag.as_bytes()))
    }

    /// Returns the slots that can have selected keys.
    pub fn list_slots(&self) -> BTreeSet<Slot> {
        if self.selects_all() {
            return (0..SLOT_COUNT).collect();
        }
        let tags =
            self.hash_tag.iter().map(|tag| hash_slot(&[b"{", tag.as_bytes(), b"}"].concat()));
        self.key.iter().map(|key| hash_slot(key.as_bytes())).chain(tags).collect()
    }
}
