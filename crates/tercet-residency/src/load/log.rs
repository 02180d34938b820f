//! Brings followed tables up to date with their logs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tercet_log::message::{ReadClass, ReadError, ReadItem, ReadOperation};
use tercet_log::{LogPosition, Record, Slot};

use super::{Destination, Host, HotKeySelection, ItemStream, Report, Run, StreamRequest, Work};
use crate::follower::Follower;

/// Clients wait for a catch-up, so it leaves a silent replica early.
const CATCH_UP_IDLE_TIMEOUT: Duration = Duration::from_millis(100);

type Followed = BTreeMap<Slot, Arc<Destination>>;

fn get_follower(destination: &Destination) -> &Follower {
    destination.follower.as_ref().expect("only followed tables read the log")
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn follow_logs(&mut self) {
        let destinations = self.load.destinations.iter().filter(|next| !next.is_cancelled());
        let mut followed = Followed::from_iter(destinations.map(|next| (next.slot, next.clone())));
        // Falling behind would cost a reload, so a successor's reads are not maintenance. A handoff's
        // must not wait behind the scans of the interim owner, which it makes unnecessary.
        let is_handoff = self.load.priority != crate::Priority::SuccessorKey;
        let class = if is_handoff { ReadClass::Recovery } else { ReadClass::Planned };
        let set_class = |request| StreamRequest { class, ..request };
        let complete_slots = self.read_logs(&mut followed, set_class).await;
        for destination in complete_slots.iter().filter_map(|slot| followed.remove(slot)) {
            let has_records = get_follower(&destination).has_records();
            self.reports.push((destination, Report::Followed { has_records }));
        }
        self.retry_work(Work::Follow, followed.into_values());
    }

    pub(super) fn apply_records(&mut self) {
        for destination in self.load.destinations.iter().filter(|next| !next.is_cancelled()) {
            let result = get_follower(destination).apply_records();
            self.add_report(destination, result.map_or(Report::Lost, |()| Report::Applied));
        }
    }

    pub(super) async fn catch_up(&mut self, positions: &[LogPosition]) {
        let destinations = || self.load.destinations.iter();
        let mut followed =
            Followed::from_iter(destinations().map(|next| (next.slot, next.clone())));
        let positions = BTreeMap::from_iter(
            destinations().map(|next| next.slot).zip(positions.iter().copied()),
        );
        let make_urgent = |request| StreamRequest {
            class: ReadClass::Demand,
            idle_timeout: CATCH_UP_IDLE_TIMEOUT,
            ..request
        };
        self.take_tables(&mut followed, &positions);
        self.read_logs(&mut followed, make_urgent).await;
        self.take_tables(&mut followed, &positions);
        let is_lost = |(_, report): &&(_, Report)| matches!(report, Report::Lost);
        tracing::info!(
            slot_count = positions.len(),
            lost_count = self.reports.iter().filter(is_lost).count(),
            behind_count = followed.len(),
            attempt = self.load.attempt,
            "read the last records of followed slots"
        );
        let positions = followed.keys().map(|slot| positions[slot]).collect();
        self.retry_work(Work::CatchUp(positions), followed.into_values());
    }

    pub(super) fn trim_table(&mut self, large_keys: &[Bytes], hot_keys: &HotKeySelection) {
        let destination = &self.load.destinations[0];
        if get_follower(destination).retain_keys(large_keys, hot_keys.get_prefixes()).is_err() {
            self.add_report(destination, Report::Lost);
        }
    }

    fn take_tables(&mut self, followed: &mut Followed, positions: &BTreeMap<Slot, LogPosition>) {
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

    /// Removes the tables that are lost, and returns the slots whose log was read to its end.
    async fn read_logs(
        &mut self,
        followed: &mut Followed,
        adjust_request: impl FnOnce(StreamRequest) -> StreamRequest,
    ) -> Vec<Slot> {
        let get_start = |next: &Arc<_>| get_follower(next).get_received_lsn() + 1;
        let starts = Vec::from_iter(followed.iter().map(|(&slot, next)| (slot, get_start(next))));
        let (mut complete_slots, mut lost_slots) = (Vec::new(), BTreeSet::new());
        if let Some(&(slot, _)) = starts.first() {
            let operation = ReadOperation::ReadLog { starts, committed_only: true };
            let request = adjust_request(self.build_request(slot, operation));
            let result =
                self.receive_records(request, followed, &mut complete_slots, &mut lost_slots).await;
            if let Err(error) = result {
                tracing::debug!(slot, %error, "cannot read logs");
            }
        }
        for slot in lost_slots {
            self.reports.extend(followed.remove(&slot).zip(Some(Report::Lost)));
        }
        complete_slots
    }

    async fn receive_records(
        &mut self,
        request: StreamRequest,
        followed: &Followed,
        complete_slots: &mut Vec<Slot>,
        lost_slots: &mut BTreeSet<Slot>,
    ) -> io::Result<()> {
        let mut stream = self.host.open_stream(request).await?;
        while let Some(item) = stream.next_item(self.load.priority).await? {
            match item {
                ReadItem::Records(_) if followed.values().all(|next| next.is_cancelled()) => break,
                ReadItem::Records(batch) => {
                    let records: Vec<Record> =
                        batch.decode().collect::<Result<_, _>>().map_err(io::Error::other)?;
                    for group in records.chunk_by(|a, b| a.header().slot == b.header().slot) {
                        let slot = group[0].header().slot;
                        let Some(destination) = followed.get(&slot) else { continue };
                        if get_follower(destination).add_records(group.iter().cloned()).is_err() {
                            lost_slots.insert(slot);
                        }
                    }
                }
                ReadItem::LogEnd { slot, .. } => complete_slots.push(slot),
                ReadItem::Failed { slot, error: ReadError::TooOld } => _ = lost_slots.insert(slot),
                _ => {}
            }
        }
        Ok(())
    }
}
