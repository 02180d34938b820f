//! `Fetch`, `Scan` and `ReadLog`.

use std::collections::BTreeMap;
use std::mem;
use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{EngineError, Fetch, Pacer, ScanRequest, Scanner, Selection};
use tercet_log::message::{
    READ_RESPONSE_BYTES, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
    RejectionReason,
};
use tercet_log::replica::Replica;
use tercet_log::{Lsn, NodeId, Record, RecordBatch, Slot, Time};

use super::StorageNode;

const ITEM_OVERHEAD_BYTES: usize = 32;

/// Groups items into responses.
struct ResponseWriter<'a> {
    request_id: u64,
    items: Vec<ReadItem>,
    item_bytes: usize,
    is_cancelled: bool,
    send: &'a mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
}

impl ResponseWriter<'_> {
    fn add_item(&mut self, item: ReadItem) -> ControlFlow<()> {
        self.item_bytes += measure_item(&item);
        self.items.push(item);
        if self.item_bytes >= READ_RESPONSE_BYTES {
            self.send_response(false);
        }
        if self.is_cancelled { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn add_failure(&mut self, slot: Slot, error: ReadError) {
        _ = self.add_item(ReadItem::Failed { slot, error });
    }

    fn send_response(&mut self, is_last: bool) {
        let (request_id, items) = (self.request_id, mem::take(&mut self.items));
        self.item_bytes = 0;
        self.is_cancelled = self.is_cancelled
            || (self.send)(ReadResponse { request_id, items, is_last, is_disk_slow: false })
                .is_break();
    }
}

/// The approximate encoded size of `item`.
pub(super) fn measure_item(item: &ReadItem) -> usize {
    ITEM_OVERHEAD_BYTES
        + match item {
            ReadItem::Effects { effects: bytes, .. } | ReadItem::LargeKey { key: bytes, .. } => {
                bytes.len()
            }
            ReadItem::Records(batch) => batch.0.len(),
            _ => 0,
        }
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
            if let Some(items) = fetch.finish() {
                _ = send(ReadResponse {
                    request_id: request.request_id,
                    items,
                    is_last: true,
                    is_disk_slow: false,
                });
                return;
            }
        }
        self.serve_paced_read(request, Pacer::default(), send);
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
            let key_hash = self.hasher.hash_key(key);
            let selection = Selection::Key { key_hash, key, member_range };
            let scan = self.admit_scan(&mut replica, request.storage_node, target, selection)?;
            keys.push((target.slot, key_hash));
            Ok(Some(ScanRequest { max_key_bytes, ..scan }))
        };
        let scans = Vec::from_iter(requests.into_iter().map(admit_fetch));
        drop(replica);
        self.engine.prefetch_keys(&keys);
        let start_fetch = |scan: Option<_>| self.engine.start_fetch(scan?);
        scans.into_iter().map(|scan| scan.map(start_fetch)).collect()
    }

    /// Like `serve_read`. `pacer` can delay or cancel the work between two responses.
    pub fn serve_paced_read(
        &self,
        request: &ReadRequest,
        pacer: Pacer,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) {
        let ReadRequest { request_id, storage_node, .. } = *request;
        let mut writer = ResponseWriter {
            request_id,
            items: Vec::new(),
            item_bytes: 0,
            is_cancelled: false,
            send,
        };
        let mut scanner = self.engine.create_scanner(pacer.clone());
        let mut read_slots = |targets: &[ReadTarget], selection, read_slot: &ReadSlot<F>| {
            for target in targets {
                let scan =
                    self.admit_scan(&mut self.lock_replica(), storage_node, target, selection);
                let result = scan.and_then(|scan| {
                    read_slot(&mut scanner, scan, &mut |item| writer.add_item(item)).map_err(
                        |error| {
                            writer.is_cancelled |= matches!(error, EngineError::Cancelled);
                            convert_error(error)
                        },
                    )
                });
                if let Err(error) = result {
                    writer.add_failure(target.slot, error);
                }
                if writer.is_cancelled {
                    return;
                }
            }
        };
        match request.operation {
            ReadOperation::Fetch { target, ref key, member_range, max_key_bytes } => {
                let selection =
                    Selection::Key { key_hash: self.hasher.hash_key(key), key, member_range };
                read_slots(&[target], selection, &move |scanner, scan, emit| {
                    scanner.scan(ScanRequest { max_key_bytes, ..scan }, emit)
                });
            }
            ReadOperation::Scan { ref targets, hash_range, max_key_bytes } => {
                read_slots(targets, Selection::Range(hash_range), &move |scanner, scan, emit| {
                    scanner.scan(ScanRequest { max_key_bytes, ..scan }, emit)
                });
            }
            ReadOperation::ListLargeKeys { ref targets, min_key_bytes } => {
                read_slots(targets, Selection::ALL, &move |scanner, scan, emit| {
                    scanner.list_large_keys(scan, min_key_bytes, emit)
                });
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
            ReadOperation::ProbeLogs { slots } => slots.iter().map(probe_log).collect(),
            ReadOperation::ReadClock => vec![ReadItem::Clock { time_ms: wall_clock_ms }],
            ReadOperation::Echo { payload } => vec![ReadItem::Echo { payload: payload.clone() }],
            _ => return None,
        };
        Some(ReadResponse {
            request_id: request.request_id,
            items,
            is_last: true,
            is_disk_slow: false,
        })
    }

    fn check_node(&self, storage_node: NodeId) -> Result<(), ReadError> {
        if storage_node == self.id { Ok(()) } else { Err(RejectionReason::Unavailable.into()) }
    }

    fn admit_scan<'a>(
        &self,
        replica: &mut Replica,
        storage_node: NodeId,
        target: &ReadTarget,
        selection: Selection<'a>,
    ) -> Result<ScanRequest<'a>, ReadError> {
        self.check_node(storage_node)?;
        let scan = admit_unchecked_scan(replica, target, selection)?;
        if replica.is_disputed(target.slot) { Err(ReadError::Unreadable) } else { Ok(scan) }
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
        let mut starts = starts.to_vec();
        starts.retain(|&(slot, first_lsn)| {
            let admission = self
                .check_node(storage_node)
                .and_then(|()| self.lock_replica().admit_log_read(slot, first_lsn));
            admission.inspect_err(|&error| writer.add_failure(slot, error)).is_ok()
        });
        self.engine.read_log(&starts, committed_only, pacer, &mut |item| writer.add_item(item));
    }
}

/// Admits a scan even if the slot is disputed.
pub(super) fn admit_unchecked_scan<'a>(
    replica: &mut Replica,
    target: &ReadTarget,
    selection: Selection<'a>,
) -> Result<ScanRequest<'a>, ReadError> {
    let commit_lsn = replica.admit_read(target)?;
    // Requiring `commit_lsn` detects a slot that was dropped since the admission.
    let min_lsn = target.min_lsn.max(commit_lsn);
    Ok(ScanRequest { slot: target.slot, commit_lsn, min_lsn, selection, max_key_bytes: None })
}

type ReadSlot<F> = dyn Fn(
    &mut Scanner<F>,
    ScanRequest<'_>,
    &mut dyn FnMut(ReadItem) -> ControlFlow<()>,
) -> Result<(), EngineError>;

fn convert_error(error: EngineError) -> ReadError {
    match error {
        EngineError::Behind { commit_lsn, .. } => return ReadError::Behind { commit_lsn },
        EngineError::Cancelled => {}
        _ => tracing::error!(%error, "a read failed"),
    }
    ReadError::Unreadable
}
