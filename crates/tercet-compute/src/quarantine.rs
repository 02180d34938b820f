//! Names the slot whose command aborts this process to the controllers, and follows their quarantines.
//!
//! A panic, a failed allocation and a stack overflow all end in SIGABRT on the thread that caused them.
//! Its handler holds that thread, and so its slot's lock, while the main thread reports the slot.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tercet_cluster::{ControllerError, QUARANTINE_KEY, QUARANTINE_VERSION};
use tercet_controller_client::ControllerClient;
use tercet_log::{SLOT_COUNT, Slot};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// For how long an abort waits for the controllers. Without them, no other node gets the slot either.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

static QUARANTINED_SLOTS: [AtomicBool; SLOT_COUNT] = [const { AtomicBool::new(false) }; SLOT_COUNT];
/// The signal handler's end of its connection to [`report_abort`].
static ABORT_STREAM: OnceLock<UnixStream> = OnceLock::new();

thread_local! {
    static CURRENT_SLOT: Cell<Option<Slot>> = const { Cell::new(None) };
}

#[inline]
pub(crate) fn is_quarantined(slot: Slot) -> bool {
    QUARANTINED_SLOTS[usize::from(slot)].load(Relaxed)
}

/// While it exists, an abort of this thread is attributed to its slot. Do not hold it across a suspension.
pub(crate) struct SlotScope {
    outer_slot: Option<Slot>,
}

impl SlotScope {
    #[inline]
    pub fn enter(slot: Slot) -> Self {
        Self { outer_slot: CURRENT_SLOT.replace(Some(slot)) }
    }
}

impl Drop for SlotScope {
    #[inline]
    fn drop(&mut self) {
        CURRENT_SLOT.set(self.outer_slot);
    }
}

/// In a debug build, panics if one of `arguments` equals the variable `TERCET_ABORTING_KEY`.
#[inline]
pub(crate) fn check_aborting_key(arguments: &[&[u8]]) {
    static KEY: OnceLock<Option<String>> = OnceLock::new();
    if cfg!(debug_assertions)
        && let Some(key) = KEY.get_or_init(|| std::env::var("TERCET_ABORTING_KEY").ok())
    {
        assert!(!arguments.contains(&key.as_bytes()), "the command has TERCET_ABORTING_KEY");
    }
}

/// Call it on the thread that has the session with the controllers.
pub(crate) fn spawn_tasks(controller: ControllerClient) -> io::Result<()> {
    let (handler_stream, reporter_stream) = UnixStream::pair()?;
    handler_stream.set_read_timeout(Some(REPORT_TIMEOUT))?;
    reporter_stream.set_nonblocking(true)?;
    ABORT_STREAM.get_or_init(|| handler_stream);
    tokio::spawn(report_abort(controller.clone(), reporter_stream.try_into()?));
    tokio::spawn(follow_quarantines(controller));
    // SAFETY: the handler uses only constant thread-local storage and async-signal-safe system calls.
    // Zero is a valid value of each field.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_abort as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
        libc::sigaction(libc::SIGABRT, &action, std::ptr::null_mut())
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

extern "C" fn handle_abort(signal: c_int, info: *const libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, and SIGABRT always has a sender.
    let is_own_signal = unsafe { (*info).si_pid() == libc::getpid() };
    let slot = CURRENT_SLOT.get().filter(|_| is_own_signal);
    if let Some((slot, mut stream)) = slot.zip(ABORT_STREAM.get()) {
        _ = stream.write_all(&slot.to_be_bytes()).and_then(|()| stream.read(&mut [0]));
    }
    // SAFETY: both calls are async-signal-safe. The signal ends the process when the handler returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

async fn report_abort(
    controller: ControllerClient,
    mut stream: tokio::net::UnixStream,
) -> io::Result<()> {
    let slot = stream.read_u16().await?;
    while let topology = controller.get_topology()
        && topology.get_cluster_version() >= QUARANTINE_VERSION
        && let Some(value) = topology.encode_quarantine_start(slot)
    {
        let revision = topology.metadata.get(QUARANTINE_KEY).map(|entry| entry.revision);
        let result =
            controller.swap_metadata(QUARANTINE_KEY.to_owned(), revision, Some(value)).await;
        if result != Err(ControllerError::RevisionMismatch) {
            break;
        }
    }
    stream.write_u8(0).await
}

async fn follow_quarantines(controller: ControllerClient) {
    let (mut topologies, mut slots) = (controller.watch_topology(), Vec::<Slot>::new());
    loop {
        let quarantines = topologies.borrow_and_update().read_quarantines();
        for slot in slots.drain(..).chain(quarantines.keys().copied()) {
            let is_active = quarantines.get(&slot).is_some_and(|quarantine| quarantine.is_active);
            if let Some(flag) = QUARANTINED_SLOTS.get(usize::from(slot)) {
                flag.store(is_active, Relaxed);
            }
        }
        slots.extend(quarantines.into_keys());
        if topologies.changed().await.is_err() {
            return;
        }
    }
}
