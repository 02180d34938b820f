//! What a restore has changed, or would change.

use std::collections::BTreeSet;
use std::fmt::Write;

use tercet_archive::format::format_time;
use tercet_loader::quote_bytes;

use super::RestoreArgs;

const MAX_LISTED_KEY_COUNT: usize = 1000;

#[derive(Default)]
pub struct Report {
    pub restored_count: u64,
    /// The restored keys that the cluster had.
    pub replaced_count: u64,
    /// The indexes of the selectors that match a restored key.
    pub matched_selectors: BTreeSet<usize>,
    /// The selected keys that the cluster had and the backup lacks.
    extra_count: usize,
    /// The first of them.
    extra_keys: BTreeSet<Vec<u8>>,
}

impl Report {
    pub fn add_extra_keys(&mut self, keys: impl IntoIterator<Item = Vec<u8>>) {
        for key in keys {
            self.extra_count += usize::from(self.extra_keys.insert(key));
            if self.extra_keys.len() > MAX_LISTED_KEY_COUNT {
                self.extra_keys.pop_last();
            }
        }
    }

    pub fn format_summary(&self, args: &RestoreArgs, backup_name: &str) -> String {
        let Self { restored_count, replaced_count, extra_count, .. } = *self;
        let verb = if args.dry_run { "Would restore" } else { "Restored" };
        let time = args.time.map(|time_ms| format!(" as of {}", format_time(time_ms)));
        let mut text = format!(
            "{verb} {restored_count} keys from backup {backup_name}{}.{}",
            time.unwrap_or_default(),
            args.filter.describe_unmatched(&self.matched_selectors)
        );
        if args.dry_run && replaced_count > 0 {
            _ = write!(text, "\nWould replace {replaced_count} existing keys.");
        }
        if extra_count > 0 {
            let verb = match (args.dry_run, args.exact) {
                (false, false) => "Kept",
                (false, true) => "Deleted",
                (true, false) => "Would keep",
                (true, true) => "Would delete",
            };
            let advice = if args.exact { "" } else { "; --exact deletes them" };
            _ = write!(text, "\n{verb} {extra_count} keys that the backup lacks{advice}:");
            self.extra_keys.iter().for_each(|key| _ = write!(text, "\n  {}", quote_bytes(key)));
        }
        if let unlisted_count @ 1.. = extra_count - self.extra_keys.len() {
            _ = write!(text, "\n  and {unlisted_count} more");
        }
        if args.part.list_slots().is_some() && !args.dry_run {
            text += "\nThe cluster is not ready until this command succeeds with --finish in place of --slots.";
        }
        text
    }
}
