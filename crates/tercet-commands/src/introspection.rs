//! Commands answered from the command table alone: COMMAND, HELP subcommands and refusals.

use tercet_resp::ReplyWriter;

use crate::flags::get_flag_names;
use crate::keys::{KeyLocator, KeySpec};
use crate::lookup::get_top_level_commands;
use crate::syntax::write_arguments;
use crate::{
    AclCategories, CommandError, CommandFlags, CommandResult, CommandSpec, KeyFlags, check_glob,
    find_command, get_all_commands, matches_glob, resolve_command,
};

impl CommandSpec {
    /// Returns the name as a user types it, such as `CLIENT LIST`.
    pub(crate) fn get_display_name(&self) -> String {
        self.name.to_ascii_uppercase().replace('|', " ")
    }
}

pub(crate) fn execute_lolwut(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    _: &[&[u8]],
) -> CommandResult {
    reply.write_verbatim(b"txt", concat!("Tercet ver. ", env!("CARGO_PKG_VERSION"), "\n"));
    Ok(())
}

pub(crate) fn execute_echo(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    arguments: &[&[u8]],
) -> CommandResult {
    reply.write_bulk(arguments[1]);
    Ok(())
}

pub(crate) fn refuse_command(
    spec: &CommandSpec,
    _: &mut ReplyWriter,
    _: &[&[u8]],
) -> CommandResult {
    let message = format!("{} is not supported. {}", spec.get_display_name(), spec.difference);
    Err(match spec.name {
        // These fail in a Redis cluster too, where they undo nothing.
        "move" | "swapdb" | "replicaof" | "slaveof" | "failover" => message.into(),
        _ => CommandError::Internal(message.into()),
    })
}

pub(crate) fn execute_help(
    spec: &CommandSpec,
    reply: &mut ReplyWriter,
    _: &[&[u8]],
) -> CommandResult {
    let parent = find_command(spec.get_root_name().as_bytes()).expect("HELP is a subcommand");
    let subcommands = parent.subcommands.iter().filter(|subcommand| !subcommand.is_refused);
    reply.write_array_header(1 + subcommands.clone().count());
    let name = parent.get_display_name();
    reply.write_simple(format!("{name} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:"));
    for subcommand in subcommands {
        let name = subcommand.get_leaf_name().to_ascii_uppercase();
        reply.write_simple(format!("{name} {}", subcommand.get_syntax()).trim_end());
    }
    Ok(())
}

pub(crate) fn execute_command_count(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    _: &[&[u8]],
) -> CommandResult {
    reply.write_count(get_top_level_commands().len());
    Ok(())
}

/// Finds the commands named from argument 2 on, or all commands if there is no name.
fn select_commands(arguments: &[&[u8]]) -> Vec<Option<&'static CommandSpec>> {
    match arguments.get(2..).unwrap_or_default() {
        [] => get_top_level_commands().iter().map(Some).collect(),
        names => names.iter().map(|name| find_command(name)).collect(),
    }
}

/// `COMMAND` and `COMMAND INFO [name ...]`.
pub(crate) fn execute_command_info(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    arguments: &[&[u8]],
) -> CommandResult {
    let specs = select_commands(arguments);
    reply.write_array_header(specs.len());
    for spec in specs {
        match spec {
            Some(spec) => write_command_info(reply, spec),
            None => reply.write_null(),
        }
    }
    Ok(())
}

pub(crate) fn execute_command_docs(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    arguments: &[&[u8]],
) -> CommandResult {
    write_command_docs(reply, select_commands(arguments).into_iter().flatten().collect());
    Ok(())
}

pub(crate) fn execute_command_list(
    _: &CommandSpec,
    reply: &mut ReplyWriter,
    arguments: &[&[u8]],
) -> CommandResult {
    let mut specs = get_all_commands().to_vec();
    let options: Vec<_> = arguments[2..].iter().map(|option| option.to_ascii_lowercase()).collect();
    match options.iter().map(Vec::as_slice).collect::<Vec<_>>()[..] {
        [] => {}
        [b"filterby", b"module", _] => specs.clear(),
        [b"filterby", b"pattern", pattern] => {
            check_glob(pattern)?;
            specs.retain(|spec| matches_glob(pattern, spec.name.as_bytes()))
        }
        [b"filterby", b"aclcat", name] => {
            let category =
                AclCategories::parse_name(&String::from_utf8_lossy(name)).unwrap_or_default();
            specs.retain(|spec| spec.categories.intersects(category));
        }
        _ => return Err(CommandError::Syntax),
    }
    reply.write_bulk_array(specs.iter().map(|spec| spec.name));
    Ok(())
}

/// `COMMAND GETKEYS` and `COMMAND GETKEYSANDFLAGS`.
pub(crate) fn execute_command_getkeys(
    spec: &CommandSpec,
    reply: &mut ReplyWriter,
    arguments: &[&[u8]],
) -> CommandResult {
    let arguments = &arguments[2..];
    let target = match resolve_command(arguments) {
        Err(CommandError::WrongArity(name)) => find_command(name.as_bytes()),
        result => result.ok(),
    };
    let target = target.ok_or("Invalid command specified")?;
    if target.key_specs.iter().all(|key_spec| key_spec.flags.contains(KeyFlags::NOT_KEY)) {
        return Err("The command has no key arguments".into());
    }
    target
        .check_arity(arguments.len())
        .map_err(|_| "Invalid number of arguments specified for command")?;
    let keys: Vec<_> = target.get_keys_with_flags(arguments).collect();
    if keys.is_empty() && !target.flags.contains(CommandFlags::NO_MANDATORY_KEYS) {
        return Err("Invalid arguments specified for command".into());
    }
    if spec.get_leaf_name() == "getkeys" {
        reply.write_bulk_array(keys.iter().map(|(key, _)| key));
        return Ok(());
    }
    reply.write_array_header(keys.len());
    for (key, flags) in keys {
        reply.write_array_header(2);
        reply.write_bulk(key);
        write_key_flags(reply, flags);
    }
    Ok(())
}

fn write_command_docs(reply: &mut ReplyWriter, specs: Vec<&CommandSpec>) {
    reply.write_map_header(specs.len());
    for spec in specs {
        reply.write_bulk(spec.name);
        let arguments = spec.parse_syntax();
        let omitted_count =
            usize::from(arguments.is_empty()) + usize::from(spec.subcommands.is_empty());
        reply.write_map_header(4 - omitted_count);
        let summary = if spec.difference.is_empty() {
            "No known difference from Redis or Valkey."
        } else {
            spec.difference
        };
        ["summary", summary, "group", spec.group].iter().for_each(|text| reply.write_bulk(text));
        if !arguments.is_empty() {
            reply.write_bulk("arguments");
            write_arguments(reply, spec, &arguments);
        }
        if !spec.subcommands.is_empty() {
            reply.write_bulk("subcommands");
            write_command_docs(reply, spec.subcommands.iter().collect());
        }
    }
}

fn write_command_info(reply: &mut ReplyWriter, spec: &CommandSpec) {
    reply.write_array_header(10);
    reply.write_bulk(spec.name);
    reply.write_integer(spec.arity.into());
    write_name_set(reply, get_flag_names(spec.flags));
    get_legacy_key_range(&spec.key_specs)
        .into_iter()
        .for_each(|value| reply.write_integer(value as i64));
    write_name_set(
        reply,
        spec.categories.get_names().iter().map(|name| format!("@{name}")).collect(),
    );
    reply.write_set_header(spec.tips.split_whitespace().count());
    spec.tips.split_whitespace().for_each(|tip| reply.write_bulk(tip));
    reply.write_set_header(spec.key_specs.len());
    spec.key_specs.iter().for_each(|key_spec| write_key_spec(reply, key_spec));
    match spec.subcommands.len() {
        0 => reply.write_set_header(0),
        count => reply.write_array_header(count),
    }
    spec.subcommands.iter().for_each(|subcommand| write_command_info(reply, subcommand));
}

/// Returns the first index, last index and step of the keys at fixed, adjacent positions.
fn get_legacy_key_range(key_specs: &[KeySpec]) -> [isize; 3] {
    let ranges = key_specs.iter().filter_map(|key_spec| match key_spec.locator {
        KeyLocator::Index(index) => Some([index as isize, index as isize, 1]),
        KeyLocator::Range { first, last, step } => Some([first as isize, last, step as isize]),
        _ => None,
    });
    ranges.reduce(|[first, _, step], [_, last, _]| [first, last, step]).unwrap_or_default()
}

fn write_name_set(reply: &mut ReplyWriter, names: Vec<String>) {
    reply.write_set_header(names.len());
    names.iter().for_each(|name| reply.write_simple(name));
}

fn write_key_flags(reply: &mut ReplyWriter, flags: KeyFlags) {
    let mut names = get_flag_names(flags);
    // RO, RW, OW and RM are reported in uppercase.
    names.iter_mut().filter(|name| name.len() == 2).for_each(|name| name.make_ascii_uppercase());
    write_name_set(reply, names);
}

fn write_key_spec(reply: &mut ReplyWriter, key_spec: &KeySpec) {
    use tercet_resp::Value;

    let build_step = |kind: &str, fields: Vec<(&str, Value)>| {
        let fields = fields.into_iter().map(|(name, value)| (name.into(), value)).collect();
        Value::Map(vec![("type".into(), kind.into()), ("spec".into(), Value::Map(fields))])
    };
    let to_value = |value: usize| Value::Integer(value as i64);
    let build_index = |index| build_step("index", vec![("index", to_value(index))]);
    let build_keyword = |keyword: &str, start| {
        build_step("keyword", vec![("keyword", keyword.into()), ("startfrom", to_value(start))])
    };
    let build_range = |last: i64, step, limit| {
        build_step(
            "range",
            vec![("lastkey", last.into()), ("keystep", to_value(step)), ("limit", to_value(limit))],
        )
    };
    let (begin_search, find_keys) = match key_spec.locator {
        KeyLocator::Index(index) => (build_index(index), build_range(0, 1, 0)),
        KeyLocator::Range { first, last, step } => {
            let relative_last = if last < 0 { last } else { last - first as isize };
            (build_index(first), build_range(relative_last as i64, step, 0))
        }
        KeyLocator::Counted(index) | KeyLocator::CountedPairs(index) => {
            let step = if key_spec.locator == KeyLocator::Counted(index) { 1 } else { 2 };
            let fields =
                vec![("keynumidx", 0.into()), ("firstkey", 1.into()), ("keystep", step.into())];
            (build_index(index), build_step("keynum", fields))
        }
        KeyLocator::AfterKeyword(keyword, start) => {
            (build_keyword(keyword, start), build_range(0, 1, 0))
        }
        KeyLocator::Streams(start) => (build_keyword("STREAMS", start), build_range(-1, 1, 2)),
        KeyLocator::SortDestination
        | KeyLocator::SortPatterns
        | KeyLocator::Migrate
        | KeyLocator::Conditions => {
            (build_step("unknown", Vec::new()), build_step("unknown", Vec::new()))
        }
    };
    reply.write_map_header(3);
    reply.write_bulk("flags");
    write_key_flags(reply, key_spec.flags);
    reply.write_bulk("begin_search");
    begin_search.write_to(reply);
    reply.write_bulk("find_keys");
    find_keys.write_to(reply);
}
