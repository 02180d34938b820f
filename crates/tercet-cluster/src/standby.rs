//! Whether a cluster accepts clients' writes, in the replicated map. `docs/standby.md` has the transitions.

use std::fmt::{self, Display, Formatter};
use std::num::NonZeroU64;

use tercet_wire::ClusterVersion;

use crate::{ClusterId, Topology};

/// From this version on, compute nodes obey a [`StandbyRole`].
pub const STANDBY_VERSION: ClusterVersion = ClusterVersion(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyState {
    /// It refuses writes, but some may still be in progress.
    Demoting,
    /// Every write that it will ever have acknowledged is in its log.
    Demoted,
    /// It takes the changes of this cluster.
    Following(ClusterId),
    /// It accepts writes again.
    Promoted,
}

/// A cluster without one has always accepted writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandbyRole {
    /// Random, and new in each role. A late request names an earlier one, and so changes nothing.
    pub id: NonZeroU64,
    pub state: StandbyState,
}

impl StandbyRole {
    /// A backup leaves out the keys with this prefix.
    pub const KEY: &str = "cluster/standby-role";

    pub fn find(topology: &Topology) -> Option<Self> {
        Self::parse(str::from_utf8(&topology.metadata.get(Self::KEY)?.value).ok()?)
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (id, state) = text.split_once(' ')?;
        let state = match state {
            "demoting" => StandbyState::Demoting,
            "demoted" => StandbyState::Demoted,
            "promoted" => StandbyState::Promoted,
            _ => {
                let source = u64::from_str_radix(state.strip_prefix("following ")?, 16).ok()?;
                StandbyState::Following(ClusterId(source))
            }
        };
        Some(Self { id: id.parse().ok()?, state })
    }

    pub fn refuses_writes(self) -> bool {
        self.state != StandbyState::Promoted
    }

    pub fn describe_write_refusal(self) -> Option<String> {
        let state = match self.state {
            StandbyState::Demoting | StandbyState::Demoted => "demoted".to_owned(),
            StandbyState::Following(source) => format!("a standby of cluster {source}"),
            StandbyState::Promoted => return None,
        };
        Some(format!("It is {state}, and refuses writes until `tercet promote`."))
    }
}

impl Display for StandbyRole {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{} ", self.id)?;
        match self.state {
            StandbyState::Demoting => formatter.write_str("demoting"),
            StandbyState::Demoted => formatter.write_str("demoted"),
            StandbyState::Following(source) => write!(formatter, "following {source}"),
            StandbyState::Promoted => formatter.write_str("promoted"),
        }
    }
}
