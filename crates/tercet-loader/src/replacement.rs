//! Queues whole values.

use tercet_rdb::RdbValue;
use tercet_resp::hash_slot;

use crate::batch::Batch;
use crate::{BATCH_BYTES, Pipeline, Write, WriteQueue};

/// Collects consecutive keys of one slot, since an idle writer would spend a transaction on the first
/// few. Its methods block the thread while the queue is full. Call [`Self::flush_batch`] at the end.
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

    pub fn delete_key(&mut self, key: &[u8]) {
        self.commands.add_command(&[b"UNLINK", key]);
        self.batch_commands(key);
    }

    pub fn flush_batch(self) {
        if let Some((slot, batch)) = self.batch {
            self.queue.push_batch(slot, batch);
        }
    }

    fn batch_commands(&mut self, key: &[u8]) {
        let slot = hash_slot(key);
        for request in self.commands.iter_requests() {
            let is_complete = |(batch_slot, batch): &mut (u16, Batch)| {
                *batch_slot != slot || batch.get_size_bytes() + request.len() > BATCH_BYTES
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
