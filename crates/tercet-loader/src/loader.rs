//! The writers of one import or restore, from the check for an empty cluster to the clean-up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;

use crate::writer::{Markers, SlotWriter};
use crate::{ClusterClient, StopSignals, WriteQueue};

pub struct LoaderConfig {
    /// The slots that may be written.
    pub slots: Vec<u16>,
    pub writer_count: usize,
    pub queue_bytes: usize,
    /// Whether the cluster may have keys.
    pub overwrites: bool,
    /// Ends the error for a cluster that has keys.
    pub nonempty_cluster_advice: &'static str,
}

pub struct Loader {
    queue: Arc<WriteQueue>,
    client: ClusterClient,
    markers: Arc<Markers>,
    writers: JoinSet<Result<()>>,
    stop_signals: StopSignals,
}

impl Loader {
    pub async fn start(client: ClusterClient, config: LoaderConfig) -> Result<Self> {
        let LoaderConfig { overwrites, nonempty_cluster_advice: advice, .. } = config;
        let check_empty = async || {
            let key_count = if overwrites { 0 } else { client.count_keys().await? };
            ensure!(key_count == 0, "the cluster has {key_count} keys; {advice}");
            Ok(())
        };
        let markers = Arc::new(Markers::generate());
        check_empty().await?;
        markers.fence_slots(&client, config.slots).await?;
        // A transaction of a killed process can arrive just before the fence.
        check_empty().await?;

        let (queue, mut writers) = (Arc::new(WriteQueue::new(config.queue_bytes)), JoinSet::new());
        for _ in 0..config.writer_count {
            let (client, markers, queue) = (client.clone(), markers.clone(), queue.clone());
            let writer = SlotWriter { client, markers, overwrites };
            writers.spawn(async move { writer.write_batches(&queue).await });
        }
        let stop_signals = StopSignals::listen()?;
        Ok(Self { queue, client, markers, writers, stop_signals })
    }

    pub fn get_queue(&self) -> Arc<WriteQueue> {
        self.queue.clone()
    }

    /// Runs `work` until it ends, a writer fails or a signal arrives. Then stops the writers and
    /// deletes their markers. `work` must wait for the writes that it queues.
    pub async fn run<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = tokio::select! {
            result = self.stop_signals.run(work) => result,
            Some(result) = self.writers.join_next() => {
                Err(result?.expect_err("a writer returns only an error"))
            }
        };
        self.writers.shutdown().await;
        let cleanup = self.markers.delete_all(&self.client).await;
        result.and_then(|value| cleanup.map(|()| value))
    }

    /// Returns the number of transactions whose commit only a marker confirmed.
    pub fn count_lost_replies(&self) -> u64 {
        self.markers.lost_reply_count.load(Relaxed)
    }
}
