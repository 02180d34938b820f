//! JSON documents work wherever the other types do.

use tercet_testkit::{Cluster, ClusterClient, DEFAULT_TIMEOUT, Proxy, Role, wait_until};

use crate::support::{Client, configure_single_node, drain_owner, start_single_node};

/// The sizes are about 100 bytes, 10 KB and 2 MB, which storage treats as a large key.
const ITEM_COUNTS: [usize; 3] = [1, 100, 20_000];

/// Documents, each with its expected text.
struct Inventories(Vec<(String, String)>);

impl Inventories {
    fn create(client: &mut ClusterClient, item_counts: impl IntoIterator<Item = usize>) -> Self {
        let documents = item_counts.into_iter().enumerate().map(|(index, count)| {
            let items =
                Vec::from_iter((0..count).map(|item| format!(r#""item{item}":"{item:090}""#)));
            let text = format!(
                r#"{{"id":18446744073709551615,"log":[0],"items":{{{}}}}}"#,
                items.join(",")
            );
            let key = format!("{{player}}:{index}");
            client.call_until_success(["JSON.SET", &key, "$", &text]);
            (key, text)
        });
        Self(documents.collect())
    }

    /// Adds `round`, which counts from 1, to each document's log, and renames an item.
    fn update(&mut self, client: &mut ClusterClient, round: usize) {
        for (key, text) in &mut self.0 {
            let (old_name, new_name) = (format!("item{}", round - 1), format!("renamed{round}"));
            let patch = format!(r#"{{"{old_name}":null,"{new_name}":{round}}}"#);
            client.call_until_success(["JSON.MERGE", key, "$.items", &patch]);
            client.call_until_success(["JSON.SET", key, "$.log[0]", &round.to_string()]);
            *text = (text.replace(&format!("[{}]", round - 1), &format!("[{round}]")))
                .replace("}}", &format!(r#","{new_name}":{round}}}}}"#))
                .replace(&format!(r#""{old_name}":"{:090}","#, round - 1), "");
        }
    }

    #[track_caller]
    fn assert_stored(&self, client: &mut ClusterClient) {
        for (key, text) in &self.0 {
            assert!(client.call_until_success(["JSON.GET", key]).as_str() == Some(text), "{key}");
        }
    }
}

#[test]
fn documents_survive_crashes_and_planned_moves() {
    let mut cluster = Cluster::start();
    let mut client = cluster.connect();
    let mut inventories = Inventories::create(&mut client, ITEM_COUNTS);
    client.call_until_success(["PEXPIREAT", "{player}:2", "9000000000000"]);
    for round in 1..=3 {
        inventories.update(&mut client, round);
        match round {
            1 => cluster.restart(cluster.find_owner("player")),
            2 => drain_owner(&cluster, "player"),
            _ => {
                let storage_nodes = cluster.find_nodes(Role::Storage);
                storage_nodes.into_iter().for_each(|index| cluster.restart(index));
                cluster.restart(cluster.find_owner("player"));
            }
        }
        assert_eq!(client.call_until_success(["TYPE", "{player}:2"]).as_str(), Some("ReJSON-RL"));
        inventories.assert_stored(&mut client);
    }
    let deadline = client.call_until_success(["PEXPIRETIME", "{player}:2"]);
    assert_eq!(deadline.as_integer(), Some(9_000_000_000_000));
}

#[test]
fn evicted_documents_are_fetched_for_reads_and_writes() {
    const LIMIT_BYTES: u64 = 2_000_000;
    let cluster = configure_single_node().env("TERCET_MAX_MEMORY", LIMIT_BYTES).start();
    let mut client = cluster.connect();
    let mut inventories = Inventories::create(&mut client, [1, 600].repeat(100));
    inventories.update(&mut client, 1);
    inventories.assert_stored(&mut client);
    let mut observer = Client::connect_to_first(&cluster);
    wait_until("eviction", DEFAULT_TIMEOUT, || {
        observer.read_info_counter("used_memory_dataset") <= LIMIT_BYTES
    });
}

#[test]
fn costly_path_undoes_its_transaction_or_script() {
    let cluster = start_single_node();
    let (mut cluster_client, mut client) = (cluster.connect(), Client::connect_to_first(&cluster));
    let inventories = Inventories::create(&mut cluster_client, ITEM_COUNTS);
    let costly_path = format!("$[{}]{}", ["*"; 999].join(","), "[*,*]");
    for (key, _) in &inventories.0[1..] {
        client.assert_replies(
            &format!("MULTI\nJSON.DEL {key} $.items.item7\nJSON.ARRAPPEND {key} .log 1\nJSON.GET {key} {costly_path}\nEXEC"),
            "+OK | +QUEUED | +QUEUED | +QUEUED | -ERR the JSON path is too costly...",
        );
        let script = r#"redis.call("JSON.CLEAR", KEYS[1], "$.*") redis.call("JSON.SET", KEYS[1], "$.a", 1)
            redis.pcall("JSON.GET", KEYS[1], "$[?search(\"a\", \"(a{1000}){1000}\")]")"#;
        let reply = client.0.call(["EVAL", script, "1", key]);
        assert!(reply.as_error().is_some_and(|error| error.contains("too costly")), "{reply:?}");
    }
    inventories.assert_stored(&mut cluster_client);
}

#[test]
fn read_of_a_large_document_does_not_wait_for_a_commit() {
    let mut cluster = start_single_node();
    let proxies = Vec::from_iter(
        (cluster.find_nodes(Role::Storage).into_iter())
            .map(|node| Proxy::insert_before_node(&mut cluster, node, f64::INFINITY)),
    );
    Inventories::create(&mut cluster.connect(), [20_000]);
    let [mut writer, mut reader] = [(); 2].map(|()| Client::connect_to_first(&cluster));
    proxies.iter().for_each(|proxy| proxy.set_held_text(Some("uncommitted")));
    writer.send(r#"JSON.ARRAPPEND {player}:0 .log '"uncommitted"'"#);
    reader.wait_for_reply("INFO commandstats", "cmdstat_json.arrappend");
    reader.assert_replies("JSON.GET {player}:0 .log", "'[0]'");
    proxies.iter().for_each(|proxy| proxy.set_held_text(None));
    writer.assert_received("2");
    reader.assert_replies("JSON.ARRLEN {player}:0 .log", "2");
}

#[test]
fn documents_have_permissions_events_watches_and_a_type() {
    let cluster = start_single_node();
    let [mut client, mut other, mut subscriber] =
        [(); 3].map(|()| Client::connect_to_first(&cluster));
    client.assert_replies("CONFIG SET notify-keyspace-events Kd\nSET {k}string v", "+OK | +OK");
    subscriber.call("SUBSCRIBE __keyspace@0__:k");
    client.assert_replies("JSON.SET k $ [1]\nWATCH k", "+OK | +OK");
    subscriber.assert_received("['message', '__keyspace@0__:k', 'json.set']");
    client.assert_replies("ACL SETUSER reader on nopass ~k +@json -@write", "+OK");
    other.assert_replies(
        "EVAL 'return redis.call(\"JSON.ARRAPPEND\", KEYS[1], \"$\", 2)' 1 k",
        "[2]",
    );
    client.assert_replies("MULTI\nJSON.DEL k\nEXEC", "+OK | +QUEUED | null");
    client.assert_replies("SCAN 0 COUNT 99999 TYPE ReJSON-RL", "['0', ['k']]");
    assert!(client.call("MEMORY USAGE k").as_integer().is_some_and(|bytes| bytes < 64));
    other.assert_replies(
        "AUTH reader any\nJSON.GET k\nJSON.DEL k\nJSON.MGET k {k}string $\nGET k",
        "+OK | '[1,2]' | -NOPERM... | -NOPERM... | -NOPERM...",
    );
}

#[test]
fn documents_are_backed_up_exported_and_imported() {
    let cluster = start_single_node();
    let mut client = cluster.connect();
    let mut inventories = Inventories::create(&mut client, ITEM_COUNTS);
    inventories.update(&mut client, 1);
    let [backup, file] =
        ["backup", "export.rdb"].map(|name| cluster.directory().join(name).display().to_string());
    cluster.run_command(&["backup", &backup]);
    cluster.run_command(&["export", "--rdb", &file, "--format", "valkey"]);
    for arguments in [&["restore", &backup][..], &["import", "--rdb", &file]] {
        client.call_until_success(["FLUSHALL"]);
        cluster.run_command(arguments);
        inventories.assert_stored(&mut client);
    }
    let verify = ["import", "--verify", "--rdb", &file];
    assert!(cluster.run_command(&verify).ends_with("Compared 3 keys: 0 differences.\n"));
    client.call_until_success(["JSON.NUMINCRBY", "{player}:1", "id", "-1"]);
    let output =
        String::from_utf8(cluster.build_command(&verify).output().unwrap().stdout).unwrap();
    assert!(output.contains("\"{player}:1\" has a different value"), "{output}");
}
