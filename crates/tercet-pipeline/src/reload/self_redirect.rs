//! Answers one read with a MOVED that names this node, which makes the client reload its slot map.
//!
//! Some clients hand a MOVED in a pipeline to the application, so the read must arrive alone. It is
//! then held briefly: its retry must not follow a write that the client had already sent after it.
//!
//! ioredis 6 repeats the read on a connection that replaces the redirected one. A later write on the old
//! connection waits for that retry, and the new connection's other requests wait for the write. These
//! delays are bounded, and a retry that comes after them gets an error.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::Duration;

use tercet_commands::{CommandResult, CommandSpec, Handler};
use tercet_log::{Slot, Time};

use crate::refusal::make_unretried_error;
use crate::{ClientProfile, Host, SelfRedirectRetry};

const HOLD_DURATION: Duration = Duration::from_millis(2);
/// A client retries within this time, possibly on another connection of its pool.
const RETRY_DURATION: Duration = Duration::from_millis(200);
/// A client has replaced a connection within this time.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(1);
/// A replaced connection has executed its last requests within this time.
const CLOSING_DURATION: Duration = Duration::from_secs(1);
/// A retry that a write has overtaken is expected for this long.
const LATE_RETRY_DURATION: Duration = Duration::from_secs(60);

type ReadId = u64;

/// A read that its client will repeat on a new connection.
struct RedirectedRead {
    slot: Slot,
    request: Vec<u8>,
    address: IpAddr,
    /// Writes wait no longer for the retry.
    retry_deadline: Time,
    /// The old connection has a later write for `slot`.
    has_waiting_write: bool,
    is_repeated: bool,
}

/// What the connections of one node share.
#[derive(Default)]
pub struct SelfRedirects {
    /// When a read was last redirected, by client address and request hash.
    times: HashMap<(IpAddr, u64), Time>,
    /// Those whose connections may still execute requests that must precede the new ones'.
    reads: BTreeMap<ReadId, RedirectedRead>,
    next_read_id: ReadId,
    /// The reads whose later write has stopped waiting, by client address, with the end of their refusal.
    overtaken_reads: BTreeMap<(IpAddr, Vec<u8>), Time>,
    /// With `scaleReads`, a retry may use an existing connection, and reads have no order anyway.
    replica_readers: HashSet<IpAddr>,
}

impl SelfRedirects {
    /// `replica_readers` has the address and profile of each client that reads from the replica port.
    pub fn handle_takeover<'a>(
        &mut self,
        replica_readers: impl Iterator<Item = (IpAddr, &'a ClientProfile)>,
    ) {
        self.times.clear();
        let readers = replica_readers.filter(|reader| is_connection_replaced(reader.1));
        self.replica_readers = readers.map(|reader| reader.0).collect();
    }

    /// Returns false if `request` may be a retry, because clients follow only a few redirects.
    pub fn try_record(&mut self, address: IpAddr, request: &[u8], now: Time) -> bool {
        let key = (address, self.times.hasher().hash_one(request));
        let is_new = self.times.get(&key).is_none_or(|&time| now > time + RETRY_DURATION);
        if is_new {
            self.times.insert(key, now);
        }
        is_new
    }

    fn remove_old_reads(&mut self, now: Time) {
        self.reads.retain(|_, read| now <= read.retry_deadline + CLOSING_DURATION);
        self.overtaken_reads.retain(|_, deadline| now <= *deadline);
    }

    fn has_overtaken_reads(&self, address: IpAddr) -> bool {
        self.overtaken_reads.keys().any(|key| key.0 == address)
    }
}

fn is_connection_replaced(profile: &ClientProfile) -> bool {
    profile.self_redirect_retry == SelfRedirectRetry::OnNewConnection
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SelfRedirectStep {
    Execute,
    /// Ask again at this time, or when input arrives.
    Hold(Time),
    /// Unless [`SelfRedirects::try_record`] fails.
    Redirect,
}

/// For the next request of a connection that should reload its map. `hold_end` is from an earlier step for
/// that request. `is_first` says that every earlier request has had its reply. `later_slots` has the slot
/// of each request behind it, and `None` for any other input.
pub fn decide_self_redirect(
    host: &impl Host,
    (spec, slot): (&CommandSpec, Slot),
    (is_first, hold_end): (bool, Option<Time>),
    mut later_slots: impl Iterator<Item = Option<Slot>>,
    now: Time,
) -> SelfRedirectStep {
    let connection = host.get_connection_state();
    let is_read = spec.is_pure_read() && matches!(spec.handler, Handler::Data(_));
    match hold_end {
        _ if !connection.is_replaceable() || connection.has_command_settings => {
            SelfRedirectStep::Execute
        }
        None if is_first && is_read && later_slots.next().is_none() && host.is_served(slot) => {
            SelfRedirectStep::Hold(now + HOLD_DURATION)
        }
        Some(time) if later_slots.all(|other| other.is_some_and(|other| other != slot)) => {
            if now < time { SelfRedirectStep::Hold(time) } else { SelfRedirectStep::Redirect }
        }
        _ => SelfRedirectStep::Execute,
    }
}

/// The client is about to replace this connection.
struct Replacement {
    deadline: Time,
    /// If this request arrives again, the client has kept the connection.
    redirected_watch: Vec<u8>,
}

/// One connection's part in the self-redirects of its node, as the old or as the new connection.
pub struct RedirectedConnection {
    address: IpAddr,
    replacement: Option<Replacement>,
    /// The reads that were redirected on this connection.
    own_reads: Vec<ReadId>,
    /// Those of the connections that this one may replace.
    expected_reads: Vec<ReadId>,
    /// Its retry has been dispatched, but may not have executed.
    running_read: Option<ReadId>,
    /// This connection may have replaced one whose read has been overtaken, or will be.
    may_repeat_late: bool,
    is_late_retry: bool,
}

impl RedirectedConnection {
    pub fn new(address: IpAddr) -> Self {
        let (own_reads, expected_reads) = Default::default();
        let (may_repeat_late, is_late_retry) = (false, false);
        Self {
            address,
            replacement: None,
            own_reads,
            expected_reads,
            running_read: None,
            may_repeat_late,
            is_late_retry,
        }
    }

    /// The state of a new connection from `address`, if it may repeat a read.
    pub fn find_expected_retries(
        node: &mut SelfRedirects,
        address: IpAddr,
        now: Time,
    ) -> Option<Self> {
        node.remove_old_reads(now);
        let reads = node.reads.iter().filter(|entry| entry.1.address == address);
        let expected_reads = Vec::from_iter(reads.map(|entry| *entry.0));
        (!expected_reads.is_empty() || node.has_overtaken_reads(address)).then(|| Self {
            expected_reads,
            may_repeat_late: true,
            ..Self::new(address)
        })
    }

    /// Whether the state can be dropped, after [`Self::handle_close`].
    pub fn is_finished(&self, now: Time) -> bool {
        self.expected_reads.is_empty()
            && !self.may_repeat_late
            && self.replacement.as_ref().is_none_or(|replacement| now > replacement.deadline)
    }

    /// Call after any self-redirect on which the client may replace the connection.
    pub fn expect_replacement(&mut self, now: Time) {
        let deadline = now + REPLACEMENT_DURATION;
        self.replacement = Some(Replacement { deadline, redirected_watch: Vec::new() });
    }

    /// Call when `request` gets the redirect of [`SelfRedirectStep::Redirect`].
    pub fn record_read(
        &mut self,
        node: &mut SelfRedirects,
        profile: &ClientProfile,
        (slot, request): (Slot, &[u8]),
        now: Time,
    ) {
        if !is_connection_replaced(profile) {
            return;
        }
        self.expect_replacement(now);
        if !node.replica_readers.contains(&self.address) {
            let read = RedirectedRead {
                slot,
                request: request.to_vec(),
                address: self.address,
                retry_deadline: now + REPLACEMENT_DURATION,
                has_waiting_write: false,
                is_repeated: false,
            };
            node.next_read_id += 1;
            node.reads.insert(node.next_read_id, read);
            self.own_reads.push(node.next_read_id);
        }
    }

    /// Whether `request` must be dispatched later.
    pub fn must_await_retry(
        &mut self,
        node: &mut SelfRedirects,
        (slot, request): (Slot, &[u8]),
        may_write: bool,
        now: Time,
    ) -> bool {
        let must_await_old_connection = self.must_await_old_connection(node, request, now);
        if self.may_repeat_late {
            self.is_late_retry |=
                node.overtaken_reads.remove(&(self.address, request.to_vec())).is_some();
            self.may_repeat_late = self.is_late_retry
                || node.has_overtaken_reads(self.address)
                || !self.expected_reads.is_empty();
        }
        must_await_old_connection || (may_write && self.must_await_read(node, slot, now))
    }

    /// Call when a request is dispatched. Fails if it is a retry that would see a later write.
    pub fn admit_request(&mut self) -> CommandResult {
        match std::mem::take(&mut self.is_late_retry) {
            true => Err(make_unretried_error(
                "it may be the retry of a read that a later write has overtaken",
            )),
            false => Ok(()),
        }
    }

    /// Lets the retry of a read pass. Other requests follow the writes that have waited for one.
    fn must_await_old_connection(
        &mut self,
        node: &mut SelfRedirects,
        request: &[u8],
        now: Time,
    ) -> bool {
        node.remove_old_reads(now);
        self.expected_reads.retain(|id| node.reads.contains_key(id));
        let mut reads = self.expected_reads.iter().map(|&id| (id, &node.reads[&id]));
        if self.running_read.is_none() {
            let retry =
                reads.clone().find(|(_, read)| read.request == request && !read.is_repeated);
            self.running_read = retry.map(|retry| retry.0);
            if retry.is_some() {
                return false;
            }
        }
        reads.any(|(_, read)| read.has_waiting_write)
    }

    /// For a write that was in flight when its connection's read was redirected.
    fn must_await_read(&mut self, node: &mut SelfRedirects, slot: Slot, now: Time) -> bool {
        let read = self.own_reads.last().and_then(|id| node.reads.get_mut(id));
        let Some(read) = read.filter(|read| read.slot == slot) else { return false };
        if now > read.retry_deadline {
            // The retry is no longer awaited.
            if !std::mem::replace(&mut read.is_repeated, true) {
                let key = (read.address, read.request.clone());
                node.overtaken_reads.insert(key, now + LATE_RETRY_DURATION);
            }
            return false;
        }
        let Some(replacement) = &mut self.replacement else { return false };
        // A WATCH behind this write must still be redirected.
        replacement.deadline = now + REPLACEMENT_DURATION;
        read.has_waiting_write = true;
        !read.is_repeated
    }

    /// Call when the dispatched requests have executed. Releases the writes that wait for one of them.
    pub fn handle_execution(&mut self, node: &mut SelfRedirects) {
        if let Some(read) = self.running_read.take().and_then(|id| node.reads.get_mut(&id)) {
            read.is_repeated = true;
        }
    }

    /// Whether `watch` must get a self-redirect. On a connection that its client is about to replace, it
    /// would succeed, and then not protect the transaction on the new one.
    pub fn must_redirect_watch(&mut self, watch: Vec<u8>, now: Time) -> bool {
        self.replacement.take_if(|replacement| {
            now > replacement.deadline || watch == replacement.redirected_watch
        });
        self.replacement.as_mut().map(|replacement| replacement.redirected_watch = watch).is_some()
    }

    /// Call when the connection will execute nothing more, or was evidently not replaced.
    pub fn handle_close(self, node: &mut SelfRedirects) {
        node.reads.retain(|id, _| !self.own_reads.contains(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClientIdentity;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);
    const READ: (Slot, &[u8]) = (1, b"GET a");
    const WRITE: (Slot, &[u8]) = (1, b"SET a 1");
    const NOW: Time = Time(1);

    /// Returns the node, the redirected connection and its replacement.
    fn redirect_read() -> (SelfRedirects, RedirectedConnection, RedirectedConnection) {
        let identity = ClientIdentity { library_name: "ioredis".into(), ..Default::default() };
        let (mut node, mut old) = (SelfRedirects::default(), RedirectedConnection::new(ADDRESS));
        old.record_read(&mut node, identity.find_profile(), READ, NOW);
        let new = RedirectedConnection::find_expected_retries(&mut node, ADDRESS, NOW).unwrap();
        (node, old, new)
    }

    #[test]
    fn write_executes_between_the_retry_and_the_later_requests_of_the_new_connection() {
        let (mut node, mut old, mut new) = redirect_read();
        assert!(!old.must_await_retry(&mut node, (2, b"SET b 1"), true, NOW));
        assert!(old.must_await_retry(&mut node, WRITE, true, NOW));
        assert!(!new.must_await_retry(&mut node, READ, false, NOW));
        assert!(old.must_await_retry(&mut node, WRITE, true, NOW));
        new.handle_execution(&mut node);
        assert!(!old.must_await_retry(&mut node, WRITE, true, NOW));
        assert!(new.must_await_retry(&mut node, READ, false, NOW));
        old.handle_close(&mut node);
        assert!(!new.must_await_retry(&mut node, READ, false, NOW) && new.is_finished(NOW));
    }

    #[test]
    fn delays_end_without_a_retry_or_a_close() {
        let (mut node, mut old, mut new) = redirect_read();
        assert!(old.must_await_retry(&mut node, WRITE, true, NOW));
        let time = Time(2) + REPLACEMENT_DURATION;
        assert!(!old.must_await_retry(&mut node, WRITE, true, time));
        assert!(new.must_await_retry(&mut node, WRITE, true, time));
        assert!(!new.must_await_retry(&mut node, WRITE, true, time + CLOSING_DURATION));
    }

    #[test]
    fn watch_is_redirected_until_it_arrives_again() {
        let (_, mut old, _) = redirect_read();
        let results = [b"a", b"b", b"b", b"c"].map(|key| old.must_redirect_watch(key.into(), NOW));
        assert_eq!(results, [true, true, false, false]);
    }

    #[test]
    fn retry_is_not_redirected_again() {
        let mut node = SelfRedirects::default();
        let times = [NOW, NOW + RETRY_DURATION, Time(2) + RETRY_DURATION];
        assert_eq!(times.map(|time| node.try_record(ADDRESS, READ.1, time)), [true, false, true]);
    }
}
