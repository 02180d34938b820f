//! The output of a running migration.

use std::time::Duration;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Unlike `println!`, this does not end a migration because the reader of its output has exited.
pub fn print_line(line: impl std::fmt::Display) {
    use std::io::Write;
    _ = writeln!(std::io::stdout(), "{line}");
}

/// Runs `work`, and prints a line each second.
pub async fn run_with_progress<T>(
    work: impl Future<Output = T>,
    format_progress: impl AsyncFn() -> String,
) -> T {
    let report = async {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            print_line(format_progress().await);
        }
    };
    tokio::select! {
        result = work => result,
        result = report => result,
    }
}
