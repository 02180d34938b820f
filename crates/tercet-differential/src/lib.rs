//! Sends the same seeded random commands to Tercet and to a real Redis or Valkey, and compares the
//! replies, the keyspace events and the resulting data. `docs/differential-test.md` describes it.

#![forbid(unsafe_code)]

mod comparison;
mod grammar;
mod request;
mod server;
mod session;

use std::collections::BTreeSet;

pub use request::{Command, Mode, Request};
pub use server::{
    Batch, ClusterServer, Event, InProcessServer, Reference, ReferenceProgram, ReplicaServer,
    Server,
};

use crate::session::Session;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    /// The server to compare with, which must be on PATH.
    #[arg(long, value_enum, default_value = "redis")]
    pub reference: ReferenceProgram,
    /// The seed of the first session. A session's seed is also its hash tag.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The least number of random commands to send.
    #[arg(long, default_value_t = 100_000)]
    pub command_count: usize,
    /// The number of sessions that run together and share two forced evictions and recoveries.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pub session_count: u64,
}

#[derive(Debug, Default)]
pub struct Report {
    /// Excludes the commands that compare the state.
    pub command_count: usize,
    pub recovery_count: usize,
    /// The commands that gave a reply other than an error at least once.
    pub succeeded_commands: BTreeSet<&'static str>,
    /// The first difference in each session that had one.
    pub differences: Vec<String>,
}

struct Comparison<'a> {
    reference: Reference,
    server: &'a mut dyn Server,
    report: Report,
}

impl Comparison<'_> {
    /// Runs `step` in each session, and removes the sessions in which the servers differ.
    fn run_step(
        &mut self,
        sessions: &mut Vec<Session>,
        step: fn(&mut Session, &mut Comparison) -> Result<(), String>,
    ) {
        sessions.retain_mut(|session| {
            step(session, self)
                .map_err(|difference| self.report.differences.push(difference))
                .is_ok()
        });
    }

    fn run_sessions(&mut self, mut sessions: Vec<Session>) {
        for _ in 0..2 {
            self.run_step(&mut sessions, Session::run_random_batch);
            self.server.force_eviction();
            self.run_step(&mut sessions, Session::run_random_batch);
            self.server.force_recovery();
            self.report.recovery_count += 1;
        }
        for step in [
            Session::compare_state,
            Session::exchange_payloads,
            Session::compare_state,
            Session::delete_keys,
        ] {
            self.run_step(&mut sessions, step);
        }
    }
}

/// Returns endless random commands of `program`, on the keys of the hash tag `seed`.
pub fn generate_commands(seed: u64, program: ReferenceProgram) -> impl Iterator<Item = Command> {
    let mut session = Session::new(seed, program);
    let batches = std::iter::repeat_with(move || session.generate_batch(&[Mode::Multi]));
    batches.flatten().map(|request| request.command)
}

/// Runs groups of sessions until enough commands are sent or a group finds a difference.
pub fn run_comparison(server: &mut dyn Server, settings: Settings) -> Report {
    let mut comparison = Comparison {
        reference: Reference::start(settings.reference),
        server,
        report: Report::default(),
    };
    let mut sessions = (settings.seed..).map(|seed| Session::new(seed, settings.reference));
    while comparison.report.command_count < settings.command_count
        && comparison.report.differences.is_empty()
    {
        comparison.run_sessions(sessions.by_ref().take(settings.session_count as usize).collect());
    }
    comparison.report
}
