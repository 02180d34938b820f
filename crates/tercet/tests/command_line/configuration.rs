//! Each test gives `tercet dev` a port that is too high, so that no cluster starts and the error
//! shows which value was in effect.

use crate::{assert_failure, build_command};

#[track_caller]
fn check_settings(
    file: &str,
    variables: &[(&str, &str)],
    flags: &[&str],
    expected_texts: &[&str],
) -> String {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("tercet.toml"), format!("port = 65531\n{file}")).unwrap();
    // The directory cannot be created, in case a regression ignores the port.
    let mut command = build_command(&["dev", "--data-dir", "tercet.toml/data"]);
    command.args(flags).env("TERCET_CONFIG", "tercet.toml").envs(variables.iter().copied());
    assert_failure(command.current_dir(&directory), expected_texts)
}

#[test]
fn applies_sources_in_order_of_precedence() {
    let (table, variables) = ("[dev]\nport = 65532", &[("TERCET_PORT", "65533")]);
    check_settings("", &[], &[], &["--port 65531 is too high"]);
    check_settings(table, &[], &[], &["--port 65532 is too high"]);
    check_settings(table, variables, &[], &["--port 65533 is too high"]);
    check_settings(table, variables, &["--port", "65534"], &["--port 65534 is too high"]);
}

#[test]
fn accepts_keys_of_other_subcommands_in_either_spelling() {
    let file = "controllers = ['a:1', 'b:2']\ncompute_nodes = 21\n[storage]\nallow-volatile-data-dir = false";
    check_settings(file, &[], &[], &["needs 115 ports"]);
}

#[test]
fn names_invalid_keys_and_values() {
    for (file, expected) in [
        ("thread = 1", "unknown key \"thread\"; did you mean \"threads\"?"),
        ("[storage]\nthreads = 1", "in table [storage]: unknown key \"threads\""),
        ("[computer]", "unknown table \"computer\"; did you mean \"compute\"?"),
        ("threads = 'many'", "invalid value 'many' for '--threads"),
        ("threads = [1]", "key \"threads\": expected a single value"),
        ("[restore]\nkey = []", "key \"key\": an empty list would select all keys"),
        ("json = 'yes'", "key \"json\": expected true or false"),
        ("log-level = 'info'\nlog_level = 'warn'", "is set twice"),
    ] {
        check_settings(file, &[], &[], &["tercet.toml", expected]);
    }
    check_settings("", &[], &["--config", "absent.toml"], &["absent.toml: cannot read"]);
    check_settings("", &[("TERCET_THREADS", "0")], &[], &["comes from TERCET_THREADS"]);
    check_settings("", &[], &["--thread", "1"], &["'--thread'", "'--threads'"]);
}

#[test]
fn switch_conflicts_only_if_its_variable_is_true() {
    for (value, expected) in [("true", true), ("false", false)] {
        // The command fails in either case, because it has no location.
        let mut command = build_command(&["restore", "--hash-tag", "tag"]);
        let stderr = assert_failure(command.env("TERCET_USERS_AND_SETTINGS", value), &[]);
        assert_eq!(stderr.contains("cannot be used with"), expected, "{stderr}");
    }
}

#[test]
fn reports_syntax_error_without_quoting_the_line() {
    let stderr = check_settings("\nzone = secret", &[], &[], &["invalid TOML at line 3"]);
    assert!(!stderr.contains("secret"), "{stderr}");
}

#[test]
fn logs_unknown_variable_as_json() {
    let stderr = check_settings("log-format = 'json'", &[("TERCET_THREAD", "1")], &[], &[]);
    let event: serde_json::Value = serde_json::from_str(stderr.lines().next().unwrap()).unwrap();
    assert_eq!(event["level"], "WARN");
    assert_eq!(
        event["message"],
        "ignoring unknown variable \"TERCET_THREAD\"; did you mean \"TERCET_THREADS\"?"
    );
}
