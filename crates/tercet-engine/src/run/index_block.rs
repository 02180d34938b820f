//! A run's fences and filters in memory, with checksums.
//!
//! They stay there for as long as the run, and one changed bit would hide a key or its last write
//! from a read that no second replica confirms.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

const CHUNK_LENGTH: usize = 64;

#[derive(Default)]
pub struct IndexBlock {
    pub(super) bytes: Box<[u8]>,
    checksums: Box<[u16]>,
}

fn compute_chunk_checksum(chunk: &[u8]) -> u16 {
    xxh3_64(chunk) as u16
}

impl IndexBlock {
    pub fn new(bytes: Box<[u8]>) -> Self {
        Self { checksums: bytes.chunks(CHUNK_LENGTH).map(compute_chunk_checksum).collect(), bytes }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.checksums[..])
    }

    /// The indexes of the chunks that overlap `part`, which is a slice of `bytes`.
    #[inline]
    fn find_chunks(&self, part: &[u8]) -> Range<usize> {
        let Some(first) = part.first() else { return 0..0 };
        let start = std::ptr::from_ref(first).addr() - self.bytes.as_ptr().addr();
        start / CHUNK_LENGTH..(start + part.len()).div_ceil(CHUNK_LENGTH)
    }

    #[inline]
    pub fn get_checksums(&self, part: &[u8]) -> &[u16] {
        &self.checksums[self.find_chunks(part)]
    }

    #[inline]
    pub fn is_intact(&self, part: &[u8]) -> bool {
        let chunks = self.bytes.chunks(CHUNK_LENGTH).skip(self.find_chunks(part).start);
        let is_valid = |(&expected, chunk)| compute_chunk_checksum(chunk) == expected;
        self.get_checksums(part).iter().zip(chunks).all(is_valid)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tercet_data::effect::{Effect, EffectEncoder};
    use tercet_log::HashRange;

    use crate::fs::LocalFileSystem;
    use crate::run::{RunWriter, Section, SectionHeader};
    use crate::{Engine, EngineConfig};

    #[test]
    fn changed_bit_in_the_index_hides_no_key() {
        let directory = tempfile::tempdir().unwrap();
        let fs = LocalFileSystem::new(&directory).unwrap();
        let (engine, _) = Engine::open(fs, EngineConfig::minimal(), 1).unwrap();
        let mut writer = RunWriter::create(&engine.shared).unwrap();
        let key_hashes = Vec::from_iter((1..=100).map(|index| u64::MAX / 101 * index));
        writer.start_section(false);
        for &key_hash in &key_hashes {
            let mut effect = Vec::new();
            EffectEncoder::new(&mut effect, key_hash, b"key").put_string(b"value", None);
            writer.add_effect(Effect::decode(&effect).unwrap());
            writer.expect_effect(Effect::decode(&effect).unwrap());
        }
        writer.finish_section(SectionHeader::default());
        let mut run = writer.finish(&mut |_| {}).unwrap();
        let find_extent = |section: &Section<_>, key_hash| {
            assert!(section.may_contain_key(key_hash));
            section.find_extent(HashRange { first: key_hash, last: key_hash })
        };
        let expected = Vec::from_iter(
            key_hashes.iter().map(|&key_hash| find_extent(&Section::new(&run, 0), key_hash)),
        );
        for bit_index in 0..run.index.bytes.len() * 8 {
            let flip_bit = |run: &mut Arc<crate::run::Run<_>>| {
                Arc::get_mut(run).unwrap().index.bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            };
            flip_bit(&mut run);
            for (&key_hash, expected) in key_hashes.iter().zip(&expected) {
                let actual = find_extent(&Section::new(&run, 0), key_hash);
                assert!(actual.start <= expected.start && expected.end <= actual.end);
            }
            flip_bit(&mut run);
        }
        assert!(*Arc::get_mut(&mut run).unwrap().needs_rewrite.get_mut());
    }
}
