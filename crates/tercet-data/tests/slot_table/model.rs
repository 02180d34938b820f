//! The reference model, and checks of every read operation against it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tercet_data::{SlotTable, SortedSetView, Transaction, ValueView};

pub type Bytes = Vec<u8>;

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    String(Bytes),
    /// Each field's value and deadline.
    Hash(BTreeMap<Bytes, (Bytes, Option<u64>)>),
    List(VecDeque<Bytes>),
    Set(BTreeSet<Bytes>),
    SortedSet(BTreeMap<Bytes, f64>),
}

/// Each key's value and deadline.
pub type Model = BTreeMap<Bytes, (Value, Option<u64>)>;

/// Removes expired keys and fields, and empty collections.
pub fn normalize_model(model: &mut Model, now_ms: u64) {
    let is_live =
        |deadline_ms: Option<u64>| deadline_ms.is_none_or(|deadline_ms| deadline_ms >= now_ms);
    model.retain(|_, (value, deadline_ms)| {
        is_live(*deadline_ms)
            && match value {
                Value::String(_) => true,
                Value::Hash(fields) => {
                    fields.retain(|_, (_, deadline_ms)| is_live(*deadline_ms));
                    !fields.is_empty()
                }
                Value::List(elements) => !elements.is_empty(),
                Value::Set(members) => !members.is_empty(),
                Value::SortedSet(scores) => !scores.is_empty(),
            }
    });
}

/// Runs a scan to its end and returns what it visited, sorted.
pub fn collect_scan(mut scan: impl FnMut(u64, &mut Vec<Bytes>) -> u64) -> Vec<Bytes> {
    let mut visited = Vec::new();
    let mut cursor = scan(0, &mut visited);
    while cursor != 0 {
        cursor = scan(cursor, &mut visited);
    }
    visited.sort();
    visited
}

/// Reads a whole table, without expiring anything.
pub fn read_table(table: &mut SlotTable) -> Model {
    let mut effects = Vec::new();
    let mut transaction = table.begin(0, &mut effects);
    let keys = collect_scan(|cursor, keys| {
        transaction.scan(cursor, 7, |key, _| keys.push(key.to_vec())).unwrap()
    });
    let model: Model =
        keys.iter().map(|key| (key.clone(), read_key(&mut transaction, key).unwrap())).collect();
    assert_eq!(table.key_count(), keys.len());
    assert_eq!(
        table.expiring_key_count(),
        model.values().filter(|(_, deadline_ms)| deadline_ms.is_some()).count()
    );
    model
}

/// Reads a key, and checks that all read operations of its view agree.
pub fn read_key(transaction: &mut Transaction<'_>, key: &[u8]) -> Option<(Value, Option<u64>)> {
    let deadline_ms = transaction.get_metadata(key).unwrap()?.deadline_ms;
    let seed = transaction.now_ms();
    let random = &mut || tercet_data::hash_member(seed, key);
    let value = match transaction.get_value(key).unwrap().unwrap() {
        ValueView::String(bytes) => Value::String(bytes.to_vec()),
        ValueView::Hash(hash) => {
            let pairs = hash
                .iter()
                .map(|(field, value)| (field.to_vec(), (value.to_vec(), hash.get_deadline(field))));
            let fields: BTreeMap<_, _> = pairs.collect();
            assert_eq!((hash.len(), hash.iter().count()), (fields.len(), fields.len()));
            assert!(hash.iter().all(|(field, value)| hash.get(field) == Some(value)));
            assert!(fields.contains_key(hash.get_random(random).0));
            let scanned = collect_scan(|cursor, visited| {
                hash.scan(cursor, 40, |field, _| visited.push(field.to_vec()))
            });
            assert!(scanned.iter().eq(fields.keys()));
            Value::Hash(fields)
        }
        ValueView::Set(set) => {
            let members: BTreeSet<_> = set.iter().map(<[u8]>::to_vec).collect();
            assert_eq!(set.len(), members.len());
            assert!(members.iter().all(|member| set.contains(member)));
            assert!(members.contains(set.get_random(random)));
            Value::Set(members)
        }
        ValueView::List(list) => {
            let elements: VecDeque<_> = list.iter().map(<[u8]>::to_vec).collect();
            assert!(list.iter().rev().eq(elements.iter().rev()));
            let index = random() as usize % list.len();
            assert_eq!(
                (list.get(index), list.get(elements.len())),
                (Some(&elements[index][..]), None)
            );
            Value::List(elements)
        }
        ValueView::SortedSet(set) => Value::SortedSet(read_sorted_set(set, random())),
        ValueView::Stream(_) | ValueView::Json(_) => panic!("the workload writes neither type"),
    };
    Some((value, deadline_ms))
}

fn read_sorted_set(set: SortedSetView<'_>, random: u64) -> BTreeMap<Bytes, f64> {
    let elements: Vec<_> = set.iter().collect();
    assert!(elements.is_sorted_by(|left, right| (left.1, left.0) < (right.1, right.0)));
    let start = random as usize % elements.len();
    assert!(set.range(start..usize::MAX).rev().eq(elements[start..].iter().copied().rev()));
    assert!(elements.contains(&set.get_random(&mut || random)));
    for (rank, &(member, score)) in elements.iter().enumerate() {
        assert_eq!(
            (set.get_rank(member), set.get_score(member)),
            (Some((rank, score)), Some(score))
        );
    }
    let bound = elements[start].1;
    assert_eq!(
        set.partition_point(|score, _| score < bound),
        elements.partition_point(|element| element.1 < bound)
    );
    assert_eq!(
        set.partition_point(|score, member| (score, member) <= (bound, elements[start].0)),
        start + 1
    );
    let scores: BTreeMap<_, _> =
        elements.iter().map(|&(member, score)| (member.to_vec(), score)).collect();
    assert_eq!(scores.len(), elements.len());
    let scanned = collect_scan(|cursor, visited| {
        set.scan(cursor, 40, |member, _| visited.push(member.to_vec()))
    });
    assert!(scanned.iter().eq(scores.keys()));
    scores
}
