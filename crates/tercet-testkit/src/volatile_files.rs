//! The files in `/dev/shm` that nodes leave for their next start.

use std::fs;

const DIRECTORY: &str = "/dev/shm/";

/// Removes the recorded files when dropped. Thousands of test clusters would fill a small `/dev/shm`.
#[derive(Default)]
pub(crate) struct VolatileFiles {
    /// A controller also has files that it opens only briefly, whose paths start with these.
    path_prefixes: Vec<String>,
}

impl VolatileFiles {
    pub fn record_process(&mut self, pid: u32) {
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let targets = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
        let mappings = fs::read_to_string(format!("/proc/{pid}/maps")).unwrap_or_default();
        let mapped_paths = mappings.split_whitespace().map(str::to_owned);
        let paths = targets.map(|path| path.display().to_string()).chain(mapped_paths);
        self.path_prefixes
            .extend(paths.filter(|path| path.starts_with(&format!("{DIRECTORY}tercet-"))));
    }
}

impl Drop for VolatileFiles {
    fn drop(&mut self) {
        for path in
            fs::read_dir(DIRECTORY).into_iter().flatten().flatten().map(|entry| entry.path())
        {
            if self.path_prefixes.iter().any(|prefix| path.to_string_lossy().starts_with(prefix)) {
                _ = fs::remove_file(path);
            }
        }
    }
}
