//! The JSON commands. Where RedisJSON and Valkey JSON reply differently, they reply as RedisJSON.
//!
//! A write first derives all of its deltas from the unchanged document, so one that fails has changed
//! nothing.

pub(crate) mod cost;
pub(crate) mod read;
pub(crate) mod replace;
pub(crate) mod update;

use tercet_data::json::{Budget, DeltaList, Draft, JsonError, Value};
use tercet_resp::ReplyWriter;

use crate::error::{MAX_QUOTED_BYTES, truncate_text};
use crate::working_memory::{EFFECT_COPY_COUNT, STORED_COPY_COUNT};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// Few documents have more text than this many times their packed length.
const TEXT_RATIO: usize = 2;
const ROOT_PATH: &[u8] = b".";
const MISSING_KEY_MESSAGE: &str = "could not perform this operation on a key that doesn't exist";

impl From<JsonError> for CommandError {
    fn from(error: JsonError) -> Self {
        match error {
            JsonError::TooLarge | JsonError::TooCostly(_) => {
                Self::Internal(error.to_string().into())
            }
            JsonError::OutOfMemory => Self::NeedsMemory,
            _ => error.to_string().into(),
        }
    }
}

/// The path in argument `index`, or the root.
fn get_path_argument<'a>(arguments: &[&'a [u8]], index: usize) -> &'a [u8] {
    arguments.get(index).copied().unwrap_or(ROOT_PATH)
}

/// For the commands whose last arguments are optional.
fn check_argument_count(arguments: &[&[u8]], max_count: usize) -> CommandResult {
    if arguments.len() > max_count { Err(CommandError::Syntax) } else { Ok(()) }
}

fn make_path_error(path: &[u8], suffix: &str) -> CommandError {
    format!("Path '{}' does not exist{suffix}", truncate_text(path, MAX_QUOTED_BYTES)).into()
}

/// What a command may use for one document.
#[derive(Clone, Copy)]
struct Allowance {
    argument_bytes: usize,
    spare_bytes: usize,
}

impl Allowance {
    fn new(spare_bytes: usize, arguments: &[&[u8]]) -> Self {
        Self { argument_bytes: arguments.iter().map(|bytes| bytes.len()).sum(), spare_bytes }
    }

    /// Matches and text get half of the spare memory, and deltas the other half. Beyond it, they may
    /// have the sizes for which [`cost::estimate_working_bytes`] reserves memory.
    fn create_budget(self, root: Value) -> Budget {
        let input_bytes = root.packed_length() + self.argument_bytes;
        Budget::new(input_bytes).with_memory_limit(self.spare_bytes / 2 + TEXT_RATIO * input_bytes)
    }

    fn create_deltas(self, key: &[u8], root: Option<Value>) -> DeltaList {
        let max_bytes = self.spare_bytes / 2 / STORED_COPY_COUNT + self.argument_bytes;
        let key_bytes = key.len() * EFFECT_COPY_COUNT / STORED_COPY_COUNT;
        DeltaList::new(root).with_memory_limit(max_bytes, key_bytes)
    }

    /// The spare memory that remains while `deltas` are kept.
    fn get_remaining_bytes(self, deltas: &DeltaList) -> usize {
        let excess_bytes = deltas.count_bytes().saturating_sub(self.argument_bytes);
        self.spare_bytes.saturating_sub(excess_bytes * 2 * STORED_COPY_COUNT)
    }
}

/// Calls `read` with the document `key` and the reply.
fn read_document<R>(
    context: &mut Context,
    key: &[u8],
    read: impl FnOnce(&mut Draft, &mut ReplyWriter) -> CommandResult<R>,
) -> CommandResult<R> {
    context.transaction.read_json(key, |draft| read(draft, &mut context.reply))?
}

/// Whether the command replies as RedisJSON does in RESP3: with an array, for any path.
fn has_native_reply(context: &Context) -> bool {
    context.reply.is_resp3() && !context.has_valkey_json_replies
}

/// RedisJSON's events are in the module class, and Valkey JSON's in the generic class.
fn emit_event(context: &mut Context, name: &'static str, key: &[u8]) {
    context.emit_event(EventClasses::GENERIC | EventClasses::MODULE, name, key);
}

fn apply_deltas(
    context: &mut Context,
    key: &[u8],
    deltas: &DeltaList,
    event: &'static str,
) -> CommandResult {
    if !deltas.is_empty() {
        context.transaction.update_json(key, deltas)?;
        emit_event(context, event, key);
    }
    Ok(())
}

/// Writes a number as RESP, and any other value as null.
fn write_number(reply: &mut ReplyWriter, value: Value) {
    match value {
        Value::Integer(number) => match i64::try_from(number) {
            Ok(number) => reply.write_integer(number),
            Err(_) => reply.write_big_number(number.to_string().as_bytes()),
        },
        Value::Float(number) => reply.write_double(number),
        _ => reply.write_null(),
    }
}
