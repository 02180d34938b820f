//! Builds `tercet` with profile-guided optimization, which saves about a tenth of a compute node's
//! CPU time (`journal/performance-compiler.md`).

use std::path::{Path, PathBuf};

use anyhow::Context;
use xshell::{Shell, cmd};

use crate::tools;

/// The benchmark kills its nodes, so the counters are mapped to their files. That mode does not
/// support value profiles.
const COMMON_FLAGS: &str = "-Cllvm-args=-runtime-counter-relocation -disable-vp";
/// Code that the training does not run, such as import and TLS, must not be optimized for size.
const COLD_CODE_FLAGS: &str =
    "-Cllvm-args=-pgso=false -inline-cold-callsite-threshold=250 -inlinecold-threshold=250";

const COMMAND_TRAINING: &str = "suite commands --systems tercet --cases small/ \
    --output-directory target/pgo/reports -- --duration 20ms --threads 1 --connections 4";
const GAME_TRAINING: &str = "compare --systems tercet --compute-nodes 3 --storage-nodes 3 \
    --compute-threads 1 --players 100000 --leaderboard-members 100000 --duration 5s --threads 2";

/// Returns the directory that has the optimized `tercet`, and `tercet-bench`.
pub fn build_binaries(shell: &Shell) -> anyhow::Result<PathBuf> {
    let directory = shell.create_dir("target/pgo")?;
    cmd!(shell, "cargo build --locked --release --target-dir target -p tercet-bench").run()?;
    shell.copy_file("target/release/tercet-bench", &directory)?;

    let (raw_directory, profile) = (directory.join("raw"), directory.join("tercet.profdata"));
    let generate_flag = format!("-Cprofile-generate={}", raw_directory.display());
    let instrumented = build_server(shell, &directory.join("instrumented"), &[&generate_flag])?;
    let read_time = |path: &Path| path.metadata().and_then(|metadata| metadata.modified()).ok();
    if read_time(&profile) < read_time(&instrumented) {
        shell.remove_path(&raw_directory)?;
        run_training(shell, &instrumented, &shell.create_dir(&raw_directory)?)?;
        tools::install_llvm_tools(shell, &read_compiler_property(shell, "LLVM version")?)?;
        cmd!(shell, "llvm-profdata merge --output {profile} {raw_directory}").run()?;
    }

    let use_flag = format!("-Cprofile-use={}", profile.display());
    let server = build_server(shell, &directory.join("optimized"), &[&use_flag, COLD_CODE_FLAGS])?;
    shell.copy_file(server, &directory)?;
    Ok(directory)
}

fn read_compiler_property(shell: &Shell, name: &str) -> anyhow::Result<String> {
    let output = cmd!(shell, "rustc --version --verbose").read()?;
    let value = output.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(value.with_context(|| format!("rustc does not report its {name}"))?.to_owned())
}

fn build_server(shell: &Shell, directory: &Path, flags: &[&str]) -> anyhow::Result<PathBuf> {
    // With an explicit target, the flags do not apply to build scripts and macros.
    let host = read_compiler_property(shell, "host")?;
    cmd!(
        shell,
        "cargo build --locked --release -p tercet --target {host} --target-dir {directory}"
    )
    .env("CARGO_ENCODED_RUSTFLAGS", [flags, &[COMMON_FLAGS]].concat().join("\x1f"))
    .run()?;
    Ok(directory.join(host).join("release/tercet"))
}

/// Runs every command family, `game` with and without pipelining, and a takeover.
fn run_training(shell: &Shell, server: &Path, raw_directory: &Path) -> anyhow::Result<()> {
    let pipelined_training = format!("{GAME_TRAINING} --pipeline 16 --fault kill:compute-0@3s");
    for arguments in [COMMAND_TRAINING, GAME_TRAINING, &pipelined_training] {
        let arguments = arguments.split_whitespace();
        let variable = format!("LLVM_PROFILE_FILE={}/%c%p.profraw", raw_directory.display());
        cmd!(
            shell,
            "target/release/tercet-bench {arguments...} --binary {server} --env {variable}"
        )
        .args(["--warmup", "0s", "--no-busy-poll"])
        .ignore_stdout()
        .run()?;
    }
    Ok(())
}
