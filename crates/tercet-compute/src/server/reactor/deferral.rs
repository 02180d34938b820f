//! The round of an overloaded event loop.
//!
//! Even a refusal costs a read and a write, so thousands of connections could occupy the loop with
//! refusals alone. A connection whose input has waited too long is therefore *deferred*, which costs
//! nothing, and deferred connections get only a share of the loop's time.

use std::task::Context;

use rustix::event::epoll::EventFlags;
use tercet_log::Time;
use tokio::time::Instant;

use super::{Entry, Phase, Queue, Reactor};
use crate::event_loops::take_has_slept;
use crate::replication::read_time;

impl Entry {
    /// Call when an overloaded loop learns that the client has closed the connection.
    #[cold]
    pub(super) fn handle_abandonment(&mut self) {
        // The end of the input is also reported as input.
        if self.events & (EventFlags::IN | EventFlags::RDHUP) == EventFlags::IN
            && let Phase::Open(connection) = &mut self.phase
        {
            connection.session.report_abandoned_input(self.ready_time);
            // Closing costs as much as executing. In its turn, it would make the next requests late too.
            self.is_queued[Queue::Ready as usize] = false;
        }
    }
}

impl Reactor {
    #[inline]
    pub(super) fn start_shedder_round(&mut self) {
        let mut shedder = self.worker.load_shedder.borrow_mut();
        let has_slept = take_has_slept();
        if has_slept {
            self.collection_time = self.round_time;
        }
        shedder.start_round(has_slept, self.round_time);
        self.is_overloaded = shedder.is_overloaded();
        let client_timeout = shedder.get_client_timeout();
        drop(shedder);
        match (std::mem::replace(&mut self.is_shedding, client_timeout.is_some()), client_timeout) {
            (false, Some(client_timeout)) => tracing::warn!(?client_timeout, "shedding load"),
            (true, None) => {
                tracing::info!("stopped shedding load");
                // The queue may never be empty, and nothing else would resume them.
                while self.find_deferred_time().is_some() {
                    self.resume_deferred_connection(Queue::Ready);
                }
            }
            _ => {}
        }
    }

    /// Replaces the turns of an ordinary round.
    #[cold]
    pub(super) fn serve_overloaded_round(
        &mut self,
        context: &mut Context,
        coalescing_deadline: Instant,
    ) {
        // Only a collected event shows how long input has waited, or that its client has given up.
        while self.is_overloaded && self.collect_events(context) {}
        // Only requests that have not started can be shed, so all waiting must be theirs.
        self.serve_queue(Queue::Woken, coalescing_deadline);
        if !self.is_queue_empty(Queue::Woken) {
            return;
        }
        self.defer_connections();
        if self.is_queue_empty(Queue::Ready) && self.find_deferred_time().is_some() {
            self.resume_deferred_connection(Queue::Ready);
        }
        // Scripts that have yielded hold their slots, so they get as much time as the long first turns.
        if self.round_time >= self.script_time_end || self.worker.script_turn.try_lock().is_ok() {
            let start_time = read_time();
            self.serve_queue(Queue::Ready, coalescing_deadline);
            let end_time = read_time();
            self.script_time_end = end_time + end_time.duration_since(start_time);
        }
        let shedder = &self.worker.load_shedder;
        while shedder.borrow().has_time_for_shedding() {
            let start_time = read_time();
            if self.find_deferred_time().is_some_and(|time| shedder.borrow().must_refuse(time)) {
                self.resume_deferred_connection(Queue::Woken);
                self.serve_queue(Queue::Woken, coalescing_deadline);
            } else if !self.is_queue_empty(Queue::HungUp) {
                self.serve_queue(Queue::HungUp, coalescing_deadline);
            } else {
                break;
            }
            shedder.borrow_mut().charge_shedding(read_time().duration_since(start_time));
        }
        self.serve_queue(Queue::HungUp, coalescing_deadline);
    }

    fn is_queue_empty(&self, queue: Queue) -> bool {
        self.queues[queue as usize].is_empty()
    }

    /// Removes the first connections of [`Queue::Ready`], as long as their replies would be late.
    fn defer_connections(&mut self) {
        while let Some(&index) = self.queues[Queue::Ready as usize].front() {
            let entry = self.entries.get_mut(index);
            if let Some(entry) = entry.filter(|entry| entry.is_queued[Queue::Ready as usize]) {
                let Phase::Open(connection) = &mut entry.phase else { return };
                if !(self.worker.load_shedder.borrow().must_defer(entry.ready_time)
                    && connection.session.may_shed())
                {
                    return;
                }
                entry.is_queued[Queue::Ready as usize] = false;
                self.deferred_connections.push_back((entry.ready_time, index));
            }
            self.queues[Queue::Ready as usize].pop_front();
            self.prefetched_counts[Queue::Ready as usize] = 0;
        }
    }

    /// Returns the `ready_time` of the oldest deferred connection that a refusal would reach in time.
    fn find_deferred_time(&mut self) -> Option<Time> {
        loop {
            let &(time, index) = self.deferred_connections.front()?;
            let entry = self.entries.get(index).filter(|entry| entry.ready_time == time);
            if entry.is_none() {
                self.deferred_connections.pop_front();
            } else if entry.is_some_and(|entry| entry.is_queued[Queue::HungUp as usize])
                || self.worker.load_shedder.borrow().is_refusal_late(time)
            {
                self.resume_deferred_connection(Queue::HungUp);
            } else {
                return Some(time);
            }
        }
    }

    fn resume_deferred_connection(&mut self, queue: Queue) {
        let (_, index) = self.deferred_connections.pop_front().expect("a connection is deferred");
        self.schedule(index, queue);
    }
}
