//! Values and slots that exceed what one request or reply of the cluster can hold.

use tercet_testkit::{Cluster, ClusterClient, Value};

use crate::support::*;

const REQUEST_LIMIT_BYTES: usize = 9 << 20;

fn start_cluster(request_limit_bytes: usize) -> Cluster {
    Cluster::builder()
        .compute_nodes(1)
        .env("TERCET_MAX_REQUEST_BUFFER", request_limit_bytes)
        .start()
}

fn read_values(client: &mut ClusterClient) -> Vec<Value> {
    let mut values = call_all(client, &["GET string", "JSON.GET document", "LRANGE list 0 -1"]);
    values.extend(call_all(client, &["XRANGE stream - +", "XPENDING stream group"]));
    for key in ["string", "document", "list", "stream"] {
        values.push(client.call_until_success(["PEXPIRETIME", key]));
    }
    values
}

#[test]
fn values_above_the_request_limit_are_restored_and_imported() {
    let cluster = start_cluster(REQUEST_LIMIT_BYTES);
    let [location, file] =
        ["backups", "dump.rdb"].map(|name| cluster.directory().join(name).display().to_string());
    let mut client = cluster.connect();
    call_all(&mut client, &["JSON.SET document $ []", "XGROUP CREATE stream group 0 MKSTREAM"]);
    for index in 0..10 {
        let text = index.to_string().repeat(1 << 20);
        client.call_until_success(["APPEND", "string", &text]);
        client.call_until_success(["XADD", "stream", "*", "field", &text]);
        client.call_until_success(["JSON.ARRAPPEND", "document", "$", &format!("\"{text}\"")]);
    }
    // The last one fills a request, and follows others within a part of the file.
    for length in [100_000, 500_000, REQUEST_LIMIT_BYTES - 40] {
        client.call_until_success(["RPUSH", "list", &"x".repeat(length)]);
    }
    call_all(&mut client, &["XREADGROUP GROUP group consumer COUNT 2 STREAMS stream >"]);
    for key in ["string", "document", "list", "stream"] {
        client.call_until_success(["EXPIRE", key, "9000"]);
    }
    let expected = read_values(&mut client);
    cluster.run_command(&["backup", &location]);
    cluster.run_command(&["export", "--rdb", &file, "--format", "valkey"]);
    for command in [&["restore", &location][..], &["import", "--rdb", &file]] {
        call_all(&mut client, &["FLUSHALL"]);
        cluster.run_command(command);
        assert!(read_values(&mut client) == expected, "{command:?}");
    }

    let smaller_cluster = start_cluster(REQUEST_LIMIT_BYTES / 2);
    smaller_cluster.run_command(&["restore", &location]);
    assert!(read_values(&mut smaller_cluster.connect()) == expected);
}

/// Checks that a restore and an import both rebuild the keys, and leave no other.
fn assert_copies_equal(cluster: &Cluster, reads: &[&str]) {
    let [location, file] =
        ["backups", "dump.rdb"].map(|name| cluster.directory().join(name).display().to_string());
    let mut client = cluster.connect();
    let reads = [reads, &["DBSIZE"]].concat();
    let expected = call_all(&mut client, &reads);
    cluster.run_command(&["backup", &location]);
    cluster.run_command(&["export", "--rdb", &file, "--format", "valkey"]);
    for command in [&["restore", &location][..], &["import", "--rdb", &file]] {
        call_all(&mut client, &["FLUSHALL"]);
        cluster.run_command(command);
        assert!(call_all(&mut client, &reads) == expected, "{command:?}");
        cluster.run_command(&["import", "--verify", "--rdb", &file]);
    }
}

#[test]
fn elements_above_the_request_limit_are_restored_and_imported() {
    let cluster = start_cluster(3 << 20);
    let script = r#"
        local text = string.rep('x', 4 * 2^20)
        redis.call('RPUSH', '{a}list', 'first', text, text .. 'y', 'last')
        redis.call('SADD', '{a}set', text)
        redis.call('ZADD', '{a}zset', 0.1, text)
        redis.call('HSETEX', '{a}hash', 'EX', 9000, 'FIELDS', 1, text, text)
        redis.call('XADD', '{a}stream', '*', 'a', text, 'b', text, 'c', text)
        redis.call('SET', '{a}' .. text:sub(1, 3 * 2^20 - 50), 'value', 'EX', 9000)
        redis.call('JSON.SET', '{a}document', '$', '{"' .. text .. '":{"a":"' .. text .. '"}}')
        return redis.call('EXPIRE', '{a}list', 9000)"#;
    assert_eq!(cluster.connect().call_until_success(["EVAL", script, "1", "{a}"]), 1.into());
    assert_copies_equal(
        &cluster,
        &["LRANGE {a}list 0 -1", "HGETALL {a}hash", "JSON.GET {a}document"],
    );
}

/// The log repeats the names for each member and each pending entry.
#[test]
fn small_values_with_long_names_are_restored_and_imported() {
    let cluster = Cluster::builder().compute_nodes(1).env("TERCET_TOTAL_MEMORY", "512MiB").start();
    let (mut client, stream, set) = (cluster.connect(), "x".repeat(4096), "s".repeat(4096));
    call_all(&mut client, &[&format!("XGROUP CREATE {stream} {stream} 0 MKSTREAM")]);
    let script = "for _ = 1, 500 do redis.call('XADD', KEYS[1], '*', 'f', 'v') end";
    for batch_index in 0..14 {
        assert_eq!(client.call_until_success(["EVAL", script, "1", &stream]), Value::Null);
        let read = format!("XREADGROUP GROUP {stream} {stream} STREAMS {stream} >");
        assert!(call_all(&mut client, &[&read])[0].as_array().is_some());
        let members = String::from_iter((0..1500).map(|index| format!(" {batch_index}.{index}")));
        assert_eq!(call_all(&mut client, &[&format!("SADD {set}{members}")]), [1500.into()]);
    }
    assert_copies_equal(
        &cluster,
        &[&format!("XPENDING {stream} {stream}"), &format!("SCARD {set}")],
    );
}

#[test]
fn execparts_executes_only_a_permitted_write_of_its_slot() {
    let cluster = Cluster::builder().compute_nodes(1).env("TERCET_TOTAL_MEMORY", "1GiB").start();
    let mut client = cluster.connect();
    call_all(&mut client, &["ACL SETUSER user on >password +@all ~{a}* ~other -incr"]);
    let mut connection =
        tercet_testkit::Connection::open(&cluster.get_addresses(tercet_testkit::Role::Compute)[0])
            .unwrap();
    assert!(connection.call(["AUTH", "user", "password"]).is_ok());
    assert!(
        connection
            .call(["EXECPARTS", "{a}parts", "1"])
            .as_error()
            .unwrap()
            .contains("without MULTI")
    );
    for (request, extra_length, expected_error) in [
        ("SET {a}key 1\n", 1, "do not add up"),
        ("SET {a}key 1\n", -1, "do not add up"),
        ("SET {a}key 1\n", -99, "out of range"),
        ("SET {a}key 1\n", 1 << 29, "OOM"),
        ("SET {a}key 1", 0, "not one request"),
        ("SET {a}key 1\nPING\n", 0, "not one request"),
        ("SET other 1\n", 0, "not a write"),
        ("GET {a}key\n", 0, "not a write"),
        ("FLUSHALL\n", 0, "not a write"),
        ("EXECPARTS {a}parts 0\n", 0, "not a write"),
        ("INCR {a}key\n", 0, "NOPERM"),
        ("SET x{a} 1\n", 0, "NOPERM"),
        ("SET {a}key 1\n", 0, ""),
    ] {
        call_all(&mut client, &["DEL {a}parts"]);
        client.call_until_success(["RPUSH", "{a}parts", &request[..3], &request[3..]]);
        connection.call(["MULTI"]);
        connection.call([
            "EXECPARTS",
            "{a}parts",
            &(request.len() as i64 + extra_length).to_string(),
        ]);
        let reply = connection.call(["EXEC"]);
        assert!(
            reply.as_error().unwrap_or_default().contains(expected_error),
            "{request:?}: {reply:?}"
        );
        let expected = if expected_error.is_empty() { [0, 1] } else { [2, 0] };
        assert_eq!(
            call_all(&mut client, &["LLEN {a}parts", "EXISTS {a}key"]),
            expected.map(Value::from)
        );
    }
}

#[test]
fn slot_whose_names_exceed_a_reply_is_listed() {
    let builder = Cluster::builder().compute_nodes(1).env("TERCET_TOTAL_MEMORY", "1GiB");
    let cluster = builder.env("TERCET_MAX_CLIENT_MEMORY", "16MiB").start();
    let [location, file] =
        ["backups", "dump.rdb"].map(|name| cluster.directory().join(name).display().to_string());
    let mut client = cluster.connect();
    let other_tag = tercet_resp::find_slot_tag(tercet_resp::hash_slot(b"tag")).to_string();
    call_all(&mut client, &[&format!("SET {{{other_tag}}}:old 1")]);
    cluster.run_command(&["backup", &location]);
    cluster.run_command(&["export", "--rdb", &file, "--format", "valkey"]);
    for batch_index in 0..50 {
        let format_key = |index| format!("{{tag}}:{batch_index}:{index:08000}");
        let pairs = (0..100).flat_map(|index| [format_key(index), "1".to_owned()]);
        client.call_until_success(Vec::from_iter(["MSET".to_owned()].into_iter().chain(pairs)));
    }
    let output = cluster.build_command(&["import", "--verify", "--rdb", &file]).output().unwrap();
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(summary.ends_with(": 5000 differences.\n"), "{}", output.stderr.escape_ascii());
    assert!(cluster.run_command(&["restore", &location, "--overwrite"]).contains("Kept 5000 keys"));
    cluster.run_command(&["restore", &location, "--exact", "--hash-tag", &other_tag]);
    assert_eq!(client.call_until_success(["DBSIZE"]), 5001.into());
    cluster.run_command(&["restore", &location, "--exact"]);
    assert_eq!(client.call_until_success(["DBSIZE"]), 1.into());
}

#[test]
fn verify_compares_a_value_that_exceeds_a_reply() {
    let cluster = Cluster::builder().compute_nodes(1).env("TERCET_TOTAL_MEMORY", "1GiB").start();
    let file = cluster.directory().join("dump.rdb").display().to_string();
    call_all(&mut cluster.connect(), &["SETRANGE bitmap 60000000 x"]);
    cluster.run_command(&["export", "--rdb", &file, "--format", "valkey"]);
    cluster.run_command(&["import", "--verify", "--rdb", &file]);
    call_all(&mut cluster.connect(), &["SETRANGE bitmap 1 y"]);
    assert_fails_with(cluster.build_command(&["export", "--verify", "--rdb", &file]), "differs");
}
