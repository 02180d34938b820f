//! The sources of a node's EVAL scripts, by SHA-1 digest.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use sha1::{Digest as _, Sha1};

const CAPACITY_BYTES: usize = 64 << 20;
/// The approximate size of an entry, without its source.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// A SHA-1 digest in lowercase hexadecimal.
pub(crate) type Digest = [u8; 40];

pub(crate) fn compute_digest(bytes: &[u8]) -> Digest {
    let hash = Sha1::digest(bytes);
    std::array::from_fn(|index| {
        b"0123456789abcdef"[usize::from(hash[index / 2] >> (4 - index % 2 * 4) & 15)]
    })
}

pub(crate) fn parse_digest(text: &[u8]) -> Option<Digest> {
    Digest::try_from(text).ok().map(|digest| digest.map(|byte| byte.to_ascii_lowercase()))
}

/// The scripts that EVALSHA can run. Past 64 MiB the oldest are evicted, those from EVAL before
/// those from SCRIPT LOAD.
#[derive(Debug, Default)]
pub struct ScriptCache {
    entries: RwLock<Entries>,
    /// Changes when a script is removed, so interpreters validate compiled code without the lock.
    generation: AtomicU64,
}

#[derive(Debug, Default)]
struct Entries {
    scripts: HashMap<Digest, Entry>,
    /// Insertion order. A script that was later loaded explicitly is in both queues.
    evaluated: VecDeque<Digest>,
    loaded: VecDeque<Digest>,
    size_bytes: usize,
}

#[derive(Debug)]
struct Entry {
    source: Arc<[u8]>,
    is_loaded: bool,
}

impl ScriptCache {
    pub fn get_script_count(&self) -> usize {
        self.entries.read().scripts.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.read().size_bytes
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    pub(crate) fn get_source(&self, digest: &Digest) -> Option<Arc<[u8]>> {
        self.entries.read().scripts.get(digest).map(|entry| Arc::clone(&entry.source))
    }

    /// Adds a script. `is_loaded` is true for SCRIPT LOAD and false for EVAL.
    pub(crate) fn insert(&self, digest: Digest, source: &[u8], is_loaded: bool) {
        let entries = &mut *self.entries.write();
        if let Some(entry) = entries.scripts.get_mut(&digest) {
            if is_loaded && !std::mem::replace(&mut entry.is_loaded, true) {
                entries.loaded.push_back(digest);
            }
            return;
        }
        if entries.size_bytes + source.len() > CAPACITY_BYTES {
            // Every eviction makes interpreters recompile, so evict in large batches.
            entries.shrink_to((CAPACITY_BYTES * 7 / 8).saturating_sub(source.len()));
            self.generation.fetch_add(1, Ordering::Release);
        }
        entries.size_bytes += source.len() + ENTRY_OVERHEAD_BYTES;
        entries.scripts.insert(digest, Entry { source: source.into(), is_loaded });
        if is_loaded { &mut entries.loaded } else { &mut entries.evaluated }.push_back(digest);
    }

    pub(crate) fn clear(&self) {
        let _entries = std::mem::take(&mut *self.entries.write());
        self.generation.fetch_add(1, Ordering::Release);
    }
}

impl Entries {
    fn shrink_to(&mut self, target_bytes: usize) {
        self.evaluated.retain(|digest| !self.scripts[digest].is_loaded);
        while self.size_bytes > target_bytes {
            let digest = self.evaluated.pop_front().or_else(|| self.loaded.pop_front());
            let entry = digest
                .and_then(|digest| self.scripts.remove(&digest))
                .expect("every script is in one queue");
            self.size_bytes -= entry.source.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_evaluated_scripts_before_loaded_scripts() {
        let cache = ScriptCache::default();
        let source = vec![b' '; 1 << 20];
        cache.insert([0; 40], &source, false);
        cache.insert([0; 40], &source, true);
        for index in 1..200 {
            cache.insert([index; 40], &source, false);
        }
        assert!(cache.get_size_bytes() <= CAPACITY_BYTES);
        assert_eq!(
            [0, 1, 199].map(|index| cache.get_source(&[index; 40]).is_some()),
            [true, false, true]
        );
        assert_ne!(cache.get_generation(), 0);
    }
}
