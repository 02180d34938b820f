//! Command flags, key flags and ACL categories, each in the order that COMMAND reports them.

use bitflags::bitflags;

bitflags! {
    /// Properties of a command, with the same meanings as in Redis.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct CommandFlags: u32 {
        const WRITE = 1 << 0;
        const READONLY = 1 << 1;
        const DENYOOM = 1 << 2;
        const ADMIN = 1 << 3;
        const PUBSUB = 1 << 4;
        const NOSCRIPT = 1 << 5;
        const BLOCKING = 1 << 6;
        const LOADING = 1 << 7;
        const STALE = 1 << 8;
        const SKIP_MONITOR = 1 << 9;
        const SKIP_SLOWLOG = 1 << 10;
        const ASKING = 1 << 11;
        const FAST = 1 << 12;
        const NO_AUTH = 1 << 13;
        const NO_MANDATORY_KEYS = 1 << 14;
        const NO_ASYNC_LOADING = 1 << 15;
        const NO_MULTI = 1 << 16;
        const MOVABLEKEYS = 1 << 17;
        const ALLOW_BUSY = 1 << 18;
    }

    /// The categories that ACL rules such as `+@read` refer to.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct AclCategories: u32 {
        const KEYSPACE = 1 << 0;
        const READ = 1 << 1;
        const WRITE = 1 << 2;
        const SET = 1 << 3;
        const SORTEDSET = 1 << 4;
        const LIST = 1 << 5;
        const HASH = 1 << 6;
        const STRING = 1 << 7;
        const BITMAP = 1 << 8;
        const HYPERLOGLOG = 1 << 9;
        const GEO = 1 << 10;
        const STREAM = 1 << 11;
        const PUBSUB = 1 << 12;
        const ADMIN = 1 << 13;
        const FAST = 1 << 14;
        const SLOW = 1 << 15;
        const BLOCKING = 1 << 16;
        const DANGEROUS = 1 << 17;
        const CONNECTION = 1 << 18;
        const TRANSACTION = 1 << 19;
        const SCRIPTING = 1 << 20;
        const JSON = 1 << 21;
    }

    /// How a command uses a key. `ACCESS` needs ACL read permission; `UPDATE`, `INSERT` and
    /// `DELETE` need write permission.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct KeyFlags: u16 {
        const RO = 1 << 0;
        const RW = 1 << 1;
        const OW = 1 << 2;
        const RM = 1 << 3;
        const ACCESS = 1 << 4;
        const UPDATE = 1 << 5;
        const INSERT = 1 << 6;
        const DELETE = 1 << 7;
        /// A shard channel: routed like a key, but not a key.
        const NOT_KEY = 1 << 8;
        const VARIABLE_FLAGS = 1 << 9;
    }
}

impl AclCategories {
    /// Parses one category name, without its `@`, ignoring case.
    pub fn parse_name(name: &str) -> Option<Self> {
        parse_flag_name(name)
    }

    /// Returns the lowercase names of these categories, without `@`.
    pub fn get_names(self) -> Vec<String> {
        get_flag_names(self)
    }
}

fn parse_flag_name<F: bitflags::Flags>(name: &str) -> Option<F> {
    F::from_name(&name.to_ascii_uppercase())
}

/// Parses flag names from the command table, where an unknown name is a bug.
pub(crate) fn parse_flag_names<'a, F: bitflags::Flags>(names: impl Iterator<Item = &'a str>) -> F {
    names
        .map(|name| parse_flag_name(name).unwrap_or_else(|| panic!("unknown flag name {name:?}")))
        .fold(F::empty(), F::union)
}

pub(crate) fn get_flag_names(flags: impl bitflags::Flags) -> Vec<String> {
    flags.iter_names().map(|(name, _)| name.to_ascii_lowercase()).collect()
}
