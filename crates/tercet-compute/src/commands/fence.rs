//! CLIENT FENCE, which does for settings, users and functions what WATCH does for keys.
//!
//! A tool that repeats a change on a new connection awaits the reply to CLIENT FENCE before each
//! attempt. An abandoned attempt is then refused however late it arrives, once any other has
//! succeeded.

use tercet_commands::CommandResult;

use super::{ServerContext, make_coded_error};
use crate::metadata::Metadata;

/// The generation of the metadata on which a connection's next change depends.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fence(Option<u64>);

impl Fence {
    /// `metadata` must be the version that the change replaces by compare-and-swap, so that no
    /// pause can separate this check from the change.
    pub(super) fn check_generation(self, metadata: &Metadata) -> CommandResult {
        if self.0.is_some_and(|generation| generation != metadata.generation) {
            return Err(make_coded_error(
                "FENCED The settings, users or functions have changed since CLIENT FENCE",
            ));
        }
        Ok(())
    }
}

impl ServerContext<'_> {
    pub(super) async fn execute_client_fence(&mut self) {
        // A stale generation is safe, but would refuse the change needlessly.
        Box::pin(self.node.synchronize_metadata()).await;
        self.session.fence = Fence(Some(self.node.metadata.get_generation()));
        self.reply.write_ok();
    }
}
