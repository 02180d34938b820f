//! The threads that serve clients.

use std::cell::Cell;
use std::io;

use tercet_net::threads::spawn_configured_runtime;
use tokio::runtime::Handle;

thread_local! {
    static HAS_BACKLOG: Cell<bool> = const { Cell::new(false) };
    /// `HAS_BACKLOG` has been true since the last probe.
    static IS_SATURATED: Cell<bool> = const { Cell::new(false) };
}

/// Records whether the calling event loop's round has left requests waiting.
#[inline]
pub(crate) fn record_backlog(has_backlog: bool) {
    HAS_BACKLOG.set(has_backlog);
    IS_SATURATED.set(IS_SATURATED.get() && has_backlog);
}

/// One single-threaded runtime per thread. A task on one may call `spawn_local`.
pub struct EventLoops {
    handles: Vec<Handle>,
}

impl EventLoops {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let handles =
            (0..thread_count).map(|index| spawn_event_loop(format!("event-loop-{index}")));
        Ok(Self { handles: handles.collect::<io::Result<_>>()? })
    }

    pub fn handles(&self) -> &[Handle] {
        &self.handles
    }

    /// Completes once every loop has run a task that was queued after this call. Returns whether
    /// all of them have had a backlog ever since the previous call.
    pub async fn probe(&self) -> bool {
        let take_flag = || async { IS_SATURATED.replace(HAS_BACKLOG.get()) };
        let tasks: Vec<_> = self.handles.iter().map(|handle| handle.spawn(take_flag())).collect();
        let mut is_saturated = true;
        for task in tasks {
            is_saturated &= task.await.expect("event loops run until the process exits");
        }
        is_saturated
    }
}

pub(crate) fn spawn_event_loop(name: String) -> io::Result<Handle> {
    // By default, a task that another thread has woken waits for 31 local ones.
    spawn_configured_runtime(name, |builder| _ = builder.global_queue_interval(2))
}
