//! Values that a target stores or changes differently from Tercet.

use tercet_testkit::{Cluster, ClusterClient};

use crate::data_set::{assert_fails_with, call_all};
use crate::export_files::load_file;
use crate::export_live::{assert_no_difference, start_export};
use crate::support::{LIBRARY, Migration, start_both_sides, start_source};

#[test]
fn stream_values_at_listpack_boundaries_survive_each_server() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, path) = (cluster.connect(), cluster.directory().join("export.rdb"));
    for length in [125, 126, 16_377, 16_378, 16_379, 2_097_146] {
        client.call_until_success(["XADD", "events", "*", "f", &"y".repeat(length), "g", "z"]);
    }
    let expected = call_all(&mut client, &["XRANGE events - +"]);
    let export = ["export", "--format", "redis", "--rdb", path.to_str().unwrap()];
    for (program, suffix) in [("valkey-server", "short"), ("redis-server", "long")] {
        let (server, mut target) = start_source(program, &["--sanitize-dump-payload", "yes"]);
        start_export(&mut cluster, &server).cut_over();
        assert!(call_all(&mut target, &["XRANGE events - +"]) == expected, "{program}");
        let payload = target.call_until_success(["DUMP", "events"]);
        client.call_until_success([
            &b"RESTORE"[..],
            b"events",
            b"0",
            payload.as_bytes().unwrap(),
            b"REPLACE",
        ]);
        cluster.run_command(&[&export[..], &["--listpack-suffix", suffix]].concat());
        let (_server, mut loaded) = load_file(program, &path);
        assert!(call_all(&mut loaded, &["XRANGE events - +"]) == expected, "{program}");
    }
    assert_fails_with(cluster.build_command(&export), "stream \"events\"");
}

fn add_elements(client: &mut ClusterClient, key: &str, elements: std::ops::Range<u32>) {
    let prefix = ["PFADD", key].map(String::from);
    client.call_until_success(Vec::from_iter(
        prefix.into_iter().chain(elements.map(|element| element.to_string())),
    ));
}

#[test]
fn rollback_keeps_hyperloglogs_with_another_encoding_or_a_cached_count() {
    let (mut cluster, mut client, server, mut source) =
        start_both_sides(&["--hll-sparse-max-bytes", "10000"]);
    let (address, path) =
        (server.address(), cluster.directory().join("lsns").display().to_string());
    let importer = Migration::start_import(&mut cluster, &[&address, "--lsn-file", &path]);
    add_elements(&mut source, "sparse", 0..3000);
    add_elements(&mut source, "dense", 0..30_000);
    importer.cut_over();
    call_all(&mut source, &["PFCOUNT dense"]);
    let exporter =
        Migration::start(&mut cluster, &["export", "--target", &address, "--from-lsn-file", &path]);
    for element in 40_000..40_050 {
        ["sparse", "dense"]
            .iter()
            .for_each(|key| add_elements(&mut client, key, element..element + 1));
    }
    exporter.cut_over();
    assert_no_difference(&cluster, &address);
    let reads = ["PFCOUNT sparse", "PFCOUNT dense"];
    assert_eq!(call_all(&mut source, &reads), call_all(&mut client, &reads));
}

#[test]
fn follows_a_wide_entry_and_the_release_of_a_trimmed_entry() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(
        &mut client,
        &[
            "XADD wide 1 f v",
            "XADD jobs 1 f v",
            "XGROUP CREATE jobs group 0",
            "XREADGROUP GROUP group alice STREAMS jobs >",
        ],
    );
    let exporter = start_export(&mut cluster, &server);
    call_all(
        &mut client,
        &[
            "XTRIM jobs MAXLEN 0",
            "XNACK jobs group FAIL IDS 1 1-0",
            &format!("XADD wide 2{}", " f v".repeat(4000)),
        ],
    );
    exporter.cut_over_with_retries();
    let reads = ["XPENDING jobs group", "XRANGE wide - +"];
    assert!(call_all(&mut target, &reads) == call_all(&mut client, &reads));
}

#[test]
fn trim_of_acknowledged_entries_keeps_the_maximum_deleted_id() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    let cases = [
        ("oldest", "XACK @ group 1 2"),
        ("middle", "XACK @ group 2"),
        ("deleted", "XDEL @ 1,XACK @ group 3"),
        ("reset", "XACK @ group 2,XTRIM @ MAXLEN 0 ACKED,XTRIM @ MAXLEN 0,XSETID @ 1"),
        ("later", "XACK @ group 1,XTRIM @ MAXLEN 0 ACKED,XDEL @ 2"),
    ];
    let call_for_key = |client: &mut ClusterClient, key, commands: &str| {
        call_all(client, &Vec::from_iter(commands.replace('@', key).split(',')))
    };
    for (key, _) in cases {
        call_for_key(&mut client, key, "XADD @ 1 f v,XADD @ 2 f v,XADD @ 3 f v");
        call_for_key(
            &mut client,
            key,
            "XGROUP CREATE @ group 0,XREADGROUP GROUP group a STREAMS @ >",
        );
    }
    let exporter = start_export(&mut cluster, &server);
    for (key, commands) in cases {
        call_for_key(&mut client, key, &format!("{commands},XTRIM @ MAXLEN 0 ACKED"));
    }
    exporter.cut_over_with_retries();
    for (key, _) in cases {
        let [actual, expected] = [&mut target, &mut client].map(|client| {
            let replies = call_for_key(client, key, "XINFO STREAM @,XRANGE @ - +");
            (replies[0].get_field("max-deleted-entry-id").cloned().unwrap(), replies[1].clone())
        });
        assert_eq!(actual, expected, "{key}");
    }
}

#[test]
fn file_for_redis_has_nothing_that_redis_refuses() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, path) =
        (cluster.connect(), cluster.directory().join("export.rdb").display().to_string());
    call_all(&mut client, &["HSET bans f v", "HPEXPIREAT bans 9007199254740991 FIELDS 1 f"]);
    let export = ["export", "--format", "redis", "--rdb", &path];
    cluster.run_command(&export);
    cluster.run_command(&["export", "--verify", "--rdb", &path]);
    cluster.run_command(&["import", "--overwrite", "--rdb", &path]);
    assert_eq!(
        call_all(&mut client, &["HPEXPIRETIME bans FIELDS 1 f"])[0].as_array().unwrap()[0]
            .as_integer(),
        Some((1 << 46) - 1)
    );
    client.call_until_success(["FUNCTION", "LOAD", &LIBRARY.replace("redis", "server")]);
    assert_fails_with(cluster.build_command(&export), "name=shop");
}

#[test]
fn target_expires_what_tercet_has_not_yet_deleted() {
    let (mut cluster, mut client, server, mut target) = start_both_sides(&[]);
    call_all(
        &mut client,
        &[
            "CONFIG SET import-clock-ms 1000",
            "SET string 1 PXAT 2000",
            "HSET all a 1",
            "HSET some a 1 b 2",
            "HPEXPIREAT all 2000 FIELDS 1 a",
            "HPEXPIREAT some 2000 FIELDS 1 a",
        ],
    );
    start_export(&mut cluster, &server).cut_over();
    assert_eq!(
        call_all(
            &mut target,
            &["EXISTS string", "HEXISTS all a", "HEXISTS some a", "HEXISTS some b"]
        ),
        [0, 0, 0, 1].map(Into::into)
    );
}
