//! Build and test automation, run as `cargo xtask`.

#![forbid(unsafe_code)]

mod memcheck;
mod pgo;
mod tools;

use std::path::Path;
use std::process::ExitCode;

use clap::Parser;
use xshell::{Shell, cmd};

use tools::{NODE_DIRECTORY, PYTHON_DIRECTORY};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install the programs that tests need into target/tools, and print a PATH that finds them
    Setup,
    /// Install what is missing and run the tests
    Test {
        /// Arguments for `cargo test`, such as `-p tercet-scripting` [default: --workspace]
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Run redis-py's and Redis's own test suites, and redis_exporter; needs Debian 12 and tclsh
    Conformance {
        /// Run only the tests whose names contain one of these
        filters: Vec<String>,
    },
    /// Run tests of the unsafe code under Valgrind, which must be on PATH
    Memcheck,
    /// Test the status page in headless Chromium, which must be on PATH
    Browser,
    /// Lint the Helm chart, and install and upgrade it with a Kubernetes control plane; needs `ip`
    Chart,
    /// Build a next release, and test a rolling upgrade to it and a rollback
    Upgrade,
    /// Write added fields and variants to the golden files; see docs/upgrades.md
    Golden {
        /// Also accept changes that the previous release cannot read
        #[arg(long)]
        replace: bool,
    },
    /// Test power loss and stalled disks on loop devices; needs root
    DiskFaults,
    /// Run benchmark suites on the build of `dist`, beside Valkey and Redis 8
    Bench {
        /// Arguments for `tercet-bench suite` [default: every suite]
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Check the limits on the CPU time that one command takes from an event loop; needs a quiet machine
    CpuLimits,
    /// Check the formatting, lints and types of the Rust, Python and JavaScript code
    Lint,
    /// Build a profile-optimized release archive and its checksum in target/dist
    Dist,
}

/// Prints no backtrace, which would push a failed program's own message out of the end of a log.
fn main() -> ExitCode {
    let result = run_task(Task::parse()).inspect_err(|error| eprintln!("error: {error:#}"));
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_task(task: Task) -> anyhow::Result<()> {
    let shell = &Shell::new()?;
    shell.change_dir(
        Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is in the workspace"),
    );
    match task {
        Task::Setup => {
            tools::install_test_tools(shell)?;
            println!("{}", shell.var("PATH")?);
        }
        Task::Test { arguments } => {
            let has_package = arguments
                .iter()
                .any(|argument| argument.starts_with("-p") || argument.starts_with("--package"));
            let scope = (!has_package).then_some("--workspace");
            prepare_tests(shell)?;
            cmd!(shell, "cargo test --locked --no-fail-fast {scope...} {arguments...}").run()?;
        }
        Task::Conformance { filters } => {
            prepare_tests(shell)?;
            tools::install_conformance_suites(shell)?;
            let runner = "target.'cfg(unix)'.runner = 'unshare --map-root-user --net'";
            cmd!(shell, "cargo test --locked --config {runner} --workspace --test compatibility")
                .args(["--", "--ignored", "--show-output"])
                .args(filters)
                .run()?;
        }
        Task::Memcheck => {
            tools::require_program(shell, "valgrind", "install your distribution's package")?;
            tools::install_servers(shell, "7.2")?;
            memcheck::run_checks(shell)?;
        }
        Task::Browser => {
            tools::require_program(shell, "chromium", "install your distribution's package")?;
            cmd!(shell, "cargo test --locked --workspace --test controller -- --ignored").run()?;
        }
        Task::Chart => test_chart(shell)?,
        Task::Upgrade => {
            prepare_tests(shell)?;
            cmd!(shell, "cargo test --locked --workspace --test operations -- --ignored").run()?;
        }
        Task::Golden { replace } => {
            cmd!(shell, "cargo test --no-fail-fast --workspace --lib golden_")
                .env("TERCET_GOLDEN", if replace { "replace" } else { "add" })
                .run()?;
        }
        Task::DiskFaults => {
            cmd!(shell, "cargo test --locked --workspace --test fault_scenarios -- --ignored")
                .run()?;
            cmd!(shell, "cargo test --locked --workspace --lib -- --ignored testbed::").run()?;
        }
        Task::Bench { arguments } => run_benchmarks(shell, &arguments)?,
        Task::CpuLimits => {
            let targets = "-p tercet -p tercet-commands --test client_sessions --test commands";
            cmd!(shell, "cargo test --locked --release --no-fail-fast")
                .args(targets.split(' '))
                .args(["--", "--ignored", "--test-threads", "1", "benchmark_"])
                .run()?;
        }
        Task::Lint => run_linters(shell)?,
        Task::Dist => build_archive(shell)?,
    }
    Ok(())
}

fn prepare_tests(shell: &Shell) -> anyhow::Result<()> {
    tools::install_test_tools(shell)?;
    build_server(shell)
}

/// Cargo builds a binary only for its own package's tests, and other packages run it too. Naming
/// any test target selects the features of `cargo test --workspace`, so the two share one build.
fn build_server(shell: &Shell) -> anyhow::Result<()> {
    Ok(cmd!(shell, "cargo build --locked --workspace --bin tercet --test additions").run()?)
}

fn test_chart(shell: &Shell) -> anyhow::Result<()> {
    tools::require_program(shell, "ip", "install iproute2")?;
    tools::install_kubernetes(shell)?;
    cmd!(shell, "shellcheck deploy/helm/files/rollout.sh").run()?;
    let _variable_guard = shell.push_env("CARGO_TARGET_DIR", "target");
    build_server(shell)?;
    tools::prepend_to_path(shell, shell.current_dir().join("target/debug"))?;
    // The PID namespace ends every process with the test, and the network namespace has no route out.
    let namespaces = "--map-root-user --net --mount --pid --mount-proc --kill-child".split(' ');
    Ok(cmd!(shell, "unshare {namespaces...} python3 -B xtask/chart/main.py").run()?)
}

fn run_benchmarks(shell: &Shell, arguments: &[String]) -> anyhow::Result<()> {
    tools::install_servers(shell, "8")?;
    let directory = &pgo::build_binaries(shell)?;
    let build_command = || cmd!(shell, "{directory}/tercet-bench suite");
    if !arguments.is_empty() {
        return Ok(build_command().args(arguments).run()?);
    }
    let suites = "recovery population launch rebuild cold takeover latency overload throughput \
                  leaderboard memory commands";
    for suite in suites.split(' ') {
        build_command().arg(suite).run()?;
    }
    Ok(())
}

fn run_linters(shell: &Shell) -> anyhow::Result<()> {
    tools::install_python_packages(shell)?;
    tools::install_node_packages(shell)?;
    let python = [
        "--config",
        &format!("{PYTHON_DIRECTORY}/pyproject.toml"),
        PYTHON_DIRECTORY,
        "examples",
        "xtask",
    ];
    let commands = [
        cmd!(shell, "cargo fmt --all --check"),
        cmd!(shell, "cargo clippy --locked --workspace --all-targets -- -D warnings"),
        cmd!(shell, "ruff format --check {python...}"),
        cmd!(shell, "ruff check {python...}"),
        cmd!(shell, "mypy {python...}"),
        cmd!(shell, "prettier --check --print-width 100 {NODE_DIRECTORY}/*.js examples/*/*.js"),
        cmd!(shell, "eslint --config {NODE_DIRECTORY}/eslint.config.js {NODE_DIRECTORY} examples"),
        cmd!(shell, "tsc --project {NODE_DIRECTORY}"),
    ];
    let failures: Vec<_> =
        commands.iter().filter_map(|command| Some(command.run().err()?.to_string())).collect();
    anyhow::ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn build_archive(shell: &Shell) -> anyhow::Result<()> {
    let name = format!("tercet-{}-{}-linux", env!("CARGO_PKG_VERSION"), std::env::consts::ARCH);
    let server = pgo::build_binaries(shell)?.join("tercet");
    let directory = format!("target/dist/{name}");
    shell.remove_path(&directory)?;
    cmd!(shell, "install -D {server} {directory}/bin/tercet").run()?;
    let files =
        cmd!(shell, "git ls-files README.md CHANGELOG.md LICENSE docs deploy examples").read()?;
    cmd!(shell, "cp --parents --target-directory {directory}").args(files.lines()).quiet().run()?;
    shell.change_dir("target/dist");
    cmd!(shell, "tar --create --gzip --sort=name --owner=0 --group=0 --file {name}.tar.gz {name}")
        .run()?;
    let checksum = cmd!(shell, "sha256sum {name}.tar.gz").read()?;
    shell.write_file(format!("{name}.tar.gz.sha256"), checksum + "\n")?;
    println!("target/dist/{name}.tar.gz");
    Ok(())
}
