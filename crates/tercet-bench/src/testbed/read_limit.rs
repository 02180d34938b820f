//! Limits on a process's disk reads, like those of a cloud volume.

use std::path::{Path, PathBuf};

use anyhow::Context;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

#[derive(Clone, Copy, Debug)]
pub struct ReadLimit {
    pub reads_per_second: u64,
    pub bytes_per_second: u64,
}

/// A block I/O cgroup of one process, until it is dropped. Requires root.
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
        let groups = std::fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
        let find_group = |prefix| groups.lines().find_map(|line| Some(line.split_once(prefix)?.1));
        // The controller belongs to either cgroup v1 or v2, which name it and its files differently.
        let (root, group, settings) = match find_group(":blkio:/") {
            Some(group) => (
                Path::new(CGROUP_ROOT).join("blkio"),
                group,
                vec![
                    ("blkio.throttle.read_iops_device", format!("{device} {reads_per_second}")),
                    ("blkio.throttle.read_bps_device", format!("{device} {bytes_per_second}")),
                ],
            ),
            None => (
                CGROUP_ROOT.into(),
                find_group("0::/").context("the process has no block I/O cgroup")?,
                vec![(
                    "io.max",
                    format!("{device} riops={reads_per_second} rbps={bytes_per_second}"),
                )],
            ),
        };
        let directory = root.join(format!("tercet-bench-{pid}"));
        std::fs::create_dir(&directory)
            .with_context(|| format!("cannot create {directory:?}; disk limits require root"))?;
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
