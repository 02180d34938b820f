//! Queues whole values.

use tercet_rdb::RdbValue;
use tercet_resp::hash_slot;

use crate::batch::Batch;
use crate::{BATCH_BYTES, Pipeline, Write, WriteQueue};

/// Collects consecutive keys of one slot, since an idle writer would spend a transaction on the first
/// few. Its methods block the thread while the queue is full. So does its drop, which queues the last batch.
pub struct ReplacementWriter<'a> {
    queue: &'a WriteQueue,
    /// Reused for each key.
    commands: Pipeline,
    batch: Option<(u16, Batch)>,
}

impl<'a> ReplacementWriter<'a> {
    pub fn new(queue: &'a WriteQueue) -> Self {
        Self { queue, commands: Pipeline::new(0), batch: None }
    }

    pub fn replace_key(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        self.commands.add_replacement(key, value, deadline_ms);
        self.batch_commands(key);
    }

    /// See [`Pipeline::add_elements`].
    pub fn extend_key(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        self.commands.add_elements(key, value, deadline_ms);
        self.batch_commands(key);
    }

    pub fn delete_key(&mut self, key: &[u8]) {
        self.commands.add_command(&[b"UNLINK", key]);
        self.batch_commands(key);
    }

    pub fn flush_batch(self) {
        drop(self);
    }

    fn batch_commands(&mut self, key: &[u8]) {
        let slot = hash_slot(key);
        for (index, request) in self.commands.iter_requests().enumerate() {
            let is_complete = |(batch_slot, batch): &mut (u16, Batch)| {
                *batch_slot != slot
                    || batch.get_size_bytes() + request.len() > BATCH_BYTES
                        && !self.commands.is_deadline(index)
            };
            if let Some((slot, batch)) = self.batch.take_if(is_complete) {
                self.queue.push_batch(slot, batch);
            }
            let (_, batch) = self.batch.get_or_insert_with(|| (slot, Batch::new(false)));
            batch.add_write(Write::Command, key, request);
        }
        self.commands.clear();
    }
}

impl Drop for ReplacementWriter<'_> {
    fn drop(&mut self) {
        if let Some((slot, batch)) = self.batch.take() {
            self.queue.push_batch(slot, batch);
        }
    }
}

impl WriteQueue {
    /// Executes the commands of each key in one transaction, after all queued writes. Nothing else may
    /// queue writes meanwhile.
    pub async fn write_atomically<'a>(
        &self,
        slot: u16,
        writes: impl Iterator<Item = (&'a [u8], &'a Pipeline)>,
    ) {
        let mut batch = Batch::new(false);
        batch.is_atomic = true;
        for (key, commands) in writes {
            commands
                .iter_requests()
                .for_each(|request| batch.add_write(Write::Command, key, request));
        }
        // An empty queue takes any batch without blocking the thread.
        self.wait_until_empty().await;
        self.push_batch(slot, batch);
        self.wait_until_empty().await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tercet_rdb::HashField;

    use super::*;

    #[test]
    fn each_batch_of_a_large_key_has_its_deadlines() {
        let (queue, value) = (WriteQueue::new(usize::MAX), vec![0; BATCH_BYTES]);
        let fields = vec![
            HashField {
                name: b"name"[..].into(),
                value: value[..].into(),
                deadline_ms: Some(1)
            };
            6
        ];
        ReplacementWriter::new(&queue).replace_key(b"key", &RdbValue::Hash(fields), Some(2));
        let mut command_counts = Vec::new();
        while let Some((permit, batch)) = queue.take_batch().now_or_never() {
            command_counts.push(batch.count_writes());
            queue.complete_batch(permit, &batch);
        }
        // DEL, and then three times HSET, two HPEXPIREAT and PEXPIREAT.
        assert_eq!(command_counts, [1, 4, 4, 4]);
    }

    #[test]
    fn drop_queues_the_last_batch() {
        let queue = WriteQueue::new(usize::MAX);
        ReplacementWriter::new(&queue).delete_key(b"key");
        assert!(queue.get_size_bytes() > 0);
    }
}
