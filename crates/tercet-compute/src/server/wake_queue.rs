//! The wakers of connections. One commit message wakes many, often from another thread, so a waker
//! has no reference count and only the first one wakes the reactor.

use std::sync::OnceLock;
use std::task::{RawWaker, RawWakerVTable, Waker};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

/// One for each event loop.
static QUEUES: OnceLock<Box<[CachePadded<Mutex<State>>]>> = OnceLock::new();

/// A waker's data is the thread index in the high bits, and the connection index in these.
const CONNECTION_INDEX_BITS: u32 = u32::BITS;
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

fn wake_connection(data: *const ()) {
    let queue = WakeQueue { thread_index: data.addr() >> CONNECTION_INDEX_BITS };
    let mut state = queue.get_state().lock();
    state.connection_indexes.push(data.addr() as u32);
    if let Some(reactor) = state.reactor.take() {
        drop(state);
        reactor.wake();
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

    /// The waker may outlive its connection, and then wakes a later one spuriously.
    pub fn create_waker(self, connection_index: u32) -> Waker {
        let data = self.thread_index << CONNECTION_INDEX_BITS | connection_index as usize;
        // SAFETY: the vtable's functions are thread-safe, and use `data` only as an integer.
        unsafe { Waker::new(std::ptr::without_provenance(data), &WAKER_VTABLE) }
    }

    /// Swaps the woken connections with the empty `connection_indexes`.
    pub fn take_woken(self, connection_indexes: &mut Vec<u32>) {
        let mut state = self.get_state().lock();
        state.reactor = None;
        std::mem::swap(&mut state.connection_indexes, connection_indexes);
    }

    /// Registers `reactor` for the next wake-up. Returns false if there has been one already.
    pub fn register_reactor(self, reactor: &Waker) -> bool {
        let mut state = self.get_state().lock();
        state.reactor = state.connection_indexes.is_empty().then(|| reactor.clone());
        state.reactor.is_some()
    }

    fn get_state(self) -> &'static Mutex<State> {
        &QUEUES.get().expect("WakeQueue::new creates the queues")[self.thread_index]
    }
}
