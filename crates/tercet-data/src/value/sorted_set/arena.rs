//! Storage for tree nodes that are addressed by a stable 32-bit ID.

use std::ops::{Index, IndexMut};

/// Growth reallocates at most one block of this many nodes.
const BLOCK_LENGTH: usize = 1024;

#[derive(Default, Clone)]
pub(super) struct Arena<T> {
    blocks: Vec<Vec<T>>,
    free_ids: Vec<u32>,
}

impl<T: Default> Arena<T> {
    /// IDs are consecutive from 0 until a node is removed.
    pub fn insert(&mut self, node: T) -> u32 {
        if let Some(id) = self.free_ids.pop() {
            self[id] = node;
            return id;
        }
        let id = self.get_id_limit();
        match self.blocks.get_mut(id / BLOCK_LENGTH) {
            Some(block) => block.push(node),
            None if id == 0 => self.blocks = vec![vec![node]],
            None => self.blocks.push(vec![node]),
        }
        id as u32
    }

    pub fn remove(&mut self, id: u32) -> T {
        self.free_ids.push(id);
        std::mem::take(&mut self[id])
    }

    /// A removed node has the default value.
    #[inline]
    pub fn get(&self, id: u32) -> Option<&T> {
        self.blocks.get(id as usize / BLOCK_LENGTH)?.get(id as usize % BLOCK_LENGTH)
    }

    fn get_id_limit(&self) -> usize {
        self.blocks.last().map_or(0, |block| (self.blocks.len() - 1) * BLOCK_LENGTH + block.len())
    }

    pub fn heap_bytes(&self) -> usize {
        self.get_id_limit() * size_of::<T>() + self.free_ids.capacity() * size_of::<u32>()
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: u32) -> &T {
        &self.blocks[id as usize / BLOCK_LENGTH][id as usize % BLOCK_LENGTH]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    #[inline]
    fn index_mut(&mut self, id: u32) -> &mut T {
        &mut self.blocks[id as usize / BLOCK_LENGTH][id as usize % BLOCK_LENGTH]
    }
}
