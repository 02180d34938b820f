//! The first line of a script (`#!lua flags=...`) or library (`#!lua name=...`).

use serde::{Deserialize, Serialize};

use crate::ScriptError;

bitflags::bitflags! {
    /// What a script or function declares about itself.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub struct ScriptFlags: u8 {
        const NO_WRITES = 1;
        const ALLOW_OOM = 1 << 1;
        const ALLOW_STALE = 1 << 2;
        const NO_CLUSTER = 1 << 3;
        const ALLOW_CROSS_SLOT_KEYS = 1 << 4;
        /// The script declares nothing, so restrictions apply to its commands, not to its start.
        const NO_SHEBANG = 1 << 5;
    }
}

const FLAG_NAMES: [(&str, ScriptFlags); 5] = [
    ("no-writes", ScriptFlags::NO_WRITES),
    ("allow-oom", ScriptFlags::ALLOW_OOM),
    ("allow-stale", ScriptFlags::ALLOW_STALE),
    ("no-cluster", ScriptFlags::NO_CLUSTER),
    ("allow-cross-slot-keys", ScriptFlags::ALLOW_CROSS_SLOT_KEYS),
];

impl ScriptFlags {
    pub(crate) fn parse_name(name: &[u8]) -> Option<Self> {
        FLAG_NAMES
            .iter()
            .find(|entry| entry.0.as_bytes().eq_ignore_ascii_case(name))
            .map(|entry| entry.1)
    }

    pub(crate) fn list_names(self) -> Vec<&'static str> {
        FLAG_NAMES.iter().filter(|entry| self.contains(entry.1)).map(|entry| entry.0).collect()
    }
}

/// Compilation does not yield to other clients, so its input is bounded.
fn check_source_length(source: &[u8]) -> Result<(), ScriptError> {
    const MAX_SOURCE_BYTES: usize = 4 << 20;
    match source.len() {
        0..=MAX_SOURCE_BYTES => Ok(()),
        length => Err(ScriptError::Limit(format!(
            "Script of {length} bytes exceeds the limit of {MAX_SOURCE_BYTES} bytes"
        ))),
    }
}

/// Returns the words after `#!`, and the code. The code keeps the newline, for its line numbers.
fn split_shebang(source: &[u8]) -> Option<(Vec<String>, &[u8])> {
    let (line, code) = source.split_at(source.iter().position(|&byte| byte == b'\n')?);
    let line = String::from_utf8_lossy(line).replace(['"', '\''], "");
    let mut words: Vec<String> = line.split_ascii_whitespace().map(str::to_owned).collect();
    words[0].drain(..2);
    Some((words, code))
}

/// Returns the flags and code of an EVAL script.
pub(crate) fn parse_script(source: &[u8]) -> Result<(ScriptFlags, &[u8]), ScriptError> {
    check_source_length(source)?;
    if !source.starts_with(b"#!") {
        return Ok((ScriptFlags::NO_SHEBANG, source));
    }
    let (words, code) =
        split_shebang(source).ok_or_else(|| ScriptError::new("Invalid script shebang"))?;
    if words[0] != "lua" {
        return Err(ScriptError::new(format!(
            "Unexpected engine in script shebang: #!{}",
            words[0]
        )));
    }
    let mut flags = ScriptFlags::empty();
    for option in &words[1..] {
        let names = option
            .strip_prefix("flags=")
            .ok_or_else(|| ScriptError::new(format!("Unknown lua shebang option: {option}")))?;
        for name in names.split_terminator(',') {
            flags |= ScriptFlags::parse_name(name.as_bytes()).ok_or_else(|| {
                ScriptError::new(format!("Unexpected flag in script shebang: {name}"))
            })?;
        }
    }
    Ok((flags, code))
}

/// Returns the name and code of a library.
pub(crate) fn parse_library(source: &[u8]) -> Result<(String, &[u8]), ScriptError> {
    check_source_length(source)?;
    if !source.starts_with(b"#!") {
        return Err(ScriptError::new("Missing library metadata"));
    }
    let (words, code) =
        split_shebang(source).ok_or_else(|| ScriptError::new("Invalid library metadata"))?;
    let mut name = None;
    for option in &words[1..] {
        let Some((_, value)) =
            option.split_once('=').filter(|(key, _)| key.eq_ignore_ascii_case("name"))
        else {
            return Err(ScriptError::new(format!("Invalid metadata value given: {option}")));
        };
        if name.replace(value).is_some() {
            return Err(ScriptError::new(
                "Invalid metadata value, name argument was given multiple times",
            ));
        }
    }
    let name = name.ok_or_else(|| ScriptError::new("Library name was not given"))?;
    validate_name(name.as_bytes()).map_err(ScriptError::new)?;
    if !words[0].eq_ignore_ascii_case("lua") {
        return Err(ScriptError::new(format!("Engine '{}' not found", words[0])));
    }
    Ok((name.to_owned(), code))
}

/// Checks the name of a library or function. Redis uses one message for both.
pub(crate) fn validate_name(name: &[u8]) -> Result<&str, &'static str> {
    let is_valid =
        !name.is_empty() && name.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_');
    str::from_utf8(name).ok().filter(|_| is_valid).ok_or(
        "Library names can only contain letters, numbers, or underscores(_) \
         and must be at least one character long",
    )
}
