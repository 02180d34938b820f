//! A cluster's keys, as ordinary commands show them.

use std::collections::{BTreeMap, BTreeSet};

use tercet_testkit::{ClusterClient, Connection, DEFAULT_TIMEOUT, Value, wait_for_value};

pub type Bytes = Vec<u8>;
pub type Contents = BTreeMap<Bytes, Key>;

#[derive(Debug, Default, PartialEq)]
pub struct Group {
    pub last_delivered_id: String,
    pub entries_read: Option<i64>,
    /// The times of the last attempt and of the last success.
    pub consumers: BTreeMap<Bytes, (i64, Option<i64>)>,
    /// By ID: the consumer, and the time and the number of deliveries.
    pub pending: BTreeMap<String, (Bytes, i64, i64)>,
}

/// The fields of other types are empty.
#[derive(Debug, Default, PartialEq)]
pub struct Key {
    pub value_type: String,
    pub deadline_ms: Option<i64>,
    pub string: Bytes,
    pub document: serde_json::Value,
    pub list: Vec<Bytes>,
    /// Of a hash, set or sorted set: each with its value or score, and its deadline.
    pub members: BTreeMap<Bytes, (Bytes, Option<i64>)>,
    pub entries: Vec<(String, Vec<Bytes>)>,
    pub last_id: String,
    pub max_deleted_id: String,
    pub entries_added: i64,
    pub groups: BTreeMap<Bytes, Group>,
}

/// The default parser of `serde_json` can be wrong in the last digit.
pub fn round_score(score: f64) -> Bytes {
    format!("{:.12e}", score + 0.0).into_bytes()
}

fn get_bytes(value: &Value) -> Bytes {
    value.as_bytes().unwrap().to_vec()
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

fn get_items(value: &Value) -> &[Value] {
    value.as_array().unwrap_or_else(|| panic!("{value:?} is no array"))
}

fn get_deadline(value: &Value) -> Option<i64> {
    value.as_integer().filter(|&time_ms| time_ms > 0)
}

fn parse_group(group: &Value) -> (Bytes, Group) {
    let get = |name| group.get_field(name).unwrap();
    let parse_consumer = |consumer: &Value| {
        let get = |name| consumer.get_field(name).unwrap();
        (
            get_bytes(get("name")),
            (get("seen-time").as_integer().unwrap(), get_deadline(get("active-time"))),
        )
    };
    let parse_pending = |entry: &Value| {
        let [id, consumer, time, count] = get_items(entry) else { panic!("{entry:?}") };
        (
            get_text(id),
            (get_bytes(consumer), time.as_integer().unwrap(), count.as_integer().unwrap()),
        )
    };
    let state = Group {
        last_delivered_id: get_text(get("last-delivered-id")),
        entries_read: get("entries-read").as_integer(),
        consumers: get_items(get("consumers")).iter().map(parse_consumer).collect(),
        pending: get_items(get("pending")).iter().map(parse_pending).collect(),
    };
    (get_bytes(get("name")), state)
}

/// Returns `None` if the key is absent, or expires meanwhile.
fn read_key(client: &mut ClusterClient, key: &[u8]) -> Option<Key> {
    let mut call = |name: &str, rest: &[&[u8]]| {
        client.call_until_success([&[name.as_bytes(), key], rest].concat())
    };
    let value_type = get_text(&call("TYPE", &[]));
    let mut state =
        Key { value_type, deadline_ms: get_deadline(&call("PEXPIRETIME", &[])), ..Key::default() };
    match &*state.value_type {
        "none" => return None,
        "string" => state.string = call("GET", &[]).as_bytes()?.to_vec(),
        "list" => {
            state.list = get_items(&call("LRANGE", &[b"0", b"-1"])).iter().map(get_bytes).collect()
        }
        "set" => {
            let members = call("SMEMBERS", &[]);
            state.members.extend(
                get_items(&members).iter().map(|member| (get_bytes(member), Default::default())),
            );
        }
        "zset" => {
            for [member, score] in
                get_items(&call("ZRANGE", &[b"0", b"-1", b"WITHSCORES"])).as_chunks().0
            {
                state.members.insert(
                    get_bytes(member),
                    (round_score(get_text(score).parse().unwrap()), None),
                );
            }
        }
        "hash" => {
            let pairs = call("HGETALL", &[]);
            let pairs = get_items(&pairs).as_chunks::<2>().0;
            let (count, names) =
                (pairs.len().to_string(), pairs.iter().map(|pair| pair[0].as_bytes().unwrap()));
            let deadlines = call(
                "HPEXPIRETIME",
                &Vec::from_iter([b"FIELDS", count.as_bytes()].into_iter().chain(names)),
            );
            for ([field, value], deadline) in pairs.iter().zip(deadlines.as_array()?) {
                state.members.insert(get_bytes(field), (get_bytes(value), get_deadline(deadline)));
            }
        }
        "ReJSON-RL" => {
            state.document = serde_json::from_slice(call("JSON.GET", &[]).as_bytes()?).unwrap()
        }
        "stream" => {
            let command = [b"XINFO", &b"STREAM"[..], key, b"FULL", b"COUNT", b"0"];
            let info = wait_for_value("XINFO", DEFAULT_TIMEOUT, || {
                let reply = client.try_pipeline(key, &[&command]).ok()?.remove(0);
                reply.as_error().is_none_or(|error| error.contains("no such key")).then_some(reply)
            });
            for entry in get_items(info.get_field("entries")?) {
                let [id, fields] = get_items(entry) else { panic!("{entry:?}") };
                state
                    .entries
                    .push((get_text(id), get_items(fields).iter().map(get_bytes).collect()));
            }
            state.last_id = get_text(info.get_field("last-generated-id")?);
            state.max_deleted_id = get_text(info.get_field("max-deleted-entry-id")?);
            state.entries_added = info.get_field("entries-added")?.as_integer()?;
            state.groups = get_items(info.get_field("groups")?).iter().map(parse_group).collect();
        }
        other => panic!("unknown type {other}"),
    }
    Some(state)
}

/// Leaves out the markers of a standby. No slot may move meanwhile.
pub fn read_contents(client: &mut ClusterClient) -> Contents {
    let keys = wait_for_value("KEYS of every node", DEFAULT_TIMEOUT, || {
        let owners = client.refresh_slot_map().ok()?.iter().map(|owner| &owner.address);
        let mut keys = Vec::new();
        for address in BTreeSet::from_iter(owners) {
            let reply = Connection::open(address).ok()?.try_call(["KEYS", "*"]).ok()?;
            keys.extend(
                reply
                    .as_array()?
                    .iter()
                    .map(get_bytes)
                    .filter(|key| !tercet_loader::is_marker(key)),
            );
        }
        Some(keys)
    });
    keys.into_iter().filter_map(|key| Some((key.clone(), read_key(client, &key)?))).collect()
}

pub fn describe_difference(expected: &Contents, actual: &Contents) -> Option<String> {
    let key =
        expected.keys().chain(actual.keys()).find(|&key| expected.get(key) != actual.get(key))?;
    let [expected, actual] = [expected, actual].map(|contents| format!("{:?}", contents.get(key)));
    Some(format!("{}: expected {expected:.3000}, but found {actual:.3000}", key.escape_ascii()))
}

/// Repeats the comparison, since keys can expire between the two readings.
#[track_caller]
pub fn wait_for_equal_contents(
    client: &mut ClusterClient,
    mut read_copy: impl FnMut() -> Contents,
) {
    let start = std::time::Instant::now();
    while let Some(difference) = describe_difference(&read_contents(client), &read_copy()) {
        assert!(start.elapsed() < DEFAULT_TIMEOUT, "{difference}");
    }
}
