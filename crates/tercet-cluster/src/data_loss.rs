//! The replicated map's record of an accepted data loss, after which slots can reuse their LSNs.

use bytes::Bytes;
use tercet_log::Epoch;

use crate::Topology;

pub const DATA_LOSS_KEY: &str = "cluster/data-loss-epoch";

impl Topology {
    /// No committed record of a later epoch has been lost.
    pub fn find_data_loss_epoch(&self) -> Option<Epoch> {
        let value = &self.metadata.get(DATA_LOSS_KEY)?.value;
        Some(Epoch(str::from_utf8(value).ok()?.parse().ok()?))
    }

    /// The value of [`DATA_LOSS_KEY`] for a loss of any record so far.
    pub fn encode_data_loss_epoch(&self) -> Bytes {
        let epochs =
            self.slots.ranges().iter().map(|(_, placement)| placement.assigned_owner.epoch);
        let last_epoch = epochs.max().unwrap_or_default();
        last_epoch.0.saturating_add(self.get_reserved_epoch_count()).to_string().into()
    }
}
