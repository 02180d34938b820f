//! `tercet inspect`.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use tercet_archive::catalog::{Backup, find_latest_time};
use tercet_archive::format::format_time;
use tercet_archive::{
    KeyFilter, Location, LocationArgs, LogRecord, ReplayedSlot, SelectionArgs, SlotContents,
    parse_time, replay_slots,
};
use tercet_data::effect::{EffectClass, KeyState, decode_effects};
use tercet_log::{Lsn, Slot};

use crate::format::{LineWriter, is_selected, write_record};

#[derive(Clone, Debug, clap::Args)]
pub struct InspectArgs {
    #[command(flatten)]
    location: LocationArgs,

    #[command(flatten)]
    filter: KeyFilter,

    /// Print the keys as of this time, such as 2027-01-08T12:30:00.250Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with_all = ["since", "until"])]
    time: Option<u64>,

    /// Print the keys as of this time, and then each later change
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,

    /// End the changes at this time [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "since")]
    until: Option<u64>,

    #[command(flatten)]
    selection: SelectionArgs,
}

/// The selected keys of one slot, and their later changes.
struct History<'a> {
    filter: &'a KeyFilter,
    keys: BTreeMap<Vec<u8>, KeyState>,
    end_ms: u64,
    /// Each after the latest time of any record up to it. That keeps the log's order in a sort.
    records: Vec<(u64, LogRecord)>,
    latest_ms: u64,
}

impl SlotContents for History<'_> {
    fn apply_effects(&mut self, effects: &[u8]) -> Result<()> {
        for effect in decode_effects(effects) {
            let effect = effect?;
            if effect.class() == EffectClass::Clear {
                self.keys.clear();
            } else if is_selected(&effect, |key| self.filter.selects_key(key)) {
                self.keys.entry(effect.key.to_vec()).or_default().apply_effect(effect)?;
            }
        }
        Ok(())
    }

    fn add_later_record(&mut self, record: LogRecord) {
        if record.is_write_after(self.latest_ms) {
            self.latest_ms = record.timestamp_ms;
        }
        let has_lines = |record: &LogRecord| {
            let selects_key = |key: &[u8]| self.filter.selects_key(key);
            decode_effects(&record.effects)
                .any(|effect| effect.map_or(true, |effect| is_selected(&effect, selects_key)))
        };
        if self.latest_ms <= self.end_ms && has_lines(&record) {
            self.records.push((self.latest_ms, record));
        }
    }
}

type Histories<'a> = BTreeMap<Slot, ReplayedSlot<History<'a>>>;

struct Inspection<'a> {
    args: &'a InspectArgs,
    location: Location,
    has_output: bool,
}

pub fn run_inspect(args: InspectArgs) -> Result<()> {
    ensure!(!args.filter.selects_all(), "pass --key or --hash-tag");
    ensure!(args.until.is_none() || args.since <= args.until, "--until is earlier than --since");
    crate::run_command(async {
        let location = Location::open(&args.location, false)?;
        let mut inspection = Inspection { args: &args, location, has_output: false };
        match args.since {
            Some(since_ms) => inspection.print_history(since_ms).await?,
            None => inspection.print_state().await?,
        }
        ensure!(inspection.has_output, "the backup has no such key at that time");
        Ok(())
    })
}

impl<'a> Inspection<'a> {
    async fn replay_backup(
        &self,
        backup: &Backup,
        time_ms: u64,
        end_ms: u64,
    ) -> Result<Histories<'a>> {
        let filter = &self.args.filter;
        let create_history =
            || History { filter, keys: BTreeMap::new(), end_ms, records: Vec::new(), latest_ms: 0 };
        replay_slots(&self.location, backup, &filter.list_slots(), time_ms, create_history).await
    }

    fn print_lines(&mut self, lines: &[u8]) -> Result<()> {
        self.has_output |= !lines.is_empty();
        std::io::stdout().write_all(lines).context("cannot write to standard output")
    }

    fn print_keys(
        &mut self,
        histories: &Histories,
        time_ms: u64,
        expiry_time_ms: u64,
    ) -> Result<()> {
        let mut lines = Vec::new();
        for (&slot, history) in histories {
            let mut writer =
                LineWriter::start_snapshot(&mut lines, slot, history.applied_lsn, Some(time_ms));
            writer.expiry_time_ms = expiry_time_ms;
            history
                .contents
                .keys
                .iter()
                .try_for_each(|(key, state)| writer.write_key(key, state))?;
            writer.finish();
        }
        self.print_lines(&lines)
    }

    async fn print_state(&mut self) -> Result<()> {
        let InspectArgs { time, selection, .. } = self.args;
        let backup = Backup::find(&self.location, &selection.select_time(*time)).await?;
        let histories = self.replay_backup(&backup, time.unwrap_or(u64::MAX), 0).await?;
        let time_ms = time.unwrap_or(backup.get_last_manifest().start_ms);
        self.print_keys(&histories, time_ms, time_ms)
    }

    /// Prints the records after `printed_lsns`, and advances those.
    fn print_records(
        &mut self,
        histories: Histories,
        printed_lsns: &mut BTreeMap<Slot, Lsn>,
    ) -> Result<()> {
        let mut records = Vec::new();
        for (slot, ReplayedSlot { contents, snapshot_lsn, last_lsn, .. }) in histories {
            let printed_lsn = printed_lsns.entry(slot).or_insert(snapshot_lsn);
            if snapshot_lsn > *printed_lsn {
                bail!(
                    "no backup has the records of slot {slot} from LSN {} to {snapshot_lsn}",
                    *printed_lsn + 1
                );
            }
            records.extend(
                contents
                    .records
                    .into_iter()
                    .filter(|(_, record)| record.position.lsn > *printed_lsn),
            );
            *printed_lsn = last_lsn.max(*printed_lsn);
        }
        records.sort_by_key(|(time_ms, _)| *time_ms);
        let mut lines = Vec::new();
        for (_, record) in records {
            write_record(&mut lines, &record, |key| self.args.filter.selects_key(key))?;
        }
        self.print_lines(&lines)
    }

    /// Continues in a later backup whenever one ends.
    async fn print_history(&mut self, since_ms: u64) -> Result<()> {
        let InspectArgs { until, selection, .. } = self.args;
        let end_ms = match *until {
            Some(until_ms) => until_ms,
            None => find_latest_time(&self.location, &selection.select_time(None)).await?,
        };
        let (mut time_ms, mut printed_lsns) = (since_ms, BTreeMap::new());
        loop {
            let is_first = time_ms == since_ms;
            let result =
                Backup::find_span(&self.location, &selection.select_time(Some(time_ms)), end_ms)
                    .await;
            let mut backup = match is_first {
                true => result?,
                false => result
                    .with_context(|| format!("the history ends at {}", format_time(time_ms - 1)))?,
            };
            backup.remove_tail();
            let histories =
                self.replay_backup(&backup, if is_first { since_ms } else { 0 }, end_ms).await?;
            if is_first {
                // A key that has expired stays until the line of its deletion.
                self.print_keys(&histories, since_ms, 0)?;
            }
            self.print_records(histories, &mut printed_lsns)?;
            time_ms = backup.get_last_undisputed_time().unwrap_or(0).max(time_ms) + 1;
            if time_ms > end_ms {
                tracing::info!("the history is complete up to {}", format_time(end_ms));
                return Ok(());
            }
        }
    }
}
