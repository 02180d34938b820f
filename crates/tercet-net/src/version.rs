//! What this process knows of the cluster version. No message goes to a peer that does not support it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use tercet_wire::ClusterVersion;

use crate::connection::make_invalid_data_error;

/// The cluster versions in which a process can take part.
#[derive(Clone, Copy, Debug)]
pub(crate) struct VersionRange {
    pub min: ClusterVersion,
    pub max: ClusterVersion,
}

impl VersionRange {
    pub fn check_overlap(self, peer: Self) -> io::Result<()> {
        if peer.min > self.max || peer.max < self.min {
            return Err(make_invalid_data_error(format!(
                "the peer needs a cluster version from {} to {}, and this process one from {} to {}",
                peer.min, peer.max, self.min, self.max
            )));
        }
        Ok(())
    }
}

/// 0 until the process has received a topology. Clones share the value.
#[derive(Clone, Default)]
pub(crate) struct KnownVersion(Arc<AtomicU8>);

impl KnownVersion {
    pub fn is_unknown(&self) -> bool {
        self.0.load(Ordering::Relaxed) == 0
    }

    #[inline]
    pub fn get_range(&self) -> VersionRange {
        let min = ClusterVersion(self.0.load(Ordering::Relaxed)).max(ClusterVersion::MIN);
        VersionRange { min, max: ClusterVersion::MAX }
    }

    pub fn raise_to(&self, version: ClusterVersion) {
        self.0.fetch_max(version.0, Ordering::Relaxed);
    }
}
