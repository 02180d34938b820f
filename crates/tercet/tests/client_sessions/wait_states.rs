//! Wherever a request waits, its preconditions are checked again before it executes.

use std::thread::sleep;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, Value, wait_until};

use crate::pipeline_end::start_busy_script;
use crate::support::Client;
use crate::uncommitted_writes::{pause_all_threads, resume_storage};

/// Exceeds the lease, and the wait after which a closed connection's request is discarded.
const LONG_WAIT: Duration = Duration::from_millis(400);
const WATCHED_TTL: Duration = Duration::from_millis(300);
/// Its slot is another one of the owner of `a`.
const OTHER_KEY: &str = "d";
const SOURCE: &str = "return(redis.call('INCR',KEYS[1]))";

#[derive(Clone, Copy, PartialEq)]
enum WaitState {
    Pause,
    SlotLock,
    DelegatedSlotLock,
    ForwardedSlotLock,
    EarlierBlockedCommand,
    EarlierParkedCommand,
    ReplyBuffer,
    Commit,
    Lease,
    KeyLoad,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Disconnect,
    Revoke,
    Move,
    WatchedChange,
}

use {Event::*, WaitState::*};

impl WaitState {
    fn blocks_other_writes(self) -> bool {
        matches!(self, Pause | Commit | Lease)
    }

    /// Pipelines that increment `{a}count` after the wait.
    fn make_pipelines(self, event: Event) -> Vec<String> {
        let prefix = match self {
            EarlierBlockedCommand => "BLPOP {a}list 0\n".to_owned(),
            EarlierParkedCommand => "EXISTS e\n".to_owned(),
            ReplyBuffer => "GET {a}large\n".repeat(20),
            Commit => "INCR {a}other\nWAIT 2 0\n".to_owned(),
            _ => String::new(),
        };
        let padding = " x".repeat(if self == DelegatedSlotLock { 17_000 } else { 0 });
        let load = if self == KeyLoad { "BITCOUNT {a}large\n" } else { "" };
        let script = format!("EVAL {SOURCE} 1 {{a}}count{padding}");
        let requests = [format!("MULTI\n{load}{script}\nEXEC"), script, "INCR {a}count".to_owned()];
        let count = if event == WatchedChange || self == KeyLoad { 1 } else { requests.len() };
        requests[..count].iter().map(|request| format!("{prefix}{request}")).collect()
    }

    fn start_cluster(self) -> Cluster {
        let mut cluster =
            Cluster::builder().compute_nodes(if self == KeyLoad { 1 } else { 3 }).start();
        cluster.connect().call_until_success(["SETRANGE", "{a}large", "3000000", "x"]);
        if self == KeyLoad {
            let value = Vec::from_iter((0..3 << 20).map(|_| rand::random::<u8>()));
            cluster.connect().call_until_success([b"SET", &b"{a}large"[..], &value]);
            let owner = cluster.find_owner("a");
            cluster.node_mut(owner).set_flag("--max-total-load-rate", "1MB");
            cluster.restart(owner);
            cluster.connect().call_until_success(["GET", "a"]);
        }
        cluster
    }

    /// Returns a connection that must stay open.
    fn begin_wait(self, cluster: &Cluster, admin: &mut Client) -> Option<Client> {
        match self {
            Pause => admin.assert_replies("CLIENT PAUSE 600000 WRITE", "+OK"),
            SlotLock | DelegatedSlotLock | ForwardedSlotLock | EarlierParkedCommand => {
                let key = if self == EarlierParkedCommand { "e" } else { "a" };
                let script_client = start_busy_script(cluster, key);
                admin.assert_replies("CONFIG SET busy-reply-threshold 600000", "+OK");
                return Some(script_client);
            }
            Commit | Lease => {
                for &index in &cluster.find_nodes(Role::Storage)[..2] {
                    pause_all_threads(cluster, index);
                }
                sleep(if self == Lease { LONG_WAIT } else { Duration::ZERO });
            }
            EarlierBlockedCommand | ReplyBuffer | KeyLoad => {}
        }
        None
    }

    fn end_wait(self, cluster: &Cluster, admin: &mut Client) {
        match self {
            Pause => admin.assert_replies("CLIENT UNPAUSE", "+OK"),
            SlotLock | DelegatedSlotLock | ForwardedSlotLock | EarlierParkedCommand => {
                admin.call("SCRIPT KILL");
            }
            Commit | Lease => resume_storage(cluster),
            EarlierBlockedCommand => {
                cluster.connect().call_until_success(["RPUSH", "{a}list", "1", "2", "3"]);
            }
            ReplyBuffer | KeyLoad => {}
        }
    }
}

fn connect_user(cluster: &Cluster, state: WaitState, event: Event, pipeline: &str) -> Client {
    let mut client = match state {
        // A connection with WATCH is never forwarded.
        ForwardedSlotLock if event != WatchedChange => {
            let library = if pipeline.contains("MULTI") { "SE.Redis" } else { "Lettuce" };
            Client::connect_to_owner(cluster, "b").set_library(library, "6.3.2")
        }
        KeyLoad => {
            let connect =
                || Client::connect_to_owner(cluster, "a").set_library("redis-rs", "1.8.0");
            // Its writes are refused briefly after the restart.
            connect().wait_for_reply("DEL {a}absent", "0");
            connect()
        }
        _ => Client::connect_to_owner(cluster, "a"),
    };
    client.wait_for_reply("AUTH app x", "+OK");
    if event == WatchedChange {
        let ttl_ms = if state.blocks_other_writes() { WATCHED_TTL.as_millis() } else { 600_000 };
        wait_until("the key is watched before it expires", DEFAULT_TIMEOUT, || {
            let commands = format!("UNWATCH\nSET {OTHER_KEY} 1 PX {ttl_ms}\nWATCH {OTHER_KEY}");
            client.assert_replies(&commands, "+OK | +OK | +OK");
            client.call(&format!("EXISTS {OTHER_KEY}")).as_integer() == Some(1)
        });
    }
    client
}

fn check_event(state: WaitState, event: Event) {
    let mut cluster = state.start_cluster();
    let address = cluster.node(cluster.find_owner("a")).address.clone();
    let mut admin = Client::connect(&address);
    admin.assert_replies("ACL SETUSER app on nopass ~* +@all", "+OK");
    let pipelines = state.make_pipelines(event);
    let mut clients = Vec::from_iter(
        pipelines.iter().map(|pipeline| connect_user(&cluster, state, event, pipeline)),
    );
    let _script_client = state.begin_wait(&cluster, &mut admin);
    for (client, pipeline) in clients.iter_mut().zip(&pipelines) {
        let mut encoded = b"PING\n".to_vec();
        for line in pipeline.lines() {
            tercet_resp::encode_request(&mut encoded, &Vec::from_iter(line.split(' ')));
        }
        // A node without a lease may close the connection.
        _ = client.0.send_raw(&encoded).and_then(|()| client.0.receive());
    }
    match event {
        Disconnect => clients.drain(..).for_each(Client::close),
        Revoke => wait_until("the permission is revoked", DEFAULT_TIMEOUT, || {
            let reply = Client::connect(&address).0.try_call(["ACL", "SETUSER", "app", "-incr"]);
            reply.is_ok_and(|reply| reply.is_ok())
        }),
        Move => {
            if state == KeyLoad {
                cluster.add_node(Role::Compute, "b");
            }
            wait_until("another node can take the slots", DEFAULT_TIMEOUT, || {
                cluster
                    .build_command(&["drain", "--no-wait", &address])
                    .output()
                    .unwrap()
                    .status
                    .success()
            });
        }
        WatchedChange if state.blocks_other_writes() => {}
        WatchedChange => admin.assert_replies(&format!("SET {OTHER_KEY} 2"), "+OK"),
    }
    sleep(LONG_WAIT);
    // Nothing holds a load back, so on a slow machine it can end before the event.
    if state == KeyLoad && admin.call("EXISTS {a}count").as_integer() == Some(1) {
        return println!("the load ended before {event:?}");
    }
    state.end_wait(&cluster, &mut admin);

    let (mut success_count, mut unknown_count) = (0, 0);
    for (mut client, pipeline) in clients.into_iter().zip(&pipelines) {
        let reply = pipeline.lines().try_fold(Value::Null, |_, _| client.0.receive());
        println!("{event:?}: {reply:?}");
        match reply {
            Ok(reply) if reply.as_error().is_some_and(|error| error.contains("UNKNOWNOUTCOME")) => {
                unknown_count += 1
            }
            Ok(reply) => {
                let last_reply = reply.as_array().and_then(<[_]>::last).unwrap_or(&reply);
                success_count += i64::from(last_reply.as_integer().is_some());
            }
            Err(_) => unknown_count += 1,
        }
    }
    wait_until("the user's connections are closed", DEFAULT_TIMEOUT, || {
        let list = Client::connect(&address).0.try_call(["CLIENT", "LIST"]);
        list.is_ok_and(|list| !list.as_str().unwrap().contains("user=app"))
    });
    let count =
        cluster.connect().call_until_success(["INCRBY", "{a}count", "0"]).as_integer().unwrap();
    let max_count = if event == Move { success_count + unknown_count } else { 0 };
    assert!(
        (success_count..=max_count).contains(&count),
        "{event:?}: count {count}, success_count {success_count}"
    );
}

macro_rules! test_wait_states {
    ($($name:ident: $state:expr,)*) => {$(
        #[test]
        fn $name() {
            for event in [Disconnect, Revoke, Move, WatchedChange] {
                check_event($state, event);
            }
        }
    )*};
}

test_wait_states! {
    request_is_revalidated_after_client_pause: Pause,
    request_is_revalidated_after_a_slot_lock: SlotLock,
    delegated_request_is_revalidated_after_a_slot_lock: DelegatedSlotLock,
    forwarded_request_is_revalidated_after_a_slot_lock: ForwardedSlotLock,
    request_is_revalidated_after_a_blocked_command: EarlierBlockedCommand,
    request_is_revalidated_after_a_parked_command: EarlierParkedCommand,
    request_is_revalidated_after_a_full_reply_buffer: ReplyBuffer,
    request_is_revalidated_after_a_commit: Commit,
    request_is_revalidated_after_a_lease_renewal: Lease,
    request_is_revalidated_after_a_key_load: KeyLoad,
}
