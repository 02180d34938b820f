//! Keys whose value in Tercet may differ from the source's although every command was replayed. The
//! cut-over copies them again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use tercet_commands::{CommandSpec, KeyFlags, resolve_command};
use tercet_loader::{BATCH_BYTES, ClusterClient, UnconfirmedKeys, check_transient_errors};
use tercet_migration::rdb_input::read_snapshot;
use tercet_migration::topology::Shard;
use tercet_migration::upstream::Upstream;
use tercet_migration::verify::{Version, build_version_query, parse_version};
use tercet_rdb::{HashField, RdbValue};

use crate::expiring_hashes::ExpiringHashes;
use crate::source::commands::SourceState;
use crate::source::json;
use crate::source::rewrite::has_message_id;

#[derive(Clone, Copy, PartialEq)]
enum KeyState {
    Pending,
    /// The key is being read from the source, and no command has named it since that began.
    Fetching,
}

pub struct UncertainKeys {
    unconfirmed_keys: UnconfirmedKeys,
    states: Mutex<BTreeMap<Vec<u8>, KeyState>>,
    pub expiring_hashes: Mutex<ExpiringHashes>,
    /// The streams whose message IDs were replayed with the default `stream-idmp-*` settings.
    deduplicated_streams: Mutex<BTreeSet<Vec<u8>>>,
}

/// Whether Tercet can compute another result than the source did from the same keys.
fn has_uncertain_result(name: &str, arguments: &[&[u8]], source: SourceState) -> bool {
    let has_word =
        |word: &[u8]| arguments.iter().any(|argument| argument.eq_ignore_ascii_case(word));
    match name {
        // The order of ties is unspecified, and a pattern can name an expired field. See also
        // `rewrite_sort_patterns`.
        "sort" => has_word(b"BY") || has_word(b"GET"),
        "xadd" if source.has_other_deduplication_limits && has_message_id(arguments) => true,
        // Redis replicates an approximate trim with these options as one that removes less.
        "xadd" | "xtrim" => has_word(b"MINID") && (has_word(b"ACKED") || has_word(b"DELREF")),
        "geosearchstore" | "georadius" | "georadiusbymember" => has_word(b"COUNT"),
        // A lexical range is unspecified unless all scores are equal.
        "zremrangebylex" => true,
        "zrangestore" => has_word(b"BYLEX"),
        // A source skips a field that has expired without replicating that, and Tercet's clock is stopped.
        "hpexpireat" | "hpersist" => {
            let has_one_field =
                matches!(arguments, [.., word, b"1", _] if word.eq_ignore_ascii_case(b"FIELDS"));
            !has_one_field
        }
        "copy" | "hgetdel" => source.is_valkey,
        _ => name.starts_with("json.") && json::has_uncertain_result(name, arguments, source),
    }
}

/// A source replicates a write over an expired field as HDEL and that write. If the hash has no
/// other field, a replay loses the key's TTL, which the source keeps.
#[derive(Clone, Default)]
pub struct OverwriteDetector {
    /// The key and the last field of the previous command, if that was HDEL.
    deletion: Option<[Vec<u8>; 2]>,
}

impl OverwriteDetector {
    /// Takes each command of a stream. Returns its key if it names the field that was just deleted.
    pub fn check_command<'a>(&mut self, arguments: &[&'a [u8]]) -> Option<&'a [u8]> {
        let previous = self.deletion.take();
        let &[name, key, .., last_field] = arguments else { return None };
        if name.eq_ignore_ascii_case(b"HDEL") {
            self.deletion = Some([key.to_vec(), last_field.to_vec()]);
        }
        let [deleted_key, field] = previous?;
        (deleted_key == key && arguments[2..].contains(&&field[..])).then_some(key)
    }
}

impl UncertainKeys {
    pub fn new(unconfirmed_keys: UnconfirmedKeys) -> Self {
        let (states, expiring_hashes, deduplicated_streams) = Default::default();
        Self { unconfirmed_keys, states, expiring_hashes, deduplicated_streams }
    }

    fn lock_states(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, KeyState>> {
        let mut states = self.states.lock();
        states.extend(
            self.unconfirmed_keys.take_new_keys().into_iter().map(|key| (key, KeyState::Pending)),
        );
        states
    }

    /// Must precede the queueing of the command. Returns whether its result is uncertain.
    pub fn record_command(&self, arguments: &[&[u8]], source: SourceState) -> bool {
        let Ok(spec) = resolve_command(arguments) else { return false };
        let may_lack_key =
            source.is_valkey && self.expiring_hashes.lock().check_command(spec, arguments);
        if matches!(spec.name, "del" | "unlink") {
            let mut states = self.lock_states();
            for key in spec.get_keys(arguments) {
                if states.remove(key) == Some(KeyState::Fetching) {
                    states.insert(key.to_vec(), KeyState::Pending);
                }
            }
            return false;
        }
        let is_uncertain = may_lack_key || has_uncertain_result(spec.name, arguments, source);
        if !is_uncertain {
            self.track_deduplicated_stream(spec.name, arguments);
        }
        self.add_written_keys(spec, arguments, is_uncertain)
    }

    fn track_deduplicated_stream(&self, name: &str, arguments: &[&[u8]]) {
        let key = match (name, arguments) {
            ("xadd", [_, key, ..]) if has_message_id(arguments) => key,
            ("rename" | "renamenx" | "copy", [_, source, target, ..])
                if self.deduplicated_streams.lock().contains(*source) =>
            {
                target
            }
            _ => return,
        };
        self.deduplicated_streams.lock().insert(key.to_vec());
    }

    pub fn has_deduplicated_streams(&self) -> bool {
        !self.deduplicated_streams.lock().is_empty()
    }

    /// Call if the source may have had other `stream-idmp-*` settings than at the connection.
    pub fn add_deduplicated_streams(&self) {
        let keys = std::mem::take(&mut *self.deduplicated_streams.lock());
        self.lock_states().extend(keys.into_iter().map(|key| (key, KeyState::Pending)));
    }

    /// Adds the keys that a command writes, if it `is_uncertain` or has an uncertain key. Returns
    /// whether that is so.
    pub fn add_written_keys(
        &self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        is_uncertain: bool,
    ) -> bool {
        let mut states = self.lock_states();
        if !is_uncertain && !spec.get_keys(arguments).any(|key| states.contains_key(key)) {
            return false;
        }
        let keys = spec.get_keys_with_flags(arguments);
        let written_keys = keys.filter(|(_, flags)| !flags.contains(KeyFlags::RO));
        states.extend(written_keys.map(|(key, _)| (key.to_vec(), KeyState::Pending)));
        true
    }

    pub fn add_key(&self, key: &[u8]) {
        self.lock_states().insert(key.to_vec(), KeyState::Pending);
    }

    /// Must precede the queueing of the deletion of whole slots.
    pub fn record_flush(&self) {
        self.lock_states().values_mut().for_each(|state| *state = KeyState::Pending);
    }

    /// Returns the keys to read from the source.
    pub fn start_fetch(&self) -> Vec<Vec<u8>> {
        let mut states = self.lock_states();
        states.values_mut().for_each(|state| *state = KeyState::Fetching);
        states.keys().cloned().collect()
    }

    /// Must follow the queueing of the value that was read.
    pub fn finish_fetch(&self, key: &[u8]) {
        let mut states = self.lock_states();
        if states.get(key) == Some(&KeyState::Fetching) {
            states.remove(key);
        }
    }
}

/// Keys, each with its version unless it is absent.
pub type Versions = BTreeMap<Vec<u8>, Option<Version>>;

/// Removes some of `keys`, and returns their current versions in `shard`.
pub async fn fetch_versions(shard: &Shard, keys: &mut Vec<Vec<u8>>) -> Result<Versions> {
    const KEYS_PER_FETCH: usize = 4096;
    let start_index = keys.len().saturating_sub(KEYS_PER_FETCH);
    let requests: Vec<_> =
        keys[start_index..].iter().flat_map(|key| build_version_query(key).requests).collect();
    let reply_count = 2 * (keys.len() - start_index);
    let replies = shard.connect_to_primary().await?.exchange(&[&requests], reply_count).await?;
    check_transient_errors(&replies)?;
    if let Ok(versions) = replies.chunks(2).map(parse_version).collect::<Result<Vec<_>>>() {
        return Ok(keys.drain(start_index..).zip(versions).collect());
    }
    // The user need not have access to keys, and Redis 6.2 lacks PEXPIRETIME.
    let mut versions: Versions = keys.drain(..).map(|key| (key, None)).collect();
    let upstream = Upstream::select_primary(shard).await?;
    upstream
        .read_new_snapshot(move |data| {
            read_snapshot(data, &Mutex::default(), |reader| {
                match versions.get_mut(&reader.get_key().name) {
                    Some(version) => {
                        let deadline_ms = reader.get_key().deadline_ms;
                        *version = reader.read_nonempty_value()?.map(|value| (value, deadline_ms));
                    }
                    None => while reader.read_value_part(BATCH_BYTES)? {},
                }
                Ok(())
            })?;
            Ok(versions)
        })
        .await
}

/// Returns the small hashes among `versions` that Tercet already has. Most uncertain keys are such,
/// and one pipeline of reads is much faster than a transaction for each.
pub async fn find_equal_hashes(
    client: &ClusterClient,
    versions: &Versions,
) -> Result<Vec<Vec<u8>>> {
    /// Bounds the replies to the reads of one fetch.
    const MAX_HASH_BYTES: usize = 16 << 10;
    fn sort_fields<'a>(fields: &'a [HashField<'a>]) -> Vec<&'a HashField<'a>> {
        let mut fields = Vec::from_iter(fields);
        fields.sort_unstable_by_key(|&field| &field.name);
        fields
    }
    let hashes = Vec::from_iter(versions.iter().filter_map(|(key, version)| {
        let Some((RdbValue::Hash(fields), deadline_ms)) = version else { return None };
        let size_bytes: usize =
            fields.iter().map(|field| field.name.len() + field.value.len()).sum();
        (size_bytes <= MAX_HASH_BYTES).then_some((key, fields, *deadline_ms))
    }));
    let queries = Vec::from_iter(hashes.iter().map(|(key, ..)| build_version_query(key)));
    let (replies, mut equal_keys) = (client.execute_pipelines(&queries).await?, Vec::new());
    for ((key, fields, deadline_ms), replies) in hashes.into_iter().zip(replies) {
        if let Ok(Some((RdbValue::Hash(tercet_fields), tercet_deadline_ms))) =
            parse_version(&replies)
            && tercet_deadline_ms == deadline_ms
            && sort_fields(&tercet_fields) == sort_fields(fields)
        {
            equal_keys.push(key.clone());
        }
    }
    Ok(equal_keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The end-to-end tests have no Redis 8.8.
    #[test]
    fn trim_by_id_that_depends_on_consumer_groups_is_uncertain() {
        let keys = UncertainKeys::new(UnconfirmedKeys::default());
        for command in [
            "XTRIM a MINID = 1-0 ACKED",
            "XADD b DELREF MINID = 1-0 11-0 field value",
            "XTRIM c MINID = 1-0",
            "XTRIM d MAXLEN = 1 ACKED",
        ] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            keys.record_command(&arguments, SourceState::default());
        }
        assert_eq!(keys.start_fetch(), [b"a", b"b"]);
    }

    #[test]
    fn message_id_is_uncertain_if_the_source_has_other_limits() {
        let keys = UncertainKeys::new(UnconfirmedKeys::default());
        for (command, has_other_deduplication_limits) in [
            ("XADD a MAXLEN = 9 IDMP shop 1 1-0 field value", true),
            ("XADD b IDMPAUTO shop 1-0 field value", true),
            ("XADD c 1-0 IDMP value", true),
            ("XADD d IDMP shop 1 1-0 field value", false),
        ] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            let source = SourceState { has_other_deduplication_limits, ..Default::default() };
            keys.record_command(&arguments, source);
        }
        assert_eq!(keys.start_fetch(), [b"a", b"b"]);
    }

    #[test]
    fn stream_with_message_ids_is_uncertain_after_a_change_of_settings() {
        let keys = UncertainKeys::new(UnconfirmedKeys::default());
        for command in ["XADD a IDMP shop 1 1-0 f v", "RENAME a b", "XADD c 1-0 f v", "COPY c d"] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            keys.record_command(&arguments, SourceState::default());
        }
        assert!(keys.start_fetch().is_empty());
        keys.add_deduplicated_streams();
        assert_eq!(keys.start_fetch(), [b"a", b"b"]);
    }

    /// Redis 7.2, which the end-to-end tests use, has no field deadlines.
    #[test]
    fn hpersist_of_several_fields_from_redis_is_uncertain() {
        let keys = UncertainKeys::new(UnconfirmedKeys::default());
        for command in ["HPERSIST one FIELDS 1 a", "HPERSIST two FIELDS 2 a b"] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            keys.record_command(&arguments, SourceState::default());
        }
        assert_eq!(keys.start_fetch(), [b"two"]);
    }
}
