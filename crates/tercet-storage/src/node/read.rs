//! `Fetch`, `Scan` and `ReadLog`.

use std::mem;
use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{EngineError, ScanRequest, Scanner, Selection};
use tercet_log::message::{
    READ_RESPONSE_BYTES, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse, ReadTarget,
    RejectionReason,
};
use tercet_log::{Lsn, Slot};

use super::StorageNode;

const ITEM_OVERHEAD_BYTES: usize = 32;

/// Selects keys by their size in bytes.
#[derive(Clone, Copy)]
enum SizeFilter {
    AtMost(Option<u64>),
    /// Without the keys' effects.
    NamesAbove(u64),
}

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
            || (self.send)(ReadResponse { request_id, items, is_last }).is_break();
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
        let mut writer = ResponseWriter {
            request_id: request.request_id,
            items: Vec::new(),
            item_bytes: 0,
            is_cancelled: false,
            send,
        };
        let node_check = match request.storage_node == self.id {
            true => Ok(()),
            false => Err(RejectionReason::Unavailable.into()),
        };
        let mut scan_slots = |targets: &[ReadTarget], selection, filter| {
            let scanner = match request.operation.is_bounded_fetch() {
                true => self.engine.create_scanner(),
                false => self.engine.create_bulk_scanner(),
            };
            self.scan_slots(scanner, node_check, targets, selection, filter, &mut writer);
        };
        match request.operation {
            ReadOperation::Fetch { target, ref key, member_range, max_key_bytes } => {
                let selection =
                    Selection::Key { key_hash: self.hasher.hash_key(key), key, member_range };
                scan_slots(&[target], selection, SizeFilter::AtMost(max_key_bytes));
            }
            ReadOperation::Scan { ref targets, hash_range, max_key_bytes } => {
                scan_slots(
                    targets,
                    Selection::Range(hash_range),
                    SizeFilter::AtMost(max_key_bytes),
                );
            }
            ReadOperation::PrepareFetches { ref slots } => {
                let mut slots = slots.clone();
                slots.retain(|&slot| usize::from(slot) < tercet_log::SLOT_COUNT);
                _ = self.engine.prepare_fetches(&slots).map_err(convert_error);
            }
            ReadOperation::ListLargeKeys { ref targets, min_key_bytes } => {
                scan_slots(targets, Selection::ALL, SizeFilter::NamesAbove(min_key_bytes));
            }
            ReadOperation::ReadLog { ref starts, committed_only } => {
                self.read_logs(node_check, starts, committed_only, &mut writer);
            }
            ReadOperation::GrantResponses { .. } => return,
        }
        writer.send_response(true);
    }

    fn scan_slots(
        &self,
        mut scanner: Scanner<F>,
        node_check: Result<(), ReadError>,
        targets: &[ReadTarget],
        selection: Selection<'_>,
        filter: SizeFilter,
        writer: &mut ResponseWriter<'_>,
    ) {
        for target @ &ReadTarget { slot, min_lsn, .. } in targets {
            let admission = node_check.and_then(|()| self.lock_replica().admit_read(target));
            let result = admission.and_then(|commit_lsn| {
                // Requiring `commit_lsn` detects a slot that was dropped since the admission.
                let min_lsn = min_lsn.max(commit_lsn);
                let request =
                    ScanRequest { slot, commit_lsn, min_lsn, selection, max_key_bytes: None };
                let emit = &mut |item| writer.add_item(item);
                match filter {
                    SizeFilter::AtMost(max_key_bytes) => {
                        scanner.scan(ScanRequest { max_key_bytes, ..request }, emit)
                    }
                    SizeFilter::NamesAbove(min_key_bytes) => {
                        let request = ScanRequest { max_key_bytes: Some(0), ..request };
                        scanner.scan_large_keys(request, min_key_bytes, emit)
                    }
                }
                .map_err(convert_error)
            });
            if let Err(error) = result {
                writer.add_failure(slot, error);
            }
            if writer.is_cancelled {
                return;
            }
        }
    }

    fn read_logs(
        &self,
        node_check: Result<(), ReadError>,
        starts: &[(Slot, Lsn)],
        committed_only: bool,
        writer: &mut ResponseWriter<'_>,
    ) {
        let mut starts = starts.to_vec();
        starts.retain(|&(slot, _)| {
            let admission = node_check.and_then(|()| self.lock_replica().admit_log_read(slot));
            admission.inspect_err(|&error| writer.add_failure(slot, error)).is_ok()
        });
        self.engine.read_log(&starts, committed_only, &mut |item| {
            // Keeps the reader from timing out while the WAL has nothing for it.
            if matches!(&item, ReadItem::Records(batch) if batch.0.is_empty()) {
                writer.send_response(false);
            }
            writer.add_item(item)
        });
    }
}

fn convert_error(error: EngineError) -> ReadError {
    if let EngineError::Behind { commit_lsn, .. } = error {
        return ReadError::Behind { commit_lsn };
    }
    tracing::error!(%error, "a read failed");
    ReadError::Unreadable
}
