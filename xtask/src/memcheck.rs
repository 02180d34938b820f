//! Runs tests of the `unsafe` code under Valgrind. Miri needs a nightly toolchain, and cannot run
//! Lua's C code.

use std::collections::HashMap;
use std::process::Command;

use anyhow::{Context, ensure};
use xshell::{Shell, cmd};

const VALGRIND_EXIT_CODE: i32 = 99;

struct Check {
    /// The name of a library or of a test target.
    target: &'static str,
    /// The value of `TERCET_PLAIN_ALLOCATION`.
    allocation: &'static str,
    /// Separated by spaces. The long randomized tests would take many minutes.
    filters: &'static str,
    /// The test is a planted error, which Valgrind must report.
    is_planted: bool,
}

const fn define_check(
    target: &'static str,
    allocation: &'static str,
    filters: &'static str,
) -> Check {
    Check { target, allocation, filters, is_planted: false }
}

#[rustfmt::skip]
const CHECKS: &[Check] = &[
    Check { is_planted: true, ..define_check("tercet_data", "blocks", "read_freed_block") },
    Check { is_planted: true, ..define_check("tercet_data", "pages", "read_freed_page") },
    define_check("tercet_data", "blocks", "thin_bytes::"),
    define_check("tercet_data", "pages", "thin_bytes:: slab::"),
    define_check("slot_table", "blocks", "committed_reads::busy_leaderboard committed_reads::small_stream"),
    define_check("slot_table", "blocks", "effects::corrupt_effects effects::small_collection"),
    define_check("slot_table", "blocks", "expiry:: large_values::long_list large_values::member_ residency::keys_that"),
    define_check("tercet_compute", "blocks", "slots::lock::"),
    define_check("tercet_scripting", "blocks", "lua::"),
    define_check("scripting", "blocks", "isolation::aborted isolation::text limits::aborts limits::bounds limits::keeps limits::rejects_overflowing"),
    define_check("scripting", "blocks", "reference::"),
];

pub fn run_checks(shell: &Shell) -> anyhow::Result<()> {
    let executables = build_tests(shell)?;
    let path = shell.var("PATH")?;
    // Valgrind runs one thread at a time, so each check has its own process.
    let failures: Vec<_> = std::thread::scope(|scope| {
        let spawn_check = |check: &'static Check| {
            scope.spawn(|| {
                run_check(check, &executables, &path)
                    .with_context(|| format!("{} {}", check.target, check.filters))
            })
        };
        let threads: Vec<_> = CHECKS.iter().map(spawn_check).collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("a check panicked"));
        results.filter_map(|result| Some(format!("{:#}", result.err()?))).collect()
    });
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Returns the test executable of each target. `--workspace` reuses the build of `xtask test`.
fn build_tests(shell: &Shell) -> anyhow::Result<HashMap<String, String>> {
    let output =
        cmd!(shell, "cargo test --locked --workspace --lib --test slot_table --test scripting")
            .args(["--no-run", "--message-format=json-render-diagnostics"])
            .read()?;
    let parse_artifact = |line: &str| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        let (name, executable) = (&message["target"]["name"], &message["executable"]);
        Some((name.as_str()?.to_owned(), executable.as_str()?.to_owned()))
    };
    Ok(output.lines().filter_map(parse_artifact).collect())
}

fn run_check(
    check: &Check,
    executables: &HashMap<String, String>,
    path: &str,
) -> anyhow::Result<()> {
    let executable = executables.get(check.target).context("the target does not exist")?;
    let output = Command::new("valgrind")
        .args(["--quiet", &format!("--error-exitcode={VALGRIND_EXIT_CODE}")])
        .args([
            "--leak-check=full",
            "--errors-for-leak-kinds=definite",
            "--show-leak-kinds=definite",
        ])
        .arg(executable)
        .args(check.filters.split(' '))
        .args(check.is_planted.then_some("--ignored"))
        .envs([("PATH", path), ("TERCET_PLAIN_ALLOCATION", check.allocation)])
        .output()?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    for filter in check.filters.split(' ') {
        ensure!(stdout.contains(filter), "no test matches {filter}\n{stdout}{stderr}");
    }
    let is_expected = if check.is_planted {
        output.status.code() == Some(VALGRIND_EXIT_CODE) && stderr.contains("free'd")
    } else {
        output.status.success()
    };
    ensure!(is_expected, "unexpected {}\n{stdout}{stderr}", output.status);
    let verdict = if check.is_planted { "detected" } else { "no errors" };
    println!("{verdict}: {} {}", check.target, check.filters);
    Ok(())
}
