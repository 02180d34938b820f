//! Finds the backups in a location, and the increments that a point in time needs.

use std::collections::{BTreeMap, BinaryHeap};
use std::fmt::{self, Display, Formatter};
use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use tercet_cluster::ClusterId;

use crate::failure::is_damage;
use crate::format::{
    Checkpoint, Frame, Manifest, decode_object, format_checkpoint_path, format_manifest_path,
    format_time, is_object_name, parse_backup_name, parse_continuation_path,
};
use crate::location::Location;
use crate::metadata_history::MetadataHistory;

const MAX_CONCURRENT_READS: usize = 32;

#[derive(Default)]
pub struct Backup {
    pub name: String,
    /// By increment, without their metadata. Never empty.
    pub manifests: Vec<Manifest>,
    pub metadata: MetadataHistory,
    /// From this one on, increments are needed only if the times in the manifests are wrong.
    pub first_optional_increment: Option<usize>,
    stored_bytes: u64,
    /// Why the manifest after `manifests` is unreadable, if there is one.
    pub read_error: Option<anyhow::Error>,
}

/// The names of complete and incomplete backups, oldest first.
pub async fn list_backup_names(location: &Location) -> Result<Vec<String>> {
    let mut names = location.list_names("").await?;
    names.retain(|name| parse_backup_name(name).is_some());
    Ok(names)
}

/// Takes the path of a backup or of one of its continuations.
fn get_backup_name(path: &str) -> &str {
    path.split_once('/').map_or(path, |(name, _)| name)
}

/// The `--backup-name` that selects `path` without its continuations.
fn format_exact_name(path: &str) -> String {
    if path.contains('/') { path.to_owned() } else { format!("{path}/.") }
}

/// Returns `name` and the paths of its continuations, each after its parent.
pub async fn list_backup_paths(location: &Location, name: &str) -> Result<Vec<String>> {
    let (mut paths, mut index) = (vec![name.to_owned()], 0);
    while let Some(parent) = paths.get(index).cloned() {
        let children = location.list_names(&parent).await?.into_iter();
        let children = children.map(|child| format!("{parent}/{child}"));
        paths.extend(children.filter(|path| parse_continuation_path(path).is_some()));
        index += 1;
    }
    Ok(paths)
}

/// Of a backup and its continuations, returns the one with the latest writes and its last manifest.
/// Returns `None` if the snapshot was never completed.
pub async fn find_latest_path(
    location: &Location,
    name: &str,
) -> Result<Option<(String, Manifest)>> {
    let mut ends = Vec::new();
    for path in list_backup_paths(location, name).await? {
        ends.extend(read_last_manifest(location, &path).await?.map(|last| (path, last)));
    }
    Ok(ends.into_iter().max_by_key(|(_, last)| last.start_ms))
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
pub async fn find_last_increment(location: &Location, name: &str) -> Result<Option<usize>> {
    let names = location.list_raw_names(&format!("{name}/manifests")).await?;
    let names = names.iter().filter(|name| is_object_name("manifests", name));
    Ok(names.filter_map(|name| name.parse().ok()).max())
}

/// Returns the checkpoint of `increment`, or of a later one. Only a continuous backup has any.
pub async fn read_checkpoint(
    location: &Location,
    name: &str,
    increment: usize,
) -> Result<Checkpoint> {
    let path = format_checkpoint_path(name, increment);
    decode_object(&path, &location.read_object(&path).await?, Checkpoint::decode)
}

/// Also returns the size of the object.
async fn read_manifest(
    location: &Location,
    name: &str,
    increment: usize,
) -> Result<(Manifest, usize)> {
    let path = format_manifest_path(name, increment);
    decode_manifest(location, &path, &location.read_object(&path).await?)
}

fn decode_manifest(location: &Location, path: &str, contents: &[u8]) -> Result<(Manifest, usize)> {
    let manifest = decode_object(&format!("{}/{path}", location.name), contents, Manifest::decode)?;
    Ok((manifest, contents.len()))
}

/// Returns `None` if the snapshot was never completed.
async fn read_last_manifest(location: &Location, name: &str) -> Result<Option<Manifest>> {
    let Some(increment) = find_last_increment(location, name).await? else { return Ok(None) };
    Ok(Some(read_manifest(location, name, increment).await?.0))
}

/// Returns the names of the complete backups that may match, each after an upper bound of its latest
/// time. A backup that started earlier can have the more recent writes, if it is continuous.
///
/// Fails unless they are of one cluster, whatever the time: the most recent backup may be of the
/// empty cluster that replaces the lost one, and the only one that covers a time of an unrelated one.
async fn list_candidates(
    location: &Location,
    selection: &Selection<'_>,
) -> Result<BinaryHeap<(u64, String)>> {
    let mut names = list_backup_names(location).await?;
    names.retain(|name| selection.name.is_none_or(|selected| get_backup_name(selected) == name));
    let starts_too_late = |path: &str| {
        let start_ms = parse_backup_name(get_backup_name(path));
        selection.time_ms.is_some_and(|time_ms| start_ms > Some(time_ms))
    };
    let read_summary = async |name: String| {
        let error = match read_last_manifest(location, &name).await {
            Ok(Some(last)) if last.is_time_disputed => {
                return Ok(Some((u64::MAX, name, last.cluster_id)));
            }
            Ok(last) => return Ok(last.map(|last| (last.start_ms, name, last.cluster_id))),
            Err(error) => error,
        };
        // It may have the most recent writes, but its first manifest can tell that it is irrelevant.
        match read_manifest(location, &name, 0).await {
            Ok((first, _)) => anyhow::Ok(Some((u64::MAX, name, first.cluster_id))),
            Err(_) if starts_too_late(&name) => Ok(None),
            Err(_) if selection.name.is_some() => Err(error),
            Err(_) => {
                Err(error.context("cannot compare the backups; select one with --backup-name"))
            }
        }
    };
    let list_paths = async |name: String| list_backup_paths(location, &name).await;
    let paths = stream::iter(names).map(list_paths).buffered(MAX_CONCURRENT_READS);
    let mut paths = paths.try_concat().await?;
    let is_selected = |path: &String| selection.name == Some(&format_exact_name(path));
    if paths.iter().any(is_selected) {
        paths.retain(is_selected);
    }
    let reads = stream::iter(paths).map(read_summary).buffered(MAX_CONCURRENT_READS);
    let summaries: Vec<_> = reads.try_collect().await?;
    let mut candidates = BTreeMap::<_, BinaryHeap<_>>::new();
    for (start_ms, name, cluster_id) in summaries.into_iter().flatten() {
        if selection.cluster_id.is_none_or(|selected| selected.0 == cluster_id) {
            candidates.entry(cluster_id).or_default().push((start_ms, name));
        }
    }
    if candidates.len() > 1 {
        let mut descriptions = Vec::new();
        for (_, name) in candidates.values_mut().filter_map(BinaryHeap::pop) {
            if let Some(backup) = Backup::load(location, name).await? {
                let cluster_id = ClusterId(backup.get_last_manifest().cluster_id);
                descriptions.push(format!(
                    "{cluster_id} ({}, {})",
                    backup.name,
                    backup.get_stored_size()
                ));
            }
        }
        bail!(
            "{} has backups of several clusters: {}; select one with --cluster-id or --backup-name",
            location.name,
            descriptions.join(", ")
        );
    }
    let mut candidates = candidates.into_values().next().unwrap_or_default();
    candidates.retain(|(max_time_ms, name)| {
        !starts_too_late(name) && selection.time_ms.is_none_or(|time_ms| time_ms <= *max_time_ms)
    });
    Ok(candidates)
}

/// Returns an upper bound of the times that the matching backups can restore.
pub async fn find_latest_time(location: &Location, selection: &Selection<'_>) -> Result<u64> {
    let selection = Selection { time_ms: None, ..*selection };
    Ok(list_candidates(location, &selection).await?.pop().map_or(0, |(time_ms, _)| time_ms))
}

impl Backup {
    /// Reads the manifests up to the first unreadable one. Returns `None` if the snapshot was never
    /// completed.
    pub async fn load(location: &Location, name: String) -> Result<Option<Self>> {
        let Some(last_increment) = find_last_increment(location, &name).await? else {
            return Ok(None);
        };
        let mut backup = Self { name: name.clone(), ..Self::default() };
        let requests =
            (0..=last_increment).map(|increment| (format_manifest_path(&name, increment), None));
        let mut reads = std::pin::pin!(location.read_all(requests.collect()));
        while let Some(result) = reads.next().await {
            let path = format_manifest_path(&name, backup.manifests.len());
            match result.and_then(|contents| decode_manifest(location, &path, &contents)) {
                Ok((mut manifest, size)) => {
                    backup.stored_bytes += manifest.count_stored_bytes() + size as u64;
                    backup.metadata.take_changes(&mut manifest);
                    backup.manifests.push(manifest);
                }
                Err(error) if backup.manifests.is_empty() => return Err(error),
                Err(error) => {
                    backup.read_error = Some(error);
                    break;
                }
            }
        }
        Ok(Some(backup))
    }

    /// Returns the matching backup with the most recent writes, without the increments that the
    /// selected time does not need.
    pub async fn find(location: &Location, selection: &Selection<'_>) -> Result<Self> {
        Self::find_span(location, selection, 0).await
    }

    /// Like [`Self::find`], with the further increments up to `end_ms`, or up to an earlier gap.
    pub async fn find_span(
        location: &Location,
        selection: &Selection<'_>,
        end_ms: u64,
    ) -> Result<Self> {
        let mut candidates = list_candidates(location, selection).await?;
        let paths = Vec::from_iter(candidates.iter().map(|(_, path)| path.clone()));
        // These end with disputed times, so each can be later than any other backup.
        let mut undated_names = Vec::new();
        // The first failure to read a backup that may be intact, and may cover the time.
        let mut read_error = None;
        let backup = loop {
            let Some((max_time_ms, name)) = candidates.pop() else { break None };
            let Some(mut backup) = Self::load(location, name).await? else { continue };
            if selection.time_ms.is_none() && backup.read_error.is_none() {
                if backup.get_last_manifest().is_time_disputed {
                    let end = Some((&*backup.name, backup.manifests.len()));
                    // That continuation has all of its increments.
                    if paths.iter().any(|path| parse_continuation_path(path) == end) {
                        continue;
                    }
                    undated_names.push(backup.name.clone());
                }
                let time_ms = backup.get_last_undisputed_time().unwrap_or(0);
                if time_ms < max_time_ms {
                    candidates.push((time_ms, backup.name));
                    continue;
                }
            }
            if selection.time_ms.is_none_or(|time_ms| backup.limit_to(time_ms, end_ms)) {
                break Some(backup);
            }
            if let Some(error) = backup.read_error {
                tracing::warn!(name = backup.name, "a backup is partly unreadable: {error:#}");
                read_error = read_error.or(Some(error).filter(|error| !is_damage(error)));
            }
        };
        let Some(mut backup) = backup else {
            read_error.map_or(Ok(()), Err)?;
            bail!(
                "{} has no complete backup{selection}; `tercet list-backups` shows what it has",
                location.name
            );
        };
        if let Some(name) = undated_names.iter().find(|&name| *name != backup.name) {
            let [other, name] = [&backup.name, name].map(|path| format_exact_name(path));
            bail!(
                "cannot tell whether backup {other} or {name} has the latest writes, because two zones' clocks disagreed at the end of {name}; select one with --backup-name"
            );
        }
        // The readable increments alone would silently lack the latest writes.
        if let Some(error) = backup.read_error.take().filter(|_| selection.time_ms.is_none()) {
            ensure!(is_damage(&error), error);
            return Err(error.context(format!(
                "backup {} is readable only up to {}; pass an earlier --time, select another backup with --backup-name, or remove its manifests from number {} on",
                backup.name,
                format_time(backup.get_last_manifest().start_ms),
                backup.manifests.len()
            )));
        }
        Ok(backup)
    }

    /// Removes the increments that neither time needs. Returns whether `time_ms` is restorable.
    fn limit_to(&mut self, time_ms: u64, end_ms: u64) -> bool {
        let covering = self.iter_time_ranges().filter(|(_, range)| range.contains(&time_ms));
        // Of equal ones, this is the first.
        let covering = covering.min_by_key(|(_, range)| end_ms.saturating_sub(*range.end()));
        let Some((increment, _)) = covering else { return false };
        // Format 1 has the times of the command's machine. If that was ahead, later increments
        // still have records before `time_ms`.
        let is_necessary =
            |pair: &&[Manifest]| pair[0].extension.is_none() && !pair[1].has_snapshots;
        let extra_count = self.manifests[increment..].windows(2).take_while(is_necessary).count();
        self.manifests.truncate(increment + 1 + extra_count);
        self.first_optional_increment = Some(increment + 1);
        true
    }

    /// Returns each increment with its frames, in the order of the replay.
    pub fn iter_frames(&self) -> impl Iterator<Item = (usize, &[Frame])> {
        let tail = (self.manifests.len() - 1, self.get_last_manifest().get_tail_frames());
        self.manifests.iter().map(|manifest| &manifest.frames[..]).enumerate().chain([tail])
    }

    /// Leaves out the records that were not known to be committed.
    pub fn remove_tail(&mut self) {
        if let Some(Manifest { extension: Some(extension), .. }) = self.manifests.last_mut() {
            extension.tail_frames.clear();
        }
    }

    pub fn get_stored_size(&self) -> ByteSize {
        ByteSize(self.stored_bytes)
    }

    pub fn get_last_manifest(&self) -> &Manifest {
        self.manifests.last().expect("a backup has a manifest")
    }

    /// The backup has all writes before it. `None` if the times of all increments are disputed.
    pub fn get_last_undisputed_time(&self) -> Option<u64> {
        let last = self.manifests.iter().rfind(|manifest| !manifest.is_time_disputed);
        last.map(|manifest| manifest.start_ms)
    }

    /// Returns each increment with the times that it can restore, if any: those after every
    /// snapshot and every disputed time so far, up to its start.
    fn iter_time_ranges(&self) -> impl Iterator<Item = (usize, RangeInclusive<u64>)> + use<'_> {
        let (mut first_ms, mut was_disputed) = (0, false);
        self.manifests.iter().enumerate().filter_map(move |(increment, manifest)| {
            let follows_dispute = std::mem::replace(&mut was_disputed, manifest.is_time_disputed);
            if manifest.is_time_disputed {
                return None;
            }
            if manifest.has_snapshots || follows_dispute {
                first_ms = manifest.end_ms.max(first_ms);
            }
            let range = first_ms..=manifest.start_ms;
            (!manifest.has_snapshots && !range.is_empty()).then_some((increment, range))
        })
    }

    pub fn get_restorable_times(&self) -> Vec<RangeInclusive<u64>> {
        let ranges = Vec::from_iter(self.iter_time_ranges().map(|(_, range)| range));
        let groups = ranges.chunk_by(|a, b| a.start() == b.start());
        groups.filter_map(|group| group.iter().max_by_key(|range| range.end()).cloned()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::format::{Extension, format_backup_name, format_continuation_path};

    /// Takes `start_ms` and `is_time_disputed` of each increment. Returns the name.
    async fn write_backup(location: &Location, increments: &[(u64, bool)]) -> String {
        let name = format_backup_name(increments[0].0);
        for (increment, &(start_ms, is_time_disputed)) in increments.iter().enumerate() {
            let extension = Some(Extension::default());
            let manifest =
                Manifest { start_ms, is_time_disputed, extension, ..Manifest::default() };
            let path = format_manifest_path(&name, increment);
            location.write_object(&path, manifest.encode().unwrap()).await.unwrap();
        }
        name
    }

    async fn find_name(location: &Location, time_ms: Option<u64>) -> Result<String> {
        let selection = Selection { name: None, cluster_id: None, time_ms };
        Ok(Backup::find(location, &selection).await?.name)
    }

    #[tokio::test(start_paused = true)]
    async fn transient_read_error_does_not_select_an_older_backup() {
        let config =
            ThrottleConfig { wait_get_per_call: Duration::from_secs(2), ..Default::default() };
        let store = ThrottledStore::new(InMemory::new(), config);
        let location = Location::new(Arc::new(store), "memory".to_owned());
        let older = [(10, false), (20, false)];
        let path = format_manifest_path(&write_backup(&location, &older).await, 1);
        let expected = write_backup(&location, &[(30, false)]).await;
        location.write_object(&path, Vec::new()).await.unwrap();
        let repair_after_first_read = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            write_backup(&location, &older).await
        };
        let (actual, _) = tokio::join!(find_name(&location, None), repair_after_first_read);
        assert_eq!(actual.unwrap(), expected);
    }

    #[tokio::test]
    async fn time_does_not_select_a_cluster() {
        for other_ms in [5, 50] {
            let location = Location::new(Arc::new(InMemory::new()), "memory".to_owned());
            let expected = write_backup(&location, &[(10, false), (20, false)]).await;
            let path = format_manifest_path(&format_backup_name(other_ms), 0);
            let other = Manifest { cluster_id: 7, start_ms: other_ms, ..Manifest::default() };
            location.write_object(&path, other.encode().unwrap()).await.unwrap();
            let message = find_name(&location, Some(15)).await.unwrap_err().to_string();
            assert!(message.contains("several clusters"), "{message}");
            let selection =
                Selection { name: None, cluster_id: Some(ClusterId(0)), time_ms: Some(15) };
            assert_eq!(Backup::find(&location, &selection).await.unwrap().name, expected);
        }
    }

    #[tokio::test]
    async fn disputed_times_do_not_select_an_older_backup() {
        let location = Location::new(Arc::new(InMemory::new()), "memory".to_owned());
        write_backup(&location, &[(10, false), (20, false)]).await;
        let disputed = write_backup(&location, &[(30, false), (40, false), (5, true)]).await;
        assert_eq!(find_name(&location, None).await.unwrap(), disputed);

        let later = write_backup(&location, &[(50, false)]).await;
        let message = find_name(&location, None).await.unwrap_err().to_string();
        assert!(message.contains("select one with --backup-name"), "{message}");
        assert_eq!(find_name(&location, Some(35)).await.unwrap(), disputed);
        let selection = Selection { name: Some(&disputed), cluster_id: None, time_ms: None };
        assert_eq!(Backup::find(&location, &selection).await.unwrap().name, disputed);

        let path = format_manifest_path(&format_continuation_path(&disputed, 3, 0), 3);
        let manifest = Manifest { start_ms: 45, ..Manifest::default() };
        location.write_object(&path, manifest.encode().unwrap()).await.unwrap();
        assert_eq!(find_name(&location, None).await.unwrap(), later);

        write_backup(&location, &[(900, true)]).await;
        assert!(find_name(&location, None).await.is_err());
    }

    #[tokio::test]
    async fn disputed_times_do_not_select_an_older_continuation() {
        let location = Location::new(Arc::new(InMemory::new()), "memory".to_owned());
        let name = write_backup(&location, &[(10, false), (20, false), (90, true)]).await;
        let continuation = format_continuation_path(&name, 2, 0);
        let manifest = Manifest { start_ms: 25, ..Manifest::default() }.encode().unwrap();
        location.write_object(&format_manifest_path(&continuation, 2), manifest).await.unwrap();
        let find_path = async |name: &str| {
            let selection = Selection { name: Some(name), cluster_id: None, time_ms: None };
            Backup::find(&location, &selection).await.map(|backup| backup.name)
        };
        let message = find_path(&name).await.unwrap_err().to_string();
        for (selected, expected) in [(&format!("{name}/."), &name), (&continuation, &continuation)]
        {
            assert!(message.contains(selected), "{message}");
            assert_eq!(&find_path(selected).await.unwrap(), expected);
        }
    }

    #[test]
    fn snapshots_interrupt_the_restorable_times() {
        let create_manifest = |index: u64| Manifest {
            start_ms: index * 10,
            end_ms: index * 10 + 3,
            has_snapshots: index == 0 || index == 3,
            ..Manifest::default()
        };
        let mut backup =
            Backup { manifests: (0..6).map(create_manifest).collect(), ..Backup::default() };
        assert_eq!(backup.get_restorable_times(), [3..=20, 33..=50]);
        backup.manifests[4].start_ms = 21;
        assert_eq!(backup.get_restorable_times(), [3..=20, 33..=50], "a clock was behind");

        assert!(!backup.limit_to(25, 0) && backup.limit_to(5, 0));
        assert_eq!(backup.manifests.len(), 3, "format 1 is read up to the next snapshot");
    }
}
