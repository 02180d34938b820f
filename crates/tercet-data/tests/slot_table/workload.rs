//! Applies the same random writes to a table and to the model.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::{AccessError, End, ExpiryUpdate, SlotTable, Transaction};

use crate::model::{Bytes, Model, Value, normalize_model};

pub struct Workload {
    pub random: ChaCha8Rng,
    pub model: Model,
    pub now_ms: u64,
    pub keys: Vec<Bytes>,
    /// The number of distinct members, which decides whether collections outgrow packing.
    member_count: usize,
    has_field_deadlines: bool,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        println!("seed {seed}");
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            model: Model::new(),
            now_ms: 1000,
            keys: (0..6).map(|index| "key".repeat(index * index * 2).into_bytes()).collect(),
            member_count: [6, 200, 500][seed as usize % 3],
            has_field_deadlines: seed.is_multiple_of(2),
        }
    }

    pub fn draw_index(&mut self, limit: usize) -> usize {
        self.random.random_range(0..limit)
    }

    pub fn draw_key(&mut self) -> Bytes {
        let index = self.draw_index(self.keys.len());
        self.keys[index].clone()
    }

    pub fn draw_member(&mut self) -> Bytes {
        match self.draw_index(self.member_count) {
            0 => Vec::new(),
            index @ 498.. => vec![index as u8; 70_000],
            index if index % 50 == 1 => format!("{index:x>300}").into_bytes(),
            index => index.to_string().into_bytes(),
        }
    }

    fn draw_deadline(&mut self) -> Option<u64> {
        self.random.random_bool(0.3).then(|| self.now_ms + self.random.random_range(1..300))
    }

    /// Runs a transaction of one or more writes and returns its effects.
    pub fn write_record(&mut self, table: &mut SlotTable) -> Bytes {
        self.now_ms += self.random.random_range(0..3);
        let mut effects = Vec::new();
        let mut transaction = table.begin(self.now_ms, &mut effects);
        normalize_model(&mut self.model, self.now_ms);
        for _ in 0..[1, 1, 1, 4][self.draw_index(4)] {
            if let Err(error) = self.write_key(&mut transaction) {
                assert!(
                    error == AccessError::NotResident && !transaction.table().is_fully_resident()
                );
            }
            normalize_model(&mut self.model, self.now_ms);
        }
        effects
    }

    fn write_key(&mut self, transaction: &mut Transaction<'_>) -> Result<(), AccessError> {
        let (key, deadline_ms) = (self.draw_key(), self.draw_deadline());
        match self.draw_index(400) {
            0 => {
                transaction.clear();
                self.model.clear();
            }
            1..12 => assert_eq!(transaction.delete(&key)?, self.model.remove(&key).is_some()),
            12..17 => {
                let value = self.draw_member();
                transaction.set_string(
                    &key,
                    &value,
                    deadline_ms.map_or(ExpiryUpdate::Clear, ExpiryUpdate::At),
                )?;
                self.model.insert(key, (Value::String(value), deadline_ms));
            }
            17..45 => {
                let existed = transaction.set_deadline(&key, deadline_ms)?;
                assert_eq!(
                    existed,
                    self.model.get_mut(&key).map(|state| state.1 = deadline_ms).is_some()
                );
            }
            choice @ 45..53 => {
                let destination = self.draw_key();
                let (existed, state) = if choice < 49 {
                    (transaction.rename(&key, &destination)?, self.model.remove(&key))
                } else {
                    (transaction.copy(&key, &destination)?, self.model.get(&key).cloned())
                };
                assert_eq!(existed, state.is_some());
                self.model.extend(state.map(|state| (destination, state)));
            }
            53..60 => drop(transaction.expire_due(2)),
            _ => self.update_value(transaction, key)?,
        }
        Ok(())
    }

    fn update_value(
        &mut self,
        transaction: &mut Transaction<'_>,
        key: Bytes,
    ) -> Result<(), AccessError> {
        assert_eq!(transaction.contains_key(&key)?, self.model.contains_key(&key));
        let (mut value, deadline_ms) = self.model.remove(&key).unwrap_or_else(|| {
            let value = match self.draw_index(9) {
                0 => Value::String(Vec::new()),
                1 | 2 => Value::Hash(Default::default()),
                3 | 4 => Value::List(Default::default()),
                5 => Value::Set(Default::default()),
                _ => Value::SortedSet(Default::default()),
            };
            (value, None)
        });
        let change_count = [1, 1, 2, 5, self.member_count][self.draw_index(5)];
        let insert_probability = [0.1, 0.6, 0.95][self.draw_index(3)];
        let changes: Vec<_> = (0..change_count)
            .map(|_| (self.draw_member(), self.random.random_bool(insert_probability)))
            .collect();
        match &mut value {
            Value::String(string) => {
                let expected_error =
                    transaction.contains_key(&key)?.then_some(AccessError::WrongType);
                assert_eq!(transaction.write_hash(&key).err(), expected_error);
                let (bytes, is_append) = &changes[0];
                let offset = if *is_append { string.len() } else { self.draw_index(10_000) };
                string.resize(string.len().max(offset + bytes.len()), 0);
                string[offset..][..bytes.len()].copy_from_slice(bytes);
                assert_eq!(transaction.set_range(&key, offset, bytes)?, string.len());
            }
            Value::Hash(fields) => {
                let mut writer = transaction.write_hash(&key)?;
                for (field, is_insert) in changes {
                    if is_insert {
                        let (value, deadline_ms) = (
                            self.draw_member(),
                            self.draw_deadline().filter(|_| self.has_field_deadlines),
                        );
                        let is_new = writer.insert(&field, &value);
                        assert!(deadline_ms.is_none() || writer.set_deadline(&field, deadline_ms));
                        assert_eq!(is_new, fields.insert(field, (value, deadline_ms)).is_none());
                    } else {
                        assert_eq!(writer.remove(&field), fields.remove(&field).is_some());
                    }
                }
            }
            Value::Set(members) => {
                let mut writer = transaction.write_set(&key)?;
                for (member, is_insert) in changes {
                    if is_insert {
                        assert_eq!(writer.insert(&member), members.insert(member));
                    } else {
                        assert_eq!(writer.remove(&member), members.remove(&member));
                    }
                }
            }
            Value::SortedSet(scores) => {
                let mut writer = transaction.write_sorted_set(&key)?;
                for (member, is_insert) in changes {
                    if is_insert {
                        let score = [
                            f64::NEG_INFINITY,
                            0.0,
                            self.draw_index(40) as f64,
                            self.random.random(),
                        ][self.draw_index(4)];
                        assert_eq!(writer.insert(&member, score), scores.insert(member, score));
                    } else if self.draw_index(20) == 0 {
                        let start = self.draw_index(scores.len() + 1);
                        writer
                            .view()
                            .range(start..start + 9)
                            .for_each(|(member, _)| assert!(scores.remove(member).is_some()));
                        writer.remove_range(start..start + 9);
                    } else {
                        assert_eq!(writer.remove(&member), scores.remove(&member).is_some());
                    }
                }
            }
            Value::List(elements) => {
                let mut writer = transaction.write_list(&key)?;
                for (element, is_insert) in changes {
                    self.update_list(&mut writer, elements, element, is_insert);
                }
            }
        }
        self.model.insert(key, (value, deadline_ms));
        Ok(())
    }

    pub fn update_list(
        &mut self,
        writer: &mut tercet_data::ListWriter<'_>,
        elements: &mut std::collections::VecDeque<Bytes>,
        element: Bytes,
        is_insert: bool,
    ) {
        let end = [End::Front, End::Back][self.draw_index(2)];
        let (index, count) = (self.draw_index(elements.len() + 1), self.draw_index(4));
        match (is_insert, self.draw_index(10)) {
            (true, 0) => {
                writer.insert(index, &element);
                elements.insert(index, element);
            }
            (true, 1) if index < elements.len() => {
                writer.set(index, &element);
                elements[index] = element;
            }
            (true, _) => {
                writer.push(end, &element);
                elements.insert(if end == End::Front { 0 } else { elements.len() }, element);
            }
            (false, 0) => {
                let removals = (0..count).map_while(|_| {
                    let mut matches =
                        (0..elements.len()).filter(|&index| elements[index] == element);
                    let index =
                        if end == End::Front { matches.next() } else { matches.next_back() };
                    elements.remove(index?)
                });
                assert_eq!(writer.remove_matching(&element, count, end), removals.count());
            }
            (false, _) => {
                writer.pop(end, count);
                for _ in 0..count {
                    elements.remove(if end == End::Front {
                        0
                    } else {
                        elements.len().saturating_sub(1)
                    });
                }
            }
        }
        assert_eq!(writer.len(), elements.len());
    }
}
