//! The cluster version, which selects the messages and file formats that processes may write.

use std::fmt;

use serde::{Deserialize, Serialize};

/// `tercet finalize-upgrade` raises the version of a cluster, and it never decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// The version of a cluster that has stored none. Lower numbers are protocols of release 0.1.0.
    pub const FIRST: Self = Self(4);
    /// The lowest version that this build can write: `MAX` of the previous release.
    pub const MIN: Self = Self(6);
    /// The highest version that this build can read and write.
    pub const MAX: Self = Self(7);

    /// Fails if this build cannot run in a cluster of this version.
    pub fn check_support(self) -> Result<(), VersionError> {
        match self {
            _ if self > Self::MAX => Err(VersionError::TooHigh(self)),
            _ if self < Self::MIN => Err(VersionError::TooLow(self)),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(
        "the cluster version is {0}, but this binary supports at most version {max}: \
         the upgrade was finalized, so install the newer release",
        max = ClusterVersion::MAX
    )]
    TooHigh(ClusterVersion),
    #[error(
        "the cluster version is {0}, but this binary needs at least version {min}: \
         upgrade to the previous release and run `tercet finalize-upgrade` first",
        min = ClusterVersion::MIN
    )]
    TooLow(ClusterVersion),
}
