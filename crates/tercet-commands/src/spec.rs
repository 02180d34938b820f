//! The metadata of one command.

use tercet_resp::ReplyWriter;
use tercet_wire::ClusterVersion;

use crate::cost::{Extent, ServedWaiters};
use crate::flags::parse_flag_names;
use crate::keys::{KeyLocator, KeySpec};
use crate::residency::Residency;
use crate::{AclCategories, CommandError, CommandFlags, CommandResult, Context, ServerCommand};

pub type DataHandler = fn(&mut Context, &[&[u8]]) -> CommandResult;
pub type StatelessHandler = fn(&CommandSpec, &mut ReplyWriter, &[&[u8]]) -> CommandResult;

/// What executes a command.
#[derive(Clone, Copy, Debug)]
pub enum Handler {
    /// Uses keys of one slot. Run it with [`CommandSpec::execute`].
    Data(DataHandler),
    /// Uses neither data nor the node. Run it with [`CommandSpec::execute_without_slot`].
    Stateless(StatelessHandler),
    /// Uses the connection or the node, so the server implements it.
    Server(ServerCommand),
}

/// An entry of the command table: a command or a subcommand.
#[derive(Debug)]
pub struct CommandSpec {
    /// A dense index, less than the length of [`crate::get_all_commands`].
    pub index: usize,
    /// The lowercase name. For a subcommand it has the form `client|list`.
    pub name: &'static str,
    /// The command family, as in COMMAND DOCS.
    pub group: &'static str,
    /// The argument count, including the name. A negative value `-n` means at least `n`.
    pub arity: i32,
    pub flags: CommandFlags,
    pub categories: AclCategories,
    pub handler: Handler,
    pub subcommands: Vec<CommandSpec>,
    pub(crate) key_specs: Vec<KeySpec>,
    /// Whether argument 1 is the only key, which lets routing skip `key_specs`.
    pub(crate) has_single_key: bool,
    pub(crate) residency: Residency,
    pub(crate) extent: Extent,
    pub(crate) served_waiters: ServedWaiters,
    /// Whether the command counts as a use of its keys.
    pub(crate) touches_keys: bool,
    /// Until the cluster has this version, no ACL rule may name the command, and a data command fails.
    pub min_cluster_version: ClusterVersion,
    /// Command tips, separated by spaces.
    pub(crate) tips: &'static str,
    /// How the command differs from Redis 7.4; empty if it does not.
    pub(crate) difference: &'static str,
    /// Whether the command has no meaning in Tercet and always fails.
    pub is_refused: bool,
}

impl CommandSpec {
    /// `attributes` lists flags and `@categories`. Categories implied by a flag may be omitted.
    pub(crate) fn new(name: &'static str, arity: i32, attributes: &str, handler: Handler) -> Self {
        let names = attributes.split_whitespace();
        let flags: CommandFlags =
            parse_flag_names(names.clone().filter(|name| !name.starts_with('@')));
        let mut categories: AclCategories =
            parse_flag_names(names.filter_map(|name| name.strip_prefix('@')));
        for (flag, implied_categories) in [
            (CommandFlags::WRITE, AclCategories::WRITE),
            (CommandFlags::READONLY, AclCategories::READ),
            (CommandFlags::ADMIN, AclCategories::ADMIN | AclCategories::DANGEROUS),
            (CommandFlags::PUBSUB, AclCategories::PUBSUB),
            (CommandFlags::FAST, AclCategories::FAST),
            (CommandFlags::BLOCKING, AclCategories::BLOCKING),
        ] {
            if flags.contains(flag) {
                categories |= implied_categories;
            }
        }
        if categories.contains(AclCategories::SCRIPTING) {
            categories -= AclCategories::READ;
        }
        categories.set(AclCategories::SLOW, !flags.contains(CommandFlags::FAST));
        Self {
            index: 0,
            name,
            group: "",
            arity,
            flags,
            categories,
            handler,
            subcommands: Vec::new(),
            key_specs: Vec::new(),
            has_single_key: false,
            residency: Residency::WholeKey,
            extent: Extent::from_name(name),
            served_waiters: ServedWaiters::from_name(name),
            touches_keys: true,
            min_cluster_version: ClusterVersion::FIRST,
            tips: "",
            difference: "",
            is_refused: false,
        }
    }

    pub(crate) fn with_keys(mut self, locator: KeyLocator, flags: &str) -> Self {
        if !matches!(locator, KeyLocator::Index(_) | KeyLocator::Range { .. }) {
            self.flags |= CommandFlags::MOVABLEKEYS;
        }
        self.has_single_key = self.key_specs.is_empty() && locator == KeyLocator::Index(1);
        self.key_specs.push(KeySpec { locator, flags: parse_flag_names(flags.split_whitespace()) });
        self
    }

    /// Declares argument 1 as a key.
    pub(crate) fn with_key(self, flags: &str) -> Self {
        self.with_keys(KeyLocator::Index(1), flags)
    }

    pub(crate) fn with_residency(self, residency: Residency) -> Self {
        Self { residency, ..self }
    }

    /// Also applies to the subcommands.
    pub(crate) fn with_min_version(mut self, min_cluster_version: ClusterVersion) -> Self {
        self.subcommands.iter_mut().for_each(|spec| spec.min_cluster_version = min_cluster_version);
        Self { min_cluster_version, ..self }
    }

    pub(crate) fn without_categories(self, categories: AclCategories) -> Self {
        Self { categories: self.categories - categories, ..self }
    }

    pub(crate) fn without_touch(self) -> Self {
        Self { touches_keys: false, ..self }
    }

    pub(crate) fn with_tips(self, tips: &'static str) -> Self {
        Self { tips, ..self }
    }

    pub(crate) fn with_difference(self, difference: &'static str) -> Self {
        Self { difference, ..self }
    }

    pub(crate) fn with_subcommands(self, subcommands: Vec<Self>) -> Self {
        Self { subcommands, ..self }
    }

    #[inline]
    pub fn is_write(&self) -> bool {
        self.flags.contains(CommandFlags::WRITE)
    }

    /// Returns whether the handler only reads. PFCOUNT has the `READONLY` flag, as in Redis, but
    /// stores its result in the sketch.
    #[inline]
    pub fn is_pure_read(&self) -> bool {
        self.flags.contains(CommandFlags::READONLY)
            && !self.categories.contains(AclCategories::HYPERLOGLOG)
    }

    /// Returns the name of the top-level command: `client` for `client|list`.
    pub fn get_root_name(&self) -> &'static str {
        self.name.split_once('|').map_or(self.name, |names| names.0)
    }

    /// Returns the last component of the name: `list` for `client|list`.
    pub fn get_leaf_name(&self) -> &'static str {
        self.name.split_once('|').map_or(self.name, |names| names.1)
    }

    #[inline]
    pub fn check_arity(&self, argument_count: usize) -> CommandResult {
        let expected_count = self.arity.unsigned_abs() as usize;
        if argument_count == expected_count || (self.arity < 0 && argument_count > expected_count) {
            Ok(())
        } else {
            Err(CommandError::WrongArity(self.name))
        }
    }
}
