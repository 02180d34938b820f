//! Infers from the reports of named readers what they have consumed, without comparing clocks.

use std::collections::BTreeMap;

use tercet_log::Time;

use crate::backup_reports::REPORT_TIMEOUT;
use crate::{ReaderPosition, Topology};

/// `T` is the observer's measure of the log, such as a WAL position or a time. Its default is the least.
struct Reader<T> {
    revision: u64,
    position: ReaderPosition,
    /// Where the observer saw the last advances, oldest first. The newest advance covers the writes before
    /// the second newest was stored. The observer saw that one later, so it relies on the third.
    advance_marks: [T; 3],
    /// Where it saw the last advance, or else the first report. The reader needs the log from before that.
    last_mark: T,
    report_time: Time,
}

#[derive(Default)]
pub struct ReaderProgress<T> {
    /// By name. An expired one stays, or the next topology would make it a new reader.
    readers: BTreeMap<String, Reader<T>>,
    now: Time,
}

impl<T: Copy + Default + Ord> ReaderProgress<T> {
    /// A reader that is new to this process may need all of the log.
    pub fn observe_topology(&mut self, topology: &Topology, mark: T, now: Time) {
        let mut previous_readers = std::mem::take(&mut self.readers);
        for (key, revision, position) in ReaderPosition::iter_entries(topology) {
            let name = ReaderPosition::get_name(key);
            let mut reader = previous_readers.remove(name).unwrap_or(Reader {
                revision,
                position,
                advance_marks: [T::default(); 3],
                last_mark: mark,
                report_time: now,
            });
            if std::mem::replace(&mut reader.revision, revision) != revision {
                reader.report_time = now;
            }
            if reader.position.advance_count != position.advance_count {
                (reader.advance_marks[0], reader.last_mark) = (mark, mark);
                reader.advance_marks.rotate_left(1);
            }
            self.readers.insert(name.to_owned(), Reader { position, ..reader });
        }
        self.check_timeouts(now);
    }

    pub fn check_timeouts(&mut self, now: Time) {
        self.now = now;
    }

    fn iter_unexpired(&self) -> impl Iterator<Item = (&String, &Reader<T>)> {
        let readers = self.readers.iter();
        readers.filter(|(_, reader)| self.now < reader.report_time + ReaderPosition::LIFETIME)
    }

    /// The name of each reader, and the mark from which it may need the log.
    pub fn iter_starts(&self) -> impl Iterator<Item = (&String, T)> {
        self.iter_unexpired().map(|(name, reader)| (name, reader.advance_marks[0]))
    }

    pub fn find_start(&self) -> Option<T> {
        self.iter_starts().map(|(_, start)| start).min()
    }

    /// Like [`Self::find_start`], for the continuous backups whose commands are running.
    pub fn find_backup_start(&self) -> Option<T> {
        let backups = self.readers.iter().filter(|(name, reader)| {
            name.starts_with(ReaderPosition::BACKUP_NAME_PREFIX)
                && self.now < reader.report_time + REPORT_TIMEOUT
        });
        backups.map(|(_, reader)| reader.advance_marks[0]).min()
    }

    /// The readers whose next records a log from `first_mark` on may have. A restart of the observer
    /// renews each lifetime, so `wall_clock_ms` excludes the readers that ended long ago.
    pub fn list_served_readers(&self, first_mark: T, wall_clock_ms: u64) -> Vec<String> {
        let readers = self.iter_unexpired().filter(|(_, reader)| {
            first_mark <= reader.last_mark && !reader.position.has_expired(wall_clock_ms)
        });
        readers.map(|(name, _)| name.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::MetadataEntry;

    #[test]
    fn slowest_reader_holds_the_wal_until_it_advances_expires_or_is_removed() {
        let (mut wal, mut topology) = (ReaderProgress::default(), Topology::default());
        let mut report = |name, advance_count: Option<u64>, hours: u64| {
            let (key, now) =
                (ReaderPosition::format_key(name), Time(0) + Duration::from_hours(hours));
            match advance_count {
                Some(advance_count) => {
                    let value = ReaderPosition { advance_count, ..Default::default() }.encode();
                    topology.metadata.insert(key, MetadataEntry { revision: hours, value }.into())
                }
                None => topology.metadata.remove(&key),
            };
            wal.observe_topology(&topology, 100 * hours, now);
            wal.find_start()
        };
        let positions = [1, 2, 3, 4, 5].map(|hours| report("fast", Some(hours), hours));
        assert_eq!(positions, [0, 0, 0, 200, 300].map(Some));
        assert_eq!(report("slow", Some(9), 6), Some(0));
        assert_eq!(report("fast", Some(5), 28), Some(0), "a renewal is no advance");
        assert_eq!(report("fast", Some(5), 30), Some(300));
        assert_eq!(report("fast", None, 31), None);
    }

    #[test]
    fn reader_is_served_until_its_log_is_gone_and_a_backup_runs_until_it_is_silent() {
        let (mut progress, mut topology) = (ReaderProgress::default(), Topology::default());
        let mut report = |name, advance_count, seconds| {
            let value = ReaderPosition { advance_count, ..Default::default() }.encode();
            let entry = MetadataEntry { revision: seconds, value };
            topology.metadata.insert(ReaderPosition::format_key(name), entry.into());
            progress.observe_topology(&topology, seconds, Time(0) + Duration::from_secs(seconds));
            progress.find_backup_start()
        };
        assert_eq!([report("feed", 0, 1), report("backup-slow", 0, 2)], [None, Some(0)]);
        let starts = [30, 50, 70, 90, 110].map(|seconds| report("backup-fast", seconds, seconds));
        assert_eq!(starts, [0, 0, 0, 0, 70].map(Some));
        assert_eq!(progress.list_served_readers(2, 0), ["backup-fast", "backup-slow"]);
        assert_eq!(progress.list_served_readers(3, 0), ["backup-fast"]);
        assert!(progress.list_served_readers(0, u64::MAX).is_empty());
    }
}
