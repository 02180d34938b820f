//! Orderly termination of a tool.

use anyhow::{Result, bail};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// While this exists, SIGINT and SIGTERM do not end the process.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn listen() -> Result<Self> {
        Ok(Self([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]))
    }

    /// Runs `work`, unless a signal cancels it.
    pub async fn run<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            result = work => result,
            _ = interrupt.recv() => bail!("received SIGINT"),
            _ = terminate.recv() => bail!("received SIGTERM"),
        }
    }
}
