//! What a client has learned from one owner of a slot stays valid on the next.

use std::collections::BTreeSet;

use tercet_testkit::{Cluster, ClusterClient, Value};

const MEMBER_COUNT: usize = 3000;

/// Adds the members of one page to `members`, and returns the next cursor.
fn scan_page(
    client: &mut ClusterClient,
    [command, key, cursor]: [&str; 3],
    members: &mut BTreeSet<String>,
) -> String {
    let reply = client.call_until_success([command, key, cursor, "COUNT", "1000"]);
    let [cursor, page] = reply.as_array().unwrap() else { panic!("{command} returned {reply:?}") };
    let elements = page.as_array().unwrap().iter().filter_map(Value::as_str);
    members.extend(elements.filter(|element| element.starts_with('m')).map(str::to_owned));
    cursor.as_str().unwrap().to_owned()
}

#[test]
fn cursors_deadlines_and_consumer_groups_survive_a_takeover() {
    let cluster = Cluster::start();
    let mut client = cluster.connect();
    let fill = "for index = 1, tonumber(ARGV[1]) do local member = 'm' .. index \
                redis.call('HSET', '{t}hash', member, 0) redis.call('SADD', '{t}set', member) \
                redis.call('ZADD', '{t}old', 0, member) end redis.call('RENAME', '{t}old', '{t}zset')";
    client.call_until_success(["EVAL", fill, "1", "{t}", &MEMBER_COUNT.to_string()]);
    let mut call = |command: &str| client.call_until_success(Vec::from_iter(command.split(' ')));
    for command in [
        "HEXPIRE {t}hash 1000 FIELDS 1 m1",
        "EXPIRE {t}set 1000",
        "XADD {t}stream 9000000000000-5 f v",
        "XGROUP CREATE {t}stream group 0",
        "XREADGROUP GROUP group consumer STREAMS {t}stream >",
        "XDEL {t}stream 9000000000000-5",
    ] {
        call(command);
    }
    let queries =
        ["HPEXPIRETIME {t}hash FIELDS 1 m1", "PEXPIRETIME {t}set", "XINFO STREAM {t}stream FULL"];
    let expected = queries.map(&mut call);
    let scans =
        [("HSCAN", "{t}hash"), ("SSCAN", "{t}set"), ("ZSCAN", "{t}zset")].map(|(command, key)| {
            let mut members = BTreeSet::new();
            (command, key, scan_page(&mut client, [command, key, "0"], &mut members), members)
        });

    cluster.kill(cluster.find_owner("t"));

    for (command, key, mut cursor, mut members) in scans {
        assert_ne!(cursor, "0", "{command} ended before the takeover");
        while cursor != "0" {
            cursor = scan_page(&mut client, [command, key, &cursor], &mut members);
        }
        assert_eq!(members.len(), MEMBER_COUNT, "{command}");
    }
    let mut call = |command: &str| client.call_until_success(Vec::from_iter(command.split(' ')));
    assert_eq!(queries.map(&mut call), expected);
    assert_eq!(call("XADD {t}stream * f v").as_str(), Some("9000000000000-6"));
}
