//! Turns merged effects into the items of a response.

use std::ops::ControlFlow;

use bytes::Bytes;
use tercet_data::effect::Effect;
use tercet_log::message::{READ_RESPONSE_BYTES, ReadItem};
use tercet_log::{EpochHistory, HashRange, Lsn, Slot};

use super::ScanRequest;
use crate::error::Result;
use crate::merge::MergeOutput;

pub struct ItemOutput<'a> {
    slot: Slot,
    pub max_key_bytes: Option<u64>,
    /// The selected share of a key's members.
    member_fraction: f64,
    effects: Vec<u8>,
    /// Where the current key starts in `effects`, while it may yet exceed `max_key_bytes`.
    key_offset: Option<usize>,
    emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    flow: ControlFlow<()>,
}

impl<'a> ItemOutput<'a> {
    pub fn new(
        request: &ScanRequest<'_>,
        emit: &'a mut dyn FnMut(ReadItem) -> ControlFlow<()>,
    ) -> Self {
        let HashRange { first, last } = request.selection.member_range();
        Self {
            slot: request.slot,
            max_key_bytes: request.max_key_bytes,
            member_fraction: last.saturating_sub(first) as f64 / u64::MAX as f64,
            effects: Vec::new(),
            key_offset: None,
            emit,
            flow: ControlFlow::Continue(()),
        }
    }

    pub fn finish(mut self, lsn: Lsn, history: EpochHistory) {
        self.emit_effects();
        self.emit_item(ReadItem::SnapshotEnd { slot: self.slot, lsn, history });
    }

    /// The size above which a key is reported, if whole keys are selected.
    pub fn get_whole_key_limit(&self) -> Option<u64> {
        self.max_key_bytes.filter(|_| self.member_fraction == 1.0)
    }

    /// Whether the selected part of a key of `key_bytes` exceeds `max_key_bytes`.
    pub fn exceeds_limit(&self, key_bytes: u64) -> bool {
        self.max_key_bytes.is_some_and(|max_bytes| self.scale_estimate(key_bytes) > max_bytes)
    }

    pub fn scale_estimate(&self, key_bytes: u64) -> u64 {
        (key_bytes as f64 * self.member_fraction) as u64
    }

    pub fn emit_item(&mut self, item: ReadItem) {
        if self.flow.is_continue() {
            self.flow = (self.emit)(item);
        }
    }

    fn emit_effects(&mut self) {
        if !self.effects.is_empty() {
            let effects = std::mem::take(&mut self.effects).into();
            self.emit_item(ReadItem::Effects { slot: self.slot, effects });
        }
    }

    pub fn emit_large_key(&mut self, key: &[u8], estimated_bytes: u64) {
        self.emit_effects();
        let key = Bytes::copy_from_slice(key);
        self.emit_item(ReadItem::LargeKey { slot: self.slot, key, estimated_bytes });
    }
}

impl MergeOutput for ItemOutput<'_> {
    #[inline]
    fn start_key(&mut self, key: &[u8], estimated_bytes: u64) -> bool {
        let Some(max_key_bytes) = self.max_key_bytes else { return true };
        let estimated_bytes = self.scale_estimate(estimated_bytes);
        if estimated_bytes > max_key_bytes {
            self.emit_large_key(key, estimated_bytes);
            return false;
        }
        self.key_offset = Some(self.effects.len());
        true
    }

    #[inline]
    fn get_max_padded_length(&self) -> u64 {
        self.max_key_bytes.unwrap_or(u64::MAX)
    }

    fn skip_key(&mut self, key: &[u8], estimated_bytes: u64) {
        self.key_offset = None;
        self.emit_large_key(key, estimated_bytes);
    }

    #[inline]
    fn add_effect(&mut self, effect: Effect<'_>) {
        self.effects.extend_from_slice(effect.encoded);
    }

    #[inline]
    fn finish_key(&mut self, key: &[u8]) {
        let Some(key_offset) = self.key_offset.take() else { return };
        let key_bytes = (self.effects.len() - key_offset) as u64;
        if Some(key_bytes) > self.max_key_bytes {
            self.effects.truncate(key_offset);
            self.emit_large_key(key, key_bytes);
        }
    }

    #[inline]
    fn drain(&mut self) -> Result<ControlFlow<()>> {
        if self.effects.len() >= READ_RESPONSE_BYTES && self.key_offset.is_none() {
            self.emit_effects();
            self.effects.reserve(READ_RESPONSE_BYTES + READ_RESPONSE_BYTES / 8);
        }
        Ok(self.flow)
    }
}
