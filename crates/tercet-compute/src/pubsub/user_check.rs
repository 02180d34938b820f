//! Keeps a node that has missed a change of users from delivering later messages to revoked subscribers.

use std::sync::OnceLock;

use futures_util::future::BoxFuture;

pub(crate) trait UserSource: Sync {
    /// 0 until users are stored. Revisions have no order.
    fn get_users_revision(&self) -> u64;

    /// Adopts every change that has been acknowledged. Returns false if that is not possible.
    fn confirm_users(&self) -> BoxFuture<'_, bool>;
}

#[derive(Default)]
pub(crate) struct UserCheck(OnceLock<&'static dyn UserSource>);

impl UserCheck {
    pub fn set_source(&self, source: &'static dyn UserSource) {
        _ = self.0.set(source);
    }

    fn get_source(&self) -> &'static dyn UserSource {
        *self.0.get().expect("the node sets the source before it connects to peers")
    }

    pub(super) fn get_revision(&self) -> u64 {
        self.get_source().get_users_revision()
    }

    /// Returns whether a peer's message may be delivered. `confirmed_revision` belongs to its
    /// connection, so that only the first message with a different `sender_revision` waits.
    pub(super) async fn admit_message(
        &self,
        sender_revision: u64,
        confirmed_revision: &mut u64,
    ) -> bool {
        if [0, *confirmed_revision, self.get_revision()].contains(&sender_revision) {
            return true;
        }
        let is_confirmed = self.get_source().confirm_users().await;
        if is_confirmed {
            *confirmed_revision = sender_revision;
        }
        is_confirmed
    }
}
