//! Opening a data directory: manifest, state file, WAL replay, runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tercet_log::durable::LogWrite;

use crate::catalog::{Catalog, MANIFEST_NAME, Manifest, StoredSlot};
use crate::config::EngineConfig;
use crate::confirmation::Confirmation;
use crate::engine::Shared;
use crate::error::{EngineError, IoContext, Result};
use crate::format::{FileKind, deserialize, serialize};
use crate::fs::{File, FileSystem, PAGE_SIZE, read_checked_file, write_checked_file};
use crate::run::Run;
use crate::slot_table::SlotTable;
use crate::statistics::SharedU64;
use crate::wal::{Entry, Wal, WalReader, decode_entry};
use crate::write_queue::{GROUP_COUNT, get_record_length};

pub fn recover<F: FileSystem>(fs: Arc<F>, config: EngineConfig, salt: u64) -> Result<Shared<F>> {
    assert!(
        config.segment_bytes > 0 && config.segment_bytes.is_multiple_of(PAGE_SIZE as u64),
        "segment_bytes {} is not a positive multiple of {PAGE_SIZE}",
        config.segment_bytes
    );
    assert!(config.merge_fan_in >= 2, "merge_fan_in {} is less than 2", config.merge_fan_in);
    // A killed process can leave a rename visible but not durable.
    fs.sync_directory().sync_context("the data directory")?;
    let names = fs.list().context("list", "the data directory")?;
    let manifest = load_manifest(&*fs, &names, config.segment_bytes, salt)?;
    let shared = Shared {
        wal: Wal::open(
            fs.clone(),
            manifest.segment_bytes,
            manifest.salt,
            manifest.replay_position,
        )?,
        fs,
        slots: SlotTable::new(config.memtable_bytes as usize),
        config,
        catalog: Mutex::new(Catalog {
            runs: BTreeMap::new(),
            state_file_ids: manifest.state_file_id.into_iter().collect(),
            replay_position: manifest.replay_position,
            is_dirty: false,
        }),
        counters: Arc::default(),
        next_id: SharedU64::new(manifest.next_id),
        applied_position: SharedU64::default(),
        flushed_position: SharedU64::default(),
        min_retained_wal_bytes: SharedU64::default(),
        unarchived_position: SharedU64::new(u64::MAX),
        reader_position: SharedU64::new(u64::MAX),
        max_reader_bytes: SharedU64::default(),
        subscriptions: Default::default(),
        memtable_factor: SharedU64::new(1),
        peak_memtable_factor: SharedU64::new(1),
        wal_index: Default::default(),
        record_files: Default::default(),
        hot_files: Default::default(),
        block_cache: Default::default(),
        fenced_slots: Mutex::default(),
        is_flush_requested: false.into(),
        is_disk_full: false.into(),
        has_sparse_files: false.into(),
        is_busy: false.into(),
        has_found_corruption: false.into(),
        needs_planning: true.into(),
        flush_lock: Mutex::default(),
        planner: Mutex::default(),
        backlog: Default::default(),
        next_scrub_id: Mutex::default(),
    };
    if let Some(id) = manifest.state_file_id {
        load_state_file(&shared, id)?;
    }
    replay_wal(&shared, &manifest)?;
    load_runs(&shared, &manifest)?;
    shared.recover_hot_copies(&names)?;
    for group_index in 0..GROUP_COUNT {
        for data in &mut shared.slots.lock_group(group_index).slots {
            data.confirmation = Confirmation::new(data.state.log.last_lsn);
        }
    }

    let is_orphan = |name: &&String| {
        let stem = name.strip_suffix(".tmp").unwrap_or(name);
        FileKind::Run
            .parse_name(stem)
            .is_some_and(|id| manifest.run_ids.binary_search(&id).is_err())
            || FileKind::Record.parse_name(stem).is_some_and(|id| !shared.record_files.contains(id))
            || FileKind::State.parse_name(stem).is_some_and(|id| Some(id) != manifest.state_file_id)
    };
    names.iter().filter(is_orphan).for_each(|name| shared.remove_obsolete_file(name));
    shared.wal.reserve(1, 0)?;
    Ok(shared)
}

fn load_manifest(
    fs: &impl FileSystem,
    names: &[String],
    segment_bytes: u64,
    salt: u64,
) -> Result<Manifest> {
    if let Some(contents) = read_checked_file(fs, MANIFEST_NAME)? {
        return deserialize(MANIFEST_NAME, &contents);
    }
    if names.iter().any(|name| FileKind::ALL.iter().any(|kind| kind.parse_name(name).is_some())) {
        return Err(EngineError::corrupt(MANIFEST_NAME, 0, "file is missing"));
    }
    let manifest = Manifest { segment_bytes, salt, next_id: 1, ..Manifest::default() };
    write_checked_file(fs, MANIFEST_NAME, &serialize(&manifest))?;
    Ok(manifest)
}

fn load_state_file<F: FileSystem>(shared: &Shared<F>, id: u64) -> Result<()> {
    let name = FileKind::State.format_name(id);
    let contents = read_checked_file(&*shared.fs, &name)?
        .ok_or_else(|| EngineError::corrupt(&name, 0, "file is missing"))?;
    for stored in deserialize::<Vec<StoredSlot>>(&name, &contents)? {
        shared.counters.appended_bytes.add(stored.records.len() as u64);
        stored.restore_log(&mut shared.slots.lock(stored.slot));
    }
    Ok(())
}

fn replay_wal<F: FileSystem>(shared: &Shared<F>, manifest: &Manifest) -> Result<()> {
    let wal = &shared.wal;
    let mut reader = WalReader::new(wal, manifest.replay_position);
    while let Some(mut batch) = reader.read_batch(u64::MAX)? {
        let mut sequence = batch.position;
        while !batch.entries.is_empty() {
            let mut entry = decode_entry(&mut batch.entries)
                .ok_or_else(|| reader.create_error("the preceding batch has an invalid entry"))?;
            let mut data = shared.slots.lock(entry.slot());
            if let Entry::AppendFile(reference) = entry {
                shared.next_id.set(shared.next_id.get().max(reference.file_id + 1));
                shared.record_files.add_file(batch.position, reference);
                if sequence >= data.state.next_sequence {
                    entry = Entry::Write(LogWrite::Append(reference.read_record(&*shared.fs)?));
                }
            }
            match entry {
                _ if sequence < data.state.next_sequence => {}
                Entry::AppendFile(_) => unreachable!("the record was read"),
                Entry::Write(write) if !data.state.log.accepts_write(&write) => {
                    return Err(reader.create_error("the preceding batch contradicts the log"));
                }
                Entry::Write(write) => {
                    data.apply_write((&write).into(), sequence + 1, 0);
                    shared.counters.appended_bytes.add(get_record_length(&write) as u64);
                }
                Entry::Reset(reset) => {
                    shared.next_id.set(shared.next_id.get().max(reset.generation + 1));
                    data.apply_reset(reset, sequence);
                }
            }
            sequence += 1;
        }
    }
    reader.verify_end()?;
    if reader.position < manifest.min_wal_position {
        return Err(reader.create_error("the WAL ends before the position in the manifest"));
    }
    // A killed process can leave its last frame readable but not durable.
    if reader.position > manifest.replay_position {
        let name = FileKind::Segment.format_name((reader.position - 1) / wal.segment_bytes);
        shared.fs.open(&name).context("open", &name)?.sync().sync_context(&name)?;
    }
    wal.durable_position.set(reader.position);
    shared.applied_position.set(reader.position);
    shared.flushed_position.set(reader.position);
    Ok(())
}

fn load_runs<F: FileSystem>(shared: &Shared<F>, manifest: &Manifest) -> Result<()> {
    let mut catalog = shared.catalog.lock();
    for &id in &manifest.run_ids {
        let run = Run::open(&*shared.fs, id, shared.counters.clone())?;
        for section in run.get_sections() {
            shared.slots.lock(section.slot).insert_section(section);
        }
        catalog.runs.insert(id, run);
    }
    catalog.update_counters(shared);
    Ok(())
}
