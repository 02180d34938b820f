//! The *guard* key of a slot, which names the only import or restore that may write to it.
//!
//! A run sets the guards of its slots before its first write, and deletes them at its end. Each of
//! its transactions watches and reads the guard. So once the run has ended, another has started, or
//! the slot has been flushed, none of them can execute, however long it was delayed.

use anyhow::{Result, ensure};
use tercet_resp::{Value, find_slot_tag};

use crate::Pipeline;
use crate::writer::MARKER_PREFIX;

/// Longer than any run. Guards expire only if their process is killed.
pub(crate) const GUARD_TTL_MS: u64 = 7 * 86_400_000;

#[derive(Clone, Copy)]
pub(crate) struct Guard {
    pub slot: u16,
    pub run_id: u64,
}

impl Guard {
    pub fn format_key(self) -> Vec<u8> {
        format!("{MARKER_PREFIX}{{{}}}", find_slot_tag(self.slot)).into_bytes()
    }

    fn format_value(self) -> Vec<u8> {
        format!("{:016x}", self.run_id).into_bytes()
    }

    /// Encodes the command `name`, with the key as its only argument.
    pub fn encode_query(self, name: &str) -> Pipeline {
        Pipeline::from_command(self.slot, &[name.as_bytes(), &self.format_key()])
    }

    pub fn encode_claim(self) -> Pipeline {
        let (key, value, ttl) = (self.format_key(), self.format_value(), GUARD_TTL_MS.to_string());
        Pipeline::from_command(self.slot, &[b"SET", &key, &value, b"PX", ttl.as_bytes()])
    }

    /// Replaces this run's guard by `value`, and reads the key.
    pub fn encode_completion(self, value: &[u8]) -> Pipeline {
        let (key, ttl) = (self.format_key(), GUARD_TTL_MS.to_string());
        let arguments =
            [b"SET", &key[..], value, b"IFEQ", &self.format_value(), b"PX", ttl.as_bytes()];
        let mut pipeline = Pipeline::from_command(self.slot, &arguments);
        pipeline.add_command(&[b"GET", &key]);
        pipeline
    }

    /// Leaves the guard of another run in place.
    pub fn encode_release(self) -> Pipeline {
        Pipeline::from_command(self.slot, &[b"DELIFEQ", &self.format_key(), &self.format_value()])
    }

    /// Fails permanently unless `value`, the reply to GET, names this run.
    pub fn check_value(self, value: &Value) -> Result<()> {
        self.check_value_equals(value, &self.format_value())
    }

    pub fn check_value_equals(self, value: &Value, expected: &[u8]) -> Result<()> {
        ensure!(
            value.as_bytes() == Some(expected),
            "another import or restore has superseded this one, or slot {} was flushed",
            self.slot
        );
        Ok(())
    }
}
