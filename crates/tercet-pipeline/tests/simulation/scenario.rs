//! Runs one library and workload through random faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_pipeline::ClientProfile;

use crate::checker::{Violation, check_history};
use crate::client::Client;
use crate::cluster::{Cluster, Fault};
use crate::library::{FRED, GO_REDIS, JEDIS, Library};
use crate::request::Reply;
use crate::workload::Workload;

const FAULT_DURATION: Duration = Duration::from_secs(3);
/// After the last fault has started, it ends and every call succeeds again within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const SUCCESSFUL_CALL_COUNT: usize = 20;

/// The kinds of events that the runs have met.
pub type Coverage = BTreeSet<&'static str>;

/// A call that the model session can leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    RefusalOfLaterRequests,
    LaterExecutions,
    LateRefusals,
    ExecutedWrites,
    CommittedWrites,
    MessageOrder,
    SegmentGap,
    PartialRequests,
    LastByte,
    Barrier,
    Wakeups,
    NullForWatch,
    TakeoverInTunnel,
    QueueDelay,
    HeldRedirects,
    ScatterReports,
    Intermediaries,
    MapHold,
    EarlierSenders,
    MovedWatches,
    RedirectReports,
    ForwardingAge,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    pub library: Library,
    pub profile: ClientProfile,
    pub workload: Workload,
    /// For the workloads with pipelines.
    pub caller_count: usize,
    pub faults: &'static [Fault],
    pub max_fault_count: usize,
    /// Between two calls of one caller, and before a retry.
    pub max_delay_ms: u64,
    /// The callers start long after the faults, on connections that predate those.
    pub is_idle: bool,
    /// Such callers open their connections to the surviving nodes only on first use.
    pub connects_lazily: bool,
    /// The library learns no new owner while a node is down.
    pub keeps_stale_map: bool,
    /// If not 0, a new connection's handshake and a reload of the map take up to this long each. A redirect
    /// then starts a reload, which closes the connections that are still opening to nodes without slots.
    pub max_handshake_ms: u64,
    /// Between two requests of a pipeline. One inside a request can be five times as long.
    pub max_gap_ms: u64,
    /// After this time the client closes its connection to a silent node.
    pub client_timeout: Option<Duration>,
    pub publishes: bool,
    /// While faults occur, input can wait in its socket, and the nodes shed it.
    pub is_overloaded: bool,
    /// Whether the application may see errors.
    pub allows_errors: bool,
    pub allows_stale_refusals: bool,
    pub removed_safeguard: Option<Safeguard>,
    /// The runs that a test of a known issue expects to fail. [`Self::assert_no_violation`] omits them.
    pub known_seeds: &'static [u64],
}

impl Scenario {
    pub fn new(library: Library, faults: &'static [Fault]) -> Self {
        Self {
            library,
            profile: *library.find_profile(),
            workload: Workload::Pipelines,
            // With a second one, fred's redirects need not wait for a full gap.
            caller_count: if library.label == FRED.label { 1 } else { 2 },
            faults,
            max_fault_count: usize::MAX,
            max_delay_ms: 120,
            is_idle: false,
            connects_lazily: false,
            keeps_stale_map: false,
            max_handshake_ms: 0,
            max_gap_ms: 40,
            client_timeout: None,
            // Other libraries may share a connection, so their messages are published in any case.
            publishes: [GO_REDIS.label, JEDIS.label].contains(&library.label)
                && !faults
                    .iter()
                    .any(|fault| matches!(fault, Fault::Crash | Fault::CrashAndRestart)),
            is_overloaded: false,
            allows_errors: true,
            allows_stale_refusals: true,
            removed_safeguard: None,
            known_seeds: &[],
        }
    }

    fn run(self, cluster: &mut Cluster) -> Result<(), Violation> {
        let mut client = Client::new(self, cluster);
        let result = self.run_client(cluster, &mut client);
        client.finished_calls.sort_by_key(|entries| entries[0].request.id);
        check_history(self, cluster, &client.finished_calls).and(result)
    }

    fn run_client(&self, cluster: &mut Cluster, client: &mut Client) -> Result<(), Violation> {
        let (fault_end, mut fault_count) = (cluster.now + FAULT_DURATION, 0);
        cluster.is_overloaded = self.is_overloaded;
        while cluster.now < fault_end {
            if fault_count < self.max_fault_count
                && cluster.generator.random_ratio(1, 300)
                && let Some(&fault) = self.faults.choose(&mut cluster.generator)
            {
                cluster.start_fault(fault);
                fault_count += 1;
            }
            cluster.advance();
            client.advance(cluster, true);
        }
        cluster.is_overloaded = false;
        let (mut start, mut may_start) = (client.finished_calls.len(), true);
        while may_start || !client.is_idle() {
            if cluster.now > fault_end + RECOVERY_TIMEOUT {
                let is_stuck = cluster.is_healthy()
                    && (!may_start || client.finished_calls.len() < start + SUCCESSFUL_CALL_COUNT);
                return Err(if is_stuck { Violation::Unanswered } else { Violation::NoRecovery });
            }
            cluster.advance();
            client.advance(cluster, may_start);
            if !cluster.is_healthy() {
                start = client.finished_calls.len();
            }
            let successes = client.finished_calls[start..].iter().rev().take_while(|entries| {
                entries.iter().all(|entry| entry.reply.as_ref().is_some_and(Reply::is_success))
            });
            may_start = may_start && successes.count() < SUCCESSFUL_CALL_COUNT;
        }
        Ok(())
    }

    fn make_cluster(self, seed: u64) -> Cluster {
        Cluster::new(ChaCha8Rng::seed_from_u64(seed), self)
    }

    /// The first violation in the runs of `seeds`, and its seed.
    fn find_violation(
        self,
        mut seeds: impl Iterator<Item = u64>,
        coverage: &mut Coverage,
    ) -> Option<(u64, Violation)> {
        seeds.find_map(|seed| {
            let mut cluster = self.make_cluster(seed);
            let result = self.run(&mut cluster);
            coverage.append(cluster.events.get_mut());
            Some((seed, result.err()?))
        })
    }

    fn describe(self) -> String {
        let Self { library, workload, faults, removed_safeguard, .. } = self;
        format!(
            "{}, {:?}, {workload:?}, {faults:?}, without {removed_safeguard:?}",
            library.label, library.rule
        )
    }

    /// Returns the kinds of events that the runs have met.
    #[track_caller]
    pub fn assert_no_violation(self) -> Coverage {
        let read_number =
            |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
        let first_seed = read_number("TERCET_FIRST_SEED", 0);
        self.assert_no_violation_in(first_seed..first_seed + read_number("TERCET_SEED_COUNT", 200))
    }

    #[track_caller]
    pub fn assert_no_violation_in(self, seeds: Range<u64>) -> Coverage {
        let mut coverage = Coverage::new();
        if let Some((seed, violation)) = self
            .find_violation(seeds.filter(|seed| !self.known_seeds.contains(seed)), &mut coverage)
        {
            let mut cluster = self.make_cluster(seed);
            cluster.prints_trace = true;
            _ = self.run(&mut cluster);
            panic!("{}, seed {seed}: {violation:?}", self.describe());
        }
        coverage
    }

    #[track_caller]
    pub fn list_known_violations(self) -> Vec<Violation> {
        self.known_seeds.iter().map(|&seed| self.expect_violation_in(seed..seed + 1)).collect()
    }

    /// For a `safeguard` that few runs need.
    #[track_caller]
    pub fn assert_safeguard_is_needed(self, safeguard: Safeguard, seed: u64) {
        self.assert_no_violation_in(seed..seed + 1);
        Self { removed_safeguard: Some(safeguard), ..self }.expect_violation_in(seed..seed + 1);
    }

    #[track_caller]
    pub fn expect_violation(self) -> Violation {
        self.expect_violation_in(0..5000)
    }

    #[track_caller]
    pub fn expect_violation_in(self, seeds: Range<u64>) -> Violation {
        let violation = self.find_violation(seeds, &mut Coverage::new());
        violation.unwrap_or_else(|| panic!("{} has no violation", self.describe())).1
    }
}
