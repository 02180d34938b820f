//! The threads that load slots and large keys.
//!
//! They have low priority, so that event loops preempt them. While they starve, their work moves to
//! threads of normal priority.

use std::sync::Arc;
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tercet_net::starvation::StarvationDetector;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Tasks then return to the low-priority threads, to find out whether those still starve.
const ESCALATION_DURATION: Duration = Duration::from_secs(2);
/// A running build cannot move, so it avoids the low-priority threads for longer.
const BUILD_ESCALATION_DURATION: Duration = Duration::from_secs(5);

fn start_runtime(
    thread_count: usize,
    start_thread: impl Fn() + Send + Sync + 'static,
) -> std::io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("loader")
        .on_thread_start(start_thread)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

fn configure_builders(thread_count: usize) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "key-builder".to_owned())
}

pub(super) struct LoaderThreads {
    pub runtime: Handle,
    escalated_runtime: Handle,
    /// The low-priority builders are rayon's global pool.
    escalated_builders: ThreadPool,
    detector: StarvationDetector,
    /// Each running task has a receiver.
    is_escalated: watch::Sender<bool>,
}

impl LoaderThreads {
    pub fn start(thread_count: usize, monitor_runtime: &Handle) -> anyhow::Result<Arc<Self>> {
        let detector = StarvationDetector::default();
        let start_builder = detector.create_thread_hook();
        configure_builders(thread_count).start_handler(move |_| start_builder()).build_global()?;
        let escalated_count = thread_count.div_ceil(2);
        let threads = Arc::new(Self {
            runtime: start_runtime(thread_count, detector.create_thread_hook())?,
            escalated_runtime: start_runtime(escalated_count, || {})?,
            escalated_builders: configure_builders(escalated_count).build()?,
            detector,
            is_escalated: watch::Sender::new(false),
        });
        monitor_runtime.spawn(threads.clone().monitor_starvation());
        Ok(threads)
    }

    /// Runs `task` on the loader threads. Dropping the result cancels it.
    pub async fn run_task<T: Send + 'static>(
        self: Arc<Self>,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let mut task = Box::pin(task);
        loop {
            let mut is_escalated = self.is_escalated.subscribe();
            let runtime = match *is_escalated.borrow_and_update() {
                true => &self.escalated_runtime,
                false => &self.runtime,
            };
            let run_until_change = async move {
                tokio::select! {
                    output = &mut task => Ok(output),
                    _ = is_escalated.changed() => Err(task),
                }
            };
            let mut running = JoinSet::new();
            running.spawn_on(run_until_change, runtime);
            match running.join_all().await.remove(0) {
                Ok(output) => return output,
                Err(unfinished_task) => task = unfinished_task,
            }
        }
    }

    /// Calls `build` in a rayon thread pool.
    pub async fn run_build<T: Send + 'static>(
        &self,
        build: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, output) = oneshot::channel();
        let job = move || _ = sender.send(build());
        match self.detector.has_starved_within(BUILD_ESCALATION_DURATION) {
            true => self.escalated_builders.spawn(job),
            false => rayon::spawn(job),
        }
        output.await.expect("a panic aborts")
    }

    async fn monitor_starvation(self: Arc<Self>) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let is_escalated = !self.is_escalated.is_closed()
                && self.detector.has_starved_within(ESCALATION_DURATION);
            if *self.is_escalated.borrow() != is_escalated {
                self.is_escalated.send_replace(is_escalated);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[tokio::test]
    async fn running_task_moves_to_normal_priority_when_escalated() {
        let get_niceness = || getpriority_process(None).unwrap();
        let expected = get_niceness();
        let idle_runtime = Builder::new_current_thread().build().unwrap();
        let threads = LoaderThreads::start(1, idle_runtime.handle()).unwrap();
        idle_runtime.shutdown_background();
        let is_escalated = threads.is_escalated.clone();
        let task = threads.run_task(async move {
            assert!(get_niceness() > expected.min(18));
            is_escalated.send_replace(true);
            while get_niceness() != expected {
                sleep(Duration::from_millis(1)).await;
            }
        });
        tokio::time::timeout(Duration::from_secs(30), task).await.unwrap();
    }
}
