//! Values and slots that exceed what one request or reply of the cluster can hold.

use tercet_testkit::{Cluster, ClusterClient, Value, expect_known_failure};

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
    let expected_error = format!(
        "key \"list\": a request of {} bytes exceeds the compute node's limit of {} bytes",
        REQUEST_LIMIT_BYTES - 3,
        REQUEST_LIMIT_BYTES / 2
    );
    assert_fails_with(smaller_cluster.build_command(&["restore", &location]), &expected_error);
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
    let output = cluster.build_command(&["import", "--verify", "--rdb", &file]).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || error.contains("cannot read key \"bitmap\""), "{error}");
    expect_known_failure(if output.status.success() { Ok(()) } else { Err(error.into()) });
}
