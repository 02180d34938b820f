//! A reader-writer lock whose contention parks the task, not the thread.

use std::cell::UnsafeCell;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Poll, Waker};

use parking_lot::Mutex;

/// Set by the exclusive holder, from before the readers have left.
const LOCKED: u32 = 1;
const HAS_WAITERS: u32 = 2;
/// The unit of the remaining bits, which count the shared holders.
const READER: u32 = 4;

/// About 100 µs: longer than one pipeline holds a hot slot, so that its waiter need not park.
const SPIN_COUNT: usize = 5000;

/// An unfair asynchronous lock. Unlocking wakes every waiter and hands the lock to none, because
/// a lock handed to a task that is not running would stall a hot slot for a scheduling delay.
/// The [queue](super::lock_queue) in front of a slot's lock limits and orders its waiters.
///
/// A shared holder must be brief, and never suspend. Every attempt to lock exclusively stops new
/// readers and spins until the others have left, so readers cannot starve it.
#[derive(Default)]
#[repr(C)]
pub(crate) struct TaskLock<T> {
    state: AtomicU32,
    value: UnsafeCell<T>,
    waiters: Mutex<Vec<Waker>>,
}

// SAFETY: `value` is reachable only through guards. One exclusive guard transfers `T` between
// threads, and shared guards give only `&T`.
unsafe impl<T: Send + Sync> Sync for TaskLock<T> {}

impl<T> TaskLock<T> {
    pub(crate) const VALUE_OFFSET: usize = std::mem::offset_of!(Self, value);

    #[inline]
    pub(crate) fn try_lock(&self) -> Option<TaskLockGuard<'_, T>> {
        match self.state.compare_exchange(0, LOCKED, Ordering::Acquire, Ordering::Relaxed) {
            Ok(_) => Some(self.create_guard(LOCKED)),
            Err(state) if state & LOCKED != 0 => None,
            Err(_) => self.wait_for_readers(),
        }
    }

    #[inline]
    pub(crate) fn try_lock_shared(&self) -> Option<TaskLockGuard<'_, T>> {
        let state = self.state.fetch_add(READER, Ordering::Acquire);
        Some(self.create_guard(READER)).filter(|_| state & (LOCKED | HAS_WAITERS) == 0)
    }

    /// True for a shared holder, and possibly for an exclusive one.
    #[inline]
    pub(crate) fn has_readers(&self) -> bool {
        self.state.load(Ordering::Relaxed) >= READER
    }

    /// Takes the lock, or registers `waker` for the next unlock.
    #[inline]
    pub(crate) fn poll_lock(&self, waker: &Waker) -> Poll<TaskLockGuard<'_, T>> {
        match self.try_lock_with_spin() {
            Some(guard) => Poll::Ready(guard),
            None => self.poll_contended(waker),
        }
    }

    pub(crate) async fn lock(&self) -> TaskLockGuard<'_, T> {
        std::future::poll_fn(|context| self.poll_lock(context.waker())).await
    }

    /// Fails only if the holder is slower than most commands.
    #[inline]
    pub(crate) fn try_lock_with_spin(&self) -> Option<TaskLockGuard<'_, T>> {
        self.try_lock().or_else(|| self.spin_for_lock(Self::try_lock))
    }

    #[inline]
    pub(crate) fn try_lock_shared_with_spin(&self) -> Option<TaskLockGuard<'_, T>> {
        self.try_lock_shared().or_else(|| self.spin_for_lock(Self::try_lock_shared))
    }

    #[inline]
    fn create_guard(&self, unit: u32) -> TaskLockGuard<'_, T> {
        TaskLockGuard { lock: self, unit, exclusive_borrow: std::marker::PhantomData }
    }

    #[cold]
    fn wait_for_readers(&self) -> Option<TaskLockGuard<'_, T>> {
        if self.state.fetch_or(LOCKED, Ordering::Acquire) & LOCKED != 0 {
            return None;
        }
        let guard = self.create_guard(LOCKED);
        for _ in 0..SPIN_COUNT {
            match self.state.load(Ordering::Acquire) {
                ..READER => return Some(guard),
                state if state & HAS_WAITERS != 0 => break,
                _ => std::hint::spin_loop(),
            }
        }
        None
    }

    #[cold]
    fn spin_for_lock(
        &self,
        try_lock: fn(&Self) -> Option<TaskLockGuard<'_, T>>,
    ) -> Option<TaskLockGuard<'_, T>> {
        let mut remaining_count = SPIN_COUNT;
        while remaining_count > 0 {
            let state = self.state.load(Ordering::Relaxed);
            if state & HAS_WAITERS != 0 {
                // The holder is suspended, or another task has exhausted its spins on it.
                break;
            }
            if state & LOCKED == 0 {
                if let Some(guard) = try_lock(self) {
                    return Some(guard);
                }
                // The attempt may have spun for a reader that is not running.
                remaining_count = remaining_count.saturating_sub(SPIN_COUNT / 4);
            }
            remaining_count = remaining_count.saturating_sub(1);
            std::hint::spin_loop();
        }
        None
    }

    #[cold]
    fn poll_contended(&self, waker: &Waker) -> Poll<TaskLockGuard<'_, T>> {
        // Holding `waiters` orders the push before the wake-up of an unlock that sees the flag.
        let mut waiters = self.waiters.lock();
        let is_free = |state: u32| state & !HAS_WAITERS == 0;
        let update = |state| Some(state | if is_free(state) { LOCKED } else { HAS_WAITERS });
        if self.state.fetch_update(Ordering::Acquire, Ordering::Relaxed, update).is_ok_and(is_free)
        {
            return Poll::Ready(self.create_guard(LOCKED));
        }
        if !waiters.last().is_some_and(|last| last.will_wake(waker)) {
            waiters.push(waker.clone());
        }
        Poll::Pending
    }

    #[cold]
    fn wake_waiters(&self) {
        let mut waiters = self.waiters.lock();
        self.state.fetch_and(!HAS_WAITERS, Ordering::Relaxed);
        let wakers = std::mem::take(&mut *waiters);
        drop(waiters);
        wakers.into_iter().for_each(Waker::wake);
    }
}

pub(crate) struct TaskLockGuard<'a, T> {
    lock: &'a TaskLock<T>,
    /// What this guard has added to the state: [`LOCKED`] or [`READER`].
    unit: u32,
    /// Makes the guard `Sync` only if `T` is.
    exclusive_borrow: std::marker::PhantomData<&'a mut T>,
}

impl<T> TaskLockGuard<'_, T> {
    #[inline]
    pub(crate) fn is_shared(&self) -> bool {
        self.unit == READER
    }

    /// Makes others wait without spinning until the unlock.
    pub(crate) fn disable_spinning(&self) {
        self.lock.state.fetch_or(HAS_WAITERS, Ordering::Relaxed);
    }
}

impl<T> Deref for TaskLockGuard<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: a shared guard was counted before any `LOCKED` that is set now, whose owner gets no
        // guard until it has left. An exclusive guard is the only one.
        unsafe { &*self.lock.value.get() }
    }
}

impl<T> DerefMut for TaskLockGuard<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        assert!(!self.is_shared(), "a shared guard cannot change its value");
        // SAFETY: this guard set `LOCKED` and then saw no reader, so no other guard is in use.
        unsafe { &mut *self.lock.value.get() }
    }
}

impl<T> Drop for TaskLockGuard<'_, T> {
    #[inline]
    fn drop(&mut self) {
        if self.lock.state.fetch_sub(self.unit, Ordering::AcqRel) == self.unit | HAS_WAITERS {
            self.lock.wake_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contended_increments_are_exclusive_and_lose_no_wakeup() {
        let lock = TaskLock::<u64>::default();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    for iteration in 0..20_000 {
                        let mut guard = futures_executor::block_on(lock.lock());
                        let value = *guard;
                        if iteration % 1000 == 0 {
                            std::thread::sleep(std::time::Duration::from_micros(100));
                        }
                        *guard = value + 1;
                    }
                });
            }
        });
        assert_eq!(*lock.try_lock().unwrap(), 80_000);
    }

    #[test]
    fn readers_overlap_and_a_waiting_writer_stops_new_ones() {
        let lock = TaskLock::<u64>::default();
        let readers = [lock.try_lock_shared().unwrap(), lock.try_lock_shared().unwrap()];
        assert!(lock.try_lock().is_none() && lock.try_lock_shared().is_some());
        assert!(lock.poll_lock(Waker::noop()).is_pending());
        assert!(lock.try_lock_shared().is_none());
        drop(readers);
        let writer = lock.try_lock().unwrap();
        assert!(lock.try_lock_shared().is_none());
        drop(writer);
        assert!(lock.try_lock_shared().is_some());
    }

    #[test]
    fn continuous_readers_see_whole_writes_and_starve_no_writer() {
        const WRITE_COUNT: u64 = if cfg!(miri) { 20 } else { 3000 };
        let lock = TaskLock::<[u64; 2]>::default();
        let read_until_done = || {
            for iteration in 0.. {
                let guard = (lock.try_lock_shared_with_spin())
                    .unwrap_or_else(|| futures_executor::block_on(lock.lock()));
                let first = guard[0];
                if iteration % 1000 == 0 {
                    std::thread::sleep(std::time::Duration::from_micros(300));
                }
                assert_eq!(first, std::hint::black_box(&*guard)[1]);
                if first == 2 * WRITE_COUNT {
                    break;
                }
            }
        };
        let write = || {
            for _ in 0..WRITE_COUNT {
                let mut guard = futures_executor::block_on(lock.lock());
                guard[0] += 1;
                std::hint::black_box(&mut *guard)[1] += 1;
            }
        };
        std::thread::scope(|scope| {
            (0..3).for_each(|_| _ = scope.spawn(read_until_done));
            (0..2).for_each(|_| _ = scope.spawn(write));
        });
    }
}
