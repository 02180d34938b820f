//! Limits on a process's disk reads, like those of a cloud volume, and on its CPU time.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

#[derive(Clone, Copy, Debug)]
pub struct ReadLimit {
    pub reads_per_second: u64,
    pub bytes_per_second: u64,
}

/// A cgroup of one process, until it is dropped. Requires root.
pub(crate) struct LimitedProcess {
    pid: u32,
    directory: PathBuf,
    original_directory: PathBuf,
}

impl LimitedProcess {
    /// Limits the reads of `pid` from the disk that holds `data_directory`.
    pub fn new(pid: u32, data_directory: &Path, limit: ReadLimit) -> anyhow::Result<Self> {
        let ReadLimit { reads_per_second, bytes_per_second } = limit;
        let device = find_disk_number(data_directory)?;
        let v1_settings = [
            ("blkio.throttle.read_iops_device", format!("{device} {reads_per_second}")),
            ("blkio.throttle.read_bps_device", format!("{device} {bytes_per_second}")),
        ];
        let v2_value = format!("{device} riops={reads_per_second} rbps={bytes_per_second}");
        Self::create_group(pid, "blkio", v1_settings, ("io.max", v2_value))
    }

    /// Lets `pid` run for `quota` in each `period`.
    pub fn limit_cpu_time(pid: u32, quota: Duration, period: Duration) -> anyhow::Result<Self> {
        let [quota, period] = [quota, period].map(|time| time.as_micros().to_string());
        let v2_setting = ("cpu.max", format!("{quota} {period}"));
        let v1_settings = [("cpu.cfs_period_us", period), ("cpu.cfs_quota_us", quota)];
        Self::create_group(pid, "cpu", v1_settings, v2_setting)
    }

    /// The controller belongs to either cgroup v1 or v2, which name its files differently.
    fn create_group(
        pid: u32,
        v1_controller: &str,
        v1_settings: [(&str, String); 2],
        v2_setting: (&str, String),
    ) -> anyhow::Result<Self> {
        let groups = std::fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
        let find_group = |controller| {
            groups.lines().find_map(|line| {
                let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
                controllers.split(',').any(|name| name == controller).then_some(group)
            })
        };
        let (root, group, settings) = match find_group(v1_controller) {
            Some(group) => (Path::new(CGROUP_ROOT).join(v1_controller), group, v1_settings.into()),
            None => {
                let group = find_group("").context("the process has no cgroup")?;
                (CGROUP_ROOT.into(), group, vec![v2_setting])
            }
        };
        let directory = root.join(format!("tercet-bench-{pid}"));
        std::fs::create_dir(&directory)
            .with_context(|| format!("cannot create {directory:?}; limits require root"))?;
        let process = Self { pid, directory, original_directory: root.join(group) };
        for (name, value) in settings.into_iter().chain([("cgroup.procs", pid.to_string())]) {
            let path = process.directory.join(name);
            std::fs::write(&path, &value)
                .with_context(|| format!("cannot write {value:?} to {path:?}"))?;
        }
        Ok(process)
    }
}

impl Drop for LimitedProcess {
    fn drop(&mut self) {
        // The process may have ended.
        _ = std::fs::write(self.original_directory.join("cgroup.procs"), self.pid.to_string());
        _ = std::fs::remove_dir(&self.directory);
    }
}

/// Returns `MAJOR:MINOR` of the disk that holds `path`. A partition cannot be limited.
fn find_disk_number(path: &Path) -> anyhow::Result<String> {
    let device = crate::resources::find_block_device(path)?;
    let disk = if device.join("partition").exists() { device.join("..") } else { device };
    Ok(std::fs::read_to_string(disk.join("dev"))?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::{Command, Stdio};
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    #[ignore = "requires root"]
    fn reads_are_limited_until_the_cgroup_is_removed() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&[1; 100 * 4096]).and_then(|()| file.as_file().sync_all()).unwrap();
        let script = r#"read -r _; dd if="$1" of=/dev/null bs=4096 iflag=direct status=none"#;
        let mut command = Command::new("sh");
        command.args(["-c", script, "reader"]).arg(file.path()).stdin(Stdio::piped());
        let mut reader = command.spawn().unwrap();
        let limit = ReadLimit { reads_per_second: 100, bytes_per_second: 1 << 30 };
        let process = LimitedProcess::new(reader.id(), file.path(), limit).unwrap();
        let (directory, start_time) = (process.directory.clone(), Instant::now());
        assert!(reader.wait().unwrap().success());
        assert!(start_time.elapsed() > Duration::from_millis(700));
        drop(process);
        assert!(!directory.exists());
    }
}
