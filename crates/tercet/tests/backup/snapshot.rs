use std::fs;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_for_value};

use crate::support::*;

#[test]
fn restores_every_type_to_another_cluster_despite_failures() {
    let source = Cluster::builder().storage_nodes(6).start();
    let location = source.directory().join("backups").display().to_string();
    write_all_types(&mut source.connect());
    let expected = read_all_types(&mut source.connect());
    source.kill_nodes(&source.find_nodes_in_zone("a"));
    source.run_command(&["backup", &location]);

    // The restore starts while a paused node still owns slots.
    let mut target = Cluster::builder().compute_nodes(2).start();
    let paused_node = target.find_owner("large:RPUSH");
    target.pause(paused_node);
    let mut restore = target.build_command(&["restore", &location, "--overwrite"]);
    let pid = target.processes_mut().spawn(&mut restore, "restore");
    std::thread::sleep(std::time::Duration::from_millis(500));
    target.kill(paused_node);
    let status = wait_for_value("the restore", DEFAULT_TIMEOUT, || {
        target.processes_mut().get_exit_status(pid)
    });
    assert!(status.success(), "{}", target.processes_mut().read_log("restore"));
    assert!(read_all_types(&mut target.connect()) == expected);

    assert_fails_with(target.build_command(&["restore", &location]), "the cluster has 311 keys");
    source.kill_nodes(
        &source
            .find_nodes_in_zone("b")
            .into_iter()
            .filter(|&node| source.node(node).role == Role::Storage)
            .collect::<Vec<_>>(),
    );
    assert_fails_with(
        source.build_command(&["backup", &location, "--storage-timeout", "100ms"]),
        "quorum",
    );
}

#[test]
fn backups_of_several_clusters_need_a_selection() {
    let directory = tempfile::tempdir().unwrap();
    let location = directory.path().to_str().unwrap();
    let lost_cluster = Cluster::builder().compute_nodes(1).start();
    call_all(&mut lost_cluster.connect(), &["SET key value"]);
    lost_cluster.run_command(&["backup", location]);
    let listing = lost_cluster.run_command(&["list-backups", location]);
    let cluster_id = &listing.split_once("cluster ").unwrap().1[..16];
    drop(lost_cluster);

    let cluster = Cluster::builder().compute_nodes(1).start();
    cluster.run_command(&["backup", location]);
    assert_fails_with(cluster.build_command(&["restore", location]), cluster_id);
    assert_fails_with(
        cluster.build_command(&["restore", location, "--cluster-id", "1"]),
        "no complete backup of cluster 0000000000000001",
    );
    cluster.run_command(&["restore", location, "--cluster-id", cluster_id]);
    assert_eq!(cluster.connect().call(["GET", "key"]).as_str(), Some("value"));
}

#[test]
fn damaged_or_missing_backups_are_reported() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let directory = cluster.directory().join("backups");
    let location = directory.display().to_string();
    let assert_restore_fails = |arguments: &[&str], message| {
        assert_fails_with(
            cluster.build_command(&[&["restore", &location], arguments].concat()),
            message,
        );
    };
    assert_restore_fails(&[], "cannot open backup location");
    call_all(&mut cluster.connect(), &["SET key value"]);
    cluster.run_command(&["backup", &location]);
    call_all(&mut cluster.connect(), &["DEL key"]);
    assert_restore_fails(
        &["--time", "2001-01-01T00:00:00Z"],
        "no complete backup that covers 2001",
    );
    assert_restore_fails(&["--backup-name", "other"], "no complete backup named other");

    let list_paths = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let object = list_paths(list_paths(directory).next().unwrap().join("data")).next().unwrap();
    let mut contents = fs::read(&object).unwrap();
    contents[20] ^= 1;
    fs::write(&object, &contents).unwrap();
    assert_restore_fails(&["--overwrite"], "is damaged: checksum mismatch");
    fs::remove_file(&object).unwrap();
    assert_restore_fails(&["--overwrite"], object.to_str().unwrap());
}

#[test]
fn restore_authenticates_and_replaces_users_only_on_request() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let [location, password_path] =
        ["backups", "password"].map(|name| cluster.directory().join(name).display().to_string());
    let mut client = cluster.connect();
    call_all(&mut client, &["SET key value", "ACL SETUSER old on nopass"]);
    cluster.run_command(&["backup", &location]);
    call_all(
        &mut client,
        &["DEL key", "ACL DELUSER old", "ACL SETUSER operator on >secret ~* +@all"],
    );

    let restore = [
        "restore",
        &location,
        "--compute-user",
        "operator",
        "--compute-password-file",
        &password_path,
    ];
    fs::write(&password_path, "wrong\n").unwrap();
    assert_fails_with(cluster.build_command(&restore), "WRONGPASS");
    fs::write(&password_path, "secret\n").unwrap();
    cluster.run_command(&restore);
    let has_old_user = || cluster.connect().call(["ACL", "GETUSER", "old"]).as_array().is_some();
    assert_eq!(client.call(["GET", "key"]).as_str(), Some("value"));
    assert!(!has_old_user());

    cluster.run_command(&[&restore[..], &["--overwrite", "--users-and-settings"]].concat());
    tercet_testkit::wait_until("the restored user", DEFAULT_TIMEOUT, has_old_user);
}

#[test]
fn restore_connects_with_mutual_tls() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let directory = cluster.directory().join("tls");
    tercet_net::create_credentials(&directory).unwrap();
    let [location, authority, certificate, key, identity] =
        ["backups", "ca.pem", "node.pem", "node-key.pem", "identity.pem"]
            .map(|name| directory.join(name).display().to_string());
    fs::write(&identity, [&certificate, &key].map(|path| fs::read(path).unwrap()).concat())
        .unwrap();
    call_all(&mut cluster.connect(), &["SET first value", "SET second value"]);
    cluster.run_command(&["backup", &location]);
    let index = cluster.find_nodes(Role::Compute)[0];
    for (flag, path) in [
        ("--tls-certificate", &certificate),
        ("--tls-key", &key),
        ("--tls-client-authority", &authority),
    ] {
        cluster.node_mut(index).set_flag(flag, path);
    }
    cluster.restart(index);

    let mut restore = vec![
        "restore",
        &location,
        "--overwrite",
        "--compute-tls-authority",
        &authority,
        "--compute-tls-identity",
        &identity,
    ];
    assert_fails_with(cluster.build_command(&restore), "TLS handshake failed");
    restore.extend(["--compute-tls-name", "node.tercet.internal"]);
    assert!(cluster.run_command(&restore).starts_with("Restored 2 keys"));
}

#[test]
fn expired_key_of_a_backup_does_not_replace_a_live_one() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let location = cluster.directory().join("backups").display().to_string();
    let mut client = cluster.connect();
    client.call_until_success(["SET", "session", "old", "PX", "4000"]);
    cluster.run_command(&["backup", &location]);
    wait_for_value("the expiry", DEFAULT_TIMEOUT, || {
        (client.call(["EXISTS", "session"]).as_integer() == Some(0)).then_some(())
    });
    client.call_until_success(["SET", "session", "new"]);
    cluster.run_command(&["restore", &location, "--overwrite"]);
    assert_eq!(client.call_until_success(["GET", "session"]), "new".into());
}

#[test]
fn restores_a_hash_above_the_memory_limit() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    let mut client = cluster.connect();
    let script = "for field = 1, 40000 do redis.call('HSET', KEYS[1], field, ('x'):rep(1000)) end";
    client.call_until_success(["EVAL", script, "1", "hash"]);
    let location = cluster.directory().join("backups").display().to_string();
    cluster.run_command(&["backup", &location]);
    call_all(&mut client, &["FLUSHALL", "CONFIG SET maxmemory 24mb"]);
    cluster.run_command(&["restore", &location, "--key", "hash"]);
    assert_eq!(call_all(&mut client, &["HLEN hash"]), [40_000.into()]);
}
