//! Finds the backups in a location, and the increments that a point in time needs.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::format::{Manifest, format_manifest_path, format_time};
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
    names.retain(|name| {
        name.ends_with('Z') && name.starts_with(|first: char| first.is_ascii_digit())
    });
    Ok(names)
}

impl Backup {
    /// Returns `None` if the snapshot was never completed. A missing manifest is an error.
    pub async fn load(location: &Location, name: String) -> Result<Option<Self>> {
        let names = location.list_names(&format!("{name}/manifests")).await?;
        let Some(last_increment) = names.iter().filter_map(|name| name.parse::<usize>().ok()).max()
        else {
            return Ok(None);
        };
        let read_manifest = async |increment| {
            let path = format_manifest_path(&name, increment);
            let contents = location.read_object(&path).await?;
            Manifest::decode(&contents)
                .with_context(|| format!("cannot decode {}/{path}", location.name))
        };
        let reads = stream::iter(0..=last_increment).map(read_manifest);
        let manifests = reads.buffered(MAX_CONCURRENT_READS).try_collect().await?;
        Ok(Some(Self { name, manifests }))
    }

    /// Returns the newest matching backup, without the increments that `time_ms` does not need.
    pub async fn find(
        location: &Location,
        name: Option<&str>,
        time_ms: Option<u64>,
    ) -> Result<Self> {
        let mut names = list_backup_names(location).await?;
        names.retain(|candidate| name.is_none_or(|name| name == candidate));
        while let Some(name) = names.pop() {
            let Some(mut backup) = Self::load(location, name).await? else { continue };
            let Some(time_ms) = time_ms else { return Ok(backup) };
            if let Some(increment) = (1..backup.manifests.len()).find(|&increment| {
                backup.get_time_range(increment).is_some_and(|range| range.contains(&time_ms))
            }) {
                backup.manifests.truncate(increment + 1);
                return Ok(backup);
            }
        }
        let name = name.map(|name| format!(" named {name}")).unwrap_or_default();
        let time = time_ms
            .map(|time_ms| format!(" that covers {}", format_time(time_ms)))
            .unwrap_or_default();
        bail!(
            "{} has no complete backup{name}{time}; `tercet list-backups` shows what it has",
            location.name
        )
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
