//! Finds the lists of hot keys that a replica may lack although they have not changed.

use std::collections::BTreeMap;

use tercet_cluster::ReplicaSet;
use tercet_log::{NodeId, Slot};

use super::LoadScheduler;

impl LoadScheduler {
    /// Slots with the same replicas share their requests, so an owned slot's must be current.
    pub fn set_replicas(&mut self, slot: Slot, replicas: ReplicaSet) {
        if let Some(entry) = self.entries.get_mut(slot) {
            entry.is_list_published &= entry.replicas == replicas;
            entry.replicas = replicas;
        }
    }

    /// The next sweep publishes the lists of the slots that have a replica with a new boot count.
    pub fn set_boot_counts(&mut self, boot_counts: BTreeMap<NodeId, u64>) {
        let old_counts = std::mem::replace(&mut self.boot_counts, boot_counts);
        if old_counts == self.boot_counts {
            return;
        }
        let has_restarted = |node| old_counts.get(node) != self.boot_counts.get(node);
        let slots = self.owned_slots.iter().copied();
        let slots = slots.filter(|&slot| self.entries[slot].replicas.iter().any(has_restarted));
        for slot in Vec::from_iter(slots) {
            self.entries.get_mut(slot).expect("an owned slot has an entry").is_list_published =
                false;
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_log::Time;
    use tercet_log::message::HotKeyList;

    use super::super::Goal;
    use super::super::tests::create_scheduler;
    use super::*;
    use crate::load::{Load, Outcome, Report, SweepSummary, Work};

    /// Ends a sweep that finds the same lists of slots 0 and 1, and returns its first attempts.
    fn publish_lists(scheduler: &mut LoadScheduler) -> Vec<Load> {
        let create_list = |slot| HotKeyList { slot, hash_prefixes: vec![1], ..Default::default() };
        scheduler.finish_sweep(Time(0), SweepSummary::default(), [0, 1].map(create_list).into());
        scheduler.queue.start_loads(Time(0), 0)
    }

    fn list_slots(loads: &[Load]) -> Vec<Vec<Slot>> {
        let list_load_slots = |load: &Load| match &load.work {
            Work::Publish(lists) => lists.iter().map(|list| list.slot).collect(),
            _ => panic!("expected only publications"),
        };
        loads.iter().map(list_load_slots).collect()
    }

    #[test]
    fn unchanged_list_is_published_again_only_if_a_replica_may_lack_it() {
        let mut scheduler = create_scheduler();
        (0..2).for_each(|slot| scheduler.set_goal(slot, [1, 2, 3].map(NodeId), Goal::Owned));
        assert_eq!(list_slots(&publish_lists(&mut scheduler)), [[0, 1]]);
        assert!(publish_lists(&mut scheduler).is_empty());

        scheduler.set_replicas(1, [1, 2, 4].map(NodeId));
        assert_eq!(list_slots(&publish_lists(&mut scheduler)), [[1]]);

        scheduler.set_boot_counts([(NodeId(3), 2)].into());
        let mut loads = publish_lists(&mut scheduler);
        assert_eq!(list_slots(&loads), [[0]]);

        let load = loads.remove(0);
        let reports = vec![(load.destinations[0].clone(), Report::FailedPublication)];
        let outcome = Outcome { load, reports, next_loads: Vec::new(), sweep_summary: None };
        scheduler.handle_outcome(Time(0), outcome);
        assert_eq!(list_slots(&publish_lists(&mut scheduler)), [[0]]);
    }
}
