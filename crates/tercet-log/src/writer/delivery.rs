//! How far a replica has processed the records of its append connection.

use std::collections::VecDeque;

use crate::Time;

/// Tells a record that waits in a queue from one that the replica has, but cannot acknowledge.
#[derive(Clone, Debug, Default)]
pub(super) struct Delivery {
    /// Totals of the connection, without fragments.
    pub enqueued_bytes: u64,
    pub processed_bytes: u64,
    /// The values of `enqueued_bytes` at past ticks that exceed `processed_bytes`.
    samples: VecDeque<(Time, u64)>,
    /// The replica has processed all that was enqueued before this.
    pub delivered_time: Time,
    /// When the replica last showed that it is working.
    pub progress_time: Time,
}

impl Delivery {
    pub fn add_sample(&mut self, now: Time) {
        self.samples.pop_back_if(|sample| sample.1 == self.enqueued_bytes);
        self.samples.push_back((now, self.enqueued_bytes));
        while let Some((time, _)) =
            self.samples.pop_front_if(|sample| sample.1 <= self.processed_bytes)
        {
            self.delivered_time = time;
        }
    }
}
