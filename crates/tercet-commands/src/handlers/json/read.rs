//! The commands that only read documents.

use std::collections::BTreeSet;

use serde::{Serialize, Serializer};
use tercet_data::AccessError;
use tercet_data::json::{Budget, Collection, PackedValue, Path, Value, Whitespace, format_text};
use tercet_resp::ReplyWriter;

use super::{
    Allowance, MISSING_KEY_MESSAGE, ROOT_PATH, check_argument_count, get_path_argument,
    has_native_reply, make_path_error, read_document, write_number,
};
use crate::arguments::{Keyword, parse_integer};
use crate::{CommandError, CommandResult, Context};

/// A traversal visits about this much of a packed value in one step of a [`Budget`].
const VISITED_BYTES_PER_STEP: usize = 2;
/// Equal values differ in packed length by at most this factor, that of an integer and a float.
const MAX_EQUAL_LENGTH_RATIO: usize = 9;

/// Returns the options and the paths of JSON.GET, which may be in any order.
pub(super) fn parse_get_arguments<'a>(arguments: &[&'a [u8]]) -> (Whitespace<'a>, Vec<&'a [u8]>) {
    let (mut whitespace, mut paths, mut remaining) =
        (Whitespace::default(), Vec::new(), &arguments[2..]);
    while let Some(&argument) = remaining.split_off_first() {
        let option = match (&*Keyword::new(argument), remaining) {
            (b"NOESCAPE", _) => continue,
            (b"INDENT", [_, ..]) => &mut whitespace.indent,
            (b"NEWLINE", [_, ..]) => &mut whitespace.newline,
            (b"SPACE", [_, ..]) => &mut whitespace.space,
            _ => {
                paths.push(argument);
                continue;
            }
        };
        (*option, remaining) = (remaining[0], &remaining[1..]);
    }
    paths.extend(paths.is_empty().then_some(ROOT_PATH));
    (whitespace, paths)
}

/// What JSON.GET returns for one path.
enum Selection<'a> {
    First(Value<'a>),
    All(Vec<Value<'a>>),
    ByPath(Vec<(Value<'a>, Self)>),
}

impl<'a> Selection<'a> {
    /// `None` if a legacy reply has no match.
    fn select(
        path: &Path,
        root: Value<'a>,
        is_legacy: bool,
        budget: &mut Budget,
    ) -> CommandResult<Option<Self>> {
        let values = path.select_values(root, budget)?;
        Ok(match is_legacy {
            true => values.first().copied().map(Self::First),
            false => Some(Self::All(values.into_vec())),
        })
    }
}

impl Serialize for Selection<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::First(value) => value.serialize(serializer),
            Self::All(values) => values.serialize(serializer),
            Self::ByPath(pairs) => {
                serializer.collect_map(pairs.iter().map(|pair| (pair.0, &pair.1)))
            }
        }
    }
}

pub(crate) fn execute_get(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (whitespace, mut texts) = parse_get_arguments(arguments);
    let has_one_path = texts.len() == 1;
    if !has_one_path {
        let mut seen_texts = BTreeSet::new();
        texts.retain(|text| seen_texts.insert(*text));
    }
    let paths = texts.iter().map(|text| Path::parse(text)).collect::<Result<Vec<_>, _>>()?;
    let is_legacy = paths.iter().all(Path::is_legacy);
    let allowance = Allowance::new(context.spare_bytes, arguments);
    read_document(context, arguments[1], |draft, reply| {
        let Some(root) = draft.get_root() else {
            reply.write_null();
            return Ok(());
        };
        let budget = &mut allowance.create_budget(root);
        let mut selections = texts.iter().zip(&paths).map(|(text, path)| {
            let selection = Selection::select(path, root, is_legacy, budget)?;
            Ok((Value::String(text), selection.ok_or_else(|| make_path_error(text, ""))?))
        });
        let selection = match has_one_path {
            true => selections.next().expect("there is one path")?.1,
            false => Selection::ByPath(selections.collect::<CommandResult<_>>()?),
        };
        reply.write_bulk(format_text(&selection, whitespace, budget)?);
        Ok(())
    })
}

pub(crate) fn execute_mget(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (text, keys) = arguments[1..].split_last().expect("the arity is at least 3");
    let (path, mut total_budget, mut budget) = (Path::parse(text)?, Budget::MAX, Budget::MAX);
    let allowance = Allowance::new(context.spare_bytes, &[text]);
    context.reply.write_array_header(keys.len());
    for key in keys {
        let result = context.transaction.read_json(key, |draft| -> CommandResult<_> {
            let Some(root) = draft.get_root() else { return Ok(None) };
            budget = allowance.create_budget(root).with_patterns_of(&mut budget);
            let budget = &mut budget;
            let step_count = budget.get_remaining_steps();
            let selection = Selection::select(&path, root, path.is_legacy(), budget)?;
            let text = selection.map(|values| format_text(&values, Whitespace::default(), budget));
            total_budget.charge_steps(step_count - budget.get_remaining_steps())?;
            Ok(text.transpose()?)
        });
        context.reply.write_optional_bulk(match result {
            Err(AccessError::WrongType) => None,
            result => result??,
        });
    }
    Ok(())
}

/// How a command replies when there is nothing to report.
#[derive(Clone, Copy)]
struct Query {
    /// The type that the command needs, for the error of a legacy path.
    expected_type: &'static str,
    /// Whether a missing key is an error with a JSONPath. Otherwise it gives null.
    needs_key: bool,
    /// The same with a legacy path.
    needs_legacy_key: bool,
    /// Whether a legacy path without a match is an error. Otherwise it gives null.
    needs_match: bool,
}

impl Query {
    const ANY_VALUE: Self = Self { needs_key: false, ..Self::new("") };

    const fn new(expected_type: &'static str) -> Self {
        Self { expected_type, needs_key: true, needs_legacy_key: false, needs_match: false }
    }

    /// Replies for each match of the path in `arguments[2]`, or for the first of a legacy path.
    /// `write_result` returns false, and writes nothing, for a value of another type.
    fn execute(
        self,
        context: &mut Context,
        arguments: &[&[u8]],
        write_result: impl Fn(&mut ReplyWriter, Value, &mut Budget) -> CommandResult<bool>,
    ) -> CommandResult {
        let text = get_path_argument(arguments, 2);
        let path = Path::parse(text)?;
        let allowance = Allowance::new(context.spare_bytes, arguments);
        read_document(context, arguments[1], |draft, reply| {
            let Some(root) = draft.get_root() else {
                if self.needs_key && (self.needs_legacy_key || !path.is_legacy()) {
                    return Err(MISSING_KEY_MESSAGE.into());
                }
                reply.write_null();
                return Ok(());
            };
            let budget = &mut allowance.create_budget(root);
            let values = path.select_values(root, budget)?;
            if !path.is_legacy() {
                reply.write_array_header(values.len());
                for value in values {
                    if !write_result(reply, value, budget)? {
                        reply.write_null();
                    }
                }
                return Ok(());
            }
            match values.first() {
                Some(&value) if write_result(reply, value, budget)? => {}
                Some(value) => {
                    let (expected, actual) = (self.expected_type, value.type_name());
                    let message = format!(
                        "WRONGTYPE wrong type of path value - expected {expected} but found {actual}"
                    );
                    return Err(CommandError::Coded(message.into()));
                }
                None if self.needs_match => return Err(make_path_error(text, "")),
                None => reply.write_null(),
            }
            Ok(())
        })
    }

    fn execute_count(
        self,
        context: &mut Context,
        arguments: &[&[u8]],
        count: impl Fn(Value, &mut Budget) -> CommandResult<Option<usize>>,
    ) -> CommandResult {
        check_argument_count(arguments, 3)?;
        self.execute(context, arguments, |reply, value, budget| {
            Ok(count(value, budget)?.map(|count| reply.write_count(count)).is_some())
        })
    }
}

fn charge_traversal(budget: &mut Budget, value: Value) -> CommandResult {
    Ok(budget.charge_steps(value.packed_length() / VISITED_BYTES_PER_STEP)?)
}

pub(crate) fn execute_type(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    if has_native_reply(context) {
        context.reply.write_array_header(1);
    }
    Query::ANY_VALUE.execute(context, arguments, |reply, value, _| {
        reply.write_bulk(value.type_name());
        Ok(true)
    })
}

/// `type_name` is that of STRLEN, ARRLEN or OBJLEN.
pub(crate) fn execute_length(
    context: &mut Context,
    arguments: &[&[u8]],
    type_name: &'static str,
) -> CommandResult {
    let query = Query { needs_match: type_name != "object", ..Query::new(type_name) };
    query.execute_count(context, arguments, |value, _| {
        Ok(match value {
            _ if value.type_name() != type_name => None,
            Value::String(text) => Some(text.len()),
            _ => value.as_collection().map(|items| items.len()),
        })
    })
}

pub(crate) fn execute_objkeys(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    Query::new("object").execute(context, arguments, |reply, value, budget| {
        let Value::Object(members) = value else { return Ok(false) };
        reply.write_array_header(members.len());
        for member in members.iter() {
            budget.charge_bytes(member.name.len())?;
            reply.write_bulk(member.name);
        }
        Ok(true)
    })
}

pub(crate) fn execute_arrindex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 6)?;
    let expected = PackedValue::parse(arguments[3])?;
    let expected = expected.as_value();
    let parse_bound =
        |index| arguments.get(index).map_or(Ok(0), |text: &&[u8]| parse_integer(text));
    let (start, stop) = (parse_bound(4)?, parse_bound(5)?);
    let query = Query { needs_legacy_key: true, needs_match: true, ..Query::new("array") };
    query.execute(context, arguments, |reply, value, budget| {
        let Value::Array(elements) = value else { return Ok(false) };
        charge_traversal(budget, value)?;
        let length = elements.len() as i64;
        let resolve = |index: i64| if index < 0 { (length + index).max(0) } else { index };
        let start = resolve(start).min(length - 1).max(0);
        let stop = if stop == 0 { length } else { resolve(stop) };
        let found = (start..stop).zip(elements.iter_from(start as usize)).find(|(_, element)| {
            element.value.type_name() == expected.type_name()
                && element.value.packed_length() * MAX_EQUAL_LENGTH_RATIO
                    >= expected.packed_length()
                && element.value == expected
        });
        reply.write_integer(found.map_or(-1, |(index, _)| index));
        Ok(true)
    })
}

fn write_as_resp(reply: &mut ReplyWriter, value: Value) {
    match value {
        Value::Null | Value::Integer(_) | Value::Float(_) => write_number(reply, value),
        Value::Boolean(is_true) => reply.write_simple(if is_true { "true" } else { "false" }),
        Value::String(text) => reply.write_bulk(text),
        Value::Array(elements) => {
            reply.write_array_header(1 + elements.len());
            reply.write_simple("[");
            elements.iter().for_each(|element| write_as_resp(reply, element.value));
        }
        Value::Object(members) => {
            reply.write_array_header(1 + 2 * members.len());
            reply.write_simple("{");
            for member in members.iter() {
                reply.write_bulk(member.name);
                write_as_resp(reply, member.value);
            }
        }
    }
}

pub(crate) fn execute_resp(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    let query = Query { needs_match: true, ..Query::ANY_VALUE };
    query.execute(context, arguments, |reply, value, budget| {
        charge_traversal(budget, value)?;
        write_as_resp(reply, value);
        Ok(true)
    })
}

/// What a subcommand of JSON.DEBUG reports.
#[derive(Clone, Copy)]
pub(crate) enum Measure {
    Memory,
    Fields,
    Depth,
}

fn count_descendants(value: Value) -> usize {
    (value.as_collection())
        .map_or(0, |items| items.iter().map(|item| 1 + count_descendants(item.value)).sum())
}

/// Unlike the nesting, it does not count an empty array or object.
fn measure_longest_path(value: Value) -> usize {
    let measure_items =
        |items: Collection| items.iter().map(|item| 1 + measure_longest_path(item.value)).max();
    value.as_collection().and_then(measure_items).unwrap_or(0)
}

pub(crate) fn execute_debug(
    context: &mut Context,
    arguments: &[&[u8]],
    measure: Measure,
) -> CommandResult {
    let query = Query { needs_match: true, ..Query::ANY_VALUE };
    query.execute_count(context, &arguments[1..], |value, budget| {
        Ok(Some(match measure {
            Measure::Memory => value.memory_bytes(),
            Measure::Fields if value.as_collection().is_none() => 1,
            Measure::Fields => {
                charge_traversal(budget, value).map(|()| count_descendants(value))?
            }
            Measure::Depth => measure_longest_path(value),
        }))
    })
}
