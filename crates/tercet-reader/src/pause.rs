//! Finds the ends of all logs at one moment, without a clock.
//!
//! A quorum of each slot's replicas pauses its writes and reports its log's end. A later record needs one of
//! them to commit, so it is acknowledged only after the pause, and every reported record was sent before
//! that. So no write up to the ends can follow the reply to a write after them.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_cluster::WRITE_PAUSE_VERSION;
use tercet_log::SlotRange;
use tokio::time::{Instant, sleep};

use crate::probe::ProbeMode;
use crate::source::ItemStream;
use crate::{Cut, Source};

const MAX_ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Clock readings are whole milliseconds.
const CLOCK_RESOLUTION_MS: u64 = 2;
/// The pause is prolonged by up to this much, so that a reading of the clock falls within it.
const MAX_CLOCK_UNCERTAINTY_MS: u64 = 20;

impl Source {
    /// Returns a time, and a cut after exactly the writes that were acknowledged before it or were in flight.
    /// Returns `None` if the cluster's version is too old, or if no pause completes.
    pub async fn find_causal_cut(&self) -> Result<Option<(u64, Cut)>> {
        if self.controller.get_topology().get_cluster_version() < WRITE_PAUSE_VERSION {
            return Ok(None);
        }
        for attempt in 1..=MAX_ATTEMPT_COUNT {
            let (times, start) = (self.read_clock().await?, Instant::now());
            let uncertainty_ms = (times.end() - times.start()).min(MAX_CLOCK_UNCERTAINTY_MS);
            match self.pause_writes(uncertainty_ms + CLOCK_RESOLUTION_MS).await {
                Ok((end, cut)) => {
                    return Ok(Some((times.start() + (end - start).as_millis() as u64, cut)));
                }
                Err(error) if attempt == MAX_ATTEMPT_COUNT => {
                    tracing::warn!(
                        "the slots end together only as far as the clocks agree: {error:#}"
                    );
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
        Ok(None)
    }

    /// Returns a time during the pause, `delay_ms` after its last probe.
    async fn pause_writes(&self, delay_ms: u64) -> Result<(Instant, Cut)> {
        let (topology, streams) = (self.controller.get_topology(), Mutex::default());
        let slots = Vec::from_iter(SlotRange::ALL.iter());
        let answers = self.probe_slots(&topology, &slots, ProbeMode::Pausing(&streams)).await;
        let ends = answers.into_iter().map(|(slot, probes)| {
            Ok((slot, probes.find_log_end().with_context(|| format!("slot {slot} has no quorum"))?))
        });
        let cut = Cut::Positions(ends.collect::<Result<_>>()?);
        sleep(Duration::from_millis(delay_ms)).await;
        let end = Instant::now();
        let releases = try_join_all(streams.into_inner().into_iter().map(ItemStream::end_pause));
        releases.await.context("a storage node has ended its pause early")?;
        Ok((end, cut))
    }
}
