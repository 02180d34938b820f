//! The resources that the connections of one thread share, so that an idle connection holds none.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Deref;
use std::sync::OnceLock;
use std::time::Duration;

use corosensei::stack::DefaultStack;
use parking_lot::Mutex;
use quanta::Instant;
use tercet_commands::CommandSpec;
use tercet_net::threads::spawn_configured_runtime;
use tercet_pipeline::LoadShedder;
use tercet_scripting::Interpreter;
use tikv_jemalloc_ctl::{Access, Name};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::node::Node;
use crate::script_memory::ScriptCharge;
use crate::slots::Prefetcher;
use crate::statistics::ThreadStatistics;

/// How long one task may run before the other tasks of its thread get a turn.
const TIME_SLICE: Duration = Duration::from_micros(200);
/// For the first turn of a request on an overloaded loop.
const LONG_TIME_SLICE: Duration = Duration::from_millis(5);

thread_local! {
    static CURRENT_TIME_SLICE: Cell<Duration> = const { Cell::new(TIME_SLICE) };
}

/// For each of `--threads`. Further expensive commands wait, and keep their slots locked.
const MAX_OFFLOAD_THREADS: usize = 8;
const INITIAL_BUFFER_BYTES: usize = 512;
pub(crate) const MAX_POOLED_BUFFER_BYTES: usize = 256 << 10;
const MAX_POOL_BYTES: usize = 8 << 20;

#[derive(Default)]
struct BufferPool {
    /// A stack, so that the next buffer is probably in the cache.
    buffers: Vec<Vec<u8>>,
    size_bytes: usize,
}

/// For each of the `script_permits`. A script's stacks take four memory mappings,
/// of which a process may have 65,530 by default.
const MAX_STARTED_SCRIPTS: usize = 2048;

/// What the threads share, because one event loop may have all connections.
struct SharedResources {
    script_permits: [Semaphore; 2],
    idle_offload_threads: Mutex<Vec<Handle>>,
    offload_permits: Semaphore,
}

/// What a script needs in order to run.
pub(crate) struct ScriptRunner {
    pub interpreter: Interpreter,
    pub stack: DefaultStack,
    /// `None` while an execution has it.
    pub charge: Option<Box<ScriptCharge>>,
}

pub(crate) struct Worker {
    pub node: &'static Node,
    pub statistics: &'static ThreadStatistics,
    /// A suspended script keeps its interpreter and stack, so a thread may need several.
    #[expect(clippy::vec_box, reason = "each script moves its runner several times")]
    pub idle_interpreters: RefCell<Vec<Box<ScriptRunner>>>,
    /// Bound the started scripts without and with a locked slot. The former can wait for the latter.
    pub script_permits: &'static [Semaphore; 2],
    /// Held by the one suspended script that continues. Alternating between many after every time
    /// slice would evict their heaps from the cache.
    pub script_turn: tokio::sync::Mutex<()>,
    /// Held while a script or library is compiled on another thread.
    pub compilation_turn: tokio::sync::Mutex<()>,
    pub load_shedder: RefCell<LoadShedder>,
    pub prefetcher: RefCell<Prefetcher>,
    /// The commands until the next sample of keys, and the weight of that sample.
    sampling: Cell<(u32, u32)>,
    buffer_pool: RefCell<BufferPool>,
    pub thread_index: usize,
    shared: &'static SharedResources,
}

impl Worker {
    /// Returns the calling thread's worker. `thread_index` selects its statistics, which an
    /// offload thread must not change.
    pub fn get_current(node: &'static Node, thread_index: usize) -> &'static Self {
        thread_local! {
            static WORKER: OnceCell<&'static Worker> = const { OnceCell::new() };
        }
        static SHARED: OnceLock<SharedResources> = OnceLock::new();
        let shared = SHARED.get_or_init(|| SharedResources {
            script_permits: [(); 2].map(|()| Semaphore::new(MAX_STARTED_SCRIPTS)),
            idle_offload_threads: Mutex::default(),
            offload_permits: Semaphore::new(MAX_OFFLOAD_THREADS * node.config.thread_count()),
        });
        let create_worker = || Self {
            node,
            statistics: &node.statistics.threads[thread_index],
            idle_interpreters: RefCell::default(),
            script_permits: &shared.script_permits,
            script_turn: Default::default(),
            compilation_turn: Default::default(),
            load_shedder: RefCell::default(),
            prefetcher: RefCell::default(),
            sampling: Cell::new((1, 1)),
            buffer_pool: RefCell::default(),
            thread_index,
            shared,
        };
        WORKER.with(|worker| *worker.get_or_init(|| Box::leak(Box::new(create_worker()))))
    }

    /// Returns a thread that runs nothing else until the guard is dropped, unless none can be started.
    pub async fn acquire_offload_thread(&self) -> Option<impl Deref<Target = Handle>> {
        let SharedResources { idle_offload_threads, offload_permits, .. } = self.shared;
        let permit = offload_permits.acquire().await.expect("the semaphore is never closed");
        let idle_thread = idle_offload_threads.lock().pop();
        let thread = idle_thread.or_else(|| {
            spawn_configured_runtime("offload", |_| use_offload_arena())
                .inspect_err(|error| tracing::warn!(%error, "cannot start an offload thread"))
                .ok()
        })?;
        Some(scopeguard::guard(thread, move |thread| {
            idle_offload_threads.lock().push(thread);
            drop(permit);
        }))
    }

    #[inline]
    pub fn sample_keys(&self, spec: &CommandSpec, arguments: &[&[u8]]) {
        self.sampling.set(match self.sampling.get() {
            (1, weight) => {
                let weight = self.node.slots.key_statistics.record_sample(spec, arguments, weight);
                (weight, weight)
            }
            (remaining_count, weight) => (remaining_count - 1, weight),
        });
    }

    #[inline]
    pub fn take_buffer(&self) -> Vec<u8> {
        let pool = &mut *self.buffer_pool.borrow_mut();
        let Some(buffer) = pool.buffers.pop() else {
            return Vec::with_capacity(INITIAL_BUFFER_BYTES);
        };
        pool.size_bytes -= buffer.capacity();
        buffer
    }

    #[inline]
    pub fn recycle_buffer(&self, mut buffer: Vec<u8>) {
        let pool = &mut *self.buffer_pool.borrow_mut();
        match buffer.capacity() {
            INITIAL_BUFFER_BYTES..=MAX_POOLED_BUFFER_BYTES if pool.size_bytes < MAX_POOL_BYTES => {
                buffer.clear();
                pool.size_bytes += buffer.capacity();
                pool.buffers.push(buffer);
            }
            MAX_POOL_BYTES.. => self.node.slots.deallocator.drop_in_background(buffer),
            _ => {}
        }
    }
}

/// Makes the calling thread allocate from the arena that all offload threads share. With one arena
/// each, every thread would retain the pages of its own freed replies.
fn use_offload_arena() {
    static ARENA: OnceLock<u32> = OnceLock::new();
    let [creation, selection] = [c"arenas.create", c"thread.arena"].map(|name| {
        // SAFETY: both controls have the type `unsigned`, any thread may use them, and jemalloc
        // validates the arena's index.
        unsafe { Name::<u32>::new(name.to_bytes_with_nul()) }.expect("the name is valid")
    });
    let arena = ARENA.get_or_init(|| creation.read().expect("jemalloc creates an arena"));
    selection.write(*arena).expect("the arena exists");
}

#[inline]
pub(crate) fn get_time_slice() -> Duration {
    CURRENT_TIME_SLICE.get()
}

/// The calling thread's time slice is [`LONG_TIME_SLICE`] until this is dropped.
pub(crate) struct LongTimeSlice(());

impl LongTimeSlice {
    pub fn start() -> Self {
        CURRENT_TIME_SLICE.set(LONG_TIME_SLICE);
        Self(())
    }
}

impl Drop for LongTimeSlice {
    fn drop(&mut self) {
        CURRENT_TIME_SLICE.set(TIME_SLICE);
    }
}

/// Divides a long computation into turns of [`get_time_slice`].
pub(crate) struct TimeSlice {
    start: Instant,
}

impl TimeSlice {
    pub fn start() -> Self {
        Self { start: Instant::now() }
    }

    pub fn is_exhausted(&self) -> bool {
        self.start.elapsed() >= get_time_slice()
    }

    pub async fn yield_if_exhausted(&mut self) {
        if self.is_exhausted() {
            tokio::task::yield_now().await;
            *self = Self::start();
        }
    }
}
