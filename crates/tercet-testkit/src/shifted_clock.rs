//! Wrong clocks for single processes, through `tercet-clock-shift`. Only for x86-64.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::Node;

/// The clocks of one simulated machine.
pub struct ShiftedClock {
    offset_file: File,
    environment: [(&'static str, String); 2],
}

impl ShiftedClock {
    /// Creates the file `path`, for a wall clock that is `offset_ms` ahead.
    pub fn create(path: &Path, offset_ms: i64) -> Self {
        let executable = std::env::current_exe().expect("cannot find the current executable");
        let library = executable.with_file_name("libtercet_clock_shift.so");
        assert!(library.is_file(), "{library:?} is not built");
        let clock = Self {
            offset_file: File::create(path).expect("cannot create the offset file"),
            environment: [
                ("LD_PRELOAD", library.display().to_string()),
                ("CLOCK_OFFSET_FILE", path.display().to_string()),
            ],
        };
        clock.set_offsets(offset_ms, 0);
        clock
    }

    /// Takes effect at once, in running processes too.
    pub fn set_offsets(&self, wall_clock_ms: i64, monotonic_ms: i64) {
        let offsets = [wall_clock_ms, monotonic_ms].map(|ms| (ms * 1_000_000).to_ne_bytes());
        self.offset_file.write_all_at(offsets.as_flattened(), 0).expect("cannot write the offsets");
    }

    /// The variables that give a command these clocks.
    pub fn get_environment(&self) -> [(&'static str, String); 2] {
        self.environment.clone()
    }

    /// Gives `node` these clocks from its next start on.
    pub fn apply_to_node(&self, node: &mut Node) {
        let variables = self.environment.iter().map(|(name, value)| format!("{name}={value}"));
        node.argv.splice(..0, ["env".to_owned()].into_iter().chain(variables));
    }
}
