//! Scans whose keys a peer confirms before they are sent, because checksums cannot show a fault
//! that preceded them.
//!
//! The peer reads the same selection at the same LSN, and sends a digest of each key. If it
//! disagrees, the other peer decides. The keys are sent unconfirmed if no peer can answer, or if
//! one is down, since the remaining two then need their capacity.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use bytes::Bytes;
use tercet_data::effect::{DigestBuilder, DigestScope, decode_effects};
use tercet_data::{EffectError, KeyHasher};
use tercet_engine::fs::FileSystem;
use tercet_engine::{ScanRequest, Scanner};
use tercet_log::message::{
    KeyDigest, ReadError, ReadItem, ReadOperation, ReadSelection, ReadTarget,
};
use tercet_log::{LogPosition, NodeId, Slot};

use super::StorageNode;
use super::response_writer::{ResponseWriter, convert_error};

/// The most slots in one request to a peer. A flush can outdate the positions of the later ones.
const MAX_BATCH_SLOT_COUNT: usize = 256;
/// How often a slot gets a new position because a replica has flushed past the previous one.
const MAX_ATTEMPT_COUNT: usize = 3;

/// The driver's read connections to peers, for one request.
pub trait PeerReader {
    /// Puts the peer that should be asked first at the start.
    fn sort_peers(&self, peers: &mut [NodeId]);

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
}

impl ItemDigester {
    fn new(hasher: KeyHasher, selection: &ReadSelection) -> Self {
        let member_range = match selection.key {
            Some(_) => selection.range.first..=selection.range.last,
            None => 0..=u64::MAX,
        };
        let builder = DigestBuilder::new(DigestScope::Complete, member_range);
        Self { builder, hasher, has_whole_keys: selection.max_key_bytes.is_some() }
    }

    /// Returns the digests of the keys that are complete with `item`.
    fn add_item(&mut self, item: &ReadItem) -> Result<Vec<KeyDigest>, ReadError> {
        if let ReadItem::Effects { effects, .. } = item {
            self.builder.add_effects(effects).map_err(convert_effect_error)?;
        }
        if self.has_whole_keys || !matches!(item, ReadItem::Effects { .. }) {
            self.builder.finish_key();
        }
        let digests = self.builder.drain_digests();
        let mut digests = Vec::from_iter(
            digests.map(|(key_hash, value)| KeyDigest { key_hash, value: Some(value) }),
        );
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

/// Compares local digests with the peers'.
struct Verifier<'a> {
    reader: &'a mut dyn PeerReader,
    selection: &'a ReadSelection,
    /// The current slot and the next ones, which have the same peers.
    batch: VecDeque<(Slot, LogPosition)>,
    /// By peer, the slot of the batch whose digests it sends next.
    requested_slots: BTreeMap<NodeId, Slot>,
    /// The peers that may yet confirm the current slot. The first one is being compared.
    candidates: Vec<NodeId>,
    peer_digests: std::vec::IntoIter<KeyDigest>,
    confirmed_count: usize,
    has_difference: bool,
}

impl Verifier<'_> {
    fn start_slot(&mut self, mut peers: Vec<NodeId>) -> Result<(), ReadError> {
        self.reader.sort_peers(&mut peers);
        peers.sort_by_key(|peer| self.candidates.first() != Some(peer));
        (self.candidates, self.confirmed_count, self.has_difference) = (peers, 0, false);
        self.select_peer()
    }

    /// Drops candidates until one has sent as many digests as are confirmed.
    fn select_peer(&mut self) -> Result<(), ReadError> {
        let slot = self.batch[0].0;
        while let Some(&peer) = self.candidates.first() {
            if self.requested_slots.remove(&peer) != Some(slot) {
                let (positions, selection) = (self.batch.clone().into(), self.selection.clone());
                self.reader.send_request(peer, ReadOperation::ReadDigests { positions, selection });
            }
            self.peer_digests = Default::default();
            let result = self.receive_digests(peer).and_then(|_| {
                (0..self.confirmed_count).try_for_each(|_| match self.take_digest(peer)? {
                    Some(_) => Ok(()),
                    None => Err(ReadError::Unreadable),
                })
            });
            if matches!(result, Ok(()) | Err(ReadError::TooOld)) {
                return result;
            }
            self.candidates.remove(0);
        }
        if self.has_difference { Err(ReadError::Unreadable) } else { Ok(()) }
    }

    /// Returns false at the end of the slot.
    fn receive_digests(&mut self, peer: NodeId) -> Result<bool, ReadError> {
        let result = match self.reader.receive_item(peer, self.candidates.get(1).copied()) {
            Some(ReadItem::Digests(digests)) => {
                self.peer_digests = digests.into_iter();
                return Ok(true);
            }
            Some(ReadItem::SnapshotEnd { .. }) => Ok(false),
            Some(ReadItem::Failed { error, .. }) => Err(error),
            _ => return Err(ReadError::Unreadable),
        };
        self.requested_slots.extend(self.batch.get(1).map(|&(slot, _)| (peer, slot)));
        result
    }

    fn take_digest(&mut self, peer: NodeId) -> Result<Option<KeyDigest>, ReadError> {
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
                (_, Ok(_)) => {
                    self.has_difference = true;
                    self.reader.report_difference(self.batch[0].0, peer);
                }
                (_, Err(_)) => {}
            }
            self.candidates.remove(0);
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

impl<F: FileSystem> StorageNode<F> {
    pub(super) fn scan_verified(
        &self,
        mut targets: &[ReadTarget],
        selection: &ReadSelection,
        scanner: &mut Scanner<F>,
        reader: &mut dyn PeerReader,
        writer: &mut ResponseWriter<'_>,
    ) {
        let (batch, requested_slots, candidates, peer_digests) = Default::default();
        let mut verifier = Verifier {
            reader,
            selection,
            batch,
            requested_slots,
            candidates,
            peer_digests,
            confirmed_count: 0,
            has_difference: false,
        };
        let mut attempt_count = 0;
        while let Some(target) = targets.first().filter(|_| !writer.is_cancelled) {
            attempt_count += 1;
            match self.scan_first_target(targets, scanner, &mut verifier, writer) {
                Err(ReadError::TooOld) if attempt_count < MAX_ATTEMPT_COUNT => {
                    verifier.batch.clear();
                    continue;
                }
                Err(ReadError::TooOld) => writer.add_failure(target.slot, ReadError::Unreadable),
                Err(error) => writer.add_failure(target.slot, error),
                Ok(()) => {}
            }
            verifier.batch.pop_front();
            (targets, attempt_count) = (&targets[1..], 0);
        }
    }

    /// Fails with `TooOld` if nothing was sent, and the slot needs a later position.
    fn scan_first_target(
        &self,
        targets: &[ReadTarget],
        scanner: &mut Scanner<F>,
        verifier: &mut Verifier<'_>,
        writer: &mut ResponseWriter<'_>,
    ) -> Result<(), ReadError> {
        let mut replica = self.lock_replica();
        let scan = self.admit_scan(&mut replica, &targets[0], verifier.selection)?;
        let peers = replica.get_peers(scan.slot).to_vec();
        if verifier.batch.is_empty() {
            let find_position = |target: &ReadTarget| {
                let lsn = replica.admit_read(target).ok()?;
                let epoch =
                    replica.get_log(target.slot)?.history.find_epoch(lsn).unwrap_or_default();
                (replica.get_peers(target.slot) == peers)
                    .then_some((target.slot, LogPosition { epoch, lsn }))
            };
            verifier
                .batch
                .extend(targets.iter().take(MAX_BATCH_SLOT_COUNT).map_while(find_position));
            verifier.requested_slots.clear();
        }
        let peers = if replica.has_down_peer(scan.slot) { Vec::new() } else { peers };
        drop(replica);
        let scan = ScanRequest { max_lsn: verifier.batch[0].1.lsn, ..scan };
        let snapshot = scanner.open_snapshot(&scan).map_err(convert_error)?;
        if snapshot.lsn() != scan.max_lsn {
            return Err(ReadError::TooOld);
        }
        verifier.start_slot(peers)?;
        let (mut digester, mut result) =
            (ItemDigester::new(self.hasher, verifier.selection), Ok(()));
        let scan_result = scanner.scan_snapshot(snapshot, scan, &mut |item| match verifier
            .confirm_item(&mut digester, item)
        {
            Ok(items) => items.into_iter().try_for_each(|item| writer.add_item(item)),
            Err(_) => {
                result = Err(ReadError::Unreadable);
                ControlFlow::Break(())
            }
        });
        scan_result.map_err(|error| writer.handle_error(error)).and(result)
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
        writer.send_response(false);
        let (mut digester, mut result) = (ItemDigester::new(self.hasher, selection), Ok(()));
        let scan_result = scanner.scan_snapshot(snapshot, scan, &mut |item| {
            match digester.add_item(&item) {
                Ok(digests) if digests.is_empty() => {}
                Ok(digests) => {
                    writer.add_item(ReadItem::Digests(digests))?;
                    writer.send_response(false);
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
