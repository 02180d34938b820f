//! A map from slots to values. A takeover looks each of thousands of slots up some thirty times while
//! clients wait, so a lookup must not search.

use std::ops::Index;

use tercet_log::{SLOT_COUNT, Slot, SlotRange};

pub(crate) struct SlotArray<T>(Box<[Option<Box<T>>]>);

impl<T> SlotArray<T> {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| None).collect())
    }

    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.0.get(usize::from(slot))?.as_deref()
    }

    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut T> {
        self.0.get_mut(usize::from(slot))?.as_deref_mut()
    }

    pub fn get_or_insert_with(&mut self, slot: Slot, create_value: impl FnOnce() -> T) -> &mut T {
        self.0[usize::from(slot)].get_or_insert_with(|| Box::new(create_value()))
    }

    pub fn insert(&mut self, slot: Slot, value: T) {
        self.0[usize::from(slot)] = Some(Box::new(value));
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Box<T>> {
        self.0[usize::from(slot)].take()
    }

    /// In ascending order.
    pub fn iter_range(&self, range: SlotRange) -> impl Iterator<Item = (Slot, &T)> {
        range.iter().filter_map(|slot| Some((slot, self.get(slot)?)))
    }
}

impl<T> Index<Slot> for SlotArray<T> {
    type Output = T;

    fn index(&self, slot: Slot) -> &T {
        self.get(slot).unwrap_or_else(|| panic!("slot {slot} has no value"))
    }
}
