//! Support for the targets that damage the engine's sample data directory. They recompute checksums
//! after the damage, since otherwise no change would reach a parser.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use tercet_data::KeyHasher;
use tercet_engine::fs::{AlignedBuffer, File, FileSystem};
use tercet_engine::{Engine, EngineConfig, Pacer, ScanRequest, Selection};
use tercet_log::HashRange;
use tercet_simdisk::SimulatedDisk;

const SAMPLE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/tercet-engine/tests/data/format-1");
const SAMPLE_SLOT: u16 = 1;
const SAMPLE_HASHER: KeyHasher = KeyHasher::new(7);
/// A longer sequence of zeros is padding, which is not worth changing.
const MAX_ZERO_COUNT: usize = 16;

static SAMPLE_FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let entries = std::fs::read_dir(SAMPLE_DIRECTORY).unwrap().map(Result::unwrap);
    let mut files: Vec<_> = entries
        .map(|entry| {
            (entry.file_name().into_string().unwrap(), std::fs::read(entry.path()).unwrap())
        })
        .collect();
    files.sort();
    files
});

pub fn read_length(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

/// Stores at `offset` the CRC-32C, XOR `mask`, of the `length` bytes that follow it.
pub fn write_checksum(bytes: &mut [u8], offset: usize, length: usize, mask: u32) -> Option<()> {
    let (checksum, data) = bytes.get_mut(offset..offset + 4 + length)?.split_first_chunk_mut()?;
    *checksum = (crc_fast::crc32_iscsi(data) ^ mask).to_le_bytes();
    Some(())
}

/// The bytes that an input can change, as file indexes and offsets.
pub struct MutableBytes(Vec<(usize, usize)>);

impl MutableBytes {
    pub fn find(file_prefix: &str) -> Self {
        let mut locations = Vec::new();
        for (file_index, (name, bytes)) in SAMPLE_FILES.iter().enumerate() {
            for offset in (0..bytes.len()).filter(|_| name.starts_with(file_prefix)) {
                if bytes[offset.saturating_sub(MAX_ZERO_COUNT)..=offset]
                    .iter()
                    .any(|&byte| byte != 0)
                {
                    locations.push((file_index, offset));
                }
            }
        }
        Self(locations)
    }

    /// Each three bytes of `input` are a location and its new value. `repair_checksums` receives a
    /// changed file's number, its original contents and its new contents.
    pub fn run_engine(&self, input: &[u8], repair_checksums: impl Fn(u32, &[u8], &mut [u8])) {
        let mut files = SAMPLE_FILES.clone();
        for &[low, high, value] in input.as_chunks().0 {
            let (file_index, offset) =
                self.0[usize::from(u16::from_le_bytes([low, high])) % self.0.len()];
            files[file_index].1[offset] = value;
        }
        let file_system = SimulatedDisk::new(0).mount();
        for ((name, mut bytes), (_, original)) in files.into_iter().zip(&*SAMPLE_FILES) {
            if bytes != *original {
                repair_checksums(
                    name.split_once('-').unwrap().1.parse().unwrap(),
                    original,
                    &mut bytes,
                );
            }
            let mut buffer = AlignedBuffer::new(bytes.len());
            buffer.copy_from_slice(&bytes);
            file_system.create(&name).unwrap().write_direct(0, &buffer).unwrap();
        }
        _ = read_and_compact(file_system);
    }
}

/// Errors are expected. Panics, hangs and large allocations are not.
fn read_and_compact(file_system: impl FileSystem) -> tercet_engine::Result<()> {
    let config =
        EngineConfig { segment_bytes: 16 << 10, block_bytes: 1024, ..EngineConfig::minimal() };
    let (engine, _writer) = Engine::open(file_system, config, 1)?;
    engine.read_log(&[(SAMPLE_SLOT, 1)], false, &Pacer::default(), &mut |_| ControlFlow::Continue(()));
    let select_key = |key| Selection::Key {
        key_hash: SAMPLE_HASHER.hash_key(key),
        key,
        member_range: HashRange::ALL,
    };
    for selection in [Selection::ALL, select_key(&b"board"[..]), select_key(b"session")] {
        for max_key_bytes in [None, Some(100)] {
            let request = ScanRequest {
                max_lsn: u64::MAX,
                slot: SAMPLE_SLOT,
                commit_lsn: 0,
                min_lsn: 0,
                selection,
                max_key_bytes,
            };
            _ = engine.create_scanner(Pacer::default()).scan(request, &mut |_| ControlFlow::Continue(()));
        }
    }
    engine.run_scrub_step()?;
    engine.request_flush();
    while engine.run_flush_step(&mut |_| {})? || engine.run_compaction_step(&mut |_| {})? {}
    Ok(())
}
