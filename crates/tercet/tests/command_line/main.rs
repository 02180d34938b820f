//! Flags, variables, the configuration file and `tercet dev`.

mod configuration;
mod data_access;
mod dev;

use std::process::Command;

use tercet_wire::ClusterVersion;

fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet"));
    command.args(arguments);
    command
}

/// Asserts that `command` fails with each of `expected_texts` in its error output, and returns that.
#[track_caller]
fn assert_failure(command: &mut Command, expected_texts: &[&str]) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {stderr}", output.status);
    for expected in expected_texts {
        assert!(stderr.contains(expected), "{expected:?} is not in:\n{stderr}");
    }
    stderr
}

#[test]
fn version_names_the_supported_cluster_versions() {
    let output = build_command(&["--version"]).output().unwrap();
    let (min, max) = (ClusterVersion::MIN, ClusterVersion::MAX);
    let expected =
        format!("tercet {} (cluster versions {min} to {max})\n", env!("CARGO_PKG_VERSION"));
    assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
}
