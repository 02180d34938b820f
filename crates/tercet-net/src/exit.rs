//! Ends the process even if standard error is a full pipe, on which a write blocks.

use std::fmt::Display;
use std::time::Duration;
use std::{process, thread};

/// Longer than the second for which a flush of the log waits.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls `exit` on another thread after `OUTPUT_TIMEOUT`. Start it before printing a last message.
pub fn start_exit_timer(exit: impl FnOnce() + Send + 'static) {
    // Without the thread, the caller still exits unless its output blocks.
    _ = thread::Builder::new().name("exit-timer".to_owned()).spawn(|| {
        thread::sleep(OUTPUT_TIMEOUT);
        exit();
    });
}

/// Runs no destructors: every role and command survives being killed at any point.
pub fn exit_process(error: impl Display) -> ! {
    start_exit_timer(|| process::exit(1));
    eprintln!("error: {error}");
    process::exit(1)
}
