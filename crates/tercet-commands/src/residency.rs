//! What must be in memory before a command runs.

use crate::CommandSpec;

/// The part of a key that a command reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Requirement<'a> {
    /// Whether the key exists, its type and its expiry.
    Metadata,
    /// The metadata, and this hash field or member of a set or sorted set.
    Member(&'a [u8]),
    WholeKey,
}

/// The rule that derives a command's requirements from its arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Residency {
    /// The command overwrites its keys without reading them.
    Nothing,
    /// `Nothing`, unless an option of SET reads the old value.
    SetOptions,
    Metadata,
    /// Every `step`th argument from `first` is a member of the key in argument 1.
    Members {
        first: usize,
        step: usize,
    },
    /// The members of ZADD, which follow a variable number of options.
    ScoredMembers,
    WholeKey,
}

impl CommandSpec {
    /// Calls `visit(key, requirement)` for everything that the command reads. A key that is only
    /// overwritten is not visited, and a key may be visited more than once.
    #[inline]
    pub fn visit_requirements<'a>(
        &self,
        arguments: &[&'a [u8]],
        mut visit: impl FnMut(&'a [u8], Requirement<'a>),
    ) {
        let is_any_of = |argument: &[u8], names: &[&str]| {
            names.iter().any(|name| argument.eq_ignore_ascii_case(name.as_bytes()))
        };
        let mut visit_members = |first, step| {
            if arguments.len() <= first {
                visit(arguments[1], Requirement::Metadata);
            }
            for member in arguments.iter().skip(first).step_by(step) {
                visit(arguments[1], Requirement::Member(member));
            }
        };
        match self.residency {
            Residency::Nothing => {}
            Residency::SetOptions => {
                let reading_options = ["NX", "XX", "GET", "KEEPTTL", "IFEQ"];
                if arguments[3..].iter().any(|option| is_any_of(option, &reading_options)) {
                    visit(arguments[1], Requirement::WholeKey);
                }
            }
            Residency::Members { first, step } => visit_members(first, step),
            Residency::ScoredMembers => {
                let names = ["NX", "XX", "GT", "LT", "CH", "INCR"];
                let options = arguments[2..].iter().take_while(|option| is_any_of(option, &names));
                visit_members(3 + options.count(), 2);
            }
            Residency::Metadata => {
                self.get_keys(arguments).for_each(|key| visit(key, Requirement::Metadata))
            }
            Residency::WholeKey => {
                self.get_keys(arguments).for_each(|key| visit(key, Requirement::WholeKey))
            }
        }
    }
}
