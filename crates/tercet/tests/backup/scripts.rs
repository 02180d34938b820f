use tercet_testkit::{Cluster, Value};

#[test]
fn restores_loaded_scripts() {
    let source = Cluster::builder().compute_nodes(1).start();
    let location = source.directory().join("backups").display().to_string();
    let digest = source.connect().call_until_success(["SCRIPT", "LOAD", "return 42"]);
    source.run_command(&["backup", &location]);

    let target = Cluster::builder().compute_nodes(1).start();
    target.run_command(&["restore", &location]);
    let reply = target.connect().call_until_success(["EVALSHA", digest.as_str().unwrap(), "0"]);
    assert_eq!(reply, Value::Integer(42));
}
