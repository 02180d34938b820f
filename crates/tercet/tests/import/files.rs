use std::path::Path;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, ReferenceServer, Value, wait_until};

use crate::data_set::{assert_fails_with, call_all, read_all_types, write_all_types};
use crate::support::{save_snapshot, start_source};

#[test]
fn imports_every_type_and_verify_finds_each_kind_of_difference() {
    let cluster = Cluster::start();
    let (server, mut source) = start_source("valkey-server", &[]);
    write_all_types(&mut source);
    let path = save_snapshot(&server);
    let import = ["import", "--rdb", &path, "--queue-size", "100KB"];
    assert!(cluster.run_command(&import).contains("Imported 311 keys and 1 function libraries"));
    let mut client = cluster.connect();
    assert!(read_all_types(&mut client) == read_all_types(&mut source));
    let verify = ["import", "--verify", "--rdb", &path];
    assert!(cluster.run_command(&verify).ends_with("Compared 311 keys: 0 differences.\n"));
    assert_fails_with(cluster.build_command(&import), "the cluster has 311 keys");

    let changes = [
        ("DEL key:1", "\"key:1\" is missing from the target"),
        ("SET extra 1", "\"extra\" is only in the target"),
        ("PERSIST session", "\"session\" has a different TTL"),
        ("ZINCRBY large:ZADD 1 element:7", "\"large:ZADD\" has a different value"),
        ("LMOVE small:RPUSH small:RPUSH LEFT RIGHT", "\"small:RPUSH\" has a different value"),
        ("HPERSIST small:HSET FIELDS 1 0", "\"small:HSET\" has a different value"),
        ("XACK stream group 1-1", "\"stream\" has a different value"),
        ("FUNCTION FLUSH", "name=library\" is missing"),
    ];
    call_all(&mut client, &changes.map(|(command, _)| command));
    wait_until("every node has flushed its functions", DEFAULT_TIMEOUT, || {
        let output = cluster.build_command(&verify).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(changes[..7].iter().all(|(_, expected)| text.contains(expected)), "{text}");
        text.contains(changes[7].1) && text.ends_with(": 8 differences.\n")
    });
    cluster.run_command(&["import", "--overwrite", "--rdb", &path, &path]);
    assert!(read_all_types(&mut client) == read_all_types(&mut source));
}

#[test]
fn imports_the_files_of_each_server_version() {
    let cluster = Cluster::start();
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../tercet-rdb/tests/codec/fixtures");
    let redis_names = ["redis-6.2", "redis-7.2", "redis-8.8", "redis-8.12"];
    let valkey_names = ["valkey-9.1", "valkey-9.2", "valkey-9.2-lz4"];
    for name in [&redis_names[..], &valkey_names].concat() {
        let path = format!("{}/{name}.rdb", fixtures.display());
        cluster.run_command(&["import", "--overwrite", "--rdb", &path]);
        let output = cluster.run_command(&["import", "--verify", "--rdb", &path]);
        assert!(output.ends_with("Compared 11 keys: 0 differences.\n"), "{name}: {output}");
    }
}

#[test]
fn errors_name_the_key_or_offset() {
    let cluster = Cluster::start();
    let path = cluster.directory().join("input.rdb").display().to_string();
    let end = b"\xff\0\0\0\0\0\0\0\0";
    let cases: [(&[u8], &[u8], &str); 6] = [
        (b"\x07\x04json", end, "key \"json\" at offset 9: RDB type 7 is not supported"),
        (b"\xfe\x03\0\x01k\x01v", end, "key \"k\" at offset 9: it is in database 3"),
        (b"\0\x01k\x09v", b"", "key \"k\" at offset 9: RDB data is truncated"),
        (b"\0\x01k\x01v", b"\xff12345678", "at offset 23: RDB checksum"),
        (b"\x10\x01k\x03bad", end, "key \"k\": ERR Bad data format"),
        (b"\0\x01k\x01v\0\x01k\x01w", end, "key \"k\" is in the input twice"),
    ];
    let mut client = cluster.connect();
    for (entries, trailer, expected) in cases {
        std::fs::write(&path, [b"REDIS0011", entries, trailer].concat()).unwrap();
        assert_fails_with(cluster.build_command(&["import", "--rdb", &path]), expected);
        client.call_until_success(["DEL", "k"]);
    }
    std::fs::write(&path, [&b"REDIS0014\0\x01k\x01v\x1c\x01a"[..], end].concat()).unwrap();
    let import = cluster.build_command(&["import", "--rdb", &path]);
    assert_fails_with(import, "nothing was written");
    assert_eq!(client.call_until_success(["GET", "k"]), Value::Null);
    client.call_until_success(["SET", "k", "intact"]);
    std::fs::write(&path, b"REDIS0011\0\x01k\x01v\xff12345678").unwrap();
    let overwrite = cluster.build_command(&["import", "--overwrite", "--rdb", &path]);
    assert_fails_with(overwrite, "nothing was written");
    assert_eq!(client.call_until_success(["GET", "k"]), "intact".into());
}

#[test]
fn failover_in_the_middle_of_a_list_neither_loses_nor_repeats_elements() {
    let cluster = Cluster::start();
    let server = ReferenceServer::start("valkey-server", &[]);
    let script = "for index = 1, 1000000 do redis.call('RPUSH', 'list', redis.sha1hex(index)) end";
    let mut connection = server.connect();
    connection.set_timeout(DEFAULT_TIMEOUT);
    connection.call(["EVAL", script, "0"]);
    let path = save_snapshot(&server);
    let (mut client, owner) = (cluster.connect(), cluster.find_owner("list"));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run_command(&["import", "--rdb", &path]));
        wait_until("the list exists", DEFAULT_TIMEOUT, || {
            client.call_until_success(["LLEN", "list"]) != Value::Integer(0)
        });
        cluster.kill(owner);
    });
    assert_eq!(client.call_until_success(["LLEN", "list"]), 1_000_000.into());
    cluster.run_command(&["import", "--verify", "--rdb", &path]);
}
