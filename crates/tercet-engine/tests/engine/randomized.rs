//! Random operations, crashes and I/O errors, checked against the model. Background steps run
//! other operations from their `pace` callback, which reproduces concurrency deterministically.
//!
//! `TERCET_ENGINE_SEEDS=FIRST..END` selects the seeds.

use std::collections::BTreeSet;
use std::panic::RefUnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::effect::decode_effects;
use tercet_data::{get_hash_prefix, hash_member};
use tercet_engine::{
    EngineConfig, EngineError, HotKeyLists, Result, ScanRequest, Scanner, Selection,
};
use tercet_log::durable::{LogState, LogWrite};
use tercet_log::{HashRange, Slot};
use tercet_simdisk::{SimulatedDisk, SimulatedFileSystem};

use crate::hot_copies::{check_prefix, create_list};
use crate::model::{ModelSlot, generate_key};
use crate::support::*;

const SLOTS: [Slot; 5] = [0, 1, 2, 700, 16_383];

struct Simulation {
    random: ChaCha8Rng,
    disk: SimulatedDisk,
    fs: SimulatedFileSystem,
    config: EngineConfig,
    node: TestNode<SimulatedFileSystem>,
    scanner: Scanner<SimulatedFileSystem>,
    model: Vec<ModelSlot>,
    /// The model if the write with an unknown outcome took effect.
    alternative_model: Option<Vec<ModelSlot>>,
    must_restart: bool,
    is_flushing: bool,
    is_compacting: bool,
    /// `Some` if the run has hot copies. An update takes it.
    hot_key_lists: Option<HotKeyLists>,
    hot_read_count: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let disk = SimulatedDisk::new(seed);
        let checkpoint_min_tail_bytes = [0, 0, 20_000, u64::MAX][random.random_range(0..4)];
        let config = EngineConfig { checkpoint_min_tail_bytes, ..EngineConfig::minimal() };
        let hash_mask = if random.random_bool(0.3) { 0xf << 60 } else { u64::MAX };
        let node = TestNode::open(disk.mount(), config.clone()).unwrap();
        Self {
            random,
            fs: disk.mount(),
            disk,
            config,
            scanner: node.engine.create_scanner(Default::default()),
            node,
            model: SLOTS.map(|slot| ModelSlot::new(slot, hash_mask)).into(),
            alternative_model: None,
            must_restart: false,
            is_flushing: false,
            is_compacting: false,
            hot_key_lists: None,
            hot_read_count: 0,
        }
    }

    fn run_operation(&mut self) {
        if self.must_restart {
            return;
        }
        let engine = self.node.engine.clone();
        let choice_count = if self.hot_key_lists.is_some() { 115 } else { 100 };
        let result = match self.random.random_range(0..choice_count) {
            100..105 => self.update_hot_copies(),
            105.. => self.check_hot_keys(),
            0..12 if !self.is_flushing => {
                self.is_flushing = true;
                let result = engine.run_flush_step(&mut |_| self.run_operation());
                self.is_flushing = false;
                result.map(drop)
            }
            12..24 if !self.is_compacting => {
                self.is_compacting = true;
                let result = engine.run_compaction_step(&mut |_| self.run_operation());
                self.is_compacting = false;
                result.map(drop)
            }
            0..30 => engine.run_wal_step().map(drop),
            30 => self.install_snapshot(),
            31 if self.random.random_bool(0.3) => self.remove_slot(),
            31..40 => self.check_random_scan(),
            40..43 => return self.check_log(),
            _ => self.write_batch(),
        };
        if let Err(error) = result {
            assert!(
                matches!(error, EngineError::Io { .. } | EngineError::SyncFailed { .. }),
                "{error}"
            );
            self.must_restart |= error.is_fatal() || self.fs.is_killed();
        }
    }

    fn update_model(&mut self, model: Vec<ModelSlot>, result: Result<()>) -> Result<()> {
        match &result {
            Ok(()) => self.model = model,
            Err(error) => self.alternative_model = error.is_fatal().then_some(model),
        }
        result
    }

    fn write_batch(&mut self) -> Result<()> {
        let (mut model, mut writes) = (self.model.clone(), Vec::new());
        for _ in 0..self.random.random_range(1..4) {
            model[self.random.random_range(0..SLOTS.len())]
                .generate_writes(&mut self.random, &mut writes);
        }
        let result = self.node.writer.write(&writes);
        self.update_model(model, result)
    }

    fn remove_slot(&mut self) -> Result<()> {
        let (mut model, index) = (self.model.clone(), self.random.random_range(0..SLOTS.len()));
        model[index].remove();
        let result = self.node.writer.remove_slots(&[SLOTS[index]]);
        self.update_model(model, result)
    }

    /// Installs a snapshot from a peer whose log is longer and fully committed.
    fn install_snapshot(&mut self) -> Result<()> {
        let (mut model, index) = (self.model.clone(), self.random.random_range(0..SLOTS.len()));
        let (slot, target) = (SLOTS[index], &mut model[index]);
        target.generate_writes(&mut self.random, &mut Vec::new());
        if target.state.promised_epoch != self.model[index].state.promised_epoch {
            return Ok(());
        }
        target.state.commit_lsn = target.state.last_lsn;
        let mut peer = TestNode::open(SimulatedDisk::new(0).mount(), self.config.clone())?;
        peer.writer
            .write(&target.records.iter().cloned().map(LogWrite::Append).collect::<Vec<_>>())?;
        let effects = peer
            .scan(ScanRequest { commit_lsn: u64::MAX, ..create_request(slot, Selection::ALL) })?
            .effects;

        let mut builder = self.node.engine.create_snapshot_builder()?;
        builder.add_effects(slot, &effects)?;
        builder.abandon_slot();
        builder.finish_slot(SLOTS[(index + 1) % SLOTS.len()], 1_000_000, Default::default())?;
        builder.add_effects(slot, &effects)?;
        builder.finish_slot(slot, target.state.last_lsn, target.state.history.clone())?;
        let snapshot = builder.finish()?;
        if !self.is_compacting {
            self.node.engine.run_compaction_step(&mut |_| {})?;
        }
        let result = self.node.writer.install_snapshot(&snapshot, &[slot]);
        self.update_model(model, result)
    }

    fn check_random_scan(&mut self) -> Result<()> {
        let random = &mut self.random;
        let model = &self.model[random.random_range(0..SLOTS.len())];
        let key = generate_key(random);
        let bit_count = random.random_range(0..4);
        let mut range = HashRange::from_prefix(random.random_range(0..1 << bit_count), bit_count);
        let selection = match random.random_bool(0.3) {
            true => Selection::Range(range),
            false => {
                // Often a single member.
                let effects = model.get_effects(model.state.last_lsn);
                let hashes: Vec<u64> = (decode_effects(&effects).flatten())
                    .filter_map(|effect| effect.member_hash().filter(|_| effect.key == key))
                    .collect();
                let hash = hashes.get(random.random_range(0..=2 * hashes.len()));
                range = hash.map_or(range, |&hash| HashRange { first: hash, last: hash });
                Selection::Key { key_hash: model.hash_key(&key), key: &key, member_range: range }
            }
        };
        let commit_lsn = random.random_range(model.state.commit_lsn..=model.state.last_lsn);
        let max_key_bytes = random.random_bool(0.3).then(|| [0, 1000][random.random_range(0..2)]);
        let request =
            ScanRequest { commit_lsn, max_key_bytes, ..create_request(model.slot, selection) };
        let fetched = random.random::<bool>().then(|| collect_fetch(&self.node.engine, request));
        let output =
            fetched.flatten().map_or_else(|| collect_scan(&mut self.scanner, request), Ok)?;
        assert_eq!(output.lsn, Some(commit_lsn));

        let mut actual = build_keyspace(&output.effects);
        let mut expected = build_keyspace(&model.get_effects(commit_lsn));
        assert!(output.large_keys.iter().all(|(key, _)| expected.contains_key(key)), "{request:?}");
        expected.retain(|other_key, _| match selection {
            _ if output.large_keys.iter().any(|(large_key, _)| large_key == other_key) => false,
            Selection::Range(_) => range.contains(model.hash_key(other_key)),
            Selection::Key { .. } => *other_key == key,
        });
        // A packed value also carries members outside the range, possibly stale ones.
        if let (Selection::Key { key_hash, .. }, b'z' | b'h') = (selection, key[0]) {
            for (_, members) in actual.values_mut().chain(expected.values_mut()) {
                members.retain(|member, _| range.contains(hash_member(key_hash, member)));
            }
        }
        assert!(actual == expected, "wrong result of {request:?}");
        Ok(())
    }

    fn update_hot_copies(&mut self) -> Result<()> {
        let (mut lists, engine) = (self.hot_key_lists.take().unwrap(), self.node.engine.clone());
        let model = &self.model[self.random.random_range(0..SLOTS.len())];
        let hashes = (0..60).map(|_| model.hash_key(&generate_key(&mut self.random)));
        lists.insert(model.slot, create_list(model.slot, hashes));
        let result = engine.plan_hot_copies(&lists).and_then(|plan| {
            let update = |batch| engine.update_hot_copies(batch, &mut |_| self.run_operation());
            plan.batches.iter().try_for_each(update)
        });
        self.hot_key_lists = Some(lists);
        result.and_then(|()| engine.release_hot_copy_space())
    }

    fn check_hot_keys(&mut self) -> Result<()> {
        let model = &self.model[self.random.random_range(0..SLOTS.len())];
        let Some(list) = self.node.engine.get_copied_lists().remove(&model.slot) else {
            return Ok(());
        };
        let lsn = self.random.random_range(model.state.commit_lsn..=model.state.last_lsn);
        let keyspace = build_keyspace(&model.get_effects(lsn));
        let effects = model.get_effects(model.state.last_lsn);
        let written_keys = decode_effects(&effects).map(|effect| effect.unwrap().key);
        let absent_keys = written_keys.filter(|key| !keyspace.contains_key(*key));
        let absent_prefixes =
            BTreeSet::from_iter(absent_keys.map(|key| get_hash_prefix(model.hash_key(key))));
        for &prefix in &list.hash_prefixes {
            let mut expected = keyspace.clone();
            expected.retain(|key, _| get_hash_prefix(model.hash_key(key)) == prefix);
            let is_hot = check_prefix(
                &self.node,
                (model.slot, prefix, lsn),
                &expected,
                absent_prefixes.contains(&prefix),
            )?;
            self.hot_read_count += u64::from(is_hot);
        }
        Ok(())
    }

    fn check_log(&mut self) {
        let committed_only = self.random.random();
        let choose_start = |model: &ModelSlot| {
            (
                model.slot,
                (model.state.last_lsn + 1).saturating_sub(self.random.random_range(0..40)).max(1),
            )
        };
        let starts: Vec<_> = self.model.iter().map(choose_start).collect();
        let logs = collect_log(&self.node.engine, &starts, committed_only);
        for (model, (slot, first_lsn)) in self.model.iter().zip(starts) {
            let last_lsn =
                if committed_only { model.state.commit_lsn } else { model.state.last_lsn };
            let expected =
                model.records.get(first_lsn as usize - 1..last_lsn as usize).unwrap_or_default();
            let (actual, is_complete) = &logs[&slot];
            assert!(
                expected.starts_with(actual),
                "wrong records of slot {slot} from LSN {first_lsn}"
            );
            assert_eq!(*is_complete, actual.len() == expected.len());
        }
    }

    fn crash_and_open(&mut self) -> Result<TestNode<SimulatedFileSystem>> {
        if self.random.random() {
            self.disk.lose_power()
        } else {
            self.disk.kill_process()
        }
        self.fs = self.disk.mount();
        self.disk.schedule_kill(self.random.random_range(0..300));
        let result = TestNode::open(self.fs.clone(), self.config.clone());
        self.disk.schedule_kill(u64::MAX);
        if self.fs.is_killed() { self.crash_and_open() } else { result }
    }

    fn restart(&mut self) {
        let wal_position = self.node.writer.wal_position();
        self.disk.set_error_probability(0.0);
        self.disk.set_capacity(u64::MAX);
        self.node = self.crash_and_open().unwrap();
        self.scanner = self.node.engine.create_scanner(Default::default());
        self.must_restart = false;
        assert!(self.node.writer.wal_position() >= wal_position);

        // Unsynced `Commit` and `PruneHistory` writes may be lost, and nothing else.
        let is_recovered = |model: &ModelSlot| {
            let actual = self.node.engine.get_log_state(model.slot);
            actual.commit_lsn <= model.state.commit_lsn
                && actual.history.entries().ends_with(model.state.history.entries())
                && LogState {
                    commit_lsn: model.state.commit_lsn,
                    history: model.state.history.clone(),
                    ..actual
                } == model.state
        };
        if let Some(model) =
            self.alternative_model.take().filter(|model| model.iter().all(is_recovered))
        {
            self.model = model;
        }
        for model in &mut self.model {
            assert!(is_recovered(model), "slot {} lost its state {:?}", model.slot, model.state);
            model.state = self.node.engine.get_log_state(model.slot);
            let expected = build_keyspace(&model.get_effects(model.state.commit_lsn));
            assert!(
                self.node.read_keyspace(model.slot).unwrap() == expected,
                "slot {} has wrong data",
                model.slot
            );
        }
    }

    fn run(&mut self) {
        for _ in 0..12 {
            match self.random.random_range(0..5) {
                0 => self.disk.set_error_probability(0.01),
                1 => self.disk.set_capacity(
                    self.disk.get_used_bytes() + self.random.random_range(0..100_000),
                ),
                _ => self.disk.schedule_kill(self.random.random_range(0..400)),
            }
            for _ in 0..self.random.random_range(0..4) * 25 {
                self.run_operation();
            }
            self.restart();
        }
        self.node.flush();
        while self.node.engine.run_scrub_step().unwrap() {}
        assert!(self.node.engine.get_corrupt_slots().is_empty());
        self.restart();
    }
}

#[test]
fn matches_model_through_crashes_and_io_errors() {
    run_seeds(|seed| Simulation::new(seed).run());
}

#[test]
fn hot_copies_match_model_through_crashes_and_io_errors() {
    let hot_read_count = AtomicU64::new(0);
    run_seeds(|seed| {
        let mut simulation =
            Simulation { hot_key_lists: Some(HotKeyLists::new()), ..Simulation::new(seed) };
        simulation.run();
        hot_read_count.fetch_add(simulation.hot_read_count, Ordering::Relaxed);
    });
    assert!(hot_read_count.into_inner() > 0, "no read has used a hot copy");
}

fn run_seeds(run_seed: impl Fn(u64) + Sync + RefUnwindSafe) {
    let seeds = std::env::var("TERCET_ENGINE_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").expect("TERCET_ENGINE_SEEDS is FIRST..END");
    let seeds = std::sync::Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let take_seed = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(8) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let result = std::panic::catch_unwind(|| run_seed(seed));
                    assert!(result.is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}
