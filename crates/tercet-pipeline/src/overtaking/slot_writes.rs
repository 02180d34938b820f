//! What a slot's owner knows of the order of its recent writes.

use std::time::Duration;

use ahash::HashMap;
use tercet_log::Time;
use tercet_log::message::RequestDigest;

use super::{KeyedWrite, RedirectReport, WriteRoute, Writer, subtract_duration};

/// A library follows a redirect within this time.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// A report or a tunnel arrives within this time of the write that has overtaken its own.
const WRITE_LIFETIME: Duration = Duration::from_millis(500);
/// For a library that writes to its sockets in any order. A tunnel is compared with all clients of its host, so this is short.
const TUNNEL_MARGIN: Duration = Duration::from_millis(2);
const MIN_PURGE_COUNT: usize = 16;

struct Redirect {
    report: RedirectReport,
    /// A write from this time on may be a later one.
    start_time: Time,
    report_time: Time,
    /// That of the last equal write.
    last_report_time: Time,
    /// No write with its digest has come yet.
    is_pending: bool,
    /// Equal writes have been seen, so its position is unknown.
    is_ambiguous: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    /// A connection's last write to a key.
    ConnectionKey(u64, u64),
    /// The write with which a connection of a host has last begun to write a key.
    HostKey(u64, u64),
    /// The last write with this digest.
    Request([u8; 8]),
}

#[derive(Clone, Copy)]
struct ExecutedWrite {
    request: RequestDigest,
    time: Time,
    is_pipelined: bool,
}

/// Equal writes cannot be told apart, so only a write with distinct arguments is ever refused.
#[derive(Default)]
pub struct SlotWrites {
    redirects: HashMap<RequestDigest, Redirect>,
    writes: HashMap<Subject, ExecutedWrite>,
    /// The last WATCH with each [digest of a host](crate::compute_host_watch_digest).
    watch_times: HashMap<RequestDigest, Time>,
    /// The number of entries after the last purge.
    retained_count: usize,
    /// An earlier report may follow one that was discarded, whose retry would seem to have overtaken it.
    complete_time: Time,
}

impl SlotWrites {
    pub fn add_report(&mut self, report: RedirectReport, now: Time) {
        self.purge_if_doubled(now);
        let is_pending = now >= self.complete_time && !self.has_equal_write(report.request, now);
        let redirect = self.redirects.entry(report.request).or_insert(Redirect {
            report,
            start_time: subtract_duration(now, report.age),
            report_time: now,
            last_report_time: now,
            is_pending,
            is_ambiguous: false,
        });
        redirect.last_report_time = now;
        // A write that is redirected again keeps its first position.
        redirect.is_ambiguous |= report.follows(&redirect.report).is_none();
    }

    /// Call before this node sends `report`. The write may have been redirected to this node.
    pub fn add_first_position(&self, report: &mut RedirectReport, now: Time) {
        if let Some(redirect) =
            self.redirects.get(&report.request).filter(|redirect| redirect.is_checked(now))
        {
            report.first_position = redirect.report.first_position;
        }
    }

    /// Call when the node starts to serve the slot. A client can have awaited the writes of its previous
    /// service, and then have been redirected twice.
    pub fn handle_move(&mut self) {
        self.writes.clear();
    }

    fn has_equal_write(&self, request: RequestDigest, now: Time) -> bool {
        let write = self.writes.get(&Subject::Request(request.value));
        write.is_some_and(|write| now < write.time + WRITE_LIFETIME)
    }

    /// Whether `write` must not execute, because a later write of its client to one of its keys has.
    pub fn is_overtaken(&self, writer: Writer, write: &KeyedWrite, now: Time) -> bool {
        let find_writes = |make_subject: fn(u64, u64) -> Subject, id, start_time| {
            let subjects = write.key_hashes.iter().map(move |&key| make_subject(id, key));
            subjects
                .filter_map(|subject| self.writes.get(&subject))
                .filter(move |other| other.time >= start_time)
        };
        match writer.route {
            WriteRoute::Tunnel { send_time } => {
                let start_time = subtract_duration(send_time, TUNNEL_MARGIN);
                find_writes(Subject::HostKey, writer.host_hash, start_time).next().is_some()
                    && !self.has_equal_write(write.request, now)
            }
            WriteRoute::Direct { connection_id, is_shared, .. } => {
                let redirect = self.redirects.get(&write.request);
                redirect.filter(|redirect| redirect.is_checked(now)).is_some_and(|redirect| {
                    find_writes(Subject::ConnectionKey, connection_id, redirect.start_time)
                        .any(|other| self.may_be_later(other, &redirect.report, is_shared))
                })
            }
        }
    }

    fn may_be_later(
        &self,
        write: &ExecutedWrite,
        report: &RedirectReport,
        is_shared: bool,
    ) -> bool {
        match self.redirects.get(&write.request) {
            // Its client had the new map.
            None => is_shared || write.is_pipelined || report.is_pipelined,
            Some(other) => {
                is_shared && !other.is_ambiguous && other.report.follows(report) != Some(false)
            }
        }
    }

    /// Call for a write that gets an error which ends its retries. The application may send it again.
    pub fn record_refusal(&mut self, write: &KeyedWrite) {
        if let Some(redirect) = self.redirects.get_mut(&write.request) {
            redirect.is_pending = false;
        }
    }

    /// Call for a write that is admitted.
    pub fn record_write(&mut self, writer: Writer, write: &KeyedWrite, now: Time) {
        let WriteRoute::Direct { connection_id, is_pipelined, may_overtake_tunnel, .. } =
            writer.route
        else {
            return;
        };
        self.purge_if_doubled(now);
        let executed = ExecutedWrite { request: write.request, time: now, is_pipelined };
        self.writes.insert(Subject::Request(write.request.value), executed);
        if let Some(redirect) = self.redirects.get_mut(&write.request) {
            redirect.is_pending = false;
        }
        for &key in &write.key_hashes {
            let previous = self.writes.insert(Subject::ConnectionKey(connection_id, key), executed);
            if may_overtake_tunnel
                && previous.is_none_or(|write| now >= write.time + WRITE_LIFETIME)
            {
                self.writes.insert(Subject::HostKey(writer.host_hash, key), executed);
            }
        }
    }

    pub fn record_watch(&mut self, host_digest: RequestDigest, now: Time) {
        self.watch_times.insert(host_digest, now);
    }

    /// A library that replaces a connection has closed it by the time that this is false.
    pub fn has_recent_watch(&self, host_digest: RequestDigest, now: Time) -> bool {
        self.watch_times.get(&host_digest).is_some_and(|&time| now < time + RETRY_TIMEOUT)
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.redirects.capacity() * size_of::<(RequestDigest, Redirect)>()
            + self.writes.capacity() * size_of::<(Subject, ExecutedWrite)>()
            + self.watch_times.capacity() * size_of::<(RequestDigest, Time)>()
    }

    /// Call if the node lacks memory for the reports and writes. No write that they concern is refused.
    pub fn discard_entries(&mut self, now: Time) {
        (self.redirects, self.writes, self.retained_count) = Default::default();
        self.complete_time = now + RETRY_TIMEOUT;
    }

    fn purge_if_doubled(&mut self, now: Time) {
        if self.redirects.len() + self.writes.len() >= MIN_PURGE_COUNT.max(2 * self.retained_count)
        {
            self.purge_old_entries(now);
        }
    }

    pub fn purge_old_entries(&mut self, now: Time) {
        // Without its report, a retry would seem to have overtaken the rest of its pipeline.
        self.redirects.retain(|_, redirect| now < redirect.last_report_time + 2 * RETRY_TIMEOUT);
        let checked = self.redirects.values().filter(|redirect| redirect.is_checked(now));
        let start_times = checked.map(|redirect| redirect.start_time);
        let min_time = start_times.fold(subtract_duration(now, WRITE_LIFETIME), Time::min);
        self.writes.retain(|_, write| write.time >= min_time);
        self.watch_times.retain(|_, time| now < *time + RETRY_TIMEOUT);
        self.retained_count = self.redirects.len() + self.writes.len();
        self.redirects.shrink_to(2 * self.redirects.len());
        self.writes.shrink_to(2 * self.writes.len());
    }
}

impl Redirect {
    fn is_checked(&self, now: Time) -> bool {
        self.is_pending && !self.is_ambiguous && now < self.report_time + RETRY_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tercet_commands::resolve_command;

    use super::*;
    use crate::{ClientIdentity, PipelineState};

    /// Each step is a verb, a connection and a command, or `wait` and milliseconds. `;` ends a command that
    /// is pipelined. Returns the commands that were refused.
    fn collect_refusals(library_name: &str, steps: &[&str]) -> Vec<String> {
        let identity = ClientIdentity { library_name: library_name.into(), ..Default::default() };
        let (profile, mut now) = (identity.find_profile(), Time(0) + Duration::from_secs(100));
        let mut connections = [(); 4].map(|()| PipelineState::new(now));
        let (mut writes, mut refusals) = (SlotWrites::default(), Vec::new());
        for step in steps {
            let words = Vec::from_iter(step.trim_end_matches(';').split(' '));
            let number: u64 = words[1].parse().unwrap();
            if words[0] == "discard" {
                writes.discard_entries(now);
                continue;
            } else if words[0] == "wait" {
                now = now + Duration::from_millis(number);
                writes.purge_old_entries(now);
                continue;
            }
            let arguments = Vec::from_iter(words[2..].iter().map(|word| word.as_bytes()));
            let write = KeyedWrite::new(0, resolve_command(&arguments).unwrap(), &arguments);
            let connection = &mut connections[number as usize];
            connection.handle_input_drained();
            connection.handle_input(true, Duration::ZERO, now);
            connection.start_request(step.ends_with(';'));
            let age = (words[0] == "forward").then_some(Duration::from_millis(10));
            connection.set_forwarding_age(age, now);
            let writer =
                connection.find_writer(profile, number, Ipv4Addr::LOCALHOST.into()).unwrap();
            if words[0] == "redirect" {
                writes.add_report(
                    connection.make_redirect_report(profile, write.request, number, now),
                    now,
                );
            } else if writes.is_overtaken(writer, &write, now) {
                writes.record_refusal(&write);
                refusals.push(words[2..].join(" "));
            } else {
                writes.record_write(writer, &write, now);
            }
        }
        refusals
    }

    #[test]
    fn retry_is_refused_once_behind_a_later_write_to_its_key_on_its_connection() {
        let collect = |step| {
            let retry = "send 1 SET a 1";
            collect_refusals("ioredis", &["redirect 0 SET a 1", step, "wait 2000", retry, retry])
        };
        assert_eq!(collect("send 1 MSET {a}b 2 a 2"), ["SET a 1"]);
        assert!(collect("send 1 SET {a}b 2").is_empty() && collect("send 2 SET a 2").is_empty());
    }

    #[test]
    fn later_write_counts_only_if_it_has_come_shortly_before_the_report() {
        let collect = |wait| {
            let steps = ["send 1 SET a 2", wait, "redirect 0 SET a 1", "send 1 SET a 1"];
            collect_refusals("GlidePy", &steps).len()
        };
        assert_eq!(["wait 140", "wait 160"].map(collect), [1, 0]);
    }

    #[test]
    fn awaited_write_is_not_refused_if_its_library_divides_no_pipeline() {
        let steps = ["send 1 SET a 1", "wait 1", "redirect 0 SET a 2", "send 1 SET a 2"];
        assert!(collect_refusals("Lettuce", &steps).is_empty());
    }

    #[test]
    fn write_that_is_redirected_again_and_again_overtakes_nothing() {
        let expire = ["redirect 0 EXPIRE a 9", "send 1 EXPIRE a 9"];
        let last_steps = ["wait 1", "redirect 0 SET a 1", "send 1 SET a 1"];
        let steps = [&expire[..], &["wait 5999"], &expire, &last_steps].concat();
        assert!(collect_refusals("GlidePy", &steps).is_empty());
    }

    #[test]
    fn discarded_report_causes_no_refusal() {
        let steps = [
            "redirect 0 SET a 1",
            "discard 0",
            "redirect 0 SET a 2",
            "send 1 SET a 1",
            "send 1 SET a 2",
        ];
        assert!(collect_refusals("ioredis", &steps).is_empty());
    }

    #[test]
    fn retries_execute_only_in_the_order_of_their_first_redirects() {
        let reports = [1, 2, 3, 1].map(|value| format!("redirect 0 SET a {value}"));
        let collect = |values: [u8; 3]| {
            let retries = values.map(|value| format!("send 1 SET a {value}"));
            let steps = Vec::from_iter(reports.iter().chain(&retries).map(String::as_str));
            collect_refusals("ioredis", &steps)
        };
        assert!(collect([1, 2, 3]).is_empty());
        assert_eq!(collect([2, 1, 3]), ["SET a 1"]);
    }

    #[test]
    fn report_that_follows_its_retry_refuses_nothing() {
        let steps =
            ["send 1 SET a 1", "redirect 0 SET a 1", "redirect 0 SET a 2", "send 1 SET a 2"];
        assert!(collect_refusals("ioredis", &steps).is_empty());
    }

    #[test]
    fn equal_write_of_another_client_is_not_taken_for_a_retry() {
        let (first, second) = ("send 1 INCR a", "send 1 EXPIRE a 9");
        let steps = [first, second, "redirect 0 EXPIRE a 9", first, second];
        assert!(collect_refusals("ioredis", &steps).is_empty());
        let steps =
            ["redirect 0 EXPIRE a 9", "redirect 2 INCR a", "redirect 2 EXPIRE a 9", first, second];
        assert!(collect_refusals("ioredis", &steps).is_empty());
    }

    #[test]
    fn pooled_connection_is_refused_only_for_a_pipeline() {
        let counts = [("", ""), (";", ""), ("", ";")].map(|(first, second)| {
            let [redirect, later] =
                [format!("redirect 0 SET a 1{first}"), format!("send 1 SET a 2{second}")];
            collect_refusals("redis-py", &[&redirect, &later, "send 1 SET a 1"]).len()
        });
        assert_eq!(counts, [0, 1, 1]);
    }

    #[test]
    fn forwarded_write_is_refused_if_its_host_has_begun_to_write_its_key_meanwhile() {
        let collect = |wait| {
            let steps = ["send 1 SET a 2", wait, "send 1 SET a 3", "forward 2 SET a 1"];
            collect_refusals("ioredis", &steps).len()
        };
        assert_eq!(["wait 5", "wait 20"].map(collect), [1, 0]);
    }
}
