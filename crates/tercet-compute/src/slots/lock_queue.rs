//! The order of those who wait for a slot's lock.
//!
//! The lock wakes all of its waiters, so only the oldest few of this queue may try it. Admitting just
//! one would leave a hot slot idle for a scheduling delay after each command.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use tercet_log::Time;

/// A ticket may try the lock if its number exceeds the oldest one by less than this.
const WINDOW_LENGTH: i64 = 8;
/// New commands may take a free lock until the oldest ticket has this age. If they always queued, a
/// queue of short commands would never drain.
const BYPASS_DURATION: Duration = Duration::from_millis(50);
/// A longer time between two admissions shows one slow holder of the lock, and no overload.
const MAX_ADMISSION_GAP: Duration = Duration::from_millis(50);
/// A queue that has advanced for this long is not merely draining after such a holder.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Waiters {
    next_number: i64,
    /// With the end of each ticket's [`BYPASS_DURATION`].
    wakers: BTreeMap<i64, (Waker, Time)>,
    /// The first and the last of the latest admissions that followed each other without a gap.
    first_admission_time: Time,
    last_admission_time: Time,
}

impl Waiters {
    fn get_window_end(&self) -> i64 {
        self.wakers.first_key_value().map_or(self.next_number, |first| *first.0) + WINDOW_LENGTH
    }
}

#[derive(Default)]
pub(super) struct LockQueue {
    /// That of the oldest ticket, or `Time(0)` without one. Written under the lock of `waiters`.
    bypass_end: AtomicCell<Time>,
    waiters: Mutex<Waiters>,
}

impl LockQueue {
    #[inline]
    pub fn may_bypass(&self, read_time: impl FnOnce() -> Time) -> bool {
        let bypass_end = self.bypass_end.load();
        bypass_end == Time(0) || read_time() < bypass_end
    }

    fn publish_bypass_end(&self, waiters: &Waiters) {
        self.bypass_end.store(waiters.wakers.values().next().map_or(Time(0), |first| first.1));
    }

    /// Returns a ticket that precedes all others, and so is eligible until more such tickets displace it.
    pub fn add_urgent_waiter(&self, waker: &Waker, now: Time) -> LockTicket<'_> {
        let mut waiters = self.waiters.lock();
        let Some((&first_number, &(_, bypass_end))) = waiters.wakers.first_key_value() else {
            drop(waiters);
            return self.add_waiter(waker, now);
        };
        waiters.wakers.insert(first_number - 1, (waker.clone(), bypass_end));
        LockTicket { queue: self, number: first_number - 1 }
    }

    /// `waker` is woken when the ticket becomes eligible.
    pub fn add_waiter(&self, waker: &Waker, now: Time) -> LockTicket<'_> {
        let mut waiters = self.waiters.lock();
        let number = waiters.next_number;
        waiters.next_number += 1;
        waiters.wakers.insert(number, (waker.clone(), now + BYPASS_DURATION));
        self.publish_bypass_end(&waiters);
        LockTicket { queue: self, number }
    }
}

/// A position in a [`LockQueue`]. It delays later ones, so its holder must wait for nothing but the lock.
pub(crate) struct LockTicket<'a> {
    queue: &'a LockQueue,
    number: i64,
}

impl LockTicket<'_> {
    pub(super) fn is_eligible(&self) -> bool {
        self.number < self.queue.waiters.lock().get_window_end()
    }

    /// Call when its holder has got the lock.
    pub(super) fn record_admission(&self, now: Time) {
        let mut waiters = self.queue.waiters.lock();
        if now > waiters.last_admission_time + MAX_ADMISSION_GAP {
            waiters.first_admission_time = now;
        }
        waiters.last_admission_time = now;
    }

    /// Whether its holder waits for many short commands, so that refusing some lets the others end in time.
    pub(crate) fn is_slot_overloaded(&self, now: Time) -> bool {
        let waiters = self.queue.waiters.lock();
        now <= waiters.last_admission_time + MAX_ADMISSION_GAP
            && waiters.last_admission_time >= waiters.first_admission_time + MIN_OVERLOAD_DURATION
    }
}

impl Drop for LockTicket<'_> {
    fn drop(&mut self) {
        let mut waiters = self.queue.waiters.lock();
        let old_end = waiters.get_window_end();
        waiters.wakers.remove(&self.number);
        self.queue.publish_bypass_end(&waiters);
        let eligible = waiters.wakers.range(old_end..waiters.get_window_end());
        let wakers = Vec::from_iter(eligible.map(|(_, (waker, _))| waker.clone()));
        drop(waiters);
        wakers.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct WakeCount(AtomicUsize);

    impl Wake for WakeCount {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn ticket_is_woken_once_when_it_becomes_eligible_in_any_order_of_removal() {
        for step in [1, 7, 13, 99] {
            let queue = LockQueue::default();
            let counts = [(); 100].map(|()| Arc::new(WakeCount::default()));
            let mut tickets =
                counts.clone().map(|count| Some(queue.add_waiter(&count.into(), Time(0))));
            for removal_count in 0..100 {
                let oldest_index = tickets.iter().position(Option::is_some).unwrap();
                for (index, ticket) in tickets.iter().enumerate() {
                    let Some(ticket) = ticket else { continue };
                    let expected = index < oldest_index + WINDOW_LENGTH as usize;
                    assert_eq!(ticket.is_eligible(), expected, "ticket {index}, step {step}");
                    let expected_count = usize::from(expected && index >= WINDOW_LENGTH as usize);
                    assert_eq!(counts[index].0.load(Relaxed), expected_count);
                }
                tickets[removal_count * step % 100] = None;
            }
        }
    }

    #[test]
    fn urgent_ticket_displaces_the_last_eligible_one_until_it_is_dropped() {
        let (queue, count) = (LockQueue::default(), Arc::new(WakeCount::default()));
        let tickets = [(); 8].map(|()| queue.add_waiter(&count.clone().into(), Time(0)));
        let urgent_ticket = queue.add_urgent_waiter(Waker::noop(), Time(1));
        assert!(urgent_ticket.is_eligible() && tickets[6].is_eligible());
        assert!(!tickets[7].is_eligible() && !queue.may_bypass(|| Time(0) + BYPASS_DURATION));
        drop(urgent_ticket);
        assert!(tickets[7].is_eligible() && count.0.load(Relaxed) == 1);
    }

    #[test]
    fn slot_is_overloaded_only_while_admissions_follow_each_other() {
        let (queue, make_time) = (LockQueue::default(), |ms| Time(0) + Duration::from_millis(ms));
        let ticket = queue.add_waiter(Waker::noop(), make_time(0));
        let actual = [1000, 1050, 1099, 1100, 1150, 1201].map(|ms| {
            ticket.record_admission(make_time(ms));
            assert!(!ticket.is_slot_overloaded(make_time(ms + 51)));
            ticket.is_slot_overloaded(make_time(ms + 50))
        });
        assert_eq!(actual, [false, false, false, true, true, false]);
    }

    #[test]
    fn queue_is_bypassed_only_while_its_oldest_ticket_is_recent() {
        let (queue, make_time) = (LockQueue::default(), |ms| Time(0) + Duration::from_millis(ms));
        let check_times = || [49, 50, 70].map(|ms| queue.may_bypass(|| make_time(ms)));
        let [first, second] = [0, 20].map(|ms| queue.add_waiter(Waker::noop(), make_time(ms)));
        assert_eq!(check_times(), [true, false, false]);
        drop(first);
        assert_eq!(check_times(), [true, true, false]);
        drop(second);
        assert_eq!(check_times(), [true; 3]);
    }
}
