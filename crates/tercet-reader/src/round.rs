//! A *round* reads slots until each is past the writes that were acknowledged before it started.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tercet_archive::{Item, LogRecord, Position};
use tercet_cluster::Placement;
use tercet_log::{Lsn, NodeId, Slot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::copier::{Copier, RequestKind};
use crate::incomplete_slots::starts_copy;
use crate::probe::ProbeMode;
use crate::progress::{Fallback, SlotProgress, Slots, Stall};
use crate::tail::Tail;
use crate::{Cut, Source};

/// After this time without progress, a round stops waiting for a lagging replica or for an owner.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A record that has not committed after this time may belong to a slot without an owner.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(50);
const LOG_READ_INTERVAL: Duration = Duration::from_secs(2);
/// All slots wait for an attempt's slowest request. The timeout doubles whenever it has ended one, since
/// the other replicas may need as long.
const INITIAL_LOG_TIMEOUT: Duration = Duration::from_secs(4);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// How far each slot has been read, or `None` if it needs a snapshot.
pub type Positions = BTreeMap<Slot, Option<Position>>;

#[derive(Clone)]
pub struct RoundOptions {
    /// If not, a round that needs one fails with [`LogGap`].
    pub takes_snapshots: bool,
    /// Snapshots pause this often so that the logs of finished slots are read before they expire.
    pub log_read_interval: Option<Duration>,
    /// Whether the slots that are complete go on being read while the round waits for others.
    pub reads_complete_slots: bool,
    /// Whether the round may end with [`Round::tail_items`] instead of waiting for an owner.
    pub reads_tails: bool,
    /// Whether the round may end without such records, and so before [`Round::end_lsns`].
    pub omits_tails: bool,
    /// Whether it first waits for their commits as long as for a lagging replica.
    pub awaits_late_commits: bool,
    /// Whether the records at the positions are read again if no epoch history covers them. That
    /// can take a pass over the whole WAL, so it is for the positions of an earlier process.
    pub verifies_positions: bool,
    /// It is ignored once the round needs a snapshot, which can be of any later time. It does not apply
    /// to records from [`Source::archive`].
    pub cut: Option<Arc<Cut>>,
}

impl Default for RoundOptions {
    fn default() -> Self {
        Self {
            takes_snapshots: true,
            log_read_interval: None,
            reads_complete_slots: false,
            reads_tails: false,
            omits_tails: false,
            awaits_late_commits: false,
            verifies_positions: false,
            cut: None,
        }
    }
}

impl RoundOptions {
    /// For a round that may take long, because of its snapshots.
    pub fn for_copy(verifies_positions: bool) -> Self {
        Self { log_read_interval: Some(LOG_READ_INTERVAL), verifies_positions, ..Self::default() }
    }
}

/// Takes the items of one request to one storage node. Each slot's items are in order, across sinks.
pub trait ItemSink: Send + 'static {
    type Output: Send;

    fn add_item(&mut self, item: Item) -> impl Future<Output = Result<()>> + Send;

    fn finish(self) -> impl Future<Output = Result<Self::Output>> + Send;
}

/// Discards the items.
impl ItemSink for () {
    type Output = ();

    async fn add_item(&mut self, _: Item) -> Result<()> {
        Ok(())
    }

    async fn finish(self) -> Result<()> {
        Ok(())
    }
}

/// The records after a slot's position cannot be read, so it needs a snapshot.
#[derive(Debug, thiserror::Error)]
#[error("the next log records of slot {slot} have expired or were lost")]
pub struct LogGap {
    pub slot: Slot,
}

/// The result of [`Source::read_slots`].
pub struct Round<T> {
    pub positions: Positions,
    /// Of the sinks, in the order in which they finished.
    pub outputs: Vec<T>,
    pub has_snapshots: bool,
    /// Upper bounds of the LSNs that were acknowledged before the round.
    pub end_lsns: BTreeMap<Slot, Lsn>,
    /// Records after `positions` that are not known to be committed, and that no sink has received.
    /// They complete this round, but later rounds may read other records with the same LSNs.
    pub tail_items: Vec<Item>,
}

/// What one attempt of a round may do.
#[derive(Clone, Copy)]
struct Attempt<'a> {
    options: &'a RoundOptions,
    stall: Stall,
    log_timeout: Duration,
}

#[derive(Default)]
struct AttemptResult {
    /// No available replica has their next records.
    expired_slots: BTreeSet<Slot>,
    has_timed_out: bool,
}

impl Source {
    /// Returns the positions between the writes that were acknowledged before this call and those that start
    /// after it. A slot without an owner can have an earlier one.
    pub async fn read_present_positions(
        &self,
        slots: RangeInclusive<Slot>,
    ) -> Result<BTreeMap<Slot, Position>> {
        // A replica learns of a commit later than the client does.
        let committed = self.read_committed_positions().await?;
        let start = slots.map(|slot| (slot, Some(committed[&slot]))).collect();
        let options = RoundOptions {
            takes_snapshots: false,
            omits_tails: true,
            awaits_late_commits: true,
            ..RoundOptions::default()
        };
        let positions = self.read_slots(&start, &options, || ()).await?.positions;
        Ok(positions.into_iter().filter_map(|(slot, position)| Some((slot, position?))).collect())
    }

    /// Advances each slot past the writes that were acknowledged before this call. A slot gets a snapshot if
    /// its next record cannot be read, or if its log no longer has the record at its position.
    pub async fn read_slots<S: ItemSink>(
        &self,
        positions: &Positions,
        options: &RoundOptions,
        create_sink: impl Fn() -> S,
    ) -> Result<Round<S::Output>> {
        let mut round = Round {
            positions: Positions::new(),
            outputs: Vec::new(),
            has_snapshots: false,
            end_lsns: BTreeMap::new(),
            tail_items: Vec::new(),
        };
        let start_slot = |(&slot, &position)| {
            let progress = SlotProgress::new(position);
            let needs_verification = options.verifies_positions && progress.read_epoch.is_some();
            (slot, SlotProgress { needs_verification, ..progress })
        };
        let mut slots: Slots = positions.iter().map(start_slot).collect();
        let (mut previous_count, mut progress_time) = (usize::MAX, Instant::now());
        let (mut log_timeout, mut warning_time) = (INITIAL_LOG_TIMEOUT, progress_time);
        loop {
            let mut pending: Vec<Slot> = slots
                .iter()
                .filter(|(_, progress)| !progress.is_complete())
                .map(|(&slot, _)| slot)
                .collect();
            let Some(first_slot) = pending.first() else { break };
            let pending_count = pending.len();
            if pending_count < std::mem::replace(&mut previous_count, pending_count) {
                progress_time = Instant::now();
            } else {
                let timeout = self.retry_timeout;
                let cause = match slots[first_slot].target_lsn {
                    None => "too few of its replicas answer and are verified",
                    Some(_) if slots[first_slot].is_next_record_missing_twice() => {
                        "two replicas lack its next record, and the third is unavailable"
                    }
                    Some(_) => "no replica serves its last records, or no compute node owns it",
                };
                ensure!(
                    progress_time.elapsed() < timeout,
                    "{pending_count} slots, such as slot {first_slot}, could not be read from a quorum of storage nodes within {timeout:?}: {cause}"
                );
                if warning_time.max(progress_time).elapsed() >= WARNING_INTERVAL {
                    warning_time = Instant::now();
                    tracing::warn!(
                        "{pending_count} slots, such as slot {first_slot}, make no progress: {cause}"
                    );
                }
                sleep(progress_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
            let stall = match progress_time.elapsed() {
                duration if duration < COMMIT_TIMEOUT => Stall::None,
                duration if duration < STALL_TIMEOUT => Stall::Commit,
                duration if duration < self.retry_timeout / 2 => Stall::Short,
                _ => Stall::Long,
            };
            let needs_snapshots = slots.values().any(|progress| progress.read_lsn.is_none());
            if options.reads_complete_slots
                || options.log_read_interval.is_some() && needs_snapshots
            {
                let open_slots = slots.iter().filter(|(_, progress)| !progress.has_tail);
                pending = open_slots.map(|(&slot, _)| slot).collect();
            }
            let attempt = Attempt { options, stall, log_timeout };
            let AttemptResult { expired_slots, has_timed_out } =
                self.run_attempt(attempt, &pending, &mut slots, &create_sink, &mut round).await?;
            if has_timed_out {
                (log_timeout, progress_time) = (log_timeout.saturating_mul(2), Instant::now());
            }
            if !expired_slots.is_empty() {
                let sink = create_sink();
                round
                    .outputs
                    .push(self.recover_slots(options, &expired_slots, &mut slots, sink).await?);
                progress_time = Instant::now();
            }
        }
        round.end_lsns.extend(slots.iter().filter_map(|(&slot, at)| Some((slot, at.target_lsn?))));
        round
            .positions
            .extend(slots.into_iter().map(|(slot, progress)| (slot, progress.get_position())));
        Ok(round)
    }

    /// Advances `expired_slots` from the archive. Those that it cannot advance may need snapshots.
    async fn recover_slots<S: ItemSink>(
        &self,
        options: &RoundOptions,
        expired_slots: &BTreeSet<Slot>,
        slots: &mut Slots,
        mut sink: S,
    ) -> Result<S::Output> {
        let result = match &self.archive {
            Some(archive) => self.read_archive(archive, expired_slots, slots, &mut sink).await?,
            None => Ok(()),
        };
        let output = sink.finish().await?;
        if let Err(error) = result {
            ensure!(options.takes_snapshots, error);
            tracing::warn!("cannot read the backup: {error:#}");
        }
        for (_, progress) in slots.iter_mut().filter(|(slot, _)| expired_slots.contains(slot)) {
            progress.discard_expired_position();
        }
        Ok(output)
    }

    /// Reads each pending slot from one replica, with one request per storage node and kind.
    async fn run_attempt<S: ItemSink>(
        &self,
        Attempt { options, stall, log_timeout }: Attempt<'_>,
        pending: &[Slot],
        slots: &mut Slots,
        create_sink: impl Fn() -> S,
        round: &mut Round<S::Output>,
    ) -> Result<AttemptResult> {
        let topology = self.controller.get_topology();
        ensure!(
            topology.cluster_id == self.cluster_id,
            "the cluster ID changed to {}",
            topology.cluster_id
        );
        let mut requests: BTreeMap<(NodeId, bool), Slots> = BTreeMap::new();
        let mut tails_by_node: BTreeMap<NodeId, BTreeMap<Slot, Tail>> = BTreeMap::new();
        let (mut result, slow_nodes) = (AttemptResult::default(), self.slow_nodes.list_nodes());
        let loss_epoch = topology.find_data_loss_epoch();
        let awaits_all = slots.values().any(SlotProgress::is_next_record_missing_twice);
        let mode = if awaits_all { ProbeMode::All } else { ProbeMode::Quorum };
        for (slot, probes) in self.probe_slots(&topology, pending, mode).await {
            let (Some(progress), Some(end)) = (slots.get_mut(&slot), probes.find_log_end()) else {
                continue;
            };
            if progress.has_diverged(&probes, end) {
                *progress = SlotProgress::default();
            }
            progress.plan_verification(progress.find_logged_epoch(&probes, end), loss_epoch);
            let was_complete = progress.is_complete();
            // A later probe lowers the bound if the records that determined it were uncommitted
            // and have been truncated.
            let mut min_lsn = progress.target_lsn.map_or(end.lsn, |lsn| lsn.min(end.lsn));
            progress.target_lsn = Some(min_lsn);
            if progress.is_complete() && (!was_complete || progress.read_lsn >= Some(end.lsn)) {
                continue;
            }
            if options.omits_tails
                && stall >= if options.awaits_late_commits { Stall::Short } else { Stall::Commit }
                && !progress.needs_verification
                && progress.read_lsn >= Some(probes.find_commit_lsn())
            {
                progress.has_tail = true;
                continue;
            }
            if options.reads_tails && stall >= Stall::Short && !was_complete {
                min_lsn = min_lsn.min(probes.find_commit_lsn());
                if let Some(read_lsn) = progress.read_lsn.filter(|&lsn| lsn >= min_lsn) {
                    let mut holders = probes;
                    holders.0.retain(|(_, probe)| probe.get_last_position() == end);
                    let selected_node =
                        progress.select_node(&topology, &holders, &slow_nodes, 0, stall);
                    let mut holders = holders.0.into_iter();
                    if let Some((node, probe)) =
                        holders.find(|(node, _)| Some(*node) == selected_node)
                    {
                        let tail = Tail { probe, read_lsn, records: Vec::new() };
                        tails_by_node.entry(node).or_default().insert(slot, tail);
                    }
                    continue;
                }
            }
            let node = if progress.is_next_record_missing_twice() {
                // A round that has snapshots loses nothing by another, and a wait could expire more logs.
                let prefers_snapshot =
                    options.takes_snapshots && (stall == Stall::Long || round.has_snapshots);
                let voters = topology.slots.get(slot).into_iter().flat_map(Placement::iter_voters);
                match progress.select_fallback(&topology, voters, &probes, prefers_snapshot) {
                    Fallback::Replica(node) => Some(node),
                    Fallback::Archive => {
                        result.expired_slots.insert(slot);
                        None
                    }
                    Fallback::None => None,
                }
            } else {
                progress.select_node(&topology, &probes, &slow_nodes, min_lsn, stall)
            };
            if let Some(node) = node {
                progress.min_snapshot_lsn = min_lsn;
                let request = requests.entry((node, progress.read_lsn.is_none())).or_default();
                request.insert(slot, *progress);
            }
        }

        if let Some((_, slots)) = requests.iter().find(|((_, is_snapshot), _)| *is_snapshot) {
            let slot = slots.keys().next().copied().unwrap_or(0);
            ensure!(options.takes_snapshots, LogGap { slot });
            round.has_snapshots = true;
        }
        let cut = options.cut.clone().filter(|_| !round.has_snapshots);
        let mut tasks = JoinSet::new();
        for ((node, is_snapshot), slots) in requests {
            let kind = match is_snapshot {
                true => RequestKind::Snapshots { pause_interval: options.log_read_interval },
                false => RequestKind::Log { timeout: log_timeout },
            };
            tasks.spawn(Copier::new(node, slots, cut.clone()).copy_slots(
                self.clone(),
                topology.clone(),
                kind,
                create_sink(),
            ));
        }
        for (node, tails) in tails_by_node {
            match self.read_tails(&topology, node, tails).await {
                Ok(tails) => tails.into_iter().for_each(|(slot, tail)| {
                    slots.entry(slot).or_default().has_tail = true;
                    let is_included = |record: &LogRecord| {
                        cut.as_ref().is_none_or(|cut| !cut.excludes(record))
                            && !(self.requires_complete_slots && starts_copy(record))
                    };
                    round
                        .tail_items
                        .extend(tail.records.into_iter().take_while(is_included).map(Item::Record));
                }),
                Err(error) => tracing::warn!(%node, "cannot read from a storage node: {error:#}"),
            }
        }
        while let Some(copy) = tasks.join_next().await {
            let copy = copy??;
            slots.extend(copy.slots);
            round.outputs.push(copy.output);
            result.has_timed_out |= copy.has_timed_out;
        }
        Ok(result)
    }
}
