//! The [writes in doubt](tercet_pipeline::SlotDoubts) of this node's slots, which the replicas keep for the next owner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tercet_cluster::{Owner, Topology};
use tercet_log::message::{FencedRequests, RequestDigest};
use tercet_log::writer::Claim;
use tercet_log::{Epoch, Incarnation, NodeId, SLOT_COUNT, Slot, Time};
use tercet_pipeline::{ClaimedRequests, SlotDoubts};

use super::Ownership;
use super::recoveries::Recoveries;
use crate::replication::{Replicator, read_time};

pub(crate) struct Doubts {
    slots: Box<[Mutex<SlotDoubts>]>,
    /// False only if the slot has none. A write reads nothing else, and this seldom changes.
    has_doubts: Box<[AtomicBool]>,
    replicator: Arc<Replicator>,
}

impl Doubts {
    pub fn new(replicator: Arc<Replicator>) -> Self {
        let slots = (0..SLOT_COUNT).map(|_| Mutex::default()).collect();
        Self {
            slots,
            has_doubts: (0..SLOT_COUNT).map(|_| AtomicBool::default()).collect(),
            replicator,
        }
    }

    #[inline]
    pub fn has_doubts(&self, slot: Slot) -> bool {
        self.has_doubts[usize::from(slot)].load(Relaxed)
    }

    fn update_slot<T>(&self, slot: Slot, update: impl FnOnce(&mut SlotDoubts) -> T) -> T {
        let mut doubts = self.slots[usize::from(slot)].lock();
        let result = update(&mut doubts);
        self.has_doubts[usize::from(slot)].store(!doubts.is_empty(), Relaxed);
        result
    }

    #[inline]
    pub fn refuses_write(
        &self,
        request: RequestDigest,
        is_transaction: bool,
        arrival: Time,
    ) -> bool {
        self.has_doubts(request.slot)
            && self.slots[usize::from(request.slot)].lock().refuses_write(
                request,
                is_transaction,
                arrival,
            )
    }

    pub fn contains(&self, request: RequestDigest, arrival: Time) -> bool {
        self.has_doubts(request.slot)
            && self.slots[usize::from(request.slot)].lock().contains(request, arrival)
    }

    pub fn record_refusal(&self, request: RequestDigest) {
        let stored =
            self.update_slot(request.slot, |doubts| doubts.record_refusal(request, read_time()));
        self.replicator.store_doubts(stored.as_slice());
    }

    pub fn add_writes(&self, requests: &[RequestDigest]) {
        let now = read_time();
        let add_write = |&request: &RequestDigest| {
            self.update_slot(request.slot, |doubts| doubts.add_write(request, now))
        };
        if !requests.is_empty() {
            self.replicator.store_doubts(&Vec::from_iter(requests.iter().map(add_write)));
        }
    }

    pub fn remove_expired(&self, min_arrival: Time) {
        for slot in (0..SLOT_COUNT as Slot).filter(|&slot| self.has_doubts(slot)) {
            self.update_slot(slot, |doubts| doubts.remove_expired(min_arrival));
        }
    }
}

struct PendingClaim {
    epoch: Epoch,
    /// The other process that has served the slot last, if any.
    source: Option<Owner>,
    is_released: bool,
    requests: ClaimedRequests,
}

/// Collects the replicas' answers for each claimed slot.
pub(super) struct DoubtCollector {
    doubts: Arc<Doubts>,
    recoveries: Arc<Recoveries>,
    incarnation: Incarnation,
    claims: BTreeMap<Slot, PendingClaim>,
}

impl DoubtCollector {
    pub fn new(shared: &Ownership) -> Self {
        let (doubts, recoveries) = (shared.doubts.clone(), shared.recoveries.clone());
        Self { doubts, recoveries, incarnation: shared.incarnation, claims: BTreeMap::new() }
    }

    pub fn handle_claim(&mut self, claim: &Claim, topology: &Topology) {
        for slot in claim.slots.iter() {
            let source = topology.slots.get(slot).and_then(|placement| placement.advertised_owner);
            let pending = PendingClaim {
                epoch: claim.epoch,
                source: source.filter(|owner| owner.incarnation != self.incarnation),
                is_released: claim.released_epoch.is_some(),
                requests: ClaimedRequests::default(),
            };
            self.claims.insert(slot, pending);
        }
    }

    pub fn handle_answer(&mut self, replica: NodeId, mut answer: FencedRequests) {
        fn select_slot<T>(items: &[T], slot: Slot, get_slot: fn(&T) -> Slot) -> &[T] {
            let items = &items[items.partition_point(|item| get_slot(item) < slot)..];
            &items[..items.partition_point(|item| get_slot(item) == slot)]
        }
        answer.requests.sort_unstable();
        answer.doubts.sort_unstable_by_key(|doubt| doubt.request.slot);
        for &(range, epoch) in &answer.slots {
            for (&slot, claim) in self
                .claims
                .range_mut(range.first..=range.last)
                .filter(|entry| entry.1.epoch == epoch)
            {
                let requests = select_slot(&answer.requests, slot, |request| request.slot);
                let doubts = select_slot(&answer.doubts, slot, |doubt| doubt.request.slot);
                let is_complete = claim
                    .source
                    .is_some_and(|owner| answer.complete_owners.contains(&owner.incarnation));
                claim.requests.add_answer(replica, requests, doubts, is_complete);
            }
        }
    }

    /// Call before `slot` is served. The former owner's last writes are in doubt if it has not released the
    /// slot, or else once it fails.
    pub fn finish_claim(&mut self, slot: Slot) {
        let (Some(claim), now) = (self.claims.remove(&slot), read_time()) else { return };
        let stored_doubts = self.doubts.update_slot(slot, |doubts| {
            if let Some(source) = claim.source {
                self.recoveries.recent_writes.handle_move(slot);
                *doubts = SlotDoubts::default();
                let requests = claim.requests.finish_claim(slot, doubts, now);
                match claim.is_released {
                    true => self.recoveries.notices.record_requests(source.node, requests),
                    false => {
                        requests.into_iter().for_each(|request| _ = doubts.add_write(request, now))
                    }
                }
            }
            Vec::from_iter(doubts.list_doubts(now))
        });
        // The slot may have a new replica.
        if !stored_doubts.is_empty() {
            self.doubts.replicator.store_doubts(&stored_doubts);
        }
    }
}
