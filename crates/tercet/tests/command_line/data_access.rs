//! Stored data is not exposed to other users through file modes or core dumps.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};

/// Wraps `command` so that it inherits no umask and the highest permitted core size limit.
fn remove_restrictions(command: &Command, working_directory: &Path) -> Command {
    let mut wrapper = Command::new("sh");
    wrapper.args(["-c", r#"umask 0 && ulimit -c "$(ulimit -H -c)" && exec "$@""#, "sh"]);
    wrapper.arg(command.get_program()).args(command.get_args()).current_dir(working_directory);
    wrapper.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapper
}

fn list_descendants(directory: &Path) -> Vec<PathBuf> {
    let children = std::fs::read_dir(directory).into_iter().flatten().flatten();
    children
        .flat_map(|child| [list_descendants(&child.path()), vec![child.path()]].concat())
        .collect()
}

#[test]
fn files_are_private_in_existing_directories() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    cluster.connect().call_until_success(["SET", "key", "value"]);
    let backups = tempfile::tempdir().unwrap();
    let backup = cluster.build_command(&["backup", backups.path().to_str().unwrap()]);
    assert!(remove_restrictions(&backup, backups.path()).output().unwrap().status.success());

    let data_directories = cluster.nodes().iter().filter_map(|node| node.data_dir.as_deref());
    for directory in data_directories.chain([backups.path()]) {
        let paths = list_descendants(directory);
        assert!(!paths.is_empty(), "{directory:?} is empty");
        // A storage node may have removed a temporary file meanwhile.
        for (metadata, path) in paths.iter().filter_map(|path| Some((path.metadata().ok()?, path)))
        {
            assert_eq!(metadata.permissions().mode() & 0o077, 0, "{path:?}");
        }
    }
}

#[test]
fn no_role_or_tool_dumps_core() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let directory = cluster.directory().to_owned();
    let mut commands = vec![cluster.build_command(&["backup", "backups", "--continuous"])];
    for role in [Role::Compute, Role::Storage, Role::Controller] {
        let index = cluster.find_nodes(role)[0];
        cluster.kill(index);
        let mut command = Command::new(&cluster.node(index).argv[0]);
        // A follower controller logs nothing at the default level.
        let arguments = cluster.node(index).argv[1..].iter();
        command.args(arguments.map(|argument| if argument == "info" { "debug" } else { argument }));
        commands.push(command);
    }
    let processes = cluster.processes_mut();
    for (index, command) in commands.iter().enumerate() {
        let log_name = format!("aborted-{index}");
        let pid = processes.spawn(&mut remove_restrictions(command, &directory), &log_name);
        wait_until("the first output", DEFAULT_TIMEOUT, || {
            !processes.read_log(&log_name).is_empty()
        });
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::ABORT).unwrap();
        let status = wait_for_value("the exit", DEFAULT_TIMEOUT, || processes.get_exit_status(pid));
        assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()), "{command:?}");
        assert!(!status.core_dumped(), "{command:?}");
    }
}
