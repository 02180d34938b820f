//! Writes snapshots and records to the target, and keeps track of what each of its slots holds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tercet_archive::visit_keys;
use tercet_data::effect::{Change, Effect, EffectEncoder, Opcode, decode_effects};
use tercet_loader::Pipeline;
use tercet_log::{Epoch, LogPosition, Lsn, Slot};
use tercet_migration::topology::Shard;
use tercet_reader::{Item, ItemSink, LogRecord, Position, Positions, Source};
use tercet_resp::{SLOT_COUNT, Value};

use super::claim::{Claim, RunKey};
use super::script::{Marker, MarkerFormat, Requirements, create_commands};
use super::target::Target;
use super::translation::{add_clear, add_value, is_cached_count, translate_effects};
use crate::compatibility::limit_field_deadlines;
use crate::snapshot::{Snapshot, SnapshotBuilder};

/// A call blocks the target, so a snapshot is written in calls of about this size.
const CALL_BYTES: usize = 1 << 20;
/// A call with more can block the target until it fails over, so the slot is copied instead.
const MAX_RECORD_ELEMENT_COUNT: usize = 500_000;
/// The same for its size. The target also closes a connection whose request exceeds 1 GiB.
const MAX_RECORD_BYTES: usize = 128 << 20;
const FLUSH_BYTES: usize = 4 << 20;
const MAX_CONCURRENT_FETCHES: usize = 32;

#[derive(Default)]
struct SlotState {
    /// The last marker that the target confirmed. `None` once it has shown another.
    marker: Option<Marker>,
    /// The confirmed marker while `marker` is `None` because of an oversized payload.
    recopy_marker: Option<Marker>,
    /// The records after the marker's LSN that have been read.
    records: Vec<(Lsn, Bytes)>,
    /// Of the last of `records`.
    last_epoch: Option<Epoch>,
    /// Keys whose `Requirement` the target does not meet, each as effects that replace it
    /// with its state at an LSN.
    fetched_keys: Vec<(Lsn, Bytes)>,
}

impl SlotState {
    fn new(marker: Marker) -> Self {
        Self { marker: Some(marker), ..Self::default() }
    }

    fn has_oversized_payload(&self) -> bool {
        let count_elements = |effect: Effect| match effect.decode_change() {
            Ok(Change::Push { elements, .. }) => elements.len(),
            _ => 1,
        };
        self.records.iter().chain(&self.fetched_keys).any(|(_, effects)| {
            effects.len() > MAX_RECORD_BYTES
                || effects.len() > MAX_RECORD_ELEMENT_COUNT
                    && decode_effects(effects).flatten().map(count_elements).sum::<usize>()
                        > MAX_RECORD_ELEMENT_COUNT
        })
    }

    fn get_last_position(&self) -> Option<Position> {
        Some(Position { lsn: self.records.last()?.0, epoch: self.last_epoch })
    }

    /// Returns the position that the next call reaches, unless a fetched key is ahead of the records.
    fn find_ready_position(&self) -> Option<Position> {
        self.get_last_position()
            .filter(|last| self.fetched_keys.iter().all(|key| key.0 <= last.lsn))
    }
}

pub struct Writer {
    pub source: Source,
    pub target: Target,
    pub format: MarkerFormat,
    replaced_run_keys: Mutex<Vec<RunKey>>,
    slots: Vec<Mutex<SlotState>>,
    pub key_count: AtomicU64,
    pub record_count: AtomicU64,
    /// Snapshots, and records that expiry or a read cannot have caused.
    pub client_write_count: AtomicU64,
    /// Keys with a write that looks like PFCOUNT's, which `client_write_count` leaves out.
    pub counted_keys: Mutex<BTreeSet<Vec<u8>>>,
}

impl Writer {
    pub async fn connect(source: Source, shards: Vec<Shard>) -> Result<Self> {
        let [key_count, record_count, client_write_count] = Default::default();
        Ok(Self {
            format: MarkerFormat::new(source.cluster_id.to_string(), &shards),
            source,
            target: Target::connect(shards).await?,
            replaced_run_keys: Mutex::default(),
            slots: (0..SLOT_COUNT).map(|_| Mutex::default()).collect(),
            key_count,
            record_count,
            client_write_count,
            counted_keys: Mutex::default(),
        })
    }

    pub fn get_claim(&self) -> Claim<'_> {
        let Self { source, target, format, replaced_run_keys, .. } = self;
        Claim { source, target, format, replaced_keys: replaced_run_keys }
    }

    fn lock_slot(&self, slot: Slot) -> parking_lot::MutexGuard<'_, SlotState> {
        self.slots[usize::from(slot)].lock()
    }

    /// Adopts the target's markers. Returns how many differed, as they do after it has lost writes.
    pub async fn read_markers(&self) -> Result<usize> {
        let mut difference_count = 0;
        let markers = loop {
            self.get_claim().verify().await?;
            if let Some(markers) = self.target.read_markers(&self.format).await? {
                break markers;
            }
        };
        for (slot, marker) in markers {
            let mut state = self.lock_slot(slot);
            if state.marker.as_ref() != Some(&marker) {
                difference_count += usize::from(state.recopy_marker.as_ref() != Some(&marker));
                *state = SlotState::new(marker);
            }
        }
        Ok(difference_count)
    }

    /// Declares that each of `slots` holds the state at its position, or else must be copied. The
    /// markers must have been read.
    pub async fn set_markers(
        &self,
        slots: impl Iterator<Item = (Slot, Option<LogPosition>)>,
    ) -> Result<()> {
        let encode = |(slot, position): (Slot, Option<LogPosition>)| {
            let marker = position.map_or_else(
                || self.format.generate_unique(),
                |position| self.format.format_position(position.into()),
            );
            let mut pipeline = Pipeline::new(slot);
            let expected = self.lock_slot(slot).marker.clone()?;
            self.format.add_call(
                &mut pipeline,
                [&expected, &marker],
                &Requirements::new(),
                &Pipeline::new(slot),
            );
            Some((pipeline, marker))
        };
        self.execute_calls(slots.filter_map(encode).collect()).await.map(drop)
    }

    /// Returns where reading continues.
    pub fn get_positions(&self) -> Positions {
        let find_position = |slot| {
            let state = self.lock_slot(slot);
            state.get_last_position().or_else(|| self.format.parse_position(state.marker.as_ref()?))
        };
        (0..SLOT_COUNT).map(|slot| (slot, find_position(slot))).collect()
    }

    pub fn has_unknown_marker(&self) -> bool {
        self.slots.iter().any(|state| state.lock().marker.is_none())
    }

    pub fn has_unwritten_records(&self) -> bool {
        self.slots.iter().any(|state| !state.lock().records.is_empty())
    }

    fn encode_snapshot(
        &self,
        Snapshot { slot, position, table }: Snapshot,
    ) -> Result<Option<(Pipeline, Marker)>> {
        let Some(mut expected) = self.lock_slot(slot).marker.clone() else { return Ok(None) };
        let mut commands = create_commands(slot, self.target.get_value_format(slot));
        add_clear(&mut commands);
        let key_count = visit_keys(table, 0, |key, value, deadline_ms| {
            add_value(
                &mut commands,
                key,
                &limit_field_deadlines(value, self.target.dialect),
                deadline_ms,
            );
        })?;
        self.key_count.fetch_add(key_count, Relaxed);
        let (mut calls, mut part) = (Pipeline::new(slot), Pipeline::new(slot));
        for request in commands.iter_requests() {
            if part.requests.len() >= CALL_BYTES {
                let next = self.format.generate_unique();
                self.format.add_call(&mut calls, [&expected, &next], &Requirements::new(), &part);
                (expected, part) = (next, Pipeline::new(slot));
            }
            part.add_request(request);
        }
        let marker = self.format.format_position(position);
        self.format.add_call(&mut calls, [&expected, &marker], &Requirements::new(), &part);
        Ok(Some((calls, marker)))
    }

    fn encode_records(&self, slot: Slot) -> Result<Option<(Pipeline, Marker)>> {
        let state = self.lock_slot(slot);
        let (Some(expected), Some(position)) = (&state.marker, state.find_ready_position()) else {
            return Ok(None);
        };
        // The sort is stable, so a fetched key follows the record with its LSN.
        let mut payloads: Vec<_> = state.records.iter().chain(&state.fetched_keys).collect();
        payloads.sort_by_key(|payload| payload.0);
        let mut commands = create_commands(slot, self.target.get_value_format(slot));
        let requirements = translate_effects(
            payloads.into_iter().map(|payload| &payload.1[..]),
            &mut commands,
            self.target.dialect,
        )
        .with_context(|| format!("cannot translate slot {slot} up to LSN {}", position.lsn))?;
        let (mut call, marker) = (Pipeline::new(slot), self.format.format_position(position));
        self.format.add_call(&mut call, [expected, &marker], &requirements, &commands);
        Ok(Some((call, marker)))
    }

    /// Executes the calls that lead to each marker. Returns the keys that were missing.
    async fn execute_calls(&self, calls: Vec<(Pipeline, Marker)>) -> Result<Vec<(Slot, Bytes)>> {
        let (pipelines, markers): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
        let (replies, mut missing_keys) =
            (self.target.execute_pipelines(&pipelines).await?, Vec::new());
        for ((Pipeline { slot, .. }, marker), replies) in
            pipelines.into_iter().zip(markers).zip(replies)
        {
            // After a retry, the calls that had executed before answer 0. Only the last one counts.
            match replies.last() {
                Some(Value::Integer(1)) => *self.lock_slot(slot) = SlotState::new(marker),
                Some(Value::Array(keys)) => missing_keys.extend(
                    keys.iter()
                        .filter_map(Value::as_bytes)
                        .map(|key| (slot, Bytes::copy_from_slice(key))),
                ),
                _ => *self.lock_slot(slot) = SlotState::default(),
            }
        }
        Ok(missing_keys)
    }

    async fn fetch_key(&self, slot: Slot, key: Bytes) -> Result<Slot> {
        let min_lsn = self.lock_slot(slot).records.last().map_or(0, |record| record.0);
        let mut effects = Vec::new();
        EffectEncoder::new(&mut effects, 0, &key).append(Opcode::Delete, None, &[], &[]);
        let (lsn, fetched_effects) = self.source.fetch_key(slot, key, min_lsn).await?;
        effects.extend(fetched_effects);
        self.lock_slot(slot).fetched_keys.push((lsn, effects.into()));
        Ok(slot)
    }

    /// Leaves the records of a slot unwritten if one of its keys was fetched at a later LSN.
    async fn write_records(&self, mut slots: BTreeSet<Slot>) -> Result<()> {
        while !slots.is_empty() {
            for &slot in &slots {
                if self.lock_slot(slot).has_oversized_payload() {
                    self.set_markers([(slot, None)].into_iter()).await?;
                    tracing::info!(
                        slot,
                        "a write exceeds {MAX_RECORD_ELEMENT_COUNT} elements or {MAX_RECORD_BYTES} bytes; copying the slot again"
                    );
                    // This discards the round's further records, and prevents a cut-over.
                    let mut state = self.lock_slot(slot);
                    let recopy_marker = state.marker.take();
                    *state = SlotState { recopy_marker, ..SlotState::default() };
                }
            }
            let calls = slots.iter().filter_map(|&slot| self.encode_records(slot).transpose());
            let missing_keys = self.execute_calls(calls.collect::<Result<_>>()?).await?;
            let fetches: Vec<_> =
                missing_keys.into_iter().map(|(slot, key)| self.fetch_key(slot, key)).collect();
            slots = stream::iter(fetches)
                .buffer_unordered(MAX_CONCURRENT_FETCHES)
                .try_collect()
                .await?;
        }
        Ok(())
    }
}

/// Takes the items from one storage node.
pub struct TargetSink {
    writer: Arc<Writer>,
    builder: SnapshotBuilder,
    snapshot_calls: Vec<(Pipeline, Marker)>,
    slots_with_records: BTreeSet<Slot>,
    buffered_bytes: usize,
}

impl TargetSink {
    pub fn new(writer: Arc<Writer>) -> Self {
        let (builder, snapshot_calls, slots_with_records) = Default::default();
        Self { writer, builder, snapshot_calls, slots_with_records, buffered_bytes: 0 }
    }

    fn add_record(&mut self, LogRecord { slot, position, effects, .. }: LogRecord) {
        let needs_client_write = |effect: Effect| match effect.opcode {
            Opcode::Delete | Opcode::RemoveMember => false,
            Opcode::SetRange
                if effect.decode_change().is_ok_and(|change| is_cached_count(&change)) =>
            {
                self.writer.counted_keys.lock().insert(effect.key.to_vec());
                false
            }
            _ => true,
        };
        let is_client_write = decode_effects(&effects).flatten().any(needs_client_write);
        self.writer.client_write_count.fetch_add(is_client_write.into(), Relaxed);
        self.writer.record_count.fetch_add(1, Relaxed);
        let mut state = self.writer.lock_slot(slot);
        if state.marker.is_some() {
            self.buffered_bytes += effects.len();
            self.slots_with_records.insert(slot);
            state.records.push((position.lsn, effects));
            state.last_epoch = position.epoch;
        }
    }

    async fn flush(&mut self) -> Result<()> {
        let snapshot_count = self.snapshot_calls.len() as u64;
        self.buffered_bytes = 0;
        self.writer.execute_calls(std::mem::take(&mut self.snapshot_calls)).await?;
        self.writer.client_write_count.fetch_add(snapshot_count, Relaxed);
        self.writer.write_records(std::mem::take(&mut self.slots_with_records)).await
    }
}

impl ItemSink for TargetSink {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        if let Item::Record(record) = item {
            self.add_record(record);
        } else if let Some(snapshot) = self.builder.add_item(&item)?
            && let Some(calls) = self.writer.encode_snapshot(snapshot)?
        {
            self.buffered_bytes += calls.0.requests.len();
            self.snapshot_calls.push(calls);
        }
        if self.buffered_bytes >= FLUSH_BYTES {
            self.flush().await?;
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<()> {
        self.flush().await
    }
}
