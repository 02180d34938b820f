//! Refuses input that has waited for an overloaded event loop, or for the commits of others.

use std::time::Duration;

use rand::RngExt;
use tercet_log::Time;
use tercet_pipeline::{Admission, LoadShedder, QueuedInput, Refusal, SlotScope};

use super::Session;
use crate::cluster::Cluster;
use crate::request::{Command, Input};
use crate::scenario::Safeguard;

/// The decision of a loop that has just seen clients give up after the shortest timeout.
fn admit_input(input: QueuedInput, now: Time) -> Admission {
    let mut shedder = LoadShedder::default();
    shedder.start_round(true, now);
    (0..10).for_each(|_| shedder.record_client_timeout(Duration::from_millis(90)));
    shedder.admit_input(input)
}

impl Session {
    /// Whether only input can cause another turn.
    pub fn is_idle(&self) -> bool {
        !self.has_requests() && self.wakeup_times.is_empty()
    }

    fn has_requests(&self) -> bool {
        self.has_input() || self.operation.is_some() || !self.outputs.is_empty()
    }

    /// Returns whether all of `received` is refused for its time in the queue.
    pub(super) fn try_shed_input(&mut self, cluster: &mut Cluster, received: &[Input]) -> bool {
        if !cluster.is_overloaded || received.is_empty() || self.has_requests() {
            return false;
        }
        let is_congested = cluster.generator.random_bool(0.3);
        let (host, now) = (self.connection.make_host(cluster), cluster.now);
        let (queue_delay, output_time) = match self.applies(Safeguard::QueueDelay) {
            true => (self.queue_delay, self.output_time),
            false => (Duration::from_secs(1), Time(0)),
        };
        let input =
            QueuedInput { queue_delay, output_time, is_whole_backlog: true, is_closed: false };
        if admit_input(input, now) == Admission::Refuse
            && self.pipeline.try_start_shedding(&host).is_some()
        {
            cluster.record_event("shed pipeline");
            return true;
        }
        if let &[Input::Request(request)] = received
            && is_congested
            && request.command == Command::Write
            && self.pipeline.may_shed(&host)
        {
            cluster.record_event("shed write");
            self.pipeline.refuse(
                &host,
                Some(SlotScope::One(request.slot)),
                &Refusal::Overloaded,
                now,
            );
        }
        false
    }
}
