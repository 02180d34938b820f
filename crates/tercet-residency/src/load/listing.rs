//! Asks for the sizes and large keys of slots, from which the other loads are planned.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tercet_log::message::{ReadItem, ReadOperation, ReadTarget};
use tercet_log::{LogPosition, Slot};

use super::{Destination, Host, ItemStream, Report, Run, Work};

#[derive(Default)]
pub(crate) struct Listing {
    /// A committed position.
    pub position: LogPosition,
    /// Includes the large keys.
    pub estimated_bytes: u64,
    pub large_keys: BTreeMap<Bytes, u64>,
}

impl<H: Host> Run<'_, H> {
    pub(super) async fn list_slots(&mut self) {
        let destinations = self.load.destinations.iter().filter(|next| !next.is_cancelled());
        let mut remaining = BTreeMap::from_iter(destinations.map(|next| (next.slot, next.clone())));
        if let Err(error) = self.receive_listings(&mut remaining).await {
            tracing::debug!(%error, "cannot list slots");
        }
        self.retry_work(Work::List, remaining.into_values());
    }

    async fn receive_listings(
        &mut self,
        remaining: &mut BTreeMap<Slot, Arc<Destination>>,
    ) -> io::Result<()> {
        let create_target = |&slot| ReadTarget { slot, owner_epoch: None, min_lsn: 0 };
        let targets = Vec::from_iter(remaining.keys().map(create_target));
        let Some(&ReadTarget { slot, .. }) = targets.first() else { return Ok(()) };
        let operation = ReadOperation::ListLargeKeys {
            targets,
            min_key_bytes: self.host.get_large_key_bytes(),
        };
        let mut stream = self.host.open_stream(self.build_request(slot, operation)).await?;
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
                    let listing = Listing { position, ..std::mem::take(&mut listing) };
                    let destination = remaining.remove(&slot);
                    self.reports.extend(destination.zip(Some(Report::Listed(listing))));
                }
                _ => listing = Listing::default(),
            }
        }
        Ok(())
    }
}
