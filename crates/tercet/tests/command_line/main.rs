//! Flags, variables, the configuration file and `tercet dev`.

mod configuration;
mod data_access;
mod dev;

use std::process::Command;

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
