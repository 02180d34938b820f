//! Distinguishes a forwarded script's own error from a refusal that has the same code.
//!
//! A tunnel carries the former as a RESP3 blob error, which no other reply uses.

use tercet_commands::CommandSpec;

use super::SessionState;
use super::forwarded_pipeline::is_refusal;
use super::publishing::is_script;

impl SessionState {
    /// Call for the `reply` of an operation that was not refused.
    #[inline]
    pub(super) fn encode_script_error(&self, spec: &CommandSpec, reply: &mut Vec<u8>) {
        if self.pipeline.get_hop_count() > 0 && is_script(spec) && is_refusal(reply) {
            let header = format!("!{}\r\n", reply.len() - "-\r\n".len());
            reply.splice(..1, header.into_bytes());
        }
    }

    /// Reverts [`Self::encode_script_error`] for the reply at `offset`, unless it enters another tunnel.
    pub(super) fn decode_script_error(&self, replies: &mut Vec<u8>, offset: usize) {
        if self.pipeline.get_hop_count() == 0
            && replies[offset] == b'!'
            && let Some(header_end) = replies[offset..].iter().position(|&byte| byte == b'\n')
        {
            replies.splice(offset..=offset + header_end, *b"-");
        }
    }
}
