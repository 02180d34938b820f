//! Running commands, and a workload with faults.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tercet_differential::{ReferenceProgram, generate_commands};
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

/// A `tercet` command whose standard output is a file. It is killed when dropped.
pub struct Tool {
    command: Command,
    child: Child,
    output_path: PathBuf,
}

pub fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn get_path(cluster: &Cluster, name: &str) -> String {
    cluster.directory().join(name).display().to_string()
}

impl Tool {
    pub fn spawn(cluster: &Cluster, arguments: &[&str]) -> Self {
        Self::spawn_with_output(cluster, arguments, None)
    }

    pub fn spawn_with_output(cluster: &Cluster, arguments: &[&str], output: Option<Stdio>) -> Self {
        let output_path = cluster.directory().join(format!(
            "logs/{}-{}.out",
            arguments[0],
            rand::random::<u32>()
        ));
        let open = |path| File::options().create(true).append(true).open(path).unwrap();
        let mut command = cluster.build_command(arguments);
        command.stdout(output.unwrap_or_else(|| open(output_path.clone()).into()));
        command.stderr(open(output_path.with_extension("log")));
        // The cluster's watchdog then ends it too, if the test is killed.
        let node = Pid::from_raw(cluster.node(0).pid as i32);
        command.process_group(rustix::process::getpgid(node).unwrap().as_raw_pid());
        Self { child: command.spawn().unwrap(), command, output_path }
    }

    /// Returns once the feed has its start.
    pub fn start_feed(cluster: &Cluster, arguments: &[&str]) -> Self {
        let mut tool = Self::spawn(cluster, &[&["changes"], arguments].concat());
        tool.wait_for_text("reading slots");
        tool
    }

    pub fn read_output(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.output_path).unwrap_or_default()).into()
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.output_path.with_extension("log")).unwrap()
    }

    /// In the output or in the log.
    #[track_caller]
    pub fn wait_for_text(&mut self, expected: &str) {
        wait_until(expected, DEFAULT_TIMEOUT, || {
            assert_eq!(self.child.try_wait().unwrap(), None, "{}", self.read_log());
            self.read_log().contains(expected) || self.read_output().contains(expected)
        });
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Kills the process if it runs. The output continues in the same file.
    pub fn restart(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
        self.child = self.command.spawn().unwrap();
    }

    /// Returns `None` while it runs.
    pub fn get_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for_value("the command exits", DEFAULT_TIMEOUT, || self.get_status())
    }

    #[track_caller]
    pub fn assert_exit(&mut self, expected_code: i32, expected_text: &str) {
        let status = self.wait_for_exit();
        let log = self.read_log();
        assert!(
            status.code() == Some(expected_code) && log.contains(expected_text),
            "{status}: {log}"
        );
    }

    #[track_caller]
    pub fn stop(&mut self) {
        self.send_signal(Signal::TERM);
        self.assert_exit(0, "");
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Returns once the backup has a restorable time.
pub fn start_backup(cluster: &Cluster, snapshot_interval: &str) -> (Tool, String) {
    let location = get_path(cluster, "backups");
    let flags =
        ["--continuous", "--archive-interval", "200ms", "--snapshot-interval", snapshot_interval];
    std::fs::create_dir_all(&location).unwrap();
    let count_ranges =
        || cluster.run_command(&["list-backups", &location]).matches("--time").count();
    let (old_count, backup) =
        (count_ranges(), Tool::spawn(cluster, &[&["backup", &location], &flags[..]].concat()));
    wait_until("a restorable time", DEFAULT_TIMEOUT, || count_ranges() > old_count);
    (backup, location)
}

const DOCUMENT_COMMANDS: [(&str, &str); 12] = [
    ("JSON.SET", r#"$ {"gold":1,"name":"PADDING","items":[{"count":1}],"flags":{"é\"":true}} NX"#),
    ("JSON.SET", r#"$.flags.new {"count":18446744073709551615}"#),
    ("JSON.MERGE", r#"$.flags {"new":null,"other":0.5}"#),
    ("JSON.NUMINCRBY", "$.items[*].count 2"),
    ("JSON.STRAPPEND", r#"$.name "\n""#),
    ("JSON.TOGGLE", "$.flags.*"),
    ("JSON.ARRAPPEND", r#"$.items {"count":1} "PADDING""#),
    ("JSON.ARRINSERT", r#"$.items 0 {"count":2} null"#),
    ("JSON.ARRPOP", "$.items 1"),
    ("JSON.ARRTRIM", "$.items 1 6"),
    ("JSON.DEL", "$.items[?(@.count>4)]"),
    ("JSON.CLEAR", "$.flags.new"),
];

/// Seeded random commands of every type.
pub struct Workload {
    client: ClusterClient,
    random: ChaCha8Rng,
    sessions: Vec<Box<dyn Iterator<Item = tercet_differential::Command>>>,
}

impl Workload {
    pub fn new(cluster: &Cluster) -> Self {
        let programs = [ReferenceProgram::Redis, ReferenceProgram::Valkey];
        let create_session =
            |seed: u64| Box::new(generate_commands(seed, programs[seed as usize % 2])) as _;
        Self {
            client: cluster.connect(),
            random: ChaCha8Rng::seed_from_u64(1),
            sessions: (0..40).map(create_session).collect(),
        }
    }

    /// Each command is a transaction, in which it cannot block. It may fail.
    pub fn send_commands(&mut self) {
        for (seed, session) in self.sessions.iter_mut().enumerate() {
            let (key, mut commands) = (format!("{{{seed}}}"), Vec::new());
            self.client.call_until_success(["SET", &key, "the slot has an owner"]);
            for command in session.take(50) {
                commands.extend([vec![b"MULTI".to_vec()], command, vec![b"EXEC".to_vec()]]);
            }
            for _ in 0..10 {
                let (name, operands) = DOCUMENT_COMMANDS.choose(&mut self.random).unwrap();
                let words = [*name, &format!("{key}document")].map(str::to_owned).into_iter();
                // Every other document is too large to be packed.
                let padding = "x".repeat(seed % 2 * 3000);
                let words =
                    words.chain(operands.split(' ').map(|word| word.replace("PADDING", &padding)));
                commands.push(words.map(String::into_bytes).collect());
            }
            _ = self.client.try_pipeline(key, &Vec::from_iter(commands.iter().map(Vec::as_slice)));
        }
    }

    /// Sends commands during a crash, a zone's loss and return, and scaling. The cluster needs 6 storage nodes.
    pub fn run_with_faults(&mut self, cluster: &mut Cluster, mut after_step: impl FnMut(usize)) {
        let (compute_node, zone) =
            (cluster.find_nodes(Role::Compute)[0], cluster.find_nodes_in_zone("c"));
        for step in 0..7 {
            std::thread::scope(|scope| {
                let cluster = &mut *cluster;
                let zone = &zone;
                scope.spawn(move || match step {
                    1 => cluster.restart(compute_node),
                    2 => cluster.kill_nodes(zone),
                    4 => zone.iter().for_each(|&index| cluster.restart(index)),
                    5 => [Role::Compute, Role::Storage]
                        .into_iter()
                        .for_each(|role| _ = cluster.add_node(role, "a")),
                    _ => {}
                });
                self.send_commands();
            });
            after_step(step);
        }
    }
}
