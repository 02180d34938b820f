//! Keeps a client from repeating the executed writes of a partly refused pipeline.
//!
//! node-redis 4 sends a whole pipeline again after MOVED, and redis-rs after any
//! retryable error. So their requests that directly follow an executed write for their slot, and
//! arrived with it, get an error that no client retries. redis-rb 4 is only forwarded, since
//! libraries that retry correctly look the same.

use tercet_commands::{CommandSpec, Handler, ServerCommand};
use tercet_log::Slot;

use super::SessionState;

pub(super) const PARTIAL_PIPELINE_ERROR: &str = "ERR The command was not executed, because its slot \
    has moved or is unavailable. Earlier writes of its pipeline were executed";

impl SessionState {
    /// Call for a connection's first command, and for INFO. redis-rb 4 has no name or handshake, and
    /// writes commands in lower case. Unnamed versions of ioredis do too, but start with INFO.
    #[cold]
    pub(super) fn detect_redis_rb(&mut self, spec: &CommandSpec, name: &[u8]) {
        use ServerCommand::{Hello, Info};
        self.is_redis_rb = match self.client.find_last_command() {
            None => {
                name.iter().all(u8::is_ascii_lowercase)
                    && !matches!(spec.handler, Handler::Server(Hello | Info))
            }
            Some(previous) => self.is_redis_rb && matches!(previous.handler, Handler::Data(_)),
        };
    }

    /// Call before the outcome of a request for `slot` is decided.
    #[inline]
    pub(super) fn record_request_slot(&mut self, slot: Slot) {
        self.written_slot = self.written_slot.filter(|&written_slot| written_slot == slot);
    }

    /// Whether a retryable error for the current request could make the client repeat a write.
    pub(super) fn would_repeat_write(&self, is_redirect: bool) -> bool {
        self.written_slot.is_some() && {
            let details = self.client.details.lock();
            match details.get_library() {
                "redis-rs" => true,
                _ => is_redirect && details.is_node_redis_4(),
            }
        }
    }
}
