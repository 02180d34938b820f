//! The servers under comparison.

mod cluster;
mod effect_store;
mod in_process;
mod reference;
mod replicas;

pub use cluster::ClusterServer;
pub use in_process::InProcessServer;
pub use reference::{Reference, ReferenceProgram};
pub use replicas::ReplicaServer;
use tercet_resp::{Protocol, encode_request};
use tercet_testkit::Connection;

use crate::{Mode, Request};

/// Requests whose keys all have `hash_tag`.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub hash_tag: &'a str,
    pub protocol: Protocol,
    pub requests: &'a [Request],
}

/// A keyspace event's key and name.
pub type Event = (String, String);

/// A form of Tercet to test.
pub trait Server {
    fn get_modes(&self) -> &'static [Mode];

    /// Returns the encoded reply to each request.
    fn execute_batch(&mut self, batch: Batch) -> Vec<Vec<u8>>;

    /// Returns the keyspace events since the last call, if this server reports them.
    fn take_events(&mut self) -> Option<Vec<Event>>;

    /// Discards state held in memory, so that it must be rebuilt from logged effects.
    fn force_recovery(&mut self);

    /// Evicts values from memory, so that commands must fetch them.
    fn force_eviction(&mut self);
}

const SCRIPT: &str = "redis.setresp(tonumber(ARGV[1])) return redis.pcall(unpack(ARGV, 2))";

fn execute_on_connection(connection: &mut Connection, batch: Batch) -> Vec<Vec<u8>> {
    execute_with_script_command(connection, batch, "EVAL")
}

fn execute_with_script_command(
    connection: &mut Connection,
    batch: Batch,
    script_command: &str,
) -> Vec<Vec<u8>> {
    let version = if batch.protocol == Protocol::Resp3 { "3" } else { "2" };
    let mut output = Vec::new();
    encode_request(&mut output, &["HELLO", version]);
    for request in batch.requests {
        match request.mode {
            Mode::Direct => encode_request(&mut output, &request.command),
            Mode::Multi => {
                encode_request(&mut output, &["MULTI"]);
                encode_request(&mut output, &request.command);
                encode_request(&mut output, &["EXEC"]);
            }
            Mode::Script => {
                let prefix =
                    [script_command, SCRIPT, "1", batch.hash_tag, version].map(str::as_bytes);
                encode_request(&mut output, &[&prefix[..], &request.get_arguments()].concat());
            }
        }
    }
    connection.send_raw(&output).expect("cannot send the batch");
    connection.receive_raw().expect("no reply to HELLO");
    let read_reply = |request: &Request| {
        let mut receive = || {
            connection
                .receive_raw()
                .unwrap_or_else(|error| panic!("no reply to {request}: {error}"))
                .to_vec()
        };
        if request.mode != Mode::Multi {
            return receive();
        }
        let [_, queue_reply, exec_reply] = [receive(), receive(), receive()];
        if exec_reply.starts_with(b"-EXECABORT") {
            queue_reply
        } else {
            exec_reply.strip_prefix(b"*1\r\n").unwrap_or(&exec_reply).to_vec()
        }
    };
    batch.requests.iter().map(read_reply).collect()
}
