//! Builds a `tercet` that has the next cluster version, new fields and a new command.
//!
//! The edits follow the rules of `docs/upgrades.md`, and are an example of them. They name items
//! rather than lines, so that other additions do not conflict with them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use tercet_testkit::find_tercet_binary;
use tercet_wire::ClusterVersion;

enum Edit {
    /// Adds the second text at the end of the top-level item that starts with the first.
    Append(&'static str, &'static str),
    /// Adds the second text after the first.
    Insert(&'static str, &'static str),
}
use Edit::{Append, Insert};

/// Paths are relative to `crates`.
const EDITS: &[(&str, Edit)] = &[
    // A new field in a report, and in a row of the status. It needs no gate.
    ("tercet-cluster/src/report.rs", Append("pub struct ComputeReport {", "pub pid: u32,")),
    ("tercet-cluster/src/status.rs", Append("pub struct ComputeStatus {", "pub pid: u32,")),
    ("tercet-cluster/src/planner/status.rs", Insert("push(ComputeStatus {", "pid: report.pid,")),
    ("tercet-compute/src/ownership/report.rs", Insert("send_compute_report(ComputeReport {", "pid: std::process::id(),")),
    // A new command, which nodes send and controllers store in their logs.
    ("tercet-cluster/src/command.rs", Append("pub enum ClientCommand {", "Announce(u32),")),
    (
        "tercet-cluster/src/state/mod.rs",
        Insert(
            "ClientCommand) -> CommandResult {\n        match command {",
            r#"ClientCommand::Announce(pid) => {
                self.swap_metadata(format!("announced/{pid}"), None, 1, Some(Bytes::new()))?;
            }"#,
        ),
    ),
    ("tercet-cluster/src/status.rs", Append("pub struct ClusterStatus {", "pub announced: Vec<u32>,")),
    (
        "tercet-cluster/src/planner/status.rs",
        Insert(
            "= ClusterStatus {",
            r#"announced: (topology.metadata.keys())
                .filter_map(|key| key.strip_prefix("announced/")?.parse().ok())
                .collect(),"#,
        ),
    ),
    // Each node sends it when the gate opens.
    (
        "tercet-controller-client/src/lib.rs",
        Insert(
            "let (topology_sender, topology) = watch::channel(Arc::default());",
            "let (gate, sender, mut changes) = (network.clone(), requests.downgrade(), topology.clone());
            tokio::spawn(async move {
                _ = changes.wait_for(|_| gate.get_cluster_version().0 >= NEXT_VERSION).await;
                let request = Request::Execute(ClientCommand::Announce(std::process::id()));
                sender.upgrade().map(|sender| sender.send(PendingRequest { request, reply: None }));
            });",
        ),
    ),
];

fn apply_edit(text: &str, edit: &Edit) -> Option<String> {
    let (Append(anchor, addition) | Insert(anchor, addition)) = edit;
    let mut index = text.find(anchor)? + anchor.len();
    if let Append(..) = edit {
        index += text[index..].find("\n}\n")?;
    }
    let addition = addition.replace("NEXT_VERSION", &(ClusterVersion::MAX.0 + 1).to_string());
    Some(format!("{}\n{addition}{}", &text[..index], &text[index..]))
}

fn edit_file(path: &str, mut text: String) -> String {
    for (_, edit) in EDITS.iter().filter(|(name, _)| path.strip_prefix("crates/") == Some(name)) {
        text =
            apply_edit(&text, edit).unwrap_or_else(|| panic!("{path} lacks the text of an edit"));
    }
    let format_max = |version| format!("const MAX: Self = Self({version})");
    let max = ClusterVersion::MAX.0;
    match path {
        "crates/tercet-wire/src/version.rs" => text.replace(&format_max(max), &format_max(max + 1)),
        // With another package version and binary name, the builds can share a target directory.
        "Cargo.toml" => text.replacen(env!("CARGO_PKG_VERSION"), "99.0.0", 1),
        "crates/tercet/Cargo.toml" => {
            text + "[[bin]]\nname = 'tercet-next'\npath = 'src/main.rs'\n"
        }
        _ => text,
    }
}

/// Writes only the files that differ, so that a second build is incremental.
fn copy_sources(root: &Path, path: &Path, output_directory: &Path) {
    let (input_path, output_path) = (root.join(path), output_directory.join(path));
    if input_path.is_dir() {
        fs::create_dir_all(&output_path).unwrap();
        for entry in fs::read_dir(output_path).unwrap().map(Result::unwrap) {
            if entry.path().is_file() && !input_path.join(entry.file_name()).exists() {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        for name in fs::read_dir(input_path).unwrap().map(|entry| entry.unwrap().file_name()) {
            if name != "node_modules" {
                copy_sources(root, &path.join(name), output_directory);
            }
        }
    } else if let Ok(text) = fs::read_to_string(input_path) {
        let text = edit_file(path.to_str().unwrap(), text);
        if fs::read_to_string(&output_path).ok().as_ref() != Some(&text) {
            fs::write(output_path, text).unwrap();
        }
    }
}

pub fn build_next_release() -> PathBuf {
    static BUILD_LOCK: Mutex<()> = Mutex::new(());
    let _guard = BUILD_LOCK.lock().unwrap();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let temporary_directory = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let directory = temporary_directory.join("next-release");
    fs::create_dir_all(&directory).unwrap();
    for path in ["Cargo.toml", "Cargo.lock", "crates", "xtask"] {
        copy_sources(&root, Path::new(path), &directory);
    }
    let mut build = Command::new(env!("CARGO"));
    // Naming any test target selects the features with which the dependencies are already built.
    build.args(["build", "--offline", "--workspace", "--bin", "tercet-next"]);
    build.args(["--test", "additions", "--target-dir"]);
    build.arg(temporary_directory.parent().unwrap()).current_dir(directory);
    // Cargo's variables for this test would make build scripts of dependencies run again.
    for (name, _) in std::env::vars() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|prefix| name.starts_with(prefix)) {
            build.env_remove(name);
        }
    }
    build.env("CARGO_INCREMENTAL", "0").env("CARGO_PROFILE_DEV_DEBUG", "false");
    assert!(build.status().unwrap().success());
    find_tercet_binary().with_file_name("tercet-next")
}

/// Lets `.ci/run` compile while no cluster runs. The upgrade test then finds the build current.
#[test]
#[ignore = "builds a second binary"]
fn builds_with_the_next_cluster_version() {
    let output = Command::new(build_next_release()).arg("--version").output().unwrap();
    let expected = format!(" to {})\n", ClusterVersion::MAX.0 + 1);
    assert!(output.stdout.ends_with(expected.as_bytes()), "{output:?}");
}

/// The test that builds is slow, so this one tells a contributor earlier.
#[test]
fn edits_apply_to_the_sources() {
    for (path, edit) in EDITS {
        let text = crate::read_repository_file(&format!("crates/{path}"));
        assert!(apply_edit(&text, edit).is_some(), "{path} lacks the text of an edit");
    }
}
