//! Imports between the crate's top-level modules run one way, and no module names a client library.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const BACK_END: [&str; 7] = [
    "config",
    "event_loops",
    "follower_ports",
    "ownership",
    "replication",
    "residency",
    "slot_store",
];

/// In lower case, and with `-` for any punctuation.
const LIBRARY_NAMES: [&str; 17] = [
    "fred",
    "glide",
    "go-redis",
    "ioredis",
    "jedis",
    "lettuce",
    "node-redis",
    "phpredis",
    "predis",
    "redis-py",
    "redis-rb",
    "redis-rs",
    "redisson",
    "rueidis",
    "se-redis",
    "valkey-go",
    "valkey-py",
];

/// Each line below `path` that is not a comment or in a unit test, with its file.
fn read_code(path: &Path) -> Vec<(PathBuf, String)> {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.flat_map(|entry| read_code(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap();
    let code = source
        .lines()
        .take_while(|line| *line != "mod tests {")
        .filter(|line| !line.trim_start().starts_with("//"));
    code.map(|line| (path.to_owned(), line.to_owned())).collect()
}

/// The modules that the code below `path` names through `crate::`.
fn collect_imports(path: &Path) -> BTreeSet<String> {
    let code = read_code(path);
    let paths = code.iter().flat_map(|(_, line)| line.split("crate::").skip(1));
    let get_module = |path: &str| path.split([':', ';', ')']).next().unwrap().to_owned();
    paths.map(get_module).collect()
}

fn read_module_graph() -> BTreeMap<String, BTreeSet<String>> {
    let entries = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap();
    let mut graph = BTreeMap::<_, BTreeSet<_>>::new();
    for path in entries.map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let imports = collect_imports(&path).into_iter().filter(|import| *import != name);
        graph.entry(name.clone()).or_default().extend(imports);
    }
    graph
}

#[test]
fn back_end_imports_nothing_of_the_front_end() {
    let graph = read_module_graph();
    for module in BACK_END {
        for import in &graph[module] {
            assert!(BACK_END.contains(&import.as_str()), "{module} imports {import}");
        }
    }
}

#[test]
fn modules_form_no_cycle() {
    let mut graph = read_module_graph();
    // Commands change the state of the session that calls them, so these two are one layer.
    assert!(graph.get_mut("commands").unwrap().remove("session"));
    while let Some(leaf) = graph.iter().find(|(_, imports)| imports.is_empty()) {
        let name = leaf.0.clone();
        graph.remove(&name);
        graph.values_mut().for_each(|imports| _ = imports.remove(&name));
    }
    assert!(graph.is_empty(), "these modules are in a cycle or import one: {graph:#?}");
}

#[test]
fn only_the_profile_table_names_client_libraries() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let directories = ["tercet-compute/src", "tercet-pipeline/src"].map(|path| crates.join(path));
    for (path, line) in directories.iter().flat_map(|directory| read_code(directory)) {
        let code =
            format!("-{}-", line.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "-"));
        assert!(
            path.ends_with("profile/libraries.rs")
                || !LIBRARY_NAMES.iter().any(|name| code.contains(&format!("-{name}-"))),
            "{path:?} must test a field of `ClientProfile`, not a library's name: {line}"
        );
    }
}
