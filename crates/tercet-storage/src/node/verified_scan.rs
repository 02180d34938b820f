//! Scans whose keys a peer confirms before they are sent, because checksums cannot show a fault
//! that preceded them.
//!
//! The peer reads the same selection at the same LSN, and sends a digest of each key. If it
//! disagrees, the other peer decides. The keys are sent unconfirmed only if this may be the last
//! copy: one peer lacks the slot's contents and the other gives no digests, or both are down. A slot
//! that was recovered from the disk must then still equal a lagging peer's at that peer's LSN.
//!
//! A comparison of a whole slot confirms its sections, and a compute node's reads of them then need
//! no peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;

use bytes::Bytes;
use tercet_data::effect::{DigestBuilder, compute_name_digest, decode_effects};
use tercet_data::{EffectError, KeyHasher};
use tercet_engine::fs::FileSystem;
use tercet_engine::{Pacer, ScanRequest, Scanner};
use tercet_log::message::{
    KeyDigest, ReadError, ReadItem, ReadOperation, ReadSelection, ReadTarget,
};
use tercet_log::{HashRange, LogPosition, Lsn, NodeId, Slot};

use super::StorageNode;
use super::read::send_snapshot;
use super::response_writer::{ResponseWriter, convert_error};
use super::snapshot_sender::send_item;

/// The most slots in one request to a peer. A flush can outdate the positions of the later ones.
const MAX_BATCH_SLOT_COUNT: usize = 256;
/// The same for single keys, which the peer reads together.
const MAX_BATCH_KEY_COUNT: usize = 1024;
/// How often a slot gets a new position because a replica has flushed past the previous one.
const MAX_ATTEMPT_COUNT: usize = 3;

/// The driver's read connections to peers, for one request.
pub trait PeerReader {
    /// Puts the peer that should be asked first at the start.
    fn sort_peers(&self, peers: &mut [NodeId]);

    /// False for a peer that has recently been silent.
    fn is_available(&self, peer: NodeId) -> bool;

    /// Blocks for as long as a healthy peer may need to persist a committed record.
    fn wait_for_replication(&self);

    /// Replaces the previous request to `peer`.
    fn send_request(&mut self, peer: NodeId, operation: ReadOperation);

    /// Blocks. Returns `None` if `peer` is unavailable, or its answer has ended. A late peer is
    /// left sooner if the caller has an `alternative`.
    fn receive_item(&mut self, peer: NodeId, alternative: Option<NodeId>) -> Option<ReadItem>;

    fn report_difference(&mut self, slot: Slot, peer: NodeId);
}

/// Turns the items of one slot into digests.
struct ItemDigester {
    builder: DigestBuilder,
    hasher: KeyHasher,
    /// With `max_key_bytes`, no key spans two items.
    has_whole_keys: bool,
    /// The hash of a selected key, until its first item. Its reader may use that item's type and
    /// deadline without awaiting the rest.
    unnamed_key_hash: Option<u64>,
}

impl ItemDigester {
    fn new(hasher: KeyHasher, selection: &ReadSelection) -> Self {
        let member_range = match selection.key {
            Some(_) => selection.range.first..=selection.range.last,
            None => 0..=u64::MAX,
        };
        let builder = DigestBuilder::new(member_range);
        let unnamed_key_hash = selection.key.as_ref().map(|key| hasher.hash_key(key));
        Self {
            builder,
            hasher,
            has_whole_keys: selection.max_key_bytes.is_some(),
            unnamed_key_hash,
        }
    }

    /// Returns the digests of the keys that are complete with `item`.
    fn add_item(&mut self, item: &ReadItem) -> Result<Vec<KeyDigest>, ReadError> {
        let mut digests = Vec::new();
        if let ReadItem::Effects { effects, .. } = item {
            if let Some(key_hash) = self.unnamed_key_hash.take() {
                let value = compute_name_digest(effects).map_err(convert_effect_error)?;
                digests.push(KeyDigest { key_hash, value: Some(value) });
            }
            self.builder.add_effects(effects).map_err(convert_effect_error)?;
        }
        if self.has_whole_keys || !matches!(item, ReadItem::Effects { .. }) {
            self.builder.finish_key();
        }
        let finished = self.builder.drain_digests();
        digests
            .extend(finished.map(|(key_hash, value)| KeyDigest { key_hash, value: Some(value) }));
        if let ReadItem::LargeKey { key, .. } = item {
            digests.push(KeyDigest { key_hash: self.hasher.hash_key(key), value: None });
        }
        Ok(digests)
    }
}

fn convert_effect_error(error: EffectError) -> ReadError {
    tracing::error!(%error, "cannot compute a digest");
    ReadError::Unreadable
}

/// Why a peer has not confirmed a digest.
enum PeerFailure {
    NoAnswer,
    Refusal(ReadError),
    Difference,
}

/// Compares local digests with the peers'.
struct Verifier<'a> {
    reader: &'a mut dyn PeerReader,
    /// Of the current target. Those of a request differ only in their range.
    selection: &'a ReadSelection,
    /// The current target and the next ones that need a peer, which have the same peers.
    batch: VecDeque<(Slot, LogPosition, HashRange)>,
    /// By peer, the target of the batch whose digests it sends next.
    requested_slots: BTreeMap<NodeId, (Slot, LogPosition, HashRange)>,
    /// The peers that may yet confirm the current slot. The first one is being compared. Each of two
    /// peers has a second entry, for the case that it is late or behind and the other fails too.
    candidates: Vec<NodeId>,
    peer_digests: std::vec::IntoIter<KeyDigest>,
    confirmed_count: usize,
    has_difference: bool,
    /// A peer lacks the current slot's contents, or both are down.
    may_be_last_copy: bool,
    /// The peers that have answered `Behind` once for the current slot.
    delayed_peers: BTreeSet<NodeId>,
    /// The peers that were still behind at their last entry for some slot.
    lagging_peers: BTreeSet<NodeId>,
    /// One that is behind in the current slot, with its commit LSN.
    lagging_position: Option<(NodeId, Lsn)>,
}

impl<'a> Verifier<'a> {
    fn new(reader: &'a mut dyn PeerReader) -> Self {
        Self {
            reader,
            selection: const { &ReadSelection::ALL },
            batch: VecDeque::new(),
            requested_slots: BTreeMap::new(),
            candidates: Vec::new(),
            peer_digests: Default::default(),
            confirmed_count: 0,
            has_difference: false,
            may_be_last_copy: false,
            delayed_peers: BTreeSet::new(),
            lagging_peers: BTreeSet::new(),
            lagging_position: None,
        }
    }

    fn is_next_in_batch(&self, (target, selection): &(ReadTarget, ReadSelection)) -> bool {
        (self.batch.front())
            .is_some_and(|&(slot, _, range)| (slot, range) == (target.slot, selection.range))
    }

    fn start_slot(&mut self, mut peers: Vec<NodeId>) -> Result<(), ReadError> {
        self.reader.sort_peers(&mut peers);
        peers.sort_by_key(|peer| self.candidates.first() != Some(peer));
        (self.confirmed_count, self.has_difference, self.lagging_position) = (0, false, None);
        (self.candidates, self.may_be_last_copy) = (peers.repeat(peers.len()), peers.is_empty());
        // An isolated node must fail at once, so that its reader turns to the other two.
        self.candidates.retain(|&peer| peers.len() == 1 || self.reader.is_available(peer));
        self.delayed_peers.clear();
        self.select_peer()
    }

    /// Removes the first candidate, and its second entry if `failure` is final.
    fn remove_candidate(&mut self, failure: PeerFailure) {
        let peer = self.candidates.remove(0);
        match failure {
            PeerFailure::NoAnswer => return,
            PeerFailure::Refusal(error) => {
                if let ReadError::Behind { commit_lsn } = error {
                    self.lagging_position = Some((peer, commit_lsn));
                    if self.candidates.contains(&peer) && !self.lagging_peers.contains(&peer) {
                        self.delayed_peers.insert(peer);
                        return;
                    }
                    self.lagging_peers.insert(peer);
                }
                self.may_be_last_copy = true;
                self.candidates.retain(|&other| self.reader.is_available(other));
            }
            PeerFailure::Difference => {
                self.has_difference = true;
                self.reader.report_difference(self.batch[0].0, peer);
            }
        }
        self.candidates.retain(|&other| other != peer);
    }

    /// Only a `ScanRanges` has different ranges, so its gate covers `ReadRangeDigests`.
    fn build_request(&self) -> ReadOperation {
        let ReadSelection { range, max_key_bytes, .. } = *self.selection;
        if self.batch.iter().any(|target| target.2 != range) {
            let positions = self.batch.clone().into();
            return ReadOperation::ReadRangeDigests { positions, max_key_bytes };
        }
        let positions = self.batch.iter().map(|&(slot, position, _)| (slot, position)).collect();
        ReadOperation::ReadDigests { positions, selection: self.selection.clone() }
    }

    /// Drops candidates until one has sent as many digests as are confirmed.
    fn select_peer(&mut self) -> Result<(), ReadError> {
        while let Some(&peer) = self.candidates.first() {
            if self.delayed_peers.remove(&peer) {
                self.reader.wait_for_replication();
            }
            if self.requested_slots.remove(&peer) != Some(self.batch[0]) {
                self.reader.send_request(peer, self.build_request());
            }
            self.peer_digests = Default::default();
            let result = self.receive_digests(peer).and_then(|_| {
                (0..self.confirmed_count).try_for_each(|_| match self.take_digest(peer)? {
                    Some(_) => Ok(()),
                    None => Err(PeerFailure::Difference),
                })
            });
            match result {
                Ok(()) => return Ok(()),
                Err(PeerFailure::Refusal(ReadError::TooOld)) => return Err(ReadError::TooOld),
                Err(failure) => self.remove_candidate(failure),
            }
        }
        if self.may_be_last_copy && !self.has_difference {
            Ok(())
        } else {
            Err(ReadError::Unreadable)
        }
    }

    /// Returns false at the end of the slot.
    fn receive_digests(&mut self, peer: NodeId) -> Result<bool, PeerFailure> {
        let alternative = self.candidates.iter().copied().find(|&other| other != peer);
        let result = match self.reader.receive_item(peer, alternative) {
            Some(ReadItem::Digests(digests)) => {
                self.peer_digests = digests.into_iter();
                return Ok(true);
            }
            Some(ReadItem::SnapshotEnd { .. }) => Ok(false),
            Some(ReadItem::Failed { error, .. }) => Err(PeerFailure::Refusal(error)),
            _ => return Err(PeerFailure::NoAnswer),
        };
        self.requested_slots.extend(self.batch.get(1).map(|&target| (peer, target)));
        result
    }

    fn take_digest(&mut self, peer: NodeId) -> Result<Option<KeyDigest>, PeerFailure> {
        while self.peer_digests.len() == 0 && self.receive_digests(peer)? {}
        Ok(self.peer_digests.next())
    }

    /// `local` is `None` at the end of the slot. Returns whether only the peer has omitted the key
    /// for its size.
    fn confirm_digest(&mut self, local: Option<KeyDigest>) -> Result<bool, ReadError> {
        while let Some(&peer) = self.candidates.first() {
            match (local, self.take_digest(peer)) {
                (None, Ok(None)) => break,
                (Some(local), Ok(Some(remote))) if local.is_compatible(remote) => {
                    self.confirmed_count += 1;
                    return Ok(local.value.is_some() && remote.value.is_none());
                }
                (_, Ok(_)) => self.remove_candidate(PeerFailure::Difference),
                (_, Err(failure)) => self.remove_candidate(failure),
            }
            self.select_peer()?;
        }
        Ok(false)
    }

    /// Returns the items to send in place of `item`.
    fn confirm_item(
        &mut self,
        digester: &mut ItemDigester,
        item: ReadItem,
    ) -> Result<Vec<ReadItem>, ReadError> {
        if self.candidates.is_empty() {
            return Ok(vec![item]);
        }
        let mut omitted_hashes = Vec::new();
        for digest in digester.add_item(&item)? {
            omitted_hashes.extend(self.confirm_digest(Some(digest))?.then_some(digest.key_hash));
        }
        match item {
            ReadItem::Effects { slot, effects } if !omitted_hashes.is_empty() => {
                omit_keys(slot, &effects, &omitted_hashes).map_err(convert_effect_error)
            }
            ReadItem::SnapshotEnd { .. } => self.confirm_digest(None).map(|_| vec![item]),
            _ => Ok(vec![item]),
        }
    }
}

/// Reports the keys with `key_hashes` as large, so that each is read, and confirmed, by itself.
fn omit_keys(
    slot: Slot,
    effects: &Bytes,
    key_hashes: &[u64],
) -> Result<Vec<ReadItem>, EffectError> {
    let decoded = decode_effects(effects).collect::<Result<Vec<_>, _>>()?;
    let (mut items, mut remaining) = (Vec::new(), effects.clone());
    for group in decoded.chunk_by(|left, right| left.key == right.key) {
        let effects = remaining.split_to(group.iter().map(|effect| effect.encoded.len()).sum());
        items.push(if key_hashes.contains(&group[0].key_hash) {
            let key = Bytes::copy_from_slice(group[0].key);
            ReadItem::LargeKey { slot, key, estimated_bytes: effects.len() as u64 }
        } else {
            ReadItem::Effects { slot, effects }
        });
    }
    Ok(items)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose<'a> {
    /// A confirmed slot answers this operation without a peer.
    Load(&'a ReadOperation),
    /// A backup or a new replica outlasts this replica, so its keys are always compared.
    Copy,
    /// The same, as blocks.
    Snapshot,
    /// The keys are discarded, so they are not read without a peer.
    Confirmation,
}

impl<'a> Purpose<'a> {
    pub fn from_operation(operation: &'a ReadOperation) -> Self {
        let has_no_owner = |target: &ReadTarget| target.owner_epoch.is_none();
        match operation {
            // The target of a handoff is no owner either, but compute nodes limit the size of keys.
            ReadOperation::Scan { targets, max_key_bytes: None, .. }
                if targets.iter().any(has_no_owner) =>
            {
                Self::Copy
            }
            ReadOperation::ReadSnapshots { .. } => Self::Snapshot,
            _ => Self::Load(operation),
        }
    }
}

impl<F: FileSystem> StorageNode<F> {
    /// Compares `slots` with a peer, which confirms those that agree.
    pub fn confirm_slots(&self, slots: &[Slot], pacer: Pacer, peers: &mut dyn PeerReader) {
        let create_target =
            |&slot| (ReadTarget { slot, owner_epoch: None, min_lsn: 0 }, ReadSelection::ALL);
        let targets = Vec::from_iter(slots.iter().map(create_target));
        let mut discard = |_| ControlFlow::Continue(());
        let (scanner, writer) =
            (&mut self.engine.create_scanner(pacer), &mut ResponseWriter::new(0, &mut discard));
        scanner.plan_slots(slots.iter().copied());
        self.scan_verified(Purpose::Confirmation, &targets, scanner, peers, writer);
    }

    pub(super) fn scan_verified(
        &self,
        purpose: Purpose<'_>,
        mut targets: &[(ReadTarget, ReadSelection)],
        scanner: &mut Scanner<F>,
        reader: &mut dyn PeerReader,
        writer: &mut ResponseWriter<'_>,
    ) {
        let mut verifier = Verifier::new(reader);
        let mut attempt_count = 0;
        while let Some((target, selection)) = targets.first().filter(|_| !writer.is_cancelled) {
            verifier.selection = selection;
            attempt_count += 1;
            match self.scan_first_target(purpose, targets, scanner, &mut verifier, writer) {
                Err(ReadError::TooOld) if attempt_count < MAX_ATTEMPT_COUNT => {
                    verifier.batch.clear();
                    continue;
                }
                Err(ReadError::TooOld) => writer.add_failure(target.slot, ReadError::Unreadable),
                Err(error) => writer.add_failure(target.slot, error),
                Ok(()) => {}
            }
            if verifier.is_next_in_batch(&targets[0]) {
                verifier.batch.pop_front();
            }
            (targets, attempt_count) = (&targets[1..], 0);
        }
    }

    /// Fails with `TooOld` if nothing was sent, and the slot needs a later position.
    fn scan_first_target(
        &self,
        purpose: Purpose<'_>,
        targets: &[(ReadTarget, ReadSelection)],
        scanner: &mut Scanner<F>,
        verifier: &mut Verifier<'_>,
        writer: &mut ResponseWriter<'_>,
    ) -> Result<(), ReadError> {
        let scan = self.admit_scan(&mut self.lock_replica(), &targets[0].0, verifier.selection)?;
        let is_in_batch = verifier.is_next_in_batch(&targets[0]);
        if !is_in_batch && let Purpose::Load(operation) = purpose {
            let snapshot = scanner.open_snapshot(&scan).map_err(convert_error)?;
            if scanner.is_confirmed(&snapshot, scan.selection) {
                let result = send_snapshot(operation, snapshot, scan, scanner, writer);
                return result.map_err(|error| writer.handle_error(error));
            }
        }
        let needs_peer = |(target, selection): &&(ReadTarget, ReadSelection)| {
            let scan = self.admit_scan(&mut self.lock_replica(), target, selection);
            !matches!(purpose, Purpose::Load(_))
                || !scan.is_ok_and(|scan| scanner.is_confirmation_expected(&scan))
        };
        let later_targets = targets[1..].iter().filter(needs_peer);
        let batch_length = match purpose {
            _ if is_in_batch => 0,
            Purpose::Load(ReadOperation::ScanRanges { .. }) => MAX_BATCH_KEY_COUNT,
            _ => MAX_BATCH_SLOT_COUNT,
        };
        let new_batch = Vec::from_iter(targets[..1].iter().chain(later_targets).take(batch_length));
        let mut replica = self.lock_replica();
        let mut peers = replica.get_peers(scan.slot).to_vec();
        if !is_in_batch {
            let find_position = |(target, selection): &(ReadTarget, ReadSelection)| {
                let lsn = replica.admit_read(target).ok()?;
                let epoch =
                    replica.get_log(target.slot)?.history.find_epoch(lsn).unwrap_or_default();
                (replica.get_peers(target.slot) == peers).then_some((
                    target.slot,
                    LogPosition { epoch, lsn },
                    selection.range,
                ))
            };
            verifier.batch = new_batch.into_iter().map_while(find_position).collect();
            verifier.requested_slots.clear();
        }
        let &(_, LogPosition { lsn, .. }, _) = verifier.batch.front().ok_or(ReadError::TooOld)?;
        // In this way an operator chooses among replicas that differ.
        let is_chosen_copy = self.options.accepts_data_loss && replica.has_down_peer(scan.slot);
        peers.retain(|&peer| !is_chosen_copy && !replica.is_down(peer));
        drop(replica);
        let scan = ScanRequest { commit_lsn: scan.commit_lsn.max(lsn), max_lsn: lsn, ..scan };
        let snapshot = scanner.open_snapshot(&scan).map_err(convert_error)?;
        if snapshot.lsn() != scan.max_lsn {
            return Err(ReadError::TooOld);
        }
        verifier.start_slot(peers)?;
        // A hot copy is not checked when it is written, so it is never sent unconfirmed.
        let is_from_hot_copy = snapshot.is_from_hot_copy();
        if is_from_hot_copy && verifier.candidates.is_empty() {
            scanner.disable_hot_copies();
            return Err(ReadError::TooOld);
        }
        if verifier.candidates.is_empty() && self.engine.is_slot_pending(scan.slot) {
            self.compare_with_lagging_peer(scan, scanner, verifier)?;
        }
        if purpose == Purpose::Confirmation && verifier.candidates.is_empty() {
            return Err(ReadError::Unreadable);
        }
        let mut digester = ItemDigester::new(self.hasher, verifier.selection);
        let state = snapshot.get_compared_state();
        let mut confirm_item = |item| {
            let is_end = matches!(item, ReadItem::SnapshotEnd { .. });
            let items = verifier.confirm_item(&mut digester, item);
            let items = items.map_err(|_| ReadError::Unreadable)?;
            let is_compared = !verifier.candidates.is_empty();
            if is_from_hot_copy && !is_compared {
                return Err(ReadError::Unreadable);
            }
            if is_end && is_compared && *verifier.selection == ReadSelection::ALL {
                self.engine.confirm_slot(&state);
            }
            Ok((items, is_compared))
        };
        let mut encoder = self.engine.create_block_encoder(scan.slot);
        let mut result = Ok(ControlFlow::Continue(()));
        let scan_result = scanner.scan_snapshot(snapshot, scan, &mut |item| {
            result = if purpose == Purpose::Snapshot {
                send_item(&mut encoder, item, |item| Ok(confirm_item(item)?.1), writer)
            } else {
                let items = confirm_item(item).map(|(items, _)| items.into_iter());
                items.map(|mut items| items.try_for_each(|item| writer.add_item(item)))
            };
            result.unwrap_or(ControlFlow::Break(()))
        });
        scan_result.map_err(|error| writer.handle_error(error)).and(result).map(drop)
    }

    /// Fails if the selection differs from a lagging peer's at that peer's LSN. Nothing is compared if
    /// this replica has flushed later records of the slot.
    fn compare_with_lagging_peer(
        &self,
        scan: ScanRequest<'_>,
        scanner: &mut Scanner<F>,
        outer: &mut Verifier<'_>,
    ) -> Result<(), ReadError> {
        let Some((peer, lsn)) = outer.lagging_position else { return Ok(()) };
        let scan = ScanRequest { max_lsn: lsn, ..scan };
        let snapshot = scanner.open_snapshot(&scan).map_err(convert_error)?;
        let epoch =
            self.lock_replica().get_log(scan.slot).and_then(|log| log.history.find_epoch(lsn));
        let Some(epoch) = epoch.filter(|_| snapshot.lsn() == lsn) else { return Ok(()) };
        // The request below replaces that of the batch.
        outer.requested_slots.remove(&peer);
        let mut verifier = Verifier { selection: outer.selection, ..Verifier::new(outer.reader) };
        verifier.batch.push_back((scan.slot, LogPosition { epoch, lsn }, outer.selection.range));
        if verifier.start_slot(vec![peer]).is_ok() {
            let mut digester = ItemDigester::new(self.hasher, verifier.selection);
            let result = scanner.scan_snapshot(snapshot, scan, &mut |item| match verifier
                .confirm_item(&mut digester, item)
            {
                Ok(_) if !verifier.candidates.is_empty() => ControlFlow::Continue(()),
                _ => ControlFlow::Break(()),
            });
            result.map_err(convert_error)?;
        }
        if verifier.has_difference { Err(ReadError::Unreadable) } else { Ok(()) }
    }

    /// Answers `ReadDigests` for one slot, also if it is disputed.
    pub(super) fn send_digests(
        &self,
        (slot, position): (Slot, LogPosition),
        selection: &ReadSelection,
        scanner: &mut Scanner<F>,
        writer: &mut ResponseWriter<'_>,
    ) -> Result<(), ReadError> {
        self.lock_replica().admit_position(slot, position)?;
        let scan =
            ScanRequest { max_lsn: position.lsn, ..self.build_scan(slot, position.lsn, selection) };
        let snapshot = scanner.open_snapshot(&scan).map_err(convert_error)?;
        if snapshot.lsn() != position.lsn {
            return Err(ReadError::TooOld);
        }
        _ = writer.add_item(ReadItem::Digests(Vec::new()));
        if let Some(items) = snapshot.find_stored_digests() {
            _ = items.into_iter().try_for_each(|item| writer.add_item(item));
            return Ok(());
        }
        writer.send_response(false);
        // The next key's first response carries this one's digest.
        let is_one_key = snapshot.is_from_hot_copy();
        let (mut digester, mut result) = (ItemDigester::new(self.hasher, selection), Ok(()));
        let scan_result = scanner.scan_snapshot(snapshot, scan, &mut |item| {
            match digester.add_item(&item) {
                Ok(digests) if digests.is_empty() => {}
                Ok(digests) => {
                    writer.add_item(ReadItem::Digests(digests))?;
                    if !is_one_key {
                        writer.send_response(false);
                    }
                }
                Err(error) => {
                    result = Err(error);
                    return ControlFlow::Break(());
                }
            }
            match item {
                ReadItem::SnapshotEnd { .. } => writer.add_item(item),
                _ => ControlFlow::Continue(()),
            }
        });
        scan_result.map_err(|error| writer.handle_error(error)).and(result)
    }
}
