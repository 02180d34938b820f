//! Memory for the large results of commands, which is reserved before they execute, and for the
//! connection and the script that exceed their budgets.
//!
//! It comes out of the tables' share of `--total-memory`. A reservation that does not fit beside the
//! tables makes eviction lower them, and waits for that.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_commands::CommandError;
use tokio::time::{Instant, sleep, timeout};

use super::MemoryBudget;
use super::memory::calculate_share;

/// The memory of tables with their free blocks, in percent of their size.
const TABLE_OVERHEAD_PERCENT: u64 = 110;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct WorkingMemory {
    /// The most that tables and reservations may take together.
    capacity_bytes: u64,
    reserved_bytes: AtomicU64,
    /// The sum of the [`OvercommitReservation`]s, including those that wait.
    overcommit_bytes: AtomicU64,
    /// What the waiting reservations lack.
    requested_bytes: AtomicU64,
    /// The last sample of [`MemoryBudget::measure_free_bytes`].
    free_bytes: AtomicU64,
    /// New reservations wait in turn, so that eviction makes room for only one of them.
    queue: tokio::sync::Mutex<()>,
}

impl WorkingMemory {
    pub fn new(capacity_bytes: u64) -> Self {
        let (reserved_bytes, overcommit_bytes, requested_bytes, free_bytes, queue) =
            Default::default();
        Self {
            capacity_bytes,
            reserved_bytes,
            overcommit_bytes,
            requested_bytes,
            free_bytes,
            queue,
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }

    fn get_remaining_capacity(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.overcommit_bytes.load(Relaxed))
    }

    /// The size of the tables that leaves room for `byte_count`.
    fn get_max_table_bytes(&self, byte_count: u64) -> u64 {
        self.get_remaining_capacity().saturating_sub(byte_count) / TABLE_OVERHEAD_PERCENT * 100
    }

    pub fn set_free_bytes(&self, byte_count: u64) {
        self.free_bytes.store(byte_count, Relaxed);
    }

    /// Whether the [`OvercommitReservation`]s depend on the tables' share. The other parts of the memory
    /// are seldom at their peaks, so the process can usually grow by all that is reserved.
    fn needs_table_memory(&self) -> bool {
        let overcommit_bytes = self.overcommit_bytes.load(Relaxed);
        overcommit_bytes > 0
            && overcommit_bytes + self.get_reserved_bytes() > self.free_bytes.load(Relaxed)
    }

    /// The size beyond which writes would take the memory of an [`OvercommitReservation`].
    pub fn get_write_limit(&self) -> u64 {
        if self.needs_table_memory() { self.get_max_table_bytes(0) } else { u64::MAX }
    }

    /// How far below `limit_bytes` the tables must stay, for the reserved and the requested memory.
    pub fn get_displaced_bytes(&self, limit_bytes: u64) -> u64 {
        match self.get_reserved_bytes() + self.requested_bytes.load(Relaxed) {
            0 if self.overcommit_bytes.load(Relaxed) == 0 => 0,
            byte_count => limit_bytes.saturating_sub(self.get_max_table_bytes(byte_count)),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ReservationError {
    TooLarge { required_bytes: u64, max_bytes: u64 },
    TimedOut { required_bytes: u64 },
    Cancelled,
}

impl ReservationError {
    /// `None` after a cancellation, whose cause the caller knows.
    pub fn to_command_error(&self) -> Option<CommandError> {
        let message = match self {
            Self::TooLarge { required_bytes, max_bytes } => format!(
                "OOM the command needs up to {required_bytes} bytes, but --total-memory leaves {max_bytes}"
            ),
            Self::TimedOut { required_bytes } => format!(
                "OOM the command needs up to {required_bytes} bytes, which were not free within {RESERVATION_TIMEOUT:?}"
            ),
            Self::Cancelled => return None,
        };
        Some(CommandError::Coded(message.into()))
    }
}

/// One command's, transaction's or script's part of the working memory, until it is dropped.
pub(crate) struct Reservation {
    memory: &'static MemoryBudget,
    byte_count: u64,
}

impl Reservation {
    pub fn new(memory: &'static MemoryBudget) -> Self {
        Self { memory, byte_count: 0 }
    }

    pub fn get_bytes(&self) -> u64 {
        self.byte_count
    }

    pub fn shrink_to(&mut self, byte_count: u64) {
        let freed_bytes = self.byte_count.saturating_sub(byte_count);
        self.memory.working.reserved_bytes.fetch_sub(freed_bytes, Relaxed);
        self.byte_count -= freed_bytes;
    }

    /// `pinned_bytes` of the tables cannot be evicted, because the caller has locked them.
    pub async fn grow_to(
        &mut self,
        required_bytes: u64,
        pinned_bytes: u64,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<(), ReservationError> {
        let working = &self.memory.working;
        // Eviction frees no followed table either.
        let pinned_bytes = pinned_bytes + self.memory.followed_bytes.load(Relaxed);
        let pinned_bytes = calculate_share(pinned_bytes, TABLE_OVERHEAD_PERCENT);
        let max_bytes = working.capacity_bytes.saturating_sub(pinned_bytes);
        if required_bytes > max_bytes {
            return Err(ReservationError::TooLarge { required_bytes, max_bytes });
        }
        let (missing_bytes, start) =
            (required_bytes.saturating_sub(self.byte_count), Instant::now());
        let check_wait = || match start.elapsed() < RESERVATION_TIMEOUT {
            _ if is_cancelled() => Err(ReservationError::Cancelled),
            true => Ok(()),
            false => Err(ReservationError::TimedOut { required_bytes }),
        };
        // The first in the queue may be waiting for what this reservation has.
        let (mut lock, mut turn) = (pin!(working.queue.lock()), None);
        while self.byte_count == 0 && turn.is_none() {
            check_wait()?;
            turn = timeout(RETRY_INTERVAL, lock.as_mut()).await.ok();
        }
        working.requested_bytes.fetch_add(missing_bytes, Relaxed);
        scopeguard::defer!(_ = working.requested_bytes.fetch_sub(missing_bytes, Relaxed));
        while !self.try_add(missing_bytes) {
            check_wait()?;
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    fn try_add(&mut self, byte_count: u64) -> bool {
        let (memory, working) = (self.memory, &self.memory.working);
        let table_bytes = memory.used_bytes() + memory.loading_bytes.load(Relaxed);
        let free_bytes = memory.measure_free_bytes();
        let add_bytes = |reserved_bytes: u64| {
            let new_bytes = reserved_bytes + byte_count;
            let fits = new_bytes <= working.get_remaining_capacity()
                && table_bytes <= working.get_max_table_bytes(new_bytes)
                && new_bytes - self.byte_count <= free_bytes;
            fits.then_some(new_bytes)
        };
        let is_added = working.reserved_bytes.try_update(Relaxed, Relaxed, add_bytes).is_ok();
        self.byte_count += if is_added { byte_count } else { 0 };
        is_added
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// The memory for the holder of an overcommit permit, until it is dropped. It precedes the waiting
/// reservations of commands, since the holder's own command may be among them.
pub(crate) struct OvercommitReservation {
    working: &'static WorkingMemory,
    byte_count: u64,
}

impl OvercommitReservation {
    /// It waits for eviction only if the process lacks the memory.
    pub async fn acquire(memory: &'static MemoryBudget, byte_count: u64) -> Self {
        let working = &memory.working;
        working.overcommit_bytes.fetch_add(byte_count, Relaxed);
        let reservation = Self { working, byte_count };
        while working.needs_table_memory()
            && memory.used_bytes() > working.get_max_table_bytes(working.get_reserved_bytes())
        {
            sleep(RETRY_INTERVAL).await;
        }
        reservation
    }
}

impl Drop for OvercommitReservation {
    fn drop(&mut self) {
        self.working.overcommit_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn overcommit_waits_for_eviction_and_then_limits_writes_and_reservations() {
        let memory = &*Box::leak(Box::new(MemoryBudget::new(10_000, u64::MAX, 15_000)));
        memory.followed_bytes.store(11_000, Relaxed);
        let first = OvercommitReservation::acquire(memory, 1800).now_or_never();
        assert!(first.is_some() && !memory.is_exhausted());
        let mut second = pin!(OvercommitReservation::acquire(memory, 1800));
        assert!(second.as_mut().now_or_never().is_none() && memory.is_exhausted());
        memory.followed_bytes.store(10_000, Relaxed);
        let second = second.await;
        assert!(!memory.is_exhausted() && !Reservation::new(memory).try_add(1000));
        drop((first, second));
        assert!(Reservation::new(memory).try_add(1000));
    }

    #[tokio::test]
    async fn overcommit_delays_neither_its_holders_nor_writes_while_the_process_has_free_memory() {
        let memory = &*Box::leak(Box::new(MemoryBudget::new(10_000, u64::MAX, 15_000)));
        memory.followed_bytes.store(11_900, Relaxed);
        memory.working.set_free_bytes(3600);
        let holders = [(); 2].map(|()| OvercommitReservation::acquire(memory, 1800).now_or_never());
        assert!(holders.iter().all(Option::is_some) && !memory.is_exhausted());
        memory.working.set_free_bytes(3599);
        assert!(memory.is_exhausted());
    }

    #[tokio::test]
    async fn reservation_that_followed_tables_block_fails_at_once() {
        let memory = Box::leak(Box::new(MemoryBudget::new(1000, u64::MAX, 1500)));
        memory.followed_bytes.store(500, Relaxed);
        let mut reservation = Reservation::new(memory);
        let expected = ReservationError::TooLarge { required_bytes: 1000, max_bytes: 950 };
        assert_eq!(reservation.grow_to(1000, 0, || false).now_or_never(), Some(Err(expected)));
        assert_eq!(reservation.grow_to(900, 0, || false).await, Ok(()));
    }
}
