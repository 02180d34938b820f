//! SLOWLOG, COMMANDLOG, LATENCY, MONITOR, MEMORY, DEBUG and TIME.

use std::fmt::Write;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};

use super::{Origin, ServerContext, parse_integer, parse_keyword, quote_argument};
use crate::diagnostics::{ProcessUsage, read_unix_time};
use crate::replication::read_clocks;

const MAX_SLEEP_DURATION: Duration = Duration::from_secs(60);
const GRAPH_WIDTH: u64 = 40;

/// Expiry corrects only larger errors. Without a correction, TIME keeps its microseconds.
const MIN_CLOCK_CORRECTION: Duration = Duration::from_millis(900);

impl ServerContext<'_> {
    /// Applications derive deadlines from TIME, so it follows the clock that expiry uses.
    pub(super) fn execute_time(&mut self) {
        let expiry_time = Duration::from_millis(match self.execution.get_slot() {
            Some(_) => self.execution.get_locked_slot().log.resolve_wall_clock_ms(read_clocks()),
            None => self.node.ownership.residency.read_expiry_time_ms(0),
        });
        let mut time = read_unix_time();
        if !expiry_time.is_zero() && expiry_time.abs_diff(time) > MIN_CLOCK_CORRECTION {
            time = expiry_time;
        }
        let first_time = *self.execution.reported_time.get_or_insert(time);
        // Redis updates its clock again once a script is busy, so a loop on TIME ends.
        if time.abs_diff(first_time) < self.session.metadata.settings.busy_reply_threshold {
            time = first_time;
        }
        self.reply.write_array_header(2);
        self.reply.write_bulk_integer(time.as_secs());
        self.reply.write_bulk_integer(time.subsec_micros());
    }

    /// DEBUG SLEEP delays only its own connection. Clients' tests of timeouts use it.
    pub(super) async fn execute_debug(&mut self, operands: &[&[u8]]) -> CommandResult {
        let ("sleep", [_, seconds]) = (&*parse_keyword(operands[0]), operands) else {
            let message = "DEBUG supports only SLEEP. Use INFO, OBJECT or `tercet status`.";
            return Err(CommandError::Internal(message.into()));
        };
        let duration = (quote_argument(seconds).parse().ok())
            .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
            .filter(|duration| *duration <= MAX_SLEEP_DURATION)
            .ok_or_else(|| {
                CommandError::Internal(
                    format!("the duration must be from 0 to {MAX_SLEEP_DURATION:?}").into(),
                )
            })?;
        tokio::time::sleep(duration).await;
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_monitor(&mut self) -> CommandResult {
        if self.origin != Origin::Client {
            return Err("MONITOR isn't allowed for DENY BLOCKING client".into());
        }
        self.node.monitors.register(&self.session.client);
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_slowlog_get(&mut self, arguments: &[&[u8]]) -> CommandResult {
        match &arguments[2..] {
            [] => self.execute_commandlog_get(b"10", b"slow"),
            [count] => self.execute_commandlog_get(count, b"slow"),
            _ => Err(CommandError::from_subcommand_syntax(arguments)),
        }
    }

    pub(super) fn execute_commandlog_get(&mut self, count: &[u8], kind: &[u8]) -> CommandResult {
        let max_count = match parse_integer(count) {
            Ok(count @ -1..) => usize::try_from(count).unwrap_or(usize::MAX),
            _ => return Err("count should be greater than or equal to -1".into()),
        };
        self.node.command_logs.find_log(kind)?.write_entries(max_count, &mut self.reply);
        Ok(())
    }

    pub(super) fn execute_commandlog_len(&mut self, kind: &[u8]) -> CommandResult {
        self.reply.write_count(self.node.command_logs.find_log(kind)?.get_length());
        Ok(())
    }

    pub(super) fn execute_commandlog_reset(&mut self, kind: &[u8]) -> CommandResult {
        self.node.command_logs.find_log(kind)?.clear();
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_latency_latest(&mut self) {
        let events = self.node.latency_monitor.collect_events();
        self.reply.write_array_header(events.len());
        for (name, history) in events {
            let &(time, latency_ms) = history.samples.back().expect("an event has a sample");
            self.reply.write_array_header(4);
            self.reply.write_bulk(name);
            for value in [time, latency_ms, history.max_latency_ms] {
                self.reply.write_integer(value as i64);
            }
        }
    }

    pub(super) fn execute_latency_history(&mut self, event: &[u8]) {
        let mut events = self.node.latency_monitor.collect_events();
        let samples = events.remove(&*quote_argument(event)).unwrap_or_default().samples;
        self.reply.write_array_header(samples.len());
        for (time, latency_ms) in samples {
            self.reply.write_array_header(2);
            self.reply.write_integer(time as i64);
            self.reply.write_integer(latency_ms as i64);
        }
    }

    pub(super) fn execute_latency_graph(&mut self, event: &[u8]) -> CommandResult {
        let event = quote_argument(event);
        let history = (self.node.latency_monitor.collect_events().remove(&*event))
            .ok_or_else(|| format!("No samples available for event '{event}'"))?;
        let latencies = history.samples.iter().map(|sample| sample.1);
        let (high, low) = (latencies.clone().max().unwrap_or(0), latencies.min().unwrap_or(0));
        let mut text = format!(
            "{event} - high {high} ms, low {low} ms (all time high {} ms)\n",
            history.max_latency_ms
        );
        for (time, latency_ms) in history.samples {
            let age = read_unix_time().as_secs().saturating_sub(time);
            let bar = "#".repeat((latency_ms * GRAPH_WIDTH).div_ceil(high.max(1)) as usize);
            _ = writeln!(text, "{age:>6} s ago {latency_ms:>6} ms {bar}");
        }
        self.write_text(text);
        Ok(())
    }

    pub(super) fn execute_latency_doctor(&mut self) {
        let mut text = match self.session.metadata.settings.latency_threshold {
            Duration::MAX => "Latency monitoring is off. Set latency-monitor-threshold.\n".into(),
            threshold => format!("Events that took at least {threshold:?}:\n"),
        };
        for (name, history) in self.node.latency_monitor.collect_events() {
            let (count, max_ms) = (history.samples.len(), history.max_latency_ms);
            _ = writeln!(text, "{name}: {count} samples, at most {max_ms} ms. See SLOWLOG GET.");
        }
        self.write_text(text);
    }

    pub(super) fn execute_latency_histogram(&mut self, names: &[&[u8]]) {
        let names: Vec<_> = names.iter().map(|name| parse_keyword(name)).collect();
        let mut commands = self.node.statistics.collect_commands();
        commands.retain(|(spec, statistics)| {
            let is_match = |name: &String| name == spec.name || name == spec.get_root_name();
            statistics.durations.get_count() > 0 && (names.is_empty() || names.iter().any(is_match))
        });
        self.reply.write_map_header(commands.len());
        for (spec, statistics) in commands {
            let buckets = statistics.durations.collect_cumulative_buckets();
            self.reply.write_bulk(spec.name);
            self.reply.write_map_header(2);
            self.reply.write_bulk("calls");
            self.reply.write_integer(statistics.durations.get_count() as i64);
            self.reply.write_bulk("histogram_usec");
            self.reply.write_map_header(buckets.len());
            for (upper_bound_us, call_count) in buckets {
                self.reply.write_integer(upper_bound_us as i64);
                self.reply.write_integer(call_count as i64);
            }
        }
    }

    pub(super) fn execute_memory_doctor(&mut self) {
        let usage = ProcessUsage::read();
        let [key_count, _, dataset_bytes] = self.node.slots.sum_table_sizes();
        self.write_text(format!(
            "{key_count} keys use {dataset_bytes} bytes. jemalloc has allocated {} bytes, and {} \
             bytes are resident.\n",
            usage.allocated_bytes, usage.resident_bytes
        ));
    }

    pub(super) fn execute_memory_stats(&mut self) {
        let usage = ProcessUsage::read();
        let [key_count, _, dataset_bytes] = self.node.slots.sum_table_sizes();
        let fields = [
            ("peak.allocated", usage.peak_resident_bytes),
            ("total.allocated", usage.allocated_bytes),
            ("lua.caches", self.node.scripts.cache.get_size_bytes() as u64),
            ("overhead.total", usage.allocated_bytes.saturating_sub(dataset_bytes)),
            ("keys.count", key_count),
            ("keys.bytes-per-key", dataset_bytes.checked_div(key_count).unwrap_or(0)),
            ("dataset.bytes", dataset_bytes),
            ("allocator.resident", usage.resident_bytes),
        ];
        self.reply.write_map_header(fields.len() + 1);
        for (name, value) in fields {
            self.reply.write_bulk(name);
            self.reply.write_integer(value as i64);
        }
        self.reply.write_bulk("fragmentation");
        self.reply.write_double(usage.get_fragmentation_ratio());
    }
}
