//! What current servers replicate, and what an import finds out before it copies.

use tercet_testkit::{Cluster, ReferenceServer, Value};

use crate::data_set::{assert_fails_with, call_all};
use crate::support::{Migration, start_source};

#[test]
fn follows_trims_and_later_commands() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let redis_commands = [
        "XADD stream MAXLEN ~ 1 LIMIT 100 1-1 field value",
        "XADD stream MINID ~ 2 LIMIT 100 2-1 field value",
        "XTRIM stream MAXLEN ~ 0 LIMIT 100",
    ];
    let valkey_commands = [
        "MSETEX 2 {a}1 x {a}2 y NX EX 9000",
        "RPUSH {a}list 1 2",
        "SORT {a}list BY {a}* ALPHA DESC GET {a}* STORE {a}sorted",
        "GEOADD {g}all 1 1 inside 2.9 2.9 outside 0.1 2.5 corner",
        "GEOSEARCHSTORE {g}found {g}all BYPOLYGON 3 0 0 3 0 0 3",
        "SET flushed 1",
        &format!("CLUSTER FLUSHSLOT {}", tercet_resp::hash_slot(b"flushed")),
    ];
    for (program, commands) in
        [("redis-server", &redis_commands[..]), ("valkey-server", &valkey_commands)]
    {
        let (server, mut source) = start_source(program, &[]);
        let importer = Migration::start_import(&mut cluster, &[&server.address()]);
        call_all(&mut source, commands);
        importer.cut_over();
        cluster.run_command(&["import", "--verify", "--source", &server.address()]);
        let query = ["GEOSEARCH {g}all BYPOLYGON 3 0 0 3 0 0 3 ASC WITHDIST"];
        if program == "valkey-server" {
            assert_eq!(call_all(&mut client, &query), call_all(&mut source, &query));
        }
        client.call_until_success(["FLUSHALL"]);
    }
}

#[test]
fn live_import_fails_before_it_copies() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let server = ReferenceServer::start("valkey-server", &["--repl-diskless-sync-delay", "0"]);
    let mut source = server.connect();
    let import = || cluster.build_command(&["import", "--source", &server.address()]);
    for command in ["SET key value", "SELECT 3", "SET other value"] {
        source.call(command.split(' ').collect::<Vec<_>>());
    }
    assert_fails_with(import(), "it has keys in database 3");
    source.call(["SWAPDB", "4", "3"]);
    source.call(["SELECT", "4"]);
    source.call(["FLUSHDB"]);
    assert_fails_with(import(), "clients have written with SWAPDB");
    assert_eq!(cluster.connect().call_until_success(["DBSIZE"]), 0.into());
    assert!(source.call(["INFO", "stats"]).as_str().unwrap().contains("sync_full:0"));
}

#[test]
fn library_that_the_source_deletes_during_the_import_is_not_kept() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (server, mut source)) = (cluster.connect(), start_source("redis-server", &[]));
    let library = "#!lua name=old\nredis.register_function('get', function() return 1 end)";
    source.call_until_success(["FUNCTION", "LOAD", library]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    assert_eq!(client.call_until_success(["FCALL", "get", "1", "key"]), 1.into());
    source.call_until_success(["FUNCTION", "FLUSH"]);
    importer.cut_over();
    assert_eq!(client.call_until_success(["FUNCTION", "LIST"]), Value::Array(Vec::new()));
}

#[test]
fn valkey_restores_the_dump_of_a_hash_with_field_deadlines() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, (_server, mut valkey)) =
        (cluster.connect(), start_source("valkey-server", &[]));
    let writes =
        ["HSET hash a 1 b 2", "HEXPIRE hash 9000 FIELDS 1 a", "CONFIG SET dump-format valkey"];
    call_all(&mut client, &writes);
    let payload = client.call_until_success(["DUMP", "hash"]);
    assert!(valkey.call([&b"RESTORE"[..], b"hash", b"0", payload.as_bytes().unwrap()]).is_ok());
    let reads = ["HMGET hash a b", "HPEXPIRETIME hash FIELDS 2 a b"];
    assert_eq!(call_all(&mut valkey, &reads), call_all(&mut client, &reads));
}
