//! Random operations, and the key groups that they use.

use std::sync::Mutex;
use std::sync::atomic::AtomicI64;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use smallvec::smallvec;

use crate::history::{Commands, GroupId, Method, Operation, Outcome};
use crate::model::{Command, MEMBER_COUNT, SNAPSHOT};

const OPERATIONS_PER_GROUP: u32 = 200;
/// The checker's search is exponential in a group's writes of unknown outcome, so a group with
/// this many unknown or outstanding writes receives only reads.
pub(super) const MAX_UNRESOLVED_WRITE_COUNT: u32 = 6;
const MAX_READ_ONLY_DURATION: Duration = Duration::from_millis(500);
/// A Unix time in milliseconds in the year 2255.
const DISTANT_DEADLINE: i64 = 9_000_000_000_000;

pub(super) fn generate_number(rng: &mut SmallRng) -> i64 {
    rng.random_range(1..1 << 32)
}

fn generate_read(rng: &mut SmallRng) -> Command {
    let index = rng.random_range(0..SNAPSHOT.len() + 2);
    SNAPSHOT
        .get(index)
        .copied()
        .unwrap_or_else(|| Command::GetRank(rng.random_range(0..MEMBER_COUNT as u8)))
}

fn generate_command(rng: &mut SmallRng) -> Command {
    use Command::*;
    let (number, member) = (generate_number(rng), rng.random_range(0..MEMBER_COUNT as u8));
    match rng.random_range(0..2000) {
        0 => PadHash,
        1 => PadSortedSet,
        2..120 => SetRegister(number),
        120..160 => SetRegisterIfAbsent(number),
        160..200 => TakeRegister,
        200..240 => SetDeadline(DISTANT_DEADLINE + number),
        240..270 => SetSession { value: number, ttl_ms: 1 << rng.random_range(3..13) },
        270..400 => IncrementCounter(number),
        400..500 => PushList(number),
        500..600 => PopList,
        600..700 => SetField(member, number),
        700..750 => DeleteField(member),
        750..850 => IncrementScore(member, number),
        850..900 => RemoveScore(member),
        _ => generate_read(rng),
    }
}

pub(super) fn generate_read_operation(rng: &mut SmallRng) -> (Method, Commands) {
    match rng.random_range(0..20) {
        0 => (Method::Multi, Commands::from_slice(&SNAPSHOT)),
        _ => (Method::Direct, smallvec![generate_read(rng)]),
    }
}

pub(super) fn generate_operation(rng: &mut SmallRng) -> (Method, Commands) {
    use Command::*;
    let method = *[Method::Multi, Method::Script].choose(rng).expect("the array is not empty");
    let price = generate_number(rng);
    match rng.random_range(0..100) {
        0 => (method, Commands::from_slice(&SNAPSHOT)),
        1..3 => (method, smallvec![GetBalance, GetGems]),
        3..6 => (method, smallvec![DebitBalance(price), GrantGems(price), PushList(price)]),
        6..10 => (method, (0..rng.random_range(2..=4)).map(|_| generate_command(rng)).collect()),
        _ => (Method::Direct, smallvec![generate_command(rng)]),
    }
}

#[derive(Default)]
struct CurrentGroup {
    generation: u32,
    success_count: u32,
    unresolved_write_count: u32,
    read_only_since: Option<Instant>,
}

impl CurrentGroup {
    fn advance_generation(&mut self) {
        *self = Self { generation: self.generation + 1, ..Self::default() };
    }
}

/// The succession of key groups in one slot.
pub(super) struct SlotGroups {
    pub slot: u16,
    pub last_probe_time: AtomicI64,
    /// The latest call time of an acknowledged write.
    pub last_write_time: AtomicI64,
    max_unresolved_write_count: u32,
    current: Mutex<CurrentGroup>,
}

impl SlotGroups {
    pub fn new(slot: u16, max_unresolved_write_count: u32) -> Self {
        Self {
            slot,
            last_probe_time: 0.into(),
            last_write_time: AtomicI64::new(-1),
            max_unresolved_write_count,
            current: Mutex::default(),
        }
    }

    pub fn get_current_group(&self) -> GroupId {
        GroupId { slot: self.slot, generation: self.current.lock().unwrap().generation }
    }

    /// Returns the current group, if it accepts another write.
    pub fn reserve_write(&self) -> Option<GroupId> {
        self.reserve_write_within(MAX_READ_ONLY_DURATION)
    }

    /// Retires a group that has accepted no write for `max_read_only_duration`.
    pub fn reserve_write_within(&self, max_read_only_duration: Duration) -> Option<GroupId> {
        let mut current = self.current.lock().unwrap();
        if current.unresolved_write_count == self.max_unresolved_write_count {
            if current.read_only_since.get_or_insert_with(Instant::now).elapsed()
                < max_read_only_duration
            {
                return None;
            }
            current.advance_generation();
        }
        current.unresolved_write_count += 1;
        current.read_only_since = None;
        Some(GroupId { slot: self.slot, generation: current.generation })
    }

    pub fn record_outcome(&self, operation: &Operation) {
        let mut current = self.current.lock().unwrap();
        if operation.group.generation != current.generation
            || !matches!(operation.outcome, Outcome::Success(_) | Outcome::Refused(_))
        {
            return;
        }
        current.unresolved_write_count -= u32::from(operation.is_write());
        current.success_count += u32::from(operation.is_success());
        if current.success_count == OPERATIONS_PER_GROUP {
            current.advance_generation();
        }
    }
}
