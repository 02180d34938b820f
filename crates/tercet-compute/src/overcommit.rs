//! The permit with which one connection, or one script, may exceed the budget that all of them share.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tercet_log::Time;
use tokio::sync::oneshot;

use crate::memory_plan::OPERATION_COPY_COUNT;
use crate::residency::{MemoryBudget, OvercommitReservation};

pub(crate) struct Overcommit {
    queue: Mutex<Queue>,
    /// The most that the holder can allocate.
    max_bytes: u64,
}

#[derive(Default)]
struct Queue {
    next_number: u64,
    holder_number: Option<u64>,
    /// By their number, with the time of their request.
    waiters: BTreeMap<u64, (Time, oneshot::Sender<()>)>,
    has_holder_stalled: bool,
    /// The holder was chosen for the time of its request.
    is_holder_newest: bool,
}

impl Queue {
    /// Clients stall together, as when their process is paused, and it takes a second to recognize each.
    /// So the newest request follows a stalled holder, but never twice in a row.
    fn select_next_holder(&mut self) {
        self.is_holder_newest =
            std::mem::take(&mut self.has_holder_stalled) && !self.is_holder_newest;
        let next = match self.is_holder_newest {
            true => self.waiters.iter().max_by_key(|(_, (request_time, _))| request_time),
            false => self.waiters.first_key_value(),
        };
        self.holder_number = next.map(|(&number, _)| number);
        if let Some((_, sender)) =
            self.holder_number.and_then(|number| self.waiters.remove(&number))
        {
            _ = sender.send(());
        }
    }
}

/// A position in the queue, and later the right to the permit.
struct Ticket {
    queue: &'static Mutex<Queue>,
    number: u64,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        if queue.waiters.remove(&self.number).is_none() {
            queue.select_next_holder();
        }
    }
}

pub(crate) struct OvercommitPermit {
    // Fields drop in order, and the next holder must not find the memory still reserved.
    _reservation: OvercommitReservation,
    _ticket: Ticket,
}

impl Overcommit {
    pub fn new(max_operation_bytes: usize) -> Self {
        let max_bytes = max_operation_bytes as u64 * OPERATION_COPY_COUNT;
        Self { queue: Mutex::default(), max_bytes }
    }

    pub fn is_available(&self) -> bool {
        self.queue.lock().holder_number.is_none()
    }

    /// Call before the holder's connection is closed for its lack of progress.
    pub fn report_stalled_holder(&self) {
        self.queue.lock().has_holder_stalled = true;
    }

    /// Callers get the permit in the order of their first polls, once the tables leave room for it.
    /// `request_time` matters only after [`Self::report_stalled_holder`].
    pub async fn acquire_permit(
        &'static self,
        memory: &'static MemoryBudget,
        request_time: Time,
    ) -> OvercommitPermit {
        let (sender, receiver) = oneshot::channel();
        let _ticket = self.add_waiter(request_time, sender);
        receiver.await.expect("only the ticket removes a waiter that has not been selected");
        let _reservation = OvercommitReservation::acquire(memory, self.max_bytes).await;
        OvercommitPermit { _reservation, _ticket }
    }

    fn add_waiter(&'static self, request_time: Time, sender: oneshot::Sender<()>) -> Ticket {
        let mut queue = self.queue.lock();
        let number = queue.next_number;
        queue.next_number += 1;
        queue.waiters.insert(number, (request_time, sender));
        if queue.holder_number.is_none() {
            queue.select_next_holder();
        }
        Ticket { queue: &self.queue, number }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the request times in the order of their permits. The request of time 2 is cancelled.
    fn list_holders(is_stalled: impl Fn(u64) -> bool) -> Vec<u64> {
        let overcommit = &*Box::leak(Box::new(Overcommit::new(0)));
        let mut waiters = Vec::from_iter([0, 1, 2, 3, 6, 4, 5].map(|time| {
            let (sender, receiver) = oneshot::channel();
            (time, receiver, overcommit.add_waiter(Time(time), sender))
        }));
        waiters.remove(2);
        let mut times = Vec::new();
        while !overcommit.is_available() {
            let holders =
                Vec::from_iter(waiters.extract_if(.., |waiter| waiter.1.try_recv().is_ok()));
            let [(time, ..)] = holders[..] else { panic!("{} holders", holders.len()) };
            times.push(time);
            if is_stalled(time) {
                overcommit.report_stalled_holder();
            }
        }
        times
    }

    #[test]
    fn newest_request_alternates_with_the_oldest_only_after_a_stalled_holder() {
        assert_eq!(list_holders(|_| false), [0, 1, 3, 6, 4, 5]);
        assert_eq!(list_holders(|_| true), [0, 6, 1, 5, 3, 4]);
        assert_eq!(list_holders(|time| time == 1), [0, 1, 6, 3, 4, 5]);
    }
}
