//! Tracks when paced messages are due, and wakes the first event loop if no other event does.
//!
//! Setting a timer and its expiry each cost about as much as a message. A loaded event loop ends a
//! round every few microseconds and sends what is due itself, so the timer is then set much later.
//! `journal/append-pacing.md` has the measurements.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_log::Time;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::batch_scheduler::is_send_scheduled;
use super::{PreciseTimer, read_time};

const NEVER: u64 = u64::MAX;
/// The timer expires this long after a message is due.
const MIN_SLACK: Duration = Duration::from_micros(150);
/// The same after [`MIN_PUNCTUAL_COUNT`] consecutive requests have not needed the timer. So few
/// requests wait this long, even if all clients sometimes wait for the same one.
const MAX_SLACK: Duration = Duration::from_millis(1);
const MIN_PUNCTUAL_COUNT: u32 = 64;

#[derive(Clone, Copy)]
pub(super) enum MessageKind {
    Confirmation,
    Records,
}

pub(super) struct SendTimer {
    /// Indexed by [`MessageKind`].
    due_times_ns: [AtomicU64; 2],
    /// Changes only while `file` is locked.
    expiry_ns: AtomicU64,
    punctual_count: AtomicU32,
    file: Mutex<PreciseTimer>,
    notification: Notify,
}

impl SendTimer {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            due_times_ns: [NEVER; 2].map(AtomicU64::new),
            expiry_ns: AtomicU64::new(NEVER),
            punctual_count: AtomicU32::new(0),
            file: PreciseTimer::new()?.into(),
            notification: Notify::new(),
        })
    }

    /// Keeps an earlier request, after which the sender repeats this one.
    #[inline]
    pub fn request_send(&self, kind: MessageKind, time: Time) {
        let due_time_ns = &self.due_times_ns[kind as usize];
        if time.0 < due_time_ns.load(SeqCst) {
            due_time_ns.fetch_min(time.0, SeqCst);
            // A reactor checks the time at the end of its round.
            if !is_send_scheduled() {
                match read_time() {
                    now if time <= now => self.notification.notify_one(),
                    now => self.update_expiry(now),
                }
            }
        }
    }

    /// Whether the caller must send the due messages of `kind`, and request the next send.
    #[inline]
    pub fn take_request(&self, kind: MessageKind, now: Time) -> bool {
        let due_time_ns = &self.due_times_ns[kind as usize];
        if due_time_ns.load(SeqCst) > now.0 {
            return false;
        }
        let expiry = Time(due_time_ns.swap(NEVER, SeqCst)) + self.get_slack();
        // A reactor is late only if it was busy, which a timer does not change.
        let is_punctual = now < expiry || is_send_scheduled();
        let count = self.punctual_count.load(Relaxed).saturating_add(1);
        self.punctual_count.store(if is_punctual { count } else { 0 }, Relaxed);
        true
    }

    /// Makes the timer expire in time for the requests. It keeps an earlier expiry.
    #[inline]
    pub fn update_expiry(&self, now: Time) {
        let [first_ns, second_ns] = self.due_times_ns.each_ref().map(|time| time.load(SeqCst));
        let expiry = Time(first_ns.min(second_ns)) + self.get_slack();
        if expiry.0 >= self.expiry_ns.load(SeqCst) {
            return;
        }
        let file = self.file.lock();
        if expiry.0 < self.expiry_ns.fetch_min(expiry.0, SeqCst) {
            file.set_delay(expiry.duration_since(now));
        }
    }

    #[inline]
    fn get_slack(&self) -> Duration {
        if self.punctual_count.load(Relaxed) < MIN_PUNCTUAL_COUNT { MIN_SLACK } else { MAX_SLACK }
    }

    /// Calls `send_due_messages` on `runtime` whenever no reactor has taken a request in time.
    pub fn spawn_task(
        self: &Arc<Self>,
        runtime: &Handle,
        send_due_messages: impl Fn(Time) + Send + 'static,
    ) -> io::Result<()> {
        let (expiries, timer) = (self.file.lock().watch_expiries(runtime)?, self.clone());
        runtime.spawn(async move {
            loop {
                tokio::select! {
                    () = expiries.wait_for_expiry() => {
                        let _file = timer.file.lock();
                        timer.expiry_ns.store(NEVER, SeqCst);
                    }
                    () = timer.notification.notified() => {}
                }
                send_due_messages(read_time());
                timer.update_expiry(read_time());
            }
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[test]
    fn slack_is_long_only_while_other_events_serve_the_requests() {
        let (timer, due_time) = (SendTimer::new().unwrap(), read_time());
        let serve_requests = |count, delay| {
            for _ in 0..count {
                timer.request_send(MessageKind::Records, due_time);
                assert!(timer.take_request(MessageKind::Records, due_time + delay));
            }
            timer.get_slack()
        };
        assert_eq!(serve_requests(1000, MIN_SLACK), MIN_SLACK);
        assert_eq!(serve_requests(MIN_PUNCTUAL_COUNT - 1, MIN_SLACK / 2), MIN_SLACK);
        assert_eq!(serve_requests(1, MIN_SLACK / 2), MAX_SLACK);
        assert_eq!(serve_requests(1000, MAX_SLACK / 2), MAX_SLACK);
        assert_eq!(serve_requests(1, MAX_SLACK), MIN_SLACK);
    }

    #[tokio::test]
    async fn task_serves_every_request_that_no_reactor_takes() {
        const KINDS: [MessageKind; 2] = [MessageKind::Confirmation, MessageKind::Records];
        let (timer, (sender, mut receiver)) =
            (Arc::new(SendTimer::new().unwrap()), mpsc::unbounded_channel());
        let task_timer = timer.clone();
        let send_due_messages = move |now| {
            for kind in KINDS.into_iter().filter(|&kind| task_timer.take_request(kind, now)) {
                sender.send((kind as usize, now)).unwrap();
            }
        };
        timer.spawn_task(&Handle::current(), send_due_messages).unwrap();
        for delays_us in [[0, 2000], [2000, 0], [500, 3000], [3000, 500], [500, 500]] {
            let times = delays_us.map(|delay| read_time() + Duration::from_micros(delay));
            KINDS.into_iter().zip(times).for_each(|(kind, time)| timer.request_send(kind, time));
            for _ in KINDS {
                let (index, now) = receiver.recv().await.unwrap();
                assert!(now >= times[index]);
            }
        }
    }
}
