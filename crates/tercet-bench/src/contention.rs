//! Takes CPU time from every core in short bursts, as a hypervisor's other guests do.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::setpriority_process;
use rustix::thread::{CpuSet, gettid, sched_setaffinity};

use crate::affinity::list_allowed_cores;

pub(crate) const CONTENTION_THREAD_NAME: &str = "contention";
/// A burst's length is uniform up to this.
const MAX_BURST_DURATION: Duration = Duration::from_millis(2);
const HIGHEST_PRIORITY: i32 = -20;

/// Stops its threads when dropped.
#[derive(Default)]
pub(crate) struct CpuContention {
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl CpuContention {
    pub fn start(percent: u8) -> anyhow::Result<Self> {
        let max_pause = MAX_BURST_DURATION * u32::from(100 - percent) / u32::from(percent);
        let mut contention = Self::default();
        for core in list_allowed_cores()? {
            let is_stopping = contention.is_stopping.clone();
            let (id_sender, id_receiver) = std::sync::mpsc::channel();
            let builder = std::thread::Builder::new().name(CONTENTION_THREAD_NAME.to_owned());
            contention.threads.push(builder.spawn(move || {
                _ = id_sender.send(gettid());
                while !is_stopping.load(Relaxed) {
                    std::thread::sleep(max_pause.mul_f64(rand::random()));
                    let end_time = Instant::now() + MAX_BURST_DURATION.mul_f64(rand::random());
                    while Instant::now() < end_time {}
                }
            })?);
            let (thread_id, mut cores) = (Some(id_receiver.recv()?), CpuSet::new());
            cores.set(core);
            sched_setaffinity(thread_id, &cores)?;
            setpriority_process(thread_id, HIGHEST_PRIORITY)
                .context("cannot raise a thread's priority, which requires root")?;
        }
        Ok(contention)
    }
}

impl Drop for CpuContention {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
