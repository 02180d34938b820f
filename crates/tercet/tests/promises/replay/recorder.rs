//! Sends the workload, and records each request with its reply.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Instant;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{DEFAULT_TIMEOUT, Value, wait_for_value, wait_until};

use super::workload::{Command, KeyGroup};
use crate::faults::{Exchange, SlotConnection, get_error_code, is_retryable, split_command};

/// Executes each argument after the first as a command on undeclared keys. With a first argument of
/// `loop`, it then runs until `script-time-limit` undoes it.
const SCRIPT: &str = "
    local replies = {}
    for index = 2, #ARGV do
        local words = {}
        for word in string.gmatch(ARGV[index], '%S+') do words[#words + 1] = word end
        replies[index - 1] = (index == 2 and redis.call or redis.pcall)(unpack(words))
    end
    while ARGV[1] == 'loop' do end
    return replies";

#[derive(Clone, Debug)]
pub enum Outcome {
    Acknowledged(Vec<Value>),
    /// The error code promises that nothing was written.
    Refused(String),
    Unknown,
    NoReply,
}

#[derive(Clone, Debug)]
pub struct Write {
    /// The first command appends the write's ID to the order key.
    pub commands: Vec<Command>,
    pub interval: Range<Instant>,
    /// The ID of the first write of the same pipeline.
    pub pipeline_id: i64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub command: Command,
    pub interval: Range<Instant>,
    /// The acknowledged write that precedes it in its pipeline.
    pub preceding_write_id: Option<i64>,
    pub reply: Value,
}

#[derive(Clone, Default)]
pub struct History {
    /// By ID. IDs increase within a pipeline.
    pub writes: BTreeMap<i64, Write>,
    pub reads: Vec<Read>,
}

impl History {
    pub fn merge(&mut self, other: Self) {
        self.writes.extend(other.writes);
        self.reads.extend(other.reads);
    }

    pub fn summarize(&self, order: &[i64]) -> String {
        let applied_ids: HashSet<_> = order.iter().collect();
        let mut counts = BTreeMap::<_, usize>::new();
        for (id, write) in &self.writes {
            let name = match (&write.outcome, applied_ids.contains(id)) {
                (Outcome::Acknowledged(_), _) => "acknowledged",
                (Outcome::Refused(code), _) => code,
                (Outcome::Unknown, true) => "UNKNOWNOUTCOME, applied",
                (Outcome::Unknown, false) => "UNKNOWNOUTCOME, not applied",
                (Outcome::NoReply, true) => "no reply, applied",
                (Outcome::NoReply, false) => "no reply, not applied",
            };
            *counts.entry(name).or_default() += 1;
        }
        format!("{} reads, writes {counts:?}", self.reads.len())
    }
}

#[derive(Clone, Copy)]
enum Wrapper {
    Transaction,
    Script,
    EndlessScript,
}

impl Wrapper {
    fn wrap_commands(self, commands: &[Command]) -> Vec<Command> {
        let mode = match self {
            Self::Transaction => {
                return [&[split_command("MULTI")], commands, &[split_command("EXEC")]].concat();
            }
            Self::Script => "return",
            Self::EndlessScript => "loop",
        };
        let prefix = ["EVAL", SCRIPT, "1", &commands[0][1], mode].map(str::to_owned);
        vec![prefix.into_iter().chain(commands.iter().map(|command| command.join(" "))).collect()]
    }
}

fn classify_reply(reply: Option<&Value>) -> Outcome {
    let Some(reply) = reply else { return Outcome::NoReply };
    match (reply, get_error_code(reply)) {
        (Value::Array(replies), _) => Outcome::Acknowledged(replies.clone()),
        (_, Some("UNKNOWNOUTCOME")) => Outcome::Unknown,
        (_, Some(code)) if is_retryable(reply) || matches!(code, "EXECABORT" | "OOM") => {
            Outcome::Refused(code.to_owned())
        }
        (Value::Error(message), _) if message.starts_with("ERR Script killed") => {
            Outcome::Refused("killed".to_owned())
        }
        _ => panic!("unexpected reply to a write: {reply:?}"),
    }
}

pub struct Recorder<'a> {
    group: &'a KeyGroup,
    connection: SlotConnection,
    generator: ChaCha8Rng,
    pub history: History,
}

impl<'a> Recorder<'a> {
    pub fn new(
        addresses: &[String],
        group: &'a KeyGroup,
        client_index: usize,
        generator: ChaCha8Rng,
    ) -> Self {
        let connection = SlotConnection::new(addresses, &group.tag, client_index);
        Self { group, connection, generator, history: History::default() }
    }

    pub fn send_random_pipeline(&mut self, has_writes: bool) {
        let (group, generator) = (self.group, &mut self.generator);
        let write_count = if has_writes { generator.random_range(1..5) } else { 0 };
        let generate_write = |_| {
            let wrapper = match generator.random_range(0..1000) {
                0 => Wrapper::EndlessScript,
                1..200 => Wrapper::Script,
                _ => Wrapper::Transaction,
            };
            let command_count = generator.random_range(1..4);
            (wrapper, (0..command_count).map(|_| group.generate_write(generator)).collect())
        };
        let writes = (0..write_count).map(generate_write).collect();
        let read_count = generator.random_range(1..5);
        let reads = (0..read_count).map(|_| group.generate_read(generator)).collect();
        self.send_pipeline(writes, reads);
    }

    pub fn fill_keys(&mut self) {
        for commands in self.group.generate_contents().chunks(1000) {
            wait_until("the initial contents are written", DEFAULT_TIMEOUT, || {
                self.send_pipeline(vec![(Wrapper::Transaction, commands.to_vec())], Vec::new())
            });
        }
    }

    pub fn read_all_keys(&mut self) {
        for command in self.group.generate_audit() {
            wait_until(&format!("a reply to {command:?}"), DEFAULT_TIMEOUT, || {
                self.send_pipeline(Vec::new(), vec![command.clone()])
            });
        }
    }

    /// Returns the IDs of the writes that took effect, in order.
    pub fn read_write_order(&mut self) -> Vec<i64> {
        let commands = [split_command(&format!("LRANGE {} 0 -1", self.group.get_order_key()))];
        wait_for_value("the order of the writes", DEFAULT_TIMEOUT, || {
            let exchange = self.connection.exchange(&commands)?;
            exchange.replies.first()?.as_array()?.iter().map(Value::as_integer).collect()
        })
    }

    /// Returns whether every write and read succeeded.
    fn send_pipeline(&mut self, writes: Vec<(Wrapper, Vec<Command>)>, reads: Vec<Command>) -> bool {
        static NEXT_ID: AtomicI64 = AtomicI64::new(0);
        let pipeline_id = NEXT_ID.fetch_add(writes.len() as i64, Relaxed);
        let (mut requests, mut sent_writes) = (Vec::new(), Vec::new());
        for (id, (wrapper, mut commands)) in (pipeline_id..).zip(writes) {
            commands
                .insert(0, split_command(&format!("RPUSH {} {id}", self.group.get_order_key())));
            requests.extend(wrapper.wrap_commands(&commands));
            sent_writes.push((id, commands, requests.len() - 1));
        }
        let first_read_index = requests.len();
        requests.extend_from_slice(&reads);
        let Some(Exchange { interval, replies }) = self.connection.exchange(&requests) else {
            return false;
        };

        let mut is_complete = replies.len() == requests.len();
        let mut preceding_write_id = None;
        for (id, commands, reply_index) in sent_writes {
            let (outcome, interval) = (classify_reply(replies.get(reply_index)), interval.clone());
            match outcome {
                Outcome::Acknowledged(_) => preceding_write_id = Some(id),
                _ => is_complete = false,
            }
            self.history.writes.insert(id, Write { commands, interval, pipeline_id, outcome });
        }
        for (command, reply) in reads.into_iter().zip(replies.into_iter().skip(first_read_index)) {
            if is_retryable(&reply) {
                is_complete = false;
            } else {
                let interval = interval.clone();
                self.history.reads.push(Read { command, interval, preceding_write_id, reply });
            }
        }
        is_complete
    }
}
