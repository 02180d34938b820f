//! The node's one limit on the responses that loading has in flight. A response counts from the
//! grant that lets a storage node send it until a loader thread has processed it.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::window_size::{Sample, WindowSize};

pub(super) struct LoadWindow {
    /// Fair, so streams take turns when there are more of them than permits.
    permits: Semaphore,
    state: Mutex<State>,
}

struct State {
    size: WindowSize,
    /// Free and held permits. It exceeds the size after that has shrunk.
    permit_count: usize,
    /// The number of `adapt_size` calls.
    period: u64,
    period_start: Instant,
    /// The held permits of the current period and of the previous one. Older ones have expired:
    /// their stream waits for a silent replica, or for a slot whose script waits for another stream.
    held_counts: [usize; 2],
    response_count: usize,
    stream_count: usize,
    urgent_load_count: usize,
}

impl LoadWindow {
    pub fn new() -> Self {
        let size = WindowSize::new();
        let permit_count = size.get();
        let state = State {
            size,
            permit_count,
            period: 0,
            period_start: Instant::now(),
            held_counts: [0; 2],
            response_count: 0,
            stream_count: 0,
            urgent_load_count: 0,
        };
        Self { permits: Semaphore::new(permit_count), state: Mutex::new(state) }
    }

    /// Call it about every 100 ms, with the latencies since the last call.
    pub fn adapt_size(&self, commit_latency: Option<Duration>, round_trip: Option<Duration>) {
        let mut state = self.state.lock();
        let elapsed = mem::replace(&mut state.period_start, Instant::now()).elapsed();
        let response_count = mem::take(&mut state.response_count);
        let sample = Sample {
            responses_per_second: response_count as f64 / elapsed.as_secs_f64(),
            is_loading: response_count + state.stream_count > 0,
            is_urgent: state.urgent_load_count > 0,
            commit_latency,
            round_trip,
        };
        state.size.add_sample(sample);
        if sample.is_loading {
            tracing::debug!(?sample, size = ?state.size, "adapted the load window");
        }
        let [current_count, expired_count] = state.held_counts;
        (state.period, state.held_counts) = (state.period + 1, [0, current_count]);
        let free_count = self.permits.forget_permits(usize::MAX);
        self.return_permits(&mut state, expired_count + free_count);
    }

    fn return_permits(&self, state: &mut State, count: usize) {
        state.permit_count -= count;
        let missing_count = state.size.get().saturating_sub(state.permit_count);
        state.permit_count += missing_count;
        self.permits.add_permits(missing_count);
    }

    /// Raises the minimum rate until the result is dropped.
    pub fn begin_urgent_load(&self) -> impl Drop {
        self.state.lock().urgent_load_count += 1;
        scopeguard::guard((), |()| self.state.lock().urgent_load_count -= 1)
    }

    pub fn add_stream(self: &Arc<Self>) -> WindowShare {
        self.state.lock().stream_count += 1;
        WindowShare { window: self.clone(), permit_periods: VecDeque::new() }
    }
}

/// One stream's permits.
pub(super) struct WindowShare {
    window: Arc<LoadWindow>,
    permit_periods: VecDeque<u64>,
}

impl WindowShare {
    /// Call it after processing a response. Waits until the stream has a permit, and returns the
    /// number of further responses to grant.
    pub async fn renew_permits(&mut self) -> usize {
        self.window.state.lock().response_count += 1;
        self.release_oldest_permit();
        let mut acquired_count = 0;
        if self.permit_periods.is_empty() {
            self.window.permits.acquire().await.expect("it is never closed").forget();
            acquired_count = 1;
        }
        let mut state = self.window.state.lock();
        let share = state.size.get().div_ceil(state.stream_count);
        let missing_count = share.saturating_sub(self.permit_periods.len() + acquired_count);
        acquired_count += self.window.permits.forget_permits(missing_count);
        state.held_counts[0] += acquired_count;
        self.permit_periods.extend(std::iter::repeat_n(state.period, acquired_count));
        acquired_count
    }

    fn release_oldest_permit(&mut self) {
        let Some(period) = self.permit_periods.pop_front() else { return };
        let mut state = self.window.state.lock();
        let age = (state.period - period) as usize;
        if let Some(held_count) = state.held_counts.get_mut(age) {
            *held_count -= 1;
            self.window.return_permits(&mut state, 1);
        }
    }
}

impl Drop for WindowShare {
    fn drop(&mut self) {
        (0..self.permit_periods.len()).for_each(|_| self.release_oldest_permit());
        self.window.state.lock().stream_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn permits_of_a_stalled_stream_expire_and_are_not_returned_twice() {
        let window = Arc::new(LoadWindow::new());
        let get_size = || window.state.lock().size.get();
        let mut stalled = window.add_stream();
        assert_eq!(stalled.renew_permits().now_or_never(), Some(get_size()));
        let mut waiting = window.add_stream();
        assert_eq!(waiting.renew_permits().now_or_never(), None);

        (0..2).for_each(|_| window.adapt_size(None, None));
        assert_eq!(window.permits.available_permits(), get_size());
        assert_eq!(waiting.renew_permits().now_or_never(), Some(get_size().div_ceil(2)));
        drop((stalled, waiting));
        assert_eq!(window.permits.available_permits(), get_size());
    }
}
