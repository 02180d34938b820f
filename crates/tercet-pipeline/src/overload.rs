//! Decides when an event loop sheds requests, and which.
//!
//! A long queue alone proves nothing: a bulk load has one too, and its client wants every reply. So a
//! loop sheds only after clients have closed connections whose requests it was too busy to serve. That
//! also shows their timeout. Each request then waits for almost all of it, whether it is executed or
//! refused, because an earlier reply only makes its client send more (journal/load-shedding.md).

use std::collections::BinaryHeap;
use std::time::Duration;

use tercet_commands::{CommandError, Refusal};
use tercet_log::Time;

use crate::order::MAX_SEGMENT_GAP;
use crate::{Callers, Host, PipelineState, RefusalContext};

/// A connection that closes sooner after its request is taken to expect no reply, or to be half-closed.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_millis(90);
/// A longer time between two rounds is a pause of the process, and not a queue.
const STALL_THRESHOLD: Duration = Duration::from_millis(50);
/// Abandoned requests are counted in windows of this length.
const WINDOW_DURATION: Duration = Duration::from_millis(200);
const MIN_ABANDONED_COUNT: usize = 4;
/// One in this many of a window's reads must be abandoned.
const MAX_READS_PER_ABANDONMENT: usize = 100;
/// The rest of the clients' timeout is left for the network and for delays of the loop.
const REPLY_SHARE_OF_TIMEOUT: f64 = 0.93;
const LATE_SHARE_OF_TIMEOUT: f64 = 0.98;
/// The estimate of the service time falls by this much for each shorter sample, and rises by nine times
/// as much for a longer one. It thus follows the 90th percentile.
const SERVICE_TIME_STEP: Duration = Duration::from_micros(100);
/// Refusing and closing connections takes at most this fraction of a busy loop's time. A client that
/// gets no refusal reconnects, which costs five times as much.
const SHEDDING_SHARE_DIVISOR: u32 = 3;
const MAX_SHEDDING_DEBT: Duration = Duration::from_millis(2);
/// A write that waits for other commits should have its own by then. Their rate varies more than a loop's.
const WRITE_SHARE_OF_TIMEOUT: f64 = 0.8;
/// A congested replica set has as many uncommitted writes as it commits in this time.
const CONGESTED_COMMIT_DURATION: Duration = Duration::from_millis(100);
/// The overload has ended after this long without a shed request.
const RECOVERY_DURATION: Duration = Duration::from_secs(1);
/// An episode lasts this long after clients have last given up. Refusals do not renew it, because clients
/// without a timeout keep the queue above any threshold.
const EPISODE_DURATION: Duration = Duration::from_secs(10);
/// After more input than this, a gap may only mean that the socket was full.
const MIN_RECEIVE_WINDOW_BYTES: usize = 16 << 10;

/// The input that one turn of a connection has read.
#[derive(Clone, Copy, Debug)]
pub struct QueuedInput {
    /// How long its last byte was in the socket. A later FIN can count as that byte.
    pub queue_delay: Duration,
    /// When the connection last sent output.
    pub output_time: Time,
    /// All earlier requests have had their replies, and the socket has no further input.
    pub is_whole_backlog: bool,
    pub is_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Execute,
    /// Execute it before other input. If all requests shared the loop evenly, all would be late.
    Complete,
    /// Call [`PipelineState::try_start_shedding`].
    Refuse,
    /// The client has given up. Close the connection.
    Discard,
}

#[derive(Default)]
struct Window {
    end_time: Time,
    read_count: usize,
    abandoned_count: usize,
    /// The least upper bounds of the clients' timeout. The greatest of them is no outlier.
    timeouts: BinaryHeap<Duration>,
}

#[derive(Clone, Copy)]
struct Episode {
    client_timeout: Duration,
    end_time: Time,
    /// When a request was last shed or abandoned.
    shed_time: Time,
    /// The time that shedding has taken beyond its share.
    shedding_debt: Duration,
    /// The time from a request's start to its reply.
    service_time: Duration,
}

impl Episode {
    fn get_max_queue_delay(&self) -> Duration {
        self.client_timeout.mul_f64(REPLY_SHARE_OF_TIMEOUT)
    }

    fn is_active(&self, now: Time) -> bool {
        now < self.shed_time + RECOVERY_DURATION
    }
}

/// The state of one event loop.
#[derive(Default)]
pub struct LoadShedder {
    round_time: Time,
    /// The loop has neither slept nor stalled since then.
    busy_time: Time,
    /// That was a stall.
    has_stalled: bool,
    /// Until then the queue counts as long, because a request has waited in it for a segment gap.
    long_queue_end: Time,
    window: Window,
    episode: Option<Episode>,
}

impl LoadShedder {
    /// Call before each round of the loop. The other methods take `now` as the current time.
    #[inline]
    pub fn start_round(&mut self, has_slept: bool, now: Time) {
        if has_slept || now > self.round_time + STALL_THRESHOLD {
            (self.busy_time, self.has_stalled) = (now, now > self.round_time + STALL_THRESHOLD);
        }
        let elapsed = now.duration_since(std::mem::replace(&mut self.round_time, now));
        if now >= self.window.end_time {
            self.window = Window { end_time: now + WINDOW_DURATION, ..Window::default() };
            self.episode.take_if(|episode| now >= episode.end_time);
        }
        let Some(episode) = &mut self.episode else { return };
        episode.shedding_debt =
            episode.shedding_debt.saturating_sub(elapsed / SHEDDING_SHARE_DIVISOR);
    }

    /// The clients' timeout, while the loop is overloaded or has recently been.
    pub fn get_client_timeout(&self) -> Option<Duration> {
        self.episode.map(|episode| episode.client_timeout)
    }

    /// Whether clients have given up, or requests wait for so long that they may soon do so.
    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.episode.is_some() || self.round_time < self.long_queue_end
    }

    /// Call when a request that started `service_time` ago has had its reply.
    pub fn record_service_time(&mut self, service_time: Duration) {
        let Some(episode) = &mut self.episode else { return };
        episode.service_time = match service_time > episode.service_time {
            true => (episode.service_time + 9 * SERVICE_TIME_STEP).min(episode.client_timeout / 2),
            false => episode.service_time.saturating_sub(SERVICE_TIME_STEP),
        };
    }

    /// Whether the execution of input that has been ready since `ready_time` would end too late.
    pub fn must_defer(&self, ready_time: Time) -> bool {
        let waiting_time = self.round_time.duration_since(ready_time);
        self.episode.is_some_and(|episode| {
            waiting_time + episode.service_time >= episode.get_max_queue_delay()
        })
    }

    /// Whether deferred input has waited so long that [`Self::admit_input`] will shed it.
    pub fn must_refuse(&self, ready_time: Time) -> bool {
        self.has_waited(ready_time, REPLY_SHARE_OF_TIMEOUT)
    }

    /// Whether the client would close its connection before a refusal arrives.
    pub fn is_refusal_late(&self, ready_time: Time) -> bool {
        self.has_waited(ready_time, LATE_SHARE_OF_TIMEOUT)
    }

    fn has_waited(&self, ready_time: Time, share: f64) -> bool {
        let waiting_time = self.round_time.duration_since(ready_time);
        self.episode.is_some_and(|episode| waiting_time >= episode.client_timeout.mul_f64(share))
    }

    /// Whether the loop may refuse or close another connection while other input waits.
    pub fn has_time_for_shedding(&self) -> bool {
        self.episode.is_some_and(|episode| episode.shedding_debt < MAX_SHEDDING_DEBT)
    }

    pub fn charge_shedding(&mut self, duration: Duration) {
        if let Some(episode) = &mut self.episode {
            episode.shedding_debt += duration;
        }
    }

    /// An underestimate of a request's age would also be one of its client's timeout.
    #[inline]
    pub fn estimate_send_time(&self, input: QueuedInput) -> Time {
        let receive_time = self.round_time.0.saturating_sub(input.queue_delay.as_nanos() as u64);
        if input.is_closed { input.output_time } else { input.output_time.max(Time(receive_time)) }
    }

    /// Call for each read that returns input.
    #[inline]
    pub fn admit_input(&mut self, input: QueuedInput) -> Admission {
        self.window.read_count += 1;
        if input.queue_delay < MAX_SEGMENT_GAP && !input.is_closed && self.episode.is_none() {
            return Admission::Execute;
        }
        if input.is_whole_backlog && self.must_shed_input(input) {
            return if input.is_closed { Admission::Discard } else { Admission::Refuse };
        }
        let is_saturated = self.round_time >= self.busy_time + STALL_THRESHOLD;
        if self.episode.is_some_and(|episode| is_saturated || episode.is_active(self.round_time)) {
            Admission::Complete
        } else {
            Admission::Execute
        }
    }

    fn must_shed_input(&mut self, input: QueuedInput) -> bool {
        // What arrived before the last reply has waited for its own pipeline, not for other clients.
        let (now, busy_duration) =
            (self.round_time, self.round_time.duration_since(self.busy_time));
        let max_delay = now.duration_since(input.output_time);
        let mut delay = input.queue_delay.min(max_delay);
        if delay >= MAX_SEGMENT_GAP {
            self.long_queue_end = now + WINDOW_DURATION;
        }
        if input.is_closed && now < self.long_queue_end {
            delay = delay.max(max_delay.min(busy_duration));
        }
        let Some(episode) = &mut self.episode else { return false };
        // Once the overload has ended, a pause of the process must cause no refusal.
        let counted_delay = if episode.is_active(now) { delay } else { delay.min(busy_duration) };
        let must_shed = counted_delay >= episode.get_max_queue_delay();
        episode.shed_time = if must_shed { now } else { episode.shed_time };
        must_shed
    }

    /// Whether to refuse a write of this age, which still waits for the commits of other writes.
    pub fn must_refuse_write(&mut self, waiting_time: Duration) -> bool {
        let now = self.round_time;
        let Some(episode) = &mut self.episode else { return false };
        let timeout = (episode.client_timeout.mul_f64(WRITE_SHARE_OF_TIMEOUT))
            .saturating_sub(CONGESTED_COMMIT_DURATION);
        let must_shed = episode.is_active(now) && waiting_time >= timeout.max(MAX_SEGMENT_GAP);
        episode.shed_time = if must_shed { now } else { episode.shed_time };
        must_shed
    }

    /// Call if a client closes its connection before the reply to a request that it sent no earlier than
    /// `send_time`. An end of input that arrives with its request is a half-close, and no timeout.
    #[cold]
    pub fn record_abandonment(&mut self, send_time: Time) {
        // A request that may have waited for a stall says nothing. After a sleep, none is older.
        if send_time > self.busy_time || !self.has_stalled {
            self.record_client_timeout(
                self.round_time.duration_since(send_time.max(self.busy_time)),
            );
        }
    }

    /// Call if a client has given up, at most `timeout` after a request that overload has delayed.
    #[cold]
    pub fn record_client_timeout(&mut self, timeout: Duration) {
        if timeout < MIN_CLIENT_TIMEOUT {
            return;
        }
        let Window { read_count, abandoned_count, timeouts, .. } = &mut self.window;
        *abandoned_count += 1;
        timeouts.push(timeout);
        if timeouts.len() > MIN_ABANDONED_COUNT {
            timeouts.pop();
        }
        if *abandoned_count >= MIN_ABANDONED_COUNT.max(*read_count / MAX_READS_PER_ABANDONMENT) {
            let (client_timeout, shed_time) =
                (*timeouts.peek().expect("one was added"), self.round_time);
            let episode = self.episode.get_or_insert(Episode {
                client_timeout,
                end_time: shed_time,
                shed_time,
                shedding_debt: Duration::ZERO,
                service_time: client_timeout / 8,
            });
            (episode.client_timeout, episode.shed_time) =
                (episode.client_timeout.min(client_timeout), shed_time);
            episode.end_time = shed_time + EPISODE_DURATION;
        }
    }
}

impl PipelineState {
    /// Whether the client handles a refusal of its next request, if it has sent no other.
    pub fn may_shed(&self, host: &impl Host) -> bool {
        // The retries of a shared connection can be overtaken, and a few such connections add little to
        // the queue. A transaction has already cost a round trip, and CLIENT REPLY would hide the error.
        let connection = host.get_connection_state();
        host.get_profile().callers != Callers::Several
            && connection.is_replaceable()
            && !connection.has_command_settings
            && !self.would_repeat_write(host, false)
            && self.get_hop_count() == 0
    }

    /// Refuses the input for which [`LoadShedder::admit_input`] has returned [`Admission::Refuse`], and
    /// returns the reply to each of its commands that has keys. After `None` it must execute instead.
    #[cold]
    pub fn try_start_shedding(&mut self, host: &impl Host) -> Option<CommandError> {
        (self.may_shed(host) && !self.awaits_pipeline_end()).then(|| {
            self.refusals.refuse_all_slots(Refusal::Overloaded);
            host.get_profile().choose_error(&Refusal::Overloaded, RefusalContext::default())
        })
    }

    /// Call if all of that input has been dispatched in the same turn. Its time in the queue was the gap
    /// that ends a pipeline, so the refusal need not wait for another.
    pub fn finish_shedding(&mut self, input_length: usize) {
        if input_length <= MIN_RECEIVE_WINDOW_BYTES {
            self.refusals = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::*;
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    struct EventLoop {
        shedder: LoadShedder,
        now: Time,
    }

    impl EventLoop {
        fn new() -> Self {
            Self { shedder: LoadShedder::default(), now: Time(0) + Duration::from_secs(100) }
        }

        /// Runs a round in each of `milliseconds`.
        fn run_rounds(&mut self, milliseconds: u32, has_slept: bool) {
            for _ in 0..milliseconds {
                self.now = self.now + MILLISECOND;
                self.shedder.start_round(has_slept, self.now);
            }
        }

        fn pause(&mut self, milliseconds: u32) {
            self.now = self.now + milliseconds * MILLISECOND;
            self.run_rounds(1, false);
        }

        /// A request that followed the previous reply at once.
        fn make_input(&self, delay_ms: u32, is_closed: bool) -> QueuedInput {
            let output_time = Time(self.now.0 - u64::from(delay_ms) * 1_000_000);
            let queue_delay = delay_ms * MILLISECOND;
            QueuedInput { queue_delay, output_time, is_whole_backlog: true, is_closed }
        }

        /// If `is_closed`, the client has just given up.
        fn read_input(&mut self, delay_ms: u32, is_closed: bool) -> Admission {
            let input = self.make_input(delay_ms, is_closed);
            if is_closed {
                self.shedder.record_abandonment(input.output_time);
            }
            self.shedder.admit_input(input)
        }

        /// Its clients have a timeout of 250 ms.
        fn new_overloaded() -> Self {
            let mut event_loop = Self::new();
            event_loop.run_rounds(300, false);
            let admissions = [(); 4].map(|()| event_loop.read_input(250, true));
            assert_eq!(admissions, [Execute, Execute, Execute, Discard]);
            event_loop
        }
    }

    #[test]
    fn long_queue_is_served_while_its_clients_wait() {
        let mut event_loop = EventLoop::new();
        for delay_ms in (0..5000).step_by(10) {
            event_loop.run_rounds(10, false);
            assert_eq!(event_loop.read_input(delay_ms, false), Execute);
            assert!(!event_loop.shedder.must_refuse_write(delay_ms * MILLISECOND));
        }
    }

    #[test]
    fn requests_are_shed_from_most_of_the_clients_timeout() {
        let mut event_loop = EventLoop::new_overloaded();
        for (delay_ms, is_closed, expected) in
            [(232, false, Complete), (233, false, Refuse), (260, true, Discard)]
        {
            assert_eq!(event_loop.read_input(delay_ms, is_closed), expected, "{delay_ms} ms");
        }
        let refusals = [99, 100].map(|ms| event_loop.shedder.must_refuse_write(ms * MILLISECOND));
        assert_eq!(refusals, [false, true]);
        event_loop.read_input(100, true);
        assert_eq!(event_loop.read_input(232, false), Complete, "one client is an outlier");
        (0..3).for_each(|_| _ = event_loop.read_input(100, true));
        assert_eq!(event_loop.read_input(94, false), Refuse);
    }

    #[test]
    fn input_is_deferred_before_it_is_refused_and_shedding_gets_a_third_of_the_time() {
        let mut event_loop = EventLoop::new_overloaded();
        let (ready_time, mut shed_count) = (event_loop.now, 0);
        for elapsed_ms in 1..=600 {
            event_loop.run_rounds(1, false);
            let shedder = &mut event_loop.shedder;
            assert_eq!(shedder.must_defer(ready_time), elapsed_ms >= 202);
            assert_eq!(shedder.must_refuse(ready_time), elapsed_ms >= 233);
            while shedder.has_time_for_shedding() {
                shedder.charge_shedding(MILLISECOND);
                shed_count += 1;
            }
        }
        assert!((200..=202).contains(&shed_count), "{shed_count}");
    }

    #[test]
    fn input_is_deferred_once_a_tenth_of_the_executions_would_end_too_late() {
        // One request in twenty blocks for long.
        for (service_ms, expected_ms) in [(2, 230), (60, 172), (400, 107)] {
            let mut event_loop = EventLoop::new_overloaded();
            for index in 0..2000 {
                let sample_ms = if index % 20 == 0 { 5000 } else { service_ms };
                event_loop.shedder.record_service_time(sample_ms * MILLISECOND);
            }
            let ready_time = event_loop.now;
            event_loop.run_rounds(expected_ms - 2, false);
            assert!(!event_loop.shedder.must_defer(ready_time), "{service_ms} ms");
            event_loop.run_rounds(4, false);
            assert!(event_loop.shedder.must_defer(ready_time), "{service_ms} ms");
        }
    }

    #[test]
    fn rest_of_a_long_pipeline_is_not_shed() {
        let mut event_loop = EventLoop::new_overloaded();
        let input = event_loop.make_input(1000, false);
        for input in [
            QueuedInput { is_whole_backlog: false, ..input },
            QueuedInput { output_time: event_loop.now, ..input },
        ] {
            assert_eq!(event_loop.shedder.admit_input(input), Complete, "{input:?}");
        }
    }

    #[test]
    fn clients_that_give_up_during_a_pause_start_no_shedding() {
        let mut event_loop = EventLoop::new();
        event_loop.run_rounds(1000, false);
        event_loop.pause(400);
        for is_closed in [[true; 100], [false; 100]].concat() {
            assert_eq!(event_loop.read_input(400, is_closed), Execute);
        }
    }

    #[test]
    fn clients_that_close_without_waiting_start_no_shedding_beside_a_bulk_load() {
        let mut event_loop = EventLoop::new();
        event_loop.run_rounds(1000, false);
        let input = QueuedInput { queue_delay: MILLISECOND, ..event_loop.make_input(900, true) };
        for _ in 0..100 {
            assert_eq!(event_loop.shedder.admit_input(input), Execute);
        }
    }

    #[test]
    fn clients_that_half_close_with_their_request_start_no_shedding() {
        let mut event_loop = EventLoop::new();
        event_loop.run_rounds(1000, false);
        let input = event_loop.make_input(300, true);
        for _ in 0..100 {
            assert_eq!(event_loop.shedder.admit_input(input), Execute);
        }
    }

    #[test]
    fn few_abandoned_requests_among_many_start_no_shedding() {
        let mut event_loop = EventLoop::new();
        event_loop.run_rounds(300, false);
        for index in 1..=10_000 {
            assert_eq!(event_loop.read_input(250, index % 200 == 0), Execute);
        }
    }

    #[test]
    fn after_the_overload_only_a_queue_is_shed_and_then_nothing() {
        let mut event_loop = EventLoop::new_overloaded();
        event_loop.run_rounds(1000, true);
        event_loop.pause(400);
        assert_eq!(event_loop.read_input(400, false), Execute);
        assert!(!event_loop.shedder.must_refuse_write(400 * MILLISECOND));
        event_loop.run_rounds(240, false);
        assert_eq!(event_loop.read_input(240, false), Refuse);
        event_loop.run_rounds(10_200, false);
        assert_eq!(event_loop.read_input(1000, false), Execute);
    }

    #[test]
    fn refusals_do_not_renew_an_episode() {
        let mut event_loop = EventLoop::new_overloaded();
        for elapsed_ms in (500..30_000).step_by(500) {
            event_loop.run_rounds(500, false);
            let is_write_refused = event_loop.shedder.must_refuse_write(300 * MILLISECOND);
            let is_input_refused = event_loop.read_input(300, false) == Refuse;
            if elapsed_ms != 10_000 {
                let expected = elapsed_ms < 10_000;
                assert_eq!([is_write_refused, is_input_refused], [expected; 2], "{elapsed_ms} ms");
            }
        }
    }
}
