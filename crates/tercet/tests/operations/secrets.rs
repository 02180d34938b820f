use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_until};

#[test]
fn no_secret_is_in_a_log_argv_status_or_metric() {
    let directory = tempfile::tempdir().unwrap();
    let [credentials, other_credentials] = ["own", "other"].map(|name| directory.path().join(name));
    tercet_net::create_credentials(&credentials).unwrap();
    tercet_net::create_credentials(&other_credentials).unwrap();
    let read_secret = |name| std::fs::read_to_string(credentials.join(name)).unwrap();
    let (password, private_key) = (read_secret("password"), read_secret("node-key.pem"));
    let cluster = Cluster::builder()
        .env("TERCET_CREDENTIALS", credentials.display())
        .env("TERCET_LOG_LEVEL", "trace")
        .start();

    let mut connection = Connection::open(&cluster.get_addresses(Role::Compute)[0]).unwrap();
    assert!(connection.call(["AUTH", "s3cret-wrong"]).as_error().is_some());
    assert!(connection.call(["AUTH", password.trim()]).is_ok());
    assert!(connection.call(["CONFIG", "SET", "slowlog-log-slower-than", "0"]).is_ok());
    assert!(connection.call(["ACL", "SETUSER", "game", "on", ">s3cret-user", "+@all"]).is_ok());
    assert!(connection.call(["CONFIG", "SET", "requirepass", "s3cret-default"]).is_ok());
    assert!(connection.call(["AUTH", "game", "s3cret-user"]).is_ok());
    assert_eq!(connection.call(["HELLO", "2", "AUTH", "game", "s3cret-user"]).as_error(), None);

    let mut outputs = Vec::new();
    for command in ["SLOWLOG GET -1", "ACL LOG", "ACL LIST", "CONFIG GET *", "INFO everything"] {
        outputs.push(format!("{:?}", connection.call(command.split(' ').collect::<Vec<_>>())));
    }
    outputs.extend([cluster.run_command(&["status"]), cluster.run_command(&["status", "--json"])]);
    for (index, node) in cluster.nodes().iter().enumerate() {
        outputs.push(cluster.read_log(index));
        outputs.push(std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap());
        outputs.extend(["/metrics", "/", "/status.json"].map(|path| node.fetch_path(path)));
    }
    for secret in [password.trim(), private_key.lines().nth(2).unwrap(), "s3cret"] {
        let mut lines = outputs.iter().flat_map(|output| output.lines());
        assert_eq!(lines.find(|line| line.contains(secret)), None);
    }

    let mut status = cluster.build_command(&["status", "--controller-timeout", "1s"]);
    let outputs = [
        (status.env("TERCET_CREDENTIALS", other_credentials).output(), "invalid peer certificate"),
        (status.env_remove("TERCET_CREDENTIALS").output(), "the node requires --credentials"),
    ];
    for (output, expected) in outputs {
        let output = output.unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && log.contains(expected), "{log}");
    }
}

#[test]
fn password_file_is_needed_only_by_compute_nodes_until_the_default_user_has_changed() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = directory.path().join("credentials");
    tercet_net::create_credentials(&credentials).unwrap();
    let builder = Cluster::builder().compute_nodes(2);
    let mut cluster = builder.env("TERCET_CREDENTIALS", credentials.display()).start();
    let old_password = tercet_net::read_password_file(&credentials.join("password")).unwrap();
    std::fs::remove_file(credentials.join("password")).unwrap();
    cluster.run_command(&["status"]);

    let [running, restarted] = cluster.find_nodes(Role::Compute)[..] else { unreachable!() };
    cluster.restart(restarted);
    wait_until("the node names the file", DEFAULT_TIMEOUT, || {
        cluster.read_log(restarted).contains("password: No such file")
    });

    let mut connection = Connection::open(&cluster.node(running).address).unwrap();
    assert!(connection.call(["AUTH", &old_password]).is_ok());
    assert!(connection.call(["ACL", "SETUSER", "default", "resetpass", ">new"]).is_ok());
    for index in [cluster.find_nodes(Role::Storage)[0], restarted] {
        cluster.restart(index);
        wait_until("the node is ready", DEFAULT_TIMEOUT, || {
            cluster.node(index).fetch_path("/ready").contains("200 OK")
        });
    }
    let mut connection = Connection::open(&cluster.node(restarted).address).unwrap();
    assert!(connection.call(["PING"]).as_error().is_some_and(|error| error.starts_with("NOAUTH")));
    assert!(connection.call(["AUTH", &old_password]).as_error().is_some());
    assert!(connection.call(["AUTH", "new"]).is_ok());
}
