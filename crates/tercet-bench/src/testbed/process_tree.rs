//! Signals to nodes together with the processes that they have started.

use rustix::process::{Pid, Signal, kill_process};

/// Sends `signal` to `root_pids` and their descendants, as nearly at once as possible.
pub(crate) fn signal_process_trees(root_pids: impl IntoIterator<Item = u32>, signal: Signal) {
    let pids: Vec<u32> = root_pids.into_iter().flat_map(list_process_tree).collect();
    for pid in pids.into_iter().filter_map(|pid| Pid::from_raw(pid as i32)) {
        // The process may have ended.
        _ = kill_process(pid, signal);
    }
}

fn list_process_tree(root_pid: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{root_pid}/task")).into_iter().flatten();
    let child_pids: String = (threads.flatten())
        .flat_map(|thread| std::fs::read_to_string(thread.path().join("children")))
        .collect();
    let descendants =
        child_pids.split_whitespace().flat_map(str::parse).flat_map(list_process_tree);
    std::iter::once(root_pid).chain(descendants).collect()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use tercet_testkit::{DEFAULT_TIMEOUT, ProcessGroup, wait_for_value, wait_until};

    use super::*;

    #[test]
    fn stop_reaches_a_child_process() {
        let mut processes = ProcessGroup::create();
        let script = "sleep 600 & echo $!; wait";
        let root_pid = processes.spawn(Command::new("sh").args(["-c", script]), "parent");
        let child_pid: u32 = wait_for_value("the child's PID", DEFAULT_TIMEOUT, || {
            processes.read_log("parent").trim().parse().ok()
        });
        signal_process_trees([root_pid], Signal::STOP);
        for pid in [root_pid, child_pid] {
            wait_until("the process stops", DEFAULT_TIMEOUT, || {
                std::fs::read_to_string(format!("/proc/{pid}/status"))
                    .unwrap()
                    .contains("State:\tT")
            });
        }
    }
}
