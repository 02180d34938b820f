//! A sequence of commands on the keys of one hash tag.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_resp::{Protocol, Value};

use crate::comparison::{are_replies_equivalent, parse_reply};
use crate::grammar::Expander;
use crate::request::{generate_requests, insert_errno_resets};
use crate::server::Event;
use crate::{Batch, Comparison, Mode, ReferenceProgram, Request};

const BATCH_SIZE: usize = 150;
const REDIS_RULES: [&str; 11] = [
    "string-commands",
    "bitmap-commands",
    "hash-commands",
    "list-commands",
    "set-commands",
    "sorted-set-commands",
    "sorted-set-commands",
    "hyperloglog-commands",
    "geo-commands",
    "stream-commands",
    "stream-commands",
];

/// `Err` describes a difference between the servers.
type Verdict<T = ()> = Result<T, String>;

pub(crate) struct Session {
    expander: Expander,
    program: ReferenceProgram,
    protocol: Protocol,
    /// Most commands come from this rule, so that values become large and varied.
    main_rule: &'static str,
}

impl Session {
    pub(crate) fn new(seed: u64, program: ReferenceProgram) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let protocol = if rng.random() { Protocol::Resp2 } else { Protocol::Resp3 };
        let expander = Expander { rng, hash_tag: format!("{{{seed}}}"), counter: 0 };
        Self {
            expander,
            program,
            protocol,
            main_rule: REDIS_RULES[seed as usize % REDIS_RULES.len()],
        }
    }

    pub(crate) fn generate_batch(&mut self, modes: &[Mode]) -> Vec<Request> {
        let mut requests = Vec::new();
        while requests.len() < BATCH_SIZE {
            let rule = match (self.program, self.expander.rng.random_range(0..10)) {
                (ReferenceProgram::Valkey, _) => "later-commands",
                (_, 0) => "key-commands",
                (_, 1) => REDIS_RULES.choose(&mut self.expander.rng).expect("there are rules"),
                _ => self.main_rule,
            };
            requests.extend(generate_requests(&mut self.expander, rule, modes));
        }
        requests
    }

    pub(crate) fn run_random_batch(&mut self, comparison: &mut Comparison) -> Verdict {
        let requests = self.generate_batch(comparison.server.get_modes());
        comparison.report.command_count += requests.len();
        let requests = insert_errno_resets(requests, &self.expander.hash_tag);
        self.compare_requests(comparison, &requests).map(drop)
    }

    fn build_batch<'a>(&'a self, requests: &'a [Request]) -> Batch<'a> {
        Batch { hash_tag: &self.expander.hash_tag, protocol: self.protocol, requests }
    }

    /// Returns the replies of the reference and of Tercet.
    fn compare_requests(
        &self,
        comparison: &mut Comparison,
        requests: &[Request],
    ) -> Verdict<[Vec<Vec<u8>>; 2]> {
        let (expected_replies, expected_events) =
            comparison.reference.execute_batch(self.build_batch(requests));
        let actual_replies = comparison.server.execute_batch(self.build_batch(requests));
        let actual_events = comparison.server.take_events();
        for ((request, expected), actual) in
            requests.iter().zip(&expected_replies).zip(&actual_replies)
        {
            let name = request.get_name();
            if !are_replies_equivalent(request, expected, actual) {
                let offset = expected
                    .iter()
                    .zip(actual)
                    .take_while(|(left, right)| left == right)
                    .count()
                    .saturating_sub(150);
                let [expected, actual] =
                    [expected, actual].map(|bytes| bytes[offset..].escape_ascii().to_string());
                let request = request.to_string();
                return Err(format!(
                    "{:?} {request:.400}\n  expected from byte {offset}: {expected:.400}\n  actual from byte {offset}:   {actual:.400}",
                    self.protocol
                ));
            }
            if actual[0] != b'-' {
                comparison.report.succeeded_commands.insert(name);
            }
        }
        actual_events
            .map_or(Ok(()), |actual_events| compare_events(expected_events, actual_events))?;
        Ok([expected_replies, actual_replies])
    }

    /// Sends `command key` for every key. Returns each key with the reply of each server.
    fn compare_keys(
        &self,
        comparison: &mut Comparison,
        command: &str,
    ) -> Verdict<Vec<(String, [Value; 2])>> {
        let keys = self.expander.list_keys();
        let requests: Vec<_> = keys.iter().map(|key| Request::new(&[command, key])).collect();
        let replies = self.compare_requests(comparison, &requests)?;
        Ok(keys
            .into_iter()
            .enumerate()
            .map(|(index, key)| {
                (key, replies.each_ref().map(|replies| parse_reply(&replies[index])))
            })
            .collect())
    }

    /// Compares the type, deadline and whole content of every key.
    pub(crate) fn compare_state(&mut self, comparison: &mut Comparison) -> Verdict {
        let mut requests = Vec::new();
        for (key, [type_name, _]) in self.compare_keys(comparison, "TYPE")? {
            requests.push(match type_name.as_str() {
                Some("none") => continue,
                Some("string") => Request::new(&["GET", &key]),
                Some("hash") => Request::new(&["HGETALL", &key]),
                Some("list") => Request::new(&["LRANGE", &key, "0", "-1"]),
                Some("set") => Request::new(&["SMEMBERS", &key]),
                Some("zset") => Request::new(&["ZRANGE", &key, "0", "-1", "WITHSCORES"]),
                _ => Request::new(&["XINFO", "STREAM", &key, "FULL", "COUNT", "0"]),
            });
            requests.push(Request::new(&["PEXPIRETIME", &key]));
            if self.program == ReferenceProgram::Valkey && type_name.as_str() == Some("hash") {
                let fields = comparison.reference.connection.call(["HKEYS", &key]);
                let fields = fields.as_array().into_iter().flatten().filter_map(Value::as_bytes);
                requests.extend(fields.map(|field| {
                    Request::new(&[b"HPEXPIRETIME", key.as_bytes(), b"FIELDS", b"1", field])
                }));
            }
        }
        self.compare_requests(comparison, &requests).map(drop)
    }

    /// Restores each server's DUMP payloads on the other server.
    pub(crate) fn exchange_payloads(&mut self, comparison: &mut Comparison) -> Verdict {
        let payloads = self.compare_keys(comparison, "DUMP")?;
        let [from_reference, from_tercet] = [0, 1].map(|source| {
            let build_request = |(key, payloads): &(String, [Value; 2])| {
                Some(Request::new(&[
                    b"RESTORE",
                    key.as_bytes(),
                    b"0",
                    payloads[source].as_bytes()?,
                    b"REPLACE",
                ]))
            };
            payloads.iter().filter_map(build_request).collect::<Vec<_>>()
        });
        let (to_reference, to_tercet) = match self.program {
            ReferenceProgram::Redis => (&from_tercet, &from_reference),
            // Valkey cannot read Redis's encoding of field deadlines, so Tercet reads either one.
            ReferenceProgram::Valkey if self.expander.rng.random() => {
                (&from_reference, &from_tercet)
            }
            ReferenceProgram::Valkey => (&from_reference, &from_reference),
        };
        let mut replies = comparison.reference.execute_batch(self.build_batch(to_reference)).0;
        replies.extend(comparison.server.execute_batch(self.build_batch(to_tercet)));
        comparison.server.take_events();
        comparison.report.succeeded_commands.extend(to_tercet.iter().map(Request::get_name));
        match to_reference
            .iter()
            .chain(to_tercet)
            .zip(replies)
            .find(|(_, reply)| reply != b"+OK\r\n")
        {
            Some((request, reply)) => {
                Err(format!("{:.400}\n  failed: {}", request.to_string(), reply.escape_ascii()))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn delete_keys(&mut self, comparison: &mut Comparison) -> Verdict {
        self.compare_keys(comparison, "DEL").map(drop)
    }
}

/// Compares the sequence of events of each key.
fn compare_events(mut expected: Vec<Event>, mut actual: Vec<Event>) -> Verdict {
    for events in [&mut expected, &mut actual] {
        events.sort_by(|left, right| left.0.cmp(&right.0));
    }
    if expected == actual {
        return Ok(());
    }
    let index = expected.iter().zip(&actual).take_while(|(left, right)| left == right).count();
    let [expected, actual] = [&expected, &actual]
        .map(|events| &events[index.saturating_sub(1)..events.len().min(index + 3)]);
    Err(format!("keyspace events\n  expected: {expected:?}\n  actual:   {actual:?}"))
}
