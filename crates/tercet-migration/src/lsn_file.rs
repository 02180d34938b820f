//! The file of `--lsn-file`: where each slot's log ended at an import's cut-over. Its first line has
//! the cluster's ID. A line with the LSN and the epoch of each slot follows, and then a line for each source shard
//! with its first slot, its replication ID and its offset.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tercet_log::{Epoch, LogPosition};
use tercet_reader::Source;
use tercet_resp::SLOT_COUNT;

use crate::replication::Position;
use crate::topology::{Info, Shard};

/// By the first slot of the shard.
pub type ShardPositions = BTreeMap<u16, Position>;

pub struct LsnFile {
    /// By slot. Before cluster version 5 the epochs are unknown, and 0.
    pub log_ends: Vec<LogPosition>,
    positions: ShardPositions,
}

fn format_header(source: &Source) -> String {
    format!("LSNs of Tercet cluster {}", source.cluster_id)
}

/// No write may be in progress.
pub async fn write_lsn_file(
    path: &Path,
    source: &Source,
    positions: &ShardPositions,
) -> Result<()> {
    let mut lines = vec![format_header(source)];
    let log_ends = source.read_last_positions().await?;
    lines.extend(log_ends.values().map(|end| format!("{}@{}", end.lsn, end.epoch.0)));
    for (slot, Position { replication_id, offset }) in positions {
        lines.push(format!("{slot} {replication_id} {offset}"));
    }
    std::fs::write(path, lines.join("\n") + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

fn parse_log_end(line: &str) -> Result<LogPosition> {
    let (lsn, epoch) = line.split_once('@').unwrap_or((line, "0"));
    Ok(LogPosition { lsn: lsn.parse()?, epoch: Epoch(epoch.parse()?) })
}

fn parse_position(line: &str) -> Result<(u16, Position)> {
    let [slot, id, offset] = Vec::from_iter(line.split(' '))[..] else {
        bail!("it has the line {line:?}")
    };
    Ok((slot.parse()?, Position { replication_id: id.to_owned(), offset: offset.parse()? }))
}

impl LsnFile {
    pub fn read(path: &Path, source: &Source) -> Result<Self> {
        let read = || {
            let (text, header) = (std::fs::read_to_string(path)?, format_header(source));
            let mut lines = text.lines();
            ensure!(lines.next() == Some(&header), "its first line is not {header:?}");
            let log_ends = lines
                .by_ref()
                .take(SLOT_COUNT.into())
                .map(parse_log_end)
                .collect::<Result<Vec<_>, _>>()?;
            ensure!(
                log_ends.len() == usize::from(SLOT_COUNT) && text.ends_with('\n'),
                "it is truncated"
            );
            Ok(Self { log_ends, positions: lines.map(parse_position).collect::<Result<_>>()? })
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Returns whether `shard` is a source of the import, and has lost none of the imported writes.
    pub async fn describes_shard(&self, shard: &Shard) -> Result<bool> {
        let info = Info::read(&mut shard.connect_to_primary().await?).await?;
        Ok(self
            .positions
            .get(&shard.get_first_slot())
            .is_some_and(|position| info.includes_position(position)))
    }
}
