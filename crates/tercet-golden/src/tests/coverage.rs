//! Finds serializable types that no golden file has.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Nodes neither send nor store what these crates serialize.
const EXEMPT_CRATES: [&str; 7] = [
    "tercet",
    "tercet-bench",
    "tercet-changes",
    "tercet-chaos",
    "tercet-compatibility",
    "tercet-golden",
    "tercet-sim",
];
/// The first is encoded as a tuple, and the second is the `$name` of a macro.
const UNNAMED_TYPES: [&str; 2] = ["SlotRange", "name"];

fn collect_serializable_types(directory: &Path, names: &mut Vec<String>) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            collect_serializable_types(&path, names);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            for text in fs::read_to_string(&path).unwrap().split("#[derive(").skip(1) {
                let (traits, item) = text.split_once(")]").unwrap();
                let lines = item.lines().filter(|line| !line.trim_start().starts_with("//"));
                let words = lines.flat_map(|line| line.split(|c: char| !c.is_alphanumeric()));
                let words = words.filter(|word| !word.is_empty());
                let name = words.skip_while(|word| !matches!(*word, "struct" | "enum")).nth(1);
                names.extend(name.filter(|_| traits.contains("Serialize")).map(str::to_owned));
            }
        }
    }
}

#[test]
fn every_serializable_type_is_frozen() {
    let mut names = Vec::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()).unwrap() {
        let entry = entry.unwrap();
        if !EXEMPT_CRATES.iter().any(|name| entry.file_name() == *name) {
            collect_serializable_types(&entry.path().join("src"), &mut names);
        }
    }
    assert!(names.iter().any(|name| name == "WriterMessage"));
    let mut frozen_names = BTreeSet::from(UNNAMED_TYPES.map(str::to_owned));
    for entry in fs::read_dir(crate::get_golden_directory()).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        frozen_names.extend(text.lines().filter_map(|line| Some(line.split(' ').next()?.into())));
    }
    names.retain(|name| !frozen_names.contains(name));
    assert!(names.is_empty(), "add {names:?} to a golden test; see docs/upgrades.md");
}
