//! Golden tests that freeze the encodings of messages and files. See `docs/upgrades.md`.
//!
//! A golden file has one line for each field and variant, and one sample of each variant's bytes.
//! Both come from the type's `Deserialize`, so a new variant cannot lack them. A compatible change
//! only adds lines. A struct that cannot gain fields therefore has a line with its field count.

#![forbid(unsafe_code)]

mod generator;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use serde::{Deserialize, Serialize};

use crate::generator::Generator;

const SAMPLE_PREFIX: &str = "sample ";

/// The expected contents of one golden file.
#[derive(Default)]
#[must_use]
pub struct Golden {
    lines: BTreeSet<String>,
}

impl Golden {
    /// A value that `tercet_wire::decode_message` reads, so that its last struct can gain fields.
    pub fn add_message<T: Serialize + Deserialize<'static>>(self, name: &str) -> Self {
        self.add_type::<T>(name, true)
    }

    /// A value that can only gain variants: it is stored, or other bytes follow it.
    pub fn add_stored<T: Serialize + Deserialize<'static>>(self, name: &str) -> Self {
        self.add_type::<T>(name, false)
    }

    /// Bytes of a layout that does not use serde.
    pub fn add_bytes(mut self, name: &str, bytes: &[u8]) -> Self {
        self.lines.insert(format!("bytes {name}: {}", format_hex(bytes)));
        self
    }

    fn add_type<T: Serialize + Deserialize<'static>>(mut self, name: &str, is_last: bool) -> Self {
        let mut generator = Generator::new();
        while let Some((label, value)) = generator.generate_next::<T>(name, is_last) {
            let bytes = postcard::to_stdvec(&value).expect("the sample is serializable").leak();
            let (decoded, rest) =
                postcard::take_from_bytes::<T>(bytes).expect("the sample decodes");
            assert!(rest.is_empty() && postcard::to_stdvec(&decoded).unwrap() == bytes, "{label}");
            self.lines.insert(format!("{SAMPLE_PREFIX}{label}: {}", format_hex(bytes)));
        }
        self.lines.extend(generator.into_schema());
        self
    }

    /// Panics if `golden/{file_stem}.txt` differs. With `TERCET_GOLDEN=add` it writes compatible
    /// changes to the file, and with `TERCET_GOLDEN=replace` any change.
    #[track_caller]
    pub fn check_file(self, file_stem: &str) {
        let path = get_golden_directory().join(file_stem).with_extension("txt");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let stored: BTreeSet<_> = text.lines().map(str::to_owned).collect();
        if stored == self.lines {
            return;
        }
        let is_compatible = self.extends(&stored);
        let mode = if is_compatible { "add" } else { "replace" };
        if env::var("TERCET_GOLDEN").is_ok_and(|value| value == mode || value == "replace") {
            let text: String = self.lines.iter().map(|line| format!("{line}\n")).collect();
            return fs::write(&path, text).expect("cannot write the golden file");
        }
        let removed = stored.difference(&self.lines).map(|line| format!("- {line}\n"));
        let added = self.lines.difference(&stored).map(|line| format!("+ {line}\n"));
        let advice = if is_compatible {
            "Check that the cluster version gates each new variant, and run `cargo xtask golden`"
        } else {
            "The previous release cannot read this. If it only renames, or changes what no release \
             has, run `cargo xtask golden --replace`"
        };
        let difference: String = removed.chain(added).collect();
        panic!("{file_stem}.txt differs:\n{difference}{advice}. See docs/upgrades.md.");
    }

    /// A sample may change only together with the schema, as it does when it gains a field.
    fn extends(&self, stored: &BTreeSet<String>) -> bool {
        let is_sample = |line: &String| line.starts_with(SAMPLE_PREFIX);
        let has_new_schema = !self.lines.difference(stored).all(is_sample);
        stored.difference(&self.lines).all(|line| has_new_schema && is_sample(line))
    }
}

fn get_golden_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("golden")
}

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
