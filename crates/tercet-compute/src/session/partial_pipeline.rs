//! Keeps a client from repeating the executed writes of a partly refused pipeline.
//!
//! node-redis 4 sends a whole pipeline again after MOVED, and redis-rs after any
//! retryable error. So their requests that directly follow an executed write for their slot, and
//! arrived with it, get an error that no client retries. redis-rb 4 is only forwarded, since
//! libraries that retry correctly look the same.

use tercet_log::Slot;

pub(super) use tercet_pipeline::make_partial_pipeline_error;

use super::SessionState;

impl SessionState {
    /// Call before the outcome of a request for `slot` is decided.
    #[inline]
    pub(super) fn record_request_slot(&mut self, slot: Slot) {
        self.written_slot = self.written_slot.filter(|&written_slot| written_slot == slot);
    }

    /// Whether a retryable error for the current request could make the client repeat a write.
    pub(super) fn would_repeat_write(&self, is_redirect: bool) -> bool {
        self.written_slot.is_some()
            && self.client.get_profile().repeats_executed_writes(is_redirect)
    }
}
