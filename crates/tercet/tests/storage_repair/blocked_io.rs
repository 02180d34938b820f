use std::process::{Command, Stdio};

use super::*;

/// A file lease blocks every `open` of the file until its holder exits, or for 45 s.
const LEASE_SCRIPT: &str = "
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
descriptor = os.open('../leased', os.O_CREAT | os.O_RDWR)
fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
while True:
    try:
        os.link('../leased', 'manifest.tmp')
        break
    except FileExistsError:
        pass
print(flush=True)
sys.stdin.read()
";

#[test]
fn status_reports_a_blocked_flush() {
    let (cluster, [index, ..]) = start_cluster(configure_cluster());
    let node = cluster.node(index);
    let mut command = Command::new("python3");
    command.args(["-c", LEASE_SCRIPT]).current_dir(node.data_dir.as_ref().unwrap());
    let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    write_generation(&cluster, 1);
    verify_report(&cluster, index, || assert!(holder.wait().unwrap().success()));
}

#[test]
fn status_reports_a_blocked_resize() {
    let (mut cluster, [index, ..]) = start_cluster(configure_cluster());
    let block_file = get_data_directory(&cluster, index).with_extension("blocked");
    fs::write(&block_file, "").unwrap();
    let library = std::env::current_exe().unwrap().with_file_name("libtercet_clock_shift.so");
    let prefix = [
        "env".into(),
        format!("LD_PRELOAD={}", library.display()),
        format!("TRUNCATE_BLOCK_FILE={}", block_file.display()),
    ];
    cluster.kill(index);
    // Recovery removes a run that the manifest does not list.
    fs::write(get_data_directory(&cluster, index).join("run-000000999999"), vec![1; 32 << 20])
        .unwrap();
    cluster.node_mut(index).argv.splice(..0, prefix);
    cluster.restart(index);
    verify_report(&cluster, index, || fs::remove_file(block_file).unwrap());
}

fn verify_report(cluster: &Cluster, index: NodeIndex, unblock_disk: impl FnOnce()) {
    let node = cluster.node(index);
    let is_reported = || {
        let status = cluster.run_command(&["status"]);
        status.lines().any(|line| line.contains("blocked disk I/O") && line.contains(&node.address))
    };
    wait_until("the report of the blocked operation", DEFAULT_TIMEOUT, is_reported);
    assert!(node.fetch_path("/ready").contains(" 503 "));
    wait_for_metric(cluster, index, "blocked_io", 1);
    unblock_disk();
    wait_until("the end of the report", DEFAULT_TIMEOUT, || !is_reported());
}
