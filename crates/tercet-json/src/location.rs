//! The exact position of a value in a document.

use std::fmt;

use crate::Value;
use crate::packed::{self, Header, Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// UTF-8.
    Name(&'a [u8]),
    Index(usize),
}

/// Steps from the root, as packed strings and integers. `Display` gives a JSONPath.
///
/// A value is ordered directly before its descendants, and an array's elements by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location<'a>(pub(crate) &'a [u8]);

impl<'a> Location<'a> {
    pub const ROOT: Self = Self(&[]);

    pub fn is_root(self) -> bool {
        self.0.is_empty()
    }

    pub fn starts_with(self, ancestor: Location) -> bool {
        self.0.starts_with(ancestor.0)
    }

    #[inline]
    pub(crate) fn split_first(mut self) -> Option<(Step<'a>, Self)> {
        let (header, name) = (!self.is_root()).then(|| packed::read_value(&mut self.0))?;
        let is_name = header.kind == Kind::String;
        Some((if is_name { Step::Name(name) } else { Step::Index(header.argument as usize) }, self))
    }

    /// Also true if the location is malformed, as that of a [`crate::DeltaTarget`] can be.
    pub fn has_index(mut self) -> bool {
        while let Some((Header { kind: Kind::String, .. }, _)) =
            packed::split_value(&mut { self.0 })
        {
            packed::read_value(&mut self.0);
        }
        !self.is_root()
    }

    /// Returns the parent and the last step.
    pub fn split_last(self) -> Option<(Self, Step<'a>)> {
        let mut rest = self;
        loop {
            let (step, next) = rest.split_first()?;
            if next.is_root() {
                return Some((Self(&self.0[..self.0.len() - rest.0.len()]), step));
            }
            rest = next;
        }
    }

    pub fn iter_steps(mut self) -> impl Iterator<Item = Step<'a>> {
        std::iter::from_fn(move || {
            let step;
            (step, self) = self.split_first()?;
            Some(step)
        })
    }
}

impl fmt::Display for Location<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("$")?;
        self.iter_steps().try_for_each(|step| step.fmt(formatter))
    }
}

impl fmt::Display for Step<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Name(name) => write!(formatter, "[{}]", Value::String(name)),
            Self::Index(index) => write!(formatter, "[{index}]"),
        }
    }
}

/// The location of a traversal.
#[derive(Default)]
pub struct LocationBuffer(Vec<u8>);

impl From<Location<'_>> for LocationBuffer {
    fn from(location: Location) -> Self {
        Self(location.0.to_vec())
    }
}

impl LocationBuffer {
    pub fn as_location(&self) -> Location<'_> {
        Location(&self.0)
    }

    /// Returns the argument for [`Self::truncate`] that removes the step again.
    #[inline]
    pub fn push(&mut self, step: Step) -> usize {
        let old_length = self.0.len();
        // Most locations then need one allocation.
        self.0.reserve(if old_length == 0 { 64 } else { 0 });
        match step {
            Step::Name(name) => packed::append_contents(&mut self.0, Kind::String, name),
            Step::Index(index) => packed::append_count(&mut self.0, index),
        }
        old_length
    }

    pub fn truncate(&mut self, length: usize) {
        self.0.truncate(length);
    }
}
