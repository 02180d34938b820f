//! `TERCET_*` variables and the TOML file, both derived from the flags' definitions.
//!
//! A flag overrides a variable, which overrides the subcommand's table in the file, which overrides
//! the top level of the file.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::{BoolishValueParser, TypedValueParser};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::{Table, Value};

const VARIABLE_PREFIX: &str = "TERCET_";
/// Flags whose absence widens what a command changes.
const SELECTOR_FLAGS: [&str; 3] = ["key", "hash-tag", "match"];

/// Gives each flag a variable: `--max-memory` gets `TERCET_MAX_MEMORY`.
pub fn add_environment_variables(command: Command) -> Command {
    command.mut_subcommands(add_environment_variables).mut_args(|flag| {
        let Some(name) = flag.get_long() else { return flag };
        let variable = format!("{VARIABLE_PREFIX}{}", name.to_uppercase().replace('-', "_"));
        let flag = flag.env(variable).hide_env_values(true);
        match flag.get_action() {
            ArgAction::SetTrue => flag.value_parser(BoolishValueParser::new()),
            ArgAction::Set => flag.ignore_case(true),
            _ => flag,
        }
    })
}

/// A warning, not an error, because Kubernetes defines `TERCET_*` variables for such services.
pub fn warn_about_unknown_variables(root: &Command) {
    let known: Vec<_> =
        list_all_flags(root).iter().filter_map(|flag| flag.get_env()?.to_str()).collect();
    for (name, _) in std::env::vars_os() {
        let name = name.to_string_lossy();
        if name.starts_with(VARIABLE_PREFIX) && !known.contains(&&*name) {
            tracing::warn!(
                "ignoring unknown variable {name:?}{}",
                suggest_name(&name, known.iter().copied())
            );
        }
    }
}

/// Parses `arguments`, taking the flags that they and the environment omit from the `--config` file.
pub fn parse_arguments(
    root: &Command,
    mut arguments: Vec<OsString>,
) -> Result<ArgMatches, clap::Error> {
    let explicit = make_flags_optional(root.clone())
        .ignore_errors(true)
        .try_get_matches_from(&arguments)
        .unwrap_or_default();
    let mut origins = BTreeMap::new();
    if let Some((subcommand_name, matches)) = explicit.subcommand()
        && let Some(subcommand) = root.find_subcommand(subcommand_name)
    {
        let path = matches.try_get_one::<PathBuf>("config").ok().flatten();
        let read_file = |path: &PathBuf| {
            read_settings(path, root, subcommand_name).map_err(|error| {
                clap::Error::raw(
                    ErrorKind::InvalidValue,
                    format!("{}: {error:#}\n", path.display()),
                )
            })
        };
        let mut settings = path.map(read_file).transpose()?.unwrap_or_default();
        for flag in root.get_arguments().chain(subcommand.get_arguments()) {
            let (Some(name), Some(variable)) = (flag.get_long(), flag.get_env()) else { continue };
            if matches.value_source(flag.get_id().as_str()) == Some(ValueSource::CommandLine) {
                continue;
            }
            if std::env::var_os(variable).is_some() {
                origins.insert(name, variable.display().to_string());
            } else if let (Some(flags), Some(path)) = (settings.remove(name), path) {
                origins.insert(name, path.display().to_string());
                let end = arguments
                    .iter()
                    .position(|argument| argument == "--")
                    .unwrap_or(arguments.len());
                arguments.splice(end..end, flags.into_iter().map(OsString::from));
            }
        }
    }
    ignore_false_variables(root.clone()).try_get_matches_from(arguments).map_err(|mut error| {
        let flag =
            error.get(ContextKind::InvalidArg).map(ContextValue::to_string).unwrap_or_default();
        let name = flag.trim_start_matches('-').split(' ').next().unwrap_or_default();
        if let Some(origin) = origins.get(name) {
            let note = format!("the value of {name} comes from {origin}");
            error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![note.into()]));
        }
        error
    })
}

/// A switch whose variable is false would otherwise count as given, and conflict with other flags.
fn ignore_false_variables(command: Command) -> Command {
    let is_false = |value: OsString| {
        BoolishValueParser::new().parse_ref(&Command::default(), None, &value).ok() == Some(false)
    };
    command.mut_subcommands(ignore_false_variables).mut_args(|flag| {
        let value = flag.get_env().and_then(std::env::var_os);
        let is_switch = matches!(flag.get_action(), ArgAction::SetTrue);
        if is_switch && value.is_some_and(is_false) { flag.env(None) } else { flag }
    })
}

fn make_flags_optional(command: Command) -> Command {
    command.mut_subcommands(make_flags_optional).mut_args(|flag| flag.required(false))
}

/// Maps a flag's name to the arguments that set it.
type Settings = BTreeMap<String, Vec<String>>;

/// Validates the whole file, so that a mistake in one role's table shows on every node.
fn read_settings(path: &Path, root: &Command, subcommand_name: &str) -> anyhow::Result<Settings> {
    let text = std::fs::read_to_string(path).context("cannot read the configuration file")?;
    // The parser's own rendering quotes the line, which may hold a secret.
    let mut table: Table = text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        anyhow!("invalid TOML at line {line_number}: {}", error.message())
    })?;
    let mut overrides = Settings::new();
    for subcommand in root.get_subcommands() {
        let name = subcommand.get_name();
        if let Some(Value::Table(section)) = table.get(name) {
            let flags: Vec<_> = root.get_arguments().chain(subcommand.get_arguments()).collect();
            let settings =
                convert_table(section, &flags).with_context(|| format!("in table [{name}]"))?;
            if name == subcommand_name {
                overrides = settings;
            }
            table.remove(name);
        }
    }
    if let Some((name, _)) = table.iter().find(|(_, value)| value.is_table()) {
        bail!(
            "unknown table {name:?}{}",
            suggest_name(name, root.get_subcommands().map(Command::get_name))
        );
    }
    let mut settings = convert_table(&table, &list_all_flags(root))?;
    settings.extend(overrides);
    Ok(settings)
}

fn convert_table(table: &Table, flags: &[&Arg]) -> anyhow::Result<Settings> {
    let mut settings = Settings::new();
    for (key, value) in table {
        let name = key.replace('_', "-");
        ensure!(name != "config", "key \"config\" is not allowed in a configuration file");
        let Some(flag) = flags.iter().find(|flag| flag.get_long() == Some(&name)) else {
            bail!(
                "unknown key {key:?}{}",
                suggest_name(&name, flags.iter().filter_map(|flag| flag.get_long()))
            );
        };
        let arguments = convert_value(flag, &name, value)
            .with_context(|| format!("invalid value for key {key:?}"))?;
        ensure!(settings.insert(name, arguments).is_none(), "key {key:?} is set twice");
    }
    Ok(settings)
}

fn convert_value(flag: &Arg, name: &str, value: &Value) -> anyhow::Result<Vec<String>> {
    let convert_scalar = |value: &Value| match value {
        Value::String(text) => Ok(format!("--{name}={text}")),
        Value::Datetime(time) => Ok(format!("--{name}={time}")),
        Value::Array(_) | Value::Table(_) => {
            bail!("expected a single value, found {}", value.type_str())
        }
        _ => Ok(format!("--{name}={value}")),
    };
    match (flag.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(is_set)) => {
            Ok(is_set.then(|| format!("--{name}")).into_iter().collect())
        }
        (ArgAction::SetTrue, _) => bail!("expected true or false, found {}", value.type_str()),
        (_, Value::Array(values)) if values.is_empty() && SELECTOR_FLAGS.contains(&name) => {
            bail!("an empty list would select all keys")
        }
        (ArgAction::Append, Value::Array(values)) => values.iter().map(convert_scalar).collect(),
        _ => Ok(vec![convert_scalar(value)?]),
    }
}

fn list_all_flags(command: &Command) -> Vec<&Arg> {
    command.get_arguments().chain(command.get_subcommands().flat_map(list_all_flags)).collect()
}

/// Returns a suffix for an error message, which is empty if no candidate is similar to `name`.
fn suggest_name<'a>(name: &str, candidates: impl Iterator<Item = &'a str>) -> String {
    candidates
        .map(|candidate| {
            (
                strsim::damerau_levenshtein(&name.to_lowercase(), &candidate.to_lowercase()),
                candidate,
            )
        })
        .filter(|&(distance, _)| distance <= 2)
        .min()
        .map_or_else(String::new, |(_, candidate)| format!("; did you mean {candidate:?}?"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    const ROOT_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

    #[test]
    fn accepts_deployment_files_for_every_role() {
        let root = add_environment_variables(crate::Cli::command());
        root.clone().debug_assert();
        let path = format!("{ROOT_DIRECTORY}/deploy/systemd/tercet.toml");
        for role in ["compute", "storage", "controller"] {
            let arguments = ["tercet", role, "--zone", "a", "--config", &path];
            parse_arguments(&root, arguments.map(OsString::from).into()).unwrap();
        }
    }

    /// The name of a virtual machine would let reads trust clocks that one hypervisor stops.
    #[test]
    fn systemd_files_name_no_host() {
        for name in ["tercet@.service", "tercet.toml"] {
            let text = std::fs::read_to_string(format!("{ROOT_DIRECTORY}/deploy/systemd/{name}"));
            let text = text.unwrap().to_lowercase();
            let mut settings = text.lines().filter(|line| !line.starts_with('#'));
            assert_eq!(settings.find(|line| line.contains("host")), None, "{name}");
        }
    }

    /// A node fits its peak into the limit only with the default of `--max-memory`.
    #[test]
    fn kubernetes_memory_limit_covers_the_peak_of_a_compute_node() {
        let path = format!("{ROOT_DIRECTORY}/deploy/helm/values.yaml");
        let manifest = std::fs::read_to_string(path).unwrap();
        assert!(manifest.contains("limits: {memory: ") && !manifest.contains("max-memory"));
    }

    fn format_flag_table<'a>(title: &str, flags: impl Iterator<Item = &'a Arg>) -> String {
        let mut table = format!("\n### {title}\n\n| Flag | Default | Meaning |\n|---|---|---|\n");
        for flag in flags.filter(|flag| !flag.is_hide_set()) {
            let help = flag.get_help().expect("every flag has help").to_string();
            let (help, default) = match (help.split_once(" [default: "), flag.get_default_values())
            {
                (Some((help, default)), _) => (help, default.trim_end_matches(']').to_owned()),
                (None, [value]) => (&*help, format!("`{}`", value.display())),
                _ if flag.is_required_set() => (&*help, "required".to_owned()),
                _ => (&*help, String::new()),
            };
            table += &format!("| `--{}` | {default} | {help} |\n", flag.get_long().unwrap());
        }
        table
    }

    #[test]
    fn documents_every_node_flag() {
        let root = crate::Cli::command();
        let shared = <tercet_net::NodeConfig as clap::Args>::augment_args(Command::new("node"));
        let path = format!("{ROOT_DIRECTORY}/docs/configuration.md");
        let actual = std::fs::read_to_string(&path).unwrap();
        let mut expected = actual.split_inclusive(" -->\n").next().unwrap().to_owned();
        expected += &format_flag_table("Every command", root.get_arguments());
        expected += &format_flag_table("Every role", shared.get_arguments());
        for name in ["compute", "storage", "controller", "dev"] {
            let flags = root.find_subcommand(name).unwrap().get_arguments();
            let flags = flags.filter(|&flag| !shared.get_arguments().any(|other| other == flag));
            expected += &format_flag_table(&format!("`tercet {name}`"), flags);
        }
        if std::env::var_os("UPDATE_DOCS").is_some() {
            return std::fs::write(path, expected).unwrap();
        }
        assert!(
            actual == expected,
            "docs/configuration.md is stale: run `UPDATE_DOCS=1 cargo test -p tercet --bins`"
        );
    }
}
