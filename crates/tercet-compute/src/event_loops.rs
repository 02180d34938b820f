//! The threads that serve clients.

use std::io;
use std::time::Duration;

use tercet_net::threads::spawn_configured_runtime;
use tokio::runtime::Handle;

use crate::moderation;

/// One single-threaded runtime per thread. A task on one may call `spawn_local`.
pub struct EventLoops {
    handles: Vec<Handle>,
}

impl EventLoops {
    pub fn start(thread_count: usize, poll_interval: Duration) -> io::Result<Self> {
        let handles = (0..thread_count)
            .map(|index| spawn_moderated_runtime(format!("event-loop-{index}"), poll_interval));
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

/// See [`moderation`] for `poll_interval`.
pub(crate) fn spawn_moderated_runtime(name: String, poll_interval: Duration) -> io::Result<Handle> {
    spawn_configured_runtime(name, move |builder| {
        moderation::configure_runtime(builder, poll_interval);
        // By default, a task that another thread has woken waits for 31 local ones.
        builder.global_queue_interval(2);
    })
}
