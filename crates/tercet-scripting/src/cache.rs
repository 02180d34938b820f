//! The sources of a node's EVAL scripts, by SHA-1 digest.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use sha1::{Digest as _, Sha1};

const CAPACITY_BYTES: usize = 64 << 20;
/// The approximate size of an entry, without its source.
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// A SHA-1 digest in lowercase hexadecimal.
pub type Digest = [u8; 40];

pub fn compute_digest(bytes: &[u8]) -> Digest {
    let hash = Sha1::digest(bytes);
    std::array::from_fn(|index| {
        b"0123456789abcdef"[usize::from(hash[index / 2] >> (4 - index % 2 * 4) & 15)]
    })
}

pub fn parse_digest(text: &[u8]) -> Option<Digest> {
    let mut digest = Digest::try_from(text).ok()?;
    digest.make_ascii_lowercase();
    Some(digest)
}

/// How a script is known. Scripts of a lower retention are evicted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Retention {
    /// Only EVAL has used it. An application can generate any number of these.
    Evaluated,
    /// SCRIPT LOAD added it, or a client has referred to it by its digest.
    Loaded,
}

/// The scripts that EVALSHA can run. Past 64 MiB the oldest of the lowest retention are evicted.
#[derive(Debug, Default)]
pub struct ScriptCache {
    entries: RwLock<Entries>,
    /// Changes when a script is removed, so interpreters validate compiled code without the lock.
    generation: AtomicU64,
    has_changes: AtomicBool,
    max_source_bytes: AtomicUsize,
}

#[derive(Debug, Default)]
struct Entries {
    scripts: HashMap<Digest, Entry>,
    /// Insertion order for each retention. A script whose retention was raised is in both queues.
    queues: [VecDeque<Digest>; 2],
    /// The scripts that [`ScriptCache::take_change`] has yet to return.
    changes: BTreeSet<(Retention, Digest)>,
    size_bytes: usize,
}

#[derive(Debug)]
struct Entry {
    source: Arc<[u8]>,
    retention: Retention,
    /// It was sent to the other nodes, or came from one.
    is_shared: bool,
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

    /// The length of the longest source that was ever inserted.
    pub(crate) fn get_max_source_bytes(&self) -> usize {
        self.max_source_bytes.load(Ordering::Relaxed)
    }

    /// The script is not evicted while the result exists.
    pub fn get_source(&self, digest: &Digest) -> Option<Arc<[u8]>> {
        self.entries.read().scripts.get(digest).map(|entry| Arc::clone(&entry.source))
    }

    /// Adds a script or raises its retention, and records it for [`Self::take_change`].
    pub fn insert(&self, digest: Digest, source: &[u8], retention: Retention) -> Arc<[u8]> {
        let entries = &mut *self.entries.write();
        let entry = self.insert_entry(entries, digest, source, retention);
        let (source, retention) = (Arc::clone(&entry.source), entry.retention);
        entries.changes.insert((retention, digest));
        self.has_changes.store(true, Ordering::Relaxed);
        source
    }

    /// Adds a script that another node has loaded.
    pub fn insert_shared(&self, digest: Digest, source: &[u8]) {
        self.insert_entry(&mut self.entries.write(), digest, source, Retention::Loaded).is_shared =
            true;
    }

    /// Returns whether the script is cached, and was not shared before.
    pub fn mark_shared(&self, digest: &Digest) -> bool {
        let mut entries = self.entries.write();
        entries
            .scripts
            .get_mut(digest)
            .is_some_and(|entry| !std::mem::replace(&mut entry.is_shared, true))
    }

    pub fn list_shared_digests(&self) -> Vec<Digest> {
        let scripts = &self.entries.read().scripts;
        scripts.iter().filter(|(_, entry)| entry.is_shared).map(|(digest, _)| *digest).collect()
    }

    fn insert_entry<'a>(
        &self,
        entries: &'a mut Entries,
        digest: Digest,
        source: &[u8],
        retention: Retention,
    ) -> &'a mut Entry {
        if !entries.scripts.contains_key(&digest) {
            if entries.size_bytes + source.len() > CAPACITY_BYTES {
                // Every eviction makes interpreters recompile, so evict in large batches.
                entries.shrink_to((CAPACITY_BYTES * 7 / 8).saturating_sub(source.len()));
                self.generation.fetch_add(1, Ordering::Release);
            }
            entries.size_bytes += source.len() + ENTRY_OVERHEAD_BYTES;
            entries.queues[retention as usize].push_back(digest);
            self.max_source_bytes.fetch_max(source.len(), Ordering::Relaxed);
        }
        let entry = (entries.scripts.entry(digest)).or_insert_with(|| Entry {
            source: source.into(),
            retention,
            is_shared: false,
        });
        if entry.retention < retention {
            entries.changes.remove(&(entry.retention, digest));
            entry.retention = retention;
            entries.queues[retention as usize].push_back(digest);
        }
        entry
    }

    /// Whether a script was inserted since [`Self::take_change`] last returned `None`.
    #[inline]
    pub fn has_changes(&self) -> bool {
        self.has_changes.load(Ordering::Relaxed)
    }

    /// Returns one of the inserted scripts that it has not returned yet, highest retention first.
    pub fn take_change(&self) -> Option<(Digest, Retention, Arc<[u8]>)> {
        let entries = &mut *self.entries.write();
        let change = entries.changes.pop_last();
        self.has_changes.store(change.is_some(), Ordering::Relaxed);
        change
            .map(|(retention, digest)| (digest, retention, entries.scripts[&digest].source.clone()))
    }

    pub fn clear(&self) {
        let _entries = std::mem::take(&mut *self.entries.write());
        self.generation.fetch_add(1, Ordering::Release);
    }
}

impl Entries {
    fn shrink_to(&mut self, target_bytes: usize) {
        for retention in [Retention::Evaluated, Retention::Loaded] {
            self.queues[retention as usize].retain(|digest| {
                let entry = &self.scripts[digest];
                if entry.retention != retention {
                    return false;
                }
                if self.size_bytes <= target_bytes || Arc::strong_count(&entry.source) > 1 {
                    return true;
                }
                self.size_bytes -= entry.source.len() + ENTRY_OVERHEAD_BYTES;
                self.scripts.remove(digest);
                self.changes.remove(&(retention, *digest));
                false
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_evaluated_scripts_first_and_keeps_borrowed_ones() {
        let cache = ScriptCache::default();
        let source = vec![b' '; 1 << 20];
        cache.insert([0; 40], &source, Retention::Evaluated);
        cache.insert([0; 40], &source, Retention::Loaded);
        let _borrowed_source = cache.insert([1; 40], &source, Retention::Evaluated);
        for index in 2..200 {
            cache.insert([index; 40], &source, Retention::Evaluated);
        }
        assert!(cache.get_size_bytes() <= CAPACITY_BYTES);
        assert_eq!(
            [0, 1, 2, 199].map(|index| cache.get_source(&[index; 40]).is_some()),
            [true, true, false, true]
        );
        assert_ne!(cache.get_generation(), 0);

        let changes: Vec<_> = std::iter::from_fn(|| cache.take_change()).collect();
        assert_eq!((changes[0].0, changes.len()), ([0; 40], cache.get_script_count()));
        assert!(!cache.has_changes());
    }
}
