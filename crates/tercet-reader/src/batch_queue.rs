//! The queue between a follower's task and its consumer. It is bounded in bytes, since one record can have 1 GiB.

use std::sync::Arc;

use anyhow::{Context, Result};
use tercet_archive::{Item, LogRecord};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

use crate::ItemSink;

/// At this size the reads stop. A larger message is queued alone.
const MAX_QUEUED_BYTES: u32 = 32 << 20;
const MESSAGE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Batch {
    /// Each slot's records are consecutive, within and across batches. Slots have no order among them.
    pub records: Vec<LogRecord>,
    /// The batches up to this one have every write that was acknowledged before this time.
    pub complete_time: Option<Instant>,
}

type Message = (Batch, OwnedSemaphorePermit);

pub fn create_queue() -> (BatchSender, BatchReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let free_bytes = Arc::new(Semaphore::new(MAX_QUEUED_BYTES as usize));
    (BatchSender { sender, free_bytes }, BatchReceiver(receiver))
}

fn measure_record(record: &LogRecord) -> usize {
    size_of::<LogRecord>() + record.effects.len()
}

#[derive(Clone)]
pub struct BatchSender {
    sender: mpsc::UnboundedSender<Message>,
    free_bytes: Arc<Semaphore>,
}

impl BatchSender {
    pub async fn send_batch(
        &self,
        records: Vec<LogRecord>,
        complete_time: Option<Instant>,
    ) -> Result<()> {
        if records.is_empty() && complete_time.is_none() {
            return Ok(());
        }
        let byte_count = size_of::<Message>() + records.iter().map(measure_record).sum::<usize>();
        let permit_count = byte_count.min(MAX_QUEUED_BYTES as usize) as u32;
        let permit = self.free_bytes.clone().acquire_many_owned(permit_count).await?;
        self.sender
            .send((Batch { records, complete_time }, permit))
            .ok()
            .context("the follower was dropped")
    }

    pub fn create_sink(&self) -> BatchSink {
        BatchSink { sender: self.clone(), records: Vec::new(), byte_count: 0 }
    }
}

pub struct BatchReceiver(mpsc::UnboundedReceiver<Message>);

impl BatchReceiver {
    /// Merges all that is queued. Returns `None` once every sender is gone.
    pub async fn receive_batch(&mut self) -> Option<Batch> {
        let mut messages = Vec::new();
        self.0.recv_many(&mut messages, usize::MAX).await;
        messages.into_iter().map(|(batch, _)| batch).reduce(|mut merged, batch| {
            merged.records.extend(batch.records);
            merged.complete_time = batch.complete_time.or(merged.complete_time);
            merged
        })
    }
}

/// Takes the records of a round.
pub struct BatchSink {
    sender: BatchSender,
    records: Vec<LogRecord>,
    byte_count: usize,
}

impl BatchSink {
    async fn send_records(&mut self) -> Result<()> {
        self.byte_count = 0;
        self.sender.send_batch(std::mem::take(&mut self.records), None).await
    }
}

impl ItemSink for BatchSink {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        let Item::Record(record) = item else { unreachable!("a follower takes no snapshot") };
        self.byte_count += measure_record(&record);
        self.records.push(record);
        if self.byte_count >= MESSAGE_BYTES { self.send_records().await } else { Ok(()) }
    }

    async fn finish(mut self) -> Result<()> {
        self.send_records().await
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tercet_archive::Position;

    use super::*;

    #[test]
    fn stalled_consumer_bounds_the_queued_bytes() {
        for (record_mebibytes, expected_count) in [(10, 3), (40, 1)] {
            let (sender, mut receiver) = create_queue();
            let (position, effects) =
                (Position { lsn: 1, epoch: None }, vec![0; record_mebibytes << 20].into());
            let record = LogRecord { slot: 0, position, timestamp_ms: 0, effects };
            for _ in 0..2 {
                let send = || sender.send_batch(vec![record.clone()], None).now_or_never();
                assert_eq!(std::iter::from_fn(send).take(9).count(), expected_count);
                let batch = receiver.receive_batch().now_or_never().flatten().unwrap();
                assert_eq!(batch.records.len(), expected_count);
            }
        }
    }
}
