//! Finds the backups in a location, and the increments that a point in time needs.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet_cluster::ClusterId;

use crate::format::{
    Manifest, format_backup_name, format_manifest_path, format_time, parse_backup_name,
};
use crate::location::Location;

const MAX_CONCURRENT_READS: usize = 32;

pub struct Backup {
    pub name: String,
    /// By increment. Never empty.
    pub manifests: Vec<Manifest>,
}

/// The names of complete and incomplete backups, oldest first.
pub async fn list_backup_names(location: &Location) -> Result<Vec<String>> {
    let mut names = location.list_names("").await?;
    names.retain(|name| parse_backup_name(name).is_some());
    Ok(names)
}

/// Which backups a restore may use. An absent field matches all.
pub struct Selection<'a> {
    pub name: Option<&'a str>,
    pub cluster_id: Option<ClusterId>,
    pub time_ms: Option<u64>,
}

impl Display for Selection<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.name.map_or(Ok(()), |name| write!(formatter, " named {name}"))?;
        self.cluster_id.map_or(Ok(()), |id| write!(formatter, " of cluster {id}"))?;
        self.time_ms.map_or(Ok(()), |time| write!(formatter, " that covers {}", format_time(time)))
    }
}

/// Returns `None` if the snapshot was never completed.
async fn find_last_increment(location: &Location, name: &str) -> Result<Option<usize>> {
    let names = location.list_names(&format!("{name}/manifests")).await?;
    Ok(names.iter().filter_map(|name| name.parse().ok()).max())
}

async fn read_manifest(location: &Location, name: &str, increment: usize) -> Result<Manifest> {
    let path = format_manifest_path(name, increment);
    let contents = location.read_object(&path).await?;
    Manifest::decode(&contents).with_context(|| format!("cannot decode {}/{path}", location.name))
}

/// Returns `None` if the snapshot was never completed.
pub async fn read_last_manifest(location: &Location, name: &str) -> Result<Option<Manifest>> {
    let Some(increment) = find_last_increment(location, name).await? else { return Ok(None) };
    read_manifest(location, name, increment).await.map(Some)
}

/// Returns the names of the complete backups that may match, by cluster, with the most recent
/// writes first. A backup that started earlier can have the more recent writes, if it is continuous.
async fn list_candidates(
    location: &Location,
    selection: &Selection<'_>,
) -> Result<BTreeMap<u64, Vec<String>>> {
    let mut names = list_backup_names(location).await?;
    names.retain(|name| {
        selection.name.is_none_or(|selected| selected == name)
            && selection.time_ms.is_none_or(|time_ms| *name <= format_backup_name(time_ms))
    });
    let read_summary = async |name: String| {
        let manifest = read_last_manifest(location, &name)
            .await
            .context("cannot compare the backups; select one with --backup-name")?;
        anyhow::Ok(manifest.map(|manifest| (manifest.start_ms, name, manifest.cluster_id)))
    };
    let reads = stream::iter(names).map(read_summary).buffered(MAX_CONCURRENT_READS);
    let mut summaries: Vec<_> = reads.try_collect().await?;
    summaries.sort_unstable();
    let mut candidates = BTreeMap::<_, Vec<_>>::new();
    for (start_ms, name, cluster_id) in summaries.into_iter().flatten().rev() {
        if selection.cluster_id.is_none_or(|selected| selected.0 == cluster_id)
            && selection.time_ms.is_none_or(|time_ms| time_ms <= start_ms)
        {
            candidates.entry(cluster_id).or_default().push(name);
        }
    }
    Ok(candidates)
}

impl Backup {
    /// Returns `None` if the snapshot was never completed. A missing manifest is an error.
    pub async fn load(location: &Location, name: String) -> Result<Option<Self>> {
        let Some(last_increment) = find_last_increment(location, &name).await? else {
            return Ok(None);
        };
        let reads = stream::iter(0..=last_increment)
            .map(|increment| read_manifest(location, &name, increment));
        let manifests = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(Some(Self { name, manifests }))
    }

    /// Returns the matching backup with the most recent writes, without the increments that the
    /// selected time does not need. Fails if backups of several clusters match: the most recent
    /// one may be of the empty cluster that replaces the lost one.
    pub async fn find(location: &Location, selection: &Selection<'_>) -> Result<Self> {
        let mut matches = Vec::new();
        for names in list_candidates(location, selection).await?.into_values() {
            for name in names {
                let backup = Self::load(location, name).await?;
                if let Some(backup) = backup.and_then(|backup| backup.limit_to(selection.time_ms)) {
                    matches.push(backup);
                    break;
                }
            }
        }
        let describe = |backup: &Self| {
            let cluster_id = ClusterId(backup.get_last_manifest().cluster_id);
            format!("{cluster_id} ({}, {})", backup.name, backup.get_stored_size())
        };
        ensure!(
            matches.len() <= 1,
            "{} has backups of several clusters: {}; select one with --cluster-id or --backup-name",
            location.name,
            matches.iter().map(describe).collect::<Vec<_>>().join(", ")
        );
        matches.pop().with_context(|| {
            format!(
                "{} has no complete backup{selection}; `tercet list-backups` shows what it has",
                location.name
            )
        })
    }

    /// Returns `None` if `time_ms` is not restorable.
    fn limit_to(mut self, time_ms: Option<u64>) -> Option<Self> {
        if let Some(time_ms) = time_ms {
            let increment = (1..self.manifests.len()).find(|&increment| {
                self.get_time_range(increment).is_some_and(|range| range.contains(&time_ms))
            })?;
            self.manifests.truncate(increment + 1);
        }
        Some(self)
    }

    pub fn get_stored_size(&self) -> ByteSize {
        ByteSize(self.manifests.iter().map(Manifest::count_stored_bytes).sum())
    }

    pub fn get_last_manifest(&self) -> &Manifest {
        self.manifests.last().expect("a backup has a manifest")
    }

    /// The times that `increment`, which is not the first, makes restorable: those after every
    /// snapshot so far, up to its start.
    fn get_time_range(&self, increment: usize) -> Option<RangeInclusive<u64>> {
        let (previous, manifest) = (&self.manifests[increment - 1], &self.manifests[increment]);
        let first_ms = if previous.has_snapshots { previous.end_ms } else { previous.start_ms };
        (!manifest.has_snapshots).then_some(first_ms..=manifest.start_ms)
    }

    pub fn get_restorable_times(&self) -> Vec<RangeInclusive<u64>> {
        let ranges: Vec<_> = (1..self.manifests.len())
            .filter_map(|increment| self.get_time_range(increment))
            .collect();
        let groups = ranges.chunk_by(|a, b| a.end() == b.start());
        groups.map(|group| *group[0].start()..=*group[group.len() - 1].end()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_interrupt_the_restorable_times() {
        let create_manifest = |index: u64| Manifest {
            start_ms: index * 10,
            end_ms: index * 10 + 3,
            has_snapshots: index == 0 || index == 3,
            ..Manifest::default()
        };
        let backup =
            Backup { name: String::new(), manifests: (0..6).map(create_manifest).collect() };
        assert_eq!(backup.get_restorable_times(), [3..=20, 33..=50]);
    }
}
