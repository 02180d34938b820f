//! One thread's statistics, published once per second.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use super::router::Request;
use super::{MAX_ERROR_SAMPLE_COUNT, Shared};
use crate::recovery::{Completion, Timeline};
use crate::statistics::{Latencies, Outcomes, add_count};
use crate::traffic::{ReadRoute, ZoneFigures};
use crate::workload::Routing;

#[derive(Default)]
pub(super) struct Interval {
    pub affected: Outcomes,
    pub unaffected: Outcomes,
    pub affected_timeline: Timeline,
    pub unaffected_timeline: Timeline,
    pub generator_lag: Latencies,
    pub unaffected_round_trips: Latencies,
    pub zones: ZoneFigures,
    pub error_samples: Vec<String>,
}

impl Interval {
    pub fn merge(&mut self, other: Self) {
        self.affected.merge(&other.affected);
        self.unaffected.merge(&other.unaffected);
        self.affected_timeline.merge(&other.affected_timeline);
        self.unaffected_timeline.merge(&other.unaffected_timeline);
        self.generator_lag.merge(&other.generator_lag);
        self.unaffected_round_trips.merge(&other.unaffected_round_trips);
        self.zones.merge(&other.zones);
        self.error_samples.extend(other.error_samples);
    }
}

pub(super) struct Recorder<'a> {
    shared: &'a Shared<'a>,
    sender: Sender<(u64, Interval)>,
    pub start_time: Instant,
    /// `None` during the warm-up.
    second_index: Option<u64>,
    interval: Interval,
}

impl<'a> Recorder<'a> {
    pub fn new(shared: &'a Shared<'a>, sender: Sender<(u64, Interval)>) -> Self {
        Self {
            shared,
            sender,
            start_time: Instant::now(),
            second_index: None,
            interval: Interval::default(),
        }
    }

    /// Publishes the seconds that ended before `now`, except the last second of the run, which
    /// also receives the operations that complete after it.
    pub fn advance_time(&mut self, now: Instant) {
        let Some(elapsed) = now.checked_duration_since(self.start_time) else { return };
        let current_index = elapsed.as_secs().min(self.shared.run.config.get_second_count() - 1);
        let Some(previous_index) = self.second_index.replace(current_index) else {
            // Failures and wrong answers count even during the warm-up.
            for outcomes in [&mut self.interval.affected, &mut self.interval.unaffected] {
                let failure_counts = std::mem::take(&mut outcomes.failure_counts);
                *outcomes = Outcomes { failure_counts, ..Outcomes::default() };
            }
            self.interval.generator_lag = Latencies::default();
            self.interval.unaffected_round_trips = Latencies::default();
            self.interval.zones = ZoneFigures::default();
            self.second_index = Some(0);
            return;
        };
        (previous_index..current_index).for_each(|index| self.publish_interval(index));
    }

    pub fn finish(mut self) {
        self.publish_interval(self.second_index.unwrap_or(0));
    }

    pub fn record_lag(&mut self, lag: Duration) {
        self.interval.generator_lag.record(lag);
    }

    pub fn record_round_trip(&mut self, routing: Routing, round_trip: Duration) {
        if !routing.is_write && !self.is_affected(routing.slot) {
            self.interval.unaffected_round_trips.record(round_trip);
        }
    }

    pub fn record_read_route(&mut self, route: ReadRoute, latency: Duration) {
        self.interval.zones.reads.entry(route).or_default().record(latency);
    }

    pub fn record_success<T>(&mut self, request: &Request<T>, now: Instant) {
        let &Request { routing, intended_time, was_refused, .. } = request;
        let latency = now - intended_time;
        self.record_latency(routing, latency).success_count += 1;
        let is_late = was_refused || latency > self.shared.run.config.late_threshold;
        let completion = if is_late { Completion::Late } else { Completion::OnTime };
        self.record_completion(routing.slot, intended_time, completion);
        self.record_answer(routing.slot, intended_time, now);
    }

    pub fn record_probe_success(&mut self, slot: u16, intended_time: Instant, now: Instant) {
        self.record_answer(slot, intended_time, now);
        self.shared.availability.end_probe(slot);
    }

    /// Returns whether the caller must start probing the slot.
    pub fn record_failure(
        &mut self,
        routing: Routing,
        intended_time: Instant,
        cause: &str,
    ) -> bool {
        let latency = intended_time.elapsed().max(self.shared.run.config.get_timeout());
        add_count(&mut self.record_latency(routing, latency).failure_counts, cause, 1);
        self.record_completion(routing.slot, intended_time, Completion::Failed);
        self.shared.availability.record_failure(routing.slot, self.get_offset_ms(intended_time))
    }

    pub fn record_retry(&mut self, slot: u16, error_code: &str) {
        add_count(&mut self.get_outcomes(slot).retry_counts, error_code, 1);
    }

    pub fn record_error_sample(&mut self, describe_error: impl FnOnce() -> String) {
        if self.interval.error_samples.len() < MAX_ERROR_SAMPLE_COUNT {
            self.interval.error_samples.push(describe_error());
        }
    }

    fn record_answer(&self, slot: u16, intended_time: Instant, now: Instant) {
        self.shared.availability.record_success(
            slot,
            self.get_offset_ms(intended_time),
            self.get_offset_ms(now),
        );
    }

    fn record_completion(&mut self, slot: u16, intended_time: Instant, completion: Completion) {
        let Some(offset) = intended_time.checked_duration_since(self.start_time) else { return };
        let timeline = if self.is_affected(slot) {
            &mut self.interval.affected_timeline
        } else {
            &mut self.interval.unaffected_timeline
        };
        timeline.record(offset, completion);
    }

    fn record_latency(&mut self, routing: Routing, latency: Duration) -> &mut Outcomes {
        let outcomes = self.get_outcomes(routing.slot);
        if routing.is_write { &mut outcomes.writes } else { &mut outcomes.reads }.record(latency);
        outcomes
    }

    fn is_affected(&self, slot: u16) -> bool {
        self.shared.run.is_slot_affected[usize::from(slot)].load(Relaxed)
    }

    fn get_outcomes(&mut self, slot: u16) -> &mut Outcomes {
        if self.is_affected(slot) {
            &mut self.interval.affected
        } else {
            &mut self.interval.unaffected
        }
    }

    fn get_offset_ms(&self, time: Instant) -> u64 {
        time.saturating_duration_since(self.start_time).as_millis() as u64
    }

    fn publish_interval(&mut self, second_index: u64) {
        let interval = std::mem::take(&mut self.interval);
        self.sender.send((second_index, interval)).expect("the collector outlives the workers");
    }
}
