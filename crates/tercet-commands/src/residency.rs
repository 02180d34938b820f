//! What must be in memory before a command runs.

use tercet_data::ScoreChange;

use crate::CommandSpec;
use crate::arguments::{is_keyword, parse_double};
use crate::handlers::exec_conditions::parse_conditions;
use crate::handlers::standby;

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
    /// The member of ZINCRBY.
    IncrementedMember,
    /// Every `step`th argument after `FIELDS numfields` is a field of the key in argument 1.
    Fields {
        step: usize,
    },
    /// The members of GEOADD.
    LocatedMembers,
    /// The member of SMOVE, in both keys.
    MovedMember,
    /// `WholeKey`, but `Metadata` for the key in this argument, which is overwritten.
    Destination(usize),
    WholeKey,
    /// `WholeKey`, for a command that first looks up the member in argument 2.
    WholeKeyByMember,
    /// `WholeKey` for the conditions of EXEC that compare a value, and `Metadata` for the others.
    Conditions,
    /// What the effects of STANDBY APPLY change.
    Effects,
}

impl CommandSpec {
    /// Calls `visit(key, member, score_change)` for the lookups that the command starts with, for
    /// prefetching. It may skip those after the first `max_count`.
    #[inline]
    pub fn visit_lookups(
        &self,
        arguments: &[&[u8]],
        max_count: usize,
        mut visit: impl FnMut(&[u8], Option<&[u8]>, Option<ScoreChange>),
    ) {
        let parse_score = |argument| parse_double(argument).ok();
        match self.residency {
            Residency::Members { .. } => {
                self.visit_requirements(arguments, |key, requirement| match requirement {
                    Requirement::Member(member) => visit(key, Some(member), None),
                    _ => visit(key, None, None),
                });
            }
            Residency::ScoredMembers => {
                let pairs = arguments[find_first_score(arguments)..].as_chunks().0;
                for [score, member] in pairs.iter().take(max_count) {
                    visit(arguments[1], Some(member), parse_score(score).map(ScoreChange::Set));
                }
            }
            Residency::IncrementedMember => {
                let score_change = parse_score(arguments[2]).map(ScoreChange::Add);
                visit(arguments[1], Some(arguments[3]), score_change);
            }
            Residency::WholeKeyByMember => visit(arguments[1], Some(arguments[2]), None),
            _ if self.has_single_key => visit(arguments[1], None, None),
            _ => self.get_keys(arguments).take(max_count).for_each(|key| visit(key, None, None)),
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
            Residency::Effects => standby::visit_requirements(arguments, visit),
            Residency::SetOptions => {
                let has_option =
                    |names| arguments[3..].iter().any(|option| is_any_of(option, names));
                if has_option(&["GET", "IFEQ", "IFNE", "IFDEQ", "IFDNE"]) {
                    visit(arguments[1], Requirement::WholeKey);
                } else if has_option(&["NX", "XX", "KEEPTTL"]) {
                    visit(arguments[1], Requirement::Metadata);
                }
            }
            Residency::Members { first, step } => visit_members(first, step),
            Residency::ScoredMembers => visit_members(find_first_score(arguments) + 1, 2),
            Residency::IncrementedMember => visit_members(3, 1),
            Residency::Fields { step } => {
                let count =
                    arguments[2..].iter().take_while(|next| !is_keyword(next, "FIELDS")).count();
                visit_members(2 + count + 2, step);
            }
            Residency::LocatedMembers => visit_members(find_first_score(arguments) + 2, 3),
            Residency::MovedMember => self
                .get_keys(arguments)
                .for_each(|key| visit(key, Requirement::Member(arguments[3]))),
            Residency::Destination(index) => {
                // The destination may also be a source, so only one occurrence is the destination.
                let mut destination = Some(arguments[index]);
                for key in self.get_keys(arguments) {
                    let is_destination = destination.take_if(|name| *name == key).is_some();
                    visit(
                        key,
                        if is_destination { Requirement::Metadata } else { Requirement::WholeKey },
                    );
                }
            }
            Residency::Conditions => {
                for condition in parse_conditions(arguments).into_iter().flatten() {
                    let requirement =
                        condition.value.map_or(Requirement::Metadata, |_| Requirement::WholeKey);
                    visit(condition.key, requirement);
                }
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

fn is_any_of(argument: &[u8], names: &[&str]) -> bool {
    names.iter().any(|name| argument.eq_ignore_ascii_case(name.as_bytes()))
}

/// The index of the first argument after the options of ZADD or GEOADD.
fn find_first_score(arguments: &[&[u8]]) -> usize {
    let names = ["NX", "XX", "GT", "LT", "CH", "INCR"];
    2 + arguments[2..].iter().take_while(|option| is_any_of(option, &names)).count()
}
