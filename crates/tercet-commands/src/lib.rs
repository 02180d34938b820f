//! The command table, and the handlers of all commands that operate on data.
//!
//! A server processes a request in these steps:
//!
//! 1. [`resolve_command`] finds the [`CommandSpec`] and checks the arity.
//! 2. [`CommandSpec::get_slot`] routes the command.
//! 3. [`CommandSpec::visit_requirements`] lists what must be resident.
//! 4. [`CommandSpec::execute`] runs it on a transaction and writes the reply. The server itself
//!    implements each [`ServerCommand`].
//!
//! Handlers validate before they mutate, so a command that fails has changed nothing.

#![forbid(unsafe_code)]

mod arguments;
mod changes;
mod context;
mod cost;
mod documentation;
mod error;
mod events;
mod flags;
mod glob;
mod handlers;
mod introspection;
mod key_parts;
mod keys;
mod long_double;
mod lookup;
mod refusal;
mod residency;
mod spec;
mod syntax;
mod table;
mod working_memory;

pub use context::{
    BlockRequest, Context, DEDUPLICATION_CLUSTER_VERSION, JSON_CLUSTER_VERSION, KeyFrequencies,
    Outcome, check_cluster_version,
};
pub use cost::MAX_INLINE_COST;
pub use documentation::render_documentation;
pub use error::{CommandError, CommandResult};
pub use events::{EventClasses, EventSink, KeyspaceEvent};
pub use flags::{AclCategories, CommandFlags, KeyFlags};
pub use glob::{check_glob, get_literal_prefix, matches_glob};
pub use handlers::exec_conditions::{EXEC_CONDITIONS, make_abort_error};
pub use handlers::scan::ScanOptions;
pub use handlers::standby::{check_standby_id, is_slot_complete, visit_changed_keys};
pub use keys::MAX_COLLECTION_KEY_BYTES;
pub use lookup::{find_command, get_all_commands, resolve_command};
pub use refusal::Refusal;
pub use residency::Requirement;
pub use spec::{CommandSpec, DataHandler, Handler, StatelessHandler};
pub use table::ServerCommand;
pub use tercet_rdb::Dialect;
pub use working_memory::{EFFECT_COPY_COUNT, UNRESERVED_BYTES, increase_spare_bytes};
