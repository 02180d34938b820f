use std::process::Command;

use crate::read_repository_file;

#[test]
fn each_command_in_the_manual_has_the_flags_shown() {
    let mut command_count = 0;
    for page in [
        "backup",
        "changes",
        "deployment",
        "export",
        "inspect",
        "limits",
        "migration",
        "monitoring",
        "runbook",
        "security",
        "standby",
    ] {
        let text = read_repository_file(&format!("docs/{page}.md")).replace("\\\n", "");
        for command in text.split(['`', '\n', '|']).filter_map(|text| text.strip_prefix("tercet "))
        {
            let mut words = command.split_whitespace();
            let arguments = [words.next().unwrap(), "--help"];
            let output =
                Command::new(env!("CARGO_BIN_EXE_tercet")).args(arguments).output().unwrap();
            assert!(output.status.success(), "{page}: {command}");
            let help = String::from_utf8(output.stdout).unwrap();
            for flag in words.filter(|word| word.starts_with("--")) {
                assert!(help.split_whitespace().any(|word| word == flag), "{page}: {flag}");
            }
            command_count += 1;
        }
    }
    assert!(command_count > 20, "only {command_count} commands were found");
}
