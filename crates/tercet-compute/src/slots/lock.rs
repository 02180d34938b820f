//! A mutex whose contention parks the task, not the thread.

use std::cell::UnsafeCell;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Poll, Waker};

use parking_lot::Mutex;

const LOCKED: u8 = 1;
const HAS_WAITERS: u8 = 2;

/// About 100 µs: longer than one pipeline holds a hot slot, so that its waiter need not park.
const SPIN_COUNT: usize = 5000;

/// An unfair asynchronous mutex. Unlocking wakes every waiter and hands the lock to none, because
/// a lock handed to a task that is not running would stall a hot slot for a scheduling delay.
#[derive(Default)]
#[repr(C)]
pub(crate) struct TaskLock<T> {
    state: AtomicU8,
    value: UnsafeCell<T>,
    waiters: Mutex<Vec<Waker>>,
}

// SAFETY: `value` is reachable only through the single `TaskLockGuard`, so sharing the lock
// transfers `T` between threads and never shares it.
unsafe impl<T: Send> Sync for TaskLock<T> {}

impl<T> TaskLock<T> {
    pub(crate) const VALUE_OFFSET: usize = std::mem::offset_of!(Self, value);

    #[inline]
    pub(crate) fn try_lock(&self) -> Option<TaskLockGuard<'_, T>> {
        if self.state.fetch_or(LOCKED, Ordering::Acquire) & LOCKED != 0 {
            return None;
        }
        Some(TaskLockGuard { lock: self, exclusive_borrow: std::marker::PhantomData })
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
        self.try_lock().or_else(|| self.spin_for_lock())
    }

    #[cold]
    fn spin_for_lock(&self) -> Option<TaskLockGuard<'_, T>> {
        for _ in 0..SPIN_COUNT {
            let state = self.state.load(Ordering::Relaxed);
            if state & LOCKED == 0 {
                if let Some(guard) = self.try_lock() {
                    return Some(guard);
                }
            } else if state & HAS_WAITERS != 0 {
                // The holder is suspended, or another task has exhausted its spins on it.
                break;
            }
            std::hint::spin_loop();
        }
        None
    }

    #[cold]
    fn poll_contended(&self, waker: &Waker) -> Poll<TaskLockGuard<'_, T>> {
        // Holding `waiters` orders the push before the wake-up of an unlock that sees the flag.
        let mut waiters = self.waiters.lock();
        if self.state.fetch_or(LOCKED | HAS_WAITERS, Ordering::Acquire) & LOCKED == 0 {
            return Poll::Ready(TaskLockGuard {
                lock: self,
                exclusive_borrow: std::marker::PhantomData,
            });
        }
        if !waiters.last().is_some_and(|last| last.will_wake(waker)) {
            waiters.push(waker.clone());
        }
        Poll::Pending
    }

    #[cold]
    fn wake_waiters(&self) {
        let waiters = std::mem::take(&mut *self.waiters.lock());
        waiters.into_iter().for_each(Waker::wake);
    }
}

pub(crate) struct TaskLockGuard<'a, T> {
    lock: &'a TaskLock<T>,
    /// Makes the guard `Sync` only if `T` is.
    exclusive_borrow: std::marker::PhantomData<&'a mut T>,
}

impl<T> TaskLockGuard<'_, T> {
    /// Makes others wait without spinning until the unlock.
    pub(crate) fn disable_spinning(&self) {
        self.lock.state.fetch_or(HAS_WAITERS, Ordering::Relaxed);
    }
}

impl<T> Deref for TaskLockGuard<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        // SAFETY: this guard set `LOCKED`, so no other guard exists.
        unsafe { &*self.lock.value.get() }
    }
}

impl<T> DerefMut for TaskLockGuard<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        // SAFETY: this guard set `LOCKED`, so no other guard exists.
        unsafe { &mut *self.lock.value.get() }
    }
}

impl<T> Drop for TaskLockGuard<'_, T> {
    #[inline]
    fn drop(&mut self) {
        if self.lock.state.swap(0, Ordering::AcqRel) & HAS_WAITERS != 0 {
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
}
