//! The conditional EXEC of docs/clients.md keeps its condition across a drain and a crash.

use std::fs::File;
use std::path::Path;

use redis::AsyncCommands;
use redis::cluster_routing::{Route, SingleNodeRoutingInfo, SlotAddr};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};

use crate::{build_script_command, wait_for_success};

const NODE_CLIENTS: [&str; 3] = ["ioredis5", "ioredis6", "node-redis"];

#[test]
fn conditional_transactions_keep_their_condition_across_a_drain_and_a_crash() {
    let mut cluster = Cluster::builder().compute_nodes(4).start();
    let (port, stop_file) = (cluster.port(), cluster.directory().join("stop"));
    let mut client = cluster.connect();
    let names = NODE_CLIENTS.into_iter().chain(["redis-py", "redis-rs"]);
    let keys = Vec::from_iter(names.map(|name| format!("{{order}}:{name}")));
    keys.iter().for_each(|key| _ = client.call_until_success(["SET", key, "0"]));
    let mut programs = Vec::new();
    for name in NODE_CLIENTS.into_iter().chain(["redis-py"]) {
        let mut command = build_script_command("python/compare_and_set.py");
        if NODE_CLIENTS.contains(&name) {
            command = build_script_command("nodejs/compare_and_set.js");
            command.arg(name);
        }
        command.arg(&stop_file).arg(port.to_string());
        programs.push((name, cluster.processes_mut().spawn(&mut command, name)));
    }
    let redis_rs = std::thread::spawn({
        let stop_file = stop_file.clone();
        move || run_redis_rs(port, &stop_file)
    });
    let mut wait_for_progress = || {
        for key in &keys {
            let mut read_count = || client.call_until_success(["GET", key]).as_integer().unwrap();
            let min_count = read_count() + 5;
            wait_until(&format!("{key} grows"), DEFAULT_TIMEOUT, || read_count() >= min_count);
        }
    };
    wait_for_progress();
    cluster.run_command(&["drain", &cluster.node(cluster.find_owner("order")).address]);
    wait_for_progress();
    cluster.kill(cluster.find_owner("order"));
    wait_for_progress();
    File::create(stop_file).unwrap();
    redis_rs.join().unwrap();
    for (name, pid) in programs {
        wait_for_success(cluster.processes_mut(), pid, name);
    }

    for key in keys {
        let values = client.call_until_success(["LRANGE", &format!("{key}:values"), "0", "-1"]);
        let values = values.as_array().unwrap().iter().map(|value| value.as_integer().unwrap());
        assert_eq!(values.zip(0..).find(|(actual, expected)| actual != expected), None, "{key}");
    }
}

fn run_redis_rs(port: u16, stop_file: &Path) {
    const KEY: &str = "{order}:redis-rs";
    let client = redis::cluster::ClusterClient::new([format!("redis://127.0.0.1:{port}")]).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut connection = runtime.block_on(client.get_async_connection()).unwrap();
    while !stop_file.exists() {
        let Ok(value) = runtime.block_on(connection.get::<_, i64>(KEY)) else { continue };
        let mut pipeline = redis::pipe();
        pipeline.cmd("MULTI").set(KEY, value + 1).rpush(format!("{KEY}:values"), value);
        pipeline.cmd("EXEC").arg("IFEQ").arg(KEY).arg(value);
        // Only the first condition can hold.
        for _ in 0..5 {
            let route = SingleNodeRoutingInfo::SpecificNode(Route::with_key(KEY, SlotAddr::Master));
            _ = runtime.block_on(connection.route_pipeline(pipeline.clone(), 0, 4, route));
        }
    }
}
