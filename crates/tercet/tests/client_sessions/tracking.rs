//! CLIENT TRACKING.

use tercet_testkit::Cluster;

use crate::support::{Client, drain_owner, start_single_node};

#[test]
fn each_mode_invalidates_exactly_its_keys() {
    let cluster = start_single_node();
    let [mut cache, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    cache.call("HELLO 3");
    for commands in [
        "CLIENT TRACKING ON\nGET b",
        "CLIENT TRACKING ON OPTIN\nCLIENT CACHING YES\nGET b\nGET a",
        "CLIENT TRACKING ON OPTOUT\nCLIENT CACHING NO\nGET a\nGET b",
        "CLIENT TRACKING ON NOLOOP\nGET a\nSET a 0\nEVAL 'redis.call(\"GET\", KEYS[1])' 1 b",
        "CLIENT TRACKING ON BCAST PREFIX b",
    ] {
        commands.lines().for_each(|command| assert_eq!(cache.call(command).as_error(), None));
        writer.assert_replies("SET a 1\nSET b 1\nFLUSHALL", "+OK | +OK | +OK");
        cache.assert_received(">['invalidate', ['b']] | >['invalidate', null]");
        cache.assert_replies("CLIENT TRACKING OFF", "+OK");
    }
}

#[test]
fn moved_slot_invalidates_its_keys_through_a_redirection() {
    let cluster = Cluster::start();
    let [mut cache, mut receiver] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "k"));
    let id = receiver.call("CLIENT ID");
    receiver.call("SUBSCRIBE __redis__:invalidate");
    cache.assert_replies(&format!("CLIENT TRACKING ON REDIRECT {id:?}\nGET k"), "+OK | null");
    drain_owner(&cluster, "k");
    receiver.assert_received("['message', '__redis__:invalidate', ['k']]");
}

/// The invalidation precedes the commit, so a read of the committed version would cache a stale value.
#[test]
fn read_after_an_invalidation_sees_the_write() {
    let cluster = start_single_node();
    let [mut cache, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    cache.call("HELLO 3");
    cache.assert_replies("CLIENT TRACKING ON\nGET k", "+OK | null");
    for value in 0..200 {
        writer.send(&format!("SET k {value}"));
        cache.assert_received(">['invalidate', ['k']]");
        cache.assert_replies("GET k", &format!("'{value}'"));
    }
}

#[test]
fn invalidation_follows_the_reply_of_a_transaction_with_a_large_record() {
    let cluster = start_single_node();
    let mut cache = Client::connect_to_first(&cluster);
    cache.call("HELLO 3");
    cache.assert_replies(
        "CLIENT TRACKING ON\nSET k 1\nSETRANGE {k}large 1100000 x",
        "+OK | +OK | 1100001",
    );
    for _ in 0..30 {
        cache.assert_replies(
            "MULTI\nGET k\nSET k 1\nCOPY {k}large {k}copy REPLACE\nEXEC",
            "+OK | +QUEUED | +QUEUED | +QUEUED | ['1', +OK, 1] | >['invalidate', ['k']]",
        );
    }
}

#[test]
fn read_on_another_connection_after_a_broadcast_sees_the_write() {
    let cluster = start_single_node();
    let [mut cache, mut reader, mut writer] = [(); 3].map(|()| Client::connect_to_first(&cluster));
    cache.call("HELLO 3");
    cache.assert_replies("CLIENT TRACKING ON BCAST", "+OK");
    for value in 0..200 {
        writer.send(&format!("SET k {value}"));
        cache.assert_received(">['invalidate', ['k']]");
        reader.assert_replies("GET k", &format!("'{value}'"));
    }
}

#[test]
fn invalidation_follows_the_reply_of_a_suspended_script() {
    let cluster = start_single_node();
    let mut cache = Client::connect_to_first(&cluster);
    cache.call("HELLO 3");
    cache.assert_replies("CONFIG SET tracking-table-max-keys 20\nCLIENT TRACKING ON", "+OK | +OK");
    cache.assert_replies(
        "EVAL 'for i = 1, 5000 do redis.call(\"GET\", \"{k}\" .. i) end return 1' 1 k",
        "1 | >['invalidate', ...",
    );
}

#[test]
fn noloop_tracks_a_key_that_is_read_after_its_write() {
    let cluster = start_single_node();
    let [mut cache, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    cache.call("HELLO 3");
    cache.assert_replies("CLIENT TRACKING ON NOLOOP", "+OK");
    for (commands, expected) in [
        ("MULTI\nSET k 1\nGET k\nEXEC", "+OK | +QUEUED | +QUEUED | [+OK, '1']"),
        ("EVAL 'redis.call(\"SET\", \"k\", 1) return redis.call(\"GET\", \"k\")' 1 k", "'1'"),
    ] {
        cache.assert_replies(commands, expected);
        writer.assert_replies("SET k 2", "+OK");
        cache.assert_received(">['invalidate', ['k']]");
    }
}

#[test]
fn script_delays_no_invalidation_for_another_slot() {
    let cluster = start_single_node();
    let [mut client, mut writer] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    client.call("HELLO 3");
    client.assert_replies(
        "CONFIG SET busy-reply-threshold 1\nCLIENT TRACKING ON\nGET price",
        "+OK | +OK | null",
    );
    client.send("EVAL 'redis.call(\"GET\", KEYS[1]) while true do end' 1 other");
    writer.wait_for_reply("EXISTS other", "BUSY");
    writer.assert_replies("SET price 1", "+OK");
    client.assert_received(">['invalidate', ['price']]");
    writer.assert_replies("SCRIPT KILL", "+OK");
}

#[test]
fn redirect_target_drops_its_cache_when_the_tracking_connection_ends() {
    let cluster = start_single_node();
    let mut receiver = Client::connect_to_first(&cluster);
    let id = receiver.call("CLIENT ID");
    receiver.call("SUBSCRIBE __redis__:invalidate");
    let start_tracking = |options: &str| {
        let mut cache = Client::connect_to_first(&cluster);
        let commands = format!("CLIENT TRACKING ON REDIRECT {id:?} {options}\nGET k");
        cache.assert_replies(&commands, "+OK | null");
        cache
    };
    for options in ["NOLOOP", "BCAST"] {
        drop(start_tracking(options));
        receiver.assert_received("['message', '__redis__:invalidate', null]");
        start_tracking(options).assert_replies("RESET", "+RESET");
        receiver.assert_received("['message', '__redis__:invalidate', null]");
        // The application knows of this end.
        start_tracking(options).assert_replies("CLIENT TRACKING OFF", "+OK");
        receiver.assert_replies("PING", "['pong', '']");
    }
}
