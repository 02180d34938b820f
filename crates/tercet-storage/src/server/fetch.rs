//! Answers fetches of bounded size on the thread that serves their connections.
//!
//! One task starts each fetch, submits its reads and finishes it when they complete. It never waits
//! for a reader, so a paused compute node cannot delay the others.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use slab::Slab;
use tercet_engine::Fetch;
use tercet_engine::fs::{LocalFileSystem, ReadQueue};
use tercet_log::Time;
use tercet_log::message::{
    ReadClass, ReadError, ReadItem, ReadOperation, ReadRequest, ReadResponse,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{OwnedPermit, Sender, UnboundedReceiver};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::{Server, read_clock};
use crate::node::finish_fetch;
use crate::scheduler::{FetchQueue, Flow, Foreground, MAX_READS_IN_FLIGHT};

/// The most fetches that start before their reads are submitted.
const MAX_BATCH_LENGTH: usize = 32;
/// The most threads for fetches that are too large for this task.
const MAX_BLOCKING_COUNT: usize = 8;

/// With many reads in flight, the task waits for one in this many. They then share the system calls
/// and wake-ups on both nodes, while the others keep the disk busy.
const COALESCING_DIVISOR: usize = 4;
const MAX_COALESCING_WAIT: Duration = Duration::from_micros(500);
/// While reads complete within this time, the task polls for them. Sleeping and waking the thread
/// would take almost as long as such a read (`journal/storage-cold-reads.md`).
const MAX_POLLED_LATENCY: Duration = Duration::from_micros(300);

pub(super) struct FetchJob {
    pub request: ReadRequest,
    /// Room in the connection's response queue, which bounds the number of jobs.
    pub permit: OwnedPermit<ReadResponse>,
    /// Shows whether the connection has closed.
    pub responses: Sender<ReadResponse>,
}

struct PendingFetch {
    /// `None` once it is refused or abandoned. The fetch still waits for its other reads.
    job: Option<FetchJob>,
    fetch: Fetch<LocalFileSystem>,
}

#[derive(Clone, Copy)]
struct ReadId {
    fetch_index: usize,
    read_id: usize,
}

struct FetchTask {
    server: Arc<Server>,
    fetches: Slab<PendingFetch>,
    queue: FetchQueue<ReadId>,
    blocking_permits: Arc<Semaphore>,
    scratch: Vec<u8>,
    /// The latency of the last completed read.
    last_latency: Duration,
    last_submission_time: Time,
}

/// Each tag has the time of the read's submission.
type Reads = ReadQueue<(ReadId, Time)>;

pub(super) fn spawn_task(
    server: &Arc<Server>,
    mut jobs: UnboundedReceiver<FetchJob>,
) -> io::Result<()> {
    let _context = server.urgent_read_runtime.enter();
    let reads = Reads::new(MAX_READS_IN_FLIGHT)?;
    #[allow(unsafe_code)]
    // SAFETY: the queue owns one descriptor until it is dropped, and is never replaced.
    let mut reads = unsafe { AsyncFd::register_with_interest(reads, Interest::READABLE) }?;
    let mut task = FetchTask {
        server: server.clone(),
        fetches: Slab::new(),
        queue: FetchQueue::default(),
        blocking_permits: Arc::new(Semaphore::new(MAX_BLOCKING_COUNT)),
        scratch: Vec::new(),
        last_latency: Duration::MAX,
        last_submission_time: Time(0),
    };
    tokio::spawn(async move {
        let mut batch = Vec::new();
        loop {
            let retry_delay = task.queue.get_retry_delay();
            let is_polling = task.expects_completion_soon(reads.get_ref());
            tokio::select! {
                biased;
                Ok(mut readiness) = reads.readable_mut() => {
                    readiness.clear_ready();
                    task.handle_completions(readiness.get_inner_mut());
                }
                _ = jobs.recv_many(&mut batch, MAX_BATCH_LENGTH) => task.start_fetches(&mut batch),
                _ = async { sleep(retry_delay.unwrap_or_default()).await }, if retry_delay.is_some() => {}
                // The runtime checks its descriptors without sleeping before it resumes this task.
                _ = yield_now(), if is_polling => continue,
            }
            task.submit_reads(reads.get_mut());
        }
    });
    Ok(())
}

impl FetchTask {
    fn expects_completion_soon(&self, reads: &Reads) -> bool {
        reads.get_incomplete_count() > 0
            && self.last_latency < MAX_POLLED_LATENCY
            && read_clock() < self.last_submission_time + MAX_POLLED_LATENCY
    }

    fn start_fetches(&mut self, jobs: &mut Vec<FetchJob>) {
        let results = self.server.node.start_fetches(jobs.iter().map(|job| &job.request));
        for (job, result) in jobs.drain(..).zip(results) {
            match result {
                Ok(Some(fetch)) => {
                    let index = self.fetches.insert(PendingFetch { job: Some(job), fetch });
                    self.advance_fetch(index);
                }
                Ok(None) => self.spawn_blocking_fetch(job),
                // Admission reads nothing, so it fails in this way only for a disputed slot.
                Err(ReadError::Unreadable) => send_error(job, ReadError::Disputed),
                Err(error) => send_error(job, error),
            }
        }
    }

    fn advance_fetch(&mut self, fetch_index: usize) {
        let PendingFetch { job, fetch } = &mut self.fetches[fetch_index];
        let class = job.as_ref().map_or(ReadClass::Demand, |job| job.request.class);
        let poll_read = || {
            let read_id = fetch.poll_read()?;
            let (_, range) = fetch.get_read(read_id);
            Some((ReadId { fetch_index, read_id }, (range.end - range.start) as usize))
        };
        self.queue.push_reads(class, std::iter::from_fn(poll_read));
        if fetch.is_finished()
            && let PendingFetch { job: Some(job), fetch } = self.fetches.remove(fetch_index)
        {
            match finish_fetch(fetch, job.request.request_id) {
                Some(response) => _ = job.permit.send(response),
                None => self.spawn_blocking_fetch(job),
            }
        }
    }

    fn handle_read(&mut self, id: ReadId, bytes: Option<&[u8]>) {
        self.fetches[id.fetch_index].fetch.handle_read(id.read_id, bytes, &mut self.scratch);
        self.advance_fetch(id.fetch_index);
    }

    fn handle_completions(&mut self, reads: &mut Reads) {
        let (min_count, mut time) = (reads.get_incomplete_count() / COALESCING_DIVISOR, None);
        reads.visit_completions(min_count, MAX_COALESCING_WAIT, |(id, start_time), bytes| {
            let now = *time.get_or_insert_with(read_clock);
            let latency = now.duration_since(start_time);
            self.last_latency = latency;
            self.queue.handle_completion(latency);
            let mut scheduler = self.server.disk.lock_scheduler();
            scheduler.record_latency(Foreground::Fetch, latency, now);
            scheduler.record_read(bytes.map_or(0, <[u8]>::len), latency, now);
            drop(scheduler);
            self.handle_read(id, bytes);
        });
    }

    fn submit_reads(&mut self, reads: &mut Reads) {
        let now = read_clock();
        let poll_read =
            |task: &mut Self| task.queue.poll_read(&mut task.server.disk.lock_scheduler(), now);
        while let Some(id) = poll_read(self) {
            let PendingFetch { job, fetch } = &mut self.fetches[id.fetch_index];
            job.take_if(|job| job.responses.is_closed());
            if job.is_some() {
                let (file, range) = fetch.get_read(id.read_id);
                reads.push_read(file, range, (id, now));
                self.last_submission_time = now;
                self.server.metrics.fetch_reads.inc();
            } else {
                self.queue.cancel_read();
                self.handle_read(id, None);
            }
        }
        reads.submit_reads();
        while let Some(id) = self.queue.poll_refusal() {
            if let Some(job) = self.fetches[id.fetch_index].job.take() {
                self.server.metrics.refused_fetches.inc();
                self.server.disk.lock_scheduler().record_refusal(now);
                send_error(job, ReadError::Overloaded);
            }
            self.handle_read(id, None);
        }
    }

    fn spawn_blocking_fetch(&self, job: FetchJob) {
        let (server, permits) = (self.server.clone(), self.blocking_permits.clone());
        tokio::spawn(async move {
            let _permit = permits.acquire().await;
            if job.responses.is_closed() {
                return;
            }
            _ = tokio::task::spawn_blocking(move || {
                let mut whole = ReadResponse::new(job.request.request_id, Vec::new(), true);
                server.node.serve_paced_read(
                    &job.request,
                    server.disk.create_read_pacer(Flow::Keys(ReadClass::Demand)),
                    None,
                    &mut |response| {
                        whole.items.extend(response.items);
                        whole.is_confirmed = response.is_confirmed;
                        ControlFlow::Continue(())
                    },
                );
                job.permit.send(whole);
            })
            .await;
        });
    }
}

fn send_error(job: FetchJob, error: ReadError) {
    if let ReadOperation::Fetch { target, .. } = job.request.operation {
        let items = vec![ReadItem::Failed { slot: target.slot, error }];
        job.permit.send(ReadResponse::new(job.request.request_id, items, true));
    }
}
