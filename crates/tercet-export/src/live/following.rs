//! Applies records as they commit, between the copy and the cut-over.

use std::time::Duration;

use anyhow::Result;
use futures_util::FutureExt;
use tercet_migration::print_line;
use tercet_reader::{Batch, Follower, Item, ItemSink, LogGap, LogRecord};
use tokio::signal::unix::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use super::Export;
use super::writer::TargetSink;
use crate::parallel::write_by_slot;

/// Before the next attempt to follow, while a slot needs a new copy.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Each slot of a batch costs the target a script call, so batches every 10 ms take far more of its CPU time.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// Finds the writes that the target has lost in slots that get no further ones.
const MARKER_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Each translates and writes a part of the slots.
const SINK_COUNT: usize = 8;

impl Export<'_> {
    /// Returns the time of the first request for a cut-over that succeeds.
    pub(super) async fn follow_log(&self, mut requests: Signal) -> Result<Instant> {
        self.catch_up().await?;
        if requests.recv().now_or_never().is_some() {
            print_line("Cut-over refused: the copy was incomplete. Still following.");
        }
        loop {
            if !self.apply_records_until_request(&mut requests).await? {
                self.check_markers().await?;
                self.catch_up().await?;
                continue;
            }
            let request_time = Instant::now();
            match self.cut_over().await? {
                None => return Ok(request_time),
                Some(reason) => {
                    print_line(format_args!("Cut-over refused: {reason}. Still following."))
                }
            }
        }
    }

    /// Returns false instead if the target has lost writes, or a slot needs a new copy.
    async fn apply_records_until_request(&self, requests: &mut Signal) -> Result<bool> {
        let Some(mut follower) = self.start_follower() else {
            sleep(RETRY_DELAY).await;
            return Ok(requests.recv().now_or_never().is_some());
        };
        let mut marker_check_time = Instant::now() + MARKER_CHECK_INTERVAL;
        let mut batch_time = Instant::now();
        while !self.writer.has_unknown_marker() {
            let receive_batch = async {
                sleep_until(batch_time).await;
                follower.receive_batch().await
            };
            tokio::select! {
                biased;
                _ = requests.recv() => return Ok(true),
                () = sleep_until(marker_check_time) => {
                    if !self.check_markers().await? {
                        break;
                    }
                    marker_check_time = Instant::now() + MARKER_CHECK_INTERVAL;
                }
                result = receive_batch => match result {
                    Err(error) if error.is::<LogGap>() => break,
                    result => {
                        batch_time = Instant::now() + MIN_BATCH_INTERVAL;
                        self.apply_batch(result?).await?;
                    }
                },
            }
        }
        Ok(false)
    }

    /// Returns `None` if a slot has no position.
    fn start_follower(&self) -> Option<Follower> {
        let positions = self.writer.get_positions().into_iter();
        let positions =
            positions.map(|(slot, position)| Some((slot, position?))).collect::<Option<_>>()?;
        Some(self.writer.source.follow_slots(positions, false))
    }

    async fn apply_batch(&self, Batch { records, complete_time }: Batch) -> Result<()> {
        self.writer.counted_keys.lock().clear();
        let write_part = |records: Vec<LogRecord>| {
            let mut sink = TargetSink::new(self.writer.clone());
            async move {
                for record in records {
                    sink.add_item(Item::Record(record)).await?;
                }
                sink.finish().await
            }
        };
        write_by_slot(records, SINK_COUNT, write_part).await?;
        complete_time.into_iter().for_each(|time| self.record_completion(time));
        Ok(())
    }
}
