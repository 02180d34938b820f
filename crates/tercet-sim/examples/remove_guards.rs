//! Shows that the fault checks can fail. In a copy of the sources, it removes one safety
//! mechanism at a time, and expects a violation.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use clap::Parser;

struct Mutation {
    name: &'static str,
    /// The `tercet-chaos` scenario in which real processes show the removal.
    scenario: Option<&'static str>,
    /// Relative to `crates/`.
    path: &'static str,
    original: &'static str,
    replacement: &'static str,
}

const ZONE_PARTITION: &str = "partition:zone-a@0s+5s";

const MUTATIONS: &[Mutation] = &[
    Mutation {
        name: "storage fence check",
        scenario: None,
        path: "tercet-log/src/replica/slot.rs",
        original: "epoch < promised_epoch || is_taken",
        replacement: "false",
    },
    Mutation {
        name: "WAL sync",
        scenario: None,
        path: "tercet-engine/src/wal/writer.rs",
        original: ".open_synchronous(",
        replacement: ".open(",
    },
    Mutation {
        name: "lease wait",
        scenario: None,
        path: "tercet-log/src/writer/slot.rs",
        original: "now + promise.lease_barrier",
        replacement: "now",
    },
    Mutation {
        name: "wait for the second acknowledgement",
        scenario: Some(ZONE_PARTITION),
        path: "tercet-log/src/writer/slot.rs",
        original: "find_quorum_value(self.replicas.each_ref().map(get_vote))",
        replacement: "self.replicas.iter().map(get_vote).max().unwrap()",
    },
    Mutation {
        name: "truncation on divergence",
        scenario: Some(ZONE_PARTITION),
        path: "tercet-log/src/replica/append.rs",
        original: "common_lsn.max(commit_lsn)",
        replacement: "state.log.last_lsn",
    },
    Mutation {
        name: "stale-disk check",
        scenario: Some("rollback-without-witness"),
        path: "tercet-log/src/replica/hosting.rs",
        original: "if !self.has_topology && ",
        replacement: "if false && ",
    },
    Mutation {
        name: "distrust of a restarted disk without a witness",
        scenario: None,
        path: "tercet-log/src/replica/hosting.rs",
        original: "!self.boots.is_first_boot()",
        replacement: "false",
    },
    Mutation {
        name: "record of a former member's return",
        scenario: None,
        path: "tercet-log/src/replica/hosting.rs",
        original: "was_learner && (is_return_recorded || is_return_assumed)",
        replacement: "was_learner",
    },
    Mutation {
        name: "promises restored from the controller",
        scenario: None,
        path: "tercet-log/src/replica/hosting.rs",
        original: "self.raise_promise(slot, hosting.epoch, hosting.incarnation);",
        replacement: "",
    },
    Mutation {
        name: "lease assumed after a restart",
        scenario: None,
        path: "tercet-log/src/replica/hosting.rs",
        original: "state.leases.assume_outstanding_lease(now);",
        replacement: "",
    },
    Mutation {
        name: "epoch start required for a commit LSN",
        scenario: None,
        path: "tercet-log/src/replica/read.rs",
        original: "state.log.history.last_epoch() == epoch",
        replacement: "true",
    },
    Mutation {
        name: "ranking of logs by epoch",
        scenario: None,
        path: "tercet-log/src/writer/slot.rs",
        original: "position > self.adopted",
        replacement: "position.lsn > self.adopted.lsn",
    },
    Mutation {
        name: "partner required for a witness's promise",
        scenario: None,
        path: "tercet-log/src/writer/slot.rs",
        original: "|&(_, partner)| is_verified(partner)",
        replacement: "|_| true",
    },
    Mutation {
        name: "both peers required for a witness's release",
        scenario: None,
        path: "tercet-log/src/writer/witness.rs",
        original: "get_lsn(peer.node)).min()?",
        replacement: "get_lsn(peer.node)).max()?",
    },
    Mutation {
        name: "obligations restored after a restart",
        scenario: None,
        path: "tercet-log/src/replica/witness.rs",
        original: "|_| !accepts_data_loss",
        replacement: "|_| false",
    },
    Mutation {
        name: "LSN of a followed key's snapshot",
        scenario: None,
        path: "tercet-residency/src/load/hot_keys.rs",
        original: "min_lsn: lsn, max_lsn: lsn",
        replacement: "min_lsn: read.target.min_lsn, max_lsn: read.target.min_lsn",
    },
    Mutation {
        name: "removal of a cooled key's tombstone",
        scenario: None,
        path: "tercet-data/src/table/recency.rs",
        original: "self.update_tombstone(key_hash, key, true);",
        replacement: "self.update_tombstone(key_hash, key, false);",
    },
    Mutation {
        name: "confirmation of reads",
        scenario: None,
        path: "tercet-log/src/lease_holder.rs",
        original: "arrival < self.confirmed_time",
        replacement: "arrival < Time(u64::MAX)",
    },
    Mutation {
        name: "comparison of hosts",
        scenario: None,
        path: "tercet-log/src/lease_holder.rs",
        original: "other != host",
        replacement: "other != host || other == host",
    },
    Mutation {
        name: "comparison of clocks",
        scenario: None,
        path: "tercet-log/src/lease_holder/clock_comparison.rs",
        original: "Duration = Duration::from_millis(2)",
        replacement: "Duration = Duration::from_secs(99)",
    },
    Mutation {
        name: "bound on the delay of the local grant",
        scenario: None,
        path: "tercet-log/src/lease_holder/clock_comparison.rs",
        original: ".max(elapsed.abs_diff(max_elapsed))",
        replacement: "",
    },
    Mutation {
        name: "baseline from before the renewal",
        scenario: None,
        path: "tercet-log/src/lease_holder/clock_comparison.rs",
        original: "sample.receive_time < renewal_time",
        replacement: "sample.receive_time > Time(0)",
    },
    Mutation {
        name: "hold of a silent owner's records",
        scenario: None,
        path: "tercet-log/src/replica/silent_owners.rs",
        original: "Admission::Accept, Admission::Hold)",
        replacement: "Admission::Accept, Admission::Accept)",
    },
    Mutation {
        name: "report of a clock jump",
        scenario: None,
        path: "tercet-log/src/lease_holder.rs",
        original: "(Some(now), true)",
        replacement: "(Some(now), false)",
    },
    Mutation {
        name: "read index: probe after the arrival",
        scenario: None,
        path: "tercet-residency/src/follower/serving.rs",
        original: "arrival < probe_time &&",
        replacement: "",
    },
    Mutation {
        name: "read index: table at the index",
        scenario: None,
        path: "tercet-residency/src/follower/serving.rs",
        original: "self.position == position &&",
        replacement: "self.position >= position &&",
    },
    Mutation {
        name: "read index: replay on a late key",
        scenario: None,
        path: "tercet-residency/src/follower/replay.rs",
        original: "effects.peek().is_none()",
        replacement: "true",
    },
    Mutation {
        name: "read index: pulled records up to the index",
        scenario: None,
        path: "tercet-residency/src/read_index/tails.rs",
        original: "..=position.lsn",
        replacement: "..",
    },
    Mutation {
        name: "read index: the follower's clock check",
        scenario: None,
        path: "tercet-residency/src/read_index/mod.rs",
        original: "host.is_within_lease(start, answer.probe_time)",
        replacement: "true",
    },
    Mutation {
        name: "liveness: goal of an assigned slot",
        scenario: None,
        path: "tercet-residency/src/lifecycle/tables.rs",
        original: "old_goal.map(|_| Goal::Assigned)",
        replacement: "old_goal",
    },
    Mutation {
        name: "liveness: tables of an absent successor",
        scenario: None,
        path: "tercet-residency/src/lifecycle/tables.rs",
        original: "self.scheduler.get_roles().is_regular_slot(slot)",
        replacement: "false",
    },
    Mutation {
        name: "liveness: table of a superseded claim",
        scenario: None,
        path: "tercet-residency/src/load/log.rs",
        original: "|_, destination| !destination.is_cancelled()",
        replacement: "|_, _| true",
    },
    Mutation {
        name: "liveness: check of hot keys after a write",
        scenario: None,
        path: "tercet-residency/src/scheduler/mod.rs",
        original: "count > 0.0 &&",
        replacement: "false &&",
    },
    Mutation {
        name: "liveness: cancellation for a repair",
        scenario: None,
        path: "tercet-cluster/src/planner/replicas.rs",
        original: "(blocks_repair ||",
        replacement: "(false ||",
    },
    Mutation {
        name: "liveness: balancing after a replica change",
        scenario: None,
        path: "tercet-cluster/src/planner/replicas.rs",
        original: "self.balanced_nodes.clear();",
        replacement: "",
    },
    Mutation {
        name: "liveness: recorded return of an old disk",
        scenario: None,
        path: "tercet-storage/src/node/recovery.rs",
        original: "!has_recorded_return(&learner_epochs, slot, log)",
        replacement: "true",
    },
];

/// Makes a compute node believe in its lease forever, and learn of a fence only by appending.
const IGNORED_LEASE: [Mutation; 3] = [
    Mutation {
        name: "fence notification",
        scenario: None,
        path: "tercet-log/src/replica/append.rs",
        original: "self.detach_slot(slot, RejectionReason::StaleEpoch { promised_epoch: epoch });",
        replacement: "self.remove_stream(slot);",
    },
    Mutation {
        name: "lease validity",
        scenario: None,
        path: "tercet-log/src/lease_holder.rs",
        original: "arrival.monotonic < self.renewal.monotonic",
        replacement: "true",
    },
    Mutation {
        name: "fences in grants",
        scenario: None,
        path: "tercet-log/src/lease_holder.rs",
        original: "&grant.fenced_slots",
        replacement: "&[]",
    },
];

/// The starts of the simulator's messages. Those of a lack of progress are the weakest, so they are last.
const VIOLATION_PREFIXES: [&str; 11] = [
    "P1:",
    "P1 or P3:",
    "P2:",
    "I4:",
    "I5 or I6:",
    "I10:",
    "I13:",
    "Expiry:",
    "Warmth:",
    "P5:",
    "Liveness:",
];

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Removes one safety mechanism at a time from a copy of the sources
#[derive(Parser)]
struct Arguments {
    /// Run real processes under tercet-chaos instead of the simulator
    #[arg(long)]
    processes: bool,
    /// Remove only the mechanisms whose names contain this text
    #[arg(default_value = "")]
    filter: String,
}

impl Mutation {
    /// Calls `run_checks` while the mutation is applied.
    fn apply<T>(&self, workspace: &Path, run_checks: impl FnOnce() -> Result<T>) -> Result<T> {
        let path = workspace.join("crates").join(self.path);
        let source = fs::read_to_string(&path)?;
        assert!(
            source.contains(self.original),
            "{} does not contain {:?}",
            self.path,
            self.original
        );
        fs::write(&path, source.replace(self.original, self.replacement))?;
        let result = run_checks();
        fs::write(&path, source)?;
        result
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let workspace = &copy_sources()?;
    let mut missed_count = 0;
    for mutation in MUTATIONS.iter().filter(|mutation| mutation.name.contains(&arguments.filter)) {
        let findings = match (arguments.processes, mutation.scenario) {
            (false, _) => mutation.apply(workspace, || run_simulator(workspace))?,
            (true, Some(scenario)) => {
                mutation.apply(workspace, || run_scenario(workspace, scenario))?
            }
            (true, None) => continue,
        };
        missed_count += usize::from(findings.is_empty());
        println!("{:<48} {findings:?}", mutation.name);
    }
    if arguments.processes {
        let [first, second, third] = &IGNORED_LEASE;
        let run_check = || third.apply(workspace, || check_write_safety(workspace));
        first.apply(workspace, || second.apply(workspace, run_check))?;
    }
    if missed_count > 0 {
        return Err(format!("{missed_count} removals were not detected").into());
    }
    Ok(())
}

fn copy_sources() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let workspace = root.join("target/remove-guards");
    fs::create_dir_all(workspace.join("crates"))?;
    fs::remove_dir_all(workspace.join("crates"))?;
    let mut sources = fs::read_dir(&root)?.collect::<std::io::Result<Vec<_>>>()?;
    sources.retain(|entry| entry.file_name() != "target" && entry.file_name() != ".git");
    let paths = sources.iter().map(|entry| entry.path());
    assert!(Command::new("cp").arg("-r").args(paths).arg(&workspace).status()?.success());
    Ok(workspace)
}

/// Returns whether the command succeeded, and its standard output. A failed build is an error.
fn run_cargo(workspace: &Path, arguments: &str, last_argument: &str) -> Result<(bool, String)> {
    let output = Command::new(env!("CARGO"))
        .args(arguments.split(' '))
        .arg(last_argument)
        .env("CARGO_TARGET_DIR", workspace.join("target"))
        .current_dir(workspace)
        .output()?;
    let errors = String::from_utf8_lossy(&output.stderr);
    if errors.contains("could not compile") {
        return Err(errors.into());
    }
    Ok((output.status.success(), String::from_utf8_lossy(&output.stdout).into_owned()))
}

/// Returns an invariant that the random seeds report as violated, and one that the scripts do.
fn run_simulator(workspace: &Path) -> Result<Vec<String>> {
    let mut findings = Vec::new();
    for module in
        ["seeds", "recovery", "replica_reads", "returning_members", "stopped_clocks", "warmth"]
    {
        let (_, report) =
            run_cargo(workspace, "test -p tercet-sim --test simulation", &format!("{module}::"))?;
        let prefix = VIOLATION_PREFIXES.into_iter().find(|prefix| report.contains(prefix));
        findings.extend(prefix.map(|prefix| format!("{prefix} {module}")));
    }
    Ok(findings)
}

/// Returns the kinds of safety violation that the history checker or a node reports.
fn run_scenario(workspace: &Path, scenario: &str) -> Result<Vec<String>> {
    run_cargo(workspace, "build -p", "tercet")?;
    let (is_success, report) = run_cargo(workspace, "run -p tercet-chaos -- run", scenario)?;
    eprint!("{report}");
    let kinds =
        ["NotLinearizable", "CurrencyNotConserved", "WriteWithoutQuorum", "panicked"].into_iter();
    Ok(kinds.filter(|kind| !is_success && report.contains(kind)).map(str::to_owned).collect())
}

fn check_write_safety(workspace: &Path) -> Result<()> {
    let (is_success, report) = run_cargo(
        workspace,
        "test -p tercet --test storage_repair -- --show-output",
        "deposed_owner",
    )?;
    match report.lines().find_map(|line| line.strip_prefix("rejected appends: ")) {
        Some(count) if is_success && count != "0" => {
            println!(
                "with the lease ignored, storage rejected {count} appends and none was acknowledged"
            );
            Ok(())
        }
        _ => {
            Err(format!("with the lease ignored, the fence was not shown to hold: {report}").into())
        }
    }
}
