//! The commands that replace, add or remove whole values.

use std::borrow::Cow;
use std::collections::BTreeMap;

use tercet_data::json::{
    Budget, Delta, DeltaList, Item, Location, LocationBuffer, Operation, PackedValue, Path, Step,
    Value,
};

use super::{
    Allowance, MISSING_KEY_MESSAGE, apply_deltas, check_argument_count, emit_event,
    get_path_argument, make_path_error, read_document,
};
use crate::arguments::Keyword;
use crate::{CommandError, CommandResult, Context};

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Set,
    SetIfAbsent,
    SetIfPresent,
    /// RFC 7396.
    Merge,
}

/// The path and the value of a write.
struct Assignment<'a> {
    arguments: &'a [&'a [u8]],
    path: Path<'a>,
    value: PackedValue,
    mode: Mode,
    allowance: Allowance,
}

impl<'a> Assignment<'a> {
    /// `arguments` starts with the key, the path and the value.
    fn parse(arguments: &'a [&'a [u8]], mode: Mode, spare_bytes: usize) -> CommandResult<Self> {
        let (path, value) = (Path::parse(arguments[1])?, PackedValue::parse(arguments[2])?);
        Ok(Self { arguments, path, value, mode, allowance: Allowance::new(spare_bytes, arguments) })
    }

    /// The value for a location that has none yet.
    fn get_new_value(&self) -> Cow<'_, PackedValue> {
        match self.mode {
            Mode::Merge => Cow::Owned(remove_null_members(self.value.as_value())),
            _ => Cow::Borrowed(&self.value),
        }
    }

    /// `None` if the condition does not hold, or no parent of the path exists. Replaces `budget`,
    /// which is that of the command's previous assignment.
    fn derive_deltas(
        &self,
        root: Option<Value>,
        budget: &mut Budget,
    ) -> CommandResult<Option<DeltaList>> {
        let mut deltas = self.allowance.create_deltas(self.arguments[0], root);
        let Some(root) = root else {
            if self.mode == Mode::SetIfPresent {
                return Ok(None);
            } else if !self.path.is_root() {
                return Err("new objects must be created at the root".into());
            }
            deltas.push(Location::ROOT, Operation::Replace(self.get_new_value().as_value()))?;
            return Ok(Some(deltas));
        };
        *budget = self.allowance.create_budget(root).with_patterns_of(budget);
        let matches = self.path.find_matches(root, budget)?;
        match (matches.is_empty(), self.mode) {
            (true, Mode::SetIfPresent) | (false, Mode::SetIfAbsent) => return Ok(None),
            (true, _) => {
                self.add_members(root, budget, &mut deltas)?;
                return Ok(Some(deltas.check_result(root)?).filter(|deltas| !deltas.is_empty()));
            }
            (false, _) => {}
        }
        let value = self.value.as_value();
        for (location, old) in matches.sort_outermost() {
            match self.mode {
                Mode::Merge => merge_patch(&mut location.into(), old, value, budget, &mut deltas)?,
                _ => deltas.replace_value(location, old, value)?,
            }
        }
        Ok(Some(deltas.check_result(root)?))
    }

    fn add_members(
        &self,
        root: Value,
        budget: &mut Budget,
        deltas: &mut DeltaList,
    ) -> CommandResult {
        let name =
            self.path.get_last_name().ok_or_else(|| make_path_error(self.arguments[1], ""))?;
        let value = self.get_new_value();
        for (location, parent) in self.path.find_parents(root, budget)?.sort_for_writing() {
            if matches!(parent, Value::Object(_)) {
                deltas.push(location, Operation::AddMember { name, value: value.as_value() })?;
            }
        }
        Ok(())
    }

    fn execute(&self, context: &mut Context, event: &'static str) -> CommandResult {
        let (key, mut budget) = (self.arguments[0], Budget::MAX);
        match read_document(context, key, |draft, _| {
            self.derive_deltas(draft.get_root(), &mut budget)
        })? {
            Some(deltas) => {
                apply_deltas(context, key, &deltas, event)?;
                context.reply.write_ok();
            }
            None => context.reply.write_null(),
        }
        Ok(())
    }
}

/// The result of merging `patch` into nothing.
fn remove_null_members(patch: Value) -> PackedValue {
    let Value::Object(members) = patch else { return patch.into() };
    let members = members.iter().filter(|member| !matches!(member.value, Value::Null));
    let members =
        Vec::from_iter(members.map(|member| (member.name, remove_null_members(member.value))));
    PackedValue::from_members(
        members.iter().map(|(name, value)| Item { name, value: value.as_value() }),
    )
}

fn merge_patch(
    location: &mut LocationBuffer,
    target: Value,
    patch: Value,
    budget: &mut Budget,
    deltas: &mut DeltaList,
) -> CommandResult {
    let (Value::Object(members), Value::Object(changes)) = (target, patch) else {
        budget.charge_bytes(patch.packed_length())?;
        let value = remove_null_members(patch);
        return Ok(deltas.replace_value(location.as_location(), target, value.as_value())?);
    };
    for Item { name, value: patch } in changes.iter() {
        budget.charge_bytes(name.len())?;
        match (members.get(Step::Name(name)), patch) {
            (None, Value::Null) => {}
            (Some(_), Value::Null) => {
                deltas.push(location.as_location(), Operation::RemoveMember { name })?
            }
            (Some(member), _) => {
                let old_length = location.push(Step::Name(name));
                merge_patch(location, member, patch, budget, deltas)?;
                location.truncate(old_length);
            }
            (None, _) => {
                budget.charge_bytes(patch.packed_length())?;
                let value = remove_null_members(patch);
                let operation = Operation::AddMember { name, value: value.as_value() };
                deltas.push(location.as_location(), operation)?;
            }
        }
    }
    Ok(())
}

pub(crate) fn execute_set(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 5)?;
    let mode = match arguments.get(4).map(|option| Keyword::new(option)).as_deref() {
        None => Mode::Set,
        Some(b"NX") => Mode::SetIfAbsent,
        Some(b"XX") => Mode::SetIfPresent,
        Some(_) => return Err(CommandError::Syntax),
    };
    Assignment::parse(&arguments[1..], mode, context.spare_bytes)?.execute(context, "json.set")
}

pub(crate) fn execute_merge(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    Assignment::parse(&arguments[1..], Mode::Merge, context.spare_bytes)?
        .execute(context, "json.merge")
}

pub(crate) fn execute_mset(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let (triples, []) = arguments[1..].as_chunks::<3>() else {
        return Err(CommandError::WrongArity("json.mset"));
    };
    let mut indexes_by_key = BTreeMap::<_, Vec<_>>::new();
    for (index, [key, ..]) in triples.iter().enumerate() {
        indexes_by_key.entry(key).or_default().push(index);
    }
    let (mut writes, mut spare_bytes) = (BTreeMap::new(), context.spare_bytes);
    let mut budget = Budget::MAX;
    for (key, indexes) in indexes_by_key {
        read_document(context, key, |draft, _| {
            for &index in &indexes {
                let assignment = Assignment::parse(&triples[index], Mode::Set, spare_bytes)?;
                let deltas = assignment.derive_deltas(draft.get_root(), &mut budget)?;
                let deltas = deltas.ok_or_else(|| make_path_error(triples[index][1], ""))?;
                spare_bytes = assignment.allowance.get_remaining_bytes(&deltas);
                // The key's later paths refer to the result.
                if indexes.last() != Some(&index) {
                    (deltas.iter().filter_map(Delta::decode))
                        .for_each(|delta| draft.apply_delta(&delta));
                }
                writes.insert(index, deltas);
            }
            Ok(())
        })?;
    }
    for (index, deltas) in writes {
        apply_deltas(context, triples[index][0], &deltas, "json.mset")?;
    }
    context.reply.write_ok();
    Ok(())
}

/// Removes `locations`, which are in the order for writing. Adjacent elements share one delta.
fn remove_values<'a>(
    locations: impl Iterator<Item = Location<'a>>,
    deltas: &mut DeltaList,
) -> CommandResult {
    let mut steps = locations.filter_map(Location::split_last).peekable();
    while let Some((parent, step)) = steps.next() {
        let operation = match step {
            Step::Name(name) => Operation::RemoveMember { name },
            Step::Index(last_index) => {
                let mut index = last_index;
                while index > 0 && steps.next_if_eq(&(parent, Step::Index(index - 1))).is_some() {
                    index -= 1;
                }
                Operation::remove_elements(index, last_index + 1 - index)
            }
        };
        deltas.push(parent, operation)?;
    }
    Ok(())
}

pub(crate) fn execute_del(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    let (key, path) = (arguments[1], Path::parse(get_path_argument(arguments, 2))?);
    let allowance = Allowance::new(context.spare_bytes, arguments);
    let (count, deltas) = read_document(context, key, |draft, _| {
        let mut deltas = allowance.create_deltas(key, draft.get_root());
        let Some(root) = draft.get_root() else { return Ok((0, deltas)) };
        let matches = path.find_matches(root, &mut allowance.create_budget(root))?;
        let matches = matches.sort_outermost();
        remove_values(matches.iter().map(|(location, _)| *location), &mut deltas)?;
        Ok((matches.len(), deltas))
    })?;
    if path.is_root() && context.transaction.delete(key)? {
        emit_event(context, "json.del", key);
    }
    apply_deltas(context, key, &deltas, "json.del")?;
    context.reply.write_count(count);
    Ok(())
}

pub(crate) fn execute_clear(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    check_argument_count(arguments, 3)?;
    let path = Path::parse(get_path_argument(arguments, 2))?;
    let allowance = Allowance::new(context.spare_bytes, arguments);
    let deltas = read_document(context, arguments[1], |draft, reply| {
        let root = draft.get_root().ok_or(MISSING_KEY_MESSAGE)?;
        let mut deltas = allowance.create_deltas(arguments[1], Some(root));
        let matches = path.find_matches(root, &mut allowance.create_budget(root))?;
        for (location, old) in matches.sort_outermost() {
            let cleared = match old {
                Value::Array(_) => Value::EMPTY_ARRAY,
                Value::Object(_) => Value::EMPTY_OBJECT,
                Value::Integer(_) | Value::Float(_) => Value::Integer(0),
                _ => continue,
            };
            if old != cleared {
                deltas.replace_value(location, old, cleared)?;
            }
        }
        reply.write_count(deltas.iter().count());
        Ok(deltas)
    })?;
    apply_deltas(context, arguments[1], &deltas, "json.clear")
}
