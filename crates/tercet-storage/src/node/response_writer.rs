//! Builds the responses to a read request.

use std::mem;
use std::ops::ControlFlow;

use tercet_engine::EngineError;
use tercet_log::Slot;
use tercet_log::message::{READ_RESPONSE_BYTES, ReadError, ReadItem, ReadResponse};

const ITEM_OVERHEAD_BYTES: usize = 32;

/// Groups items into responses.
pub(super) struct ResponseWriter<'a> {
    request_id: u64,
    items: Vec<ReadItem>,
    item_bytes: usize,
    pub is_cancelled: bool,
    pub is_confirmed: bool,
    send: &'a mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
}

impl<'a> ResponseWriter<'a> {
    pub fn new(request_id: u64, send: &'a mut dyn FnMut(ReadResponse) -> ControlFlow<()>) -> Self {
        Self {
            request_id,
            items: Vec::new(),
            item_bytes: 0,
            is_cancelled: false,
            is_confirmed: false,
            send,
        }
    }

    pub fn handle_error(&mut self, error: EngineError) -> ReadError {
        self.is_cancelled |= matches!(error, EngineError::Cancelled);
        convert_error(error)
    }

    pub fn add_item(&mut self, item: ReadItem) -> ControlFlow<()> {
        self.item_bytes += measure_item(&item);
        self.items.push(item);
        if self.item_bytes >= READ_RESPONSE_BYTES {
            self.send_response(false);
        }
        if self.is_cancelled { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    pub fn add_failure(&mut self, slot: Slot, error: ReadError) {
        _ = self.add_item(ReadItem::Failed { slot, error });
    }

    pub fn has_items(&self) -> bool {
        !self.items.is_empty()
    }

    pub fn send_response(&mut self, is_last: bool) {
        let response = ReadResponse::new(self.request_id, mem::take(&mut self.items), is_last);
        self.item_bytes = 0;
        self.is_cancelled = self.is_cancelled
            || (self.send)(ReadResponse { is_confirmed: self.is_confirmed, ..response }).is_break();
    }
}

/// The approximate encoded size of `item`.
pub(super) fn measure_item(item: &ReadItem) -> usize {
    ITEM_OVERHEAD_BYTES
        + match item {
            ReadItem::Effects { effects: bytes, .. }
            | ReadItem::Blocks { blocks: bytes, .. }
            | ReadItem::LargeKey { key: bytes, .. } => bytes.len(),
            ReadItem::Records(batch) => batch.0.len(),
            ReadItem::HotKeys(list) => size_of_val(&list.hash_prefixes[..]),
            ReadItem::SizedHotKeys(list, sizes) => {
                size_of_val(&list.hash_prefixes[..]) + sizes.len()
            }
            _ => 0,
        }
}

pub(super) fn convert_error(error: EngineError) -> ReadError {
    match error {
        EngineError::Behind { commit_lsn, .. } => return ReadError::Behind { commit_lsn },
        EngineError::Cancelled => {}
        _ => tracing::error!(%error, "a read failed"),
    }
    ReadError::Unreadable
}
