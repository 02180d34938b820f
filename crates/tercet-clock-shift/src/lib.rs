//! An `LD_PRELOAD` library that shifts the clocks of one process. `CLOCK_OFFSET_FILE` holds the
//! offsets of `CLOCK_REALTIME` and `CLOCK_BOOTTIME` in nanoseconds, as two native `i64` values.
//!
//! Tercet calls the vDSO without libc, so the library replaces the vDSO's function with a jump.
//!
//! With `DIRECT_READ_DELAY_MS`, it also delays each read of a file that bypasses the page cache.
//! `DIRECT_WRITE_DELAY_MS` does the same for writes.
//! While `TRUNCATE_BLOCK_FILE` exists, it blocks the truncation of files to a length other than 0.

#![cfg(target_arch = "x86_64")]

use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

const JUMP_OPCODE: u8 = 0xe9;
const JUMP_LENGTH: i64 = 5;
const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

static OFFSET_FILE: OnceLock<File> = OnceLock::new();
static READ_DELAY: LazyLock<Option<Duration>> =
    LazyLock::new(|| read_delay("DIRECT_READ_DELAY_MS"));
static WRITE_DELAY: LazyLock<Option<Duration>> =
    LazyLock::new(|| read_delay("DIRECT_WRITE_DELAY_MS"));

// SAFETY: the loader calls the entries of `.init_array` as C functions, which this is.
#[unsafe(link_section = ".init_array")]
#[used]
static CONSTRUCTOR: extern "C" fn() = redirect_vdso;

/// Runs before `main`, so no other thread can be executing the replaced instructions.
extern "C" fn redirect_vdso() {
    let Some(path) = std::env::var_os("CLOCK_OFFSET_FILE") else { return };
    OFFSET_FILE.get_or_init(|| File::open(path).expect("cannot open CLOCK_OFFSET_FILE"));
    // SAFETY: both names are C strings, and `RTLD_NOLOAD` runs no initializer.
    let entry = unsafe {
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_NOW | libc::RTLD_NOLOAD);
        libc::dlsym(vdso, c"__vdso_clock_gettime".as_ptr())
    };
    assert!(!entry.is_null(), "the vDSO has no clock_gettime");
    let distance = read_shifted_clock as *const () as i64 - (entry as i64 + JUMP_LENGTH);
    let distance = i32::try_from(distance).expect("the vDSO is over 2 GiB from this library");
    let jump = [&[JUMP_OPCODE][..], &distance.to_le_bytes()].concat();
    // This file ignores the protection of pages, as a debugger needs.
    let memory = OpenOptions::new().write(true).open("/proc/self/mem");
    memory.and_then(|file| file.write_all_at(&jump, entry as u64)).expect("cannot patch the vDSO");
}

extern "C" fn read_shifted_clock(clock: libc::clockid_t, time: &mut libc::timespec) -> libc::c_int {
    // SAFETY: `time` is valid for the kernel's write.
    if unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut *time) } != 0 {
        return -libc::EINVAL;
    }
    shift_time(clock, time);
    0
}

fn shift_time(clock: libc::clockid_t, time: &mut libc::timespec) {
    let position = match clock {
        libc::CLOCK_REALTIME => 0,
        libc::CLOCK_BOOTTIME => 8,
        _ => return,
    };
    let (Some(file), mut offset) = (OFFSET_FILE.get(), [0; 8]) else { return };
    file.read_exact_at(&mut offset, position).expect("cannot read CLOCK_OFFSET_FILE");
    let time_ns = time.tv_sec * NANOSECONDS_PER_SECOND + time.tv_nsec + i64::from_ne_bytes(offset);
    time.tv_sec = time_ns / NANOSECONDS_PER_SECOND;
    time.tv_nsec = time_ns % NANOSECONDS_PER_SECOND;
}

/// Shifts the kernel's receive timestamp like the wall clock.
///
/// # Safety
///
/// `message` must be valid for the system call.
// SAFETY: it has the signature and the behaviour of the libc function that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn recvmsg(
    descriptor: libc::c_int,
    message: *mut libc::msghdr,
    flags: libc::c_int,
) -> isize {
    // SAFETY: the caller guarantees that `message` is valid. After a success, the kernel has written
    // its control messages, and one of type `SCM_TIMESTAMPNS` holds an aligned `timespec`.
    unsafe {
        let result = libc::syscall(libc::SYS_recvmsg, descriptor, message, flags) as isize;
        if result >= 0
            && let Some(header) = libc::CMSG_FIRSTHDR(message).as_mut()
            && (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
        {
            shift_time(libc::CLOCK_REALTIME, &mut *libc::CMSG_DATA(header).cast());
        }
        result
    }
}

/// # Safety
///
/// `buffer` must be valid for writes of `length` bytes.
// SAFETY: it has the signature and the behaviour of the libc function that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pread64(
    descriptor: libc::c_int,
    buffer: *mut libc::c_void,
    length: usize,
    offset: i64,
) -> isize {
    delay_direct_io(descriptor, *READ_DELAY);
    // SAFETY: the caller guarantees that `buffer` is valid.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, buffer, length, offset) as isize }
}

// SAFETY: it has the signature and the behaviour of the libc function that it replaces.
#[unsafe(no_mangle)]
pub extern "C" fn ftruncate64(descriptor: libc::c_int, length: i64) -> libc::c_int {
    let path = std::env::var_os("TRUNCATE_BLOCK_FILE").map(std::path::PathBuf::from);
    while length > 0 && path.as_ref().is_some_and(|path| path.exists()) {
        std::thread::sleep(Duration::from_millis(10));
    }
    // SAFETY: the call takes no pointer.
    unsafe { libc::syscall(libc::SYS_ftruncate, descriptor, length) as libc::c_int }
}

/// # Safety
///
/// `buffer` must be valid for reads of `length` bytes.
// SAFETY: it has the signature and the behaviour of the libc function that it replaces.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pwrite64(
    descriptor: libc::c_int,
    buffer: *const libc::c_void,
    length: usize,
    offset: i64,
) -> isize {
    delay_direct_io(descriptor, *WRITE_DELAY);
    // SAFETY: the caller guarantees that `buffer` is valid.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, buffer, length, offset) as isize }
}

fn read_delay(variable: &str) -> Option<Duration> {
    std::env::var(variable).ok()?.parse().ok().map(Duration::from_millis)
}

fn delay_direct_io(descriptor: libc::c_int, delay: Option<Duration>) {
    // SAFETY: `F_GETFL` takes no pointer.
    let is_direct = || unsafe { libc::fcntl(descriptor, libc::F_GETFL) } & libc::O_DIRECT != 0;
    if let Some(delay) = delay.filter(|_| is_direct()) {
        std::thread::sleep(delay);
    }
}
