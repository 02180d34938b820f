//! Tracks the part of the WAL that the readers with a named position may not have consumed.

use std::collections::BTreeMap;

use tercet_cluster::{ReaderPosition, Topology};
use tercet_log::Time;

struct Reader {
    revision: u64,
    advance_count: u64,
    /// The WAL positions at which this node saw the last advances, oldest first. The newest advance covers the
    /// writes before the second newest was stored. This node saw that one later, so it retains from the third.
    wal_positions: [u64; 3],
    deadline: Time,
    /// Its entry stays, or the next topology would make it a new reader.
    has_expired: bool,
}

#[derive(Default)]
pub(super) struct ReaderWal(BTreeMap<String, Reader>);

impl ReaderWal {
    /// A reader that is new to this process may need all of the WAL.
    pub fn observe_topology(&mut self, topology: &Topology, wal_position: u64, now: Time) {
        let mut previous_readers = std::mem::take(&mut self.0);
        for (key, revision, ReaderPosition { advance_count, .. }) in
            ReaderPosition::iter_entries(topology)
        {
            let deadline = now + ReaderPosition::LIFETIME;
            let mut reader = (previous_readers.remove(key)).unwrap_or(Reader {
                revision,
                advance_count,
                wal_positions: [0; 3],
                deadline,
                has_expired: false,
            });
            if std::mem::replace(&mut reader.revision, revision) != revision {
                reader.deadline = deadline;
            }
            if std::mem::replace(&mut reader.advance_count, advance_count) != advance_count {
                reader.wal_positions[0] = wal_position;
                reader.wal_positions.rotate_left(1);
            }
            self.0.insert(key.clone(), reader);
        }
        self.check_timeouts(now);
    }

    pub fn check_timeouts(&mut self, now: Time) {
        self.0.values_mut().for_each(|reader| reader.has_expired = now >= reader.deadline);
    }

    pub fn find_start_position(&self) -> Option<u64> {
        let readers = self.0.values().filter(|reader| !reader.has_expired);
        readers.map(|reader| reader.wal_positions[0]).min()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tercet_cluster::MetadataEntry;

    use super::*;

    #[test]
    fn slowest_reader_holds_the_wal_until_it_advances_expires_or_is_removed() {
        let (mut wal, mut topology) = (ReaderWal::default(), Topology::default());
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
            wal.find_start_position()
        };
        let positions = [1, 2, 3, 4, 5].map(|hours| report("fast", Some(hours), hours));
        assert_eq!(positions, [0, 0, 0, 200, 300].map(Some));
        assert_eq!(report("slow", Some(9), 6), Some(0));
        assert_eq!(report("fast", Some(5), 28), Some(0), "a renewal is no advance");
        assert_eq!(report("fast", Some(5), 30), Some(300));
        assert_eq!(report("fast", None, 31), None);
    }
}
