//! This node's recent denials, for ACL LOG.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tercet_resp::ReplyWriter;

use super::Denial;
use crate::clients::{Client, Origin, describe_client};
use crate::diagnostics::read_unix_time;

/// Equal denials within this interval and this many entries share an entry.
const GROUPING_INTERVAL: Duration = Duration::from_secs(60);
const GROUPING_ENTRY_COUNT: usize = 10;

struct Entry {
    id: u64,
    count: u64,
    /// The denial, what issued the command, and the user's name.
    cause: (Denial, Origin, String),
    client_description: String,
    creation_time: Duration,
    update_time: Duration,
}

#[derive(Default)]
struct Entries {
    /// The newest is first.
    entries: VecDeque<Entry>,
    entry_count: u64,
    denial_counts: [u64; 4],
}

#[derive(Default)]
pub(crate) struct AclLog(Mutex<Entries>);

impl AclLog {
    #[cold]
    pub fn record_denial(
        &self,
        client: &Client,
        user_name: &str,
        denial: &Denial,
        origin: Origin,
        max_entry_count: usize,
    ) {
        let (now, client_description) = (read_unix_time(), describe_client(client));
        let cause = (denial.clone(), origin, user_name.to_owned());
        let log = &mut *self.0.lock();
        log.denial_counts[denial.get_components().0] += 1;
        let index = (log.entries.iter().take(GROUPING_ENTRY_COUNT))
            .position(|entry| entry.cause == cause && now < entry.update_time + GROUPING_INTERVAL);
        let (id, count, creation_time) = match index.and_then(|index| log.entries.remove(index)) {
            Some(entry) => (entry.id, entry.count + 1, entry.creation_time),
            None => {
                log.entry_count += 1;
                (log.entry_count - 1, 1, now)
            }
        };
        let entry = Entry { id, count, cause, client_description, creation_time, update_time: now };
        log.entries.push_front(entry);
        log.entries.truncate(max_entry_count);
    }

    /// In the order of the variants of [`Denial`].
    pub fn get_denial_counts(&self) -> [u64; 4] {
        self.0.lock().denial_counts
    }

    pub fn clear(&self) {
        self.0.lock().entries.clear();
    }

    pub fn write_entries(&self, max_count: usize, reply: &mut ReplyWriter) {
        let entries = &self.0.lock().entries;
        reply.write_array_header(entries.len().min(max_count));
        for entry in entries.iter().take(max_count) {
            let (denial, origin, user_name) = &entry.cause;
            let (_, reason, object) = denial.get_components();
            let context = match origin {
                Origin::Client => "toplevel",
                Origin::Transaction => "multi",
                Origin::Script => "lua",
            };
            reply.write_map_header(10);
            reply.write_bulk("count");
            reply.write_integer(entry.count as i64);
            for text in ["reason", reason, "context", context, "object", object, "username"] {
                reply.write_bulk(text);
            }
            reply.write_bulk(user_name);
            reply.write_bulk("age-seconds");
            let age = read_unix_time().saturating_sub(entry.update_time);
            reply.write_double(age.as_millis() as f64 / 1000.0);
            reply.write_bulk("client-info");
            reply.write_bulk(&entry.client_description);
            for (name, value) in [
                ("entry-id", entry.id.into()),
                ("timestamp-created", entry.creation_time.as_millis()),
                ("timestamp-last-updated", entry.update_time.as_millis()),
            ] {
                reply.write_bulk(name);
                reply.write_integer(value as i64);
            }
        }
    }
}
