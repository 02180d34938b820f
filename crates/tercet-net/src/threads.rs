//! Event loop threads.

use std::{future, io, mem, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// The shortest that Linux accepts.
const MIN_TIME_SLICE_NS: u64 = 100_000;

/// Starts a thread that runs a single-threaded runtime until the process exits. A task on it may
/// call `spawn_local`.
pub fn spawn_runtime(name: impl Into<String>) -> io::Result<Handle> {
    spawn_configured_runtime(name, |_| {})
}

/// Like [`spawn_runtime`]. `configure` runs on the new thread.
pub fn spawn_configured_runtime(
    name: impl Into<String>,
    configure: impl FnOnce(&mut Builder) + Send + 'static,
) -> io::Result<Handle> {
    let name = name.into();
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::Builder::new().name(name.clone()).spawn(move || {
        let mut builder = Builder::new_current_thread();
        configure(&mut builder);
        match builder
            .enable_all()
            .thread_name(format!("{name}-pool"))
            .build_local(Default::default())
        {
            Ok(runtime) => {
                _ = sender.send(Ok(runtime.handle().clone()));
                runtime.block_on(future::pending())
            }
            Err(error) => _ = sender.send(Err(error)),
        }
    })?;
    receiver.recv().expect("the thread sends its result")
}

/// Cancels the tasks of `runtime` without waiting for its threads, which may be blocked.
///
/// `Runtime::shutdown_background` detaches threads while they exit. glibc's `pthread_detach` can then
/// read an unmapped stack, so this joins them on a thread that is never detached.
pub fn stop_runtime(runtime: Runtime) {
    mem::forget(thread::spawn(|| drop(runtime)));
}

/// Lets the calling thread preempt others when it wakes, without a larger share of the CPU. Linux
/// 6.12 and later run the thread with the shortest time slice first; earlier versions ignore it.
#[allow(unsafe_code)]
pub fn shorten_time_slice() -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: MIN_TIME_SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, whose `size` field states its length.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
