//! A connection that records every operation sent on it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tercet_bench::generator::parse_redirect;
use tercet_resp::Value;
use tercet_testkit::Connection;

use super::Recorder;
use super::wire::{decode_outcome, encode_operation};
use crate::history::{Commands, GroupId, Method, Operation, Outcome, Timestamp};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long [`Session::receive_replies`] waits for a silent server.
const READ_TIMEOUT: Duration = Duration::from_millis(200);

pub(super) struct Session<'a> {
    recorder: &'a Recorder,
    connection: Connection,
    address: String,
    node_index: usize,
    pub is_replica: bool,
    /// A replica that is no longer listed keeps getting their reads.
    last_listed_slots: Vec<u16>,
    connection_id: u32,
    timeout: Duration,
    next_sequence: u32,
    output: Vec<u8>,
    /// When the first operation in `output` was queued.
    pipeline_time: Timestamp,
    /// Each operation without an outcome, with its reply count.
    pending: VecDeque<(Operation, usize)>,
    replies: Vec<Value>,
    pub completed: Vec<Operation>,
}

impl<'a> Session<'a> {
    /// The session fails once an operation has had no reply for `timeout`.
    pub fn open(
        recorder: &'a Recorder,
        node_index: usize,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let address = recorder.addresses.read().unwrap()[node_index].clone();
        Ok(Self {
            recorder,
            connection: recorder.endpoint.connect_to(&address, CONNECT_TIMEOUT)?,
            address,
            node_index,
            is_replica: false,
            last_listed_slots: Vec::new(),
            connection_id: recorder.next_connection_id.fetch_add(1, Relaxed),
            timeout,
            next_sequence: 0,
            output: Vec::new(),
            pipeline_time: 0,
            pending: VecDeque::new(),
            replies: Vec::new(),
            completed: Vec::new(),
        })
    }

    pub fn start_replica_reads(&mut self, library: Option<&str>) -> io::Result<()> {
        self.is_replica = true;
        if let Some(name) = library {
            self.borrow_connection().try_call(["CLIENT", "SETINFO", "LIB-NAME", name])?;
        }
        self.borrow_connection().try_call(["READONLY"]).map(drop)
    }

    /// Returns the slots under load that this node advertises as its own. Nothing may be pending.
    pub fn read_owned_slots(&mut self) -> io::Result<Vec<u16>> {
        if self.recorder.is_distributed {
            return self.read_served_slots();
        }
        if self.is_replica {
            let recorder = self.recorder;
            if let Some(slots) =
                recorder.list_replicas(self.borrow_connection())?.remove(&self.address)
            {
                self.last_listed_slots = slots;
            }
            return Ok(self.last_listed_slots.clone());
        }
        let mut slot_map = self.borrow_connection().read_slot_map()?;
        slot_map.retain(|owner| owner.address == self.address);
        let slots = self.recorder.slots.iter().map(|groups| groups.slot);
        Ok(slots.filter(|slot| slot_map.iter().any(|owner| owner.slots.contains(slot))).collect())
    }

    pub fn was_redirect_target_since(&self, time: Instant) -> bool {
        self.recorder.redirect_times.lock().unwrap().get(&self.address) >= Some(&time)
    }

    /// Avoids `CLUSTER SLOTS`, whose reply has 90 bytes for each node of the cluster.
    fn read_served_slots(&mut self) -> io::Result<Vec<u16>> {
        let slots = &self.recorder.slots;
        let [first, last] = [0, slots.len() - 1].map(|index| slots[index].slot.to_string());
        let request = ["CLUSTER", "SLOT-STATS", "SLOTSRANGE", &first, &last];
        let reply = self.borrow_connection().try_call(request)?;
        let rows = (reply.as_array())
            .ok_or_else(|| io::Error::other(format!("{request:?} returned {reply:?}")))?;
        let served_slots =
            rows.iter().filter_map(|row| Some(row.as_array()?.first()?.as_integer()? as u16));
        let is_under_load =
            |slot: &u16| slots.binary_search_by_key(slot, |groups| groups.slot).is_ok();
        Ok(served_slots.filter(is_under_load).collect())
    }

    /// Returns the connection, for a request that is not recorded. Nothing may be pending.
    pub fn borrow_connection(&mut self) -> &mut Connection {
        assert!(self.pending.is_empty(), "{} operations are pending", self.pending.len());
        self.connection.set_timeout(self.timeout);
        &mut self.connection
    }

    pub fn enqueue(&mut self, group: GroupId, method: Method, commands: Commands) {
        if self.output.is_empty() {
            self.pipeline_time = self.recorder.get_time();
        }
        let reply_count =
            encode_operation(self.recorder.run_id, group, method, &commands, &mut self.output);
        self.next_sequence += 1;
        let operation = Operation {
            group,
            method,
            commands,
            node_index: self.node_index as u16,
            connection_id: self.connection_id,
            sequence: self.next_sequence,
            call_time: self.pipeline_time,
            return_time: 0,
            outcome: Outcome::Unanswered,
        };
        self.pending.push_back((operation, reply_count));
    }

    /// Sends the queued operations and reads replies. Returns false if the server fell silent with
    /// operations still pending.
    pub fn exchange(&mut self) -> io::Result<bool> {
        self.connection.set_timeout(READ_TIMEOUT);
        // A pipeline can reach the server in several segments.
        let (head, tail) = self
            .output
            .split_at(rand::random_range(0..=4 * self.output.len()).min(self.output.len()));
        self.connection.send_raw(head)?;
        self.connection.send_raw(tail)?;
        self.output.clear();
        self.receive_replies()
    }

    /// Like [`Self::exchange`], but waits for every reply.
    pub fn exchange_all(&mut self) -> io::Result<()> {
        while !self.exchange()? {}
        Ok(())
    }

    fn receive_replies(&mut self) -> io::Result<bool> {
        while let Some((operation, reply_count)) = self.pending.front_mut() {
            match self.connection.receive() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let has_timed_out = self.recorder.get_time() - operation.call_time
                        > self.timeout.as_micros() as i64;
                    return if has_timed_out { Err(error) } else { Ok(false) };
                }
                result => self.replies.push(result?),
            }
            if self.replies.len() == *reply_count {
                operation.outcome =
                    decode_outcome(operation.method, &operation.commands, &self.replies);
                if self.recorder.is_distributed
                    && let Some(owner) =
                        self.replies.iter().filter_map(Value::as_error).find_map(parse_redirect)
                {
                    self.recorder.add_node(owner.address);
                }
                self.replies.clear();
                self.complete_oldest();
            }
        }
        Ok(true)
    }

    fn complete_oldest(&mut self) {
        let (mut operation, _) = self.pending.pop_front().expect("an operation is pending");
        operation.return_time = self.recorder.get_time();
        self.recorder.record_outcome(&operation);
        self.completed.push(operation);
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        while !self.pending.is_empty() {
            self.complete_oldest();
        }
        self.recorder.operations.lock().unwrap().push(std::mem::take(&mut self.completed));
    }
}
