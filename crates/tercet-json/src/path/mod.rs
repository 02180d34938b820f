//! JSONPath as in RFC 9535, and the legacy syntax of Redis and Valkey.

mod case_folding;
mod evaluator;
mod parser;
mod patterns;

pub(crate) use patterns::Patterns;

use std::borrow::Cow;

use smallvec::SmallVec;

use crate::{Budget, JsonError, Location, PackedValue, Result, Value};
use evaluator::Evaluator;
use patterns::PatternSyntax;

const MAX_MATCH_COUNT: usize = 1 << 20;

enum Selector<'a> {
    Name(Cow<'a, str>),
    /// Counts from the end if it is negative.
    Index(i64),
    Wildcard,
    Slice(Box<Slice>),
    Filter(Box<Expression<'a>>),
    Union(Vec<Selector<'a>>),
}

struct Slice {
    start: Option<i64>,
    end: Option<i64>,
    step: i64,
}

struct Segment<'a> {
    selector: Selector<'a>,
    /// Whether the selector also applies to every descendant.
    is_recursive: bool,
}

impl Segment<'_> {
    /// Whether it selects at most one value.
    fn is_singular(&self) -> bool {
        !self.is_recursive && matches!(self.selector, Selector::Name(_) | Selector::Index(_))
    }
}

/// A path within a filter.
struct Query<'a> {
    /// Whether it starts with `$`, and not `@`.
    is_absolute: bool,
    segments: Vec<Segment<'a>>,
}

enum Expression<'a> {
    Or(Vec<Self>),
    And(Vec<Self>),
    Not(Box<Self>),
    Exists(Query<'a>),
    Comparison(Operand<'a>, Comparator, Operand<'a>),
    PatternTest { text: Operand<'a>, pattern: Operand<'a>, syntax: PatternSyntax },
}

#[derive(Clone, Copy)]
enum Comparator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// Evaluates to one value or none.
enum Operand<'a> {
    Literal(PackedValue),
    /// The query's match, if it has exactly one.
    Value(Query<'a>),
    Length(Box<Self>),
    Count(Query<'a>),
}

pub struct Path<'a> {
    segments: SmallVec<[Segment<'a>; 4]>,
    is_legacy: bool,
    has_pattern: bool,
}

/// The values that a path selects, in its order, with their locations.
#[derive(Default)]
pub struct Matches<'v> {
    locations: SmallVec<[u8; 64]>,
    /// Each value with the end of its location.
    values: SmallVec<[(Value<'v>, usize); 1]>,
}

impl<'v> Matches<'v> {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn get(&self, index: usize) -> (Location<'_>, Value<'v>) {
        let start = self.values[..index].last().map_or(0, |previous| previous.1);
        let (value, end) = self.values[index];
        (Location(&self.locations[start..end]), value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Location<'_>, Value<'v>)> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Returns the distinct matches in an order in which changing or removing one moves no later one:
    /// descendants before their ancestors, and an array's elements from last to first.
    pub fn sort_for_writing(&self) -> SmallVec<[(Location<'_>, Value<'v>); 1]> {
        if self.len() == 1 {
            return [self.get(0)].into();
        }
        let mut matches = SmallVec::from_iter(self.iter());
        matches.sort_unstable_by_key(|(location, _)| std::cmp::Reverse(*location));
        matches.dedup_by_key(|(location, _)| *location);
        matches
    }

    /// Like [`Self::sort_for_writing`], without the matches that are inside another.
    pub fn sort_outermost(&self) -> SmallVec<[(Location<'_>, Value<'v>); 1]> {
        let mut matches = self.sort_for_writing();
        matches.reverse();
        matches.dedup_by(|later, earlier| later.0.starts_with(earlier.0));
        matches.reverse();
        matches
    }
}

impl<'a> Path<'a> {
    pub fn parse(text: &'a [u8]) -> Result<Self> {
        parser::parse_path(text)
    }

    /// Whether `text` is certain to select at most one value, decided without parsing it.
    #[inline]
    pub fn is_plainly_singular(text: &[u8]) -> bool {
        // Without a branch for each byte, the loop is vectorized.
        let is_operator = |byte| (byte == b'*') | (byte == b'?') | (byte == b':') | (byte == b',');
        let Some((&first, later)) = text.split_first() else { return true };
        !(later.iter().zip(text)).fold(is_operator(first), |is_found, (&byte, &previous)| {
            is_found | is_operator(byte) | ((byte == b'.') & (previous == b'.'))
        })
    }

    /// Whether the path does not start with `$`. Commands then reply for one match, and not for all.
    pub fn is_legacy(&self) -> bool {
        self.is_legacy
    }

    /// Whether evaluating the path compiles a regular expression, which no budget covers.
    pub fn has_pattern(&self) -> bool {
        self.has_pattern
    }

    pub fn count_segments(&self) -> usize {
        self.segments.len()
    }

    pub fn is_root(&self) -> bool {
        self.segments.is_empty()
    }

    /// Whether the path consists of names and indexes, and so selects at most one value.
    pub fn is_singular(&self) -> bool {
        self.segments.iter().all(Segment::is_singular)
    }

    /// The name in the last segment, if that selects one member of each object that it is applied to.
    pub fn get_last_name(&self) -> Option<&[u8]> {
        match self.segments.last()? {
            Segment { selector: Selector::Name(name), is_recursive: false } => {
                Some(name.as_bytes())
            }
            _ => None,
        }
    }

    pub fn select_values<'v>(
        &self,
        root: Value<'v>,
        budget: &mut Budget,
    ) -> Result<SmallVec<[Value<'v>; 1]>> {
        let mut values = SmallVec::new();
        Evaluator::new(root, budget, false).visit_matches(&self.segments, &mut |_, value| {
            values.push(value);
            check_match_count(values.len())
        })?;
        Ok(values)
    }

    pub fn find_matches<'v>(&self, root: Value<'v>, budget: &mut Budget) -> Result<Matches<'v>> {
        collect_matches(&self.segments, root, budget)
    }

    /// Like [`Self::find_matches`], without the last segment.
    pub fn find_parents<'v>(&self, root: Value<'v>, budget: &mut Budget) -> Result<Matches<'v>> {
        collect_matches(self.segments.split_last().map_or(&[], |parts| parts.1), root, budget)
    }
}

fn check_match_count(count: usize) -> Result<()> {
    match count {
        ..=MAX_MATCH_COUNT => Ok(()),
        _ => Err(JsonError::TooCostly("it has more than 1,048,576 matches")),
    }
}

fn collect_matches<'v>(
    segments: &[Segment],
    root: Value<'v>,
    budget: &mut Budget,
) -> Result<Matches<'v>> {
    let mut matches = Matches::default();
    Evaluator::new(root, budget, true).visit_matches(segments, &mut |location, value| {
        matches.locations.extend_from_slice(location.0);
        matches.values.push((value, matches.locations.len()));
        check_match_count(matches.len())
    })?;
    Ok(matches)
}
