//! redis-py's tests and Redis's Tcl suite, each against a cluster with one compute node.
//!
//! `cargo xtask conformance` downloads the suites and runs this module in a network namespace.
//! With `CONFORMANCE_SERVER=redis-server` they run against Redis instead, to check an exclusion.
//! `CONFORMANCE_SLOW=1` adds the Tcl stress tests.

use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::Command;
use std::sync::Once;

use tercet_testkit::{
    Cluster, Connection, PortBlock, ProcessGroup, ReferenceServer, wait_for_value,
};

use crate::PROGRAM_TIMEOUT;

const REDIS_PY_MODULES: [&str; 7] =
    ["commands", "scripting", "lock", "hash", "function", "pipeline", "cluster_transaction"];
const REDIS_PY_MARKERS: &str =
    "not onlynoncluster and not redismod and not ssl and not replica and not fixed_client";
/// The timeout allows for single tests that make tens of thousands of sequential durable writes.
const TCL_OPTIONS: &str = "--host 127.0.0.1 --cluster-mode --singledb --ignore-encoding --ignore-digest --durable --no-latency --clients 1 --timeout 600";
const TCL_TAGS: &str = "-needs:repl -needs:save -needs:pfdebug";
const TCL_REPLACEMENTS: [(&str, &str); 5] = [
    // Concurrent requests of two connections have no order, so these tests must await the first.
    (
        "r lpush srclist{t} element\n        set res [$watching_client read]",
        "set res [$watching_client read]\n        r lpush srclist{t} element",
    ),
    (
        "$rd1 brpoplpush blist{t} target1{t} 0\n        $rd2",
        "$rd1 brpoplpush blist{t} target1{t} 0; wait_for_blocked_client\n        $rd2",
    ),
    // Redis 7.2 reworded its ACL errors.
    ("*NOPERM*keys*", "*NOPERM*key*"),
    ("*NOPERM*channels*", "*NOPERM*channel*"),
    ("assert_equal \"This user has no", "assert_match \"User * has no"),
];

/// Brings up the loopback interface of a new network namespace. The suites erase data and contain
/// fixed ports such as 6379, so they must not run where a developer's own server could listen.
fn enable_private_loopback() {
    let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
    // SAFETY: `ifreq` is plain data, and both requests use only its name and flags.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as libc::c_char));
        assert_eq!(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFFLAGS, &mut request), 0);
        let is_down = request.ifr_ifru.ifru_flags & libc::IFF_UP as i16 == 0;
        assert!(is_down, "not in a new network namespace: run `cargo xtask conformance`");
        request.ifr_ifru.ifru_flags |= libc::IFF_UP as i16;
        assert_eq!(libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS, &request), 0);
    }
}

/// Calls `run_suite` with the port of a new server.
pub fn with_server(run_suite: impl FnOnce(u16)) {
    static LOOPBACK: Once = Once::new();
    LOOPBACK.call_once(enable_private_loopback);
    match std::env::var("CONFORMANCE_SERVER") {
        Ok(program) => run_suite(ReferenceServer::start_in_cluster_mode(&program, &[]).port()),
        Err(_) => {
            let cluster = Cluster::builder().compute_nodes(1).threads(1).start();
            // Ten tests expect a long script to make the whole server reply BUSY.
            cluster.connect().call_until_success(["CONFIG", "SET", "busy-reply-scope", "node"]);
            run_suite(cluster.port());
        }
    }
}

/// Returns the test names in an exclusion list, whose comments give the reasons.
pub fn parse_exclusions(list: &str) -> impl Iterator<Item = &str> {
    list.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}

pub fn get_suite_directory(variable: &str) -> String {
    std::env::var(variable).unwrap_or_else(|_| panic!("{variable} is not set"))
}

/// Returns whether `command` succeeded, and its output.
pub fn run_suite(processes: &mut ProcessGroup, command: &mut Command) -> (bool, String) {
    let pid = processes.spawn(command.env("TERM", "dumb"), "suite");
    let status =
        wait_for_value("the suite exits", 3 * PROGRAM_TIMEOUT, || processes.get_exit_status(pid));
    (status.success(), processes.read_log("suite"))
}

pub fn copy_directory(source: &str, destination: &Path) {
    assert!(Command::new("cp").args(["-r", source]).arg(destination).status().unwrap().success());
}

pub fn build_redis_py_command(port: u16, protocol: &str) -> Command {
    let url = &format!("redis://127.0.0.1:{port}/0");
    // Tercet lists a replica endpoint, and the reference server has none.
    let mut connection = Connection::open(&format!("127.0.0.1:{port}")).unwrap();
    let endpoint_count = connection.call(["CLUSTER", "NODES"]).as_str().unwrap().lines().count();
    let mut command = Command::new("python");
    command.args(["-m", "pytest", "-q", "--tb=short", "--disable-warnings", "--timeout=60"]);
    command.args(["--redis-url", url, "--redis-mod-url", url, "--protocol", protocol]);
    command.arg(format!("--redis-cluster-nodes={endpoint_count}"));
    command
}

fn check_redis_py(protocol: &str) {
    with_server(|port| {
        let mut command = build_redis_py_command(port, protocol);
        command.current_dir(get_suite_directory("REDIS_PY_SOURCE")).args(["-m", REDIS_PY_MARKERS]);
        command.args(REDIS_PY_MODULES.map(|module| format!("tests/test_{module}.py")));
        for name in parse_exclusions(include_str!("../../conformance/redis-py-exclusions.txt")) {
            command.args(["--deselect", &format!("tests/{name}")]);
        }
        let (is_success, output) = run_suite(&mut ProcessGroup::create(), &mut command);
        assert!(is_success, "{output}");
        println!("redis-py with RESP{protocol}: {}", output.lines().last().unwrap());
    });
}

fn adapt_tcl_unit(path: &Path) {
    let source = std::fs::read_to_string(path).unwrap();
    // Some units refuse an external server only because they need a new one, which they get here.
    let (head, rest) = source.split_once("start_server").unwrap();
    let (options, rest) = rest.split_once('\n').unwrap();
    let mut source =
        format!("{head}start_server{}\n{rest}", options.replace("external:skip", "new"));
    for (old, new) in TCL_REPLACEMENTS {
        source = source.replace(old, new);
    }
    std::fs::write(path, source).unwrap();
}

fn check_tcl_unit(unit: &str) {
    with_server(|port| {
        // The harness deletes and creates files in its own directory, so each run has a copy.
        let mut processes = ProcessGroup::create();
        let tests_directory = get_suite_directory("REDIS_SOURCE") + "/tests";
        copy_directory(&tests_directory, processes.directory());
        adapt_tcl_unit(&processes.directory().join(format!("tests/unit/{unit}.tcl")));
        let mut tags = TCL_TAGS.to_owned();
        // Every test of `type/list-2` is a stress test.
        if unit != "type/list-2" && std::env::var("CONFORMANCE_SLOW").is_err() {
            tags += " -slow";
        }
        // These need only DEBUG SLEEP.
        if !matches!(unit, "info" | "latency-monitor" | "slowlog") {
            tags += " -needs:debug";
        }
        // It listens on one of the 32 ports below --baseport.
        let mut harness_ports = PortBlock::reserve(32);
        let base_port = harness_ports.allocate(32) + 32;

        let mut command = Command::new("tclsh");
        command
            .current_dir(processes.directory())
            .arg("tests/test_helper.tcl")
            .args(TCL_OPTIONS.split(' '));
        command.args(["--port", &port.to_string(), "--baseport", &base_port.to_string()]);
        command.args(["--tags", &tags, "--single", &format!("unit/{unit}")]);
        for name in parse_exclusions(include_str!("../../conformance/tcl-exclusions.txt")) {
            command.args(["--skiptest", name]);
        }
        let (is_success, output) = run_suite(&mut processes, &mut command);
        drop(processes);
        let (passed, other_lines): (Vec<_>, Vec<_>) =
            output.lines().partition(|line| line.starts_with("[ok]"));
        let excluded_count = other_lines.iter().filter(|line| line.starts_with("[skip]")).count();
        println!("Tcl unit {unit}: {} passed, {excluded_count} excluded", passed.len());
        assert!(is_success && !passed.is_empty(), "{}", other_lines.join("\n"));
    });
}

macro_rules! define_tests {
    ($check:ident: $($name:ident = $argument:literal,)*) => {$(
        #[test]
        #[ignore = "run `cargo xtask conformance`"]
        fn $name() {
            $check($argument);
        }
    )*};
}

define_tests! { check_redis_py:
    redis_py_resp2 = "2",
    redis_py_resp3 = "3",
}

define_tests! { check_tcl_unit:
    tcl_string = "type/string",
    tcl_incr = "type/incr",
    tcl_hash = "type/hash",
    tcl_list = "type/list",
    tcl_list_2 = "type/list-2",
    tcl_list_3 = "type/list-3",
    tcl_set = "type/set",
    tcl_zset = "type/zset",
    tcl_stream = "type/stream",
    tcl_stream_groups = "type/stream-cgroups",
    tcl_acl = "acl",
    tcl_acl_selectors = "acl-v2",
    tcl_auth = "auth",
    tcl_bitfield = "bitfield",
    tcl_bitops = "bitops",
    tcl_dump = "dump",
    tcl_expire = "expire",
    tcl_functions = "functions",
    tcl_geo = "geo",
    tcl_hyperloglog = "hyperloglog",
    tcl_info = "info",
    tcl_info_sections = "info-command",
    tcl_introspection = "introspection",
    tcl_introspection_2 = "introspection-2",
    tcl_keyspace = "keyspace",
    tcl_latency = "latency-monitor",
    tcl_multi = "multi",
    tcl_other = "other",
    tcl_pause = "pause",
    tcl_protocol = "protocol",
    tcl_pubsub = "pubsub",
    tcl_pubsub_shard = "pubsubshard",
    tcl_quit = "quit",
    tcl_scan = "scan",
    tcl_scripting = "scripting",
    tcl_slowlog = "slowlog",
    tcl_sort = "sort",
    tcl_tracking = "tracking",
}
