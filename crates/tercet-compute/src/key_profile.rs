//! HOTKEYS: the keys that take the most time or traffic while an operator has asked for a profile.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};
use tercet_commands::CommandResult;
use tercet_log::{Slot, SlotRange};
use tercet_resp::ReplyWriter;

use crate::diagnostics::{read_cpu_seconds, read_unix_time};
use crate::key_statistics::MAX_KEY_BYTES;

pub(crate) const MAX_KEY_COUNT: usize = 64;
/// Event loops that execute commands of different slots then seldom share a lock.
const SHARD_COUNT: usize = 16;
/// A full shard keeps [`MAX_KEY_COUNT`] keys for each metric, so the result is approximate.
const MAX_SHARD_KEY_COUNT: usize = 16 * MAX_KEY_COUNT;

/// Nanoseconds, and the bytes of arguments and replies.
pub(crate) type Usage = [u64; 2];

fn add_usage(total: &mut Usage, usage: Usage) {
    *total = [total[0] + usage[0], total[1] + usage[1]];
}

pub(crate) struct ProfileOptions {
    /// Which parts of a [`Usage`] are reported.
    pub has_metrics: [bool; 2],
    pub key_count: usize,
    pub duration: Duration,
    pub sample_ratio: u32,
    /// `None` selects all.
    pub slots: Option<BTreeSet<Slot>>,
}

#[derive(Default)]
struct Shard {
    keys: HashMap<Vec<u8>, Usage>,
    /// Of all commands, of those in the selected slots, and of the sampled ones among those.
    totals: [Usage; 3],
}

impl Shard {
    fn add_key(&mut self, key: &[u8], usage: Usage) {
        if let Some(total) = self.keys.get_mut(key) {
            return add_usage(total, usage);
        }
        if self.keys.len() == MAX_SHARD_KEY_COUNT {
            let limits = [0, 1].map(|metric| {
                let mut values = Vec::from_iter(self.keys.values().map(|usage| usage[metric]));
                *values.select_nth_unstable(MAX_SHARD_KEY_COUNT - MAX_KEY_COUNT - 1).1
            });
            self.keys.retain(|_, usage| usage[0] > limits[0] || usage[1] > limits[1]);
        }
        self.keys.insert(key.to_vec(), usage);
    }
}

/// The Unix time, and the process's user and system time in seconds.
type Reading = (Duration, [f64; 2]);

fn take_reading() -> Reading {
    (read_unix_time(), read_cpu_seconds())
}

struct Profile {
    options: ProfileOptions,
    start: Reading,
    end: Option<Reading>,
    shards: [CachePadded<Mutex<Shard>>; SHARD_COUNT],
}

impl Profile {
    fn is_overdue(&self) -> bool {
        read_unix_time().saturating_sub(self.start.0) >= self.options.duration
    }
}

#[derive(Default)]
pub(crate) struct KeyProfiler {
    is_active: AtomicBool,
    profile: RwLock<Option<Box<Profile>>>,
}

impl KeyProfiler {
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    /// Ends a profile whose duration has passed. Fails if one is still running.
    fn check_stopped(&self, message: &'static str) -> CommandResult {
        if self.profile.read().as_ref().is_some_and(|profile| profile.is_overdue()) {
            self.stop_profile();
        }
        if self.is_active() { Err(message.into()) } else { Ok(()) }
    }

    pub fn start_profile(&self, options: ProfileOptions) -> CommandResult {
        self.check_stopped("hotkey tracking session already in progress")?;
        let profile = &mut *self.profile.write();
        let (start, shards) = (take_reading(), Default::default());
        *profile = Some(Box::new(Profile { options, start, end: None, shards }));
        self.is_active.store(true, Relaxed);
        Ok(())
    }

    /// Returns whether a profile was running.
    pub fn stop_profile(&self) -> bool {
        let profile = &mut *self.profile.write();
        profile.iter_mut().for_each(|profile| _ = profile.end.get_or_insert_with(take_reading));
        self.is_active.swap(false, Relaxed)
    }

    pub fn reset_profile(&self) -> CommandResult {
        self.check_stopped("hotkey tracking session in progress, stop tracking first")?;
        self.profile.write().take_if(|profile| profile.end.is_some());
        Ok(())
    }

    /// The keys of a command share its time, and each counts all of its bytes.
    #[cold]
    pub fn record_command(&self, slot: Option<Slot>, keys: &[&[u8]], usage: Usage) {
        let guard = self.profile.read();
        let Some(profile) = guard.as_ref().filter(|profile| profile.end.is_none()) else { return };
        if profile.is_overdue() {
            drop(guard);
            self.stop_profile();
            return;
        }
        let ProfileOptions { slots, sample_ratio, .. } = &profile.options;
        let is_selected =
            slots.as_ref().is_none_or(|slots| slot.is_some_and(|slot| slots.contains(&slot)));
        let is_sampled = is_selected && rand::random_ratio(1, *sample_ratio);
        let shard = &mut *profile.shards[usize::from(slot.unwrap_or(0)) % SHARD_COUNT].lock();
        let total_count = 1 + usize::from(is_selected) + usize::from(is_sampled);
        shard.totals[..total_count].iter_mut().for_each(|total| add_usage(total, usage));
        for key in keys.iter().filter(|key| is_sampled && key.len() <= MAX_KEY_BYTES) {
            shard.add_key(key, [usage[0] / keys.len() as u64, usage[1]]);
        }
    }

    pub fn write_profile(&self, reply: &mut ReplyWriter) {
        _ = self.check_stopped("");
        let guard = self.profile.read();
        let Some(Profile { options, start, end, shards }) = guard.as_deref() else {
            return reply.write_null();
        };
        let (mut keys, mut totals) = (Vec::new(), [Usage::default(); 3]);
        for shard in shards.iter().map(|shard| shard.lock()) {
            keys.extend(shard.keys.iter().map(|(key, usage)| (key.clone(), *usage)));
            totals.iter_mut().zip(shard.totals).for_each(|(total, usage)| add_usage(total, usage));
        }
        let ([all, selected, sampled], now) = (totals, end.unwrap_or_else(take_reading));
        let [has_cpu, has_net] = options.has_metrics;
        let (has_slots, is_sampling) = (options.slots.is_some(), options.sample_ratio > 1);
        let get_cpu_ms = |index: usize| ((now.1[index] - start.1[index]) * 1000.0) as u64;
        let figures = [
            ("tracking-active", true, end.is_none().into()),
            ("sample-ratio", true, options.sample_ratio.into()),
            ("sampled-commands-selected-slots-us", has_slots && is_sampling, sampled[0] / 1000),
            ("all-commands-selected-slots-us", has_slots, selected[0] / 1000),
            ("all-commands-all-slots-us", true, all[0] / 1000),
            ("net-bytes-sampled-commands-selected-slots", has_slots && is_sampling, sampled[1]),
            ("net-bytes-all-commands-selected-slots", has_slots, selected[1]),
            ("net-bytes-all-commands-all-slots", true, all[1]),
            ("collection-start-time-unix-ms", true, start.0.as_millis() as u64),
            (
                "collection-duration-ms",
                true,
                now.0.saturating_sub(start.0).min(options.duration).as_millis() as u64,
            ),
            ("total-cpu-time-user-ms", has_cpu, get_cpu_ms(0)),
            ("total-cpu-time-sys-ms", has_cpu, get_cpu_ms(1)),
            ("total-net-bytes", has_net, all[1]),
        ];
        let figures = Vec::from_iter(figures.into_iter().filter(|figure| figure.1));
        reply.write_array_header(1);
        reply.write_map_header(figures.len() + 1 + usize::from(has_cpu) + usize::from(has_net));
        for (name, _, value) in figures {
            reply.write_bulk(name);
            reply.write_integer(value as i64);
        }
        reply.write_bulk("selected-slots");
        write_slot_ranges(options.slots.as_ref(), reply);
        for (metric, name, unit) in [(0, "by-cpu-time-us", 1000), (1, "by-net-bytes", 1)] {
            if options.has_metrics[metric] {
                keys.sort_unstable_by_key(|(_, usage)| std::cmp::Reverse(usage[metric]));
                reply.write_bulk(name);
                reply.write_array_header(2 * keys.len().min(options.key_count));
                for (key, usage) in keys.iter().take(options.key_count) {
                    reply.write_bulk(key);
                    reply.write_integer((usage[metric] / unit) as i64);
                }
            }
        }
    }
}

/// A range of one slot has one element.
fn write_slot_ranges(slots: Option<&BTreeSet<Slot>>, reply: &mut ReplyWriter) {
    let slots = slots.map_or_else(
        || Vec::from_iter(SlotRange::ALL.iter()),
        |slots| slots.iter().copied().collect(),
    );
    let ranges = Vec::from_iter(slots.chunk_by(|left, right| left + 1 == *right));
    reply.write_array_header(ranges.len());
    for range in ranges {
        let bounds = &[range[0], range[range.len() - 1]][..range.len().min(2)];
        reply.write_array_header(bounds.len());
        bounds.iter().for_each(|&slot| reply.write_count(slot.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_keeps_the_heaviest_key_of_each_metric_among_many() {
        let mut shard = Shard::default();
        for index in 0..100_000 {
            shard.add_key(index.to_string().as_bytes(), [10, 10]);
            if index % 100 == 0 {
                shard.add_key(b"slow", [20, 1]);
                shard.add_key(b"large", [1, 20]);
            }
        }
        assert!(shard.keys.len() <= MAX_SHARD_KEY_COUNT);
        assert_eq!(
            [&b"slow"[..], b"large"].map(|key| shard.keys[key]),
            [[20_000, 1000], [1000, 20_000]]
        );
    }
}
