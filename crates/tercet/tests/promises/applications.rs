//! Small applications that run during faults, each with an invariant of its own.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use crate::sequences::inject_owner_faults;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{
    Cluster, ClusterClient, Connection, DEFAULT_TIMEOUT, Role, Value, wait_for_value,
};

use crate::faults::{
    SlotConnection, StopGuard, create_generator, get_error_code, inject_faults, is_retryable,
    split_command,
};

const SLOTS_PER_APPLICATION: usize = 3;
const REQUEST_INTERVAL: Duration = Duration::from_millis(5);

/// One application's slot and lifetime.
struct Context<'a> {
    addresses: &'a [String],
    tag: String,
    is_stopped: &'a AtomicBool,
}

/// A write's outcome, as the guarantees define it.
enum Outcome {
    Acknowledged(Value),
    Refused,
    Unknown,
}

impl Context<'_> {
    fn connect(&self, client_index: usize) -> SlotConnection {
        SlotConnection::new(self.addresses, &self.tag, client_index)
    }

    /// Yields 0, 1, 2 and so on at a limited rate, until the faults have ended.
    fn iter_rounds(&self) -> impl Iterator<Item = i64> {
        (0..).inspect(|_| sleep(REQUEST_INTERVAL)).take_while(|_| !self.is_stopped.load(Relaxed))
    }

    /// Sends each line of `commands`, with the hash tag in place of `$`.
    fn call_all(&self, connection: &mut SlotConnection, commands: &str) -> Vec<Outcome> {
        let commands = Vec::from_iter(commands.replace('$', &self.tag).lines().map(split_command));
        let Some(exchange) = connection.exchange(&commands) else {
            return commands.iter().map(|_| Outcome::Refused).collect();
        };
        let classify_reply = |index| match exchange.replies.get(index) {
            None => Outcome::Unknown,
            Some(reply) if is_retryable(reply) => Outcome::Refused,
            Some(reply) => match get_error_code(reply) {
                None => Outcome::Acknowledged(reply.clone()),
                Some("UNKNOWNOUTCOME") => Outcome::Unknown,
                Some("EXECABORT") => Outcome::Refused,
                Some(_) => panic!("{commands:?} returned {reply:?}"),
            },
        };
        (0..commands.len()).map(classify_reply).collect()
    }

    fn call(&self, connection: &mut SlotConnection, commands: &str) -> Outcome {
        self.call_all(connection, commands).pop().unwrap()
    }

    fn call_until_success(&self, command: &str) -> Value {
        let mut connection = self.connect(1);
        wait_for_value(command, DEFAULT_TIMEOUT, || match self.call(&mut connection, command) {
            Outcome::Acknowledged(reply) => Some(reply),
            _ => None,
        })
    }
}

fn run_clients<T: Send>(client_count: usize, run_client: impl Fn(usize) -> T + Sync) -> Vec<T> {
    scope(|scope| {
        let run_client = &run_client;
        let threads: Vec<_> =
            (0..client_count).map(|index| scope.spawn(move || run_client(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn find_last_integer(reply: &Value) -> Option<i64> {
    reply.as_array().map_or(reply.as_integer(), |elements| find_last_integer(elements.last()?))
}

/// An element is delivered at most once and in order, and only a pop of unknown outcome loses one.
fn check_queue(context: &Context, push: &str, pop: &str) -> usize {
    let consume = |client_index| {
        let mut connection = context.connect(client_index);
        let (mut elements, mut unknown_count) = (Vec::new(), 0);
        loop {
            let is_last_round = context.is_stopped.load(Relaxed);
            match context.call(&mut connection, pop) {
                Outcome::Acknowledged(Value::Null) if is_last_round => break,
                Outcome::Acknowledged(reply) => elements.extend(find_last_integer(&reply)),
                Outcome::Unknown => unknown_count += 1,
                Outcome::Refused => {}
            }
        }
        assert!(elements.is_sorted(), "{pop} returned elements out of order");
        (elements, unknown_count)
    };
    let (pushes, mut pops) = scope(|scope| {
        let consumers = scope.spawn(|| run_clients(3, consume));
        let mut connection = context.connect(1);
        let push_element =
            |id: i64| context.call(&mut connection, &push.replace('#', &id.to_string()));
        (Vec::from_iter(context.iter_rounds().map(push_element)), consumers.join().unwrap())
    });
    pops.push(consume(1));

    let mut delivered = BTreeSet::new();
    for &id in pops.iter().flat_map(|(elements, _)| elements) {
        assert!(delivered.insert(id as usize), "{pop} returned {id} twice");
        assert!(!matches!(pushes[id as usize], Outcome::Refused), "refused push {id} took effect");
    }
    let is_lost =
        |id: &usize| matches!(pushes[*id], Outcome::Acknowledged(_)) && !delivered.contains(id);
    let lost_ids = Vec::from_iter((0..pushes.len()).filter(is_lost));
    let unknown_count: usize = pops.iter().map(|(_, unknown_count)| unknown_count).sum();
    assert!(lost_ids.len() <= unknown_count, "{pop} lost {lost_ids:?} in {unknown_count} failures");
    delivered.len()
}

fn check_list_queue(context: &Context) -> usize {
    check_queue(context, "RPUSH $queue #", "BLPOP $empty $queue 0.01")
}

fn check_priority_queue(context: &Context) -> usize {
    check_queue(context, "ZADD $queue # #", "BZPOPMIN $queue 0.5")
}

fn check_consumer_group(context: &Context) -> usize {
    context.call_until_success("MULTI\nXGROUP CREATE $queue group 0 MKSTREAM\nEXEC");
    let pop = "XREADGROUP GROUP group consumer COUNT 1 BLOCK 15 STREAMS $queue >";
    check_queue(context, "XADD $queue * id #", pop)
}

/// No two WATCH transactions increment the same value.
fn check_optimistic_counter(context: &Context) -> usize {
    let increment = |client_index| {
        let (mut connection, mut values) = (context.connect(client_index), Vec::new());
        for _ in context.iter_rounds() {
            let replies =
                context.call_all(&mut connection, "UNWATCH\nWATCH $counter\nGET $counter");
            let [_, Outcome::Acknowledged(_), Outcome::Acknowledged(value)] = &replies[..] else {
                continue;
            };
            // The watches of the last client span whole failovers.
            sleep(Duration::from_millis(if client_index == 3 { 700 } else { 0 }));
            let value = value.as_integer().unwrap_or(0) + 1;
            let reply =
                context.call(&mut connection, &format!("MULTI\nSET $counter {value}\nEXEC"));
            if matches!(reply, Outcome::Acknowledged(Value::Array(_))) {
                values.push(value);
            }
        }
        values
    };
    let values = run_clients(4, increment).concat();
    assert_eq!(BTreeSet::from_iter(&values).len(), values.len(), "an update was lost");
    assert!(
        context.call_until_success("GET $counter").as_integer() >= values.iter().copied().max()
    );
    values.len()
}

/// A client that resends only refused commands, as cluster clients do, keeps their order.
fn check_retried_pipelines(context: &Context) -> usize {
    let mut connection = context.connect(1);
    for round in context.iter_rounds().step_by(2) {
        let mut ids = Vec::from_iter(round * 10..round * 10 + 20);
        while !ids.is_empty() {
            let commands: String = ids.iter().map(|id| format!("RPUSH $list {id}\n")).collect();
            let mut outcomes = context.call_all(&mut connection, &commands).into_iter();
            ids.retain(|_| matches!(outcomes.next(), Some(Outcome::Refused)));
        }
    }
    let reply = context.call_until_success("LRANGE $list 0 -1");
    let ids = reply.as_array().unwrap();
    let reordered = ids.windows(2).find(|pair| pair[0].as_integer() >= pair[1].as_integer());
    assert_eq!(reordered, None, "pipelined writes were reordered or repeated");
    ids.len()
}

/// A hash field expires neither early nor late, and stays expired.
fn check_field_expiry(context: &Context) -> usize {
    const TIME_TO_LIVE: Duration = Duration::from_millis(700);
    const CLOCK_TOLERANCE: Duration = Duration::from_millis(5);
    let (mut connection, mut deadlines) = (context.connect(0), Vec::new());
    let mut expired_ids = BTreeSet::new();
    for id in context.iter_rounds() {
        let expire = format!("HPEXPIRE $hash {} FIELDS 1 {id}", TIME_TO_LIVE.as_millis());
        let earliest_deadline = Instant::now() + TIME_TO_LIVE - CLOCK_TOLERANCE;
        let outcome =
            context.call(&mut connection, &format!("MULTI\nHSET $hash {id} 1\n{expire}\nEXEC"));
        let read_start = Instant::now();
        if matches!(outcome, Outcome::Acknowledged(_)) {
            deadlines.push((id, earliest_deadline..read_start + TIME_TO_LIVE + CLOCK_TOLERANCE));
        }
        let Outcome::Acknowledged(reply) = context.call(&mut connection, "HKEYS $hash") else {
            continue;
        };
        let ids =
            BTreeSet::from_iter(reply.as_array().unwrap().iter().filter_map(Value::as_integer));
        assert!(ids.is_disjoint(&expired_ids), "an expired field returned");
        for (id, deadline) in deadlines.extract_if(.., |(id, _)| !ids.contains(id)) {
            assert!(Instant::now() > deadline.start, "field {id} expired early");
            expired_ids.insert(id);
        }
        assert!(deadlines.iter().all(|(_, deadline)| read_start < deadline.end), "late expiry");
    }
    expired_ids.len()
}

/// A keyspace event is sent at most once, and only for a write that is never lost.
fn check_keyspace_events(context: &Context) -> usize {
    let channel_prefix = format!("__keyspace@0__:{}", context.tag);
    let subscribe = |node_index: usize| {
        let mut suffixes = Vec::new();
        for _ in context.iter_rounds() {
            let (address, timeout) = (&context.addresses[node_index], Duration::from_secs(5));
            let Ok(mut connection) = Connection::open_with_timeout(address, timeout) else {
                continue;
            };
            _ = connection.try_call(["PSUBSCRIBE", &format!("{channel_prefix}*")]);
            while let Ok(Value::Array(message)) = connection.receive() {
                let suffix =
                    message[2].as_str().and_then(|name| name.strip_prefix(&channel_prefix));
                suffixes.extend(suffix.map(str::to_owned));
            }
        }
        suffixes
    };
    let suffixes = scope(|scope| {
        let subscribers = scope.spawn(|| run_clients(context.addresses.len(), subscribe));
        let mut connection = context.connect(0);
        for id in context.iter_rounds() {
            context.call(&mut connection, &format!("SADD ${id} member"));
        }
        subscribers.join().unwrap().concat()
    });
    let keys = BTreeSet::from_iter(suffixes.iter().map(|suffix| format!(" ${suffix}")));
    let key_count = context.call_until_success(&format!("EXISTS{}", String::from_iter(keys)));
    assert_eq!(key_count.as_integer(), Some(suffixes.len() as i64), "a false or repeated event");
    suffixes.len()
}

/// A cached key that keeps changing is invalidated, or its connection closes.
fn check_client_cache(context: &Context) -> usize {
    let key = format!("{}counter", context.tag);
    let mut client = ClusterClient::new(context.addresses.to_vec());
    let (mut invalidation_count, is_reader_finished) = (0, AtomicBool::new(false));
    scope(|scope| {
        let _stop_guard = StopGuard(&is_reader_finished);
        let writer =
            Context { tag: context.tag.clone(), is_stopped: &is_reader_finished, ..*context };
        scope.spawn(move || {
            let mut connection = writer.connect(0);
            writer.iter_rounds().for_each(|_| drop(writer.call(&mut connection, "INCR $counter")));
        });
        let mut cache_key = || -> std::io::Result<()> {
            let mut connection = client.connect_to_owner(&key)?;
            connection.try_call(["HELLO", "3"])?;
            connection.try_call(["CLIENT", "TRACKING", "ON"])?;
            while !context.is_stopped.load(Relaxed)
                && !is_retryable(&connection.try_call(["GET", &key])?)
            {
                let start = Instant::now();
                let message = connection.receive();
                assert!(start.elapsed() < DEFAULT_TIMEOUT / 2, "the cached key stayed valid");
                assert!(matches!(message?, Value::Push(_)), "an invalidation preceded its read");
                invalidation_count += 1;
            }
            Ok(())
        };
        context.iter_rounds().for_each(|_| drop(cache_key()));
    });
    invalidation_count
}

fn check_applications(read_mode: &str, inject_faults: fn(&mut Cluster, &mut ChaCha8Rng)) {
    /// Returns the number of operations that it checked.
    type Application = fn(&Context) -> usize;
    let applications: [(&str, Application); 8] = [
        ("list queue", check_list_queue),
        ("priority queue", check_priority_queue),
        ("consumer group", check_consumer_group),
        ("optimistic counter", check_optimistic_counter),
        ("retried pipelines", check_retried_pipelines),
        ("field expiry", check_field_expiry),
        ("keyspace events", check_keyspace_events),
        ("client cache", check_client_cache),
    ];
    let mut generator = create_generator();
    let mut cluster = Cluster::builder().env("TERCET_READ_MODE", read_mode).start();
    assert!(cluster.connect().call(["CONFIG", "SET", "notify-keyspace-events", "Ks"]).is_ok());
    let (addresses, is_stopped) = (&cluster.get_addresses(Role::Compute), &AtomicBool::new(false));
    scope(|scope| {
        let _stop_guard = StopGuard(is_stopped);
        for (name, check) in applications.repeat(SLOTS_PER_APPLICATION) {
            let tag = format!("{{{}}}", generator.random::<u32>());
            scope.spawn(move || {
                let operation_count = check(&Context { addresses, tag, is_stopped });
                println!("{name}: {operation_count} operations");
                assert!(operation_count > 0, "{name} made no progress");
            });
        }
        inject_faults(&mut cluster, &mut generator);
    });
}

#[test]
fn applications_keep_their_invariants_with_lease_reads() {
    check_applications("lease", inject_faults);
}

#[test]
fn applications_keep_their_invariants_with_quorum_reads() {
    check_applications("quorum", inject_faults);
}

#[test]
fn applications_keep_their_invariants_across_warm_returns() {
    check_applications("lease", |cluster, generator| {
        // These keys have three different owners.
        inject_owner_faults(cluster, generator, &["a", "b", "c"].map(str::to_owned));
    });
}
