//! The sequential specification of one key group: a key of each type, all in one slot.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// The number of fields or members that commands address individually.
pub const MEMBER_COUNT: usize = 4;
/// The number of members that [`Command::PadHash`] and [`Command::PadSortedSet`] add. It exceeds
/// the limits of the compact encodings.
pub const PADDING_COUNT: i64 = 600;

/// The scalars of a reply, in order. A null is `None`, and `OK` has no scalar.
pub type Reply = SmallVec<[Option<i64>; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    GetRegister,
    SetRegister(i64),
    SetRegisterIfAbsent(i64),
    TakeRegister,
    /// Sets the register's expiry to a Unix time in milliseconds that is never reached.
    SetDeadline(i64),
    GetDeadline,
    GetSession,
    /// The checker adds the expiry as an operation of its own.
    SetSession {
        value: i64,
        ttl_ms: u16,
    },
    GetCounter,
    IncrementCounter(i64),
    GetList,
    PushList(i64),
    PopList,
    GetFields,
    CountFields,
    SetField(u8, i64),
    DeleteField(u8),
    PadHash,
    /// Returns the members and scores, without the padding, which has negative scores.
    GetScores,
    CountScores,
    GetRank(u8),
    IncrementScore(u8, i64),
    RemoveScore(u8),
    PadSortedSet,
    GetBalance,
    SetBalance(i64),
    DebitBalance(i64),
    GetGems,
    GrantGems(i64),
    /// The group's part of a FLUSHALL.
    Flush,
}

/// Reads every key of a group.
pub const SNAPSHOT: [Command; 11] = {
    use Command::*;
    [
        GetRegister,
        GetDeadline,
        GetSession,
        GetCounter,
        GetList,
        GetFields,
        CountFields,
        GetScores,
        CountScores,
        GetBalance,
        GetGems,
    ]
};

impl Command {
    /// Whether `reply` shows that the command changed nothing.
    pub fn is_read_only(&self, reply: &Reply) -> bool {
        use Command::*;
        match self {
            TakeRegister | PopList => reply[..] == [None],
            SetRegisterIfAbsent(_) | SetDeadline(_) | DeleteField(_) | RemoveScore(_) => {
                reply[..] == [Some(0)]
            }
            _ => !self.is_write(),
        }
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::GetRank(_)) && !SNAPSHOT.contains(self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Collection {
    values: [Option<i64>; MEMBER_COUNT],
    padding_count: i64,
}

impl Collection {
    fn get_entry(&mut self, member: u8) -> &mut Option<i64> {
        &mut self.values[usize::from(member) % MEMBER_COUNT]
    }

    fn count_members(&self) -> i64 {
        self.values.iter().flatten().count() as i64 + self.padding_count
    }

    /// Returns the number of new members.
    fn add_padding(&mut self) -> i64 {
        PADDING_COUNT - std::mem::replace(&mut self.padding_count, PADDING_COUNT)
    }

    /// Returns (score, member) pairs in ascending order.
    fn sort_by_score(&self) -> Vec<(i64, i64)> {
        let mut entries: Vec<_> = self
            .values
            .iter()
            .zip(0..)
            .filter_map(|(score, member)| Some(((*score)?, member)))
            .collect();
        entries.sort_unstable();
        entries
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GroupState {
    register: Option<i64>,
    deadline: Option<i64>,
    session: Option<i64>,
    counter: Option<i64>,
    list: VecDeque<i64>,
    hash: Collection,
    sorted_set: Collection,
    balance: Option<i64>,
    gems: Option<i64>,
}

impl GroupState {
    /// Executes `command` and returns the expected reply.
    pub fn apply(&mut self, command: Command) -> Reply {
        use Command::*;
        let add = |entry: &mut Option<i64>, increment: i64| {
            Some(*entry.insert(entry.unwrap_or(0) + increment))
        };
        let scalar = match command {
            GetRegister => self.register,
            SetRegister(value) => {
                (self.register, self.deadline) = (Some(value), None);
                return Reply::new();
            }
            SetRegisterIfAbsent(value) => {
                let was_absent = self.register.is_none();
                self.register.get_or_insert(value);
                Some(was_absent.into())
            }
            TakeRegister => {
                self.deadline = None;
                self.register.take()
            }
            SetDeadline(deadline) => {
                self.deadline = self.register.and(Some(deadline));
                Some(self.register.is_some().into())
            }
            GetDeadline => Some(self.register.map_or(-2, |_| self.deadline.unwrap_or(-1))),
            GetSession => self.session,
            SetSession { value, .. } => {
                self.session = Some(value);
                return Reply::new();
            }
            GetCounter => self.counter,
            IncrementCounter(increment) => add(&mut self.counter, increment),
            GetList => return self.list.iter().copied().map(Some).collect(),
            PushList(value) => {
                self.list.push_back(value);
                Some(self.list.len() as i64)
            }
            PopList => self.list.pop_front(),
            GetFields => return self.hash.values.into_iter().collect(),
            CountFields => Some(self.hash.count_members()),
            SetField(field, value) => {
                Some(self.hash.get_entry(field).replace(value).is_none().into())
            }
            DeleteField(field) => Some(self.hash.get_entry(field).take().is_some().into()),
            PadHash => Some(self.hash.add_padding()),
            GetScores => {
                let entries = self.sorted_set.sort_by_score().into_iter();
                return entries.flat_map(|(score, member)| [Some(member), Some(score)]).collect();
            }
            CountScores => Some(self.sorted_set.count_members()),
            GetRank(member) => {
                let index = self
                    .sorted_set
                    .sort_by_score()
                    .iter()
                    .position(|entry| entry.1 == i64::from(member));
                index.map(|index| index as i64 + self.sorted_set.padding_count)
            }
            IncrementScore(member, increment) => add(self.sorted_set.get_entry(member), increment),
            RemoveScore(member) => Some(self.sorted_set.get_entry(member).take().is_some().into()),
            PadSortedSet => Some(self.sorted_set.add_padding()),
            GetBalance => self.balance,
            SetBalance(balance) => {
                self.balance = Some(balance);
                return Reply::new();
            }
            DebitBalance(price) => add(&mut self.balance, -price),
            GetGems => self.gems,
            GrantGems(price) => add(&mut self.gems, price),
            Flush => {
                *self = Self::default();
                return Reply::new();
            }
        };
        smallvec![scalar]
    }

    /// Deletes the session if it still holds `value`.
    pub fn expire_session(&mut self, value: i64) {
        self.session.take_if(|session| *session == value);
    }
}
