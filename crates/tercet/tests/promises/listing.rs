//! SCAN, KEYS, DBSIZE and expiry while keys are evicted to fingerprints and nodes fail.
//!
//! Each key has one writer, which repeats an idempotent command until it succeeds. The key's
//! versions therefore have a known order, and each is visible only within a known time interval.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_resp::hash_slot;
use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, Value, wait_for_value};

use crate::faults::{
    FAULTS, SlotConnection, StopGuard, create_generator, get_error_code, inject_fault,
    restart_nodes, run_schedule, split_command,
};
use crate::sequences::inject_owner_faults;

const SLOT_COUNT: usize = 6;
const KEYS_PER_SLOT: usize = 2500;
const PIPELINE_LENGTH: usize = 20;
const MEMORY_LIMIT_INTERVAL: Duration = Duration::from_secs(2);
/// The deadlines of a key that does not exist, and of one that never expires.
const ABSENT: u64 = 0;
const PERSISTENT: u64 = u64::MAX;

/// Unix milliseconds, as in deadlines.
type Interval = RangeInclusive<u64>;

/// How far an owner's time may be from the checker's.
#[derive(Clone, Copy, Default)]
struct ClockError {
    max_lead_ms: u64,
    max_lag_ms: u64,
}

fn read_clock_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

#[derive(Clone, Debug)]
struct Version {
    /// From the first attempt of the write to its success.
    interval: Interval,
    deadline_ms: u64,
    #[expect(dead_code, reason = "printed with a violation")]
    command: String,
}

/// Returns whether the key must exist, and whether it may exist, for a read within `interval`.
fn find_presence(versions: &[Version], interval: &Interval, error: ClockError) -> (bool, bool) {
    let first_index = versions.partition_point(|version| version.interval.end() < interval.start());
    let end_index = versions.partition_point(|version| version.interval.start() <= interval.end());
    let mut visible = versions[first_index - 1..end_index].iter();
    (
        visible.clone().all(|version| version.deadline_ms > interval.end() + error.max_lead_ms),
        visible.any(|version| version.deadline_ms >= interval.start() - error.max_lag_ms),
    )
}

/// Writes the keys of one slot. Even indexes are strings, and odd ones hashes with one field.
struct Writer {
    connection: SlotConnection,
    generator: ChaCha8Rng,
    keys: Vec<(String, Vec<Version>)>,
    command_count: usize,
}

impl Writer {
    fn new(addresses: &[String], tag: &str, generator: ChaCha8Rng) -> Self {
        let version = Version { interval: 0..=0, deadline_ms: ABSENT, command: String::new() };
        let keys = (0..KEYS_PER_SLOT).map(|index| (format!("{tag}{index}"), vec![version.clone()]));
        let connection = SlotConnection::new(addresses, tag, 1);
        Self { connection, generator, keys: keys.collect(), command_count: 0 }
    }

    /// Returns a command, and the key's deadline after it. `None` means a read.
    fn generate_command(&mut self, index: usize) -> (String, Option<u64>) {
        let (key, generator) = (&self.keys[index].0, &mut self.generator);
        let deadline_ms = read_clock_ms() + generator.random_range(300..20_000);
        // An evicted value of 8 KiB or more keeps its name.
        let value = "_".repeat(if generator.random_ratio(1, 50) { 9000 } else { 600 });
        let (command, deadline_ms) = match (index.is_multiple_of(2), generator.random_range(0..8)) {
            (_, 0) => (format!("DEL {key}"), ABSENT),
            (_, 1) => return (format!("EXISTS {key}"), None),
            (true, 2) => (format!("PEXPIREAT {key} {deadline_ms}"), deadline_ms),
            (true, 3 | 4) => (format!("SET {key} {value}"), PERSISTENT),
            (true, _) => (format!("SET {key} {value} PXAT {deadline_ms}"), deadline_ms),
            (false, 2) => (format!("HPEXPIREAT {key} {deadline_ms} FIELDS 1 f"), deadline_ms),
            (false, 3 | 4) => (format!("HSET {key} f {value}"), PERSISTENT),
            (false, _) => {
                (format!("HSETEX {key} PXAT {deadline_ms} FIELDS 1 f {value}"), deadline_ms)
            }
        };
        (command, Some(deadline_ms))
    }

    fn send_pipeline(&mut self, clock_error: ClockError) {
        let indexes = rand::seq::index::sample(&mut self.generator, KEYS_PER_SLOT, PIPELINE_LENGTH);
        let commands = Vec::from_iter(indexes.iter().map(|index| self.generate_command(index)));
        let requests = Vec::from_iter(commands.iter().map(|(command, _)| split_command(command)));
        let (start_ms, mut attempt_count) = (read_clock_ms(), 0);
        let replies = wait_for_value("a pipeline succeeds", DEFAULT_TIMEOUT, || {
            attempt_count += 1;
            let replies = self.connection.exchange(&requests)?.replies;
            let successes = replies.iter().filter(|reply| get_error_code(reply).is_none());
            (successes.count() == requests.len()).then_some(replies)
        });
        let interval = start_ms..=read_clock_ms();
        self.command_count += requests.len();
        for ((index, (command, deadline_ms)), reply) in indexes.iter().zip(commands).zip(replies) {
            let versions = &mut self.keys[index].1;
            let number = reply.as_array().map_or(&reply, |replies| &replies[0]).as_integer();
            let was_present = match command.split(' ').next().unwrap() {
                "SET" | "HSETEX" => None,
                "HSET" => Some(number == Some(0)),
                _ => Some(number > Some(0)),
            };
            let command = command.replace('_', "");
            if let Some(was_present) = was_present.filter(|_| attempt_count == 1) {
                let (must_exist, may_exist) = find_presence(versions, &interval, clock_error);
                let is_legal = if was_present { may_exist } else { !must_exist };
                assert!(is_legal, "{command} returned {reply:?} in {interval:?}: {versions:?}");
            }
            let is_ignored = command.contains("EXPIREAT") && was_present == Some(false);
            // An earlier attempt of an ignored command may have taken effect.
            let applied_ms = deadline_ms.filter(|_| !is_ignored || attempt_count > 1);
            for deadline_ms in applied_ms.into_iter().chain(is_ignored.then_some(ABSENT)) {
                let (interval, command) = (interval.clone(), command.clone());
                versions.push(Version { interval, deadline_ms, command });
            }
        }
    }
}

#[derive(Debug)]
enum Content {
    Names(HashSet<String>),
    Count(usize),
}

struct Listing {
    command: &'static str,
    interval: Interval,
    /// The slots that the listing must cover.
    slots: Vec<RangeInclusive<u16>>,
    content: Content,
}

fn parse_names(reply: &Value) -> Option<HashSet<String>> {
    reply.as_array()?.iter().map(|name| name.as_str().map(str::to_owned)).collect()
}

/// Scans the nodes of one slot map in turn, as a cluster client does. `None` is a failure.
fn scan_cluster(seed_address: &str) -> Option<Listing> {
    let start_ms = read_clock_ms();
    let owners = Connection::open(seed_address).ok()?.read_slot_map().ok()?;
    let mut names = HashSet::new();
    for address in HashSet::<&String>::from_iter(owners.iter().map(|owner| &owner.address)) {
        let (mut connection, mut cursor) = (Connection::open(address).ok()?, 0);
        loop {
            let reply = connection.try_call(["SCAN", &cursor.to_string(), "COUNT", "300"]).ok()?;
            let [next_cursor, page] = reply.as_array()? else { panic!("SCAN returned {reply:?}") };
            names.extend(parse_names(page).unwrap());
            cursor = next_cursor.as_integer().unwrap();
            if cursor == 0 {
                break;
            }
        }
    }
    let (interval, slots) = (start_ms..=read_clock_ms(), vec![0..=u16::MAX]);
    Some(Listing { command: "SCAN", interval, slots, content: Content::Names(names) })
}

/// Sends KEYS or DBSIZE. `None` is a failure, or a change of the slots that the node serves.
fn list_node(address: &str, command: &'static str, probe_keys: &[String]) -> Option<Listing> {
    let mut connection = Connection::open(address).ok()?;
    let find_slots = |connection: &mut Connection| {
        let mut slots = Vec::new();
        for key in probe_keys {
            match get_error_code(&connection.try_call(["EXISTS", key]).ok()?) {
                None => slots.push(hash_slot(key.as_bytes())..=hash_slot(key.as_bytes())),
                Some("MOVED") => {}
                Some(_) => return None,
            }
        }
        Some(slots)
    };
    let (slots, start_ms) = (find_slots(&mut connection)?, read_clock_ms());
    let content = match connection.try_call(split_command(command)).ok()? {
        Value::Integer(count) => Content::Count(count as usize),
        reply => Content::Names(parse_names(&reply)?),
    };
    let interval = start_ms..=read_clock_ms();
    (find_slots(&mut connection)? == slots).then_some(Listing { command, interval, slots, content })
}

fn check_listing(listing: &Listing, keys: &HashMap<String, Vec<Version>>, clock_error: ClockError) {
    let Listing { command, interval, slots, content } = listing;
    let (mut min_count, mut max_count) = (0, 0);
    for (key, versions) in keys {
        let is_covered = slots.iter().any(|range| range.contains(&hash_slot(key.as_bytes())));
        let (must_exist, may_exist) = find_presence(versions, interval, clock_error);
        min_count += usize::from(is_covered && must_exist);
        max_count += usize::from(is_covered && may_exist);
        if let Content::Names(names) = content {
            let is_listed = names.contains(key);
            let is_legal = if is_listed { may_exist } else { !(is_covered && must_exist) };
            assert!(
                is_legal,
                "{command} in {interval:?}, {key} is listed: {is_listed}, {versions:?}"
            );
        }
    }
    if let Content::Count(count) = content {
        let expected = min_count..=max_count;
        assert!(
            expected.contains(count),
            "{command} in {interval:?}: {count}, expected {expected:?}"
        );
    }
}

fn record_and_check(
    clock_error: ClockError,
    inject_faults: fn(&mut Cluster, &mut ChaCha8Rng, &[String]),
) {
    let mut generator = create_generator();
    let mut cluster = Cluster::builder().env("TERCET_MEMTABLE_SIZE", "2MiB").start();
    let addresses = &cluster.get_addresses(Role::Compute);
    let tags =
        &Vec::from_iter((0..SLOT_COUNT).map(|_| format!("{{{}}}", generator.random::<u32>())));
    let create_writer =
        |tag: &String| Writer::new(addresses, tag, ChaCha8Rng::from_rng(&mut generator));
    let mut writers = Vec::from_iter(tags.iter().map(create_writer));
    let list_keys = |address: &str, kind: usize| match kind {
        0 => scan_cluster(address),
        _ => list_node(address, ["KEYS *", "DBSIZE"][kind - 1], tags),
    };
    let is_stopped = &AtomicBool::new(false);
    let mut listings: Vec<_> = std::thread::scope(|scope| {
        let stop_guard = StopGuard(is_stopped);
        for writer in &mut writers {
            scope.spawn(move || {
                while !is_stopped.load(Relaxed) {
                    writer.send_pipeline(clock_error);
                    sleep(Duration::from_millis(10));
                }
            });
        }
        // A node drops the tables of lost slots while it is at its limit, so the limit alternates.
        scope.spawn(move || {
            let limits = ["1mb", "0"].into_iter().cycle().zip(addresses.iter().cycle());
            for (limit, address) in limits.take_while(|_| !is_stopped.load(Relaxed)) {
                _ = Connection::open_with_timeout(address, MEMORY_LIMIT_INTERVAL).and_then(
                    |mut connection| connection.try_call(["CONFIG", "SET", "maxmemory", limit]),
                );
                sleep(MEMORY_LIMIT_INTERVAL);
            }
        });
        let threads = [0, 1, 2].map(|kind| {
            scope.spawn(move || {
                let attempts = addresses.iter().cycle().take_while(|_| !is_stopped.load(Relaxed));
                let attempts = attempts.inspect(|_| sleep(Duration::from_millis(150)));
                Vec::from_iter(attempts.filter_map(|address| list_keys(address, kind)))
            })
        });
        sleep(MEMORY_LIMIT_INTERVAL);
        inject_faults(&mut cluster, &mut generator, tags);
        drop(stop_guard);
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });

    // Without writes the bounds are tight. The second audit has only what storage holds.
    for restarted_nodes in [Vec::new(), cluster.find_nodes(Role::Compute)] {
        restart_nodes(&mut cluster, &restarted_nodes, Duration::ZERO);
        for (address, kind) in
            addresses.iter().flat_map(|address| [2, 1, 0].map(|kind| (address, kind)))
        {
            listings
                .push(wait_for_value("a listing", DEFAULT_TIMEOUT, || list_keys(address, kind)));
        }
    }
    let command_count: usize = writers.iter().map(|writer| writer.command_count).sum();
    println!("{command_count} commands, {} listings", listings.len());
    let keys = writers.into_iter().flat_map(|writer| writer.keys).collect();
    listings.iter().for_each(|listing| check_listing(listing, &keys, clock_error));
}

#[test]
fn listings_are_exact_while_owners_fail() {
    record_and_check(ClockError::default(), inject_owner_faults);
}

#[test]
fn listings_are_exact_under_faults() {
    record_and_check(ClockError::default(), |cluster, generator, _| {
        run_schedule(cluster, generator, FAULTS, inject_fault);
    });
}

#[test]
#[cfg(target_arch = "x86_64")]
fn listings_follow_storage_time_despite_wrong_clocks() {
    const OFFSET_MS: i64 = 2 * 3_600_000;
    // The corrected time is rounded to a millisecond, and lags by the age of a lease grant on arrival.
    let clock_error = ClockError {
        max_lead_ms: 1,
        max_lag_ms: tercet_log::LEASE_DURATION.as_millis() as u64 + 1,
    };
    record_and_check(clock_error, |cluster, generator, tags| {
        let nodes = cluster.find_nodes(Role::Compute);
        for (&index, offset_ms) in nodes.iter().zip([OFFSET_MS, -OFFSET_MS]) {
            let path = cluster.directory().join(format!("clock-{index}"));
            tercet_testkit::ShiftedClock::create(&path, offset_ms)
                .apply_to_node(cluster.node_mut(index));
            restart_nodes(cluster, &[index], Duration::ZERO);
            crate::faults::wait_until_ready(cluster);
        }
        inject_owner_faults(cluster, generator, tags);
    });
}
