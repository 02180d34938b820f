//! Commands that meet a write which has executed, and which commits only later.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::faults::{call_lines, send_lines, with_paused_nodes};

/// Three of these fit in a lease.
const STEP_DURATION: Duration = Duration::from_millis(80);

/// Repeats `attempt` with two new connections until it reports that its interleaving occurred.
fn repeat_until_interleaved(attempt: impl Fn(&Cluster, [Connection; 2]) -> bool) {
    let cluster = Cluster::builder().compute_nodes(1).start();
    wait_until("the interleaving", DEFAULT_TIMEOUT, || {
        let mut client = cluster.connect();
        client.call_until_success(["DEL", "key"]);
        attempt(&cluster, [(); 2].map(|()| client.connect_to_owner("key").unwrap()))
    });
}

fn with_delayed_commits<T>(cluster: &Cluster, action: impl FnOnce() -> T) -> T {
    with_paused_nodes(cluster, &cluster.find_nodes(Role::Storage)[..2], action)
}

#[test]
fn watch_does_not_lose_a_write_that_is_uncommitted_at_watch_time() {
    repeat_until_interleaved(|cluster, [mut writer, mut watcher]| {
        with_delayed_commits(cluster, || {
            send_lines(&mut writer, "INCR key");
            sleep(STEP_DURATION);
            send_lines(&mut watcher, "WATCH key\nGET key");
            sleep(STEP_DURATION);
        });
        let replies = [writer.receive(), watcher.receive(), watcher.receive()];
        let [
            Ok(Value::Integer(1)),
            Ok(Value::Simple(_)),
            Ok(value @ (Value::Bulk(_) | Value::Null)),
        ] = replies
        else {
            return false;
        };
        let increment = format!("MULTI\nSET key {}\nEXEC", value.as_integer().unwrap_or(0) + 1);
        let has_executed = call_lines(&mut watcher, &increment)[2].as_array().is_some();
        let total = cluster.connect().call_until_success(["GET", "key"]);
        assert_eq!(total.as_integer(), Some(1 + i64::from(has_executed)));
        true
    });
}

#[test]
fn blocking_pop_does_not_time_out_while_its_record_commits() {
    repeat_until_interleaved(|cluster, [mut producer, mut consumer]| {
        with_delayed_commits(cluster, || {
            send_lines(&mut consumer, &format!("BLPOP key {}", 2.0 * STEP_DURATION.as_secs_f64()));
            sleep(STEP_DURATION);
            send_lines(&mut producer, "RPUSH key element");
            sleep(2 * STEP_DURATION);
        });
        let (Ok(Value::Integer(1)), Ok(reply @ (Value::Array(_) | Value::Null))) =
            (producer.receive(), consumer.receive())
        else {
            return false;
        };
        let length = cluster.connect().call_until_success(["LLEN", "key"]);
        assert_eq!(length.as_integer(), Some(i64::from(reply == Value::Null)));
        reply != Value::Null
    });
}

#[test]
fn key_outlives_its_old_deadline_while_the_renewal_commits() {
    repeat_until_interleaved(|cluster, [mut writer, mut reader]| {
        call_lines(&mut writer, &format!("SET key value PX {}", STEP_DURATION.as_millis()));
        with_delayed_commits(cluster, || {
            send_lines(&mut writer, "EXPIRE key 1000");
            sleep(2 * STEP_DURATION);
            send_lines(&mut reader, "GET key");
            sleep(STEP_DURATION);
        });
        let (Ok(Value::Integer(1)), Ok(value @ (Value::Bulk(_) | Value::Null))) =
            (writer.receive(), reader.receive())
        else {
            return false;
        };
        assert_eq!(value, "value".into());
        assert_eq!(cluster.connect().call_until_success(["GET", "key"]), "value".into());
        true
    });
}

/// SETRANGE keeps no committed version of a large string, so only the first key has one.
#[test]
fn read_across_slots_does_not_see_half_of_a_transaction() {
    repeat_until_interleaved(|cluster, [mut writer, mut reader]| {
        let large_value = "0".repeat(100_000);
        cluster.connect().call_until_success(["MSET", "key", "0", "{key}large", &large_value]);
        with_delayed_commits(cluster, || {
            send_lines(&mut writer, "MULTI\nSET key 1\nSETRANGE {key}large 0 1\nEXEC");
            sleep(STEP_DURATION);
            send_lines(&mut reader, "MGET key {key}large other");
            sleep(STEP_DURATION);
        });
        let [.., transaction] = [(); 4].map(|()| writer.receive());
        let Ok(Value::Array(values)) = reader.receive() else { return false };
        assert_eq!(values[0].as_bytes().unwrap()[0], values[1].as_bytes().unwrap()[0]);
        matches!(transaction, Ok(Value::Array(_)))
    });
}
