//! Whether a cluster accepts clients' writes, in the replicated map. `docs/standby.md` has the transitions.

use std::fmt::{self, Display, Formatter};
use std::num::NonZeroU64;

use bytes::Bytes;
use tercet_wire::ClusterVersion;

use crate::{ClusterId, Topology};

/// From this version on, compute nodes obey a [`StandbyRole`].
pub const STANDBY_VERSION: ClusterVersion = ClusterVersion(6);
/// From this version on, they know the states `HandedOver` and `Promoting`. A source in `Promoted` needs no
/// gate: an older node takes that for the absence of a role, and so accepts writes.
pub const PROMOTION_VERSION: ClusterVersion = ClusterVersion(7);

/// Random, and new in each run of `tercet promote`, so that no evidence for one run counts for another.
pub type PromotionId = NonZeroU64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HandoverPhase {
    Granted,
    /// `tercet promote` waits for an exporter to cancel the standby's promotion.
    Reclaimed,
    /// The standby has been promoted.
    Completed,
}

/// A source's permission for one promotion of one standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Handover {
    pub standby: ClusterId,
    pub standby_role_id: NonZeroU64,
    pub promotion_id: PromotionId,
    pub phase: HandoverPhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum StandbyState {
    /// It refuses writes, but some may still be in progress.
    Demoting,
    /// Every write that it will ever have acknowledged is in its log.
    Demoted,
    /// It refuses writes, and its standby may accept them.
    HandedOver(Handover),
    /// It takes the changes of this cluster.
    Following(ClusterId),
    /// As `Following`, while `tercet promote` waits for the handover.
    Promoting(ClusterId, PromotionId),
    /// It accepts writes again, in place of this source if it was a standby.
    Promoted(Option<ClusterId>),
}

impl StandbyState {
    /// The cluster whose changes it takes.
    pub fn get_source(self) -> Option<ClusterId> {
        match self {
            Self::Following(source) | Self::Promoting(source, _) => Some(source),
            _ => None,
        }
    }

    pub fn is_demoted(self) -> bool {
        matches!(self, Self::Demoting | Self::Demoted | Self::HandedOver(_))
    }
}

/// A cluster without one has always accepted writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StandbyRole {
    /// Random, and new when the cluster is demoted, promoted or given a source. A late request names an
    /// earlier one, and so changes nothing.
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
        let parse_cluster = |text| u64::from_str_radix(text, 16).ok().map(ClusterId);
        let state = match Vec::from_iter(state.split(' '))[..] {
            ["demoting"] => StandbyState::Demoting,
            ["demoted"] => StandbyState::Demoted,
            ["promoted"] => StandbyState::Promoted(None),
            ["promoted", source] => StandbyState::Promoted(Some(parse_cluster(source)?)),
            ["following", source] => StandbyState::Following(parse_cluster(source)?),
            ["promoting", source, promotion_id] => {
                StandbyState::Promoting(parse_cluster(source)?, promotion_id.parse().ok()?)
            }
            ["handover", standby, role_id, promotion_id, phase] => {
                StandbyState::HandedOver(Handover {
                    standby: parse_cluster(standby)?,
                    standby_role_id: role_id.parse().ok()?,
                    promotion_id: promotion_id.parse().ok()?,
                    phase: match phase {
                        "granted" => HandoverPhase::Granted,
                        "reclaimed" => HandoverPhase::Reclaimed,
                        "completed" => HandoverPhase::Completed,
                        _ => return None,
                    },
                })
            }
            _ => return None,
        };
        Some(Self { id: id.parse().ok()?, state })
    }

    pub fn with_state(self, state: StandbyState) -> Self {
        Self { state, ..self }
    }

    pub fn refuses_writes(self) -> bool {
        !matches!(self.state, StandbyState::Promoted(_))
    }

    pub fn describe_write_refusal(self) -> Option<String> {
        let state = match self.state {
            StandbyState::Demoting | StandbyState::Demoted => "demoted".to_owned(),
            StandbyState::HandedOver(Handover { standby, phase, .. }) => match phase {
                HandoverPhase::Completed => {
                    return Some(format!(
                        "It is demoted, and refuses writes, because cluster {standby} has replaced it."
                    ));
                }
                _ => format!("demoted for the promotion of cluster {standby}"),
            },
            StandbyState::Following(source) => format!("a standby of cluster {source}"),
            StandbyState::Promoting(source, _) => {
                format!("a standby of cluster {source} whose promotion has not finished")
            }
            StandbyState::Promoted(_) => return None,
        };
        Some(format!("It is {state}, and refuses writes until `tercet promote`."))
    }
}

/// The standbys that have followed this cluster since its last promotion. Only their promotions are known to be
/// later than that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CurrentStandbys(pub Vec<ClusterId>);

impl CurrentStandbys {
    pub const KEY: &str = "cluster/standby-current";

    /// Returns `None` for a cluster that was never promoted, whose standbys are all current.
    pub fn find(topology: &Topology) -> Option<Self> {
        let (words, _) = topology.metadata.get(Self::KEY)?.value.as_chunks();
        Some(Self(words.iter().map(|&word| ClusterId(u64::from_le_bytes(word))).collect()))
    }

    pub fn encode(&self) -> Bytes {
        self.0.iter().flat_map(|standby| standby.0.to_le_bytes()).collect()
    }
}

impl Display for StandbyRole {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{} ", self.id)?;
        match self.state {
            StandbyState::Demoting => formatter.write_str("demoting"),
            StandbyState::Demoted => formatter.write_str("demoted"),
            StandbyState::HandedOver(Handover {
                standby,
                standby_role_id,
                promotion_id,
                phase,
            }) => {
                let phase = match phase {
                    HandoverPhase::Granted => "granted",
                    HandoverPhase::Reclaimed => "reclaimed",
                    HandoverPhase::Completed => "completed",
                };
                write!(formatter, "handover {standby} {standby_role_id} {promotion_id} {phase}")
            }
            StandbyState::Following(source) => write!(formatter, "following {source}"),
            StandbyState::Promoting(source, id) => write!(formatter, "promoting {source} {id}"),
            StandbyState::Promoted(None) => formatter.write_str("promoted"),
            StandbyState::Promoted(Some(source)) => write!(formatter, "promoted {source}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn role_keeps_its_encoding() {
        for state in [
            "demoting",
            "demoted",
            "promoted",
            "promoted 00000000000000ab",
            "following 00000000000000ab",
            "promoting 00000000000000ab 9",
            "handover 00000000000000ab 8 9 granted",
            "handover 00000000000000ab 8 9 reclaimed",
            "handover 00000000000000ab 8 9 completed",
        ] {
            let text = format!("7 {state}");
            assert_eq!(StandbyRole::parse(&text).unwrap().to_string(), text);
        }
    }
}
