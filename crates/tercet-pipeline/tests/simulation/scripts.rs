//! Fixed sequences for the safeguards that random runs seldom need, or that only narrow a known issue.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tercet_log::{Slot, Time};

use crate::cluster::Fault::{self, *};
use crate::cluster::{Cluster, NodeIndex};
use crate::library::*;
use crate::request::Command::{self, *};
use crate::request::{Input, Output, Request};
use crate::scenario::Scenario;
use crate::session::Session;

/// One connection to node 0, which starts with the even slots. Node 1 has the others.
struct Run {
    cluster: Cluster,
    session: Session,
    inputs: Vec<Input>,
    /// The first word of each error, and `OK`, `SMIGRATED` or `closed`.
    codes: Vec<String>,
}

impl Run {
    fn new(library: Library) -> Self {
        let mut cluster = Cluster::new(ChaCha8Rng::seed_from_u64(0), Scenario::new(library, &[]));
        (cluster.lease_duration, cluster.confirms_reads) = (Duration::from_millis(200), true);
        cluster.has_recent_takeover = true;
        let session = Session::new(Scenario::new(library, &[]), 0, cluster.now);
        Self { cluster, session, inputs: Vec::new(), codes: Vec::new() }
    }

    fn start_fault(&mut self, fault: Fault, slot: Slot, milliseconds: u64) -> &mut Self {
        let end = self.cluster.now + Duration::from_millis(milliseconds);
        self.cluster.start_slot_fault(slot.into(), fault, end, 1);
        self
    }

    /// Returns once every node knows the new owner.
    fn move_slot(&mut self, slot: Slot, successor: NodeIndex) -> &mut Self {
        self.cluster.start_slot_fault(slot.into(), Handoff, Time(0), successor);
        while !self.cluster.is_healthy() {
            self.advance(1);
        }
        self
    }

    fn send(&mut self, commands: &[(Command, Slot)]) -> &mut Self {
        let make_input =
            |&(command, slot)| Input::Request(Request { id: 0, caller: 0, command, slot });
        self.inputs.extend(commands.iter().map(make_input));
        self
    }

    fn advance(&mut self, milliseconds: u64) -> &mut Self {
        for _ in 0..milliseconds {
            self.cluster.advance();
            let outputs =
                self.session.run_turn(&mut self.cluster, &std::mem::take(&mut self.inputs));
            self.codes.extend(outputs.iter().map(|output| match output {
                Output::Reply(_, reply) => reply.find_error().map_or("OK".into(), |error| {
                    error.to_string().split(' ').next().unwrap().into()
                }),
                Output::MoveReport(..) => "SMIGRATED".into(),
                Output::Close => "closed".into(),
            }));
        }
        self
    }

    /// Sends `commands` `count` times, without a gap that would end a pipeline.
    fn keep_sending(&mut self, commands: &[(Command, Slot)], count: usize) -> &mut Self {
        (0..count).fold(self, |run, _| run.send(commands).advance(30))
    }

    fn take_codes(&mut self) -> String {
        std::mem::take(&mut self.codes).join(" ")
    }

    #[track_caller]
    fn assert_codes(&mut self, expected: &str) -> &mut Self {
        assert_eq!(self.take_codes(), expected);
        self
    }
}

/// The retry of the first read could see a newer value than the second has.
#[test]
fn unconfirmed_read_refuses_a_later_one_that_has_started() {
    // The second is pending, or waits for a lease.
    for delay_ms in [100, 250] {
        let mut run = Run::new(RUEIDIS);
        run.start_fault(StorageOutage, 0, 350).send(&[(Read, 0)]).advance(delay_ms);
        run.send(&[(Read, 0)]).advance(500).assert_codes("CLUSTERDOWN CLUSTERDOWN");
    }
}

/// The library scatters the writes that were refused behind that read.
#[test]
fn unconfirmed_read_opens_a_retry_window() {
    let mut run = Run::new(GLIDE);
    run.start_fault(StorageOutage, 0, 320).send(&[(Read, 0)]).advance(400);
    run.send(&[(Write, 0)]).advance(100).assert_codes("CLUSTERDOWN UNKNOWNOUTCOME");
}

/// A pending reply does not show whether its request was a write that changed nothing.
#[test]
fn unconfirmed_request_refuses_a_message() {
    let mut run = Run::new(JEDIS);
    run.start_fault(StorageOutage, 0, 350).send(&[(Read, 0)]).advance(290);
    run.keep_sending(&[(Read, 2)], 1).send(&[(Publish, 0)]).advance(300);
    run.assert_codes("CLUSTERDOWN OK CLUSTERDOWN");
}

#[test]
fn refusal_outlasts_a_gap_until_its_error_is_sent() {
    let mut run = Run::new(RUEIDIS);
    run.start_fault(StorageOutage, 2, 600).start_fault(LongScript, 0, 150);
    run.send(&[(Script, 2), (Write, 0)]).advance(300).send(&[(Write, 0)]).advance(600);
    run.assert_codes("OK BUSY BUSY");
}

#[test]
fn refusal_ends_on_a_connection_that_is_busy_with_other_slots() {
    let mut run = Run::new(RUEIDIS);
    run.start_fault(LongScript, 0, 150)
        .send(&[(Write, 0)])
        .keep_sending(&[(Read, 2)], 30)
        .take_codes();
    run.send(&[(Write, 0)]).advance(300);
    assert!(!run.take_codes().contains("BUSY"));
}

/// go-redis repeats all of a pipeline whose first reply was TRYAGAIN.
#[test]
fn refusal_of_all_slots_lasts_as_long_as_its_cause() {
    for count in 15..40 {
        let mut run = Run::new(GO_REDIS);
        run.start_fault(StorageOutage, 0, 5000).advance(2000).keep_sending(&[(Write, 0)], count);
        run.send(&[(Write, 2)]).advance(300);
        assert!(!run.take_codes().contains("OK"), "after {count} writes");
    }
}

#[test]
fn replies_are_withheld_again_after_a_backlog_that_has_outlasted_a_barrier() {
    let mut run = Run::new(RUEIDIS);
    run.start_fault(LongScript, 0, 110).send(&[(Write, 0)]).keep_sending(&[(Read, 4)], 4);
    // A message waits for the commit of the write before it.
    let backlog = [(Write, 0), (Script, 2), (Publish, 2), (Write, 0), (Script, 4), (Publish, 4)];
    run.start_fault(StorageOutage, 2, 280).send(&backlog).advance(250).take_codes();
    run.start_fault(StorageOutage, 4, 500).advance(100).assert_codes("OK");
    run.advance(500).assert_codes("OK BUSY OK OK");
}

/// node-redis would send the rest of its pipeline to the new owner.
#[test]
fn report_of_a_move_waits_for_a_full_gap_and_so_does_the_last_reply() {
    let mut run = Run::new(NODE_REDIS);
    run.move_slot(0, 1).keep_sending(&[(Read, 0)], 20).assert_codes(&["OK"; 19].join(" "));
    run.advance(100).assert_codes("OK SMIGRATED");
}

#[test]
fn request_that_may_be_old_is_not_forwarded() {
    for is_pause in [true, false] {
        let mut run = Run::new(LETTUCE_6);
        let cluster = &mut run.cluster;
        match is_pause {
            true => cluster.backlog_ends[0] = cluster.now + Duration::from_secs(1),
            false => cluster.loss_times[0] = cluster.now,
        }
        run.send(&[(Write, 1)]).advance(100).assert_codes("MOVED");
    }
}

#[test]
fn refused_request_does_not_join_a_forwarded_one() {
    let mut run = Run::new(LETTUCE_6);
    run.start_fault(LongScript, 1, 110).send(&[(Write, 1)]).advance(99);
    run.send(&[(Write, 3), (Write, 1)]).advance(400).assert_codes("BUSY OK BUSY");
}

/// Only a redirect ends the scattering of ioredis, and only the owner knows of an outage.
#[test]
fn forwarding_does_not_bypass_a_retry_window() {
    let mut run = Run::new(IOREDIS);
    run.cluster.slots[3].takeover_time = Some(run.cluster.now);
    run.send(&[(Write, 1), (Write, 3)]).advance(300).assert_codes("OK MOVED");

    let mut run = Run::new(IOREDIS);
    run.cluster.slots[3].outage_end.set(Some(run.cluster.now));
    run.send(&[(Write, 1), (Write, 3)]).advance(300).assert_codes("OK UNKNOWNOUTCOME");
}

/// After TRYAGAIN, ioredis would scatter the writes.
#[test]
fn forwarded_write_awaits_a_load_or_gets_an_error_that_is_not_retried() {
    let cases = [(false, "OK OK OK OK OK"), (true, "TRYAGAIN UNKNOWNOUTCOME OK OK OK")];
    for (has_recent_takeover, expected) in cases {
        let mut run = Run::new(IOREDIS_COMMANDS);
        run.cluster.has_recent_takeover = has_recent_takeover;
        run.start_fault(Eviction, 1, 400)
            .send(&[(LargeRead, 1), (Write, 1), (Read, 3)])
            .advance(500);
        run.send(&[(Write, 1), (Read, 3)]).advance(100).assert_codes(expected);
    }
}

#[test]
fn request_whose_slot_leaves_while_it_waits_is_forwarded() {
    let mut run = Run::new(LETTUCE_6);
    run.start_fault(LongScript, 0, 1000).send(&[(Write, 0)]).advance(10);
    run.move_slot(0, 1).advance(100).assert_codes("OK");
}

/// ioredis repeats a pipeline only if its errors are equal.
#[test]
fn unavailable_slots_have_one_error_for_ioredis() {
    let mut run = Run::new(IOREDIS);
    run.start_fault(StorageOutage, 0, 5000).advance(2000).cluster.remove_owner(2);
    run.send(&[(Write, 0), (Write, 2)]).advance(400).assert_codes("CLUSTERDOWN CLUSTERDOWN");
}

#[test]
fn error_behind_an_executed_write_covers_the_rest_of_its_pipeline() {
    let mut run = Run::new(REDIS_RS);
    run.send(&[(Script, 0)]).advance(20).move_slot(0, 1).send(&[(BlockingWrite, 0), (Write, 0)]);
    run.advance(100).assert_codes("OK UNKNOWNOUTCOME UNKNOWNOUTCOME");
    run.send(&[(BlockingWrite, 0)]).advance(10).assert_codes("MOVED");
}

#[test]
fn client_whose_pipelines_end_in_a_blocking_command_is_redirected_after_two_errors() {
    let mut run = Run::new(REDIS_RS);
    run.send(&[(Script, 0)]).advance(20).move_slot(0, 1).assert_codes("OK");
    for expected in ["OK UNKNOWNOUTCOME", "OK UNKNOWNOUTCOME", "MOVED MOVED"] {
        run.send(&[(Script, 0), (BlockingWrite, 0)]).advance(1200);
        assert_eq!(run.take_codes().replace("ERR", "UNKNOWNOUTCOME"), expected);
    }
}

#[test]
fn only_one_thread_of_valkey_py_is_redirected() {
    let mut run = Run::new(VALKEY_PY);
    run.move_slot(0, 1);
    for (delay_ms, expected) in [(0, "MOVED"), (0, "OK"), (200, "MOVED")] {
        run.session = Session::new(Scenario::new(VALKEY_PY, &[]), 0, run.cluster.now);
        run.advance(delay_ms).send(&[(Write, 0)]).advance(20).assert_codes(expected);
    }
}

#[test]
fn stopping_node_withholds_replies_to_end_forwarding() {
    let mut run = Run::new(REDIS_RS);
    run.send(&[(Script, 0)]).advance(20).move_slot(0, 1).cluster.stop_node(0);
    run.keep_sending(&[(Script, 0)], 3).assert_codes("OK");
    run.advance(100)
        .assert_codes("OK OK OK")
        .send(&[(Script, 0)])
        .advance(10)
        .assert_codes("MOVED");
}

#[test]
fn transaction_without_its_usual_watch_fails_once_after_a_move() {
    let mut run = Run::new(GLIDE);
    run.send(&[(Watch, 0), (WatchedTransaction, 0)]).advance(20).move_slot(1, 0);
    run.send(&[(Transaction, 1), (Transaction, 1)]).advance(20).assert_codes("OK OK EXECABORT OK");
}

#[test]
fn error_of_a_refused_message_awaits_the_end_of_its_pipeline() {
    let mut run = Run::new(GO_REDIS);
    run.start_fault(LongScript, 0, 1000).send(&[(Write, 0), (Publish, 0)]).advance(90);
    // A partial request keeps the pipeline from ending until its barrier has released the replies.
    run.inputs.push(Input::Fragment);
    run.advance(140).send(&[(Publish, 0)]).advance(30).assert_codes("BUSY BUSY");
    run.advance(30).assert_codes("BUSY");
}

/// The requests for other slots are a part of the same pipeline.
#[test]
fn refusal_of_a_single_caller_lasts_until_its_connection_has_a_gap() {
    for library in [JEDIS, REDIS_PY] {
        let mut run = Run::new(library);
        run.start_fault(LongScript, 0, 110).send(&[(Write, 0)]).keep_sending(&[(Read, 2)], 4);
        run.send(&[(Write, 0)]).keep_sending(&[(Read, 2)], 8).send(&[(Write, 0)]).advance(300);
        let codes = run.take_codes();
        assert!(!codes.ends_with("OK"), "{}: {codes}", library.label);
    }
}

#[test]
fn refusal_on_a_shared_connection_lasts_until_a_gap_follows_a_partial_request() {
    let mut run = Run::new(RUEIDIS);
    run.start_fault(LongScript, 0, 110).send(&[(Write, 0)]).keep_sending(&[(Read, 2)], 4);
    run.send(&[(Write, 0)]).inputs.push(Input::Fragment);
    run.advance(100).keep_sending(&[(Read, 2)], 1).send(&[(Write, 0)]).advance(300);
    run.assert_codes("BUSY OK OK OK OK BUSY OK BUSY");
}

/// The owner's window for a slot whose forwarding node was silent also covers retries through a third node.
#[test]
fn forwarded_write_is_refused_for_as_long_as_after_a_silence() {
    let mut run = Run::new(IOREDIS);
    run.cluster.slots[3].outage_end.set(Some(run.cluster.now));
    run.advance(2500)
        .send(&[(Write, 1), (Write, 3)])
        .advance(300)
        .assert_codes("OK UNKNOWNOUTCOME");
}

/// Some of these writes change nothing. Their retry could, after the client's later writes.
#[test]
fn unconfirmed_write_is_not_retried_by_a_library_that_leaves_a_silent_node() {
    for earlier_count in 0..30 {
        let mut run = Run::new(NODE_REDIS_COMMANDS);
        run.keep_sending(&[(Write, 0)], earlier_count).take_codes();
        run.start_fault(Takeover, 0, 250).send(&[(Write, 0)]).advance(600);
        run.assert_codes("UNKNOWNOUTCOME");
    }
}

/// go-redis returns the error of its last attempt, and CLUSTERDOWN would say that the write has had no effect.
#[test]
fn retry_of_an_executed_write_gets_no_cluster_down() {
    let mut run = Run::new(GO_REDIS);
    run.send(&[(Write, 0)]).advance(1).assert_codes("");
    run.start_fault(StorageOutage, 0, 5000).advance(2000).take_codes();
    // The library has timed out without reading a reply, and repeats the write on a new connection.
    let write = run.cluster.slots[0].log[0];
    run.cluster.add_doubts(vec![write.compute_digest()]);
    run.session = Session::new(Scenario::new(GO_REDIS, &[]), 0, run.cluster.now);
    let code = run.send(&[(Write, 0)]).advance(500).take_codes();
    run.advance(5000);
    assert_eq!(run.cluster.slots[0].log, [write]);
    assert_eq!(code, "UNKNOWNOUTCOME");
}
