//! Measures the CPU time and latency of one durable direct write, with `pwrite` and with io_uring,
//! from small and from huge pages. That is the lower bound for a group commit. Then measures the
//! disk's write bandwidth.
//!
//! `cargo run --release -p tercet-bench --example wal_roofline` writes to `$TMPDIR`.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, types};
use memmap2::{Advice, MmapMut};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::time::{ClockId, clock_gettime};

const FILE_BYTES: usize = 8 << 20;
const CASE_DURATION: Duration = Duration::from_millis(400);
const BANDWIDTH_DURATION: Duration = Duration::from_secs(5);
const WRITER_COUNT: usize = 3;
const WRITES_PER_FILE: usize = 64;

fn main() -> io::Result<()> {
    let file = create_direct_file()?;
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
    let bandwidth = measure_bandwidth(&buffers[1].1[..1 << 20])?;
    println!("{WRITER_COUNT} writers of new files: {:.0} MB/s", bandwidth / 1e6);
    Ok(())
}

/// Returns the bytes per second of threads that write, sync and remove files, as flushes do.
fn measure_bandwidth(data: &[u8]) -> io::Result<f64> {
    let start_time = Instant::now();
    let write_files = || {
        let mut byte_count = 0;
        while start_time.elapsed() < BANDWIDTH_DURATION {
            let mut file = create_direct_file()?;
            (0..WRITES_PER_FILE).try_for_each(|_| file.write_all(data))?;
            file.sync_data()?;
            byte_count += WRITES_PER_FILE * data.len();
        }
        Ok(byte_count)
    };
    let byte_count: io::Result<usize> = std::thread::scope(|scope| {
        let threads = [(); WRITER_COUNT].map(|()| scope.spawn(write_files));
        threads.into_iter().map(|thread| thread.join().expect("a writer panicked")).sum()
    });
    Ok(byte_count? as f64 / start_time.elapsed().as_secs_f64())
}

fn create_direct_file() -> io::Result<File> {
    let file = tempfile::tempfile()?;
    fcntl_setfl(&file, OFlags::DIRECT)?;
    Ok(file)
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
