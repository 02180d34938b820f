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
    /// `WholeKey`, for a command that first looks up the member in argument 2.
    WholeKeyByMember,
}

impl CommandSpec {
    /// Calls `visit(key, member)` for each lookup that the command starts with, for prefetching.
    #[inline]
    pub fn visit_lookups(&self, arguments: &[&[u8]], mut visit: impl FnMut(&[u8], Option<&[u8]>)) {
        match self.residency {
            Residency::Members { .. } | Residency::ScoredMembers => {
                self.visit_requirements(arguments, |key, requirement| match requirement {
                    Requirement::Member(member) => visit(key, Some(member)),
                    _ => visit(key, None),
                });
            }
            Residency::WholeKeyByMember => visit(arguments[1], Some(arguments[2])),
            _ if self.has_single_key => visit(arguments[1], None),
            _ => self.get_keys(arguments).for_each(|key| visit(key, None)),
        }
    }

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
            Residency::WholeKey | Residency::WholeKeyByMember => {
                self.get_keys(arguments).for_each(|key| visit(key, Requirement::WholeKey))
            }
        }
    }
}
