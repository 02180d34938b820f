//! Calls of `apply.lua`, which applies commands together with a change of their slot's marker.

use std::sync::LazyLock;

use sha1::{Digest, Sha1};
use tercet_loader::{Pipeline, get_hash_tag};
use tercet_log::{Lsn, Slot};
use tercet_resp::{Protocol, ReplyWriter};

pub const SOURCE: &str = include_str!("apply.lua");
static DIGEST: LazyLock<String> =
    LazyLock::new(|| Sha1::digest(SOURCE).iter().map(|byte| format!("{byte:02x}")).collect());

/// Lua passes at most 8,000 arguments to a command. A part of this size has up to 6,146.
const PART_BYTES: usize = 48 << 10;

/// The value of a slot's marker key on the target, which identifies the slot's contents.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Marker(pub String);

/// Creates and interprets the markers of one Tercet cluster.
pub struct MarkerFormat {
    pub cluster_id: String,
}

impl MarkerFormat {
    pub fn format_lsn(&self, lsn: Lsn) -> Marker {
        Marker(format!("{}:{lsn}", self.cluster_id))
    }

    /// Returns a marker that has never been used, and that stands for no LSN.
    pub fn generate_unique(&self) -> Marker {
        Marker(format!("{}:partial:{:032x}", self.cluster_id, rand::random::<u128>()))
    }

    pub fn is_own(&self, marker: &Marker) -> bool {
        marker.0.starts_with(&self.cluster_id)
    }

    pub fn parse_lsn(&self, marker: &Marker) -> Option<Lsn> {
        marker.0.strip_prefix(&self.cluster_id)?.strip_prefix(':')?.parse().ok()
    }

    /// Adds a call that executes `commands` if the marker is `expected` and `required_keys` exist.
    pub fn add_call(
        &self,
        pipeline: &mut Pipeline,
        [expected, new]: [&Marker; 2],
        required_keys: &[&[u8]],
        commands: &Pipeline,
    ) {
        let (key, unknown) = (format_marker_key(pipeline.slot), self.generate_unique());
        let key_count = required_keys.len().to_string();
        let header = ["EVALSHA", &DIGEST, "1", &key, &expected.0, &new.0, &unknown.0, &key_count];
        let mut request = Vec::with_capacity(commands.requests.len() + 512);
        let mut writer = ReplyWriter::new(&mut request, Protocol::Resp2);
        header.iter().for_each(|word| writer.write_bulk(word));
        required_keys.iter().for_each(|key| writer.write_bulk(key));
        let mut argument_count = header.len() + required_keys.len();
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

pub fn format_marker_key(slot: Slot) -> String {
    format!("{}{{{}}}", tercet_loader::EXPORT_MARKER_PREFIX, get_hash_tag(slot))
}

/// Returns a pipeline for the commands of a call.
pub fn create_commands(slot: Slot, dialect: tercet_rdb::Dialect) -> Pipeline {
    Pipeline::with_format(slot, PART_BYTES, dialect)
}
