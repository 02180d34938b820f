//! Checks a login again until this node has every change of users that preceded it.
//!
//! A node that cannot [confirm its users](super::metadata_confirmation) accepts logins with the last
//! known ones, so that clients can be redirected. Such a login may have used a revoked password.

use super::Node;
use crate::clients::Client;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoginStatus {
    /// As in Redis, a later change of the user's passwords does not affect the connection.
    Confirmed,
    Unconfirmed,
    Revoked,
}

impl Node {
    /// Closes the connection if the current users reject its unconfirmed login.
    pub fn verify_login(&self, client: &Client) -> LoginStatus {
        let mut details = client.details.lock();
        let Some(login) = &details.unconfirmed_login else { return LoginStatus::Confirmed };
        // The users must be read after the confirmation.
        let is_confirmed = self.is_metadata_confirmed(login.arrival);
        let metadata = self.metadata.get_current();
        let user = metadata.users.find(details.user_name.as_bytes());
        if !user.is_some_and(|user| user.accepts_digest(login.password_digest.as_deref())) {
            drop(details);
            client.request_close();
            LoginStatus::Revoked
        } else if is_confirmed {
            details.unconfirmed_login = None;
            LoginStatus::Confirmed
        } else {
            LoginStatus::Unconfirmed
        }
    }

    /// Call before another node acts for `client`, since that node does not check its password.
    pub async fn confirm_login(&self, client: &Client) -> bool {
        let arrival = client.details.lock().unconfirmed_login.as_ref().map(|login| login.arrival);
        let Some(arrival) = arrival else { return true };
        Box::pin(self.confirm_metadata(arrival)).await;
        self.verify_login(client) == LoginStatus::Confirmed
    }
}
