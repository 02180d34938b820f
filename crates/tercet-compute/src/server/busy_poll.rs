//! Keeps an event loop's thread from sleeping between requests (`--busy-poll`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

pub(super) struct BusyPoller(Arc<Notify>);

impl BusyPoller {
    /// Call it on the event loop. Returns `None` if `duration` is zero.
    pub fn start(duration: Duration) -> Option<Self> {
        let activity = (!duration.is_zero()).then(Arc::<Notify>::default)?;
        let poller = Self(activity.clone());
        tokio::spawn(async move {
            let (mut duration, mut read_at) = (duration, Instant::now());
            loop {
                activity.notified().await;
 if read_at.elapsed().as_millis() > 500 { read_at = Instant::now(); duration = Duration::from_micros(crate::read_variable("POLL", 0.0) as u64); }
                let start_time = Instant::now();
                while start_time.elapsed() < duration {
                    // The runtime then checks its sockets and timers without blocking.
                    tokio::task::yield_now().await;
                }
            }
        });
        Some(poller)
    }

    /// Polling continues for between one and two durations.
    pub fn record_activity(&self) {
        self.0.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn polling_follows_activity_and_ends_when_idle() {
        let duration = Duration::from_millis(200);
        let count_polls = async || {
            let initial_count = Handle::current().metrics().worker_park_count(0);
            sleep(2 * duration).await;
            Handle::current().metrics().worker_park_count(0) - initial_count
        };
        let poller = BusyPoller::start(duration).unwrap();
        assert!(count_polls().await < 5);
        poller.record_activity();
        assert!(count_polls().await >= 5);
        assert!(count_polls().await < 5);
    }
}
