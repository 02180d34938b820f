use tercet_data::FINGERPRINT_BITS;
use tercet_log::NodeId;
use tercet_log::message::HotKeyList;

use super::*;

pub(crate) fn create_config() -> SchedulerConfig {
    SchedulerConfig {
        stream_count: 2,
        bytes_per_scan: 1,
        listing_interval: Duration::from_secs(5),
        hot_set_percent: 100,
        followed_bytes: Arc::default(),
        loading_bytes: Arc::default(),
        followed_tables: Arc::default(),
    }
}

pub(super) fn create_scheduler() -> LoadScheduler {
    LoadScheduler::new(create_config())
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
    scheduler.set_successor_ranges(vec![SlotRange::new(1, 1)]);
    for slot in 0..2 {
        let table = SlotTable::new(KeyHasher::new(0));
        scheduler.retain_table(slot, replicas, table, LogPosition::default());
        scheduler.set_goal(slot, replicas, Goal::Successor);
        let hash_prefixes = (0..1024).map(|index| index << (FINGERPRINT_BITS - 10)).collect();
        let list = HotKeyList { hash_prefixes, memory_bytes: 1000, ..HotKeyList::default() };
        let entry = scheduler.entries.get_mut(slot).unwrap();
        scheduler.hot_keys.set_list(entry, Arc::new(list));
        scheduler.hot_keys.set_missing_prefixes(slot, entry, (0..1024).collect());
    }
    scheduler.start_hot_key_loads(Time(0));
    let loads = scheduler.queue.start_loads(Time(0), 0);
    let mut destinations = loads.iter().flat_map(|load| &load.destinations);
    assert!(loads.len() == 2 && destinations.all(|destination| destination.slot == 1));

    let count_selected_keys = |scheduler: &mut LoadScheduler| {
        scheduler.fit_hot_keys(MemoryStatus { limit_bytes: 3000, ..MemoryStatus::default() }, 0);
        [0, 1].map(|slot| scheduler.entries[slot].hot_keys.selection.prefix_count)
    };
    assert_eq!(count_selected_keys(&mut scheduler), [512, 1024]);
    scheduler.set_successor_ranges(vec![SlotRange::new(0, 0)]);
    assert_eq!(count_selected_keys(&mut scheduler), [1024, 512]);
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
