//! The command table. Arity, flags, key positions and tips are those of Redis 7.2.

mod data;
mod json;
mod server;

pub use server::ServerCommand;

use tercet_wire::ClusterVersion;

use crate::{CommandError, CommandSpec, Handler, StatelessHandler, introspection};

/// The first cluster version with the commands that the previous release lacks, apart from JSON.
const LATER_COMMANDS_VERSION: ClusterVersion = ClusterVersion(6);

/// A family's name and commands.
type Group = (&'static str, Vec<CommandSpec>);

/// Returns the top-level commands, with indexes assigned in depth-first order.
pub(crate) fn build_table() -> Vec<CommandSpec> {
    let mut table = Vec::new();
    let mut next_index = 0;
    for (group, specs) in data::define_groups().into_iter().chain(server::define_groups()) {
        let mut register_spec = |spec: &mut CommandSpec| {
            (spec.group, spec.index) = (group, next_index);
            next_index += 1;
        };
        for mut spec in specs {
            register_spec(&mut spec);
            spec.subcommands.iter_mut().for_each(&mut register_spec);
            table.push(spec);
        }
    }
    table
}

fn define_server(
    name: &'static str,
    arity: i32,
    attributes: &str,
    command: ServerCommand,
) -> CommandSpec {
    CommandSpec::new(name, arity, attributes, Handler::Server(command))
}

fn define_stateless(
    name: &'static str,
    arity: i32,
    attributes: &str,
    handler: StatelessHandler,
) -> CommandSpec {
    CommandSpec::new(name, arity, attributes, Handler::Stateless(handler))
}

/// Defines a command that requires a subcommand.
fn define_container(name: &'static str) -> CommandSpec {
    define_stateless(name, -2, "", |spec, _, _| Err(CommandError::WrongArity(spec.name)))
}

fn define_help(name: &'static str, attributes: &str) -> CommandSpec {
    define_stateless(name, 2, attributes, introspection::execute_help)
}

/// Defines a command that has no meaning in Tercet. Its error reply includes `alternative`.
fn define_refused(
    name: &'static str,
    arity: i32,
    attributes: &str,
    alternative: &'static str,
) -> CommandSpec {
    let spec = define_stateless(name, arity, attributes, introspection::refuse_command);
    CommandSpec { is_refused: true, ..spec.with_difference(alternative) }
}
