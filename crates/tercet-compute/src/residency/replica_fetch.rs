//! Fetches the keys that replica reads have missed into followed tables.

use std::ops::Deref;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use ahash::HashMap;
use bytes::Bytes;
use parking_lot::Mutex;
use tercet_log::message::{ReadClass, ReadTarget};
use tercet_log::{HashRange, Slot};
use tercet_residency::{Fetched, Follower, FollowerFetch, Host};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::ResidencyManager;
use super::fetch_client::Recipient;
use super::keys::{FetchedKey, build_key, make_operation};
use crate::replication::read_time;

/// Further misses go to the owners.
const MAX_FETCH_COUNT: usize = 4096;
/// For this long after a fetch has failed or found a large key, its reads go to the owner.
const RETRY_DELAY: Duration = Duration::from_secs(1);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// The wakers of each running fetch, or `None` after a failure.
#[derive(Default)]
pub(super) struct ReplicaFetches(Mutex<HashMap<Bytes, Option<Vec<Waker>>>>);

/// In descending order of precedence among the keys of one read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReplicaFetchStatus {
    Failed,
    Running,
    Idle,
}

impl ResidencyManager {
    /// The caller must not call this again while it holds the result.
    #[inline]
    pub(crate) fn find_follower(&self, slot: Slot) -> Option<impl Deref<Target = Arc<Follower>>> {
        self.scheduler_config.followed_tables.find_follower(slot)
    }

    /// Registers `waker` if a fetch of `key` is running.
    pub(crate) fn poll_replica_fetch(&self, key: &[u8], waker: &Waker) -> ReplicaFetchStatus {
        match self.replica_fetches.0.lock().get_mut(key) {
            None => ReplicaFetchStatus::Idle,
            Some(None) => ReplicaFetchStatus::Failed,
            Some(Some(wakers)) => {
                if !wakers.last().is_some_and(|last| last.will_wake(waker)) {
                    wakers.push(waker.clone());
                }
                ReplicaFetchStatus::Running
            }
        }
    }

    /// Starts a fetch of `key`, unless it has one. Returns false if there is no room for it. Call it on an
    /// event loop.
    pub(crate) fn start_replica_fetch(
        self: &Arc<Self>,
        slot: Slot,
        follower: &Arc<Follower>,
        key: &[u8],
    ) -> bool {
        let has_memory = self.get_memory_status().can_follow_key();
        let mut fetches = self.replica_fetches.0.lock();
        let has_room = has_memory && fetches.len() < MAX_FETCH_COUNT;
        if has_room && !fetches.contains_key(key) {
            let key = Bytes::copy_from_slice(key);
            fetches.insert(key.clone(), Some(Vec::new()));
            drop(fetches);
            spawn_local(self.clone().run_replica_fetch(slot, follower.clone(), key));
        }
        has_room
    }

    async fn run_replica_fetch(self: Arc<Self>, slot: Slot, follower: Arc<Follower>, key: Bytes) {
        let (fetch, start_time) = (FollowerFetch::begin(follower), read_time());
        let target = ReadTarget { slot, owner_epoch: None, min_lsn: fetch.get_min_lsn() };
        let (operation, (sender, receiver)) =
            (make_operation(target, key.clone(), HashRange::ALL), oneshot::channel());
        // The misses of owners come first, since those have no other source.
        let (class, recipient) = (ReadClass::Recovery, Recipient::Channel(sender));
        self.get_fetch_client().start_fetch(start_time, slot, class, operation, recipient);
        let response = receiver.await.expect("every fetch completes");
        self.metrics.replica_fetches.inc();
        let mut fetched = match response {
            Ok(Fetched::Effects { lsn, .. }) => {
                match build_key(slot, response, HashRange::ALL).await {
                    Ok(FetchedKey::Small(loaded)) => Some((loaded, lsn)),
                    _ => None,
                }
            }
            _ => None,
        };
        let has_failed = fetched.is_none();
        while let Some((loaded, lsn)) = fetched.take()
            && let Err(loaded) =
                fetch.try_add_key(&key, (loaded, lsn), |garbage| self.slots.drop_garbage(garbage))
        {
            fetched = Some((loaded, lsn));
            sleep(LOCK_RETRY_INTERVAL).await;
        }
        if let Some(follower) = fetch.finish() {
            self.slots.drop_garbage(Box::new(follower));
        }
        let wakers = match has_failed {
            true => self.replica_fetches.0.lock().insert(key.clone(), None),
            false => self.replica_fetches.0.lock().remove(&key),
        };
        wakers.into_iter().flatten().flatten().for_each(Waker::wake);
        if has_failed {
            sleep(RETRY_DELAY).await;
            self.replica_fetches.0.lock().remove(&key);
        }
    }
}
