//! Writes snapshots and records to the standby, and keeps track of what each of its slots holds.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tercet_cluster::{PromotionId, StandbyRole};
use tercet_commands::{Requirement, visit_changed_keys};
use tercet_controller_client::ControllerClient;
use tercet_data::End;
use tercet_data::effect::{EffectEncoder, Opcode, decode_effects};
use tercet_loader::{Pipeline, is_marker};
use tercet_log::Slot;
use tercet_reader::{Item, ItemSink, LogRecord, Position, Positions};

use super::marker::{Contents, Marker, PROMOTION_RUN_ID, Progress, find_source_marker};
use super::snapshot::{PART_BYTES, divide_snapshot};
use super::target::{Fenced, NodeLimits, Target, format_parts_key};
use crate::parallel::write_by_slot;

/// A call ends with the record that reaches this size.
const CALL_BYTES: usize = 1 << 20;
/// It also ends before a record that would exceed this many keys, since all of them must be in memory at once.
const CALL_KEY_COUNT: usize = 8;
/// The same for removed members. For over 1,024 a node loads the whole collection, which can exceed its memory.
const CALL_REMOVAL_COUNT: usize = 256;
/// Larger effects are sent in parts. A node with 256 MB of memory accepts such a request.
const MAX_CALL_BYTES: usize = PART_BYTES + (64 << 10);
/// The standby holds several copies of a record while it applies it. The slot of a larger record is copied instead.
const MAX_RECORD_BYTES: usize = 256 << 20;
const RECORD_MEMORY_DIVISOR: usize = 8;
const FLUSH_BYTES: usize = 8 << 20;
/// Each writes a part of the slots, on its own connections.
const SINK_COUNT: usize = 4;

#[derive(Clone, Copy)]
struct SlotState {
    /// As the standby has last confirmed it.
    marker: Marker,
    /// Its records are discarded until then.
    awaits_snapshot: bool,
}

pub struct Writer {
    source_controller: ControllerClient,
    pub target: Target,
    pub slots: RangeInclusive<Slot>,
    run_id: u64,
    max_record_bytes: usize,
    accepts_parts: bool,
    states: Mutex<BTreeMap<Slot, SlotState>>,
    pub record_count: AtomicU64,
}

/// The calls for one slot that have not been sent.
struct Calls {
    pipeline: Pipeline,
    /// After `pipeline`.
    marker: Marker,
    /// Of the next call, with the position that it reaches.
    effects: Vec<u8>,
    position: Option<Position>,
    key_hashes: HashSet<u64>,
    /// The keys that the standby must load whole. One record needs all of them, so they fit as on the source.
    whole_keys: HashSet<Vec<u8>>,
    removal_count: usize,
    awaits_snapshot: bool,
    accepts_parts: bool,
}

impl Calls {
    fn add_request(&mut self, target: &Target, marker: Marker, operands: &[&[u8]]) {
        target.add_call(
            &mut self.pipeline,
            &self.marker.to_string(),
            &marker.to_string(),
            operands,
        );
        self.marker = marker;
    }

    /// The standby applies `effects` atomically, whatever their size.
    fn add_call(&mut self, target: &Target, marker: Marker, effects: &[u8]) {
        if effects.len() <= MAX_CALL_BYTES || !self.accepts_parts {
            return self.add_request(target, marker, &[effects]);
        }
        let key = format_parts_key(self.pipeline.slot);
        for (index, part) in effects.chunks(PART_BYTES).enumerate() {
            let mut push = Vec::new();
            let mut encoder = EffectEncoder::new(&mut push, 0, key.as_bytes());
            if index == 0 {
                encoder.put_empty_value(Opcode::PutList, None);
            }
            encoder.push_elements(End::Back, [part]);
            self.add_request(target, Marker { part_count: index + 1, ..self.marker }, &[&push]);
        }
        let updates = decode_effects(effects).flatten().filter(|effect| effect.member.is_some());
        let collections = BTreeSet::from_iter(updates.map(|effect| effect.key));
        let operands = [&b""[..], key.as_bytes()]
            .into_iter()
            .chain(collections.into_iter().take(CALL_KEY_COUNT));
        self.add_request(target, marker, &Vec::from_iter(operands));
    }

    fn finish_records(&mut self, target: &Target) {
        if let Some(position) = self.position.take() {
            let effects = std::mem::take(&mut self.effects);
            self.key_hashes.clear();
            self.whole_keys.clear();
            self.removal_count = 0;
            self.add_call(
                target,
                Marker { contents: Contents::At(position), ..self.marker },
                &effects,
            );
        }
    }
}

impl Writer {
    /// Supersedes any earlier exporter of the slots.
    pub async fn claim_slots(
        source_controller: ControllerClient,
        target: Target,
        slots: RangeInclusive<Slot>,
    ) -> Result<Self> {
        let run_id = rand::random_range(PROMOTION_RUN_ID + 1..=u64::MAX);
        let markers = target.claim_markers(slots.clone(), run_id, None).await?;
        let NodeLimits { memory_bytes, accepts_parts } = target.read_node_limits().await?;
        let max_record_bytes = memory_bytes / RECORD_MEMORY_DIVISOR;
        let max_record_bytes = max_record_bytes.clamp(MAX_CALL_BYTES, MAX_RECORD_BYTES);
        let create_state = |(slot, marker): (Slot, Marker)| {
            (slot, SlotState { marker, awaits_snapshot: marker.get_position().is_none() })
        };
        let states = Mutex::new(markers.into_iter().map(create_state).collect());
        Ok(Self {
            source_controller,
            target,
            slots,
            run_id,
            max_record_bytes,
            accepts_parts,
            states,
            record_count: AtomicU64::new(0),
        })
    }

    /// Returns where reading continues.
    pub fn get_positions(&self) -> Positions {
        let states = self.states.lock();
        states
            .iter()
            .map(|(&slot, state)| {
                (slot, state.marker.get_position().filter(|_| !state.awaits_snapshot))
            })
            .collect()
    }

    pub fn needs_copy(&self) -> bool {
        self.states.lock().values().any(|state| state.awaits_snapshot)
    }

    pub fn request_copy(&self, slot: Slot, reason: &str) {
        tracing::warn!(slot, "{reason}; copying the slot again");
        self.states.lock().entry(slot).and_modify(|state| state.awaits_snapshot = true);
    }

    /// Whether the snapshot is from a standby that had only a part of the slot.
    fn is_snapshot_incomplete(&self, slot: Slot, effects: &[u8]) -> bool {
        let role = StandbyRole::find(&self.source_controller.get_topology());
        role.filter(|role| role.state.get_source().is_some()).is_some_and(|role| {
            let marker =
                find_source_marker(slot, effects).filter(|marker| marker.role_id == role.id);
            marker.and_then(|marker| marker.get_position()).is_none()
        })
    }

    fn start_calls(&self, slot: Slot) -> Calls {
        let SlotState { marker, awaits_snapshot } = self.states.lock()[&slot];
        Calls {
            pipeline: Pipeline::new(slot),
            marker,
            effects: Vec::new(),
            position: None,
            key_hashes: HashSet::new(),
            whole_keys: HashSet::new(),
            removal_count: 0,
            awaits_snapshot,
            accepts_parts: self.accepts_parts,
        }
    }

    /// Fails unless this process may still write to the slot of the marker `text`.
    pub fn check_marker(&self, text: &str) -> Result<Marker> {
        match Marker::parse(text, self.target.role_id) {
            Some(marker) if marker.run_id == self.run_id => Ok(marker),
            Some(Marker { run_id: PROMOTION_RUN_ID, promotion_id, .. }) => {
                bail!(Fenced(promotion_id))
            }
            _ => bail!("another export has superseded this one"),
        }
    }

    async fn execute_calls(&self, calls: impl IntoIterator<Item = Calls>) -> Result<()> {
        let (mut pipelines, mut outcomes) = (Vec::new(), Vec::new());
        for mut calls in calls {
            calls.finish_records(&self.target);
            if calls.pipeline.count_commands() > 0 {
                outcomes.push((calls.pipeline.slot, calls.marker, calls.awaits_snapshot));
                pipelines.push(calls.pipeline);
            }
        }
        for ((slot, expected, awaits_snapshot), text) in
            outcomes.into_iter().zip(self.target.execute_calls(&pipelines).await?)
        {
            let is_applied = text == expected.to_string();
            let mut marker = expected;
            if !is_applied {
                self.check_marker(&text)?;
                marker = self.reset_marker(slot, text).await?;
                tracing::warn!(slot, "the standby differs from the source; copying the slot again");
            }
            self.states.lock().insert(
                slot,
                SlotState { marker, awaits_snapshot: awaits_snapshot || !is_applied },
            );
        }
        Ok(())
    }

    /// Replaces this process's marker `text` with one that no earlier call expects.
    async fn reset_marker(&self, slot: Slot, mut text: String) -> Result<Marker> {
        loop {
            let marker = Marker {
                contents: Contents::generate_partial(),
                part_count: 0,
                ..self.check_marker(&text)?
            };
            let mut call = Pipeline::new(slot);
            self.target.add_call(&mut call, &text, &marker.to_string(), &[b""]);
            text = self.target.execute_calls(&[call]).await?.remove(0);
            if text == marker.to_string() {
                return Ok(marker);
            }
        }
    }

    pub async fn write_records(self: &Arc<Self>, records: Vec<LogRecord>) -> Result<()> {
        let write_part = |records: Vec<LogRecord>| {
            let mut sink = StandbySink::new(self.clone());
            async move {
                records.into_iter().try_for_each(|record| sink.add_record(record))?;
                sink.finish().await
            }
        };
        write_by_slot(records, SINK_COUNT, write_part).await
    }

    /// Stores the time for a promotion, and reports it for the metric.
    pub async fn write_progress(
        &self,
        complete_time_ms: u64,
        promotion_id: Option<PromotionId>,
    ) -> Result<()> {
        let (first_slot, last_slot) = self.slots.clone().into_inner();
        let (mut calls, progress) =
            (self.start_calls(first_slot), Some(Progress { last_slot, complete_time_ms }));
        calls.add_call(&self.target, Marker { progress, promotion_id, ..calls.marker }, &[]);
        let numbers =
            [self.target.role_id.get(), first_slot.into(), last_slot.into(), complete_time_ms]
                .map(|number| number.to_string());
        let words = ["STANDBY", "REPORT"].into_iter().chain(numbers.iter().map(String::as_str));
        // One node needs the reports of all exporters.
        let report = [Pipeline::from_command(0, &Vec::from_iter(words.map(str::as_bytes)))];
        tokio::try_join!(self.execute_calls([calls]), self.target.execute_calls(&report)).map(drop)
    }
}

/// Takes the items from one storage node, or a part of a batch.
pub struct StandbySink {
    writer: Arc<Writer>,
    calls: BTreeMap<Slot, Calls>,
    buffered_bytes: usize,
    /// Of the snapshot that has not ended.
    snapshot_effects: Vec<u8>,
}

impl StandbySink {
    pub fn new(writer: Arc<Writer>) -> Self {
        Self { writer, calls: BTreeMap::new(), buffered_bytes: 0, snapshot_effects: Vec::new() }
    }

    fn add_record(&mut self, LogRecord { slot, position, effects, .. }: LogRecord) -> Result<()> {
        let writer = &self.writer;
        let calls = self.calls.entry(slot).or_insert_with(|| writer.start_calls(slot));
        if effects.len() > writer.max_record_bytes {
            writer
                .request_copy(slot, &format!("a write exceeds {} bytes", writer.max_record_bytes));
            calls.awaits_snapshot = true;
        }
        if calls.awaits_snapshot {
            return Ok(());
        }
        if find_source_marker(slot, &effects).is_some_and(|marker| marker.get_position().is_none())
        {
            writer.request_copy(slot, "the source is a standby, and has begun a copy");
            calls.awaits_snapshot = true;
            return Ok(());
        }
        let hashes = decode_effects(&effects).flatten().map(|effect| effect.key_hash);
        let mut new_hashes = hashes.filter(|hash| !calls.key_hashes.contains(hash));
        let has_excess_keys =
            new_hashes.nth(CALL_KEY_COUNT.saturating_sub(calls.key_hashes.len())).is_some();
        let removals = decode_effects(&effects)
            .flatten()
            .filter(|effect| effect.opcode == Opcode::RemoveMember);
        let removal_count = removals.count();
        let mut whole_keys = HashSet::new();
        visit_changed_keys(&effects, |key, requirement| {
            if requirement == Requirement::WholeKey {
                whole_keys.insert(key.to_vec());
            }
        });
        if has_excess_keys
            || !(whole_keys.is_subset(&calls.whole_keys)
                || whole_keys.is_superset(&calls.whole_keys))
            || calls.removal_count + removal_count > CALL_REMOVAL_COUNT
            || calls.effects.len() + effects.len() > MAX_CALL_BYTES
        {
            calls.finish_records(&writer.target);
        }
        for effect in decode_effects(&effects) {
            let effect = effect?;
            if !is_marker(effect.key) {
                calls.effects.extend_from_slice(effect.encoded);
                if calls.key_hashes.len() < CALL_KEY_COUNT {
                    calls.key_hashes.insert(effect.key_hash);
                }
            }
        }
        calls.position = Some(position);
        calls.whole_keys.extend(whole_keys);
        calls.removal_count += removal_count;
        if calls.effects.len() >= CALL_BYTES {
            calls.finish_records(&writer.target);
        }
        self.buffered_bytes += effects.len();
        writer.record_count.fetch_add(1, Relaxed);
        Ok(())
    }

    fn add_snapshot(&mut self, slot: Slot, position: Position) -> Result<()> {
        let calls = self.calls.entry(slot).or_insert_with(|| self.writer.start_calls(slot));
        // The slot keeps its last complete contents until a later snapshot.
        if self.writer.is_snapshot_incomplete(slot, &self.snapshot_effects) {
            self.writer.states.lock().entry(slot).and_modify(|state| state.awaits_snapshot = true);
            calls.awaits_snapshot = true;
            return Ok(());
        }
        let mut parts =
            divide_snapshot(&std::mem::take(&mut self.snapshot_effects))?.into_iter().peekable();
        while let Some(part) = parts.next() {
            let contents =
                parts.peek().map_or(Contents::At(position), |_| Contents::generate_partial());
            calls.add_call(&self.writer.target, Marker { contents, ..calls.marker }, &part);
            self.buffered_bytes += part.len();
        }
        calls.awaits_snapshot = false;
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.buffered_bytes = 0;
        self.writer.execute_calls(std::mem::take(&mut self.calls).into_values()).await
    }
}

impl ItemSink for StandbySink {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        match item {
            Item::SnapshotStart { .. } => self.snapshot_effects.clear(),
            Item::Effects { effects, .. } => self.snapshot_effects.extend_from_slice(&effects),
            Item::SnapshotEnd { slot, position } => self.add_snapshot(slot, position)?,
            Item::Record(record) => self.add_record(record)?,
        }
        if self.buffered_bytes >= FLUSH_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn finish(mut self) -> Result<()> {
        self.flush().await
    }
}
