//! The stored index of a hot copy, and the recovery of the copies from their files.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tercet_data::effect::{Effect, EffectEncoder};
use tercet_log::message::HotKeyList;

use super::HotCopy;
use super::copy::HotEntry;
use crate::engine::Shared;
use crate::error::{EngineError, IoContext, Result};
use crate::format::{FileKind, deserialize, serialize};
use crate::fs::FileSystem;
use crate::run::{CursorPool, Run, RunWriter, Section, SectionHeader};
use crate::selection::Selection;

/// The level of a section that holds an index. Parts have level 0.
const INDEX_LEVEL: u8 = 1;

/// A file's ID, and the index of a section in it.
pub type PartId = (u64, usize);

/// It is the value of a string, which is the only key of its section.
#[derive(Serialize, Deserialize)]
pub struct StoredCopy {
    /// Of the directory. An earlier release leaves the copies behind when it starts a directory anew.
    salt: u64,
    list: HotKeyList,
    size_classes: Vec<u8>,
    part_ids: Vec<PartId>,
    entries: Vec<HotEntry>,
}

impl StoredCopy {
    pub fn new(salt: u64, list: &HotKeyList) -> Self {
        let mut list = list.clone();
        let size_classes = std::mem::take(&mut list.size_classes);
        Self { salt, list, size_classes, part_ids: Vec::new(), entries: Vec::new() }
    }

    pub fn add_entry(&mut self, entry: HotEntry, part_id: Option<PartId>) {
        let find_index = |part_id| {
            self.part_ids.iter().position(|&other| other == part_id).unwrap_or_else(|| {
                self.part_ids.push(part_id);
                self.part_ids.len() - 1
            })
        };
        let part_index = part_id.map(find_index).and_then(|index| index.try_into().ok());
        self.entries.push(HotEntry { part_index, ..entry });
    }

    pub fn write_section<F: FileSystem>(&self, header: SectionHeader, writer: &mut RunWriter<F>) {
        let mut encoded = Vec::new();
        EffectEncoder::new(&mut encoded, 0, b"").put_string(&serialize(self), None);
        let effect = Effect::decode(&encoded).expect("the effect was just encoded");
        writer.start_section(true);
        writer.add_effect(effect);
        writer.expect_effect(effect);
        writer.finish_section(SectionHeader { level: INDEX_LEVEL, ..header });
    }

    fn read_section<F: FileSystem>(section: &Section<F>, pool: &mut CursorPool) -> Result<Self> {
        let cursor = pool.open(section.clone(), Selection::ALL)?;
        // The body starts with a deadline of 0.
        let value = cursor.head().and_then(|_| cursor.effect().body.strip_prefix(&[0]));
        let name = &section.run.name;
        deserialize(name, value.ok_or_else(|| EngineError::corrupt(name, 0, "invalid index"))?)
    }
}

impl<F: FileSystem> Shared<F> {
    /// Makes `stored` its slot's copy, unless the slot was reset. Entries whose file is not in `runs` are omitted.
    pub(super) fn install_hot_copy(
        &self,
        stored: StoredCopy,
        stored_index: Section<F>,
        runs: &BTreeMap<u64, Arc<Run<F>>>,
    ) {
        let StoredCopy { salt, list, size_classes, part_ids, mut entries } = stored;
        let (mut parts, mut part_indexes) = (Vec::new(), Vec::new());
        for (run_id, index) in part_ids {
            let run = runs.get(&run_id).filter(|run| index < run.directory.len());
            part_indexes.push(run.map(|_| parts.len() as u16));
            parts.extend(run.map(|run| Section::new(run, index)));
        }
        entries.retain_mut(|entry| {
            let Some(index) = entry.part_index else { return true };
            entry.part_index = part_indexes.get(usize::from(index)).copied().flatten();
            entry.part_index.is_some()
        });
        let SectionHeader { slot, generation, .. } = *stored_index;
        let list = Arc::new(HotKeyList { size_classes, ..list });
        let copy = Arc::new(HotCopy { list, entries, parts, stored_index });
        let mut data = self.slots.lock_sections(slot);
        if salt == self.wal.salt && data.state.generation == generation {
            data.hot_copy = Some(copy);
        }
    }

    /// Whether the slot has not reached `section`, as after a crash between a flush and its manifest, or
    /// a rollback of the other files. Its file must go, since another history may reach that LSN later.
    fn is_ahead(&self, section: &Section<F>) -> bool {
        let data = self.slots.lock_sections(section.slot);
        let last_lsn = data.sections().last().map_or(0, |last| last.last_lsn);
        (section.generation, section.last_lsn) > (data.state.generation, last_lsn)
    }

    /// Installs each slot's newest index. `names` are those of all files, in ascending order.
    pub(crate) fn recover_hot_copies(&self, names: &[String]) -> Result<()> {
        let (mut runs, mut indexes) = (BTreeMap::new(), BTreeMap::new());
        for name in names {
            let Some(id) = FileKind::HotCopy.parse_name(name) else { continue };
            self.hot_files.next_id.set(self.hot_files.next_id.get().max(id.saturating_add(1)));
            let result = Run::open_file(&*self.fs, FileKind::HotCopy, id, self.counters.clone());
            match result.ok().filter(|run| !run.get_sections().any(|next| self.is_ahead(&next))) {
                Some(run) => {
                    let sections = run.get_sections().filter(|next| next.level == INDEX_LEVEL);
                    indexes.extend(sections.map(|section| (section.slot, section)));
                    self.add_hot_file(run.clone());
                    runs.insert(id, run);
                }
                None => {
                    self.fs.remove(name).context("remove", name)?;
                    self.fs.sync_directory().sync_context(name)?;
                }
            }
        }
        for section in indexes.into_values() {
            match StoredCopy::read_section(&section, &mut CursorPool::default()) {
                Ok(stored) => self.install_hot_copy(stored, section, &runs),
                Err(error) => tracing::warn!(%error, slot = section.slot, "discarding a hot copy"),
            }
        }
        drop(runs);
        self.remove_unused_hot_files();
        Ok(())
    }
}
