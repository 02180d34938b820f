//! Shows that the simulator's checks can fail. In a copy of the sources, it removes one safety
//! mechanism at a time, and expects a safety violation from the random seeds or the scripts.

use std::error::Error;
use std::fs;
use std::path::Path;
use std::process::Command;

struct Mutation {
    name: &'static str,
    /// Relative to `crates/`.
    path: &'static str,
    original: &'static str,
    replacement: &'static str,
}

const MUTATIONS: &[Mutation] = &[
    Mutation {
        name: "storage fence check",
        path: "tercet-log/src/replica/slot.rs",
        original: "epoch < promised_epoch || is_taken",
        replacement: "false",
    },
    Mutation {
        name: "WAL sync",
        path: "tercet-engine/src/wal/writer.rs",
        original: ".open_synchronous(",
        replacement: ".open(",
    },
    Mutation {
        name: "lease wait",
        path: "tercet-log/src/writer/slot.rs",
        original: "now + promise.lease_barrier",
        replacement: "now",
    },
    Mutation {
        name: "wait for the second acknowledgement",
        path: "tercet-log/src/writer/slot.rs",
        original: "find_quorum_value(self.replicas.each_ref().map(get_vote))",
        replacement: "self.replicas.iter().map(get_vote).max().unwrap()",
    },
    Mutation {
        name: "truncation on divergence",
        path: "tercet-log/src/replica/append.rs",
        original: "common_lsn.max(commit_lsn)",
        replacement: "state.log.last_lsn",
    },
    Mutation {
        name: "stale-disk check",
        path: "tercet-log/src/replica/hosting.rs",
        original: "if !self.has_topology && ",
        replacement: "if false && ",
    },
    Mutation {
        name: "distrust of a restarted disk without a witness",
        path: "tercet-log/src/replica/hosting.rs",
        original: "!self.boots.is_first_boot()",
        replacement: "false",
    },
    Mutation {
        name: "promises restored from the controller",
        path: "tercet-log/src/replica/hosting.rs",
        original: "self.raise_promise(slot, hosting.epoch, hosting.incarnation);",
        replacement: "",
    },
    Mutation {
        name: "lease assumed after a restart",
        path: "tercet-log/src/replica/hosting.rs",
        original: "state.leases.assume_outstanding_lease(now);",
        replacement: "",
    },
    Mutation {
        name: "epoch start required for a commit LSN",
        path: "tercet-log/src/replica/read.rs",
        original: "state.log.history.last_epoch() == epoch",
        replacement: "true",
    },
    Mutation {
        name: "ranking of logs by epoch",
        path: "tercet-log/src/writer/slot.rs",
        original: "position > self.adopted",
        replacement: "position.lsn > self.adopted.lsn",
    },
];

/// The starts of the checker's messages. A lack of progress does not count.
const VIOLATION_PREFIXES: [&str; 6] = ["P1:", "P1 or P3:", "P2:", "I4:", "I5 or I6:", "I10:"];

fn main() -> Result<(), Box<dyn Error>> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let workspace = root.join("target/remove-guards");
    fs::create_dir_all(workspace.join("crates"))?;
    fs::remove_dir_all(workspace.join("crates"))?;
    let mut sources: Vec<_> = fs::read_dir(&root)?.collect::<Result<_, _>>()?;
    sources.retain(|entry| entry.file_name() != "target" && entry.file_name() != ".git");
    let paths = sources.iter().map(|entry| entry.path());
    assert!(Command::new("cp").arg("-r").args(paths).arg(&workspace).status()?.success());

    let mut missed_count = 0;
    for &Mutation { name, path, original, replacement } in MUTATIONS {
        let path = workspace.join("crates").join(path);
        let source = fs::read_to_string(&path)?;
        assert!(source.contains(original), "{} does not contain {original:?}", path.display());
        fs::write(&path, source.replace(original, replacement))?;
        let [seeds, scripts] =
            [find_violation(&workspace, "seeds::")?, find_violation(&workspace, "recovery::")?];
        fs::write(&path, source)?;
        missed_count += usize::from(seeds.is_none() && scripts.is_none());
        println!(
            "{name:<48} seeds: {:<10} scripts: {}",
            seeds.unwrap_or("-"),
            scripts.unwrap_or("-")
        );
    }
    if missed_count > 0 {
        return Err(format!("{missed_count} removals were not detected").into());
    }
    Ok(())
}

/// Runs the tests that match `filter`, and returns an invariant that they report as violated.
fn find_violation(workspace: &Path, filter: &str) -> Result<Option<&'static str>, Box<dyn Error>> {
    let output = Command::new(env!("CARGO"))
        .args(["test", "--package", "tercet-sim", "--test", "simulation", filter])
        .env("CARGO_TARGET_DIR", workspace.join("target"))
        .current_dir(workspace)
        .output()?;
    let report = String::from_utf8_lossy(&output.stdout);
    if !report.contains("test result") {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let prefix = VIOLATION_PREFIXES.into_iter().find(|prefix| report.contains(prefix));
    if prefix.is_none() && !output.status.success() {
        eprintln!("{}", &report[..report.len().min(1200)]);
    }
    Ok(prefix.map(|prefix| prefix.trim_end_matches(':')))
}
