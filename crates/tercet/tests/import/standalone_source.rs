//! What only a source without a cluster's or Tercet's limits can have.

use tercet_testkit::{Cluster, Connection, ReferenceServer};

use crate::data_set::assert_fails_with;
use crate::support::Migration;

pub fn start_server() -> ReferenceServer {
    ReferenceServer::start("redis-server", &["--repl-diskless-sync-delay", "0"])
}

pub fn call_commands(source: &mut Connection, commands: &[&str]) {
    for command in commands {
        let reply = source.call(command.split(' ').collect::<Vec<_>>());
        assert_eq!(reply.as_error(), None, "{command}");
    }
}

#[test]
fn follows_commands_on_keys_of_several_slots() {
    let (mut cluster, server) = (Cluster::start(), start_server());
    let mut source = server.connect();
    let elements = Vec::from_iter((0..30_000).map(|index| index.to_string())).join(" ");
    let (large_list, large_set) =
        (format!("RPUSH jobs {elements}"), format!("SADD all {elements}"));
    call_commands(&mut source, &[&large_list, &large_set, "SET a 1 EX 1000", "SET b 2"]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    let commands = [
        "RENAME a b",
        "COPY b c",
        "RENAMENX c d",
        "BITOP XOR bits b d absent",
        "RPOPLPUSH jobs active",
        "LMOVE jobs active LEFT RIGHT",
        "BLMOVE active done LEFT LEFT 0",
        "SMOVE all some 7",
        "SUNIONSTORE union all some",
        "SDIFFSTORE some some union",
        "ZUNIONSTORE board 2 union scores WEIGHTS 2 0.1",
        "ZRANGESTORE top board -3 -1",
        "SORT jobs DESC LIMIT 0 5 STORE sorted",
        "PFMERGE merged sketch",
        "GEOSEARCHSTORE near places FROMLONLAT 13 38 BYRADIUS 200 km",
        "RENAME stream renamed",
    ];
    // Each command must see the writes that precede it, and precede those that follow it.
    let writes = [
        "INCR b",
        "RPUSH jobs 5",
        "ZADD scores INCR 1.5 7",
        "PFADD sketch x y",
        "GEOADD places 13.36 38.11 Palermo",
        "XADD stream * field value",
    ];
    for command in commands {
        call_commands(&mut source, &writes);
        call_commands(&mut source, &[command]);
    }
    call_commands(&mut source, &writes);
    let output = importer.cut_over();
    let expected = format!("{} commands had keys in several slots", commands.len());
    assert!(output.contains(&expected), "{output}");
    cluster.run_command(&["import", "--verify", "--source", &server.address()]);
}

#[test]
fn long_key_is_imported_for_a_string_and_otherwise_found_before_the_copy() {
    let (mut cluster, server) = (Cluster::builder().compute_nodes(1).start(), start_server());
    let (mut source, key) = (server.connect(), "k".repeat(5000));
    call_commands(&mut source, &["SET other 1", &format!("HSET {key} field value")]);
    let import = || cluster.build_command(&["import", "--source", &server.address()]);
    assert_fails_with(import(), "nothing was written");
    assert_fails_with(import(), "its name has 5000 bytes");
    assert_eq!(cluster.connect().call_until_success(["DBSIZE"]), 0.into());

    call_commands(&mut source, &[&format!("SET {key} value EX 1000")]);
    let importer = Migration::start_import(&mut cluster, &[&server.address()]);
    call_commands(&mut source, &[&format!("APPEND {key} more")]);
    importer.cut_over();
    cluster.run_command(&["import", "--verify", "--source", &server.address()]);
}
