//! Input whose plain replay gives other keys than the source has.

use tercet_testkit::{Cluster, ShiftedClock, Value};

use crate::data_set::{assert_fails_with, call_all};
use crate::standalone_source::{call_commands, start_server};
use crate::support::{Migration, save_snapshot, start_both_sides, wait_for_reply};

#[test]
fn commands_after_a_skipped_expired_field_neither_fail_nor_differ() {
    let (mut cluster, _, server, mut source) = start_both_sides(&["--enable-debug-command", "yes"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(
        &mut source,
        &[
            "DEBUG SET-ACTIVE-EXPIRE 0",
            "HSET {a}hash old text live 1",
            "EXPIRE {a}hash 9000",
            "HPEXPIRE {a}hash 50 FIELDS 1 old",
        ],
    );
    wait_for_reply(&mut source, "HGET {a}hash old", Value::Null);
    call_all(
        &mut source,
        &[
            "COPY {a}hash {a}copy",
            "HINCRBY {a}copy old 1",
            "HGETDEL {a}hash FIELDS 2 old live",
            "HSET {a}hash new 1",
        ],
    );
    importer.cut_over();
    cluster.run_command(&["import", "--verify", "--source", &server.address()]);
}

/// Returns the imported TTL of a hash whose only field, `old`, has expired before `commands`.
fn import_hash_ttl(commands: &[&str]) -> i64 {
    let (mut cluster, _, server, mut source) = start_both_sides(&["--enable-debug-command", "yes"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut source, &["DEBUG SET-ACTIVE-EXPIRE 0", "HSET hash old 1", "EXPIRE hash 9000"]);
    call_all(&mut source, &["HPEXPIRE hash 50 FIELDS 1 old"]);
    wait_for_reply(&mut source, "HGET hash old", Value::Null);
    call_all(&mut source, commands);
    importer.cut_over();
    assert!(source.call_until_success(["TTL", "hash"]).as_integer().unwrap() > 0);
    cluster.connect().call_until_success(["TTL", "hash"]).as_integer().unwrap()
}

#[test]
fn key_keeps_its_ttl_when_its_only_field_expires_and_is_overwritten() {
    assert!(import_hash_ttl(&["HSETEX hash KEEPTTL FIELDS 1 old 2"]) > 0);
}

#[test]
fn key_keeps_its_ttl_when_hdel_skips_its_last_field() {
    let ttl = import_hash_ttl(&["HSET hash live 1", "HDEL hash old live", "HSET hash new 1"]);
    assert!(ttl > 0, "TTL {ttl}");
}

#[test]
fn hash_of_the_snapshot_is_renamed_after_hdel_skips_its_last_field() {
    let (mut cluster, mut client, server, mut source) =
        start_both_sides(&["--enable-debug-command", "yes"]);
    call_all(&mut source, &["DEBUG SET-ACTIVE-EXPIRE 0", "HSET {a}hash old 1 live 1"]);
    call_all(&mut source, &["EXPIRE {a}hash 9000", "HPEXPIRE {a}hash 50 FIELDS 1 old"]);
    wait_for_reply(&mut source, "HGET {a}hash old", Value::Null);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut source, &["HDEL {a}hash old live", "RENAME {a}hash {a}new", "HSET {a}new x 1"]);
    importer.cut_over();
    assert!(client.call_until_success(["TTL", "{a}new"]).as_integer() > Some(0));
}

#[test]
fn cut_over_rewrites_only_the_uncertain_hashes_that_differ() {
    let (mut cluster, mut client, server, mut source) =
        start_both_sides(&["--enable-debug-command", "yes"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut source, &["DEBUG SET-ACTIVE-EXPIRE 0", "HSET different old 1 live 1"]);
    call_all(&mut source, &["HSET equal old 1 live 1", "HPEXPIRE different 50 FIELDS 1 old"]);
    wait_for_reply(&mut source, "HGET different old", Value::Null);
    let commands =
        ["equal", "different"].map(|key| format!("HEXPIRE {key} 9000 FIELDS 2 old live"));
    call_all(&mut source, &[&commands[0], &commands[1]]);
    assert!(importer.cut_over().contains("Copying 2 keys again"));
    let reads =
        ["HPEXPIRETIME equal FIELDS 2 old live", "HPEXPIRETIME different FIELDS 2 old live"];
    assert_eq!(call_all(&mut client, &reads), call_all(&mut source, &reads));
    let statistics = client.call_until_success(["INFO", "commandstats"]);
    assert!(statistics.as_str().unwrap().contains("cmdstat_restore:calls=1,"), "{statistics:?}");
}

#[test]
fn commands_that_together_exceed_the_record_limit_are_imported() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    call_all(&mut source, &["SETRANGE {a}bitmap 8000000 x"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    // The effects of one script arrive together.
    let script = "for _ = 1, 150 do redis.call('COPY', KEYS[1], '{a}copy', 'REPLACE') redis.call('INCR', '{a}count') end";
    source.call_until_success(["EVAL", script, "1", "{a}bitmap"]);
    importer.cut_over();
    assert_eq!(client.call_until_success(["GET", "{a}count"]), "150".into());
}

#[test]
fn cut_over_copies_results_of_ties_and_expired_fields() {
    let (mut cluster, mut client, server, mut source) =
        start_both_sides(&["--enable-debug-command", "yes"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    for index in 0..100 {
        call_all(
            &mut source,
            &[
                &format!("GEOADD {{a}}places 10.00{} 50 {index}", index % 4),
                &format!("RPUSH {{a}}players {index}"),
                &format!("SET {{a}}league{index} {}", index % 5),
            ],
        );
    }
    call_all(
        &mut source,
        &[
            "GEOSEARCHSTORE {a}near {a}places FROMLONLAT 10.4 50.3 BYRADIUS 80 km ASC COUNT 7",
            "SORT {a}players BY {a}league* ALPHA LIMIT 0 10 STORE {a}sorted",
            "RENAME {a}sorted {a}first",
            "ZADD {a}names 0 c0 1 z1 2 d2 3 z3 4 e4 5 z5 6 f6 7 z7 8 g8 9 z9",
            "ZRANGESTORE {a}range {a}names [b [h BYLEX",
            "ZREMRANGEBYLEX {a}names [b [h",
            "DEBUG SET-ACTIVE-EXPIRE 0",
            "HSET {a}hash old 1 live 1",
            "HPEXPIRE {a}hash 50 FIELDS 1 old",
        ],
    );
    wait_for_reply(&mut source, "HGET {a}hash old", Value::Null);
    call_all(
        &mut source,
        &["COPY {a}hash {a}copy", "HSETNX {a}copy old 2", "HEXPIRE {a}hash 9000 FIELDS 2 old live"],
    );
    importer.cut_over();
    let reads = [
        "ZRANGE {a}near 0 -1",
        "LRANGE {a}first 0 -1",
        "ZRANGE {a}range 0 -1",
        "ZRANGE {a}names 0 -1",
        "HMGET {a}hash old live",
        "HGET {a}copy old",
    ];
    assert_eq!(call_all(&mut client, &reads), call_all(&mut source, &reads));
}

#[test]
fn transaction_is_repeated_while_the_node_lacks_memory() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(&mut client, &["CONFIG SET maxmemory 1"]);
    call_all(&mut source, &["INCRBY gold 100"]);
    tercet_testkit::wait_until("an OOM error", tercet_testkit::DEFAULT_TIMEOUT, || {
        call_all(&mut client, &["INFO errorstats"])[0].as_str().unwrap().contains("OOM")
    });
    call_all(&mut client, &["CONFIG SET maxmemory 0"]);
    importer.cut_over();
    assert_eq!(call_all(&mut client, &["GET gold"]), ["100".into()]);
}

#[test]
fn sort_does_not_store_a_field_that_has_expired_on_the_source() {
    let (mut cluster, mut client, server, mut source) =
        start_both_sides(&["--enable-debug-command", "yes"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_all(
        &mut source,
        &["DEBUG SET-ACTIVE-EXPIRE 0", "RPUSH {a}ids 1", "HSET {a}1 old 5 live 1"],
    );
    call_all(&mut source, &["HPEXPIRE {a}1 50 FIELDS 1 old"]);
    wait_for_reply(&mut source, "HGET {a}1 old", Value::Null);
    call_all(&mut source, &["SORT {a}ids GET {a}*->old STORE {a}result"]);
    importer.cut_over();
    assert_eq!(call_all(&mut client, &["LINDEX {a}result 0"]), ["".into()]);
}

#[test]
fn cut_over_copies_the_keys_of_a_refused_command_and_their_copies() {
    let (mut cluster, mut client, server, mut source) = start_both_sides(&[]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    // The effects of one script are queued before the first one fails.
    let script = "
        redis.call('BITFIELD', '{a}old', 'OVERFLOW', 'FAIL', 'INCRBY', 'u4', 0, 16)
        redis.call('RENAME', '{a}old', '{a}new')
        redis.call('BITOP', 'NOT', '{a}inverse', '{a}new')
        redis.call('HSET', '{a}hash', 'field', string.rep('x', 300000))
        redis.call('HPEXPIREAT', '{a}hash', '4611686018427387904', 'FIELDS', 1, 'field')";
    source.call_until_success(["EVAL", script, "1", "{a}old"]);
    importer.cut_over();
    assert_eq!(call_all(&mut client, &["STRLEN {a}inverse"]), [1.into()]);
    cluster.run_command(&["import", "--verify", "--source", &server.address()]);
}

#[test]
fn sort_with_patterns_of_other_slots_is_imported_without_access_to_keys() {
    let (mut cluster, server) = (Cluster::builder().compute_nodes(1).start(), start_server());
    let mut source = server.connect();
    call_commands(
        &mut source,
        &[
            "RPUSH members 1 2",
            "MSET score1 9 score2 3 name1 alice name2 bob",
            "ACL SETUSER default -dump",
        ],
    );
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_commands(&mut source, &["SORT members BY score* GET name* STORE ranking"]);
    importer.cut_over();
    let read = ["LRANGE", "ranking", "0", "-1"];
    assert_eq!(cluster.connect().call_until_success(read), source.call(read));
}

#[test]
fn refuses_trailing_data_and_a_duplicate_long_key() {
    let (cluster, _, server, mut source) = start_both_sides(&[]);
    source.call_until_success(["SET", &"k".repeat(5000), "1"]);
    let path = save_snapshot(&server);
    assert_fails_with(
        cluster.build_command(&["import", "--rdb", &path, &path]),
        "in the input twice",
    );
    std::fs::write(&path, std::fs::read(&path).unwrap().repeat(2)).unwrap();
    for flag in ["--overwrite", "--verify"] {
        assert_fails_with(
            cluster.build_command(&["import", flag, "--rdb", &path]),
            "data follows the end",
        );
    }
}

#[test]
fn imports_a_stream_that_restore_cannot_take() {
    let (cluster, mut client, server, mut source) = start_both_sides(&[]);
    let mut connection = server.connect();
    connection.set_timeout(tercet_testkit::DEFAULT_TIMEOUT);
    // The entries of a node share their field's name, so the file is small.
    connection.call(["CONFIG", "SET", "stream-node-max-bytes", "0"]);
    let script = "local name = string.rep('n', 2^16) for id = 1, 8300 do redis.call('XADD', KEYS[1], id, name, id) end";
    connection.call(["EVAL", script, "1", "events"]);
    call_all(
        &mut source,
        &[
            "XGROUP CREATE events group 0",
            "XREADGROUP GROUP group alice COUNT 3 STREAMS events >",
            "XDEL events 2 8300",
            "EXPIRE events 9000",
        ],
    );
    cluster.run_command(&["import", "--rdb", &save_snapshot(&server)]);
    let reads = [
        "XLEN events",
        "XRANGE events 8299 +",
        "XPENDING events group",
        "PEXPIRETIME events",
        "XADD events 8300-* f v",
    ];
    assert!(call_all(&mut client, &reads) == call_all(&mut source, &reads));
    let statistics = client.call_until_success(["INFO", "commandstats"]);
    assert!(statistics.as_str().unwrap().contains("cmdstat_xsetid"), "the stream was one request");
}

#[test]
fn results_do_not_depend_on_the_clock_of_the_tool() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, path) =
        (cluster.connect(), cluster.directory().join("export.rdb").display().to_string());
    let clock = ShiftedClock::create(&cluster.directory().join("clock"), 7_200_000);
    let is_successful = |arguments: &[&str]| {
        let mut command = cluster.build_command(&[arguments, &["--rdb", &path]].concat());
        command.envs(clock.get_environment()).output().unwrap().status.success()
    };
    call_all(&mut client, &["SET session 1 EX 3600"]);
    assert!(is_successful(&["export", "--format", "valkey"]));
    call_all(&mut client, &["DEL session"]);
    assert!(!is_successful(&["import", "--verify"]));
    assert!(is_successful(&["import"]));
    assert_eq!(call_all(&mut client, &["GET session"]), ["1".into()]);
}
