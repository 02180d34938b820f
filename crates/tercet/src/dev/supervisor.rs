//! The child processes of `tercet dev`.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout_at};

const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const LOG_TAIL_BYTES: u64 = 2048;

struct RunningNode {
    name: String,
    child: Child,
    log_path: PathBuf,
    /// Where this run's output starts in the log.
    log_offset: u64,
}

pub struct Supervisor {
    log_directory: PathBuf,
    nodes: Vec<RunningNode>,
}

impl Supervisor {
    pub fn new(log_directory: PathBuf) -> anyhow::Result<Self> {
        fs::create_dir_all(&log_directory)
            .with_context(|| format!("cannot create {}", log_directory.display()))?;
        Ok(Self { log_directory, nodes: Vec::new() })
    }

    /// Runs `argv` with its output appended to the log `name`, and returns its PID.
    pub fn start_node(&mut self, name: &str, argv: &[String]) -> anyhow::Result<u32> {
        let log_path = self.log_directory.join(format!("{name}.log"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        let log_offset = log.metadata()?.len();
        let child = Command::new(&argv[0])
            .args(&argv[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let pid = child.id().expect("the child has not been awaited");
        self.nodes.push(RunningNode { name: name.to_owned(), child, log_path, log_offset });
        Ok(pid)
    }

    /// Waits for the next node to exit, and describes that, with its last output if it failed.
    pub async fn wait_for_exit(&mut self) -> String {
        if self.nodes.is_empty() {
            return std::future::pending().await;
        }
        let (status, index, _) =
            select_all(self.nodes.iter_mut().map(|node| Box::pin(node.child.wait()))).await;
        let (status, node) = (status.expect("waitpid failed"), self.nodes.remove(index));
        let description =
            format!("{} exited ({status}); its log is {}", node.name, node.log_path.display());
        let was_stopped = [Signal::INT, Signal::TERM, Signal::KILL]
            .iter()
            .any(|signal| status.signal() == Some(signal.as_raw()));
        match node.read_log_tail() {
            Ok(tail) if !status.success() && !was_stopped => {
                format!("{description}\n{}", tail.trim_end())
            }
            _ => description,
        }
    }

    /// Uses SIGINT, because on SIGTERM a compute node waits to hand its slots to another.
    /// Nothing is lost: every acknowledged write is already durable.
    pub async fn stop_nodes(mut self) {
        for pid in self.nodes.iter().filter_map(|node| Pid::from_raw(node.child.id()? as i32)) {
            // SIGCONT lets a paused node act on SIGINT. A failure leads to SIGKILL below.
            let _ = kill_process(pid, Signal::INT).and_then(|()| kill_process(pid, Signal::CONT));
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for node in &mut self.nodes {
            if timeout_at(deadline, node.child.wait()).await.is_err()
                && let Err(error) = node.child.kill().await
            {
                tracing::error!(%error, "cannot kill {}", node.name);
            }
        }
    }
}

impl RunningNode {
    fn read_log_tail(&self) -> std::io::Result<String> {
        let mut log = File::open(&self.log_path)?;
        log.seek(SeekFrom::Start(
            log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES).max(self.log_offset),
        ))?;
        let mut tail = Vec::new();
        log.read_to_end(&mut tail)?;
        Ok(String::from_utf8_lossy(&tail).into_owned())
    }
}
