//! The libraries, scripts, users and settings of a backup over time.

use std::ops::Range;

use tercet_cluster::ChangeTimes;

use crate::format::{Manifest, Metadata, MetadataChange};

#[derive(Default)]
pub struct MetadataHistory {
    changes: Vec<MetadataChange>,
    /// The number of `changes` that are the initial state.
    initial_count: Option<usize>,
    latest: Metadata,
    /// The times at which a key had values that the backup command never saw, or an undated change.
    gaps: Vec<(String, Range<u64>)>,
    /// The end of the last increment.
    latest_ms: u64,
    /// Of the last increment whose times are not disputed.
    undisputed_start_ms: u64,
    undisputed_confirmed_ms: u64,
    /// Later changes may be missing. `None` if no controller was out of reach at the end.
    pub unconfirmed_since_ms: Option<u64>,
}

impl MetadataHistory {
    /// Moves the metadata out of the next increment's manifest.
    pub fn take_changes(&mut self, manifest: &mut Manifest) {
        let sample = std::mem::take(&mut manifest.metadata);
        if !manifest.is_time_disputed {
            self.undisputed_start_ms = manifest.start_ms;
            self.undisputed_confirmed_ms = (manifest.extension.as_ref())
                .map_or(manifest.start_ms, |extension| extension.metadata_confirmed_ms);
        }
        let changes = match &mut manifest.extension {
            Some(extension) => {
                self.unconfirmed_since_ms = (extension.metadata_confirmed_ms < manifest.start_ms)
                    .then_some(self.undisputed_confirmed_ms);
                std::mem::take(&mut extension.metadata_changes)
            }
            None => MetadataChange::list_differences(&self.latest, &sample, manifest.end_ms)
                .into_iter()
                .map(|change| MetadataChange { earliest_ms: self.latest_ms, ..change })
                .collect(),
        };
        self.latest_ms = manifest.end_ms;
        for mut change in changes {
            // Its own times may be wrong by any amount. No time of the dispute is restorable, so
            // its start stands for all of them.
            if manifest.is_time_disputed {
                change.earliest_ms = self.undisputed_confirmed_ms + 1;
                change.time_ms = self.undisputed_start_ms + 1;
            }
            self.add_change(change);
        }
        self.initial_count.get_or_insert(self.changes.len());
    }

    /// Prefers the time that the writer has stored to that of the change's arrival.
    fn add_change(&mut self, mut change: MetadataChange) {
        let [old, new] = [self.latest.get(&change.key), change.value.as_ref()]
            .map(|value| ChangeTimes::split_value(value.map_or(&[], |value| value)).1);
        let change_count = new.change_count.saturating_sub(old.change_count) as usize;
        if self.initial_count.is_some() && change_count > 0 {
            let is_dated = new.times_ms[0] > 0;
            if is_dated {
                change.time_ms = new.times_ms[0].max(change.earliest_ms).min(change.time_ms);
            }
            if change_count > 1 || !is_dated {
                let first_ms = new.times_ms.get(change_count - 1).copied().unwrap_or(0);
                self.gaps
                    .push((change.key.clone(), first_ms.max(change.earliest_ms)..change.time_ms));
            }
            change.earliest_ms = change.time_ms;
        }
        change.apply_to(&mut self.latest);
        self.changes.push(change);
    }

    /// Returns the span around `time_ms` for which the backup lacks the value of `key`.
    pub fn find_gap(&self, key: &str, time_ms: u64) -> Option<Range<u64>> {
        let gap = self.gaps.iter().find(|gap| gap.0 == key && gap.1.contains(&time_ms));
        gap.map(|(_, times)| times.clone())
    }

    /// The state at `time_ms`, or `u64::MAX` for the latest.
    pub fn get_state(&self, time_ms: u64) -> Metadata {
        let (initial, later) = self.changes.split_at(self.initial_count.unwrap_or(0));
        let mut metadata = Metadata::new();
        (initial.iter().chain(later.iter().filter(|change| change.time_ms <= time_ms)))
            .for_each(|change| change.apply_to(&mut metadata));
        metadata
    }

    /// Returns the time since which the value of `key` at `time_ms` may lack changes.
    pub fn find_unconfirmed_time(&self, key: &str, time_ms: u64) -> Option<u64> {
        let mut later = self.changes[self.initial_count.unwrap_or(0)..].iter();
        let delayed = later.find(|change| {
            change.key == key && (change.earliest_ms..change.time_ms).contains(&time_ms)
        });
        let since_ms = delayed.map(|change| change.earliest_ms).or(self.unconfirmed_since_ms);
        since_ms.filter(|&since_ms| since_ms < time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Extension;

    #[test]
    fn combines_samples_with_timed_changes() {
        let create_state = |value: &'static str| Metadata::from([("key".to_owned(), value.into())]);
        let mut history = MetadataHistory::default();
        for (end_ms, value) in [(10, "first"), (20, "first"), (30, "second")] {
            let metadata = create_state(value);
            history.take_changes(&mut Manifest { end_ms, metadata, ..Manifest::default() });
        }
        let deletion =
            MetadataChange { time_ms: 45, earliest_ms: 35, key: "key".into(), value: None };
        let extension = Some(Extension {
            metadata_changes: vec![deletion],
            metadata_confirmed_ms: 48,
            tail_frames: Vec::new(),
        });
        history.take_changes(&mut Manifest { start_ms: 50, extension, ..Manifest::default() });

        assert_eq!(history.changes.len(), 3);
        let expected = [create_state("first"), create_state("second"), Metadata::new()];
        assert_eq!([29, 44, 45].map(|time_ms| history.get_state(time_ms)), expected);
        let times =
            [25, 34, 40, 46, 49].map(|time_ms| history.find_unconfirmed_time("key", time_ms));
        assert_eq!(times, [Some(20), None, Some(35), None, Some(48)]);
    }
}
