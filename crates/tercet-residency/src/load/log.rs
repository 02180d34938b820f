//! Brings followed tables up to date with their logs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{AbortHandle, Abortable, Pending, Shared, abortable, pending, select};
use tercet_log::message::{ReadClass, ReadError, ReadItem, ReadOperation};
use tercet_log::{LogPosition, Lsn, REPLICA_COUNT, RecordBatch, Slot};

use super::{Destination, Host, ItemStream, Report, Run, StreamRequest, Work};
use crate::Priority;
use crate::follower::Follower;
use crate::selection::HotKeySelection;

/// Clients wait for a catch-up, so it leaves a silent replica early.
const CATCH_UP_IDLE_TIMEOUT: Duration = Duration::from_millis(100);
/// If no replica has answered in that time, the records are in the WAL. A replica that reads it reports
/// progress twice a second, and a shorter timeout would only restart that pass.
const WAL_READ_IDLE_TIMEOUT: Duration = Duration::from_millis(700);

/// A claim reads the last records itself, so a stream can deliver them in few, large batches.
pub(crate) const FOLLOW_INTERVAL_MS: u8 = 100;
/// A replica read has to pull the records that its stream has not delivered yet.
pub(crate) const READ_REPLICA_INTERVAL_MS: u8 = 10;

type Followed = BTreeMap<Slot, Arc<Destination>>;

/// The demand for a stream of records, which lasts until its guard is dropped.
#[derive(Clone)]
pub(crate) struct Subscription {
    /// If set, the stream goes on after the end of the logs, with a batch this often.
    interval_ms: Option<u8>,
    /// Set whenever the stream leaves records for [`Work::Apply`].
    has_backlog: Arc<AtomicBool>,
    cancellation: Shared<Abortable<Pending<()>>>,
}

pub(crate) struct SubscriptionGuard(AbortHandle);

impl Subscription {
    pub fn new(interval_ms: Option<u8>, has_backlog: Arc<AtomicBool>) -> (Self, SubscriptionGuard) {
        let (cancellation, handle) = abortable(pending());
        (
            Self { interval_ms, has_backlog, cancellation: cancellation.shared() },
            SubscriptionGuard(handle),
        )
    }
}

impl Drop for SubscriptionGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn get_follower(destination: &Destination) -> &Follower {
    destination.follower.as_ref().expect("only followed tables read the log")
}

fn list_starts(followed: &Followed) -> Vec<(Slot, Lsn)> {
    let get_start = |next: &Arc<_>| get_follower(next).get_received_lsn() + 1;
    followed.iter().map(|(&slot, next)| (slot, get_start(next))).collect()
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn follow_logs(&mut self, subscription: &Subscription) {
        let destinations = self.load.destinations.iter().filter(|next| !next.is_cancelled());
        let mut followed = Followed::from_iter(destinations.map(|next| (next.slot, next.clone())));
        let starts = list_starts(&followed);
        let Some(&(slot, _)) = starts.first() else { return };
        let operation = match subscription.interval_ms {
            Some(interval_ms) => ReadOperation::FollowLog { starts, interval_ms },
            None => ReadOperation::ReadLog { starts, committed_only: true },
        };
        // Falling behind would cost a reload, so a successor's reads are not maintenance. A handoff's
        // must not wait behind the scans of the interim owner, which it makes unnecessary.
        let is_handoff = self.load.priority != Priority::SuccessorKey;
        let class = if is_handoff { ReadClass::Recovery } else { ReadClass::Planned };
        let request = StreamRequest { class, ..self.build_request(slot, operation) };
        let mut needs_retry = false;
        let read = async { needs_retry = !self.read_logs(request, &mut followed).await };
        select(subscription.cancellation.clone(), pin!(read)).await;
        if needs_retry {
            self.retry_work(Work::Follow(subscription.clone()), followed.into_values());
        }
    }

    pub(super) fn apply_records(&mut self) {
        for destination in self.load.destinations.iter().filter(|next| !next.is_cancelled()) {
            if get_follower(destination).apply_records().is_err() {
                self.add_report(destination, Report::Lost);
            }
        }
    }

    pub(super) async fn catch_up(&mut self, positions: &[LogPosition], is_current: bool) {
        let destinations = || self.load.destinations.iter();
        let mut followed =
            Followed::from_iter(destinations().map(|next| (next.slot, next.clone())));
        let positions = BTreeMap::from_iter(
            destinations().map(|next| next.slot).zip(positions.iter().copied()),
        );
        self.take_tables(&mut followed, &positions);
        let starts = list_starts(&followed);
        if let Some(&(slot, _)) = starts.first() {
            let operation = ReadOperation::ReadLog { starts, committed_only: true };
            let request = StreamRequest {
                class: ReadClass::Demand,
                idle_timeout: match self.load.attempt < REPLICA_COUNT as u32 {
                    true => CATCH_UP_IDLE_TIMEOUT,
                    false => WAL_READ_IDLE_TIMEOUT,
                },
                ..self.build_request(slot, operation)
            };
            self.read_logs(request, &mut followed).await;
            self.take_tables(&mut followed, &positions);
        }
        let is_lost = |(_, report): &&(_, Report)| matches!(report, Report::Lost);
        tracing::info!(
            slot_count = positions.len(),
            lost_count = self.reports.iter().filter(is_lost).count(),
            behind_count = followed.len(),
            attempt = self.load.attempt,
            "read the last records of followed slots"
        );
        let positions = followed.keys().map(|slot| positions[slot]).collect();
        self.retry_work(Work::CatchUp { positions, is_current }, followed.into_values());
    }

    pub(super) fn trim_table(&mut self, large_keys: &[Bytes], hot_keys: &HotKeySelection) {
        let destination = &self.load.destinations[0];
        if get_follower(destination).retain_keys(large_keys, hot_keys.get_prefixes()).is_err() {
            self.add_report(destination, Report::Lost);
        }
    }

    fn take_tables(&mut self, followed: &mut Followed, positions: &BTreeMap<Slot, LogPosition>) {
        // A later claim, or a successor, needs the table of a cancelled one.
        followed.retain(|_, destination| !destination.is_cancelled());
        followed.retain(|slot, destination| {
            let report = match get_follower(destination).take_table(positions[slot]) {
                Ok(None) => return true,
                Ok(Some(table)) => Report::CaughtUp(Box::new(table)),
                Err(_) => Report::Lost,
            };
            self.add_report(destination, report);
            false
        });
    }

    /// Removes the tables that are lost. Returns false if another replica should be tried.
    async fn read_logs(&mut self, request: StreamRequest, followed: &mut Followed) -> bool {
        let slot = request.slot;
        let result = self.receive_records(request, followed).await;
        result.inspect_err(|error| tracing::debug!(slot, %error, "cannot read logs")).is_ok()
    }

    /// A stream that has failed for one slot ends once the others have had their records.
    async fn receive_records(
        &mut self,
        request: StreamRequest,
        followed: &mut Followed,
    ) -> io::Result<()> {
        let mut stream = self.host.open_stream(request).await?;
        let mut unanswered_slots = BTreeSet::from_iter(followed.keys().copied());
        let (slot_count, mut result) = (followed.len(), Ok(()));
        while !(unanswered_slots.is_empty() && (result.is_err() || followed.len() < slot_count))
            && let Some(item) = stream.next_item(self.load.priority).await?
        {
            match item {
                ReadItem::Records(_) if followed.values().all(|next| next.is_cancelled()) => break,
                ReadItem::Records(batch) => {
                    self.add_records(batch, followed)?;
                }
                ReadItem::LogEnd { slot, .. } => {
                    unanswered_slots.remove(&slot);
                    let destination = followed.get(&slot).filter(|next| !next.is_cancelled());
                    destination.inspect(|next| get_follower(next).mark_log_end());
                }
                ReadItem::Failed { slot, error: ReadError::TooOld } => {
                    unanswered_slots.remove(&slot);
                    self.reports.extend(followed.remove(&slot).zip(Some(Report::Lost)));
                }
                ReadItem::Failed { slot, error } => {
                    unanswered_slots.remove(&slot);
                    result = Err(io::Error::other(error));
                }
                _ => {}
            }
        }
        result
    }

    fn add_records(&mut self, batch: RecordBatch, followed: &mut Followed) -> io::Result<()> {
        let mut records: Vec<_> =
            batch.decode().collect::<Result<_, _>>().map_err(io::Error::other)?;
        records.sort_by_key(|record| record.header().slot);
        for group in records.chunk_by(|a, b| a.header().slot == b.header().slot) {
            let slot = group[0].header().slot;
            let Some(follower) = followed.get(&slot).map(|next| get_follower(next)) else {
                continue;
            };
            let mut result = follower.add_records(group.iter().cloned());
            if let Work::Follow(subscription) = &self.load.work {
                result = result.and_then(|()| follower.try_apply_records());
                if follower.has_records() {
                    subscription.has_backlog.store(true, Relaxed);
                }
            }
            if result.is_err() {
                self.reports.extend(followed.remove(&slot).zip(Some(Report::Lost)));
            }
        }
        Ok(())
    }
}
