//! The wakers of connections. One commit message wakes many, often from another thread, so a waker
//! has no reference count and only the first one wakes the reactor.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{RawWaker, RawWakerVTable, Waker};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

/// One for each event loop.
static QUEUES: OnceLock<Box<[CachePadded<Mutex<State>>]>> = OnceLock::new();
/// A waker may outlive its connection, so a location is reused and never freed.
static FREE_LOCATIONS: Mutex<Vec<&'static AtomicU64>> = Mutex::new(Vec::new());

/// A location has the thread index in the high bits, and the connection index in these.
const CONNECTION_INDEX_BITS: u32 = u32::BITS;
/// A waker's data is a `&'static AtomicU64`, the location.
static WAKER_VTABLE: RawWakerVTable = RawWakerVTable::new(
    |data| RawWaker::new(data, &WAKER_VTABLE),
    wake_connection,
    wake_connection,
    |_| {},
);

#[derive(Default)]
struct State {
    connection_indexes: Vec<u32>,
    /// Set while the reactor waits.
    reactor: Option<Waker>,
}

fn get_state(thread_index: usize) -> &'static Mutex<State> {
    &QUEUES.get().expect("WakeQueue::new creates the queues")[thread_index]
}

fn get_state_of(location: u64) -> &'static Mutex<State> {
    get_state((location >> CONNECTION_INDEX_BITS) as usize)
}

/// # Safety
///
/// `data` must be a `&'static AtomicU64`.
unsafe fn wake_connection(data: *const ()) {
    // SAFETY: the caller guarantees it.
    let shared_location = unsafe { &*data.cast::<AtomicU64>() };
    loop {
        let location = shared_location.load(Relaxed);
        let mut state = get_state_of(location).lock();
        if shared_location.load(Relaxed) == location {
            state.connection_indexes.push(location as u32);
            let reactor = state.reactor.take();
            drop(state);
            return reactor.into_iter().for_each(Waker::wake);
        }
    }
}

/// Where the wake-ups of one connection go. A stale waker wakes another connection spuriously.
pub(super) struct WakeTarget(&'static AtomicU64);

impl WakeTarget {
    pub fn new() -> Self {
        Self(FREE_LOCATIONS.lock().pop().unwrap_or_else(|| Box::leak(Box::default())))
    }

    pub fn create_waker(&self) -> Waker {
        // SAFETY: the vtable's functions are thread-safe, and the data is what they require.
        unsafe { Waker::new(std::ptr::from_ref(self.0).cast(), &WAKER_VTABLE) }
    }

    /// The connection needs a turn afterwards, for the wake-ups that went to its former queue. The
    /// lock orders each of those before that turn.
    pub fn redirect(&mut self, queue: WakeQueue, connection_index: u32) {
        let _former_state = get_state_of(self.0.load(Relaxed)).lock();
        let thread_bits = (queue.thread_index as u64) << CONNECTION_INDEX_BITS;
        self.0.store(thread_bits | u64::from(connection_index), Relaxed);
    }
}

impl Drop for WakeTarget {
    fn drop(&mut self) {
        FREE_LOCATIONS.lock().push(self.0);
    }
}

#[derive(Clone, Copy)]
pub(super) struct WakeQueue {
    thread_index: usize,
}

impl WakeQueue {
    pub fn new(thread_index: usize, thread_count: usize) -> Self {
        QUEUES.get_or_init(|| (0..thread_count).map(|_| CachePadded::default()).collect());
        Self { thread_index }
    }

    /// Swaps the woken connections with the empty `connection_indexes`.
    pub fn take_woken(self, connection_indexes: &mut Vec<u32>) {
        let mut state = get_state(self.thread_index).lock();
        state.reactor = None;
        std::mem::swap(&mut state.connection_indexes, connection_indexes);
    }

    /// Registers `reactor` for the next wake-up. Returns false if there has been one already.
    pub fn register_reactor(self, reactor: &Waker) -> bool {
        let mut state = get_state(self.thread_index).lock();
        state.reactor = state.connection_indexes.is_empty().then(|| reactor.clone());
        state.reactor.is_some()
    }
}
