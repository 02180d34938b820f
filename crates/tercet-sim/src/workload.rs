//! Client commands, and digests of the state that they produce.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tercet_data::{End, ExpiryUpdate, KeyHasher, Residency, SlotTable, ValueView};
use tercet_log::RecordKind;

pub const HASH_SEED: u64 = 7;
pub const KEYS: [&[u8]; 6] = [b"string0", b"string1", b"string2", b"hash0", b"hash1", b"list"];
/// Larger than a fragment and than a WAL segment.
const LARGE_VALUE_LENGTH: usize = 140 << 10;

/// A digest of each of [`KEYS`], or 0 for an absent key.
pub type StateDigest = [u64; KEYS.len()];

pub fn create_table() -> SlotTable {
    SlotTable::new(KeyHasher::new(HASH_SEED))
}

/// Executes a random transaction, and returns its effects.
pub fn execute_write(
    table: &mut SlotTable,
    kind: RecordKind,
    now_ms: u64,
    random: &mut ChaCha8Rng,
) -> Vec<u8> {
    let (mut effects, residencies) = (Vec::new(), KEYS.map(|key| table.get_residency(key)));
    let mut transaction = table.begin(now_ms, &mut effects);
    for _ in 0..random.random_range(1..=2) {
        let index = random.random_range(0..KEYS.len());
        let key = KEYS[index];
        let length = if random.random_ratio(1, 8000) {
            LARGE_VALUE_LENGTH
        } else {
            random.random_range(1..150)
        };
        let mut value = vec![0; length];
        random.fill(&mut value[..length.min(40)]);
        let is_resident = residencies[index] == Residency::Resident;
        let field = [random.random_range(0..6)];
        let is_removal = random.random_ratio(2, 5);
        match key[0] {
            _ if random.random_ratio(1, 300) => transaction.clear(),
            // Only a plain SET needs no fetch.
            first if !is_resident && (first != b's' || kind == RecordKind::Removal) => {}
            _ if is_resident && (kind == RecordKind::Removal || random.random_ratio(1, 15)) => {
                transaction.delete(key).expect("the key is resident");
            }
            b's' => transaction
                .set_string(key, &value, ExpiryUpdate::Clear)
                .expect("the key is resident"),
            b'h' => {
                let mut hash = transaction.write_hash(key).expect("the key is a hash");
                _ = if is_removal { hash.remove(&field) } else { hash.insert(&field, &value) };
            }
            _ => {
                let mut list = transaction.write_list(key).expect("the key is a list");
                if is_removal && !list.is_empty() {
                    list.pop(End::Front, 1)
                } else {
                    list.push(End::Back, &value)
                }
            }
        }
    }
    drop(transaction);
    table.take_garbage();
    effects
}

pub fn compute_digest(table: &mut SlotTable) -> StateDigest {
    KEYS.map(|key| compute_key_digest(table, key).expect("the key is resident"))
}

/// Returns `None` if `key` is not resident.
pub fn compute_key_digest(table: &SlotTable, key: &[u8]) -> Option<u64> {
    let mut effects = Vec::new();
    let mut transaction = table.begin_shared(0, &mut effects);
    Some(match transaction.get_value(key).ok()? {
        None => 0,
        Some(ValueView::String(value)) => hash_value(value),
        Some(ValueView::Hash(hash)) => hash.iter().map(hash_value).fold(1, u64::wrapping_add),
        Some(ValueView::List(list)) => {
            list.iter().fold(2, |digest, element| hash_value((digest, element)))
        }
        Some(_) => panic!("key {key:?} has a type that no command wrote"),
    })
}

pub fn hash_value(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
