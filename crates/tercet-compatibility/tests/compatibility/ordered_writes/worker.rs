//! One caller of a library, which sends the requests of its workload and records their replies.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write as _};
use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::Value;
use tercet_testkit::{DEFAULT_TIMEOUT, wait_for_value};

use super::driver::{Api, Request};
use super::history::{Constraint, Outcome, Write};

/// The hash tags of the slot that the faults target, of an adjacent slot, and of one on another node.
pub const TAGS: [&str; 3] = ["order", "order19542", "b"];
/// The members of each slot's sorted set that workers read.
pub const READ_MEMBER_COUNT: u64 = 1000;
/// Each worker has this many write IDs. The list of a guard starts with the ID 0.
const IDS_PER_WORKER: u64 = 1_000_000_000;
const PIPELINE_LENGTH: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Workload {
    Commands,
    /// Commands at a fixed rate, without a wait for their replies.
    ConcurrentCommands,
    Pipelines,
    /// Pipelines for this many of [`TAGS`].
    MultiSlotPipelines(u64),
    Transactions,
    Watch,
    ConditionalExec,
}

pub fn make_board_key(tag: &str) -> String {
    format!("{{{tag}}}:board")
}

/// The member's rank is `index`.
pub fn make_member(index: u64) -> String {
    format!("{index:0100}")
}

pub fn make_guard_key(list_key: &str) -> String {
    format!("{list_key}:guard")
}

#[derive(Default)]
pub struct Progress {
    pub is_stopping: AtomicBool,
    /// Includes aborted transactions, since workers compete for a guard.
    pub answered_write_count: AtomicU64,
    pub last_error: Mutex<String>,
}

#[derive(Default)]
pub struct History {
    pub writes_by_key: BTreeMap<String, Vec<Write>>,
    /// The number of failed requests for each message, without its digits.
    pub error_counts: BTreeMap<String, usize>,
}

#[derive(Clone)]
pub struct Worker {
    pub index: u64,
    pub client_id: usize,
    pub workload: Workload,
    /// Workers with the same name write to the same lists.
    pub list_name: String,
    pub interval: Duration,
    pub progress: Arc<Progress>,
}

enum Operation {
    Push { key: String, id: u64, constraint: Constraint },
    ReadRank { key: String, rank: u64 },
    SetGuard { key: String, id: u64 },
}

impl Operation {
    fn encode(&self) -> Vec<String> {
        match self {
            Self::Push { key, id, .. } => vec!["RPUSH".into(), key.clone(), id.to_string()],
            Self::ReadRank { key, rank } => vec!["ZRANK".into(), key.clone(), make_member(*rank)],
            Self::SetGuard { key, id } => vec!["SET".into(), key.clone(), id.to_string()],
        }
    }
}

struct DriverConnection {
    stream: BufReader<TcpStream>,
    client_id: usize,
}

impl DriverConnection {
    fn send_request(&self, api: Api, commands: Vec<Vec<String>>) {
        let request = Request { client_id: self.client_id, api, commands };
        let line = serde_json::to_string(&request).unwrap() + "\n";
        self.stream.get_ref().write_all(line.as_bytes()).unwrap();
    }

    fn receive_response(&mut self) -> Value {
        let mut line = String::new();
        self.stream.read_line(&mut line).expect("the library has not answered a request");
        line.parse().expect("the driver has exited")
    }

    fn call(&mut self, api: Api, commands: Vec<Vec<String>>) -> Value {
        self.send_request(api, commands);
        self.receive_response()
    }
}

impl Worker {
    pub fn make_list_key(&self, tag: &str) -> String {
        format!("{{{tag}}}:{}", self.list_name)
    }

    pub fn run(&self, driver_port: u16) -> History {
        let stream = wait_for_value("the driver listens", DEFAULT_TIMEOUT, || {
            TcpStream::connect(("127.0.0.1", driver_port)).ok()
        });
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(DEFAULT_TIMEOUT)).unwrap();
        let wrap_stream =
            |stream| DriverConnection { stream: BufReader::new(stream), client_id: self.client_id };
        let (sender, mut connection) =
            (wrap_stream(stream.try_clone().unwrap()), wrap_stream(stream));
        let mut history = History::default();
        let sequences = (1..).take_while(|_| {
            std::thread::sleep(self.interval);
            !self.progress.is_stopping.load(Relaxed)
        });
        if self.workload == Workload::ConcurrentCommands {
            std::thread::scope(|scope| {
                let (sent_sender, sent_operations) = std::sync::mpsc::channel();
                scope.spawn(move || {
                    for (api, operations) in sequences.map(|sequence| self.plan_request(sequence)) {
                        sender.send_request(api, encode_operations(&operations));
                        sent_sender.send(operations).unwrap();
                    }
                });
                for operations in sent_operations {
                    self.record_response(&mut history, operations, connection.receive_response());
                }
            });
            return history;
        }
        for sequence in sequences {
            let (operations, response) =
                if let Workload::Watch | Workload::ConditionalExec = self.workload {
                    self.run_guarded_update(&mut connection, sequence)
                        .unwrap_or_else(|error| (Vec::new(), error))
                } else {
                    let (api, operations) = self.plan_request(sequence);
                    let response = connection.call(api, encode_operations(&operations));
                    (operations, response)
                };
            self.record_response(&mut history, operations, response);
        }
        history
    }

    fn make_id(&self, sequence: u64, offset: u64) -> u64 {
        self.index * IDS_PER_WORKER + sequence * PIPELINE_LENGTH + offset
    }

    fn plan_request(&self, sequence: u64) -> (Api, Vec<Operation>) {
        let make_push = |tag, offset, constraint| {
            let (key, id) = (self.make_list_key(tag), self.make_id(sequence, offset));
            Operation::Push { key, id, constraint }
        };
        let first_push = make_push(TAGS[0], 0, Constraint::None);
        let tag_count = match self.workload {
            Workload::Transactions => {
                let constraint = Constraint::Transaction(self.make_id(sequence, 0));
                return (Api::Transaction, vec![first_push, make_push(TAGS[0], 1, constraint)]);
            }
            Workload::Pipelines => 1,
            Workload::MultiSlotPipelines(tag_count) => tag_count,
            _ => return (Api::Command, vec![first_push]),
        };
        // The pipelines go through every arrangement of reads and writes, but never only read.
        let read_mask = (sequence + self.index) % ((1 << PIPELINE_LENGTH) - 1);
        let operations = (0..PIPELINE_LENGTH).map(|offset| {
            let tag = TAGS[((sequence + offset) % tag_count) as usize];
            if read_mask & (1 << offset) == 0 {
                return make_push(tag, offset, Constraint::None);
            }
            let rank = self.make_id(sequence, offset) % READ_MEMBER_COUNT;
            Operation::ReadRank { key: make_board_key(tag), rank }
        });
        (Api::Pipeline, operations.collect())
    }

    /// Appends to the list if the guard keeps the value that was read. `Err` precedes any write.
    fn run_guarded_update(
        &self,
        connection: &mut DriverConnection,
        sequence: u64,
    ) -> Result<(Vec<Operation>, Value), Value> {
        let (key, id) = (self.make_list_key(TAGS[0]), self.make_id(sequence, 0));
        let guard_key = make_guard_key(&key);
        let mut call_for_guard = |api, name: &str| {
            let response = connection.call(api, vec![vec![name.into(), guard_key.clone()]]);
            response[0].as_str().map(String::from).ok_or(response)
        };
        if self.workload == Workload::Watch {
            call_for_guard(Api::Watch, "WATCH")?;
        }
        let guard_value = call_for_guard(Api::Command, "GET")?;
        // Most faults then fall between the read and the transaction.
        std::thread::sleep(self.interval);
        let constraint = Constraint::Guard(guard_value.parse().unwrap());
        let operations = vec![
            Operation::SetGuard { key: guard_key.clone(), id },
            Operation::Push { key, id, constraint },
        ];
        let mut commands = encode_operations(&operations);
        if self.workload == Workload::Watch {
            return Ok((operations, connection.call(Api::Transaction, commands)));
        }
        commands.insert(0, vec!["MULTI".into()]);
        commands.push(vec!["EXEC".into(), "IFEQ".into(), guard_key, guard_value]);
        let response = connection.call(Api::Conditional, commands);
        let exec_reply =
            response.as_array().and_then(|replies| replies.last()).unwrap_or(&response);
        Ok((operations, exec_reply.clone()))
    }

    fn record_response(&self, history: &mut History, operations: Vec<Operation>, response: Value) {
        let replies = response.as_array().map_or(std::slice::from_ref(&response), Vec::as_slice);
        let error = replies.iter().find_map(|reply| reply["error"].as_str());
        if let Some(message) = error {
            *self.progress.last_error.lock().unwrap() = message.into();
            let message = message.chars().filter(|character| !character.is_ascii_digit());
            *history.error_counts.entry(message.take(120).collect()).or_default() += 1;
        } else {
            let is_complete = response.is_null() || replies.len() == operations.len();
            assert!(is_complete, "{response} does not match its request");
        }
        for (index, operation) in operations.into_iter().enumerate() {
            match (operation, response[index].as_u64()) {
                (Operation::Push { key, id, constraint }, length) => {
                    let outcome = match length {
                        Some(length) => Outcome::Acknowledged(length as usize),
                        None if response.is_null() => Outcome::Aborted,
                        None => Outcome::Unknown,
                    };
                    history.writes_by_key.entry(key).or_default().push(Write {
                        id,
                        outcome,
                        constraint,
                        reply_time: Instant::now(),
                    });
                }
                (Operation::ReadRank { rank, .. }, reply) => {
                    let is_error = response.is_object() || response[index].is_object();
                    assert!(is_error || reply == Some(rank), "{response} lacks the rank {rank}");
                }
                (Operation::SetGuard { .. }, _) => {}
            }
        }
        self.progress.answered_write_count.fetch_add(error.is_none().into(), Relaxed);
    }
}

fn encode_operations(operations: &[Operation]) -> Vec<Vec<String>> {
    operations.iter().map(Operation::encode).collect()
}
