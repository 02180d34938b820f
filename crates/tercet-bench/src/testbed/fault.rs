//! The notation for faults: `KIND:NODES[/PEERS]@START[+DURATION]`.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use humantime::parse_duration;
use tercet_testkit::NodeIndex;

use super::Testbed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGTERM, then a restart.
    Terminate,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// No traffic between the nodes and the peers.
    Partition,
    /// No traffic from the nodes to the peers.
    OneWay,
    /// 40 ms added to the round trip between the nodes and the peers.
    Delay,
    /// The same, with 1% packet loss.
    LossyDelay,
    /// Closes the connections between the nodes and the peers, dropping data in flight.
    Reset,
    /// Every write to the disk blocks.
    StallDisk,
    /// Writes block for 40 ms out of every 50 ms.
    SlowDisk,
    /// Another file takes all free space.
    FillDisk,
    /// Every disk operation fails with EIO. Ends like `PowerLoss`.
    FailDisk,
    /// `Kill` with the loss of all unsynced writes.
    PowerLoss,
    /// `Kill`, and the data directory is emptied.
    Wipe,
    /// Copies the data directory, for a later `Rollback`.
    Snapshot,
    /// `Kill`, and the data directory is replaced with its last snapshot.
    Rollback,
    /// `Kill`, and random files are cut short.
    Truncate,
    /// `Kill`, and a bit is flipped in random files.
    Corrupt,
}

impl FaultKind {
    pub fn needs_proxy(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::OneWay | Self::Delay | Self::LossyDelay | Self::Reset
        )
    }

    /// Whether storage nodes need file systems of their own, which only root can mount.
    pub fn needs_loop_disks(self) -> bool {
        matches!(
            self,
            Self::StallDisk | Self::SlowDisk | Self::FillDisk | Self::FailDisk | Self::PowerLoss
        )
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    /// `NODES[/PEERS]`. Each is a list, joined by commas, of `all`, `ROLE`, `ROLE-INDEX`,
    /// `zone-NAME`, `owner-SLOT`, `leader` or `leader-zone`;
    /// or is `others`, the complement of the other list.
    pub selector: String,
    pub start: Duration,
    /// `None` if the fault never ends.
    pub duration: Option<Duration>,
}

#[derive(Clone, Debug)]
pub struct FaultTargets {
    pub nodes: Vec<NodeIndex>,
    /// The other end of the links that a network fault affects.
    pub peers: Vec<NodeIndex>,
}

impl Fault {
    pub fn resolve_targets(&self, testbed: &dyn Testbed) -> anyhow::Result<FaultTargets> {
        let get_complement = |excluded: &[NodeIndex]| {
            (0..testbed.get_nodes().len()).filter(|index| !excluded.contains(index)).collect()
        };
        Ok(match self.selector.split_once('/').unwrap_or((&self.selector, "others")) {
            (nodes, "others") => {
                let nodes = select_nodes(testbed, nodes)?;
                FaultTargets { peers: get_complement(&nodes), nodes }
            }
            ("others", peers) => {
                let peers = select_nodes(testbed, peers)?;
                FaultTargets { nodes: get_complement(&peers), peers }
            }
            (nodes, peers) => FaultTargets {
                nodes: select_nodes(testbed, nodes)?,
                peers: select_nodes(testbed, peers)?,
            },
        })
    }
}

pub(crate) fn select_nodes(testbed: &dyn Testbed, names: &str) -> anyhow::Result<Vec<NodeIndex>> {
    let nodes = testbed.get_nodes();
    let all_indexes = 0..nodes.len();
    let find_in_zone =
        |zone: &str| all_indexes.clone().filter(|&index| nodes[index].zone == zone).collect();
    let mut selected = Vec::new();
    for name in names.split(',') {
        let matches: Vec<NodeIndex> = match name.split_once('-').unwrap_or((name, "")) {
            ("all", "") => all_indexes.clone().collect(),
            ("leader", "") => vec![testbed.find_leader()?],
            ("leader", "zone") => find_in_zone(&nodes[testbed.find_leader()?].zone),
            ("owner", slot) => {
                vec![testbed.find_owner(slot.parse().context("expected owner-SLOT")?)?]
            }
            ("zone", zone) => find_in_zone(zone),
            (role, position) => (all_indexes.clone())
                .filter(|&index| format!("{:?}", nodes[index].role).eq_ignore_ascii_case(role))
                .enumerate()
                .filter(|(index_in_role, _)| {
                    position.is_empty() || position.parse() == Ok(*index_in_role)
                })
                .map(|(_, index)| index)
                .collect(),
        };
        ensure!(
            !matches.is_empty(),
            "{name:?} selects no node; examples are compute-0, storage, zone-a and leader"
        );
        selected.extend(matches);
    }
    selected.sort_unstable();
    selected.dedup();
    Ok(selected)
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts =
            text.split_once(':').and_then(|(kind, rest)| Some((kind, rest.split_once('@')?)));
        let (kind, (selector, times)) = parts
            .context("expected KIND:NODES@START[+DURATION], such as pause:compute-0@5s+15s")?;
        let (start, duration) = times
            .split_once('+')
            .map_or((times, None), |(start, duration)| (start, Some(duration)));
        Ok(Self {
            kind: ValueEnum::from_str(kind, false).map_err(|_| {
                let names: Vec<_> =
                    FaultKind::value_variants().iter().map(FaultKind::to_string).collect();
                anyhow!("fault kind {kind:?} is not one of {}", names.join(", "))
            })?,
            selector: selector.to_owned(),
            start: parse_duration(start)?,
            duration: duration.map(parse_duration).transpose()?,
        })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}@{}ms", self.kind, self.selector, self.start.as_millis())?;
        self.duration.map_or(Ok(()), |duration| write!(formatter, "+{}ms", duration.as_millis()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notation_round_trips() {
        for text in ["kill:compute-0@1500ms", "one-way:others/zone-a,storage-1@0ms+20ms"] {
            assert_eq!(text.parse::<Fault>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn invalid_notation_is_refused() {
        for text in ["", "kill", "kill:all", "melt:all@1s", "kill:all@soon", "kill:all@1s+"] {
            assert!(text.parse::<Fault>().is_err(), "{text:?}");
        }
    }
}
