//! Applies a path to a value, depth first and within a budget.

use std::cmp::Ordering;

use super::{Comparator, Expression, Operand, Query, Segment, Selector, Slice};
use crate::{
    Budget, Collection, JsonError, Location, LocationBuffer, MAX_DEPTH, MAX_PACKED_BYTES, Result,
    Step, Value,
};

/// A filter that refers to `$` descends from the root again, so the document does not bound the stack.
const MAX_RECURSION_DEPTH: usize = 2 * MAX_DEPTH;
/// Finding an item skips about this many bytes of other items in the time of one step.
const SKIPPED_BYTES_PER_STEP: usize = 128;
/// A slice with at most this step iterates over the elements, in blocks of this many matches.
const MAX_ITERATED_STEP: u64 = 4;
const SLICE_BLOCK_LENGTH: usize = 64;

/// For a match in the list of its path, and in a sorted copy.
const MATCH_BYTES: usize = 2 * (size_of::<Value>() + size_of::<Location>());

type Visit<'f, 'v> = dyn FnMut(Location, Value<'v>) -> Result<()> + 'f;

pub(super) struct Evaluator<'b, 'v> {
    root: Value<'v>,
    budget: &'b mut Budget,
    /// `None` if the caller needs no locations.
    location: Option<LocationBuffer>,
    depth: usize,
    /// The queries of filters that are running. Their matches are only counted.
    filter_depth: usize,
}

impl Slice {
    fn iter_indexes(&self, length: usize) -> impl Iterator<Item = usize> {
        let (length, step) = (length as i64, self.step);
        let (min, max) = if step < 0 { (-1, length - 1) } else { (0, length) };
        let resolve = |index: i64| (if index < 0 { length + index } else { index }).clamp(min, max);
        let start = self.start.map_or(if step < 0 { max } else { min }, resolve);
        let end = self.end.map_or(if step < 0 { min } else { max }, resolve);
        std::iter::successors(Some(start), move |index| Some(index + step))
            .take_while(move |index| (end - index).signum() * step.signum() > 0)
            .map(|index| index as usize)
    }
}

fn resolve_index(index: i64, items: Collection) -> Step<'static> {
    let index = if index < 0 { items.len() as i64 + index } else { index };
    Step::Index(usize::try_from(index).unwrap_or(usize::MAX))
}

impl<'b, 'v> Evaluator<'b, 'v> {
    pub fn new(root: Value<'v>, budget: &'b mut Budget, needs_locations: bool) -> Self {
        let location = needs_locations.then(LocationBuffer::default);
        budget.patterns.begin_evaluation();
        Self { root, budget, location, depth: 0, filter_depth: 0 }
    }

    pub fn visit_matches(&mut self, segments: &[Segment], visit: &mut Visit<'_, 'v>) -> Result<()> {
        // Most paths consist of names and indexes, which need no recursion.
        let (mut value, mut segments) = (self.root, segments);
        while let [segment, later_segments @ ..] = segments
            && segment.is_singular()
        {
            let Some(items) = value.as_collection() else { return Ok(()) };
            let step = match &segment.selector {
                Selector::Name(name) => Step::Name(name.as_bytes()),
                &Selector::Index(index) => resolve_index(index, items),
                _ => unreachable!("the segment is singular"),
            };
            self.charge_lookup(items)?;
            self.charge_step(step)?;
            let Some(item) = items.get(step) else { return Ok(()) };
            self.location.as_mut().map(|location| location.push(step));
            (value, segments, self.depth) = (item, later_segments, self.depth + 1);
        }
        self.apply_segments(segments, value, visit)
    }

    #[inline]
    fn charge_step(&mut self, step: Step) -> Result<()> {
        self.budget.charge_bytes(if let Step::Name(name) = step { name.len() } else { 0 })
    }

    fn apply_segments(
        &mut self,
        segments: &[Segment],
        value: Value<'v>,
        visit: &mut Visit<'_, 'v>,
    ) -> Result<()> {
        let Some((segment, later_segments)) = segments.split_first() else {
            let location =
                self.location.as_ref().map_or(Location::ROOT, LocationBuffer::as_location);
            self.budget.charge_bytes(location.0.len())?;
            if self.filter_depth == 0 {
                self.budget.charge_memory(location.0.len() + MATCH_BYTES)?;
            }
            return visit(location, value);
        };
        let Some(items) = value.as_collection() else { return Ok(()) };
        self.apply_selector(&segment.selector, later_segments, items, visit)?;
        if segment.is_recursive {
            for (step, value) in items.iter_steps() {
                match value.as_collection() {
                    Some(_) => self.enter_item(step, segments, value, visit)?,
                    None => self.budget.charge_steps(1)?,
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn enter_item(
        &mut self,
        step: Step,
        segments: &[Segment],
        value: Value<'v>,
        visit: &mut Visit<'_, 'v>,
    ) -> Result<()> {
        self.charge_step(step)?;
        if self.depth == MAX_RECURSION_DEPTH {
            return Err(JsonError::TooCostly("it descends more than 256 levels with its filters"));
        }
        let old_length = self.location.as_mut().map(|location| location.push(step));
        self.depth += 1;
        self.apply_segments(segments, value, visit)?;
        self.depth -= 1;
        if let Some((location, length)) = self.location.as_mut().zip(old_length) {
            location.truncate(length);
        }
        Ok(())
    }

    fn charge_lookup(&mut self, items: Collection) -> Result<()> {
        let skipped_bytes = items.content_length().min(MAX_PACKED_BYTES);
        self.budget.charge_steps(1 + skipped_bytes / SKIPPED_BYTES_PER_STEP)
    }

    #[inline]
    fn select_item(
        &mut self,
        step: Step,
        segments: &[Segment],
        items: Collection<'v>,
        visit: &mut Visit<'_, 'v>,
    ) -> Result<()> {
        self.charge_lookup(items)?;
        match (items.get(step), step) {
            (Some(value), _) => self.enter_item(step, segments, value, visit),
            (None, Step::Name(name)) => self.budget.charge_bytes(name.len()),
            (None, Step::Index(_)) => Ok(()),
        }
    }

    fn apply_selector(
        &mut self,
        selector: &Selector,
        segments: &[Segment],
        items: Collection<'v>,
        visit: &mut Visit<'_, 'v>,
    ) -> Result<()> {
        match selector {
            Selector::Name(name) => {
                self.select_item(Step::Name(name.as_bytes()), segments, items, visit)
            }
            &Selector::Index(index) => {
                self.select_item(resolve_index(index, items), segments, items, visit)
            }
            Selector::Wildcard => {
                self.budget.charge_steps(1)?;
                (items.iter_steps())
                    .try_for_each(|(step, value)| self.enter_item(step, segments, value, visit))
            }
            Selector::Slice(slice) => {
                self.charge_lookup(items)?;
                let length = if items.is_array() { items.len() } else { 0 };
                let mut indexes = slice.iter_indexes(length).peekable();
                match indexes.peek() {
                    Some(&start) if slice.step == 1 => {
                        indexes.zip(items.iter_from(start)).try_for_each(|(index, item)| {
                            self.enter_item(Step::Index(index), segments, item.value, visit)
                        })
                    }
                    // A lookup of each would cost more than the budget of small elements permits.
                    Some(_) if slice.step.unsigned_abs() <= MAX_ITERATED_STEP => {
                        while let block = Vec::from_iter(indexes.by_ref().take(SLICE_BLOCK_LENGTH))
                            && let Some(&first) = block.iter().min()
                        {
                            self.charge_lookup(items)?;
                            let values = items.iter_from(first).map(|item| item.value);
                            let values = values.step_by(slice.step.unsigned_abs() as usize);
                            let mut values = Vec::from_iter(values.take(block.len()));
                            if slice.step < 0 {
                                values.reverse();
                            }
                            for (index, value) in block.into_iter().zip(values) {
                                self.enter_item(Step::Index(index), segments, value, visit)?;
                            }
                        }
                        Ok(())
                    }
                    _ => indexes.try_for_each(|index| {
                        self.select_item(Step::Index(index), segments, items, visit)
                    }),
                }
            }
            Selector::Filter(expression) => {
                self.budget.charge_steps(1)?;
                for (step, value) in items.iter_steps() {
                    if self.evaluate_test(expression, value)? {
                        self.enter_item(step, segments, value, visit)?;
                    }
                }
                Ok(())
            }
            Selector::Union(selectors) => (selectors.iter())
                .try_for_each(|selector| self.apply_selector(selector, segments, items, visit)),
        }
    }

    /// Returns the number of matches, and the last one.
    fn run_query(
        &mut self,
        query: &Query,
        current: Value<'v>,
    ) -> Result<(usize, Option<Value<'v>>)> {
        let (location, mut result) = (self.location.take(), (0, None));
        let start = if query.is_absolute { self.root } else { current };
        self.filter_depth += 1;
        self.apply_segments(&query.segments, start, &mut |_, value| {
            result = (result.0 + 1, Some(value));
            Ok(())
        })?;
        (self.location, self.filter_depth) = (location, self.filter_depth - 1);
        Ok(result)
    }

    fn evaluate_test(&mut self, expression: &Expression, current: Value<'v>) -> Result<bool> {
        self.budget.charge_steps(1)?;
        Ok(match expression {
            Expression::Or(parts) | Expression::And(parts) => {
                let deciding_result = matches!(expression, Expression::Or(_));
                for part in parts {
                    if self.evaluate_test(part, current)? == deciding_result {
                        return Ok(deciding_result);
                    }
                }
                !deciding_result
            }
            Expression::Not(expression) => !self.evaluate_test(expression, current)?,
            Expression::Exists(query) => self.run_query(query, current)?.0 > 0,
            Expression::Comparison(left, comparator, right) => {
                let left = self.evaluate_operand(left, current)?;
                let right = self.evaluate_operand(right, current)?;
                self.compare_values(left, *comparator, right)?
            }
            Expression::PatternTest { text, pattern, syntax } => {
                let text = self.evaluate_operand(text, current)?;
                match (text, self.evaluate_operand(pattern, current)?) {
                    (Some(Value::String(text)), Some(Value::String(pattern))) => {
                        self.budget.charge_bytes(pattern.len() + 4 * text.len())?;
                        self.budget.patterns.test_text(pattern, *syntax, text)?
                    }
                    _ => false,
                }
            }
        })
    }

    fn compare_values(
        &mut self,
        left: Option<Value>,
        comparator: Comparator,
        right: Option<Value>,
    ) -> Result<bool> {
        match left.zip(right) {
            Some((Value::String(left), Value::String(right))) => {
                self.budget.charge_bytes(left.len().min(right.len()))?
            }
            Some((Value::Array(left), Value::Array(right)))
            | Some((Value::Object(left), Value::Object(right))) => {
                self.budget.charge_steps(left.content_length().min(right.content_length()))?
            }
            _ => {}
        }
        let is_equal = || left == right;
        let has_order = |expected: Ordering| {
            left.zip(right).and_then(|(left, right)| left.compare_scalars(right)) == Some(expected)
        };
        Ok(match comparator {
            Comparator::Equal => is_equal(),
            Comparator::NotEqual => !is_equal(),
            Comparator::Less => has_order(Ordering::Less),
            Comparator::LessOrEqual => has_order(Ordering::Less) || is_equal(),
            Comparator::Greater => has_order(Ordering::Greater),
            Comparator::GreaterOrEqual => has_order(Ordering::Greater) || is_equal(),
        })
    }

    fn evaluate_operand<'o>(
        &mut self,
        operand: &'o Operand,
        current: Value<'v>,
    ) -> Result<Option<Value<'o>>>
    where
        'v: 'o,
    {
        let count = match operand {
            Operand::Literal(literal) => return Ok(Some(literal.as_value())),
            Operand::Value(query) => {
                let (count, value) = self.run_query(query, current)?;
                return Ok(value.filter(|_| count == 1));
            }
            Operand::Count(query) => self.run_query(query, current)?.0,
            Operand::Length(operand) => match self.evaluate_operand(operand, current)? {
                Some(Value::String(text)) => {
                    self.budget.charge_bytes(text.len())?;
                    String::from_utf8_lossy(text).chars().count()
                }
                Some(Value::Array(items) | Value::Object(items)) => {
                    self.charge_lookup(items)?;
                    items.len()
                }
                _ => return Ok(None),
            },
        };
        Ok(Some(Value::Integer(count as i128)))
    }
}
