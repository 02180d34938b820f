//! The encoding of a [`crate::Item`] in a frame.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, Lsn, Slot};

#[derive(Serialize, Deserialize)]
pub enum Item {
    SnapshotStart {
        slot: Slot,
    },
    Effects {
        slot: Slot,
        effects: Bytes,
    },
    SnapshotEnd {
        slot: Slot,
        lsn: Lsn,
    },
    Record {
        slot: Slot,
        lsn: Lsn,
        timestamp_ms: u64,
        effects: Bytes,
    },
    /// From format 3 on.
    RecordWithEpoch {
        slot: Slot,
        lsn: Lsn,
        epoch: Epoch,
        timestamp_ms: u64,
        effects: Bytes,
    },
}
