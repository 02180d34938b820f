//! Bounds the log by size. Openraft counts only entries, and each can hold every function library.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::Raft;
use super::log_store::LogStore;

pub(super) const MAX_LOG_BYTES: usize = 32 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn limit_log_bytes(store: LogStore, raft: Raft) -> anyhow::Result<()> {
    loop {
        sleep(CHECK_INTERVAL).await;
        if store.count_metadata_bytes() <= MAX_LOG_BYTES {
            continue;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        if let Some(log_id) = metrics.snapshot {
            raft.trigger().purge_log(log_id.index).await?;
        }
        if metrics.snapshot != metrics.last_applied {
            raft.trigger().snapshot().await?;
        }
    }
}
