//! Case-insensitive lookup of commands by name.

use std::sync::LazyLock;

use hashbrown::HashTable;

use crate::{CommandError, CommandResult, CommandSpec, table};

static COMMANDS: LazyLock<Vec<CommandSpec>> = LazyLock::new(table::build_table);

static ALL_COMMANDS: LazyLock<Vec<&CommandSpec>> = LazyLock::new(|| {
    COMMANDS.iter().flat_map(|spec| std::iter::once(spec).chain(&spec.subcommands)).collect()
});

/// Top-level commands with their name digests.
static NAME_INDEX: LazyLock<HashTable<(u64, &CommandSpec)>> = LazyLock::new(|| {
    let mut index = HashTable::with_capacity(COMMANDS.len() * 2);
    for spec in COMMANDS.iter() {
        let digest = compute_name_digest(spec.name.as_bytes());
        index.insert_unique(hash_digest(digest), (digest, spec), |entry: &(u64, _)| {
            hash_digest(entry.0)
        });
    }
    index
});

/// Packs the first 8 lowercase bytes of `name`. With the length, that identifies most commands.
#[inline]
fn compute_name_digest(name: &[u8]) -> u64 {
    name.iter().take(8).fold(0, |digest, byte| digest << 8 | u64::from(byte.to_ascii_lowercase()))
}

#[inline]
fn hash_digest(digest: u64) -> u64 {
    let product = digest.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 47)
}

/// Returns every command and subcommand, ordered by [`CommandSpec::index`].
pub fn get_all_commands() -> &'static [&'static CommandSpec] {
    &ALL_COMMANDS
}

pub(crate) fn get_top_level_commands() -> &'static [CommandSpec] {
    &COMMANDS
}

#[inline]
fn find_top_level_command(name: &[u8]) -> Option<&'static CommandSpec> {
    let digest = compute_name_digest(name);
    let entry = NAME_INDEX.find(hash_digest(digest), |(entry_digest, spec)| {
        *entry_digest == digest
            && spec.name.len() == name.len()
            && (name.len() <= 8 || name[8..].eq_ignore_ascii_case(&spec.name.as_bytes()[8..]))
    });
    entry.map(|entry| entry.1)
}

fn find_subcommand(parent: &'static CommandSpec, name: &[u8]) -> Option<&'static CommandSpec> {
    let prefix_length = parent.name.len() + 1;
    parent
        .subcommands
        .iter()
        .find(|spec| name.eq_ignore_ascii_case(&spec.name.as_bytes()[prefix_length..]))
}

/// Finds a command by its full name, such as `get` or `client|list`.
pub fn find_command(name: &[u8]) -> Option<&'static CommandSpec> {
    let mut components = name.splitn(2, |&byte| byte == b'|');
    let spec = find_top_level_command(components.next()?)?;
    components.next().map_or(Some(spec), |name| find_subcommand(spec, name))
}

/// Finds the command or subcommand that the non-empty `arguments` invokes, and checks its arity.
#[inline]
pub fn resolve_command(arguments: &[&[u8]]) -> CommandResult<&'static CommandSpec> {
    let mut spec = find_top_level_command(arguments[0])
        .ok_or_else(|| CommandError::from_unknown_command(arguments))?;
    if !spec.subcommands.is_empty() && arguments.len() > 1 {
        spec = find_subcommand(spec, arguments[1])
            .ok_or_else(|| CommandError::from_unknown_subcommand(arguments))?;
    }
    spec.check_arity(arguments.len())?;
    Ok(spec)
}
