use std::path::Path;

use tercet_testkit::{Cluster, ClusterClient, ReferenceServer};

use crate::data_set::{assert_fails_with, call_all, read_all_types, write_all_types};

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
