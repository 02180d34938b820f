//! Hashes that Valkey may still have after a replay of its commands has deleted them.
//!
//! Its HDEL keeps a field that has expired, but is replicated with all fields. If those were the last
//! ones, only the source retains the key and its TTL, which a later command can make visible.

use std::collections::HashMap;

use tercet_commands::CommandSpec;
use xxhash_rust::xxh3::xxh3_64;

/// For the digest of each key that may have field deadlines, whether HDEL may have kept a field.
#[derive(Default)]
pub struct ExpiringHashes(HashMap<u64, bool>);

impl ExpiringHashes {
    pub fn add_key(&mut self, key: &[u8]) {
        self.0.entry(xxh3_64(key)).or_default();
    }

    /// Takes each command of a stream. Returns whether it names a key that only the source may have.
    pub fn check_command(&mut self, spec: &CommandSpec, arguments: &[&[u8]]) -> bool {
        let mut digests = spec.get_keys(arguments).map(xxh3_64);
        match (spec.name, arguments) {
            ("del" | "unlink", _) => {
                digests.for_each(|digest| _ = self.0.remove(&digest));
                return false;
            }
            // HDEL of one field is replicated only if it has deleted that.
            ("hdel", [_, key, fields @ ..]) => {
                self.0.entry(xxh3_64(key)).and_modify(|may_remain| *may_remain |= fields.len() > 1);
                return false;
            }
            ("hpexpireat" | "hsetex" | "hgetex" | "restore", [_, key, ..]) => self.add_key(key),
            ("rename" | "renamenx" | "copy", [_, key, destination, ..])
                if self.0.contains_key(&xxh3_64(key)) =>
            {
                self.add_key(destination)
            }
            _ => {}
        }
        digests.any(|digest| self.0.get(&digest) == Some(&true))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_after_hdel_of_several_fields_with_deadlines_is_uncertain() {
        let mut hashes = ExpiringHashes::default();
        for (command, expected) in [
            ("HDEL a x y", false),
            ("HPEXPIREAT a 1 FIELDS 1 x", false),
            ("HDEL a x", false),
            ("RENAME a b", false),
            ("HDEL b x y", false),
            ("HSET b x 1", true),
            ("DEL b", false),
            ("HSET b x 1", false),
        ] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            let spec = tercet_commands::resolve_command(&arguments).unwrap();
            assert_eq!(hashes.check_command(spec, &arguments), expected, "{command}");
        }
    }
}
