//! The state of one fetch, which every command that needs its key shares.

use std::future::poll_fn;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tercet_data::FetchTicket;
use tercet_residency::FetchError;

#[derive(Clone, Default)]
pub(super) enum Progress {
    #[default]
    Started,
    Large {
        ticket: FetchTicket,
        estimated_bytes: u64,
    },
    Finished(Result<(), FetchError>),
}

/// A `watch` channel would do, but has eight wait queues to allocate and to notify for each fetch.
#[derive(Default)]
pub(super) struct SharedProgress(Mutex<(Progress, SmallVec<[Waker; 1]>)>);

impl SharedProgress {
    pub fn publish(&self, progress: Progress) {
        let (_, wakers) = std::mem::replace(&mut *self.0.lock(), (progress, SmallVec::new()));
        wakers.into_iter().for_each(Waker::wake);
    }

    pub async fn wait_until(&self, condition: fn(&Progress) -> bool) -> Progress {
        poll_fn(|context| {
            let (progress, wakers) = &mut *self.0.lock();
            if condition(progress) {
                return Poll::Ready(progress.clone());
            }
            if !wakers.iter().any(|waker| waker.will_wake(context.waker())) {
                wakers.push(context.waker().clone());
            }
            Poll::Pending
        })
        .await
    }
}
