//! Reads the name of a large key, or one member range of it, without building the whole value.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tercet_data::effect::decode_effects;
use tercet_data::{FetchTicket, KeyBuilder, LoadedKey, SlotTable, ValueType, hash_member};
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{HashRange, Slot};
use tercet_residency::Host;

use super::ResidencyManager;
use super::range_reader::make_stream_error;
use super::reader::ReadStream;

/// The most large hashes that are read at once for their names.
pub(super) const MAX_HASH_READ_COUNT: usize = 2;
/// Selects only the key-level effects of almost any collection.
const FIRST_HASH: HashRange = HashRange { first: 0, last: 0 };

/// Yields `None` if the read has failed.
type FragmentRead = Shared<BoxFuture<'static, Option<Arc<LoadedKey>>>>;
/// The running reads, by ticket and member.
pub(super) type FragmentReads = Vec<((FetchTicket, Bytes), FragmentRead)>;

pub(super) fn get_member_range(ticket: &FetchTicket, member: &[u8]) -> HashRange {
    let hash = hash_member(ticket.key_hash(), member);
    HashRange { first: hash, last: hash }
}

/// Returns `None` at the end of the key.
async fn receive_effects(stream: &mut ReadStream) -> io::Result<Option<Bytes>> {
    match stream.receive_item().await? {
        Some(ReadItem::Effects { effects, .. }) => Ok(Some(effects)),
        Some(ReadItem::SnapshotEnd { .. }) => Ok(None),
        item => Err(make_stream_error(item)),
    }
}

impl ResidencyManager {
    /// Reads the type and deadline of a key that a scan omitted for its size. A hash with field
    /// deadlines is returned whole, because they decide whether it exists.
    pub(crate) async fn read_large_name(
        self: &Arc<Self>,
        target: ReadTarget,
        key: &[u8],
    ) -> io::Result<LoadedKey> {
        let key = Bytes::copy_from_slice(key);
        let mut name = self.read_fragment(target, key.clone(), FIRST_HASH).await?;
        if name.value_type() == Some(ValueType::Hash)
            && self.find_field_deadline(target, key.clone()).await?
        {
            name = self.read_whole_hash(target, &key).await?;
        }
        name.evict_value();
        Ok(name)
    }

    pub(super) async fn read_whole_hash(
        self: &Arc<Self>,
        target: ReadTarget,
        key: &[u8],
    ) -> io::Result<LoadedKey> {
        let _permit = self.hash_read_permits.acquire().await;
        self.read_fragment(target, Bytes::copy_from_slice(key), HashRange::ALL).await
    }

    /// Returns the effects that create a small `key`.
    pub(crate) async fn read_key_effects(
        self: &Arc<Self>,
        target: ReadTarget,
        key: Bytes,
    ) -> io::Result<Vec<u8>> {
        let member_range = HashRange::ALL;
        let operation = ReadOperation::Fetch { target, key, member_range, max_key_bytes: None };
        self.read_with_retries(
            (target.slot, ReadClass::Demand),
            operation,
            |mut stream| async move {
                let mut all_effects = Vec::new();
                while let Some(effects) = receive_effects(&mut stream).await? {
                    all_effects.extend_from_slice(&effects);
                }
                Ok(all_effects)
            },
        )
        .await
    }

    /// Whether any field of a hash has a deadline.
    pub(super) async fn find_field_deadline(
        self: &Arc<Self>,
        target: ReadTarget,
        key: Bytes,
    ) -> io::Result<bool> {
        let _permit = self.hash_read_permits.acquire().await;
        let member_range = HashRange::ALL;
        let operation = ReadOperation::Fetch { target, key, member_range, max_key_bytes: None };
        self.read_with_retries(
            (target.slot, ReadClass::Demand),
            operation,
            |mut stream| async move {
                while let Some(effects) = receive_effects(&mut stream).await? {
                    for effect in decode_effects(&effects) {
                        if effect.map_err(io::Error::other)?.sets_field_deadline() {
                            return Ok(true);
                        }
                    }
                }
                Ok(false)
            },
        )
        .await
    }

    /// Reads `member_range` of a key, or only the name of a string, list or stream.
    async fn read_fragment(
        self: &Arc<Self>,
        target: ReadTarget,
        key: Bytes,
        member_range: HashRange,
    ) -> io::Result<LoadedKey> {
        let operation = ReadOperation::Fetch { target, key, member_range, max_key_bytes: None };
        self.read_with_retries(
            (target.slot, ReadClass::Demand),
            operation,
            move |mut stream| async move {
                let mut builder = KeyBuilder::new(member_range.first..=member_range.last);
                while let Some(effects) = receive_effects(&mut stream).await? {
                    if let Some(name) =
                        LoadedKey::decode_name(&effects).map_err(io::Error::other)?
                    {
                        return Ok(name);
                    }
                    builder.push_effects(&effects).map_err(io::Error::other)?;
                }
                Ok(builder.finish())
            },
        )
        .await
    }

    /// Reads the members with the lowest hashes, however long they are. Returns the last hash of
    /// the range that is complete.
    pub(super) async fn read_first_members(
        self: &Arc<Self>,
        target: ReadTarget,
        key: Bytes,
    ) -> io::Result<(u64, LoadedKey)> {
        let (member_range, max_key_bytes) = (HashRange::ALL, None);
        let operation =
            ReadOperation::Fetch { target, key: key.clone(), member_range, max_key_bytes };
        let find_last_hash = self.read_with_retries(
            (target.slot, ReadClass::Demand),
            operation,
            |mut stream| async move {
                let mut hashes = Vec::new();
                while let Some(effects) = receive_effects(&mut stream).await? {
                    hashes.extend(
                        decode_effects(&effects).filter_map(|next| next.ok()?.member_hash()),
                    );
                    // One of the members may be the one that a command removes.
                    if let [_, .., last_hash] = hashes[..] {
                        return Ok(last_hash);
                    }
                }
                Ok(u64::MAX)
            },
        );
        let last = find_last_hash.await?;
        // Storage confirms members only at the end of the requested range.
        Ok((last, self.read_fragment(target, key, HashRange { first: 0, last }).await?))
    }

    /// Starts or joins a read of `member`, which may have any size, as may a key without members.
    /// The result is installed even if no command waits for it any longer. `estimated_bytes` is the
    /// size of the key, if its load may not have started.
    pub(super) fn join_fragment_read(
        self: &Arc<Self>,
        slot: Slot,
        ticket: &FetchTicket,
        member: &Bytes,
        estimated_bytes: Option<u64>,
    ) -> FragmentRead {
        let (mut reads, id) = (self.fragment_reads.lock(), (ticket.clone(), member.clone()));
        if let Some((_, read)) = reads.iter().find(|(other_id, _)| *other_id == id) {
            return read.clone();
        }
        let (manager, key) = (self.clone(), Bytes::copy_from_slice(ticket.key()));
        let member_range = get_member_range(ticket, member);
        let read = async move {
            let target = manager.get_read_target(slot)?;
            manager.read_fragment(target, key, member_range).await.ok().map(Arc::new)
        };
        let read = read.boxed().shared();
        reads.push((id.clone(), read.clone()));
        let (manager, result) = (self.clone(), read.clone());
        self.loader_runtime.spawn(async move {
            if let Some(fragment) = result.await {
                if let (Some(ValueType::Hash), Some(bytes)) =
                    (fragment.value_type(), estimated_bytes)
                {
                    manager.load_hash_for_expiry(slot, id.0.key(), bytes);
                }
                let install = |table: &mut SlotTable| table.install_member(&id.0, &id.1, &fragment);
                manager.slots.with_table(slot, install).await;
            }
            manager.fragment_reads.lock().retain(|(other_id, _)| *other_id != id);
        });
        read
    }
}
