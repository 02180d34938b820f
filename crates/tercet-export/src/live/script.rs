//! Calls of `apply.lua`, which applies commands together with a change of their slot's marker, and
//! of `run_if.lua`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use sha1::{Digest, Sha1};
use tercet_loader::Pipeline;
pub use tercet_loader::format_export_marker_key as format_marker_key;
use tercet_log::Slot;
use tercet_migration::topology::Shard;
use tercet_reader::Position;
use tercet_resp::{Protocol, ReplyWriter, SLOT_COUNT};

pub const SOURCES: [&str; 2] = [include_str!("apply.lua"), include_str!("run_if.lua")];
static DIGESTS: LazyLock<[String; 2]> = LazyLock::new(|| {
    SOURCES.map(|source| Sha1::digest(source).iter().map(|byte| format!("{byte:02x}")).collect())
});

/// Lua passes at most 8,000 arguments to a command. A part of this size has up to 6,146.
const PART_BYTES: usize = 48 << 10;

/// The value of a slot's marker key on the target, which identifies the slot's contents.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Marker(pub String);

/// What the changes of a key assume about its value on the target. Each implies the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Requirement {
    Exists,
    /// It is no sparse HyperLogLog, whose bytes can differ from Tercet's after an import.
    NotSparse,
    /// No command can make the change, so the key must be written whole.
    Replacement,
}

pub type Requirements<'a> = BTreeMap<&'a [u8], Requirement>;

/// Creates and interprets the markers of one Tercet cluster.
pub struct MarkerFormat {
    cluster_id: String,
    /// The value of the run keys while this process may write.
    pub run_id: String,
    /// For each slot, the slot of its shard's run key.
    run_slots: Vec<Slot>,
}

impl MarkerFormat {
    pub fn new(cluster_id: String, shards: &[Shard]) -> Self {
        let mut run_slots = vec![0; SLOT_COUNT.into()];
        for shard in shards {
            shard
                .slots
                .iter()
                .for_each(|slot| run_slots[usize::from(slot)] = shard.get_first_slot());
        }
        Self {
            run_id: format!("{cluster_id}:{:032x}", rand::random::<u128>()),
            cluster_id,
            run_slots,
        }
    }

    pub fn format_run_key(&self, slot: Slot) -> String {
        format_marker_key(self.run_slots[usize::from(slot)]) + ":run"
    }

    /// Encodes a call that executes `command` if the run key is `expected`. The key is its second word.
    pub fn encode_conditional(&self, slot: Slot, expected: &str, command: &[&str]) -> Pipeline {
        let header =
            ["EVALSHA", &DIGESTS[1], "1", command[1], &self.format_run_key(slot), expected];
        Pipeline::from_command(
            slot,
            &Vec::from_iter(header.iter().chain(command).map(|word| word.as_bytes())),
        )
    }

    pub fn format_position(&self, position: Position) -> Marker {
        Marker(format!("{}:{position}", self.cluster_id))
    }

    /// Returns a marker that has never been used, and that stands for no LSN.
    pub fn generate_unique(&self) -> Marker {
        Marker(format!("{}:partial:{:032x}", self.cluster_id, rand::random::<u128>()))
    }

    pub fn is_own(&self, marker: &Marker) -> bool {
        marker.0.starts_with(&self.cluster_id)
    }

    pub fn parse_position(&self, marker: &Marker) -> Option<Position> {
        marker.0.strip_prefix(&self.cluster_id)?.strip_prefix(':')?.parse().ok()
    }

    /// Adds a call that executes `commands` if the marker is `expected` and `requirements` hold.
    pub fn add_call(
        &self,
        pipeline: &mut Pipeline,
        [expected, new]: [&Marker; 2],
        requirements: &Requirements,
        commands: &Pipeline,
    ) {
        let (key, unknown) = (format_marker_key(pipeline.slot), self.generate_unique());
        let key_count = requirements.len().to_string();
        let run_key = self.format_run_key(pipeline.slot);
        let header = [
            "EVALSHA",
            &DIGESTS[0],
            "1",
            &key,
            &expected.0,
            &new.0,
            &unknown.0,
            &run_key,
            &self.run_id,
            &key_count,
        ];
        let mut request = Vec::with_capacity(commands.requests.len() + 512);
        let mut writer = ReplyWriter::new(&mut request, Protocol::Resp2);
        header.iter().for_each(|word| writer.write_bulk(word));
        for (key, requirement) in requirements {
            writer.write_bulk(key);
            writer.write_bulk(format!("{requirement:?}"));
        }
        let mut argument_count = header.len() + 2 * requirements.len();
        for command in commands.iter_requests() {
            let (word_count, words) = split_request(command);
            writer.write_bulk_integer(word_count);
            writer.write_raw(words);
            argument_count += 1 + word_count;
        }
        writer.insert_array_header(0, argument_count);
        pipeline.add_request(&request);
    }
}

/// Returns the length of an encoded array, and its encoded elements.
fn split_request(request: &[u8]) -> (usize, &[u8]) {
    let digit_count = request[1..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let length =
        tercet_resp::parse_integer(&request[1..=digit_count]).expect("a request is an array");
    (length as usize, &request[digit_count + 3..])
}

/// Returns a pipeline for the commands of a call.
pub fn create_commands(slot: Slot, format: tercet_rdb::ValueFormat) -> Pipeline {
    Pipeline::with_format(slot, PART_BYTES, format)
}
