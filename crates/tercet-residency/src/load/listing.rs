//! Asks for the sizes, large keys and hot keys of slots, from which the other loads are planned.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tercet_log::message::{HotKeyList, ReadItem, ReadOperation, ReadTarget};
use tercet_log::{LogPosition, Slot};

use super::{Destination, Host, ItemStream, Report, Run, Work};

#[derive(Default)]
pub(crate) struct Listing {
    /// A committed position.
    pub position: LogPosition,
    /// Includes the large keys.
    pub estimated_bytes: u64,
    pub large_keys: BTreeMap<Bytes, u64>,
    /// `None` if the replica has no list.
    pub hot_keys: Option<HotKeyList>,
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn list_slots(&mut self, has_hot_keys: bool, checks_lag: bool) {
        let destinations = self.load.destinations.iter().filter(|next| !next.is_cancelled());
        let mut remaining = BTreeMap::from_iter(destinations.map(|next| (next.slot, next.clone())));
        if let Err(error) = self.receive_listings(&mut remaining, has_hot_keys, checks_lag).await {
            tracing::debug!(%error, "cannot list slots");
        }
        self.retry_work(Work::List { has_hot_keys, checks_lag }, remaining.into_values());
    }

    async fn receive_listings(
        &mut self,
        remaining: &mut BTreeMap<Slot, Arc<Destination>>,
        has_hot_keys: bool,
        checks_lag: bool,
    ) -> io::Result<()> {
        let create_target = |&slot| ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let targets = Vec::from_iter(remaining.keys().map(create_target));
        let Some(&ReadTarget { slot, .. }) = targets.first() else { return Ok(()) };
        let mut hot_key_lists = BTreeMap::new();
        if has_hot_keys {
            let operation = ReadOperation::ListHotKeys {
                slots: remaining.keys().copied().collect(),
                includes_sizes: true,
            };
            let mut stream = self.host.open_stream(self.build_request(slot, operation)).await?;
            loop {
                let list = match stream.next_item(self.load.priority).await? {
                    Some(ReadItem::HotKeys(list)) => list,
                    Some(ReadItem::SizedHotKeys(list, size_classes)) => {
                        HotKeyList { size_classes, ..list }
                    }
                    _ => break,
                };
                hot_key_lists.insert(list.slot, list);
            }
        }
        let operation = ReadOperation::ListLargeKeys {
            targets,
            min_key_bytes: self.host.get_large_key_bytes(),
        };
        let mut request = self.build_request(slot, operation);
        request.replica_offset += usize::from(checks_lag);
        let mut stream = self.host.open_stream(request).await?;
        let mut listing = Listing::default();
        while let Some(item) = stream.next_item(self.load.priority).await? {
            match item {
                ReadItem::LargeKey { key, estimated_bytes, .. } => {
                    listing.large_keys.insert(key, estimated_bytes);
                }
                ReadItem::SlotSize { estimated_bytes, .. } => {
                    listing.estimated_bytes = estimated_bytes;
                }
                ReadItem::SnapshotEnd { slot, lsn, history } => {
                    let position = LogPosition { epoch: history.last_epoch(), lsn };
                    let hot_keys = hot_key_lists.remove(&slot);
                    let listing = Listing { position, hot_keys, ..std::mem::take(&mut listing) };
                    let destination = remaining.remove(&slot);
                    self.reports.extend(destination.zip(Some(Report::Listed(listing))));
                }
                _ => listing = Listing::default(),
            }
        }
        Ok(())
    }
}
