//! Delivers records as they commit.
//!
//! The follower alternates between two phases. A round catches up, and has all the rules for failures.
//! Then one replica of each slot pushes its records, while probes of a quorum check that none lags.
//! Whatever else happens ends that phase, and is left to the next round. Neither phase waits for a
//! slot without an owner: its uncommitted records delay only [`Batch::complete_time`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tercet_archive::{LogRecord, Position};
use tercet_cluster::{FOLLOW_LOG_VERSION, Topology};
use tercet_log::message::{ReadItem, ReadOperation};
use tercet_log::{Lsn, NodeId, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::batch_queue::{Batch, BatchReceiver, BatchSender, create_queue};
use crate::incomplete_slots::starts_copy;
use crate::probe::{ProbeMode, Probes};
use crate::progress::{SlotProgress, Slots, Stall, Succession};
use crate::round::STALL_TIMEOUT;
use crate::source::ItemStream;
use crate::{Positions, RoundOptions, Source};

/// The resolution of [`Batch::complete_time`]. A probe costs each storage node a look at each slot.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two responses of a replica.
const FOLLOW_INTERVAL_MS: u8 = 10;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(200);

/// Dropping it ends the reads.
pub struct Follower {
    receiver: BatchReceiver,
    task: JoinSet<anyhow::Error>,
}

impl Follower {
    /// Waits for records or a new `complete_time`, and returns all that has arrived. An error, such as a
    /// [`LogGap`](crate::LogGap), is final, and follows all records before it. Cancellation loses nothing.
    pub async fn receive_batch(&mut self) -> Result<Batch> {
        match self.receiver.receive_batch().await {
            Some(batch) => Ok(batch),
            None => {
                Err(self.task.join_next().await.context("the follower has already failed")??)
            }
        }
    }
}

impl Source {
    /// Follows each slot from the record after its position on. `verifies_positions` is as in [`RoundOptions`].
    pub fn follow_slots(
        &self,
        positions: BTreeMap<Slot, Position>,
        verifies_positions: bool,
    ) -> Follower {
        let (sender, receiver) = create_queue();
        let positions =
            positions.into_iter().map(|(slot, position)| (slot, Some(position))).collect();
        let (following, mut task) = (Following { source: self.clone(), sender }, JoinSet::new());
        task.spawn(async move {
            let Err(error) = following.run_phases(positions, verifies_positions).await;
            error
        });
        Follower { receiver, task }
    }
}

/// The end of each slot's acknowledged records, as of a time.
struct Target {
    time: Instant,
    /// Of the slots that have not been read that far.
    lsns: Vec<(Slot, Lsn)>,
}

impl Target {
    /// Fails if another replica has one of the awaited records. The others need a new owner.
    fn check_stall(&self, answers: &BTreeMap<Slot, Probes>, slots: &Slots) -> Result<()> {
        for &(slot, lsn) in &self.lsns {
            let readable_lsn = lsn.min(answers[&slot].find_commit_lsn());
            ensure!(
                slots[&slot].read_lsn >= Some(readable_lsn),
                "slot {slot} lags by {STALL_TIMEOUT:?}"
            );
        }
        Ok(())
    }
}

struct Following {
    source: Source,
    sender: BatchSender,
}

impl Following {
    async fn run_phases(
        &self,
        mut positions: Positions,
        verifies_positions: bool,
    ) -> Result<std::convert::Infallible> {
        let mut options = RoundOptions {
            takes_snapshots: false,
            verifies_positions,
            reads_complete_slots: true,
            omits_tails: true,
            ..RoundOptions::default()
        };
        let create_sink = || self.sender.create_sink();
        loop {
            let start_time = Instant::now();
            let round = self.source.read_slots(&positions, &options, create_sink).await?;
            (positions, options.verifies_positions) = (round.positions, false);
            let is_read =
                |(slot, &lsn)| positions[slot].is_some_and(|position| position.lsn >= lsn);
            let is_complete = round.end_lsns.iter().all(is_read);
            self.sender.send_batch(Vec::new(), is_complete.then_some(start_time)).await?;
            let topology = self.source.controller.get_topology();
            if topology.get_cluster_version() >= FOLLOW_LOG_VERSION {
                let start_slot = |(&slot, &position)| (slot, SlotProgress::new(position));
                let mut slots: Slots = positions.iter().map(start_slot).collect();
                let Err(error) = self.stream_records(topology, &mut slots).await;
                tracing::debug!("the log streams have ended: {error:#}");
                positions =
                    slots.iter().map(|(&slot, progress)| (slot, progress.get_position())).collect();
            }
            sleep_until(start_time + MIN_ROUND_INTERVAL).await;
        }
    }

    async fn open_streams(
        &self,
        topology: &Topology,
        slots: &mut Slots,
    ) -> Result<Vec<ItemStream>> {
        let mut starts_by_node: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        let slot_numbers = Vec::from_iter(slots.keys().copied());
        let answers = self.source.probe_slots(topology, &slot_numbers, ProbeMode::Quorum).await;
        let slow_nodes = self.source.slow_nodes.list_nodes();
        for ((&slot, progress), probes) in slots.iter_mut().zip(answers.values()) {
            let lsn = progress.read_lsn.context("a slot has no position")?;
            let node = progress.select_node(topology, probes, &slow_nodes, lsn, Stall::Short);
            let node = node.with_context(|| format!("slot {slot} has no readable replica"))?;
            starts_by_node.entry(node).or_default().push((slot, lsn + 1));
        }
        let start_read = |(node, starts)| {
            self.source.start_read(
                topology,
                node,
                ReadOperation::FollowLog { starts, interval_ms: FOLLOW_INTERVAL_MS },
            )
        };
        try_join_all(starts_by_node.into_iter().map(start_read)).await
    }

    /// `slots` always describes what has been sent.
    async fn stream_records(
        &self,
        topology: Arc<Topology>,
        slots: &mut Slots,
    ) -> Result<std::convert::Infallible> {
        let receive_items = |item_stream| {
            Box::pin(stream::unfold(item_stream, async |mut item_stream: ItemStream| {
                Some((item_stream.receive_item().await, item_stream))
            }))
        };
        let streams = self.open_streams(&topology, slots).await?;
        let mut items = stream::select_all(streams.into_iter().map(receive_items));
        // A probe has its own task, since its answers take milliseconds to decode.
        let (mut probes, mut target) = (JoinSet::new(), None::<Target>);
        let slot_numbers: Arc<[Slot]> = slots.keys().copied().collect();
        let mut probe_time = Instant::now();
        loop {
            let is_stalled = probe_time.elapsed() >= STALL_TIMEOUT;
            if probes.is_empty() && (target.is_none() || is_stalled) {
                probe_time = Instant::now().max(probe_time + PROBE_INTERVAL);
                let (source, slot_numbers) = (self.source.clone(), slot_numbers.clone());
                probes.spawn(async move {
                    sleep_until(probe_time).await;
                    source
                        .probe_slots(
                            &source.controller.get_topology(),
                            &slot_numbers,
                            ProbeMode::Quorum,
                        )
                        .await
                });
            }
            let mut records = Vec::new();
            let result = tokio::select! {
                Some(item) = items.next() => item.and_then(|item| accept_item(&self.source, item, slots, &mut records)),
                Some(answers) = probes.join_next() => {
                    let answers = answers?;
                    target.take().map_or(Ok(()), |target| target.check_stall(&answers, slots))?;
                    find_target_lsns(&answers, slots).map(|lsns| target = Some(Target { time: probe_time, lsns }))
                }
                () = sleep_until(probe_time + STALL_TIMEOUT) => {
                    ensure!(probes.is_empty(), "a slot has had no quorum for {STALL_TIMEOUT:?}");
                    Ok(())
                }
            };
            // One slot that lags is enough, so this does not look at all of them for each message.
            let is_reached = |target: &mut Target| {
                let is_read = |(slot, lsn): &mut (Slot, Lsn)| slots[slot].read_lsn >= Some(*lsn);
                while target.lsns.pop_if(is_read).is_some() {}
                target.lsns.is_empty()
            };
            let complete_time = target.take_if(is_reached).map(|target| target.time);
            self.sender.send_batch(records, complete_time).await?;
            result?;
        }
    }
}

fn accept_item(
    source: &Source,
    item: Option<ReadItem>,
    slots: &mut Slots,
    records: &mut Vec<LogRecord>,
) -> Result<()> {
    match item.context("a storage node has ended its stream")? {
        ReadItem::Records(batch) => {
            for record in batch.decode() {
                let record = LogRecord::from(&record?);
                let slot = record.slot;
                let progress = slots
                    .get_mut(&slot)
                    .with_context(|| format!("slot {slot} was not requested"))?;
                let succession = progress.check_record(&record)?;
                ensure!(succession == Succession::Next, "the log of slot {slot} has lost records");
                ensure!(
                    !(source.requires_complete_slots && starts_copy(&record)),
                    "a copy of slot {slot} has begun"
                );
                progress.advance_to(record.position);
                records.push(record);
            }
            Ok(())
        }
        ReadItem::Failed { slot, error } => bail!("slot {slot}: {error}"),
        _ => Ok(()),
    }
}

/// The probes can be older than what has been read since, so only a round can tell a short log from a loss.
fn find_target_lsns(answers: &BTreeMap<Slot, Probes>, slots: &Slots) -> Result<Vec<(Slot, Lsn)>> {
    let find_lsn = |((&slot, probes), progress): ((&Slot, &Probes), &SlotProgress)| {
        let end = probes.find_log_end().with_context(|| format!("slot {slot} has no quorum"))?;
        ensure!(!progress.is_superseded_by(end), "slot {slot} may have lost records");
        Ok((slot, end.lsn))
    };
    answers.iter().zip(slots.values()).map(find_lsn).collect()
}
