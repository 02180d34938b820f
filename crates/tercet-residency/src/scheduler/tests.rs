use tercet_data::{End, FINGERPRINT_BITS};
use tercet_log::NodeId;
use tercet_log::message::HotKeyList;

use super::*;
use crate::selection::get_size_class;

pub(crate) fn create_config() -> SchedulerConfig {
    SchedulerConfig {
        stream_count: 2,
        bytes_per_scan: 1,
        listing_interval: Duration::from_secs(5),
        hot_set_percent: 100,
        followed_bytes: Arc::default(),
        selected_bytes: Arc::default(),
        loading_bytes: Arc::default(),
        followed_tables: Arc::default(),
    }
}

pub(super) fn create_scheduler() -> LoadScheduler {
    LoadScheduler::new(create_config())
}

fn make_successor_roles(slot: Slot) -> Roles {
    let ranges = vec![SlotRange::new(slot, slot)];
    Roles { regular_ranges: ranges.clone(), successor_ranges: ranges, ..Roles::default() }
}

/// As after a listing with `key_count` hot keys, and a check that finds `missing_count` of them missing.
pub(super) fn set_hot_keys(
    scheduler: &mut LoadScheduler,
    slot: Slot,
    key_count: u32,
    missing_count: u32,
) {
    let list = HotKeyList { hash_prefixes: (0..key_count).collect(), ..HotKeyList::default() };
    let entry = scheduler.entries.get_mut(slot).unwrap();
    scheduler.hot_keys.set_list(entry, Arc::new(list));
    scheduler.hot_keys.set_missing_prefixes(slot, entry, (0..missing_count).collect());
}

/// Returns the keys that a handoff of 10,000 reads before it goes ahead, if `change_count` keys of
/// its list change during each 1,000 reads. Each read takes a second.
fn count_handoff_reads(change_count: u32) -> usize {
    let (mut scheduler, replicas) = (create_scheduler(), [1, 2, 3].map(NodeId));
    scheduler.retain_table(0, replicas, SlotTable::new(KeyHasher::new(0)), LogPosition::default());
    scheduler.set_goal(0, replicas, Goal::HotKeys);
    set_hot_keys(&mut scheduler, 0, 10_000, 10_000);
    let (mut read_count, mut running_loads) = (0, Vec::new());
    while !scheduler.has_hot_keys_loaded(SlotRange::ALL) {
        let now = Time(0) + Duration::from_secs(read_count as u64);
        scheduler.start_hot_key_loads(now);
        running_loads.extend(scheduler.queue.start_loads(now, 0));
        let load = running_loads.remove(0);
        let old_count = read_count;
        read_count += load.destinations.len();
        let (reports, next_loads, sweep_summary) = Default::default();
        scheduler.handle_outcome(now, Outcome { load, reports, next_loads, sweep_summary });
        if old_count / 1000 < read_count / 1000 {
            let state = &scheduler.entries[0].hot_keys;
            let queued_count = state.count_missing_keys() as u32 - state.loading_count;
            set_hot_keys(&mut scheduler, 0, 10_000, (queued_count + change_count).min(10_000));
        }
    }
    read_count
}

#[test]
fn handoff_waits_for_slow_reads_unless_its_list_changes_as_fast() {
    for (change_count, expected) in
        [(0, 9900..10_001), (500, 18_000..20_001), (1000, 30_000..31_000)]
    {
        let read_count = count_handoff_reads(change_count);
        assert!(expected.contains(&read_count), "{read_count} reads for {change_count} changes");
    }
}

#[test]
fn read_replica_gets_disk_reads_and_memory_after_the_successor() {
    let (mut scheduler, replicas) = (create_scheduler(), [1, 2, 3].map(NodeId));
    scheduler.set_roles(make_successor_roles(1));
    for slot in 0..2 {
        let table = SlotTable::new(KeyHasher::new(0));
        scheduler.retain_table(slot, replicas, table, LogPosition::default());
        scheduler.set_goal(slot, replicas, Goal::Successor);
        let hash_prefixes = (0..4096).map(|index| index << (FINGERPRINT_BITS - 12)).collect();
        let list = HotKeyList { hash_prefixes, memory_bytes: 1000, ..HotKeyList::default() };
        let entry = scheduler.entries.get_mut(slot).unwrap();
        scheduler.hot_keys.set_list(entry, Arc::new(list));
        scheduler.hot_keys.set_missing_prefixes(slot, entry, (0..4096).collect());
    }
    scheduler.start_hot_key_loads(Time(0));
    let loads = scheduler.queue.start_loads(Time(0), 0);
    let mut destinations = loads.iter().flat_map(|load| &load.destinations);
    assert!(loads.len() == 2 && destinations.all(|destination| destination.slot == 1));

    let count_selected_keys = |scheduler: &mut LoadScheduler| {
        scheduler.fit_hot_keys(MemoryStatus { limit_bytes: 3000, ..MemoryStatus::default() }, 0);
        [0, 1].map(|slot| scheduler.entries[slot].hot_keys.selection.count_keys())
    };
    assert_eq!(count_selected_keys(&mut scheduler), [2048, 4096]);
    scheduler.set_roles(make_successor_roles(0));
    assert_eq!(count_selected_keys(&mut scheduler), [4096, 2048]);
}

#[test]
fn successor_reads_hot_keys_from_several_replica_sets_at_once() {
    let mut scheduler = create_scheduler();
    for slot in 0..10 {
        let replicas = [1, 2, 3].map(|id| NodeId(id + u32::from(slot) / 5 * 3));
        let table = SlotTable::new(KeyHasher::new(0));
        scheduler.retain_table(slot, replicas, table, LogPosition::default());
        scheduler.set_goal(slot, replicas, Goal::Successor);
        set_hot_keys(&mut scheduler, slot, 1000, 1000);
    }
    scheduler.start_hot_key_loads(Time(0));
    let loads = scheduler.queue.start_loads(Time(0), 0);
    let set_indexes = loads.iter().map(|load| load.destinations[0].slot / 5);
    assert_eq!(BTreeSet::from_iter(set_indexes), BTreeSet::from([0, 1]));
}

#[test]
fn claimant_loads_each_hot_key_once_from_small_to_uncopied() {
    let mut scheduler = create_loaded_scheduler(&[Goal::Owned]);
    let size_classes = [100_000, 100].map(get_size_class).repeat(50);
    let list = HotKeyList { hash_prefixes: (0..100).collect(), size_classes, ..Default::default() };
    let entry = scheduler.entries.get_mut(0).unwrap();
    scheduler.hot_keys.set_list(entry, Arc::new(list));
    scheduler.hot_keys.set_missing_prefixes(0, entry, (0..100).collect());
    let [small, large] = [1, 0].map(|first| Vec::from_iter((first..100).step_by(2)));
    for expected in [vec![(small, true)], vec![(large, true), (vec![7], false)]] {
        scheduler.start_hot_key_loads(Time(0));
        scheduler.check_hot_keys(Time(0), &BTreeSet::from([0]));
        let mut loads = scheduler.queue.start_loads(Time(0), 0);
        let describe = |load: &Load| match &load.work {
            Work::HotKeys { prefixes, skips_uncopied } => (prefixes.clone(), *skips_uncopied),
            _ => panic!("a check has started during a load"),
        };
        assert_eq!(Vec::from_iter(loads.iter().map(describe)), expected);
        let load = loads.remove(0);
        let reports = vec![(load.destinations[0].clone(), Report::UncopiedHotKey(7))];
        let (next_loads, sweep_summary) = Default::default();
        scheduler.handle_outcome(Time(0), Outcome { load, reports, next_loads, sweep_summary });
    }
}

#[test]
fn preload_of_all_keys_is_reduced_to_the_hot_keys_if_it_does_not_fit() {
    for (missing_bytes, excess_bytes, expected) in
        [(400, 0, Goal::AllKeys), (500, 0, Goal::HotKeys), (400, 1, Goal::HotKeys)]
    {
        let mut scheduler = create_scheduler();
        scheduler.enable_hot_keys();
        for slot in [0, 1] {
            scheduler.set_goal(slot, [1, 2, 3].map(NodeId), Goal::AllKeys);
            scheduler.entries.get_mut(slot).unwrap().listing = Some(Box::default());
            scheduler.replace_follower(slot, true);
            let entry = scheduler.entries.get_mut(slot).unwrap();
            entry.listing.as_mut().unwrap().estimated_bytes =
                entry.get_memory_bytes() + missing_bytes;
            entry.scan_count = 1;
        }
        let (limit_bytes, used_bytes) = (1 << 30, (1 << 30) - 900);
        let memory = MemoryStatus { limit_bytes, used_bytes, excess_bytes, ..Default::default() };
        let loads = scheduler.start_loads(Time(0), memory);
        assert_eq!([0, 1].map(|slot| scheduler.get_goal(slot)), [Some(expected); 2]);
        let trim_count = loads.iter().filter(|load| matches!(load.work, Work::Trim(..))).count();
        assert_eq!(trim_count, if expected == Goal::HotKeys { 2 } else { 0 });
    }
}

/// 1,024 keys of 1 kB and 1,024 of 40 kB.
fn create_mixed_list() -> Arc<HotKeyList> {
    let hash_prefixes = (0..2048).map(|index| index << (FINGERPRINT_BITS - 11)).collect();
    let size_classes = [1000, 40_000].map(get_size_class).repeat(1024);
    let memory_bytes = MIXED_LIST_BYTES;
    Arc::new(HotKeyList { hash_prefixes, size_classes, memory_bytes, ..HotKeyList::default() })
}

const MIXED_LIST_BYTES: u64 = 41_000 * 1024;

/// Each slot is half of a share, whose hot keys take 45% of the memory.
const TIGHT_MEMORY: MemoryStatus = MemoryStatus {
    limit_bytes: MIXED_LIST_BYTES * 2 * 100 / 45,
    used_bytes: 0,
    followed_bytes: 0,
    selected_bytes: 0,
    excess_bytes: 0,
    is_eviction_futile: false,
};

/// Slots 0 and 1 are the node's own, and it is the regular successor of 2 and 3.
fn create_loaded_scheduler(goals: &[Goal]) -> LoadScheduler {
    let (mut scheduler, replicas) = (create_scheduler(), [1, 2, 3].map(NodeId));
    scheduler.enable_hot_keys();
    scheduler.set_roles(Roles {
        preferred_ranges: vec![SlotRange::new(0, 1)],
        regular_ranges: vec![SlotRange::new(2, 3)],
        successor_ranges: vec![SlotRange::ALL],
    });
    for (slot, &goal) in (0..).zip(goals) {
        let table = SlotTable::new(KeyHasher::new(0));
        scheduler.retain_table(slot, replicas, table, LogPosition::default());
        scheduler.set_goal(slot, replicas, goal);
        let entry = scheduler.entries.get_mut(slot).unwrap();
        scheduler.hot_keys.set_list(entry, create_mixed_list());
        scheduler.hot_keys.set_missing_prefixes(slot, entry, Vec::new());
        entry.listing = Some(Box::default());
        entry.active_bytes.total_bytes = if goal == Goal::Owned { MIXED_LIST_BYTES } else { 0 };
    }
    scheduler
}

fn count_selected_keys(scheduler: &mut LoadScheduler, slots: std::ops::Range<Slot>) -> Vec<usize> {
    scheduler.fit_hot_keys(TIGHT_MEMORY, 0);
    slots.map(|slot| scheduler.entries[slot].hot_keys.selection.count_keys()).collect()
}

#[test]
fn node_that_replaces_another_keeps_most_regular_keys_and_adds_the_small_keys_of_other_slots() {
    use Goal::{Owned, Successor};
    let goals = [Owned, Owned, Owned, Successor, Successor, Successor];
    let mut scheduler = create_loaded_scheduler(&goals);
    let counts = count_selected_keys(&mut scheduler, 3..6);
    assert!(counts[0] > 2000 && (1024..1100).contains(&counts[1]), "{counts:?}");
    let omitted_count = 3 * 2048 - counts.iter().sum::<usize>();
    assert_eq!(scheduler.compute_status().excess_hot_key_count, omitted_count as u64);
}

#[test]
fn small_followed_keys_precede_own_keys_only_of_medium_size() {
    use Goal::{HotKeys, Owned, Successor};
    let total_bytes = TIGHT_MEMORY.limit_bytes;
    for (medium_key_bytes, expected) in [(total_bytes / 2, 1024), (0, 0)] {
        let mut scheduler = create_loaded_scheduler(&[Owned, HotKeys, Successor]);
        scheduler.entries.get_mut(0).unwrap().active_bytes =
            crate::load::ActiveBytes { total_bytes, medium_key_bytes };
        assert_eq!(count_selected_keys(&mut scheduler, 1..3), [expected; 2]);
    }
}

#[test]
fn table_that_is_handed_back_keeps_all_of_its_hot_keys() {
    use Goal::{Owned, Successor};
    let mut scheduler = create_loaded_scheduler(&[Owned, Owned, Owned, Successor]);
    scheduler.detach_table(2);
    let (table, replicas) = (SlotTable::new(KeyHasher::new(0)), [1, 2, 3].map(NodeId));
    scheduler.retain_table(2, replicas, table, LogPosition::default());
    scheduler.set_goal(2, replicas, Successor);
    assert_eq!(count_selected_keys(&mut scheduler, 2..4), [2048; 2]);
    assert_eq!(scheduler.entries[2].hot_keys.count_loaded_keys(), 2048);
}

#[test]
fn returning_node_trims_its_tables_and_drops_none() {
    use Goal::{HotKeys, Successor};
    let mut scheduler = create_loaded_scheduler(&[HotKeys, HotKeys, Successor, Successor]);
    assert_eq!(count_selected_keys(&mut scheduler, 0..4), [2048; 4]);
    let limit_bytes = TIGHT_MEMORY.limit_bytes;
    let mut memory = MemoryStatus {
        used_bytes: limit_bytes / 100 * 101,
        followed_bytes: limit_bytes / 100 * 101,
        selected_bytes: 4 * MIXED_LIST_BYTES,
        excess_bytes: limit_bytes / 100 * 11,
        ..TIGHT_MEMORY
    };
    let loads = scheduler.start_loads(Time(0), memory);
    let trims = loads.iter().filter(|load| matches!(load.work, Work::Trim(..)));
    assert_eq!(trims.count(), 4);
    (memory.used_bytes, memory.followed_bytes) = (limit_bytes / 100 * 96, limit_bytes / 100 * 96);
    assert_eq!(memory.get_followed_excess(), 0);
}

#[test]
fn successor_drops_grown_keys_instead_of_refusing_writes() {
    for (is_eviction_futile, expected) in [(false, true), (true, false)] {
        let (mut scheduler, replicas) = (create_scheduler(), [1, 2, 3].map(NodeId));
        scheduler.enable_hot_keys();
        scheduler.serves_reads = true;
        let mut table = SlotTable::new(KeyHasher::new(0));
        let element = vec![0; 2_000_000];
        (table.begin(0, &mut Vec::new()).write_list(b"key").unwrap()).push(End::Back, &element);
        scheduler.retain_table(0, replicas, table, LogPosition::default());
        scheduler.set_goal(0, replicas, Goal::Successor);
        let entry = scheduler.entries.get_mut(0).unwrap();
        (entry.listing, entry.needs_trimming) = (Some(Box::default()), false);
        scheduler.active_slots.clear();
        let memory = MemoryStatus {
            limit_bytes: 1_000_000,
            used_bytes: 2_000_000,
            followed_bytes: 2_000_000,
            selected_bytes: 0,
            excess_bytes: 1_100_000,
            is_eviction_futile,
        };
        scheduler.start_loads(Time(0), memory);
        let follower = scheduler.entries[0].get_follower().expect("a read replica has a table");
        assert_eq!(follower.get_memory_bytes() > memory.limit_bytes, expected);
    }
}

#[test]
fn scan_without_room_for_values_waits_while_a_target_loads_hot_keys() {
    for (excess_bytes, has_preloading_target, expected) in
        [(0, true, 1), (1, false, 1), (1, true, 0)]
    {
        let mut scheduler = create_loaded_scheduler(&[Goal::Owned]);
        scheduler.has_preloading_target = has_preloading_target;
        let destinations = vec![scheduler.entries[0].destination.clone()];
        let scan = Load::new(Work::Scan(HashRange::ALL), destinations, Priority::OwnedScan);
        scheduler.push_load(Time(0), scan);
        let loads = scheduler.start_loads(Time(0), MemoryStatus { excess_bytes, ..TIGHT_MEMORY });
        assert_eq!(loads.iter().filter(|load| load.is_paced()).count(), expected);
    }
}

#[test]
fn cold_claim_scans_first_if_that_supplies_its_hot_keys_sooner_and_fits() {
    // In megabytes. The last slot's hot keys have a contiguous copy.
    for (sizes, expected) in
        [([60, 50, 0], 0), ([100, 50, 0], 2), ([60, 50, 990], 2), ([60, 10, 0], 2)]
    {
        let [slot_bytes, memory_bytes, used_bytes] = sizes.map(|size| size * 1_000_000);
        let mut scheduler = create_loaded_scheduler(&[Goal::Owned]);
        set_hot_keys(&mut scheduler, 0, 2000, 2000);
        let entry = scheduler.entries.get_mut(0).unwrap();
        Arc::make_mut(&mut entry.hot_keys.selection.list).memory_bytes = memory_bytes;
        entry.listing.as_mut().unwrap().estimated_bytes = slot_bytes;
        scheduler.loading_slots.insert(0);
        let memory = MemoryStatus { limit_bytes: 1_000_000_000, used_bytes, ..Default::default() };
        scheduler.tick_time = Time(u64::MAX);
        let loads = scheduler.start_loads(Time(0), memory);
        let key_loads = loads.iter().filter(|load| matches!(load.work, Work::HotKeys { .. }));
        assert_eq!(key_loads.count(), expected, "{sizes:?}");
    }
}

#[test]
fn return_waits_for_the_end_of_the_log_at_a_replica_in_another_zone() {
    let mut scheduler = create_loaded_scheduler(&[Goal::Retained]);
    let follower = scheduler.entries[0].get_follower().unwrap().clone();
    follower.mark_log_end();
    scheduler.set_goal(0, [1, 2, 3].map(NodeId), Goal::HotKeys);
    let loads = scheduler.start_loads(Time(0), TIGHT_MEMORY);
    let streams = loads.iter().filter(|load| matches!(load.work, Work::Follow(_)));
    assert_eq!(Vec::from_iter(streams.map(|load| load.replica_offset)), [1]);

    scheduler.entries.get_mut(0).unwrap().listing = Some(Box::default());
    let is_preloaded = |is_full| scheduler.is_preloaded(0, false, is_full);
    assert_eq!([false, true].map(is_preloaded), [false; 2]);
    follower.mark_log_end();
    assert_eq!([false, true].map(is_preloaded), [true; 2]);
}

#[test]
fn successor_leaves_a_replica_that_lacks_what_another_has_listed() {
    for (listed_lsn, expected) in [(0, vec![0]), (5, vec![0, 1])] {
        let mut scheduler = create_loaded_scheduler(&[Goal::Successor]);
        scheduler.entries[0].get_follower().unwrap().mark_log_end();
        let (mut streams, mut offsets) = (Vec::new(), Vec::new());
        for now in [0, 5, 6, 10, 15].map(|seconds| Time(0) + Duration::from_secs(seconds)) {
            for load in scheduler.start_loads(now, TIGHT_MEMORY) {
                if let Work::List { checks_lag, .. } = load.work {
                    assert!(checks_lag);
                    let position = LogPosition { lsn: listed_lsn, ..LogPosition::default() };
                    let report = Report::Listed(Listing { position, ..Listing::default() });
                    let reports = vec![(load.destinations[0].clone(), report)];
                    let (next_loads, sweep_summary) = Default::default();
                    scheduler
                        .handle_outcome(now, Outcome { load, reports, next_loads, sweep_summary });
                } else if let Work::Follow(_) = load.work {
                    offsets.push(load.replica_offset);
                    // The replaced stream ends.
                    streams.drain(..).for_each(|old| scheduler.count_load(&old, -1));
                    streams.push(load);
                }
            }
        }
        assert_eq!(offsets, expected);
    }
}

#[test]
fn successor_checks_an_unchanged_list_again_only_after_a_write() {
    for (lsn, expected) in [(0, false), (1, true)] {
        let mut scheduler = create_loaded_scheduler(&[Goal::Successor]);
        scheduler.entries.get_mut(0).unwrap().hot_keys.is_check_due = false;
        let destination = scheduler.entries[0].destination.clone();
        let work = Work::List { has_hot_keys: true, checks_lag: false };
        scheduler
            .push_load(Time(0), Load::new(work, vec![destination.clone()], Priority::SuccessorKey));
        let load = scheduler.queue.start_loads(Time(0), 0).pop().unwrap();
        let position = LogPosition { lsn, ..LogPosition::default() };
        let reports =
            vec![(destination, Report::Listed(Listing { position, ..Listing::default() }))];
        let (next_loads, sweep_summary) = Default::default();
        scheduler.handle_outcome(Time(0), Outcome { load, reports, next_loads, sweep_summary });
        assert_eq!(scheduler.entries[0].hot_keys.is_check_due, expected, "LSN {lsn}");
    }
}

/// Gives `slot` a followed table with all of its hot keys, and returns a limit of which they take 70%.
pub(crate) fn add_warm_table(scheduler: &mut LoadScheduler, slot: Slot) -> u64 {
    let (goal, replicas) = (scheduler.get_goal(slot).unwrap(), [1, 2, 3].map(NodeId));
    scheduler.retain_table(
        slot,
        replicas,
        SlotTable::new(KeyHasher::new(0)),
        LogPosition::default(),
    );
    scheduler.set_goal(slot, replicas, goal);
    let entry = scheduler.entries.get_mut(slot).unwrap();
    scheduler.hot_keys.set_list(entry, create_mixed_list());
    scheduler.hot_keys.set_missing_prefixes(slot, entry, Vec::new());
    (entry.listing, entry.needs_trimming) = (Some(Box::default()), false);
    MIXED_LIST_BYTES * 100 / 70
}

pub(crate) fn count_held_keys(scheduler: &LoadScheduler, slot: Slot) -> usize {
    let entry = &scheduler.entries[slot];
    entry.get_follower().map_or(0, |_| entry.hot_keys.count_loaded_keys())
}

pub(crate) fn get_replicas(scheduler: &LoadScheduler, slot: Slot) -> ReplicaSet {
    scheduler.entries[slot].replicas
}
