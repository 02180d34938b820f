//! Slots partitioned by thread: a run of simple data commands is split by the event loop that owns
//! each slot, and the connection merges the replies. Other commands still take the slot's lock.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_commands::{CommandFlags, CommandResult, Handler, Outcome, resolve_command};
use tercet_log::Slot;
use tercet_prefetch::prefetch_value;
use tercet_resp::{Protocol, ReplyWriter, RequestParser};

use super::SessionState;
use super::dispatch::Batch;
use super::replies::ReplyQueue;
use crate::execution::{CommitDependency, Execution, make_unserved_error};
use crate::replication::ClockReading;
use crate::settings::Settings;
use crate::slots::Access;
use crate::worker::Worker;

const MAX_JOB_LENGTH: usize = 32;

struct Mailbox {
    jobs: CachePadded<Mutex<Vec<Arc<Job>>>>,
    reactor: Waker,
}

static MAILBOXES: OnceLock<Vec<Mailbox>> = OnceLock::new();

pub(crate) fn create_mailboxes(reactors: impl Iterator<Item = Waker>) {
    MAILBOXES.get_or_init(|| {
        reactors.map(|reactor| Mailbox { jobs: Default::default(), reactor }).collect()
    });
}

/// One thread's commands of a job.
#[derive(Default)]
struct Part {
    input: Vec<u8>,
    output: Vec<u8>,
    replies: SmallVec<[(Range<u32>, Option<CommitDependency>); 4]>,
}

pub(super) struct Job {
    parts: Box<[CachePadded<Mutex<Part>>]>,
    /// The thread of each command.
    owners: SmallVec<[u8; MAX_JOB_LENGTH]>,
    remaining_count: AtomicUsize,
    arrival: ClockReading,
    protocol: Protocol,
    may_read_committed: bool,
    waker: Waker,
}

impl Job {
    /// Forwards the first commands of `input`, and returns their length.
    pub fn forward(
        batch: &Batch,
        state: &mut SessionState,
        has_pending_commits: bool,
        input: &[u8],
    ) -> Option<(Arc<Self>, usize)> {
        let mailboxes =
            MAILBOXES.get().filter(|_| state.transaction.is_none() && state.tracking.is_none())?;
        let mut parts: Box<[CachePadded<Mutex<Part>>]> =
            mailboxes.iter().map(|_| Default::default()).collect();
        let (mut parser, mut length, mut owners) = (RequestParser::default(), 0, SmallVec::new());
        let (mut may_read_committed, mut used_owners) =
            (!has_pending_commits, SmallVec::<[usize; 8]>::new());
        state.refresh_metadata();
        while owners.len() < MAX_JOB_LENGTH
            && let Ok(Some(request)) = parser.parse(&input[length..])
            && !request.arguments.is_empty()
            && let Ok(spec) = resolve_command(&request.arguments)
            && matches!(spec.handler, Handler::Data(_))
            && !spec.flags.contains(CommandFlags::BLOCKING)
            && batch.can_execute_inline(state, true)
            && let Ok(Some(slot)) = batch.validate_command(state, spec, &request.arguments)
        {
            let owner = usize::from(slot) % mailboxes.len();
            let part = parts[owner].get_mut();
            if part.input.is_empty() {
                (part.input, part.output) =
                    (state.worker.take_buffer(), state.worker.take_buffer());
                used_owners.push(owner);
            }
            part.input.extend_from_slice(&input[length..][..request.length]);
            may_read_committed &= spec.is_pure_read();
            owners.push(owner as u8);
            length += request.length;
        }
        if owners.is_empty() {
            return None;
        }
        let job = Arc::new(Self {
            parts,
            owners,
            remaining_count: used_owners.len().into(),
            arrival: batch.arrival,
            protocol: state.protocol,
            may_read_committed,
            waker: state.client.waker.clone(),
        });
        for Mailbox { jobs, reactor } in used_owners.iter().map(|&owner| &mailboxes[owner]) {
            let mut jobs = jobs.lock();
            jobs.push(job.clone());
            if jobs.len() == 1 {
                drop(jobs);
                reactor.wake_by_ref();
            }
        }
        Some((job, length))
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_count.load(Acquire) == 0
    }

    pub fn merge_replies(&self, state: &mut SessionState, queue: &mut ReplyQueue) {
        prefetch_value(&*self.parts);
        let mut parts: SmallVec<[_; 8]> = self.parts.iter().map(|part| part.lock()).collect();
        for part in &mut parts {
            prefetch_value(&*part.output);
            part.replies.reverse();
        }
        for &owner in &self.owners {
            let part = &mut parts[usize::from(owner)];
            let (range, dependency) = part.replies.pop().expect("each command has a reply");
            let offset = queue.get_offset();
            queue
                .get_writer(self.protocol)
                .write_raw(&part.output[range.start as usize..range.end as usize]);
            queue.finish_reply(offset, dependency, state.finish_command());
        }
        for part in &mut parts {
            state.worker.recycle_buffer(std::mem::take(&mut part.output));
            state.worker.recycle_buffer(std::mem::take(&mut part.input));
        }
    }
}

/// Executes the parts in a thread's mailbox. Returns whether there were any.
pub(crate) fn execute_jobs(worker: &'static Worker, thread_index: usize) -> bool {
    let Some(mailboxes) = MAILBOXES.get() else { return false };
    let jobs = std::mem::replace(&mut *mailboxes[thread_index].jobs.lock(), Vec::with_capacity(32));
    let metadata = worker.node.metadata.get_current();
    for group in jobs.chunks(mailboxes.len()) {
        group.iter().for_each(|job| prefetch_value(&**job));
        group.iter().for_each(|job| prefetch_value(&job.parts[thread_index]));
        let parts: SmallVec<[_; 8]> =
            group.iter().map(|job| job.parts[thread_index].lock()).collect();
        parts.iter().for_each(|part| prefetch_value(&*part.input));
        let mut prefetcher = worker.prefetcher.borrow_mut();
        parts.iter().for_each(|part| _ = prefetcher.scan_requests(&worker.node.slots, &part.input));
        prefetcher.finish_lookups(&worker.node.slots);
        for (job, mut part) in group.iter().zip(parts) {
            let Part { input, output, replies } = &mut *part;
            let (mut parser, mut length) = (RequestParser::default(), 0);
            while let Ok(Some(request)) = parser.parse(&input[length..]) {
                length += request.length;
                let (start, reply) = (output.len(), &mut ReplyWriter::new(output, job.protocol));
                let result =
                    execute_command(worker, &metadata.settings, job, &request.arguments, reply);
                let dependency = result.unwrap_or_else(|error| {
                    reply.buffer.truncate(start);
                    error.write_to(reply);
                    None
                });
                replies.push((start as u32..output.len() as u32, dependency));
            }
            drop(part);
            if job.remaining_count.fetch_sub(1, AcqRel) == 1 {
                job.waker.wake_by_ref();
            }
        }
    }
    !jobs.is_empty()
}

/// Refuses a command that would have to wait. A complete design would return it to the connection.
fn execute_command(
    worker: &'static Worker,
    settings: &Settings,
    job: &Job,
    arguments: &[&[u8]],
    reply: &mut ReplyWriter,
) -> CommandResult<Option<CommitDependency>> {
    let spec = resolve_command(arguments)?;
    let slot: Slot = spec.get_slot(arguments)?.expect("a forwarded command has a slot");
    let locked = (worker.node.slots)
        .try_admit(slot, Access::from_command(spec), job.arrival, Waker::noop())
        .map_err(|_| make_unserved_error(slot))?;
    let mut execution = Execution::new(worker, None, settings, job.arrival);
    execution.uses_committed_view = job.may_read_committed;
    execution.attach_slot(locked, job.arrival);
    let outcome = execution.execute_command(spec, arguments, reply);
    let dependency = execution.finish();
    if outcome == Outcome::NotResident { Err(make_unserved_error(slot)) } else { dependency }
}
