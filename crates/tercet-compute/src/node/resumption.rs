//! Updates the topology and its metadata after a pause of this process.
//!
//! The commands that have no keys and need no [confirmation](super::metadata_confirmation), such as
//! CLUSTER SLOTS, wait here.

use std::time::Duration;

use futures_util::future::OptionFuture;
use tercet_log::Time;
use tokio::time::{sleep, timeout};

use super::Node;
use crate::replication::read_time;

const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// No shorter pause makes the controllers declare a node down.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(200);
/// Commands must continue without controllers.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);

impl Node {
    /// Extends `metadata_deadline` for as long as the process runs without a pause.
    pub async fn detect_pauses(&self) {
        let (mut deadline, mut update) = (read_time() + MIN_PAUSE_DURATION, None);
        loop {
            let now = read_time();
            if now > std::mem::replace(&mut deadline, now + MIN_PAUSE_DURATION) {
                update = Some(Box::pin(timeout(UPDATE_TIMEOUT, self.controller.read_topology())));
            }
            if update.is_none() {
                self.metadata_deadline.store(deadline);
            }
            tokio::select! {
                () = sleep(CHECK_INTERVAL) => {}
                Some(_) = OptionFuture::from(update.as_mut()) => {
                    // The task that follows the topology reports errors.
                    _ = self.refresh_metadata();
                    update = None;
                }
            }
        }
    }

    #[inline]
    pub fn may_have_stale_metadata(&self, arrival: Time) -> bool {
        arrival > self.metadata_deadline.load()
    }

    pub async fn wait_for_current_metadata(&self, arrival: Time) {
        while self.may_have_stale_metadata(arrival) && read_time() < arrival + UPDATE_TIMEOUT {
            sleep(RETRY_INTERVAL).await;
        }
    }
}
