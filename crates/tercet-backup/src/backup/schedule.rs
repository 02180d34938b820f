//! When to upload. A full disk and a replica move wait for the backup, so it must not make them wait
//! for a long `--archive-interval`.

use std::time::Duration;

use tercet_controller_client::ControllerClient;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// Between uploads while the cluster waits for them.
pub const MAX_URGENT_INTERVAL: Duration = Duration::from_secs(2);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub struct Schedule {
    is_urgent: watch::Receiver<bool>,
}

impl Schedule {
    pub fn start(controller: ControllerClient) -> Self {
        let (sender, is_urgent) = watch::channel(false);
        tokio::spawn(async move {
            while !sender.is_closed() {
                let status = controller.get_status().await;
                let has_full_disk = status.storage_nodes.iter().any(|node| node.is_disk_full);
                sender.send_replace(has_full_disk || status.slot_counts.in_replica_change > 0);
                sleep(STATUS_INTERVAL).await;
            }
        });
        Self { is_urgent }
    }

    /// Whether the cluster may be waiting for an upload.
    pub fn is_urgent(&self) -> bool {
        *self.is_urgent.borrow()
    }

    /// Returns `interval` after `last_start`, or sooner if the upload is urgent.
    pub async fn wait_for_next_upload(&self, last_start: Instant, interval: Duration) {
        let mut is_urgent = self.is_urgent.clone();
        let wait_until_urgent = async {
            sleep(MAX_URGENT_INTERVAL.saturating_sub(last_start.elapsed())).await;
            _ = is_urgent.wait_for(|&is_urgent| is_urgent).await;
        };
        _ = timeout(interval.saturating_sub(last_start.elapsed()), wait_until_urgent).await;
    }
}
