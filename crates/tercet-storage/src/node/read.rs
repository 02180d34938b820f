//! `Fetch`, `Scan` and `ReadLog`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{Fetch, Pacer, ScanRequest, ScanSnapshot, Scanner, Selection};
use tercet_log::message::{
    ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadSelection, ReadTarget,
    RejectionReason,
};
use tercet_log::replica::Replica;
use tercet_log::{HashRange, LogPosition, Lsn, NodeId, Record, RecordBatch, Slot, Time};

use super::response_writer::ResponseWriter;
use super::verified_scan::Purpose;
use super::{PeerReader, StorageNode};

/// Returns `None` if the request needs [`StorageNode::serve_paced_read`].
pub fn finish_fetch<F: FileSystem>(fetch: Fetch<F>, request_id: u64) -> Option<ReadResponse> {
    let is_confirmed = fetch.is_confirmed();
    Some(ReadResponse { is_confirmed, ..ReadResponse::new(request_id, fetch.finish()?, true) })
}

impl<F: FileSystem> StorageNode<F> {
    /// Answers `request`, blocking on the disk and in `send`, which can cancel the rest.
    pub fn serve_read(
        &self,
        request: &ReadRequest,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) {
        if let Some(Ok(Some(mut fetch))) = self.start_fetches([request]).pop() {
            fetch.read_blocking();
            if let Some(response) = finish_fetch(fetch, request.request_id) {
                _ = send(response);
                return;
            }
        }
        self.serve_paced_read(request, Pacer::default(), None, send);
    }

    /// Starts fetches without I/O. A result is `None` if its request needs
    /// [`Self::serve_paced_read`].
    pub fn start_fetches<'a>(
        &self,
        requests: impl IntoIterator<Item = &'a ReadRequest>,
    ) -> Vec<Result<Option<Fetch<F>>, ReadError>> {
        let mut keys = Vec::new();
        let mut replica = self.lock_replica();
        let admit_fetch = |request: &'a ReadRequest| {
            let ReadOperation::Fetch { ref target, ref key, member_range, max_key_bytes } =
                request.operation
            else {
                return Ok(None);
            };
            self.check_node(request.storage_node)?;
            let key_hash = self.hasher.hash_key(key);
            let selection = Selection::Key { key_hash, key, member_range };
            let scan = self.admit_scan(&mut replica, target, const { &ReadSelection::ALL })?;
            keys.push((target.slot, key_hash));
            let max_lsn = find_max_lsn(&request.operation, target);
            Ok(Some(ScanRequest { selection, max_key_bytes, max_lsn, ..scan }))
        };
        let scans = Vec::from_iter(requests.into_iter().map(admit_fetch));
        drop(replica);
        self.engine.prefetch_keys(&keys);
        let start_fetch = |scan: Option<_>| self.engine.start_fetch(scan?);
        scans.into_iter().map(|scan| scan.map(start_fetch)).collect()
    }

    /// Like `serve_read`. `pacer` can delay or cancel the work between two responses. With `peers`,
    /// another replica confirms the keys of a slot that is not confirmed as a whole.
    pub fn serve_paced_read(
        &self,
        request: &ReadRequest,
        pacer: Pacer,
        peers: Option<&mut dyn PeerReader>,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) {
        let ReadRequest { request_id, storage_node, ref operation, .. } = *request;
        let mut writer = ResponseWriter::new(request_id, send);
        let mut scanner = self.engine.create_scanner(pacer.clone());
        let read_slots = |mut targets: Vec<(ReadTarget, ReadSelection)>| {
            scanner.plan_slots(targets.iter().map(|(target, _)| target.slot));
            if let ReadOperation::ScanRanges { skips_uncopied, .. } = *operation {
                if skips_uncopied {
                    _ = writer.add_item(self.remove_uncopied_targets(&mut targets));
                }
                let ranges = targets
                    .iter_mut()
                    .map(|(target, selection)| (target.slot, &mut selection.range));
                scanner.plan_ranges(ranges, true);
            }
            if let Some(peers) = peers.filter(|_| storage_node == self.id)
                && !matches!(operation, ReadOperation::ListLargeKeys { .. })
            {
                let purpose = Purpose::from_operation(operation);
                return self.scan_verified(purpose, &targets, &mut scanner, peers, &mut writer);
            }
            for (target, selection) in &targets {
                let scan = (self.check_node(storage_node))
                    .and_then(|()| self.admit_scan(&mut self.lock_replica(), target, selection));
                let result = scan.and_then(|scan| {
                    let scan = ScanRequest { max_lsn: find_max_lsn(operation, target), ..scan };
                    let result = match *operation {
                        ReadOperation::ReadSnapshots { .. } => {
                            return self.send_uncompared_snapshot(scan, &mut scanner, &mut writer);
                        }
                        ReadOperation::ListLargeKeys { min_key_bytes, .. } => scanner
                            .list_large_keys(scan, min_key_bytes, &mut |item| {
                                writer.add_item(item)
                            }),
                        _ => scanner.open_snapshot(&scan).and_then(|snapshot| {
                            send_snapshot(operation, snapshot, scan, &mut scanner, &mut writer)
                        }),
                    };
                    result.map_err(|error| writer.handle_error(error))
                });
                if let Err(error) = result {
                    writer.add_failure(target.slot, error);
                }
                if writer.is_cancelled {
                    return;
                }
            }
        };
        match *operation {
            ReadOperation::Fetch { target, ref key, member_range: range, max_key_bytes } => {
                let selection = ReadSelection { key: Some(key.clone()), range, max_key_bytes };
                read_slots(vec![(target, selection)]);
            }
            ReadOperation::Scan { ref targets, hash_range, max_key_bytes } => {
                let selection = select_range(hash_range, max_key_bytes);
                read_slots(targets.iter().map(|&target| (target, selection.clone())).collect());
            }
            ReadOperation::ScanRanges { ref targets, max_key_bytes, .. } => {
                let select = |&(target, range)| (target, select_range(range, max_key_bytes));
                read_slots(targets.iter().map(select).collect());
            }
            ReadOperation::ListLargeKeys { ref targets, .. }
            | ReadOperation::ReadSnapshots { ref targets } => {
                read_slots(targets.iter().map(|&target| (target, ReadSelection::ALL)).collect())
            }
            ReadOperation::ReadDigests { ref positions, ref selection } => {
                scanner.plan_slots(positions.iter().map(|&(slot, _)| slot));
                let parts = positions.iter().map(|&position| (position, selection.clone()));
                self.read_digests(storage_node, parts, &mut scanner, &mut writer);
            }
            ReadOperation::ReadRangeDigests { ref positions, max_key_bytes } => {
                // The sender compares exactly its ranges, so they must not be narrowed.
                let mut ranges =
                    Vec::from_iter(positions.iter().map(|&(slot, _, range)| (slot, range)));
                scanner.plan_ranges(ranges.iter_mut().map(|(slot, range)| (*slot, range)), false);
                let parts = positions.iter().map(|&(slot, position, range)| {
                    ((slot, position), select_range(range, max_key_bytes))
                });
                self.read_digests(storage_node, parts, &mut scanner, &mut writer);
            }
            ReadOperation::PublishHotKeys { ref lists, ref size_classes } => {
                self.store_hot_keys(lists, size_classes)
            }
            ReadOperation::ListHotKeys { ref slots, includes_sizes } => {
                self.send_hot_keys(slots, includes_sizes, &mut writer)
            }
            ReadOperation::ReadLog { ref starts, committed_only } => {
                self.read_logs(storage_node, starts, committed_only, &pacer, &mut writer);
            }
            ReadOperation::ReadLogAndWitnessLog { ref starts } => {
                self.read_witnessed_records(starts, &pacer, &mut writer);
                self.read_logs(storage_node, starts, false, &pacer, &mut writer);
            }
            ReadOperation::GrantResponses { .. }
            | ReadOperation::ProbeLogs { .. }
            | ReadOperation::PauseAndProbeLogs { .. }
            | ReadOperation::FollowLog { .. }
            | ReadOperation::ReadRecentLog { .. }
            | ReadOperation::ReadClock
            | ReadOperation::Echo { .. } => return,
        }
        writer.send_response(true);
    }

    /// Answers `ProbeLogs`, `ReadClock` and `Echo`, which need no disk. Returns `None` for
    /// other requests.
    pub fn answer_probe(
        &self,
        request: &ReadRequest,
        now: Time,
        wall_clock_ms: u64,
    ) -> Option<ReadResponse> {
        let probe_log = |&slot| {
            let probe = self.check_node(request.storage_node);
            match probe.and_then(|()| self.lock_replica().probe_log(slot, now)) {
                Ok(probe) => ReadItem::Probe(probe.into()),
                Err(error) => ReadItem::Failed { slot, error },
            }
        };
        let items = match &request.operation {
            ReadOperation::ProbeLogs { slots } | ReadOperation::PauseAndProbeLogs { slots } => {
                slots.iter().map(probe_log).collect()
            }
            ReadOperation::ReadClock => vec![ReadItem::Clock { time_ms: wall_clock_ms }],
            ReadOperation::Echo { payload } => vec![ReadItem::Echo { payload: payload.clone() }],
            _ => return None,
        };
        Some(ReadResponse::new(request.request_id, items, true))
    }

    fn read_digests(
        &self,
        storage_node: NodeId,
        parts: impl Iterator<Item = ((Slot, LogPosition), ReadSelection)>,
        scanner: &mut Scanner<F>,
        writer: &mut ResponseWriter<'_>,
    ) {
        for (position, selection) in parts {
            let result = (self.check_node(storage_node))
                .and_then(|()| self.send_digests(position, &selection, scanner, writer));
            if let Err(error) = result {
                writer.add_failure(position.0, error);
            }
            if writer.is_cancelled {
                return;
            }
        }
    }

    fn check_node(&self, storage_node: NodeId) -> Result<(), ReadError> {
        if storage_node == self.id { Ok(()) } else { Err(RejectionReason::Unavailable.into()) }
    }

    pub(super) fn admit_scan<'a>(
        &self,
        replica: &mut Replica,
        target: &ReadTarget,
        selection: &'a ReadSelection,
    ) -> Result<ScanRequest<'a>, ReadError> {
        let scan = self.build_scan(target.slot, replica.admit_read(target)?, selection);
        if replica.is_disputed(target.slot) { Err(ReadError::Unreadable) } else { Ok(scan) }
    }

    pub(super) fn build_scan<'a>(
        &self,
        slot: Slot,
        commit_lsn: Lsn,
        selection: &'a ReadSelection,
    ) -> ScanRequest<'a> {
        let ReadSelection { ref key, range, max_key_bytes } = *selection;
        let selection = key.as_ref().map_or(Selection::Range(range), |key| Selection::Key {
            key_hash: self.hasher.hash_key(key),
            key,
            member_range: range,
        });
        // Requiring `commit_lsn` detects a slot that was dropped since the admission.
        ScanRequest {
            slot,
            commit_lsn,
            min_lsn: commit_lsn,
            max_lsn: Lsn::MAX,
            selection,
            max_key_bytes,
        }
    }

    fn read_witnessed_records(
        &self,
        starts: &[(Slot, Lsn)],
        pacer: &Pacer,
        writer: &mut ResponseWriter<'_>,
    ) {
        let is_only_witnessed = |&(slot, lsn): &(Slot, Lsn)| {
            let mut replica = self.lock_replica();
            replica.has_witnessed(slot, lsn) && replica.admit_log_read(slot, lsn).is_err()
        };
        let starts = BTreeMap::from_iter(starts.iter().copied().filter(is_only_witnessed));
        if starts.is_empty() {
            return;
        }
        let is_requested = |record: &&Record| {
            starts.get(&record.header().slot).is_some_and(|&lsn| lsn <= record.header().lsn)
        };
        let result = self.engine.read_witness_log(&mut |records| {
            let byte_count = records.iter().map(|record| record.as_bytes().len()).sum();
            writer.is_cancelled |= pacer.pace_work(byte_count).is_err();
            writer.add_item(ReadItem::Records(RecordBatch::from_records(
                records.iter().filter(is_requested),
            )))
        });
        if let Err(error) = result {
            // The log is removed as soon as this node has caught up.
            tracing::debug!(%error, "cannot read the witness log for a peer");
        }
    }

    fn read_logs(
        &self,
        storage_node: NodeId,
        starts: &[(Slot, Lsn)],
        committed_only: bool,
        pacer: &Pacer,
        writer: &mut ResponseWriter<'_>,
    ) {
        let starts = self.admit_log_reads(storage_node, starts, writer);
        self.engine.read_log(&starts, committed_only, pacer, &mut |item| writer.add_item(item));
    }

    /// Returns the admitted ones of `starts`, and adds a failure for each other.
    pub(super) fn admit_log_reads(
        &self,
        storage_node: NodeId,
        starts: &[(Slot, Lsn)],
        writer: &mut ResponseWriter<'_>,
    ) -> Vec<(Slot, Lsn)> {
        let mut starts = starts.to_vec();
        starts.retain(|&(slot, first_lsn)| {
            let admission = self
                .check_node(storage_node)
                .and_then(|()| self.lock_replica().admit_log_read(slot, first_lsn));
            admission.inspect_err(|&error| writer.add_failure(slot, error)).is_ok()
        });
        starts
    }
}

/// Answers one target of `operation` without a peer.
pub(super) fn send_snapshot<F: FileSystem>(
    operation: &ReadOperation,
    snapshot: ScanSnapshot<F>,
    scan: ScanRequest<'_>,
    scanner: &mut Scanner<F>,
    writer: &mut ResponseWriter<'_>,
) -> tercet_engine::Result<()> {
    writer.is_confirmed =
        operation.is_bounded_fetch() && scanner.is_confirmed(&snapshot, scan.selection);
    let emit = &mut |item| writer.add_item(item);
    match operation {
        ReadOperation::ScanRanges { .. } => scanner.scan_one_key(snapshot, scan, emit),
        _ => scanner.scan_snapshot(snapshot, scan, emit),
    }
}

fn select_range(range: HashRange, max_key_bytes: Option<u64>) -> ReadSelection {
    ReadSelection { key: None, range, max_key_bytes }
}

/// The reader of a bounded fetch compares the answers of two replicas, so they must be of one LSN.
fn find_max_lsn(operation: &ReadOperation, target: &ReadTarget) -> Lsn {
    if operation.is_bounded_fetch() && target.owner_epoch.is_some() {
        target.min_lsn
    } else {
        Lsn::MAX
    }
}
