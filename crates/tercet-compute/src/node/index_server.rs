//! Answers followers' probes for read indexes, under the same rules as reads (I6, I13).

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tercet_log::lease_holder::ProbeTimes;
use tercet_log::message::{IndexCodec, IndexProbe, ReadIndex};
use tercet_log::{LogPosition, Slot, Time};
use tercet_net::{Connection, Receiver, Sender};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Node;
use crate::replication::{SlotLog, SlotStatus, read_clocks};

/// Half of a follower's timeout, so that slots without a quorum do not end its connection.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_PENDING_PROBES: usize = 256;

struct PendingAnswer {
    arrival: Time,
    deadline: Instant,
    metadata_revision: u64,
    indexes: Vec<(Slot, Option<ReadIndex>)>,
    /// The logs that await a confirmation, each with its index in `indexes`.
    unconfirmed_logs: Vec<(usize, Arc<SlotLog>)>,
    /// The earliest among their leases.
    renewal_time: Time,
    lease_age_ms: Option<u8>,
}

impl PendingAnswer {
    fn poll_confirmations(&mut self, waker: &Waker) -> Poll<()> {
        while let Some((index, log)) = self.unconfirmed_logs.last() {
            let result =
                std::task::ready!(log.poll_confirmation(self.arrival, self.arrival, waker));
            self.indexes[*index].1.take_if(|_| result.is_err());
            self.unconfirmed_logs.pop();
        }
        Poll::Ready(())
    }
}

impl Node {
    pub async fn serve_read_indexes(&self, Connection { sender, receiver }: Connection) {
        let (answer_sender, answers) = mpsc::channel(MAX_PENDING_PROBES);
        let result = tokio::select! {
            biased;
            result = self.receive_probes(receiver, answer_sender) => result,
            result = send_answers(sender, answers) => result,
        };
        tracing::debug!(?result, "a follower's connection ended");
    }

    async fn receive_probes(
        &self,
        mut receiver: Receiver,
        answers: mpsc::Sender<PendingAnswer>,
    ) -> io::Result<()> {
        let (replicator, mut probe_times) = (&self.ownership.replicator, ProbeTimes::default());
        loop {
            let probe: IndexProbe = receiver.receive().await?;
            let mut answer = self.read_indexes(probe.decode_slots().map_err(io::Error::other)?);
            probe_times.record_probe(answer.arrival, probe.time_step_ms);
            if probe.can_check_clock && replicator.trusts_clock_checks() {
                answer.lease_age_ms = probe_times.find_lease_age_ms(answer.renewal_time);
            }
            if answer.lease_age_ms.is_some() {
                answer.unconfirmed_logs.clear();
            } else if !answer.unconfirmed_logs.is_empty() {
                let logs = answer.unconfirmed_logs.iter();
                logs.for_each(|(_, log)| log.request_confirmation(answer.arrival));
                replicator.expedite_confirmations();
            }
            answers.send(answer).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }

    /// Takes no slot's lock, which a script can hold for long.
    fn read_indexes(&self, slots: Vec<Slot>) -> PendingAnswer {
        let (now, max_clock_ms) = (read_clocks(), self.metadata.get_max_clock_ms());
        let is_paused = self.pause.is_active(now.monotonic, false);
        let (mut unconfirmed_logs, mut min_renewal_time) = (Vec::new(), Time(u64::MAX));
        let mut read_index = |index, slot| {
            let log = self.ownership.residency.get_log(slot)?;
            let needs_confirmation = log.needs_confirmation(now.monotonic);
            let renewal_time = log.get_renewal_time();
            let is_served = !is_paused
                && self.slots.is_served(slot)
                && !matches!(log.status(), SlotStatus::Recovering | SlotStatus::Stalled)
                && log.poll_lease(now, Waker::noop()) == Poll::Ready(Ok(()));
            is_served.then_some(())?;
            let position = LogPosition { epoch: log.epoch(), lsn: log.commit_lsn() };
            // A write is announced when it executes, and a cache that reloads the key must see it.
            if self.slots.tracking.has_broadcast_trackers() && log.last_lsn() > position.lsn {
                return None;
            }
            let time_ms = log.resolve_wall_clock_ms(now).min(max_clock_ms);
            if needs_confirmation {
                min_renewal_time = min_renewal_time.min(renewal_time);
                unconfirmed_logs.push((index, log));
            }
            Some(ReadIndex { position, time_ms })
        };
        let indexes = (0..).zip(slots).map(|(index, slot)| (slot, read_index(index, slot)));
        PendingAnswer {
            arrival: now.monotonic,
            deadline: Instant::now() + CONFIRMATION_TIMEOUT,
            metadata_revision: self.metadata.get_current().hash_revisions(),
            indexes: indexes.collect(),
            unconfirmed_logs,
            renewal_time: min_renewal_time,
            lease_age_ms: None,
        }
    }
}

async fn send_answers(
    mut sender: Sender,
    mut answers: mpsc::Receiver<PendingAnswer>,
) -> io::Result<()> {
    let mut codec = IndexCodec::default();
    while let Some(mut answer) = answers.recv().await {
        let deadline = answer.deadline;
        _ = timeout_at(deadline, poll_fn(|context| answer.poll_confirmations(context.waker())))
            .await;
        for (index, log) in answer.unconfirmed_logs {
            let result = log.poll_confirmation(answer.arrival, answer.arrival, Waker::noop());
            answer.indexes[index].1.take_if(|_| result != Poll::Ready(Ok(())));
        }
        let PendingAnswer { indexes, metadata_revision, lease_age_ms, .. } = answer;
        sender.send(&codec.encode_answer(&indexes, metadata_revision, lease_age_ms)).await?;
    }
    Ok(())
}
