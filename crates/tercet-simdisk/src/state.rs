use std::collections::BTreeMap;
use std::io;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECTOR_SIZE: usize = 512;

#[derive(Clone, Default)]
pub struct Inode {
    pub contents: Vec<u8>,
    pub handle_count: usize,
    pub is_unreadable: bool,
    pub is_unwritable: bool,
    durable_length: usize,
    /// The durable contents of each sector that was written since the last sync, by offset.
    unsynced_sectors: BTreeMap<usize, [u8; SECTOR_SIZE]>,
}

impl Inode {
    pub fn write(&mut self, offset: usize, data: &[u8], is_durable: bool) {
        let end = offset + data.len();
        self.contents.resize(end.max(self.contents.len()), 0);
        for offset in (offset..end).step_by(SECTOR_SIZE) {
            if is_durable {
                self.unsynced_sectors.remove(&offset);
            } else {
                let sector = self.contents[offset..].first_chunk().expect("writes are aligned");
                self.unsynced_sectors.entry(offset).or_insert(*sector);
            }
        }
        self.contents[offset..end].copy_from_slice(data);
        if is_durable {
            self.durable_length = self.durable_length.max(end);
        }
    }

    pub fn sync(&mut self) {
        self.durable_length = self.contents.len();
        self.unsynced_sectors.clear();
    }

    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        let loss_probability = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
        let garbles_sectors = random.random_bool(0.25);
        for (offset, durable_sector) in &self.unsynced_sectors {
            let sector = &mut self.contents[*offset..][..SECTOR_SIZE];
            match random.random_bool(loss_probability) {
                true if garbles_sectors => random.fill(sector),
                true => sector.copy_from_slice(durable_sector),
                false => {}
            }
        }
        if random.random_bool(loss_probability) {
            self.contents.truncate(self.durable_length);
        }
        self.sync();
    }
}

#[derive(Clone)]
pub struct DirectoryChange {
    pub removed_name: Option<String>,
    pub added_entry: Option<(String, u64)>,
}

impl DirectoryChange {
    fn apply(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(name) = &self.removed_name {
            names.remove(name);
        }
        names.extend(self.added_entry.clone());
    }
}

/// A copy of a disk's contents.
#[derive(Clone, Default)]
pub struct DiskImage {
    pub(crate) inodes: BTreeMap<u64, Inode>,
    pub(crate) names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<DirectoryChange>,
    next_inode: u64,
}

pub struct DiskState {
    pub image: DiskImage,
    pub random: ChaCha8Rng,
    /// Handles of earlier processes fail.
    pub process_id: u64,
    pub operations_until_kill: Option<u64>,
    pub error_probability: f64,
    pub capacity: u64,
}

impl DiskState {
    pub fn new(seed: u64) -> Self {
        Self {
            image: DiskImage::default(),
            random: ChaCha8Rng::seed_from_u64(seed),
            process_id: 0,
            operations_until_kill: None,
            error_probability: 0.0,
            capacity: u64::MAX,
        }
    }

    /// Decides whether the next operation fails.
    pub fn inject_fault(&mut self) -> io::Result<()> {
        match &mut self.operations_until_kill {
            Some(0) => {
                self.operations_until_kill = None;
                self.process_id += 1;
                return Err(io::Error::other("the process was killed"));
            }
            Some(operation_count) => *operation_count -= 1,
            None => {}
        }
        if self.error_probability > 0.0 && self.random.random_bool(self.error_probability) {
            return Err(io::Error::other("injected I/O error"));
        }
        Ok(())
    }

    pub fn create_inode(&mut self) -> u64 {
        self.image.next_inode += 1;
        self.image.inodes.insert(self.image.next_inode, Inode::default());
        self.image.next_inode
    }

    pub fn get_inode(&mut self, inode: u64) -> &mut Inode {
        self.image.inodes.get_mut(&inode).expect("a referenced inode exists")
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.image.names.values().map(|inode| self.image.inodes[inode].contents.len() as u64).sum()
    }

    pub fn change_directory(&mut self, change: DirectoryChange) {
        change.apply(&mut self.image.names);
        self.image.unsynced_changes.push(change);
    }

    pub fn sync_directory(&mut self) {
        let DiskImage { inodes, names, durable_names, unsynced_changes, .. } = &mut self.image;
        unsynced_changes.drain(..).for_each(|change| change.apply(durable_names));
        inodes
            .retain(|id, inode| inode.handle_count > 0 || names.values().any(|named| named == id));
    }

    pub fn kill_process(&mut self) {
        self.process_id += 1;
        self.operations_until_kill = None;
        self.image.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
    }

    pub fn lose_power(&mut self) {
        self.kill_process();
        let Self { image, random, .. } = self;
        for change in image.unsynced_changes.drain(..).filter(|_| random.random()) {
            change.apply(&mut image.durable_names);
        }
        image.names = image.durable_names.clone();
        image.inodes.values_mut().for_each(|inode| inode.lose_power(random));
        self.sync_directory();
    }
}
