//! The objects of a backup.
//!
//! A data object is a concatenation of *frames*, each a zstd-compressed sequence of postcard-encoded
//! [`Item`]s of one slot group. An increment's [`Manifest`] lists its frames and their checksums.
//! It is written last, so an increment exists completely or not at all.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, Lsn, SLOT_COUNT, Slot};
use tercet_wire::ClusterVersion;
use xxhash_rust::xxh3::xxh3_128;

use crate::failure::Damage;
use crate::{Item, stored};

const MAGIC: [u8; 4] = *b"TCTB";
const FORMAT_VERSION: u32 = 3;
const CHECKPOINT_FORMAT_VERSION: u32 = 2;
/// The first that may write increments of format 3.
pub const FORMAT_3_CLUSTER_VERSION: ClusterVersion = ClusterVersion(6);
const COMPRESSION_LEVEL: i32 = 1;

/// The index of 64 consecutive slots, the smallest unit that a restore reads.
pub type SlotGroup = u8;
pub const GROUP_COUNT: usize = 256;
const SLOTS_PER_GROUP: usize = SLOT_COUNT / GROUP_COUNT;

pub fn get_slot_group(slot: Slot) -> SlotGroup {
    (usize::from(slot) / SLOTS_PER_GROUP) as SlotGroup
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub group: SlotGroup,
    pub object_index: u32,
    pub offset: u64,
    pub length: u32,
    pub uncompressed_length: u32,
    pub checksum: u32,
}

impl Frame {
    /// Appends the compressed `items` to `object`.
    pub fn encode(
        group: SlotGroup,
        items: &[u8],
        object_index: u32,
        object: &mut Vec<u8>,
    ) -> Result<Self> {
        let compressed = zstd::bulk::compress(items, COMPRESSION_LEVEL)?;
        let frame = Self {
            group,
            object_index,
            offset: object.len() as u64,
            length: compressed.len().try_into()?,
            uncompressed_length: items.len().try_into()?,
            checksum: crc_fast::crc32_iscsi(&compressed),
        };
        object.extend_from_slice(&compressed);
        Ok(frame)
    }

    pub fn decode(&self, compressed: &[u8]) -> Result<Vec<Item>> {
        ensure!(
            crc_fast::crc32_iscsi(compressed) == self.checksum,
            "checksum mismatch in the frame at offset {}",
            self.offset
        );
        let encoded = zstd::bulk::decompress(compressed, self.uncompressed_length as usize)?;
        let (mut input, mut items) = (&encoded[..], Vec::new());
        while !input.is_empty() {
            let (item, rest) = postcard::take_from_bytes::<stored::Item>(input)?;
            items.push(item.into());
            input = rest;
        }
        Ok(items)
    }

    pub fn end_offset(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// Layout, little-endian: magic (4 bytes), format version (4), CRC-32C of the rest (4), postcard.
/// From format 2 on an [`Extension`] follows, and in format 3 `is_time_disputed` and `lsn_index`. The times are those of the storage nodes, or in format 1
/// of the command's machine.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster_id: u64,
    /// The increments up to this one hold every write acknowledged before this time.
    pub start_ms: u64,
    /// They hold no write made after this time.
    pub end_ms: u64,
    /// Some slot has a snapshot instead of its records, so its intermediate states are missing.
    pub has_snapshots: bool,
    /// The controller's key-value map at `end_ms`: functions, users and settings. Empty in format 2.
    pub metadata: Metadata,
    /// Each slot's items are in this order.
    pub frames: Vec<Frame>,
    /// `None` in format 1.
    #[serde(skip)]
    pub extension: Option<Extension>,
    /// Its times, and those of its records, may be one zone's wrong ones. If so, a byte 1 follows the extension.
    #[serde(skip)]
    pub is_time_disputed: bool,
    /// Each slot's last LSN up to this increment, by which a reader finds where to continue. It is empty
    /// in most increments, and in single backups. `None` before format 3.
    #[serde(skip)]
    pub lsn_index: Option<Vec<Lsn>>,
}

pub type Metadata = BTreeMap<String, Bytes>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extension {
    /// Since the previous increment, in order. The first increment sets each key.
    pub metadata_changes: Vec<MetadataChange>,
    /// The changes so far include all before this time, which is at most `start_ms`.
    pub metadata_confirmed_ms: u64,
    /// Records that follow `frames`, and were not known to be committed. They count only if this is
    /// the last increment that is replayed.
    pub tail_frames: Vec<Frame>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetadataChange {
    /// When the command saw the change.
    pub time_ms: u64,
    /// The change was not made before this time.
    pub earliest_ms: u64,
    pub key: String,
    pub value: Option<Bytes>,
}

impl MetadataChange {
    /// Returns the changes that turn `old` into `new`.
    pub fn list_differences(old: &Metadata, new: &Metadata, time_ms: u64) -> Vec<Self> {
        let deleted_keys = old.keys().filter(|&key| !new.contains_key(key));
        let changed_keys = new.keys().filter(|&key| old.get(key) != new.get(key));
        let create_change = |key: &String| Self {
            time_ms,
            earliest_ms: time_ms,
            key: key.clone(),
            value: new.get(key).cloned(),
        };
        deleted_keys.chain(changed_keys).map(create_change).collect()
    }

    pub fn apply_to(&self, metadata: &mut Metadata) {
        match &self.value {
            Some(value) => metadata.insert(self.key.clone(), value.clone()),
            None => metadata.remove(&self.key),
        };
    }
}

/// Precedes each manifest of a continuous backup, so that another command can continue from there.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub next_increment: usize,
    /// Each slot's last archived LSN.
    pub lsns: BTreeMap<Slot, Option<Lsn>>,
    pub epochs: BTreeMap<Slot, Epoch>,
    /// The result of [`compute_digests`].
    pub metadata_digests: Metadata,
    pub metadata_confirmed_ms: u64,
    pub stored_bytes: u64,
}

impl Checkpoint {
    pub fn encode(&self) -> Result<Vec<u8>> {
        let body = zstd::bulk::compress(&postcard::to_stdvec(self)?, COMPRESSION_LEVEL)?;
        Ok(add_header(CHECKPOINT_FORMAT_VERSION, &body))
    }

    pub fn decode(input: &[u8]) -> Result<Self> {
        Ok(postcard::from_bytes(&zstd::decode_all(split_header(input)?.1)?)?)
    }
}

/// Replaces each value with its hash.
pub fn compute_digests(metadata: &Metadata) -> Metadata {
    let compute_digest = |value| Bytes::copy_from_slice(&xxh3_128(value).to_le_bytes());
    metadata.iter().map(|(key, value)| (key.clone(), compute_digest(&value[..]))).collect()
}

fn add_header(version: u32, body: &[u8]) -> Vec<u8> {
    [&MAGIC[..], &version.to_le_bytes(), &compute_checksum(version, body).to_le_bytes(), body]
        .concat()
}

/// From format 3 on it depends on the version, since one bit distinguishes that from 1 and from 2.
fn compute_checksum(version: u32, body: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(body) ^ if version > 2 { version } else { 0 }
}

/// Returns the format version and the body.
fn split_header(input: &[u8]) -> Result<(u32, &[u8])> {
    let &[magic, version, checksum] =
        input.as_chunks().0.first_chunk().context("manifest is truncated")?;
    let (version, body) = (u32::from_le_bytes(version), &input[12..]);
    ensure!(magic == MAGIC, "invalid magic number");
    ensure!(
        (1..=FORMAT_VERSION).contains(&version),
        "backup has format version {version}, but this release supports only versions up to {FORMAT_VERSION}"
    );
    ensure!(compute_checksum(version, body) == u32::from_le_bytes(checksum), "checksum mismatch");
    Ok((version, body))
}

/// Decodes a manifest or a checkpoint. One that a later release may have written is not damaged.
pub fn decode_object<T>(name: &str, input: &[u8], decode: fn(&[u8]) -> Result<T>) -> Result<T> {
    let version = input.strip_prefix(&MAGIC).and_then(<[u8]>::first_chunk);
    let is_newer = version.is_some_and(|&version| u32::from_le_bytes(version) > FORMAT_VERSION);
    let message = format!("cannot decode {name}");
    if is_newer { decode(input).context(message) } else { decode(input).context(Damage(message)) }
}

impl Manifest {
    pub fn encode(&self) -> Result<Vec<u8>> {
        Ok(match (&self.extension, &self.lsn_index) {
            (Some(extension), Some(index)) => {
                let body = postcard::to_stdvec(&(self, extension, self.is_time_disputed, index))?;
                add_header(3, &body)
            }
            (Some(extension), None) => {
                let mut body = postcard::to_stdvec(&(self, extension))?;
                body.extend(self.is_time_disputed.then_some(1));
                add_header(2, &body)
            }
            (None, _) => add_header(1, &postcard::to_stdvec(self)?),
        })
    }

    pub fn decode(input: &[u8]) -> Result<Self> {
        let (version, body) = split_header(input)?;
        let (manifest, rest) = postcard::take_from_bytes(body)?;
        let (extension, rest) =
            (version > 1).then(|| postcard::take_from_bytes(rest)).transpose()?.unzip();
        let (is_time_disputed, index) = match rest {
            Some([flag, index @ ..]) => (*flag == 1, index),
            _ => (false, &[][..]),
        };
        let lsn_index = (version > 2).then(|| postcard::from_bytes(index)).transpose()?;
        Ok(Self { extension, is_time_disputed, lsn_index, ..manifest })
    }

    pub fn get_tail_frames(&self) -> &[Frame] {
        self.extension.as_ref().map_or(&[], |extension| &extension.tail_frames)
    }

    /// Of the data objects.
    pub fn count_stored_bytes(&self) -> u64 {
        self.frames.iter().chain(self.get_tail_frames()).map(|frame| u64::from(frame.length)).sum()
    }
}

/// Names sort by time, such as `20270108T043300.123Z`.
pub fn format_backup_name(start_ms: u64) -> String {
    format_time(start_ms).to_string().replace(['-', ':'], "")
}

/// Returns `None` unless `name` is a result of [`format_backup_name`].
pub fn parse_backup_name(name: &str) -> Option<u64> {
    let [year, month, day_and_hour, minute, rest] =
        [0..4, 4..6, 6..11, 11..13, 13..name.len()].map(|range| name.get(range));
    let text = format!("{}-{}-{}:{}:{}", year?, month?, day_and_hour?, minute?, rest?);
    let time = humantime::parse_rfc3339(&text).ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(time.as_millis() as u64).filter(|&time_ms| format_backup_name(time_ms) == name)
}

/// The directories of a backup, in the order of their deletion: a writer stops once its
/// reservation is gone, and a backup without manifests is never restored.
pub const OBJECT_DIRECTORIES: [&str; 4] = ["checkpoints", "writers", "manifests", "data"];

/// Whether a backup can have written `name` in one of its [`OBJECT_DIRECTORIES`].
pub fn is_object_name(directory: &str, name: &str) -> bool {
    let is_number = |text: &str, min_length| {
        text.len() >= min_length && text.bytes().all(|byte| byte.is_ascii_digit())
    };
    match (directory, name.split_once('-')) {
        ("writers", None) => is_number(name, 20),
        ("manifests" | "checkpoints", None) => is_number(name, 8),
        ("data", Some((increment, index))) => is_number(increment, 8) && is_number(index, 6),
        _ => false,
    }
}

pub fn format_reservation_path(backup_name: &str, writer_id: u64) -> String {
    format!("{backup_name}/writers/{writer_id:020}")
}

pub fn format_continuation_path(parent: &str, first_increment: usize, id: u32) -> String {
    format!("{parent}/{first_increment:08}-{id:08x}")
}

/// Returns the parent and the first increment, if `path` is a continuation's.
pub fn parse_continuation_path(path: &str) -> Option<(&str, usize)> {
    let (parent, name) = path.rsplit_once('/')?;
    let (first_increment, id) = name.split_once('-')?;
    let (first_increment, id) = (first_increment.parse().ok()?, u32::from_str_radix(id, 16).ok()?);
    let is_exact = format_continuation_path(parent, first_increment, id) == path;
    is_exact.then_some((parent, first_increment))
}

/// A continuation shares its earlier increments with its parent.
fn find_increment_directory(path: &str, increment: usize) -> &str {
    match parse_continuation_path(path) {
        Some((parent, first)) if increment < first => find_increment_directory(parent, increment),
        _ => path,
    }
}

/// Two objects take turns, so that the last manifest's remains until the next manifest exists.
pub fn format_checkpoint_path(backup_name: &str, increment: usize) -> String {
    format!("{backup_name}/checkpoints/{:08}", increment % 2)
}

pub fn format_manifest_path(backup_name: &str, increment: usize) -> String {
    format!("{}/manifests/{increment:08}", find_increment_directory(backup_name, increment))
}

pub fn format_data_path(backup_name: &str, increment: usize, object_index: u32) -> String {
    let directory = find_increment_directory(backup_name, increment);
    format!("{directory}/data/{increment:08}-{object_index:06}")
}

pub fn format_time(time_ms: u64) -> impl Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_exact_backup_names_are_parsed() {
        for time_ms in (0..4_000_000_000_000).step_by(3_999_999_937) {
            assert_eq!(parse_backup_name(&format_backup_name(time_ms)), Some(time_ms));
        }
        let foreign_names =
            ["20261209T205156Z", "2026-12-09T20:51:56.000Z", "20261209T205156.0000Z", "20€1Z", ""];
        assert_eq!(foreign_names.map(parse_backup_name), [None; 5]);
    }

    #[test]
    fn manifest_rejects_every_bit_flip_and_truncation() {
        let create_extension =
            || Some(Extension { metadata_confirmed_ms: 4, ..Extension::default() });
        check_encoding(None, None);
        check_encoding(create_extension(), None);
        check_encoding(create_extension(), Some(vec![7, 300]));
    }

    #[test]
    fn later_format_is_no_damage() {
        let is_damage = |version| {
            let result = decode_object("manifest", &add_header(version, &[]), Manifest::decode);
            crate::failure::is_damage(&result.unwrap_err())
        };
        assert_eq!([FORMAT_VERSION, FORMAT_VERSION + 1].map(is_damage), [true, false]);
    }

    fn check_encoding(extension: Option<Extension>, lsn_index: Option<Vec<Lsn>>) {
        let frames = vec![Frame::default()];
        let manifest =
            Manifest { start_ms: 5, frames, extension, lsn_index, ..Manifest::default() };
        let encoded = manifest.encode().unwrap();
        assert_eq!(Manifest::decode(&encoded).unwrap(), manifest);
        for bit_index in 0..encoded.len() * 8 {
            let mut corrupt = encoded.clone();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(Manifest::decode(&corrupt).is_err(), "bit_index {bit_index}");
            assert!(Manifest::decode(&encoded[..bit_index / 8]).is_err());
        }
    }
}
