//! Random commands get Valkey's replies through takeovers, while keys become hot, cool and are rewritten.
//!
//! `SEED` and `FAULT_COUNT` select other and longer runs.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_resp::Value;
use tercet_testkit::{
    Cluster, ClusterBuilder, ClusterClient, Connection, ReferenceServer, Role, wait_until,
};

use super::hot_keys::{find_collisions, sum_metric, wait_for_restart_check};
use super::{TIMEOUT, make_key};

const KEY_COUNT: usize = 2400;
/// Pairs of keys that a list of hot keys cannot tell apart.
const COLLISION_COUNT: usize = 100;
const GROUP_SIZE: usize = 200;
const BATCH_LENGTH: usize = 60;
/// By the index of a key, modulo their number, the command that reads all of it.
const READS: [&str; 6] = [
    "GET @",
    "HGETALL @",
    "LRANGE @ 0 -1",
    "SMEMBERS @",
    "ZRANGE @ 0 -1 WITHSCORES",
    "XRANGE @ - +",
];
/// `@` is the key, `#` one of a few members, `$` a new value, and `%` an increasing number.
const WRITES: [&[&str]; 6] = [
    &["APPEND @ %", "APPEND @ %", "SET @ $", "SETRANGE @ 3 %", "SET @ $ KEEPTTL"],
    &["HSET @ # $", "HINCRBY @ count 1", "HDEL @ #", "HPEXPIREAT @ 1 FIELDS 1 #"],
    &["RPUSH @ $", "LPOP @", "LPUSH @ %", "LTRIM @ 0 5"],
    &["SADD @ #", "SREM @ #", "SADD @ %"],
    &["ZINCRBY @ 1 #", "ZREM @ #", "ZADD @ % #"],
    &["XADD @ MAXLEN 4 %-1 field $"],
];
const KEY_WRITES: [&str; 4] = ["DEL @", "PEXPIREAT @ 1", "PEXPIREAT @ 9%000000", "PERSIST @"];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    /// While the successor is still loading.
    EarlyCrash,
    Pause,
    Drain,
    /// The slot has just been taken over, so its next successor is cold.
    SecondCrash,
}

const FAULTS: [Fault; 5] =
    [Fault::Crash, Fault::Pause, Fault::EarlyCrash, Fault::Drain, Fault::SecondCrash];

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("expected an integer"))
}

fn generate_keys(cluster: &Cluster) -> Vec<String> {
    let pairs = find_collisions(cluster, KEY_COUNT).take(COLLISION_COUNT);
    pairs.flatten().chain(0..).take(KEY_COUNT).map(make_key).collect()
}

/// Removes the order that Redis leaves open.
fn normalize_reply(name: &str, reply: Value) -> Vec<String> {
    let Value::Array(elements) = reply else { return vec![format!("{reply:?}")] };
    let chunks = elements.chunks(if name == "HGETALL" { 2 } else { 1 });
    let mut parts = Vec::from_iter(chunks.map(|chunk| format!("{chunk:?}")));
    if ["HGETALL", "SMEMBERS"].contains(&name) {
        parts.sort_unstable();
    }
    parts
}

struct Comparison {
    cluster: Cluster,
    client: ClusterClient,
    reference: Connection,
    keys: Vec<String>,
    random: ChaCha8Rng,
    max_value_length: usize,
    sequence_number: u64,
}

impl Comparison {
    fn build_command(&mut self, template: &str, index: usize) -> Vec<String> {
        self.sequence_number += 1;
        let length = self.random.random_range(0..self.max_value_length);
        let text = (template.replace('$', &format!("%{}", "x".repeat(length))))
            .replace('%', &self.sequence_number.to_string())
            .replace('#', &format!("member{}", self.random.random_range(0..6)))
            .replace('@', &self.keys[index]);
        text.split(' ').map(str::to_owned).collect()
    }

    /// The commands have distinct keys, so the refused ones can be repeated in any order.
    fn compare_commands(&mut self, mut commands: Vec<Vec<String>>) {
        wait_until("every command is executed", TIMEOUT, || {
            let requests = Vec::from_iter(commands.iter().map(Vec::as_slice));
            let replies = self.client.try_pipeline("slot", &requests).unwrap_or_default();
            let mut replies = replies.into_iter();
            commands.retain(|command| {
                let reply = replies.next().unwrap_or(Value::Error("UNKNOWNOUTCOME".into()));
                match reply.as_error().and_then(|message| message.split(' ').next()) {
                    Some("MOVED" | "TRYAGAIN" | "CLUSTERDOWN") => return true,
                    Some("UNKNOWNOUTCOME") => self.delete_keys(command),
                    _ => {
                        let expected = normalize_reply(&command[0], self.reference.call(command));
                        assert_eq!(normalize_reply(&command[0], reply), expected, "{command:?}");
                    }
                }
                false
            });
            commands.is_empty()
        });
    }

    fn delete_keys(&mut self, command: &[String]) {
        for key in command.iter().filter(|argument| argument.starts_with("{slot}")) {
            self.client.call_until_success(["DEL", key]);
            self.reference.call(["DEL", key]);
        }
    }

    fn write_keys(&mut self, indexes: &[usize]) {
        let mut build_write = |&index: &usize| {
            let is_generic = self.random.random_ratio(1, 10);
            let templates = if is_generic { &KEY_WRITES[..] } else { WRITES[index % WRITES.len()] };
            let template = templates.choose(&mut self.random).unwrap();
            self.build_command(template, index)
        };
        let commands = indexes.iter().map(&mut build_write).collect();
        self.compare_commands(commands);
    }

    /// Writes some keys of `group`, and moves a value between it and any key of the same type.
    fn run_batch(&mut self, group: &[usize]) {
        let indexes = Vec::from_iter(group.sample(&mut self.random, BATCH_LENGTH).copied());
        self.write_keys(&indexes);
        let offset = WRITES.len() * self.random.random_range(1..KEY_COUNT / WRITES.len());
        let mut pair = [indexes[0], (indexes[0] + offset) % KEY_COUNT];
        pair.shuffle(&mut self.random);
        let template = ["RENAME @ OTHER", "COPY @ OTHER REPLACE"].choose(&mut self.random).unwrap();
        let command = self.build_command(&template.replace("OTHER", &self.keys[pair[1]]), pair[0]);
        self.compare_commands(vec![command]);
    }

    fn verify_keys(&mut self, indexes: &[usize]) {
        for chunk in indexes.chunks(BATCH_LENGTH) {
            for template in [None, Some("PEXPIRETIME @")] {
                let build_read = |&index: &usize| {
                    self.build_command(template.unwrap_or(READS[index % READS.len()]), index)
                };
                let commands = chunk.iter().map(build_read).collect();
                self.compare_commands(commands);
            }
        }
    }

    /// Uses `group` until the successor has begun to load it, or has finished if `must_finish`.
    fn heat_keys(&mut self, group: &[usize], must_finish: bool) {
        let old_bytes = sum_metric(&self.cluster, "loaded_bytes_total");
        wait_until("the successor loads the hot keys", TIMEOUT, || {
            self.run_batch(group);
            sum_metric(&self.cluster, "loaded_bytes_total") > old_bytes
                && (!must_finish || sum_metric(&self.cluster, "missing_hot_keys") == 0)
        });
    }

    /// Verifies `group` on each claimant, and again once every node is back.
    fn run_fault(&mut self, fault: Fault, group: &[usize]) {
        let mut owners = Vec::new();
        for _ in 0..1 + usize::from(matches!(fault, Fault::SecondCrash)) {
            let owner = self.cluster.find_owner("slot");
            self.run_batch(group);
            match fault {
                Fault::Pause => self.cluster.pause(owner),
                Fault::Drain => self.cluster.terminate(owner),
                _ => self.cluster.kill(owner),
            }
            owners.push(owner);
            let survivors = self.cluster.find_nodes(Role::Compute).into_iter();
            let survivors = survivors.filter(|node| !owners.contains(node));
            let addresses =
                Vec::from_iter(survivors.map(|node| self.cluster.node(node).address.clone()));
            self.client = ClusterClient::new(addresses.clone());
            wait_until("a survivor owns the slot", TIMEOUT, || {
                self.client.refresh_slot_map().is_ok()
                    && self
                        .client
                        .find_owner_address("slot")
                        .is_ok_and(|next| addresses.contains(&next))
            });
            self.verify_keys(group);
        }
        let sample = rand::seq::index::sample(&mut self.random, KEY_COUNT, GROUP_SIZE).into_vec();
        self.verify_keys(&sample);
        for owner in owners {
            match fault {
                Fault::Pause => self.cluster.resume(owner),
                _ => self.cluster.restart(owner),
            }
        }
        wait_for_restart_check(&self.cluster);
        self.client = self.cluster.connect();
        self.verify_keys(group);
    }
}

fn compare_through_faults(builder: ClusterBuilder, max_value_length: usize, first_fault: usize) {
    let (seed, server) = (read_variable("SEED", 1), ReferenceServer::start("valkey-server", &[]));
    let cluster = builder.start();
    let mut comparison = Comparison {
        client: cluster.connect(),
        reference: server.connect(),
        keys: generate_keys(&cluster),
        random: ChaCha8Rng::seed_from_u64(seed),
        max_value_length,
        sequence_number: 1_000_000,
        cluster,
    };
    let mut indexes = Vec::from_iter(0..KEY_COUNT);
    indexes.chunks(BATCH_LENGTH).for_each(|chunk| comparison.write_keys(chunk));
    let fault_count = read_variable("FAULT_COUNT", 2) as usize;
    for &fault in FAULTS.iter().cycle().skip(first_fault).take(fault_count) {
        println!("seed {seed}: {fault:?}");
        // Each group has half of its keys in common with the last, and some colliding pairs.
        indexes[GROUP_SIZE / 2..].shuffle(&mut comparison.random);
        indexes[..GROUP_SIZE].shuffle(&mut comparison.random);
        let mut group = indexes[..GROUP_SIZE].to_vec();
        let first_index = 2 * comparison.random.random_range(0..COLLISION_COUNT - 20);
        group.extend(first_index..first_index + 40);
        group.sort_unstable();
        group.dedup();
        comparison.heat_keys(&group, !matches!(fault, Fault::EarlyCrash));
        comparison.run_fault(fault, &group);
    }
    comparison.verify_keys(&indexes);
}

#[test]
fn replies_equal_those_of_valkey_with_all_keys_resident() {
    compare_through_faults(Cluster::builder().env("TERCET_MAX_TOTAL_LOAD_RATE", "3MB"), 300, 0);
}

#[test]
fn replies_equal_those_of_valkey_while_keys_are_evicted() {
    compare_through_faults(Cluster::builder().env("TERCET_MAX_MEMORY", "8MiB"), 30_000, 2);
}

#[test]
fn replies_equal_those_of_valkey_while_storage_folds_records_early() {
    let builder = Cluster::builder().env("TERCET_MAX_TOTAL_LOAD_RATE", "3MB");
    let builder = builder.env("TERCET_MEMTABLE_SIZE", "1MiB").env("TERCET_MAX_RETAINED_WAL", "0");
    compare_through_faults(builder, 3000, 4);
}
