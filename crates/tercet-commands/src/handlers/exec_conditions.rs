//! The conditions of EXEC: `IFEQ key value`, `IFNE key value`, `NX key` and `XX key`.

use std::sync::LazyLock;

use crate::arguments::is_keyword;
use crate::cost::Extent;
use crate::keys::KeyLocator;
use crate::residency::Residency;
use crate::{CommandError, CommandResult, CommandSpec, Context, Handler};

/// A data command that takes the arguments of EXEC, and is not in the command table. It writes the
/// reply of EXEC if a condition is false or invalid, and nothing if the transaction may execute.
///
/// It has no `READONLY` flag, so its keys are not tracked, touched or counted as hits, as in Valkey.
pub static EXEC_CONDITIONS: LazyLock<CommandSpec> = LazyLock::new(|| CommandSpec {
    extent: Extent::Nothing,
    ..CommandSpec::new("exec", -1, "", Handler::Data(evaluate_conditions))
        .with_keys(KeyLocator::Conditions, "access")
        .with_residency(Residency::Conditions)
        .without_touch()
});

/// The reply to an EXEC that is rejected with `error`.
pub fn make_abort_error(error: &CommandError) -> CommandError {
    let message = error.to_string();
    let reason = message.strip_prefix("ERR ").unwrap_or(&message);
    CommandError::Coded(format!("EXECABORT Transaction discarded because of: {reason}").into())
}

pub(crate) struct Condition<'a> {
    pub key: &'a [u8],
    /// `None` tests whether the key exists.
    pub value: Option<&'a [u8]>,
    is_negated: bool,
}

impl<'a> Condition<'a> {
    /// Parses the condition at the start of `words`.
    pub(crate) fn parse(words: &[&'a [u8]]) -> Option<Self> {
        let (keyword, key) = (words.first()?, words.get(1)?);
        let (_, has_value, is_negated) = [
            ("IFEQ", true, false),
            ("IFNE", true, true),
            ("XX", false, false),
            ("NX", false, true),
        ]
        .into_iter()
        .find(|form| is_keyword(keyword, form.0))?;
        let value = if has_value { Some(*words.get(2)?) } else { None };
        Some(Self { key, value, is_negated })
    }

    pub(crate) fn count_words(&self) -> usize {
        2 + usize::from(self.value.is_some())
    }
}

/// Returns the conditions in the `arguments` of EXEC, or `None` if one of them is malformed.
pub(crate) fn parse_conditions<'a>(
    arguments: &[&'a [u8]],
) -> Option<impl Iterator<Item = Condition<'a>>> {
    let mut words = &arguments[1..];
    let conditions = std::iter::from_fn(move || {
        Condition::parse(words).inspect(|condition| words = &words[condition.count_words()..])
    });
    let word_count: usize = conditions.clone().map(|condition| condition.count_words()).sum();
    (1 + word_count == arguments.len()).then_some(conditions)
}

fn evaluate_conditions(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let conditions = parse_conditions(arguments)
        .ok_or_else(|| make_abort_error(&"invalid check condition syntax".into()))?;
    for Condition { key, value, is_negated } in conditions {
        let is_match = match value {
            Some(value) => context.transaction.get_string(key).map(|stored| stored == Some(value)),
            None => context.transaction.contains_key(key),
        };
        let is_match = is_match.map_err(|error| match error.into() {
            error @ CommandError::WrongType => make_abort_error(&error),
            error => error,
        })?;
        if is_match == is_negated {
            context.reply.write_null_array();
            break;
        }
    }
    Ok(())
}
