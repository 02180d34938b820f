//! Event loop threads.

use std::{future, io, mem, thread};

use tokio::runtime::{Builder, Handle, Runtime};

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
