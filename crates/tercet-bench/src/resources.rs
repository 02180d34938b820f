//! CPU time, memory and disk traffic of server processes, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time, including that of reaped children.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_write_bytes: u64,
    /// Whether the disk counters omit a process. Only root can read those of a Tercet node.
    #[serde(default)]
    pub is_disk_unavailable: bool,
}

impl Usage {
    pub fn add(&mut self, other: &Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.rss_bytes += other.rss_bytes;
        self.disk_read_bytes += other.disk_read_bytes;
        self.disk_write_bytes += other.disk_write_bytes;
        self.is_disk_unavailable |= other.is_disk_unavailable;
    }

    /// Returns the bytes read from and written to disk, if they are known.
    pub fn get_disk_bytes(&self) -> Option<(f64, f64)> {
        (!self.is_disk_unavailable)
            .then_some((self.disk_read_bytes as f64, self.disk_write_bytes as f64))
    }

    /// Subtracts the cumulative counters of `earlier`, and keeps `rss_bytes`.
    pub fn subtract_counters(&mut self, earlier: &Self) {
        self.cpu_seconds -= earlier.cpu_seconds;
        self.disk_read_bytes = self.disk_read_bytes.saturating_sub(earlier.disk_read_bytes);
        self.disk_write_bytes = self.disk_write_bytes.saturating_sub(earlier.disk_write_bytes);
    }
}

pub type UsageByRole = BTreeMap<String, Usage>;

pub fn sum_usage(usage_by_role: &UsageByRole) -> Usage {
    let mut total = Usage::default();
    usage_by_role.values().for_each(|usage| total.add(usage));
    total
}

/// A shared set of server processes. A process that has ended keeps its last sampled counters.
#[derive(Clone, Default)]
pub struct ProcessMonitor(Arc<Mutex<HashMap<u32, (String, Usage)>>>);

impl ProcessMonitor {
    pub fn add_process(&self, role: &str, pid: u32) {
        self.0.lock().unwrap().entry(pid).or_insert_with(|| (role.to_owned(), Usage::default()));
    }

    pub fn list_pids(&self) -> Vec<u32> {
        self.0.lock().unwrap().keys().copied().collect()
    }

    /// Returns the usage since each process started.
    pub fn sample_usage(&self) -> UsageByRole {
        let mut usage_by_role = UsageByRole::new();
        for (&pid, (role, usage)) in self.0.lock().unwrap().iter_mut() {
            *usage = read_usage(pid).unwrap_or(Usage { rss_bytes: 0, ..*usage });
            usage_by_role.entry(role.clone()).or_default().add(usage);
        }
        usage_by_role
    }
}

pub(crate) fn read_usage(pid: u32) -> Option<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // Numbered as in proc_pid_stat(5), where the field after the command name is 3.
    let get_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let tick_count = (14..=17).map(get_field).sum::<Option<u64>>()?;
    let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let get_io_counter = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
    Some(Usage {
        cpu_seconds: tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
        rss_bytes: get_field(24)? * rustix::param::page_size() as u64,
        disk_read_bytes: get_io_counter("read_bytes: ").unwrap_or(0),
        disk_write_bytes: get_io_counter("write_bytes: ").unwrap_or(0),
        is_disk_unavailable: io.is_empty(),
    })
}

/// Returns the sysfs directory of the block device that holds `path`.
pub(crate) fn find_block_device(path: &Path) -> anyhow::Result<PathBuf> {
    let device = rustix::fs::stat(path)?.st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    std::fs::canonicalize(format!("/sys/dev/block/{major}:{minor}"))
        .with_context(|| format!("{path:?} is not on a block device; set TMPDIR"))
}

/// The machine's CPU time since boot, in clock ticks.
#[derive(Clone, Copy, Default)]
pub(crate) struct MachineTime {
    stolen_ticks: u64,
    runnable_ticks: u64,
}

impl MachineTime {
    pub fn read() -> Self {
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
        let [user, nice, system, _, _, irq, soft_irq, stolen_ticks, ..] = ticks[..] else {
            return Self::default();
        };
        Self { stolen_ticks, runnable_ticks: user + nice + system + irq + soft_irq + stolen_ticks }
    }

    /// Returns the share of non-idle CPU time since `earlier` that the hypervisor withheld.
    pub fn get_steal_percent(self, earlier: Self) -> f64 {
        let stolen_ticks = self.stolen_ticks.saturating_sub(earlier.stolen_ticks);
        100.0 * stolen_ticks as f64
            / self.runnable_ticks.saturating_sub(earlier.runnable_ticks).max(1) as f64
    }
}

/// Raises the soft limit on open files to the hard limit. Child processes inherit it.
pub fn raise_file_limit() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
