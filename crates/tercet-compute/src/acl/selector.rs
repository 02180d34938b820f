//! One set of permissions on commands, keys and channels.

use std::collections::BTreeSet;

use tercet_commands::{
    AclCategories, CommandSpec, Handler, JSON_CLUSTER_VERSION, KeyFlags, ServerCommand,
    find_command, get_all_commands, matches_glob,
};
use tercet_wire::ClusterVersion;

use super::{Denial, describe_object};
use crate::pubsub::ChannelKind;

const DATABASE_RULES_VERSION: ClusterVersion = ClusterVersion(6);
const SYNTAX_ERROR: &str = "Syntax error";
const UNKNOWN_NAME_ERROR: &str = "Unknown command or category name in ACL";

#[derive(Clone, Debug, PartialEq)]
struct KeyPattern {
    pattern: Vec<u8>,
    allows_read: bool,
    allows_write: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Selector {
    /// Indexed by [`CommandSpec::index`].
    allowed_commands: Vec<bool>,
    /// The index of a command that is otherwise denied, and a first argument that permits it.
    allowed_first_arguments: BTreeSet<(usize, Vec<u8>)>,
    /// The rules that produced `allowed_commands`, starting with `+@all` or `-@all`.
    command_rules: Vec<String>,
    key_patterns: Vec<KeyPattern>,
    channel_patterns: Vec<Vec<u8>>,
    /// Whether database 0, which is the only one, is permitted.
    allows_database: bool,
}

impl Default for Selector {
    fn default() -> Self {
        Self {
            allowed_commands: vec![false; get_all_commands().len()],
            allowed_first_arguments: BTreeSet::new(),
            command_rules: vec!["-@all".to_owned()],
            key_patterns: Vec::new(),
            channel_patterns: Vec::new(),
            allows_database: true,
        }
    }
}

pub(super) fn matches_pattern(pattern: &[u8], text: &[u8]) -> bool {
    pattern == b"*" || matches_glob(pattern, text)
}

/// A pattern by which SORT reads keys that it does not declare.
fn find_sort_pattern<'a>(spec: &CommandSpec, arguments: &[&'a [u8]]) -> Option<&'a [u8]> {
    if !matches!(spec.name, "sort" | "sort_ro") {
        return None;
    }
    let reads_keys = |[option, pattern]: &&[&[u8]; 2]| {
        (option.eq_ignore_ascii_case(b"by") || option.eq_ignore_ascii_case(b"get"))
            && pattern.contains(&b'*')
    };
    arguments[2..].array_windows().find(reads_keys).map(|[_, pattern]| *pattern)
}

impl Selector {
    pub(super) fn is_unrestricted(&self) -> bool {
        !self.allowed_commands.contains(&false)
            && self.allows_database
            && self.allows_all_keys()
            && self.allows_all_channels()
    }

    fn allows_all_keys(&self) -> bool {
        let mut patterns = self.key_patterns.iter();
        patterns.any(|key| key.pattern == b"*" && key.allows_read && key.allows_write)
    }

    pub(super) fn iter_readable_patterns(&self) -> impl Iterator<Item = &[u8]> {
        self.key_patterns.iter().filter(|key| key.allows_read).map(|key| &key.pattern[..])
    }

    fn allows_all_channels(&self) -> bool {
        self.channel_patterns == [b"*"]
    }

    pub(super) fn check_command(
        &self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Result<(), Denial> {
        use ServerCommand::{Psubscribe, Publish, Spublish, Ssubscribe, Subscribe};
        let is_first_argument = |(index, allowed): &(usize, Vec<u8>)| {
            *index == spec.index
                && arguments.get(1).is_some_and(|first| first.eq_ignore_ascii_case(allowed))
        };
        if !self.allowed_commands[spec.index]
            && !self.allowed_first_arguments.iter().any(is_first_argument)
        {
            return Err(Denial::Command(spec.name));
        }
        let data_categories = AclCategories::KEYSPACE | AclCategories::READ | AclCategories::WRITE;
        if !self.allows_database
            && (spec.categories.intersects(data_categories)
                || spec.get_keys(arguments).next().is_some())
        {
            return Err(Denial::Command(spec.name));
        }
        for (key, flags) in spec.get_keys_with_flags(arguments) {
            let is_write = flags.intersects(KeyFlags::UPDATE | KeyFlags::INSERT | KeyFlags::DELETE);
            let permits_key = |pattern: &KeyPattern| {
                (pattern.allows_read || !flags.contains(KeyFlags::ACCESS))
                    && (pattern.allows_write || !is_write)
                    && matches_pattern(&pattern.pattern, key)
            };
            if !self.key_patterns.iter().any(permits_key) {
                return Err(Denial::Key(describe_object(key)));
            }
        }
        if let Some(pattern) = find_sort_pattern(spec, arguments)
            && !self.iter_readable_patterns().any(|pattern| pattern == b"*")
        {
            return Err(Denial::Key(describe_object(pattern)));
        }
        // It can replace any key, and the users.
        if spec.get_root_name() == "standby" && arguments.len() > 2 && !self.allows_all_keys() {
            return Err(Denial::Key(describe_object(b"*")));
        }
        let (channels, kind) = match spec.handler {
            Handler::Server(Publish | Spublish) => (&arguments[1..2], ChannelKind::Global),
            Handler::Server(Subscribe | Ssubscribe) => (&arguments[1..], ChannelKind::Global),
            Handler::Server(Psubscribe) => (&arguments[1..], ChannelKind::Pattern),
            _ => return Ok(()),
        };
        match channels.iter().find(|channel| !self.permits_channel(channel, kind)) {
            Some(channel) => Err(Denial::Channel(describe_object(channel))),
            None => Ok(()),
        }
    }

    /// A subscription pattern must equal an allowed pattern, not merely match it.
    pub(super) fn permits_channel(&self, channel: &[u8], kind: ChannelKind) -> bool {
        self.channel_patterns.iter().any(|pattern| match kind {
            ChannelKind::Pattern => pattern == b"*" || pattern == channel,
            _ => matches_pattern(pattern, channel),
        })
    }

    pub(super) fn apply_rule(&mut self, rule: &[u8]) -> Result<(), &'static str> {
        if rule.iter().any(|&byte| byte == 0 || byte.is_ascii_whitespace()) {
            return Err(SYNTAX_ERROR);
        }
        let lowercase_rule = String::from_utf8_lossy(rule).to_ascii_lowercase();
        match (&*lowercase_rule, rule) {
            ("resetkeys", _) => self.key_patterns.clear(),
            ("allkeys" | "~*", _) => self.add_key_pattern(b"*", true, true)?,
            ("resetchannels", _) => self.channel_patterns.clear(),
            ("allchannels" | "&*", _) => self.channel_patterns = vec![b"*".to_vec()],
            ("alldbs", _) => self.allows_database = true,
            ("resetdbs", _) => self.allows_database = false,
            (rule, _) if let Some(list) = rule.strip_prefix("db=") => {
                let indexes: Result<Vec<u32>, _> = list.split(',').map(str::parse).collect();
                self.allows_database = indexes.or(Err(SYNTAX_ERROR))?.contains(&0);
            }
            ("allcommands", _) => self.apply_command_rule("+@all")?,
            ("nocommands", _) => self.apply_command_rule("-@all")?,
            (_, [b'+' | b'-', ..]) => self.apply_command_rule(&lowercase_rule)?,
            (_, [b'~', pattern @ ..]) => self.add_key_pattern(pattern, true, true)?,
            (_, [b'%', ..]) => {
                let (modes, _) = lowercase_rule[1..].split_once('~').ok_or(SYNTAX_ERROR)?;
                if modes.is_empty() || !modes.chars().all(|mode| "rw".contains(mode)) {
                    return Err(SYNTAX_ERROR);
                }
                let pattern = &rule[modes.len() + 2..];
                self.add_key_pattern(pattern, modes.contains('r'), modes.contains('w'))?;
            }
            (_, [b'&', ..]) if self.allows_all_channels() => {
                return Err(
                    "Adding a pattern after the * pattern (or the 'allchannels' flag) is not \
                            valid and does not have any effect. Try 'resetchannels' to start with \
                            an empty list of channels",
                );
            }
            (_, [b'&', pattern @ ..]) => {
                if !self.channel_patterns.iter().any(|other| other == pattern) {
                    self.channel_patterns.push(pattern.to_vec());
                }
            }
            _ => return Err(SYNTAX_ERROR),
        }
        Ok(())
    }

    fn add_key_pattern(
        &mut self,
        pattern: &[u8],
        allows_read: bool,
        allows_write: bool,
    ) -> Result<(), &'static str> {
        if let Some(key) = self.key_patterns.iter_mut().find(|key| key.pattern == pattern) {
            key.allows_read |= allows_read;
            key.allows_write |= allows_write;
        } else if self.allows_all_keys() {
            return Err(
                "Adding a pattern after the * pattern (or the 'allkeys' flag) is not valid \
                        and does not have any effect. Try 'resetkeys' to start with an empty list \
                        of patterns",
            );
        } else {
            let pattern = pattern.to_vec();
            self.key_patterns.push(KeyPattern { pattern, allows_read, allows_write });
        }
        if self.allows_all_keys() {
            self.key_patterns.retain(|key| key.pattern == b"*");
        }
        Ok(())
    }

    /// `rule` is lowercase and starts with `+` or `-`.
    fn apply_command_rule(&mut self, rule: &str) -> Result<(), &'static str> {
        let (is_allowed, name) = (rule.starts_with('+'), &rule[1..]);
        let mut specs = get_all_commands().to_vec();
        if name == "@all" {
            self.command_rules.clear();
        } else if let Some(category) = name.strip_prefix('@') {
            let category = AclCategories::parse_name(category).ok_or(UNKNOWN_NAME_ERROR)?;
            specs.retain(|spec| spec.categories.contains(category));
        } else if let Some(spec) = find_command(name.as_bytes()) {
            specs = spec.subcommands.iter().chain([spec]).collect();
        } else {
            self.allow_first_argument(rule.strip_prefix('+').ok_or(UNKNOWN_NAME_ERROR)?)?;
            specs.clear();
        }
        self.allowed_first_arguments
            .retain(|(index, _)| specs.iter().all(|spec| spec.index != *index));
        specs.iter().for_each(|spec| self.allowed_commands[spec.index] = is_allowed);
        self.command_rules.retain(|older| {
            let suffix = older[1..].strip_prefix(name);
            !suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('|'))
        });
        self.command_rules.push(rule.to_owned());
        Ok(())
    }

    /// `name` has the form `command|argument`.
    fn allow_first_argument(&mut self, name: &str) -> Result<(), &'static str> {
        let (command, argument) = name.rsplit_once('|').ok_or(UNKNOWN_NAME_ERROR)?;
        let spec = find_command(command.as_bytes()).filter(|spec| spec.subcommands.is_empty());
        let spec = spec.ok_or(UNKNOWN_NAME_ERROR)?;
        if command.contains('|') {
            return Err("Allowing first-arg of a subcommand is not supported");
        }
        if argument.is_empty() {
            return Err(SYNTAX_ERROR);
        }
        self.allowed_first_arguments.insert((spec.index, argument.into()));
        Ok(())
    }

    /// The first cluster version whose nodes can decode all of the rules.
    pub fn find_min_version(&self) -> ClusterVersion {
        let find_version = |rule: &String| match &rule[1..] {
            "@json" => Some(JSON_CLUSTER_VERSION),
            // The name can end with a first argument.
            name => (find_command(name.as_bytes()))
                .or_else(|| find_command(name.split('|').next()?.as_bytes()))
                .map(|spec| spec.min_cluster_version),
        };
        let versions = self.command_rules.iter().filter_map(find_version);
        let versions = versions.chain((!self.allows_database).then_some(DATABASE_RULES_VERSION));
        versions.fold(ClusterVersion::FIRST, ClusterVersion::max)
    }

    pub fn collect_command_rules(&self) -> Vec<Vec<u8>> {
        self.command_rules.iter().map(|rule| rule.clone().into()).collect()
    }

    pub fn collect_key_rules(&self) -> Vec<Vec<u8>> {
        let format_rule = |key: &KeyPattern| match (key.allows_read, key.allows_write) {
            (true, true) => [b"~", &key.pattern[..]].concat(),
            (true, false) => [b"%R~", &key.pattern[..]].concat(),
            (false, _) => [b"%W~", &key.pattern[..]].concat(),
        };
        self.key_patterns.iter().map(format_rule).collect()
    }

    pub fn collect_channel_rules(&self) -> Vec<Vec<u8>> {
        self.channel_patterns.iter().map(|pattern| [b"&", &pattern[..]].concat()).collect()
    }

    pub(super) fn collect_rules(&self) -> Vec<Vec<u8>> {
        let mut rules = self.collect_key_rules();
        rules.extend((!self.allows_all_channels()).then(|| b"resetchannels".to_vec()));
        rules.extend(self.collect_channel_rules());
        rules.extend((!self.allows_database).then(|| b"resetdbs".to_vec()));
        rules.extend(self.collect_command_rules());
        rules
    }
}
