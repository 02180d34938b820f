//! Runs the updates of hot copies.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_engine::Result;

use super::scrub::create_pacer;
use super::{Server, read_clock};
use crate::scheduler::Flow;

/// Owners publish their lists about this often.
pub(super) const PLAN_INTERVAL: Duration = Duration::from_secs(5);
/// Each new key costs a read, and one thread has one read in flight.
const THREAD_COUNT: usize = 4;

pub(super) fn update_copies(server: &Server) -> Result<()> {
    let batches = server.node.plan_hot_copies(read_clock())?;
    let thread_count = THREAD_COUNT.min(batches.len());
    let batches = Mutex::new(batches.into_iter());
    let take_batch = || {
        let mut batch = batches.lock().next()?;
        server.node.refresh_hot_copy_batch(&mut batch);
        Some(batch)
    };
    let update_batches = || {
        let engine = server.node.engine().with_step_pacer(create_pacer(server, Flow::HotCopy));
        let pace = &mut |byte_count| server.disk.pace_transfer(Flow::HotCopy, byte_count);
        std::iter::from_fn(take_batch).try_for_each(|batch| engine.update_hot_copies(&batch, pace))
    };
    thread::scope(|scope| {
        let (sender, results) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, thread_count) {
            scope.spawn(move || sender.send(update_batches()));
        }
        loop {
            match results.recv_timeout(PLAN_INTERVAL) {
                Ok(result) => result?,
                Err(RecvTimeoutError::Timeout) => server.node.recount_hot_keys(),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    })
}
