//! Child processes and a temporary directory that never outlive the test.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

/// Standard input reaches end of file when the test process drops the pipe or dies.
/// The second `rm` covers a file created by a process that was still exiting.
const WATCHDOG_SCRIPT: &str =
    r#"read -r _; kill -s KILL -- "-$1"; rm -rf "$2" || { sleep 1; rm -rf "$2"; }"#;
const LOG_TAIL_LINE_COUNT: usize = 25;

/// A process group and a temporary directory. A watchdog process kills the group and deletes
/// the directory when this value is dropped, or when the test process is killed.
///
/// If the test panics, the end of each log is printed and the logs are preserved.
pub struct ProcessGroup {
    directory: PathBuf,
    /// An idle group leader, which keeps the group ID valid while all other members are dead.
    leader: Child,
    watchdog: Child,
    children: Vec<Child>,
}

impl ProcessGroup {
    /// Creates an empty group.
    pub fn create() -> Self {
        let directory = tempfile::Builder::new()
            .prefix("tercet-test-")
            .tempdir()
            .expect("cannot create a temporary directory")
            .keep();
        std::fs::create_dir(directory.join("logs")).expect("cannot create the log directory");
        let spawn_detached = |command: &mut Command| {
            command
                .process_group(0)
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(Stdio::null());
            command.spawn().unwrap_or_else(|error| panic!("cannot start {command:?}: {error}"))
        };
        let leader = spawn_detached(Command::new("sleep").arg("infinity"));
        let watchdog = spawn_detached(
            Command::new("sh")
                .args(["-c", WATCHDOG_SCRIPT, "watchdog", &leader.id().to_string()])
                .arg(&directory),
        );
        Self { directory, leader, watchdog, children: Vec::new() }
    }

    /// The temporary directory. Logs are in its `logs` subdirectory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Starts `command` in the group, appends its output to the log `log_name`, and returns its PID.
    pub fn spawn(&mut self, command: &mut Command, log_name: &str) -> u32 {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path(log_name))
            .expect("cannot open the log file");
        command.process_group(self.leader.id() as i32).stdin(Stdio::null());
        command
            .stdout(log.try_clone().expect("cannot duplicate the log file descriptor"))
            .stderr(log);
        let child = command.spawn().unwrap_or_else(|error| {
            panic!("cannot start {:?}: {error} (`cargo xtask test` installs the programs that tests need)", command.get_program())
        });
        let pid = child.id();
        self.children.push(child);
        pid
    }

    pub(crate) fn is_child(&self, pid: u32) -> bool {
        self.children.iter().any(|child| child.id() == pid)
    }

    /// Returns the exit status of a process started by [`Self::spawn`], or `None` while it runs.
    pub fn get_exit_status(&mut self, pid: u32) -> Option<ExitStatus> {
        let child = self.children.iter_mut().rfind(|child| child.id() == pid);
        child
            .unwrap_or_else(|| panic!("pid {pid} is not a child"))
            .try_wait()
            .expect("waitpid failed")
    }

    /// Returns the contents of the log `log_name`.
    pub fn read_log(&self, log_name: &str) -> String {
        read_text(&self.get_log_path(log_name))
    }

    fn get_log_path(&self, log_name: &str) -> PathBuf {
        self.directory.join(format!("logs/{log_name}.log"))
    }

    fn report_logs(&self) -> std::io::Result<()> {
        let preserved_directory = self.directory.with_extension("logs");
        std::fs::rename(self.directory.join("logs"), &preserved_directory)?;
        let mut paths: Vec<_> =
            preserved_directory.read_dir()?.flatten().map(|entry| entry.path()).collect();
        paths.sort();
        for path in paths {
            let text = read_text(&path);
            let lines: Vec<_> = text.lines().collect();
            let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
            eprintln!("==> {} <==\n{tail}", path.display());
        }
        Ok(())
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Err(error) = self.report_logs()
        {
            eprintln!("cannot preserve the logs in {:?}: {error}", self.directory);
        }
        // `wait` closes the watchdog's standard input first, which triggers it.
        for child in [&mut self.watchdog, &mut self.leader].into_iter().chain(&mut self.children) {
            let _ = child.wait();
        }
    }
}

fn read_text(path: &Path) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}
