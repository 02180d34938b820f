//! The threads that serve clients.

use std::io;

use tercet_net::threads::spawn_configured_runtime;
use tokio::runtime::Handle;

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

    /// Completes once every loop has run a task that was queued after this call.
    pub async fn probe(&self) {
        let tasks: Vec<_> = self.handles.iter().map(|handle| handle.spawn(async {})).collect();
        for task in tasks {
            task.await.expect("event loops run until the process exits");
        }
    }
}

pub(crate) fn spawn_event_loop(name: String) -> io::Result<Handle> {
    // By default, a task that another thread has woken waits for 31 local ones.
    spawn_configured_runtime(name, |builder| _ = builder.global_queue_interval(2))
}
