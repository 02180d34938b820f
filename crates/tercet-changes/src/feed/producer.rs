//! Reads snapshots and records, and formats them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tercet_commands::matches_glob;
use tercet_log::{SLOT_COUNT, Slot};
use tercet_reader::{Item, ItemSink, LogGap, LogRecord, Position, RoundOptions, Source};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::ChangesArgs;
use super::feed_entries::remove_feed_entries;
use super::stream::STATE_KEY_PREFIX;
use crate::format::{LineWriter, write_record};

/// A chunk ends with the transaction that reaches this size.
pub const CHUNK_BYTES: usize = 1 << 20;

pub struct Transaction {
    pub slot: Slot,
    pub position: Position,
    /// Of its lines in the chunk. It may have none.
    pub length: usize,
    pub is_snapshot: bool,
}

/// Whole transactions. Those of a slot are in order, within and across chunks.
#[derive(Default)]
pub struct Chunk {
    pub lines: Vec<u8>,
    pub transactions: Vec<Transaction>,
    /// As in [`tercet_reader::Batch`].
    pub complete_time: Option<Instant>,
}

struct Shared {
    patterns: Vec<Vec<u8>>,
    /// See `Output::get_looping_stream`.
    looping_stream: Option<String>,
    /// By slot, whether the feed has a position. A further snapshot would hide a gap.
    has_position: Vec<AtomicBool>,
}

impl Shared {
    fn selects_key(&self, key: &[u8]) -> bool {
        (self.patterns.is_empty() || self.patterns.iter().any(|pattern| matches_glob(pattern, key)))
            && !key.starts_with(STATE_KEY_PREFIX.as_bytes())
            && self.looping_stream.as_ref().is_none_or(|stream| stream.as_bytes() != key)
    }
}

pub struct Producer {
    shared: Arc<Shared>,
    sender: mpsc::Sender<Chunk>,
    chunk: Chunk,
    /// Of the snapshot that has not ended.
    snapshot_effects: Vec<Bytes>,
}

impl Producer {
    pub fn new(
        args: &ChangesArgs,
        looping_stream: Option<&str>,
        sender: mpsc::Sender<Chunk>,
    ) -> Self {
        let shared = Shared {
            patterns: args.patterns.iter().map(|pattern| pattern.as_bytes().to_vec()).collect(),
            looping_stream: looping_stream.map(str::to_owned),
            has_position: (0..SLOT_COUNT).map(|_| AtomicBool::new(false)).collect(),
        };
        Self {
            shared: shared.into(),
            sender,
            chunk: Chunk::default(),
            snapshot_effects: Vec::new(),
        }
    }

    fn create_sink(&self) -> Self {
        let (shared, sender) = (self.shared.clone(), self.sender.clone());
        Self { shared, sender, chunk: Chunk::default(), snapshot_effects: Vec::new() }
    }

    /// Takes a snapshot of each of `slots` that has no position, and then follows them all.
    pub async fn read_log(
        mut self,
        source: &Source,
        slots: RangeInclusive<Slot>,
        mut positions: BTreeMap<Slot, Position>,
    ) -> Result<Infallible> {
        positions.retain(|slot, _| slots.contains(slot));
        positions
            .keys()
            .for_each(|&slot| self.shared.has_position[usize::from(slot)].store(true, Relaxed));
        if positions.len() < slots.len() {
            let start = slots.map(|slot| (slot, positions.get(&slot).copied())).collect();
            let options = RoundOptions { omits_tails: true, ..RoundOptions::for_copy(true) };
            let round = source.read_slots(&start, &options, || self.create_sink()).await?;
            positions
                .extend(round.positions.into_iter().filter_map(|(slot, at)| Some((slot, at?))));
        }
        let mut follower = source.follow_slots(positions, true);
        loop {
            let batch = follower.receive_batch().await?;
            for record in batch.records {
                self.add_item(Item::Record(record)).await?;
            }
            self.chunk.complete_time = batch.complete_time;
            self.send_chunk().await?;
        }
    }

    async fn send_chunk(&mut self) -> Result<()> {
        self.sender.send(std::mem::take(&mut self.chunk)).await.ok().context("the output has ended")
    }

    fn add_record(&mut self, mut record: LogRecord) -> Result<Position> {
        if self.shared.looping_stream.is_some() {
            record.effects = remove_feed_entries(&record.effects);
        }
        write_record(&mut self.chunk.lines, &record, |key| self.shared.selects_key(key))?;
        Ok(record.position)
    }

    fn add_snapshot(&mut self, slot: Slot, position: Position) -> Result<()> {
        let mut writer =
            LineWriter::start_snapshot(&mut self.chunk.lines, slot, position.lsn, None);
        // An earlier process can have written another snapshot, and crashed before it stored the position.
        writer.write_clear();
        let effects = std::mem::take(&mut self.snapshot_effects);
        writer.write_effects(effects.iter().map(|part| &part[..]), |key| {
            self.shared.selects_key(key)
        })?;
        writer.finish();
        self.shared.has_position[usize::from(slot)].store(true, Relaxed);
        Ok(())
    }
}

impl ItemSink for Producer {
    type Output = ();

    async fn add_item(&mut self, item: Item) -> Result<()> {
        let (slot, start_offset) = (item.slot(), self.chunk.lines.len());
        let (position, is_snapshot) = match item {
            Item::SnapshotStart { .. } => {
                ensure!(
                    !self.shared.has_position[usize::from(slot)].load(Relaxed),
                    LogGap { slot }
                );
                self.snapshot_effects.clear();
                return Ok(());
            }
            Item::Effects { effects, .. } => {
                self.snapshot_effects.push(effects);
                return Ok(());
            }
            Item::SnapshotEnd { position, .. } => {
                self.add_snapshot(slot, position).map(|()| (position, true))?
            }
            Item::Record(record) => (self.add_record(record)?, false),
        };
        let length = self.chunk.lines.len() - start_offset;
        self.chunk.transactions.push(Transaction { slot, position, length, is_snapshot });
        if self.chunk.lines.len() >= CHUNK_BYTES { self.send_chunk().await } else { Ok(()) }
    }

    async fn finish(mut self) -> Result<()> {
        self.send_chunk().await
    }
}
