//! The commands that change each number, boolean, string or array that a path selects.

use tercet_data::json::{
    Budget, Collection, DeltaList, Location, Matches, Operation, PackedValue, Path, Step, Value,
    Whitespace, format_text,
};
use tercet_resp::ReplyWriter;

use super::{
    Allowance, MISSING_KEY_MESSAGE, ROOT_PATH, apply_deltas, check_argument_count,
    get_path_argument, has_native_reply, make_path_error, read_document, write_number,
};
use crate::arguments::{parse_integer, resolve_index_range};
use crate::{CommandError, CommandResult, Context};

/// A command that changes the matches of one type, each independently of the others.
trait Update: Sized {
    /// The old value of a match of that type.
    type Operand<'v>: Copy;
    /// Ends the error of a legacy path that has no such match.
    const ERROR_SUFFIX: &'static str;

    fn get_operand(value: Value<'_>) -> Option<Self::Operand<'_>>;

    fn add_deltas(
        &self,
        location: Location,
        operand: Self::Operand<'_>,
        deltas: &mut DeltaList,
    ) -> CommandResult;

    fn write_result(&self, operand: Self::Operand<'_>, output: &mut Output) -> CommandResult;

    fn write_reply(&self, matches: &Matches, output: &mut Output) -> CommandResult {
        write_matches(self, matches, output)
    }

    fn execute(
        &self,
        context: &mut Context,
        arguments: &[&[u8]],
        path_text: &[u8],
        event: &'static str,
    ) -> CommandResult {
        let (path, is_native) = (Path::parse(path_text)?, has_native_reply(context));
        let allowance = Allowance::new(context.spare_bytes, arguments);
        let deltas = read_document(context, arguments[1], |draft, reply| {
            let root = draft.get_root().ok_or(MISSING_KEY_MESSAGE)?;
            let (mut budget, mut deltas) =
                (allowance.create_budget(root), allowance.create_deltas(arguments[1], Some(root)));
            let matches = path.find_matches(root, &mut budget)?;
            for (location, value) in matches.sort_for_writing() {
                if let Some(operand) = Self::get_operand(value) {
                    self.add_deltas(location, operand, &mut deltas)?;
                }
            }
            let legacy_path = path.is_legacy().then_some(path_text);
            self.write_reply(&matches, &mut Output { reply, budget, legacy_path, is_native })?;
            Ok(deltas.check_result(root)?)
        })?;
        apply_deltas(context, arguments[1], &deltas, event)
    }
}

/// Replies for each match, or for the last suitable one of a legacy path.
fn write_matches<U: Update>(update: &U, matches: &Matches, output: &mut Output) -> CommandResult {
    let operands = matches.iter().map(|(_, value)| U::get_operand(value));
    if let Some(path) = output.legacy_path {
        let operand = operands.flatten().last();
        let operand = operand.ok_or_else(|| make_path_error(path, U::ERROR_SUFFIX))?;
        return update.write_result(operand, output);
    }
    output.reply.write_array_header(matches.len());
    for operand in operands {
        match operand {
            Some(operand) => update.write_result(operand, output)?,
            None => output.reply.write_null(),
        }
    }
    Ok(())
}

struct Output<'a, 'r> {
    reply: &'a mut ReplyWriter<'r>,
    budget: Budget,
    legacy_path: Option<&'a [u8]>,
    is_native: bool,
}

impl Output<'_, '_> {
    fn write_text(&mut self, values: &impl serde::Serialize) -> CommandResult {
        self.reply.write_bulk(format_text(values, Whitespace::default(), &mut self.budget)?);
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Operator {
    Add,
    Multiply,
}

struct Arithmetic<'a>(Operator, Value<'a>);

fn to_float(value: Value) -> Option<f64> {
    match value {
        Value::Integer(number) => Some(number as f64),
        Value::Float(number) => Some(number),
        _ => None,
    }
}

impl Arithmetic<'_> {
    /// Two integers give an exact integer or an error.
    fn compute_result(&self, old: Value) -> CommandResult<Value<'static>> {
        if let (Value::Integer(left), Value::Integer(right)) = (old, self.1) {
            let result = match self.0 {
                Operator::Add => left.checked_add(right),
                Operator::Multiply => left.checked_mul(right),
            };
            let result =
                result.filter(|result| (i64::MIN.into()..=u64::MAX.into()).contains(result));
            return Ok(Value::Integer(result.ok_or("numeric overflow")?));
        }
        let Some((left, right)) = to_float(old).zip(to_float(self.1)) else {
            return Ok(Value::Null);
        };
        let result = match self.0 {
            Operator::Add => left + right,
            Operator::Multiply => left * right,
        };
        if result.is_finite() {
            Ok(Value::Float(result))
        } else {
            Err("result is not a number".into())
        }
    }
}

impl Update for Arithmetic<'_> {
    type Operand<'v> = Value<'v>;
    const ERROR_SUFFIX: &'static str = " or does not contains a number";

    fn get_operand(value: Value<'_>) -> Option<Value<'_>> {
        to_float(value).map(|_| value)
    }

    fn add_deltas(&self, location: Location, old: Value, deltas: &mut DeltaList) -> CommandResult {
        Ok(deltas.replace_value(location, old, self.compute_result(old)?)?)
    }

    fn write_result(&self, old: Value, output: &mut Output) -> CommandResult {
        output.write_text(&self.compute_result(old)?)
    }

    /// A native reply is an array for either kind of path. The other is JSON text.
    fn write_reply(&self, matches: &Matches, output: &mut Output) -> CommandResult {
        let mut results = matches.iter().map(|(_, old)| self.compute_result(old));
        if output.is_native {
            output.reply.write_array_header(matches.len());
            return results
                .try_for_each(|result| result.map(|new| write_number(output.reply, new)));
        } else if output.legacy_path.is_some() {
            return write_matches(self, matches, output);
        }
        if matches.len() == 1 {
            return output.write_text(&[self.compute_result(matches.get(0).1)?]);
        }
        output.write_text(&results.collect::<CommandResult<Vec<_>>>()?)
    }
}

pub(crate) fn execute_arithmetic(
    context: &mut Context,
    arguments: &[&[u8]],
    operator: Operator,
) -> CommandResult {
    let number = PackedValue::parse(arguments[3])?;
    to_float(number.as_value()).ok_or("bad input number")?;
    let event = match operator {
        Operator::Add => "json.numincrby",
        Operator::Multiply => "json.nummultby",
    };
    Arithmetic(operator, number.as_value()).execute(context, arguments, arguments[2], event)
}

struct Toggle;

impl Update for Toggle {
    type Operand<'v> = bool;
    const ERROR_SUFFIX: &'static str = " or not a bool";

    fn get_operand(value: Value) -> Option<bool> {
        if let Value::Boolean(is_true) = value { Some(is_true) } else { None }
    }

    fn add_deltas(&self, location: Location, old: bool, deltas: &mut DeltaList) -> CommandResult {
        Ok(deltas.replace_value(location, Value::Boolean(old), Value::Boolean(!old))?)
    }

    fn write_result(&self, old: bool, output: &mut Output) -> CommandResult {
        match output.legacy_path {
            Some(_) => output.reply.write_bulk(if old { "false" } else { "true" }),
            None => output.reply.write_integer((!old).into()),
        }
        Ok(())
    }
}

pub(crate) fn execute_toggle(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    Toggle.execute(context, arguments, get_path_argument(arguments, 2), "json.toggle")
}

struct AppendString<'a>(&'a [u8]);

impl Update for AppendString<'_> {
    /// The length.
    type Operand<'v> = usize;
    const ERROR_SUFFIX: &'static str = " or not a string";

    fn get_operand(value: Value) -> Option<usize> {
        if let Value::String(text) = value { Some(text.len()) } else { None }
    }

    fn add_deltas(&self, location: Location, _: usize, deltas: &mut DeltaList) -> CommandResult {
        Ok(deltas.push(location, Operation::AppendString(self.0))?)
    }

    fn write_result(&self, old_length: usize, output: &mut Output) -> CommandResult {
        output.reply.write_count(old_length + self.0.len());
        Ok(())
    }
}

pub(crate) fn execute_strappend(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (path, text) = match arguments[2..] {
        [text] => (ROOT_PATH, text),
        [path, text] => (path, text),
        _ => return Err(CommandError::Syntax),
    };
    let text = PackedValue::parse(text)?;
    let Value::String(text) = text.as_value() else {
        return Err("the appended value must be a JSON string".into());
    };
    AppendString(text).execute(context, arguments, path, "json.strappend")
}

enum ArrayUpdate<'a> {
    /// Without an index, it appends.
    Insert {
        index: Option<i64>,
        elements: Collection<'a>,
        count: usize,
    },
    Pop(i64),
    Trim(i64, i64),
}

/// The element that JSON.ARRPOP removes. An index that is out of range selects the nearest end.
pub(super) fn resolve_popped_index(index: i64, length: usize) -> Option<usize> {
    let index = if index < 0 { length as i64 + index } else { index };
    Some((index.max(0) as usize).min(length.checked_sub(1)?))
}

impl Update for ArrayUpdate<'_> {
    type Operand<'v> = Collection<'v>;
    const ERROR_SUFFIX: &'static str = " or not an array";

    fn get_operand(value: Value<'_>) -> Option<Collection<'_>> {
        if let Value::Array(elements) = value { Some(elements) } else { None }
    }

    fn add_deltas(
        &self,
        location: Location,
        old: Collection,
        deltas: &mut DeltaList,
    ) -> CommandResult {
        let length = old.len();
        let removed_ranges = match *self {
            Self::Insert { index, elements, .. } => {
                let index = match index.unwrap_or(length as i64) {
                    index @ 0.. => Some(index as usize).filter(|&index| index <= length),
                    index => length.checked_add_signed(index as isize),
                };
                let index = index.ok_or("index out of bounds")?;
                return Ok(deltas
                    .push(location, Operation::Splice { index, removed_count: 0, elements })?);
            }
            Self::Pop(index) => {
                [resolve_popped_index(index, length).map_or(0..0, |index| index..index + 1), 0..0]
            }
            Self::Trim(start, stop) => {
                let kept = resolve_index_range(start, stop, length);
                [kept.end..length, 0..kept.start]
            }
        };
        for range in removed_ranges.into_iter().filter(|range| !range.is_empty()) {
            deltas.push(location, Operation::remove_elements(range.start, range.len()))?;
        }
        Ok(())
    }

    fn write_result(&self, old: Collection, output: &mut Output) -> CommandResult {
        match *self {
            Self::Insert { count, .. } => output.reply.write_count(old.len() + count),
            Self::Pop(index) => match resolve_popped_index(index, old.len()) {
                Some(index) => output.write_text(&old.get(Step::Index(index)))?,
                None => output.reply.write_null(),
            },
            Self::Trim(start, stop) => {
                output.reply.write_count(resolve_index_range(start, stop, old.len()).len())
            }
        }
        Ok(())
    }
}

/// JSON.ARRINSERT if `has_index`, or else JSON.ARRAPPEND.
pub(crate) fn execute_insert(
    context: &mut Context,
    arguments: &[&[u8]],
    has_index: bool,
) -> CommandResult {
    let index = has_index.then(|| parse_integer(arguments[3])).transpose()?;
    let array = PackedValue::parse_elements(&arguments[3 + usize::from(has_index)..])?;
    let elements = array.as_value().as_collection().expect("the value is an array");
    let event = if has_index { "json.arrinsert" } else { "json.arrappend" };
    let update = ArrayUpdate::Insert { index, elements, count: elements.len() };
    update.execute(context, arguments, arguments[2], event)
}

pub(crate) fn execute_arrpop(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 4)?;
    let index = arguments.get(3).map_or(Ok(-1), |index| parse_integer(index))?;
    ArrayUpdate::Pop(index).execute(
        context,
        arguments,
        get_path_argument(arguments, 2),
        "json.arrpop",
    )
}

pub(crate) fn execute_arrtrim(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let update = ArrayUpdate::Trim(parse_integer(arguments[3])?, parse_integer(arguments[4])?);
    update.execute(context, arguments, arguments[2], "json.arrtrim")
}
