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
    let cases: [(&[u8], &[u8], &str); 8] = [
        (
            b"\x07\x01k\x81\x30\x16\xe5\xa2\x89\xbe\xf8\x04",
            end,
            "key \"k\" at offset 9: the module type MBbloom-- is not supported",
        ),
        (
            b"\x07\x01k\x81\x45\xe2\x52\x38\xdf\x91\x2c\x05",
            end,
            "ReJSON-RL is not supported in encoding version 5",
        ),
        (
            b"\x07\x01k\x81\x45\xe2\x52\x38\xdf\x91\x2c\x03\x05\x01{\0",
            end,
            "key \"k\" at offset 9: invalid JSON",
        ),
        (b"\xfe\x03\0\x01k\x01v", end, "key \"k\" at offset 9: it is in database 3"),
        (b"\0\x01k\x09v", b"", "key \"k\" at offset 9: RDB data is truncated"),
        (b"\0\x01k\x01v", b"\xff12345678", "at offset 23: RDB checksum"),
        (b"\x10\x01k\x03bad", end, "key \"k\" at offset 9: RDB data has an invalid listpack"),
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

const END_OF_FILE: &[u8] = b"\xff\0\0\0\0\0\0\0\0";
const EMPTY_LISTPACK: &[u8] = b"\x07\x07\0\0\0\0\0\xff";
const EMPTY_ZIPLIST: &[u8] = b"\x0b\x0b\0\0\0\x0a\0\0\0\0\0\xff";

fn write_file(cluster: &Cluster, name: &str, entries: &[&[u8]]) -> String {
    let path = cluster.directory().join(name);
    std::fs::write(&path, [b"REDIS0011", &entries.concat()[..], END_OF_FILE].concat()).unwrap();
    path.display().to_string()
}

#[test]
fn overwrite_reads_a_pipe_once() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let contents = std::fs::read(write_file(&cluster, "dump.rdb", &[b"\0\x01k\x01v"])).unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    std::io::Write::write_all(&mut writer, &contents).unwrap();
    drop(writer);
    let mut import = cluster.build_command(&["import", "--rdb", "/dev/stdin", "--overwrite"]);
    assert!(import.stdin(reader).status().unwrap().success());
    assert_eq!(call_all(&mut cluster.connect(), &["GET k"]), ["v".into()]);
}

#[test]
fn skips_the_empty_collections_and_list_nodes_that_valkey_skips() {
    let cluster = Cluster::start();
    let mut entries = Vec::new();
    for (type_bytes, value) in [
        (&[1, 2, 3, 4, 5, 14, 18][..], &b"\0"[..]),
        (&[10, 12, 13], EMPTY_ZIPLIST),
        (&[16, 17, 20], EMPTY_LISTPACK),
        (&[14], &[b"\x02", EMPTY_ZIPLIST, EMPTY_ZIPLIST].concat()),
        (&[18], &[b"\x01\x02", EMPTY_LISTPACK].concat()),
    ] {
        for &type_byte in type_bytes {
            entries.push([&[type_byte, 2, b'e', b'a' + entries.len() as u8], value].concat());
        }
    }
    // The list's first and last parts have only empty nodes.
    let empty_nodes = [b"\x02", EMPTY_LISTPACK].concat().repeat(250_000);
    let list_header = [&b"\x12\x04list\x80"[..], &500_001_u32.to_be_bytes()].concat();
    let list = [&list_header[..], &empty_nodes, b"\x01\x01x", &empty_nodes].concat();
    let (entries, strings) = (entries.concat(), b"\0\x01a\x011\0\x01s\0");
    let path = write_file(&cluster, "dump.rdb", &[&entries, &list, strings]);

    let output = cluster.run_command(&["import", "--rdb", &path]);
    assert!(output.contains("15 keys had no elements and were not written."), "{output}");
    assert!(output.contains("Imported 3 keys"), "{output}");
    let output = cluster.run_command(&["import", "--verify", "--rdb", &path]);
    assert!(output.ends_with("Compared 3 keys: 0 differences.\n"), "{output}");
    let directory = cluster.directory().display().to_string();
    let server = ReferenceServer::start("valkey-server", &["--dir", &directory]);
    let (mut client, mut reference) = (cluster.connect(), server.connect());
    assert_eq!(reference.call(["DBSIZE"]), 3.into());
    for command in [&["GET", "a"][..], &["GET", "s"], &["LRANGE", "list", "0", "-1"]] {
        assert_eq!(client.call_until_success(command), reference.call(command));
    }
}

#[test]
fn finds_damage_and_duplicate_keys_before_writing() {
    let cluster = Cluster::start();
    let create_key = |index: u32| [&b"\0\x04"[..], &index.to_be_bytes(), b"\x01v"].concat();
    let intact_keys = Vec::from_iter((0..20_000).flat_map(create_key));
    let first_path = write_file(&cluster, "first.rdb", &[&intact_keys, b"\0\x01k\x01v"]);
    let cases: [(&[u8], &str); 7] = [
        (b"\x0d\x01h\x0c\x0c\0\0\0\x0a\0\0\0\x01\0\0\xff", "invalid ziplist"),
        (b"\x0b\x01s\x09\x02\0\0\0\x01\0\0\0x", "invalid intset"),
        (b"\x03\x01z\x01\x01m\xfd", "invalid score"),
        (b"\0\x01c\xc3\x02\x09\0x", "invalid compressed string"),
        (b"\x12\x01l\x02\x01\x01x\x07\x01y", "invalid list node type"),
        (b"\0\x01k\x01w", "key \"k\" is in the input twice"),
        (b"\xf5\x13#!lua name=library\n", "cannot load function library"),
    ];
    let mut client = cluster.connect();
    for (entry, expected) in cases {
        let path = write_file(&cluster, "second.rdb", &[entry]);
        let import = cluster.build_command(&["import", "--rdb", &first_path, &path]);
        assert_fails_with(import, expected);
        assert_eq!(client.call_until_success(["GET", "k"]), Value::Null, "{expected}");
    }
    // Neither an expired nor an empty key is a second version.
    let expired_key = b"\xfc\x01\0\0\0\0\0\0\0\0\x01k\x01w";
    let path = write_file(&cluster, "second.rdb", &[expired_key, b"\x02\x01k\0"]);
    let output = cluster.run_command(&["import", "--rdb", &first_path, &path]);
    assert!(output.contains("Imported 20001 keys"), "{output}");
}

#[test]
fn finds_a_repeated_member_before_writing() {
    let cluster = Cluster::start();
    // The two copies of member 0 are 2 MB apart, and so in different parts.
    let mut large_set = [&b"\x02\x01c\x80"[..], &40_001_u32.to_be_bytes()].concat();
    large_set
        .extend((0..40_000).chain([0]).flat_map(|index| format!("\x32{index:050}").into_bytes()));
    let set = b"\x02\x01c\x02\x011\xc0\x01";
    let intset = b"\x0b\x01c\x0c\x02\0\0\0\x02\0\0\0\x07\0\x07\0";
    let sorted_set = b"\x03\x01c\x02\x01m\x011\x01m\x012";
    let hash = b"\x04\x01c\x02\x01f\x01v\x01f\x01w";
    let mut client = cluster.connect();
    for entry in [&set[..], intset, sorted_set, hash, &large_set] {
        let path = write_file(&cluster, "repeated.rdb", &[b"\0\x01k\x01v", entry]);
        let import = cluster.build_command(&["import", "--rdb", &path]);
        assert_fails_with(import, "it has a member or field twice");
        assert_eq!(client.call_until_success(["GET", "k"]), Value::Null);
    }
    // A list's elements and a hash's values can repeat, and two keys can share a member.
    let (list, hash) = (b"\x01\x01l\x02\x01f\x01f", b"\x04\x01h\x02\x01f\x01f\x01g\x01f");
    let path = write_file(&cluster, "valid.rdb", &[list, hash, b"\x02\x01s\x01\x01f"]);
    assert!(cluster.run_command(&["import", "--rdb", &path]).contains("Imported 3 keys"));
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

#[test]
fn parts_import_their_own_files_and_finish_checks_that() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    // The keys are in the slots 3300 and 15495.
    let sources = ["b", "a"].map(|key| {
        let (server, mut source) = start_source("valkey-server", &[]);
        source.call_until_success(["SET", key, "1"]);
        (save_snapshot(&server), server)
    });
    let [(low_path, _), (high_path, _)] = &sources;
    let wrong_file = cluster.build_command(&["import", "--rdb", high_path, "--slots", "0-8191"]);
    assert_fails_with(wrong_file, "its slot 15495 is not in --slots");
    cluster.run_command(&["import", "--rdb", low_path, "--slots", "0-8191"]);
    let finish = ["import", "--finish"];
    assert_fails_with(cluster.build_command(&finish), "--slots 8192-16383: no run has completed");
    cluster.run_command(&["import", "--rdb", high_path, "--slots", "8192-16383"]);
    cluster.run_command(&finish);
    assert_fails_with(cluster.build_command(&finish), "error: no run with --slots is recorded");
    let actual = call_all(&mut cluster.connect(), &["GET a", "GET b", "DBSIZE"]);
    assert_eq!(actual, ["1".into(), "1".into(), 2.into()]);
}

#[test]
fn part_that_lacks_a_file_is_not_complete() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let keys = (1000..4000).map(|index| index.to_string());
    let keys = keys.filter(|key| tercet_resp::hash_slot(key.as_bytes()) < 8192);
    let entries = String::from_iter(keys.map(|key| format!("\0\x04{key}\x01v")));
    let path = write_file(&cluster, "low.rdb", &[entries.as_bytes()]);
    let import = cluster.build_command(&["import", "--rdb", &path, "--slots", "0-16383"]);
    assert_fails_with(import, "to 16383, so a file is missing");
    assert_fails_with(cluster.build_command(&["import", "--finish"]), "no run with --slots");
    cluster.run_command(&["import", "--rdb", &path, "--slots", "0-8191", "--overwrite"]);
    let empty_path = write_file(&cluster, "empty.rdb", &[]);
    cluster.run_command(&["import", "--rdb", &empty_path, "--slots", "8192-16383"]);
    cluster.run_command(&["import", "--finish"]);
}

#[test]
fn part_that_lacks_the_file_of_a_scattered_shard_is_not_complete() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let keys = (1000..4000).map(|index| index.to_string());
    let keys = keys.filter(|key| !tercet_resp::hash_slot(key.as_bytes()).is_multiple_of(3));
    let entries = String::from_iter(keys.map(|key| format!("\0\x04{key}\x01v")));
    let path = write_file(&cluster, "two-thirds.rdb", &[entries.as_bytes()]);
    let mut import = cluster.build_command(&["import", "--rdb", &path, "--slots", "0-16383"]);
    let output = import.output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() || error.contains("a file is missing"), "{error}");
    tercet_testkit::expect_known_failure(match output.status.success() {
        true => Err("the part is complete without the keys of every third slot".to_owned()),
        false => Ok(()),
    });
}

#[test]
fn part_is_refused_if_another_has_a_different_version_of_its_library() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    // The keys are in the slots 3300, 7365 and 15495.
    let sources = [("b", 1), ("c", 1), ("a", 2)].map(|(key, version)| {
        let (server, mut source) = start_source("valkey-server", &[]);
        let library = format!(
            "#!lua name=game\nredis.register_function('version', function() return {version} end)"
        );
        source.call_until_success(["FUNCTION", "LOAD", &library]);
        source.call_until_success(["SET", key, "1"]);
        (save_snapshot(&server), server)
    });
    let [first, second, third] = sources.each_ref().map(|(path, _)| path.as_str());
    cluster.run_command(&["import", "--rdb", first, "--slots", "0-4095"]);
    cluster.run_command(&["import", "--rdb", second, "--slots", "4096-8191"]);
    let import = ["import", "--rdb", third, "--slots", "8192-16383"];
    assert_fails_with(cluster.build_command(&import), "has another version of function library");
    let mut client = cluster.connect();
    assert_eq!(call_all(&mut client, &["FCALL version 1 b", "GET a"]), [1.into(), Value::Null]);
    cluster.run_command(&[&import[..], &["--overwrite"]].concat());
    assert_eq!(call_all(&mut client, &["FCALL version 1 b", "GET a"]), [2.into(), "1".into()]);
}
