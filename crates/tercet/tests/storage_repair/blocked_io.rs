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

    let is_reported = || {
        let status = cluster.run_command(&["status"]);
        status.lines().any(|line| line.contains("blocked disk I/O") && line.contains(&node.address))
    };
    wait_until("the report of the blocked flush", DEFAULT_TIMEOUT, is_reported);
    assert!(node.fetch_path("/ready").contains(" 503 "));
    wait_for_metric(&cluster, index, "blocked_io", 1);
    assert!(holder.wait().unwrap().success());
    wait_until("the end of the report", DEFAULT_TIMEOUT, || !is_reported());
}
