//! The fetches of whole keys that one thread has in progress. They have no task and no lock.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

use hashbrown::HashTable;
use smallvec::SmallVec;
use tercet_data::FetchTicket;
use tercet_log::{Slot, Time};
use tercet_residency::{FetchError, Fetched};
use tokio::sync::Notify;

pub(super) type FetchResult = Result<Fetched, FetchError>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Started,
    Large { estimated_bytes: u64 },
    Finished(Result<(), FetchError>),
}

/// Shared by the thread's commands that need the key.
pub(crate) struct KeyFetch {
    pub slot: Slot,
    pub(super) ticket: FetchTicket,
    /// A load of the whole key, or another thread, was using the ticket already.
    pub(super) is_ticket_shared: bool,
    /// A command needs more than the metadata, so a large key is loaded. Otherwise
    /// [`Progress::Large`] is final.
    pub(super) needs_value: Cell<bool>,
    pub(super) start_time: Time,
    state: RefCell<(Progress, SmallVec<[Waker; 1]>)>,
}

impl KeyFetch {
    /// The result of the first read. After `Ok` the key is resident, unless it is large, has been
    /// evicted again, or its slot was lost.
    pub fn poll_response(&self, waker: &Waker) -> Poll<Result<(), FetchError>> {
        self.poll_progress(Progress::Started, waker).map(|progress| match progress {
            Progress::Finished(result) => result,
            _ => Ok(()),
        })
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.state.borrow().0, Progress::Finished(Err(_)))
    }

    pub fn is_large(&self) -> bool {
        matches!(self.state.borrow().0, Progress::Large { .. })
    }

    /// Returns the progress once it differs from `previous`.
    pub(super) async fn wait_for_progress(&self, previous: Progress) -> Progress {
        poll_fn(|context| self.poll_progress(previous, context.waker())).await
    }

    fn poll_progress(&self, previous: Progress, waker: &Waker) -> Poll<Progress> {
        let (progress, wakers) = &mut *self.state.borrow_mut();
        if *progress != previous {
            return Poll::Ready(*progress);
        }
        if !wakers.last().is_some_and(|last| last.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        Poll::Pending
    }

    pub(super) fn set_progress(&self, progress: Progress) {
        self.state.replace((progress, SmallVec::new())).1.into_iter().for_each(Waker::wake);
    }
}

#[derive(Default)]
pub(super) struct KeyFetches {
    /// By key hash.
    pending: RefCell<HashTable<(u64, Rc<KeyFetch>)>>,
    /// Queued, because a fetch can be refused while its caller holds the slot's lock.
    responses: RefCell<Vec<(Rc<KeyFetch>, FetchResult)>>,
    has_responses: Notify,
}

impl KeyFetches {
    pub fn find(&self, ticket: &FetchTicket) -> Option<Rc<KeyFetch>> {
        let pending = self.pending.borrow();
        let entry = pending.find(ticket.key_hash(), |(_, fetch)| fetch.ticket == *ticket);
        entry.map(|(_, fetch)| fetch.clone())
    }

    pub fn insert(
        &self,
        slot: Slot,
        ticket: FetchTicket,
        is_ticket_shared: bool,
        start_time: Time,
    ) -> Rc<KeyFetch> {
        let (key_hash, state) = (ticket.key_hash(), (Progress::Started, SmallVec::new()).into());
        let needs_value = Cell::new(false);
        let fetch =
            Rc::new(KeyFetch { slot, ticket, is_ticket_shared, needs_value, start_time, state });
        let entry = (key_hash, fetch.clone());
        self.pending.borrow_mut().insert_unique(key_hash, entry, |entry| entry.0);
        fetch
    }

    pub fn finish_fetch(&self, fetch: &Rc<KeyFetch>, progress: Progress) {
        let mut pending = self.pending.borrow_mut();
        let entry =
            pending.find_entry(fetch.ticket.key_hash(), |entry| Rc::ptr_eq(&entry.1, fetch));
        entry.ok().expect("a fetch finishes once").remove();
        fetch.set_progress(progress);
    }

    pub fn push_response(&self, fetch: Rc<KeyFetch>, response: FetchResult) {
        let mut responses = self.responses.borrow_mut();
        if responses.is_empty() {
            self.has_responses.notify_one();
        }
        responses.push((fetch, response));
    }

    /// Waits for responses, and swaps them with the empty `responses`.
    pub async fn take_responses(&self, responses: &mut Vec<(Rc<KeyFetch>, FetchResult)>) {
        self.has_responses.notified().await;
        std::mem::swap(&mut *self.responses.borrow_mut(), responses);
    }
}
