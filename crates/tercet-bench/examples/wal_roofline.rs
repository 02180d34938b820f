//! Measures the CPU time and latency of one durable direct write, with `pwrite` and with io_uring,
//! from small and from huge pages. That is the lower bound for a group commit.
//!
//! `cargo run --release -p tercet-bench --example wal_roofline` writes to `$TMPDIR`.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, types};
use memmap2::{Advice, MmapMut};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::time::{ClockId, clock_gettime};

const FILE_BYTES: usize = 8 << 20;
const CASE_DURATION: Duration = Duration::from_millis(400);

fn main() -> io::Result<()> {
    let file = tempfile::tempfile()?;
    fcntl_setfl(&file, OFlags::DIRECT)?;
    let buffers =
        [("small", create_buffer(Advice::NoHugePage)?), ("huge", create_buffer(Advice::HugePage)?)];
    write_with_pwrite(&file, &buffers[0].1, 0)?;
    let mut ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4)?;
    for length in [4 << 10, 32 << 10, 256 << 10, 1 << 20] {
        for (page_size, buffer) in &buffers {
            let (label, data) = (format!("{length} B, {page_size} pages"), &buffer[..length]);
            let summary = measure_writes(length, |offset| write_with_pwrite(&file, data, offset))?;
            println!("{label}, pwrite: {summary}");
            let summary =
                measure_writes(length, |offset| write_with_ring(&mut ring, &file, data, offset))?;
            println!("{label}, io_uring: {summary}");
        }
    }
    Ok(())
}

fn create_buffer(advice: Advice) -> io::Result<MmapMut> {
    let mut buffer = MmapMut::map_anon(FILE_BYTES)?;
    buffer.advise(advice)?;
    rand::fill(&mut buffer[..]);
    Ok(buffer)
}

/// The CPU time is the process's. With io_uring, a kernel thread that is not counted does the sync.
fn measure_writes(
    length: usize,
    mut write_at: impl FnMut(u64) -> io::Result<usize>,
) -> io::Result<String> {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start_cpu_time, start_time) = (read_cpu_time(), Instant::now());
    let mut latencies = Vec::new();
    while start_time.elapsed() < CASE_DURATION {
        let write_time = Instant::now();
        assert_eq!(write_at((latencies.len() * length % FILE_BYTES) as u64)?, length);
        latencies.push(write_time.elapsed());
    }
    let cpu_time = (read_cpu_time() - start_cpu_time) / latencies.len() as u32;
    latencies.sort_unstable();
    Ok(format!("CPU {cpu_time:.1?}, median latency {:.1?}", latencies[latencies.len() / 2]))
}

fn write_with_pwrite(file: &File, data: &[u8], offset: u64) -> io::Result<usize> {
    Ok(pwritev2(file, &[IoSlice::new(data)], offset, ReadWriteFlags::DSYNC)?)
}

fn write_with_ring(ring: &mut IoUring, file: &File, data: &[u8], offset: u64) -> io::Result<usize> {
    let entry = opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32)
        .offset(offset)
        .rw_flags(ReadWriteFlags::DSYNC.bits() as _)
        .build();
    // SAFETY: the kernel only reads `data`, which stays mapped until the process exits.
    unsafe { ring.submission().push(&entry) }.expect("the submission queue is empty");
    ring.submit_and_wait(1)?;
    let result = ring.completion().next().expect("the write has completed").result();
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))
}
