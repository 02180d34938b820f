//! The lease under which a live import stops expiry, in the replicated map.
//!
//! The importer renews it, and a compute node ends it, each by compare-and-swap. So a renewal proves
//! that it has never ended, whatever any clock says. An ended lease stays in the map, and also releases
//! the clock from a late request to stop it.

use bytes::Bytes;

use crate::Topology;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ImportLease {
    /// The import's value of `import-clock-ms`.
    pub clock_ms: u64,
    /// 0 once it has ended.
    pub duration_seconds: u64,
}

impl ImportLease {
    pub const METADATA_KEY: &str = "cluster/import-lease";

    /// Returns its revision too, which each renewal changes.
    pub fn find(topology: &Topology) -> Option<(u64, Self)> {
        let entry = topology.metadata.get(Self::METADATA_KEY)?;
        let words = entry.value.as_chunks().0.first_chunk()?;
        let [clock_ms, duration_seconds] = words.map(u64::from_le_bytes);
        Some((entry.revision, Self { clock_ms, duration_seconds }))
    }

    /// Two little-endian words. A decoder ignores further bytes.
    pub fn encode(self) -> Bytes {
        [self.clock_ms, self.duration_seconds].map(u64::to_le_bytes).concat().into()
    }

    pub fn has_ended(self) -> bool {
        self.duration_seconds == 0
    }

    pub fn to_ended(self) -> Self {
        Self { duration_seconds: 0, ..self }
    }

    /// Returns a line for the status, unless it has ended.
    pub fn describe_activity(self) -> Option<String> {
        (!self.has_ended()).then(|| {
            format!(
                "An import has stopped expiry, until it ends or has been silent for {} s.",
                self.duration_seconds
            )
        })
    }
}
