//! Loads one large key, in parallel member ranges if it has members.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tercet_data::{KeyBuilder, LoadedKey, ValueType};
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Lsn, Slot};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{FetchError, ResidencyManager};

const MIN_BYTES_PER_RANGE: u64 = 4 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// The state of a slot that a load reads.
#[derive(Clone)]
pub(super) enum KeySource {
    /// At least this node's commit LSN, for as long as it owns the slot.
    OwnedSlot,
    /// Any committed state, for as long as the token has an owner.
    Preload(Weak<()>),
}

/// One member range of a key.
struct RangeJob {
    source: KeySource,
    slot: Slot,
    key: Bytes,
    range_index: usize,
    member_range: HashRange,
    type_sender: Option<oneshot::Sender<ValueType>>,
}

/// Returns `None` if the key's type changed during the load. A retry of the first of `range_count`
/// ranges can find members, although the first attempt's type ruled out reading the other ranges.
fn merge_parts(mut parts: Vec<KeyBuilder>, range_count: u64) -> Option<LoadedKey> {
    match &parts[..] {
        [part] if range_count > 1 && part.value_type().is_some_and(has_members) => None,
        [_] => parts.pop().map(KeyBuilder::finish),
        _ => LoadedKey::from_member_ranges(parts),
    }
}

fn has_members(value_type: ValueType) -> bool {
    matches!(value_type, ValueType::Hash | ValueType::Set | ValueType::SortedSet)
}

impl ResidencyManager {
    /// Retries until it succeeds or the slot is lost. Dropping the future cancels the load.
    pub(super) async fn load_large_key(
        self: &Arc<Self>,
        slot: Slot,
        key: &Bytes,
        estimated_bytes: u64,
    ) -> Result<LoadedKey, FetchError> {
        Ok(self.read_large_key(slot, key, estimated_bytes, &KeySource::OwnedSlot).await?.0)
    }

    /// Also returns the least LSN at which a member range was read.
    pub(super) async fn read_large_key(
        self: &Arc<Self>,
        slot: Slot,
        key: &Bytes,
        estimated_bytes: u64,
        source: &KeySource,
    ) -> Result<(LoadedKey, Lsn), FetchError> {
        let _permit = self.large_key_permits.acquire().await;
        let _urgency = self.reader.window.begin_urgent_load();
        let start = Instant::now();
        let range_count =
            (estimated_bytes / MIN_BYTES_PER_RANGE).clamp(1, self.stream_count as u64);
        let mut ranges = HashRange::ALL.split(range_count).enumerate();
        let mut tasks = JoinSet::new();
        let mut spawn_range = |(range_index, member_range), type_sender| {
            let (source, key) = (source.clone(), key.clone());
            let job = RangeJob { source, slot, key, range_index, member_range, type_sender };
            let task = self.loader_threads.clone().run_task(self.clone().load_member_range(job));
            tasks.spawn_on(task, &self.fetch_runtime);
        };
        // Any range of a string, list or stream is the whole value, so the type decides.
        let (type_sender, value_type) = oneshot::channel();
        spawn_range(ranges.next().expect("range_count is positive"), Some(type_sender));
        if value_type.await.is_ok_and(has_members) {
            ranges.for_each(|range| spawn_range(range, None));
        }

        let (parts, lsns): (Vec<_>, Vec<_>) =
            tasks.join_all().await.into_iter().collect::<Result<_, _>>()?;
        let transfer_time = start.elapsed();
        let loaded = self.loader_threads.run_build(move || merge_parts(parts, range_count)).await;
        tracing::info!(slot, estimated_bytes, ?transfer_time, total_time = ?start.elapsed(), "loaded a large key");
        loaded.zip(lsns.into_iter().min()).ok_or(FetchError::Loading)
    }

    async fn load_member_range(
        self: Arc<Self>,
        mut job: RangeJob,
    ) -> Result<(KeyBuilder, Lsn), FetchError> {
        let mut attempt = 0;
        loop {
            let RangeJob { slot, member_range, .. } = job;
            let target = match &job.source {
                KeySource::OwnedSlot => self.get_read_target(slot),
                KeySource::Preload(token) => (token.strong_count() > 0).then_some(ReadTarget {
                    slot,
                    owner_epoch: None,
                    min_lsn: 0,
                }),
            };
            let target = target.ok_or(FetchError::Unavailable)?;
            let operation = ReadOperation::Fetch {
                target,
                key: job.key.clone(),
                member_range,
                max_key_bytes: None,
            };
            match self.stream_member_range(&mut job, operation, attempt).await {
                Ok(part) => return Ok(part),
                Err(error) => tracing::debug!(slot, %error, "cannot load a large key"),
            }
            sleep(RETRY_DELAY * attempt.min(50)).await;
            attempt += 1;
        }
    }

    async fn stream_member_range(
        &self,
        job: &mut RangeJob,
        operation: ReadOperation,
        attempt: u32,
    ) -> io::Result<(KeyBuilder, Lsn)> {
        let mut stream =
            self.reader.open_stream(job.slot, operation, job.range_index, attempt).await?;
        let mut builder = KeyBuilder::new(job.member_range.first..=job.member_range.last);
        loop {
            match stream.next_item().await? {
                Some(ReadItem::Effects { effects, .. }) => {
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                    if let Some(value_type) = builder.value_type()
                        && let Some(sender) = job.type_sender.take()
                    {
                        _ = sender.send(value_type);
                    }
                }
                Some(ReadItem::SnapshotEnd { lsn, .. }) => return Ok((builder, lsn)),
                other => return Err(io::Error::other(format!("the replica answered {other:?}"))),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_data::{KeyHasher, SlotTable};

    use super::*;

    #[test]
    fn set_is_rejected_unless_all_member_ranges_were_read() {
        let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
        table.begin(0, &mut effects).write_set(b"key").unwrap().insert(b"member");
        for (range_count, expected) in [(1, Some(ValueType::Set)), (2, None)] {
            let mut part = KeyBuilder::new(0..=u64::MAX / range_count);
            part.push_effects(&effects).unwrap();
            let loaded = merge_parts(vec![part], range_count);
            assert_eq!(loaded.and_then(|key| key.value_type()), expected);
        }
    }
}
