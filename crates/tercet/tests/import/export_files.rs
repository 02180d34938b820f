use std::path::Path;

use rustix::process::Signal;
use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, ReferenceServer, Role, wait_until};

use crate::data_set::{assert_fails_with, call_all, read_all_types, write_all_types};
use crate::support::Migration;

pub fn load_file(program: &str, path: &Path) -> (ReferenceServer, ClusterClient) {
    let [directory, name] = [path.parent().unwrap().as_os_str(), path.file_name().unwrap()];
    let arguments = ["--dir", directory.to_str().unwrap(), "--dbfilename", name.to_str().unwrap()];
    // A cluster node assigns itself the slots of the keys that it loads.
    let server = ReferenceServer::start(
        program,
        &[
            &arguments[..],
            &[
                "--cluster-enabled",
                "yes",
                "--cluster-announce-ip",
                "127.0.0.1",
                "--cluster-require-full-coverage",
                "no",
                "--cluster-config-file",
                &format!("{program}.conf"),
            ],
        ]
        .concat(),
    );
    let client = ClusterClient::new(vec![server.address()]);
    (server, client)
}

#[test]
fn servers_load_the_exported_file() {
    let cluster = Cluster::builder().compute_nodes(2).start();
    let (mut client, path) = (cluster.connect(), cluster.directory().join("export.rdb"));
    write_all_types(&mut client);
    cluster.kill_nodes(&cluster.find_nodes_in_zone("c"));
    let path_text = path.to_str().unwrap();
    let export = |arguments: &[&str]| {
        cluster.run_command(&[&["export", "--rdb", path_text], arguments].concat())
    };

    assert!(export(&["--format", "valkey"]).contains("311 keys"));
    let (_valkey, mut loaded) = load_file("valkey-server", &path);
    assert!(read_all_types(&mut loaded) == read_all_types(&mut client));
    assert!(export(&["--format", "redis"]).ends_with("in RDB version 12.\n"));
    assert!(export(&["--verify"]).ends_with("Compared 311 keys: 0 differences.\n"));
    call_all(&mut client, &["SET later 1"]);
    let output =
        cluster.build_command(&["export", "--verify", "--rdb", path_text]).output().unwrap();
    assert!(
        String::from_utf8(output.stdout).unwrap().contains("\"later\" is missing from the target")
    );

    // Without field deadlines, the file suits servers that lack them.
    let slot = tercet_resp::hash_slot(b"large:ZADD");
    let output = export(&["--format", "redis", "--slots", &format!("{slot}-{slot}")]);
    assert!(output.contains("Exported 1 keys") && output.ends_with("version 11.\n"), "{output}");
    let (_redis, mut loaded) = load_file("redis-server", &path);
    let reads = ["ZRANGE large:ZADD 0 -1 WITHSCORES", "FCALL answer 1 large:ZADD"];
    assert!(call_all(&mut loaded, &reads) == call_all(&mut client, &reads));

    let directory = cluster.directory().to_str().unwrap();
    for (arguments, expected) in [
        (&["--rdb", path_text][..], "pass --format"),
        (&["--rdb", path_text, "--format", "redis", "--slots", "9-16384"], "range of slots"),
        (&["--rdb", directory, "--format", "redis"], "is not a regular file"),
    ] {
        assert_fails_with(cluster.build_command(&[&["export"], arguments].concat()), expected);
    }
}

/// Pauses an export between the creation of its temporary file and the reading of the keys.
fn start_paused_export<'a>(cluster: &'a mut Cluster, path: &Path) -> Migration<'a> {
    let (compute_node, directory) = (cluster.find_nodes(Role::Compute)[0], path.parent().unwrap());
    std::fs::create_dir(directory).unwrap();
    cluster.pause(compute_node);
    let arguments = ["export", "--format", "valkey", "--rdb", path.to_str().unwrap()];
    let exporter = Migration::spawn(cluster, &arguments);
    wait_until("the temporary file", DEFAULT_TIMEOUT, || directory.read_dir().unwrap().count() > 0);
    exporter.send_signal(Signal::STOP);
    exporter.cluster.resume(compute_node);
    exporter
}

#[test]
fn resumed_export_does_not_replace_a_newer_file() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, path) = (cluster.connect(), cluster.directory().join("output/export.rdb"));
    let first = start_paused_export(&mut cluster, &path);
    call_all(&mut client, &["SET key second"]);
    first.cluster.run_command(&["export", "--format", "valkey", "--rdb", path.to_str().unwrap()]);
    call_all(&mut client, &["SET key first"]);
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "another process has written it");
    let (_server, mut loaded) = load_file("valkey-server", &path);
    assert_eq!(call_all(&mut loaded, &["GET key"]), ["second".into()]);
}

/// Without the newer file, the check before the rename passes, as if the pause had followed it.
#[test]
fn rename_of_a_resumed_export_fails_after_a_newer_export() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let path = cluster.directory().join("output/export.rdb");
    let first = start_paused_export(&mut cluster, &path);
    first.cluster.run_command(&["export", "--format", "valkey", "--rdb", path.to_str().unwrap()]);
    std::fs::remove_file(&path).unwrap();
    first.send_signal(Signal::CONT);
    first.assert_exit(1, "another export to that path");
    assert!(!path.exists());
}

#[test]
fn exports_to_two_paths_of_one_directory_can_overlap() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let [path, other_path] =
        ["output/export.rdb.1", "output/export.rdb"].map(|name| cluster.directory().join(name));
    let first = start_paused_export(&mut cluster, &path);
    let other_path = other_path.to_str().unwrap();
    first.cluster.run_command(&["export", "--format", "valkey", "--rdb", other_path]);
    first.send_signal(Signal::CONT);
    first.assert_exit(0, "Exported");
}

#[test]
fn export_continues_after_a_write_and_a_storage_failure_between_its_steps() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (mut client, path) = (cluster.connect(), cluster.directory().join("output/export.rdb"));
    write_all_types(&mut client);
    let exporter = start_paused_export(&mut cluster, &path);
    exporter.cluster.kill(exporter.cluster.find_nodes(Role::Storage)[0]);
    call_all(&mut client, &["SET key:1 later"]);
    exporter.send_signal(Signal::CONT);
    exporter.assert_exit(0, "Exported");
    let (_server, mut loaded) = load_file("valkey-server", &path);
    assert!(read_all_types(&mut loaded) == read_all_types(&mut client));
}
