//! `tercet changes` and `tercet inspect`, which print the same lines: one from a running cluster, and
//! the other from a backup. `docs/changes.md` and `docs/inspect.md` are the manuals.

#![forbid(unsafe_code)]

mod feed;
mod format;
mod inspect;
mod remove_reader;

pub use feed::{ChangesArgs, run_changes};
pub use inspect::{InspectArgs, run_inspect};
pub use remove_reader::{RemoveReaderArgs, run_remove_reader};

/// Does not wait for a thread that is blocked on standard output.
fn run_command(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    tercet_net::threads::stop_runtime(runtime);
    result
}
