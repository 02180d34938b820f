//! Who may use STANDBY, and for what.

use tercet_testkit::{Cluster, Connection, Value};

use crate::data_set::*;
use crate::standby::*;

#[track_caller]
fn assert_refused(connection: &mut Connection, command: &[&str], expected_text: &str) {
    let reply = connection.call(command);
    assert!(
        reply.as_error().is_some_and(|error| error.contains(expected_text)),
        "{command:?}: {reply:?}"
    );
}

/// Returns the role's text and its ID.
fn read_role(connection: &mut Connection) -> (String, String) {
    let text =
        connection.call(["STANDBY", "ROLE"]).as_array().unwrap()[1].as_str().unwrap().to_owned();
    (text.clone(), text.split(' ').next().unwrap().to_owned())
}

fn open_connection(cluster: &Cluster) -> Connection {
    Connection::open(&get_address(cluster)).unwrap()
}

#[test]
fn standby_command_changes_only_a_standby_and_needs_all_keys() {
    let [source, standby] = start_two_clusters();
    let (marker_key, following) = (tercet_loader::format_export_marker_key(0), "7 following 1");
    call_all(
        &mut source.connect(),
        &[
            "SET key value",
            "ACL SETUSER admin on >secret +@all ~*",
            "ACL SETUSER writer on >secret +@write ~*",
            "ACL SETUSER limited on >secret +standby %R~* ~tercet-export:*",
        ],
    );
    let mut connection = open_connection(&source);
    assert_refused(&mut connection, &["STANDBY", "ROLE", "", following], "has keys");

    call_all(
        &mut standby.connect(),
        &["CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 100000"],
    );
    let _exporter = start_export(&source, &standby, &["--copy", "users"]);
    wait_for_reply(&mut standby.connect(), "ACL DRYRUN admin PING", Value::Simple("OK".into()));
    let mut connection = open_connection(&standby);
    let log = connection.call(["SLOWLOG", "GET", "-1"]);
    let entries = log
        .as_array()
        .unwrap()
        .iter()
        .map(|entry| entry.as_array().unwrap()[3].as_array().unwrap());
    let copies = Vec::from_iter(entries.filter(|words| words.get(1) == Some(&"METADATA".into())));
    assert!(
        !copies.is_empty() && copies.iter().all(|words| words[4] == "(redacted)".into()),
        "{copies:?}"
    );

    let (_, role_id) = read_role(&mut connection);
    assert_refused(&mut connection, &["STANDBY", "GET", "key", &role_id], "the marker key");
    assert_refused(
        &mut connection,
        &["STANDBY", "APPLY", "key", &role_id, "value", "x", ""],
        "the marker key",
    );
    for user in ["writer", "limited"] {
        let mut connection = open_connection(&standby);
        assert!(connection.call(["AUTH", user, "secret"]).is_ok());
        assert_refused(
            &mut connection,
            &["STANDBY", "APPLY", &marker_key, &role_id, "", "", ""],
            "NOPERM",
        );
        assert_refused(
            &mut connection,
            &["STANDBY", "METADATA", &role_id, "compute/users", ""],
            "NOPERM",
        );
    }

    source.run_command(&["demote"]);
    let mut source_connection = open_connection(&source);
    let (_, role_id) = read_role(&mut source_connection);
    assert_refused(
        &mut source_connection,
        &["STANDBY", "APPLY", &marker_key, &role_id, "", "x", ""],
        "NOTSTANDBY",
    );
    assert_refused(
        &mut source_connection,
        &["STANDBY", "METADATA", &role_id, "compute/users", ""],
        "NOTSTANDBY",
    );

    standby.run_command(&["promote", "--wait", "60s"]);
    let (role, _) = read_role(&mut connection);
    assert_refused(
        &mut connection,
        &["STANDBY", "ROLE", &role, following],
        "needs `tercet demote`",
    );
    assert!(connection.call(["SET", "key", "changed"]).is_ok());
}

#[test]
fn failed_copy_of_functions_does_not_delay_users() {
    let [source, standby] = start_two_clusters();
    // Together they exceed the 16 MiB that users, settings and functions share.
    let padding = "x".repeat(3 << 20);
    let library =
        format!("#!lua name=large\nredis.register_function('f', function() end)\n--{padding}");
    assert_eq!(
        source.connect().call_until_success(["FUNCTION", "LOAD", &library]).as_error(),
        None
    );
    assert!(
        standby
            .connect()
            .call_until_success([
                "ACL",
                "SETUSER",
                "default",
                &format!("(~{})", "x".repeat(14 << 20))
            ])
            .is_ok()
    );
    call_all(&mut source.connect(), &["ACL SETUSER new on >secret +ping"]);
    let mut exporter = start_export(&source, &standby, &["--copy", "functions,users"]);
    exporter.wait_for_text("cannot copy compute/functions");
    wait_for_reply(&mut standby.connect(), "ACL DRYRUN new PING", Value::Simple("OK".into()));
}
