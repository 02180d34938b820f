//! Queues whole values.

use tercet_rdb::RdbValue;
use tercet_resp::hash_slot;

use crate::{Pipeline, Write, WriteQueue};

/// Its methods block the thread while the queue is full.
pub struct ReplacementWriter<'a> {
    queue: &'a WriteQueue,
    /// Reused for each key.
    commands: Pipeline,
}

impl<'a> ReplacementWriter<'a> {
    pub fn new(queue: &'a WriteQueue) -> Self {
        Self { queue, commands: Pipeline::new(0) }
    }

    pub fn replace_key(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        self.commands.add_replacement(key, value, deadline_ms);
        self.queue_commands(key);
    }

    pub fn delete_key(&mut self, key: &[u8]) {
        self.commands.add_command(&[b"UNLINK", key]);
        self.queue_commands(key);
    }

    fn queue_commands(&mut self, key: &[u8]) {
        let slot = hash_slot(key);
        for request in self.commands.iter_requests() {
            self.queue.push_write(slot, Write::Command, key, request);
        }
        self.commands.clear();
    }
}
