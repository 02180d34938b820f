//! A reference model of one slot, which keeps its whole log, and a generator of valid writes.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::{EffectClass, EffectEncoder, decode_effects};
use tercet_data::{AccessError, End, ExpiryUpdate, Transaction};
use tercet_log::durable::{LogState, LogWrite};
use tercet_log::{Epoch, EpochHistory, Incarnation, Lsn, Record, Slot};

use crate::support::{HASHER, build_table, create_record, generate_bytes};

#[derive(Clone)]
pub struct ModelSlot {
    pub slot: Slot,
    pub state: LogState,
    /// The record with LSN `n` is at index `n - 1`.
    pub records: Vec<Record>,
    /// Applied to key hashes, to force collisions.
    pub hash_mask: u64,
}

pub fn generate_key(random: &mut ChaCha8Rng) -> Vec<u8> {
    let (prefix, key_count) =
        [("string", 40), ("zset", 2), ("hash", 4), ("list", 2)][random.random_range(0..4)];
    format!("{prefix}:{}", random.random_range(0..key_count)).into_bytes()
}

fn execute_random_command(
    transaction: &mut Transaction<'_>,
    random: &mut ChaCha8Rng,
) -> Result<(), AccessError> {
    let key = generate_key(random);
    let max_length = if random.random_bool(0.01) { 50_000 } else { 40 };
    let value = match random.random_range(0..max_length) {
        length if random.random() => generate_bytes(random.random(), length),
        length => vec![random.random(); length],
    };
    let member_count = if random.random_bool(0.1) { 200 } else { 1 };
    let members: Vec<_> =
        (0..member_count).map(|_| random.random_range(0..300u16).to_le_bytes()).collect();
    let end = if random.random() { End::Front } else { End::Back };
    match (key[0], random.random_range(0..100)) {
        (_, 0) if random.random_bool(0.2) => transaction.clear(),
        (_, 0..6) => _ = transaction.delete(&key)?,
        (_, 6..12) => _ = transaction.set_deadline(&key, Some(random.random_range(1..1000)))?,
        (b's', 12..25) => _ = transaction.set_range(&key, random.random_range(0..50), &value)?,
        (b's', _) => transaction.set_string(&key, &value, ExpiryUpdate::Clear)?,
        (b'l', 12..45) => transaction.write_list(&key)?.pop(end, random.random_range(1..3)),
        (b'l', _) => transaction.write_list(&key)?.push(end, &value),
        (prefix, choice) => {
            for member in &members {
                match (prefix, choice) {
                    (b'z', ..35) => _ = transaction.write_sorted_set(&key)?.remove(member),
                    (b'z', _) => {
                        _ = transaction.write_sorted_set(&key)?.insert(member, choice.into())
                    }
                    (_, ..35) => _ = transaction.write_hash(&key)?.remove(member),
                    _ => {
                        _ = transaction
                            .write_hash(&key)?
                            .insert(member, &value[..value.len().min(8)])
                    }
                }
            }
        }
    }
    Ok(())
}

impl ModelSlot {
    pub fn new(slot: Slot, hash_mask: u64) -> Self {
        Self { slot, state: LogState::default(), records: Vec::new(), hash_mask }
    }

    pub fn hash_key(&self, key: &[u8]) -> u64 {
        HASHER.hash_key(key) & self.hash_mask
    }

    pub fn get_effects(&self, last_lsn: Lsn) -> Vec<u8> {
        self.records[..last_lsn as usize].iter().map(Record::payload).collect::<Vec<_>>().concat()
    }

    pub fn remove(&mut self) {
        self.records.clear();
        self.state =
            LogState { history: EpochHistory::default(), last_lsn: 0, commit_lsn: 0, ..self.state };
    }

    /// Applies random writes to the model and adds them to `writes`.
    pub fn generate_writes(&mut self, random: &mut ChaCha8Rng, writes: &mut Vec<LogWrite>) {
        let (slot, epoch) = (self.slot, self.state.history.last_epoch());
        let tail_lsn = random.random_range(self.state.commit_lsn..=self.state.last_lsn);
        match if epoch == Epoch(0) { 0 } else { random.random_range(0..20) } {
            0 | 1 => {
                let epoch = Epoch(self.state.promised_epoch.max(epoch).0 + 1);
                self.apply(
                    LogWrite::Fence { slot, epoch, incarnation: Incarnation(random.random()) },
                    writes,
                );
                self.apply(LogWrite::Truncate { slot, last_lsn: tail_lsn }, writes);
                self.apply(LogWrite::Append(create_record(slot, epoch, tail_lsn + 1, &[])), writes);
            }
            2 => {
                if let Some(epoch) = self.state.history.find_epoch(self.state.commit_lsn) {
                    self.apply(LogWrite::PruneHistory { slot, epoch }, writes);
                }
            }
            3..6 => self.apply(LogWrite::Commit { slot, lsn: tail_lsn }, writes),
            6..9 => self.apply(LogWrite::Commit { slot, lsn: self.state.last_lsn }, writes),
            _ => self.generate_appends(random, writes),
        }
    }

    fn generate_appends(&mut self, random: &mut ChaCha8Rng, writes: &mut Vec<LogWrite>) {
        let mut table = build_table(&self.get_effects(self.state.last_lsn));
        for _ in 0..random.random_range(1..6) {
            let (mut effects, mut payload) = (Vec::new(), Vec::new());
            for _ in 0..random.random_range(1..4) {
                execute_random_command(&mut table.begin(0, &mut effects), random).unwrap();
            }
            for effect in decode_effects(&effects).map(Result::unwrap) {
                let key_hash = if effect.class() == EffectClass::Clear {
                    0
                } else {
                    self.hash_key(effect.key)
                };
                EffectEncoder::new(&mut payload, key_hash, effect.key).append(
                    effect.opcode,
                    effect.member,
                    &[],
                    effect.body,
                );
            }
            if !payload.is_empty() {
                let record = create_record(
                    self.slot,
                    self.state.history.last_epoch(),
                    self.state.last_lsn + 1,
                    &payload,
                );
                self.apply(LogWrite::Append(record), writes);
            }
        }
    }

    fn apply(&mut self, write: LogWrite, writes: &mut Vec<LogWrite>) {
        self.state.apply(&write);
        match &write {
            LogWrite::Append(record) => self.records.push(record.clone()),
            _ => self.records.truncate(self.state.last_lsn as usize),
        }
        writes.push(write);
    }
}
