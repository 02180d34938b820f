//! Keeps the backlog of an outage from delaying an event loop's other slots (P5).
//!
//! When a takeover ends, clients send what has accumulated, on as many connections as they have.
//! An event loop serves connections equally, so other slots would queue behind all of them.
//! Commands for recently claimed slots therefore share one turn per round.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

const MAX_WAIT: Duration = Duration::from_millis(20);
/// A waiting command occupies a connection of its client's pool, which other slots need too.
const MAX_CONNECTION_PERCENT: usize = 40;

#[derive(Default)]
pub(crate) struct BacklogQueue(RefCell<VecDeque<(Instant, oneshot::Sender<()>)>>);

impl BacklogQueue {
    /// The result completes at the command's turn.
    pub fn enqueue(&self, now: Instant) -> oneshot::Receiver<()> {
        let (sender, turn) = oneshot::channel();
        self.0.borrow_mut().push_back((now + MAX_WAIT, sender));
        turn
    }

    /// Wakes the oldest command, which causes another round, and all that exceed a limit.
    #[inline]
    pub fn finish_round(&self, now: Instant, connection_count: usize) {
        let mut waiters = self.0.borrow_mut();
        let max_length =
            (connection_count * MAX_CONNECTION_PERCENT / 100).min(waiters.len().saturating_sub(1));
        while let Some(&(deadline, _)) = waiters.front()
            && (waiters.len() > max_length || deadline <= now)
        {
            // Dropping the sender wakes the command.
            waiters.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_wakes_one_command_unless_too_many_wait_or_they_are_overdue() {
        let (queue, now) = (BacklogQueue::default(), Instant::now());
        let mut turns: Vec<_> = (0..10).map(|_| queue.enqueue(now)).collect();
        for (time, connection_count, expected) in
            [(now, 100, 1), (now, 10, 6), (now + MAX_WAIT, 100, 10)]
        {
            queue.finish_round(time, connection_count);
            let results = turns.iter_mut().map(|turn| turn.try_recv());
            let woken =
                results.take_while(|result| *result == Err(oneshot::error::TryRecvError::Closed));
            assert_eq!(woken.count(), expected);
        }
    }
}
