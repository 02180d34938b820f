//! Gives each continuously busy thread of an experiment a core of its own.
//!
//! On a busy machine, Linux often queues a woken thread behind a busy-polling one until the next
//! tick, although other cores are idle. Servers would not share a machine with the generator and
//! the proxy in a deployment. `journal/latency-healthy.md` has the trace.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::contention::CONTENTION_THREAD_NAME;
use crate::resources::ProcessMonitor;

pub(crate) const GENERATOR_THREAD_NAME: &str = "generator";
pub(crate) const SLEEPING_GENERATOR_THREAD_NAME: &str = "client";
pub(crate) const PROXY_THREAD_NAME: &str = "proxy";
/// Prefixes of the names of the threads that are pinned, in order of preference.
const PINNED_THREAD_NAMES: [&str; 3] = [GENERATOR_THREAD_NAME, PROXY_THREAD_NAME, "event-loop"];
/// Threads with long bursts at normal priority, and the threads on the write path that are kept
/// apart from them.
const BULK_THREAD_NAMES: [&str; 2] = [SLEEPING_GENERATOR_THREAD_NAME, "flush"];
const URGENT_THREAD_NAMES: [&str; 2] = ["append", "maintenance"];
/// At least one core in this many remains for all other threads.
const CORES_PER_SHARED_CORE: usize = 6;
/// A new thread inherits its parent's core until the next pass.
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// Restores the affinity of all threads when dropped.
pub(crate) struct ThreadPinning {
    stop_sender: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl ThreadPinning {
    /// Covers this process and those of `monitor`.
    pub fn start(monitor: ProcessMonitor) -> std::io::Result<Self> {
        let cores = list_allowed_cores()?;
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            loop {
                let (ids, names): (Vec<_>, Vec<_>) = list_threads(&monitor).unzip();
                ids.into_iter().zip(assign_cores(&names, &cores)).for_each(set_affinity);
                if stop_receiver.recv_timeout(REFRESH_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
            list_threads(&monitor).for_each(|(id, _)| set_affinity((id, &cores)));
        });
        Ok(Self { stop_sender, thread: Some(thread) })
    }
}

impl Drop for ThreadPinning {
    fn drop(&mut self) {
        _ = self.stop_sender.send(());
        self.thread.take().map(JoinHandle::join);
    }
}

pub(crate) fn list_allowed_cores() -> std::io::Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Omits the threads that set their own affinity.
fn list_threads(monitor: &ProcessMonitor) -> impl Iterator<Item = (Pid, String)> {
    let pids = monitor.list_pids().into_iter().chain([std::process::id()]);
    let directories = pids.flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task")));
    directories.flatten().flatten().filter_map(|entry| {
        let id = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let name = std::fs::read_to_string(entry.path().join("comm")).ok()?;
        (!name.starts_with(CONTENTION_THREAD_NAME)).then_some((id, name))
    })
}

/// Returns the cores of each of `thread_names`.
fn assign_cores<'a>(thread_names: &[String], cores: &'a [usize]) -> Vec<&'a [usize]> {
    let find_threads = |prefix: &'static str| {
        (0..thread_names.len()).filter(move |&index| thread_names[index].starts_with(prefix))
    };
    let mut pinned_indexes = Vec::from_iter(PINNED_THREAD_NAMES.into_iter().flat_map(find_threads));
    pinned_indexes.truncate(cores.len() - cores.len().div_ceil(CORES_PER_SHARED_CORE));
    let shared_cores = &cores[pinned_indexes.len()..];
    let mut assignment = vec![shared_cores; thread_names.len()];
    if let (bulk_cores @ [_, ..], urgent_cores) = shared_cores.split_at(shared_cores.len() / 3) {
        for (names, cores) in [(BULK_THREAD_NAMES, bulk_cores), (URGENT_THREAD_NAMES, urgent_cores)]
        {
            names.into_iter().flat_map(find_threads).for_each(|index| assignment[index] = cores);
        }
    }
    for (index, core) in pinned_indexes.into_iter().zip(cores.chunks(1)) {
        assignment[index] = core;
    }
    assignment
}

fn set_affinity((thread_id, cores): (Pid, &[usize])) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    // The thread may have ended.
    _ = sched_setaffinity(Some(thread_id), &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_threads_get_their_own_cores_while_some_remain_shared() {
        let names = ["append", "event-loop-0", "proxy", "generator"].map(str::to_owned);
        assert_eq!(assign_cores(&names, &[2, 3, 4, 5, 6]), [&[5, 6][..], &[4], &[3], &[2]]);
        assert_eq!(assign_cores(&names, &[0, 1]), [[1], [1], [1], [0]]);
        let names = ["append", "flush", "compaction"].map(str::to_owned);
        assert_eq!(assign_cores(&names, &[0, 1, 2]), [&[1, 2][..], &[0], &[0, 1, 2]]);
    }
}
