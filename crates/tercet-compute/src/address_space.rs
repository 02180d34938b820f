//! Makes the sockets of a killed node close before its memory is freed.
//!
//! Peers detect a crash by its closed connections, but Linux closes a process's files only after
//! it has unmapped every page, which takes seconds on a large node. A child process that shares
//! the address space and outlives the node does that work instead (`journal/takeover-loading.md`).

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::{io, ptr};

const STACK_BYTES: usize = 64 << 10;

/// Call it before any socket is opened, because the child inherits the open files.
pub(crate) fn spawn_holder() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    // The write end stays open until this process exits.
    let pipe_ends = Box::into_raw(Box::new([reader.as_raw_fd(), writer.into_raw_fd()]));
    let stack = vec![0u128; STACK_BYTES / size_of::<u128>()].leak().as_mut_ptr_range();
    let (mut all_signals, mut old_signals) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: each signal set is written before it is read. The child's aligned stack and its
    // argument are leaked, and it inherits a full signal mask, so it runs only `wait_for_parent`.
    unsafe {
        libc::sigfillset(all_signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all_signals.as_ptr(), old_signals.as_mut_ptr());
        let flags = libc::CLONE_VM | libc::SIGCHLD;
        let pid = libc::clone(wait_for_parent, stack.end.cast(), flags, pipe_ends.cast());
        let result = if pid < 0 { Err(io::Error::last_os_error()) } else { Ok(()) };
        libc::pthread_sigmask(libc::SIG_SETMASK, old_signals.as_ptr(), ptr::null_mut());
        result
    }
}

extern "C" fn wait_for_parent(pipe_ends: *mut c_void) -> c_int {
    let mut byte = 0u8;
    // SAFETY: `pipe_ends` is the leaked array. The child shares the thread-local storage of the
    // parent's thread, of which `syscall` writes only `errno`, and none of these calls can fail.
    unsafe {
        let [reader, writer] = *pipe_ends.cast::<[c_int; 2]>();
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"memory-holder".as_ptr());
        libc::syscall(libc::SYS_close, writer);
        libc::syscall(libc::SYS_read, reader, &raw mut byte, 1usize);
    }
    0
}
