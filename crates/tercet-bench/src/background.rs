//! Unmeasured loads that run beside the measured one.

use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;

use crate::generator::{Endpoint, LoadConfig, Run};
use crate::report::Report;
use crate::workload::WorkloadConfig;

const DEFAULT_FLAGS: &str = "--threads 1 --connections 24 --no-busy-poll --warmup 0s";

#[derive(Parser)]
#[command(args_override_self = true)]
pub(crate) struct BackgroundLoad {
    /// Time from the end of the measured load's warm-up
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    start: Duration,

    #[command(flatten)]
    workload: WorkloadConfig,

    #[command(flatten)]
    load: LoadConfig,
}

impl BackgroundLoad {
    /// Returns `None` if the load would start after `run_duration`.
    pub fn parse_flags(flags: &str, run_duration: Duration) -> anyhow::Result<Option<Self>> {
        let line = format!("background {DEFAULT_FLAGS} --duration {run_duration:?} {flags}");
        let words =
            shlex::split(&line).with_context(|| format!("{flags:?} has an unclosed quotation"))?;
        let mut background = Self::try_parse_from(words)?;
        let remaining_duration = run_duration.saturating_sub(background.start);
        background.load.duration = background.load.duration.min(remaining_duration);
        Ok((!remaining_duration.is_zero()).then_some(background))
    }

    pub fn preload(&self, endpoint: &Endpoint) -> anyhow::Result<()> {
        self.workload.preload(endpoint, &self.load)
    }

    pub fn run(&self, endpoint: &Endpoint, run_start_time: Instant) -> anyhow::Result<Report> {
        std::thread::sleep((run_start_time + self.start).saturating_duration_since(Instant::now()));
        self.workload.measure(&Run::new(endpoint, &self.load, Default::default()))
    }
}
