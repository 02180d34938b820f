//! The hottest and the largest keys.

use std::process::Command;

use tercet_testkit::{DEFAULT_TIMEOUT, wait_until};

use crate::support::{Client, start_single_node};

#[test]
fn status_and_redis_cli_name_the_hottest_and_the_largest_key() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("SETRANGE large 999999 x\nMSET hot 1 warm 1 idle 1", "1000000 | +OK");
    client.assert_replies("OBJECT FREQ absent", "null");
    let read_first_key = |list: &str| {
        let status = cluster.run_command(&["status", "--json"]);
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        status[list][0]["key"].as_str().map(str::to_owned)
    };
    wait_until("the status names both keys", DEFAULT_TIMEOUT, || {
        client.send(&format!("{}GET warm\n", "GET hot\n".repeat(9)).repeat(200));
        (0..2000).for_each(|_| client.assert_received("'1'"));
        read_first_key("hot_keys").as_deref() == Some("hot")
            && read_first_key("large_keys").as_deref() == Some("large")
    });
    let text = cluster.run_command(&["status"]);
    assert!(text.contains("HOT KEY") && text.contains("LARGE KEY"), "{text}");

    let port = cluster.port().to_string();
    let output = Command::new("valkey-cli").args(["-p", &port, "--hotkeys"]).output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    let lines = Vec::from_iter(output.lines().filter(|line| line.starts_with("hot key found")));
    assert!(lines[0].contains("hot\"") && lines[1].contains("warm\""), "{output}");

    client.assert_replies("DEL large", "1");
    wait_until("a deleted key is not listed", DEFAULT_TIMEOUT, || {
        read_first_key("large_keys").is_none()
    });
}
