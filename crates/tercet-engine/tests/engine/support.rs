use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::{Effect, EffectEncoder, decode_effects};
use tercet_data::{KeyHasher, SlotTable, ValueView};
use tercet_engine::fs::FileSystem;
use tercet_engine::{Engine, EngineConfig, LogWriter, Result, ScanRequest, Scanner, Selection};
use tercet_log::durable::LogWrite;
use tercet_log::message::ReadItem;
use tercet_log::{Epoch, HashRange, Lsn, Record, RecordHeader, RecordKind, Slot};

pub const HASHER: KeyHasher = KeyHasher::new(7);

/// A key's deadline and its elements: members with scores, or elements by index.
pub type Value = (Option<u64>, BTreeMap<Vec<u8>, Vec<u8>>);
pub type Keyspace = BTreeMap<Vec<u8>, Value>;

/// Applies effects in order. Their stored key hashes are ignored, since tests force collisions.
pub fn build_table(effects: &[u8]) -> SlotTable {
    let mut table = SlotTable::new(HASHER);
    for effect in decode_effects(effects).map(Result::unwrap) {
        table.apply_effect(Effect { key_hash: HASHER.hash_key(effect.key), ..effect }).unwrap();
    }
    table
}

pub fn build_keyspace(effects: &[u8]) -> Keyspace {
    let keys: BTreeSet<_> = decode_effects(effects).map(|effect| effect.unwrap().key).collect();
    let (mut table, mut unused_effects) = (build_table(effects), Vec::new());
    let mut transaction = table.begin(0, &mut unused_effects);
    let read_key = |key: &[u8]| {
        let deadline_ms = transaction.get_metadata(key).unwrap()?.deadline_ms;
        let elements = match transaction.get_value(key).unwrap()? {
            ValueView::String(value) => [(Vec::new(), value.to_vec())].into(),
            ValueView::Hash(hash) => {
                hash.iter().map(|(field, value)| (field.to_vec(), value.to_vec())).collect()
            }
            ValueView::List(list) => (0u32..)
                .zip(list.iter())
                .map(|(index, element)| (index.to_be_bytes().to_vec(), element.to_vec()))
                .collect(),
            ValueView::SortedSet(set) => set
                .iter()
                .map(|(member, score)| (member.to_vec(), score.to_string().into_bytes()))
                .collect(),
            _ => unreachable!("the tests write no other type"),
        };
        Some((key.to_vec(), (deadline_ms, elements)))
    };
    keys.into_iter().filter_map(read_key).collect()
}

pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

pub fn encode_effects(key: &str, encode: impl FnOnce(&mut EffectEncoder<'_>)) -> Vec<u8> {
    let mut effects = Vec::new();
    encode(&mut EffectEncoder::new(&mut effects, HASHER.hash_key(key.as_bytes()), key.as_bytes()));
    effects
}

pub fn encode_set(key: &str, value: &[u8]) -> Vec<u8> {
    encode_effects(key, |encoder| encoder.put_string(value, None))
}

pub fn create_record(slot: Slot, epoch: Epoch, lsn: Lsn, payload: &[u8]) -> Record {
    let kind = if payload.is_empty() { RecordKind::EpochStart } else { RecordKind::Effects };
    Record::new(RecordHeader { slot, epoch, lsn, kind, timestamp_ms: lsn }, payload)
}

pub fn create_request(slot: Slot, selection: Selection<'_>) -> ScanRequest<'_> {
    ScanRequest {
        slot,
        commit_lsn: 0,
        min_lsn: 0,
        max_lsn: u64::MAX,
        selection,
        max_key_bytes: None,
    }
}

pub fn select_key(key: &str, member_range: HashRange) -> Selection<'_> {
    Selection::Key { key_hash: HASHER.hash_key(key.as_bytes()), key: key.as_bytes(), member_range }
}

#[derive(Debug, Default)]
pub struct ScanOutput {
    pub effects: Vec<u8>,
    pub large_keys: Vec<(Vec<u8>, u64)>,
    pub slot_bytes: u64,
    pub lsn: Option<Lsn>,
}

impl ScanOutput {
    pub fn add_item(&mut self, item: ReadItem) -> ControlFlow<()> {
        assert_eq!(self.lsn, None, "{item:?} follows SnapshotEnd");
        match item {
            ReadItem::Effects { effects, .. } => self.effects.extend_from_slice(&effects),
            ReadItem::LargeKey { key, estimated_bytes, .. } => {
                self.large_keys.push((key.to_vec(), estimated_bytes))
            }
            ReadItem::SnapshotEnd { lsn, .. } => self.lsn = Some(lsn),
            ReadItem::SlotSize { estimated_bytes, .. } => self.slot_bytes = estimated_bytes,
            _ => panic!("unexpected {item:?}"),
        }
        ControlFlow::Continue(())
    }
}

pub fn collect_scan<F: FileSystem>(
    scanner: &mut Scanner<F>,
    request: ScanRequest<'_>,
) -> Result<ScanOutput> {
    let mut output = ScanOutput::default();
    scanner.scan(request, &mut |item| output.add_item(item))?;
    assert!(decode_effects(&output.effects).is_sorted_by_key(|effect| effect.unwrap().sort_key()));
    Ok(output)
}

/// Returns `None` if `request` needs a scanner.
pub fn collect_fetch<F: FileSystem>(
    engine: &Engine<F>,
    request: ScanRequest<'_>,
) -> Option<ScanOutput> {
    let mut fetch = engine.start_fetch(request)?;
    fetch.read_blocking();
    let mut output = ScanOutput::default();
    fetch.finish()?.into_iter().for_each(|item| _ = output.add_item(item));
    Some(output)
}

/// Returns each slot's records, and whether they ended with `LogEnd` rather than `Failed`.
pub fn collect_log<F: FileSystem>(
    engine: &Engine<F>,
    starts: &[(Slot, Lsn)],
    committed_only: bool,
) -> BTreeMap<Slot, (Vec<Record>, bool)> {
    let mut open: BTreeMap<_, _> = starts.iter().map(|&(slot, _)| (slot, Vec::new())).collect();
    let mut ended = BTreeMap::new();
    engine.read_log(starts, committed_only, &Default::default(), &mut |item| {
        match item {
            ReadItem::Records(batch) => {
                for record in batch.decode().map(Result::unwrap) {
                    open.get_mut(&record.header().slot).unwrap().push(record);
                }
            }
            ReadItem::LogEnd { slot, .. } | ReadItem::Failed { slot, .. } => {
                let is_complete = matches!(item, ReadItem::LogEnd { .. });
                ended.insert(slot, (open.remove(&slot).unwrap(), is_complete));
            }
            _ => panic!("unexpected {item:?}"),
        }
        ControlFlow::Continue(())
    });
    assert!(open.is_empty(), "slots without an end item: {open:?}");
    ended
}

pub struct TestNode<F: FileSystem> {
    pub engine: Engine<F>,
    pub writer: LogWriter<F>,
}

impl<F: FileSystem> TestNode<F> {
    pub fn open(fs: F, config: EngineConfig) -> Result<Self> {
        Engine::open(fs, config, 1).map(|(engine, writer)| Self { engine, writer })
    }

    /// Appends and commits one record per payload, in one batch.
    pub fn commit(
        &mut self,
        slot: Slot,
        payloads: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<()> {
        let mut lsn = self.engine.get_log_state(slot).last_lsn;
        let mut writes = Vec::new();
        for payload in (lsn == 0).then(Vec::new).into_iter().chain(payloads) {
            lsn += 1;
            writes.push(LogWrite::Append(create_record(slot, Epoch(1), lsn, &payload)));
        }
        writes.push(LogWrite::Commit { slot, lsn });
        self.writer.write(&writes)
    }

    pub fn run_background_steps(&self) -> Result<()> {
        while self.engine.run_flush_step(&mut |_| {})?
            || self.engine.run_compaction_step(&mut |_| {})?
            || self.engine.run_wal_step()?
        {}
        Ok(())
    }

    pub fn flush(&self) {
        self.engine.request_flush();
        self.run_background_steps().unwrap();
    }

    pub fn scan(&self, request: ScanRequest<'_>) -> Result<ScanOutput> {
        collect_scan(&mut self.engine.create_scanner(Default::default()), request)
    }

    pub fn read_keyspace(&self, slot: Slot) -> Result<Keyspace> {
        Ok(build_keyspace(&self.scan(create_request(slot, Selection::ALL))?.effects))
    }
}
