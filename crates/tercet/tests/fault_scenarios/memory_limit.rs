//! With default flags, the kernel does not kill a compute node at the limit of its memory cgroup.

use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tercet_resp::encode_request;
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

const LIMIT_BYTES: usize = 1 << 30;
const LOAD_DURATION: Duration = Duration::from_secs(20);
const FIELDS_PER_SCRIPT: usize = 2000;

/// A child of this process's memory cgroup, whose limits therefore still apply.
struct MemoryCgroup {
    directory: PathBuf,
    peak_file: &'static str,
}

impl MemoryCgroup {
    fn create(limit_bytes: usize, port: u16) -> Self {
        let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap();
        let find_group = |prefix| groups.lines().find_map(|line| Some(line.split_once(prefix)?.1));
        let (root, group, limit_file, peak_file) = match find_group(":memory:/") {
            Some(group) => ("memory", group, "memory.limit_in_bytes", "memory.max_usage_in_bytes"),
            None => ("", find_group("0::/").unwrap(), "memory.max", "memory.peak"),
        };
        let name = format!("tercet-test-{port}");
        let directory = Path::new("/sys/fs/cgroup").join(root).join(group).join(name);
        std::fs::create_dir(&directory).unwrap();
        let cgroup = Self { directory, peak_file };
        std::fs::write(cgroup.directory.join(limit_file), limit_bytes.to_string())
            .expect("the memory controller must be enabled for the children of the test's cgroup");
        cgroup
    }

    /// Returns the prefix of a command line that runs the rest in this cgroup.
    fn build_prefix(&self) -> [String; 4] {
        let path = self.directory.join("cgroup.procs").display().to_string();
        ["sh".into(), "-c".into(), r#"echo $$ > "$0" && exec "$@""#.into(), path]
    }

    fn read_peak_bytes(&self) -> usize {
        let text = std::fs::read_to_string(self.directory.join(self.peak_file)).unwrap();
        text.trim().parse().unwrap()
    }
}

impl Drop for MemoryCgroup {
    /// The node's `memory-holder` exits shortly after the node.
    fn drop(&mut self) {
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        while std::fs::remove_dir(&self.directory).is_err() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Clients that repeat a request. `build_request` gets a number that changes with each success.
struct ClientGroup<'a> {
    name: &'static str,
    client_count: usize,
    max_success_count: usize,
    build_request: &'a (dyn Fn(usize) -> Vec<u8> + Sync),
}

impl ClientGroup<'_> {
    /// Returns the number of requests that succeeded.
    fn run_client(&self, address: &str, index: usize, is_stopped: &AtomicBool) -> usize {
        let (mut connection, mut success_count) = (None, 0);
        while success_count < self.max_success_count && !is_stopped.load(Relaxed) {
            let request = (self.build_request)(success_count * self.client_count + index);
            let mut call = || {
                let mut stream = connection.take().or_else(|| Connection::open(address).ok())?;
                stream.set_timeout(2 * DEFAULT_TIMEOUT);
                stream.send_raw(&request).ok()?;
                let is_error = stream.receive_raw().ok()?.starts_with(b"-");
                connection = Some(stream);
                (!is_error).then_some(())
            };
            match call() {
                Some(()) => success_count += 1,
                None => std::thread::sleep(Duration::from_millis(200)),
            }
        }
        success_count
    }
}

fn build_request(arguments: &[&[u8]]) -> Vec<u8> {
    let mut request = Vec::new();
    encode_request(&mut request, arguments);
    request
}

fn build_script(script: &str, key: &str) -> Vec<u8> {
    build_request(&[b"EVAL", script.as_bytes(), b"1", key.as_bytes()])
}

#[test]
#[ignore = "requires root"]
fn node_in_a_memory_cgroup_survives_large_replies_and_stalled_connections() {
    let hashes = HashWorkload { key_count: 16, field_count: 20_000, command: "HGETALL" };
    run_in_cgroup(hashes, 800, 360, 1);
}

/// Each hash takes over half of `--max-memory`, and all are in constant use.
#[test]
#[ignore = "requires root"]
fn node_in_a_memory_cgroup_survives_loads_of_large_keys() {
    run_in_cgroup(HashWorkload { key_count: 4, field_count: 160_000, command: "HLEN" }, 100, 0, 1);
}

/// The node's memory is full of followed keys, which eviction cannot free, until it claims them.
#[test]
#[ignore = "requires root"]
fn node_in_a_memory_cgroup_survives_a_takeover_beside_large_commands() {
    let hashes = HashWorkload { key_count: 8, field_count: 20_000, command: "HGETALL" };
    run_in_cgroup(hashes, 1200, 100, 2);
}

/// Hashes with fields of 1 kB, which are read with `command`.
struct HashWorkload {
    key_count: usize,
    field_count: usize,
    command: &'static str,
}

/// Writes large values and runs large scripts while `hashes` and strings of 500 kB are read.
/// The other nodes are killed after half of that time.
fn run_in_cgroup(
    hashes: HashWorkload,
    string_count: usize,
    stalled_connection_count: usize,
    node_count: u16,
) {
    // It is declared first, so that it is dropped after the cluster's processes have ended.
    let cgroup;
    let mut cluster = Cluster::builder().compute_nodes(node_count).threads(4).start();
    cgroup = MemoryCgroup::create(LIMIT_BYTES, cluster.port());
    let mut other_nodes = cluster.find_nodes(Role::Compute);
    let node = other_nodes.remove(0);
    cluster.node_mut(node).argv.splice(..0, cgroup.build_prefix());
    cluster.restart(node);
    let (address, mut client) = (cluster.node(node).address.clone(), cluster.connect());
    let fill_hash = format!(
        "for n = 1, {FIELDS_PER_SCRIPT} do redis.call('HSET', KEYS[1], ARGV[1] .. ':' .. n, ('x'):rep(1000)) end"
    );
    let scripts_per_key = hashes.field_count / FIELDS_PER_SCRIPT;
    for index in 0..hashes.key_count * scripts_per_key {
        let [key, prefix] = [format!("hash{}", index / scripts_per_key), index.to_string()];
        client.call_until_success(["EVAL", &fill_hash, "1", &key, &prefix]);
    }
    for index in 0..string_count {
        client.call_until_success(["SET", &format!("string{index}"), &"x".repeat(500_000)]);
    }
    client.call_until_success(["SET", "reply", &"x".repeat(2 << 20)]);

    let mut other_keys = Vec::from_iter((0..string_count).map(|index| format!("string{index}")));
    other_keys.retain(|key| !other_nodes.is_empty() && cluster.find_owner(key) != node);
    wait_until("the node to follow 200 MB", 2 * DEFAULT_TIMEOUT, || {
        other_keys.iter().for_each(|key| _ = client.call_until_success(["STRLEN", key]));
        other_keys.is_empty()
            || cluster.node(node).read_metric("tercet_compute_followed_bytes") > 200_000_000
    });

    let value = vec![1; 300_000_000];
    let build_set = |prefix: &'static str, length: usize| {
        let value = &value[..length];
        move |index: usize| build_request(&[b"SET", format!("{prefix}{index}").as_bytes(), value])
    };
    let build_heap_script = |megabytes: usize| {
        let script = format!(
            "local parts = {{}} for n = 1, {megabytes} do parts[n] = n .. ('x'):rep(1e6) end return parts"
        );
        move |index: usize| build_script(&script, &format!("script{}", index % 64))
    };
    let build_read = |command: &'static str, prefix: &'static str, key_count: usize| {
        move |index: usize| {
            build_request(&[
                command.as_bytes(),
                format!("{prefix}{}", index % key_count).as_bytes(),
            ])
        }
    };
    let group = |name, client_count, max_success_count, build_request| ClientGroup {
        name,
        client_count,
        max_success_count,
        build_request,
    };
    let (small_set, large_set) = (build_set("small", 120_000), build_set("large", 24_000_000));
    let (small_script, large_script) = (build_heap_script(2), build_heap_script(8));
    let (fetch, load) = (
        build_read("GET", "string", string_count),
        build_read(hashes.command, "hash", hashes.key_count),
    );
    let (oversized_set, oversized_script) =
        (build_set("huge", value.len()), build_heap_script(120));
    let permitted_groups = [
        group("writers of 120 kB", 300, 8, &small_set),
        group("writers of 24 MB", 4, 3, &large_set),
        group("scripts of 2 MB", 40, usize::MAX, &small_script),
        group("scripts of 8 MB", 8, usize::MAX, &large_script),
        group("readers of evicted strings", 16, usize::MAX, &fetch),
        group("readers of evicted hashes", hashes.key_count, usize::MAX, &load),
    ];
    let oversized_groups = [
        group("a writer of 300 MB", 1, 1, &oversized_set),
        group("a script of 120 MB", 1, usize::MAX, &oversized_script),
    ];

    // Half of these connections do not read their replies, and the others do not end their request.
    let requests = [build_request(&[b"GET", b"reply"]).repeat(20), large_set(0)[..30_000].to_vec()];
    let open_stalled_connection = |index: usize| {
        let mut stream = TcpStream::connect(&address).ok()?;
        stream.write_all(&requests[index % 2]).ok().map(|()| stream)
    };
    let _stalled_connections =
        Vec::from_iter((0..stalled_connection_count).filter_map(open_stalled_connection));
    let (is_stopped, address) = (&AtomicBool::new(false), &address);
    let success_counts: Vec<usize> = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(permitted_groups.iter().chain(&oversized_groups).map(|group| {
                let spawn =
                    |index| scope.spawn(move || group.run_client(address, index, is_stopped));
                Vec::from_iter((0..group.client_count).map(spawn))
            }));
        std::thread::sleep(LOAD_DURATION / 2);
        cluster.kill_nodes(&other_nodes);
        std::thread::sleep(LOAD_DURATION / 2);
        is_stopped.store(true, Relaxed);
        let join = |thread: std::thread::ScopedJoinHandle<usize>| thread.join().unwrap();
        threads.into_iter().map(|threads| threads.into_iter().map(join).sum()).collect()
    });

    println!("the peak usage is {} of {} MiB", cgroup.read_peak_bytes() >> 20, LIMIT_BYTES >> 20);
    assert!(cluster.node(node).is_running(), "the kernel killed the node");
    for (group, success_count) in permitted_groups.iter().zip(success_counts) {
        println!("{}: {success_count} requests succeeded", group.name);
        assert!(success_count > 0, "all {} failed", group.name);
    }
    let length = client.call_until_success(["HLEN", "hash0"]);
    assert_eq!(length.as_integer(), Some(hashes.field_count as i64));
}
