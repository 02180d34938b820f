//! Moves a session to another event loop.

use std::mem::ManuallyDrop;
use std::ops::Deref;

use super::Session;
use crate::worker::Worker;

/// A session on its way to another thread.
pub(crate) struct DetachedSession(ManuallyDrop<Session>);

/// Stands for a worker in the `Send` check.
pub(crate) enum AbsentWorker {}

impl Deref for AbsentWorker {
    type Target = Worker;

    fn deref(&self) -> &Worker {
        match *self {}
    }
}

// SAFETY: the type parameters stand for the fields that are bound to a thread. `Session::detach`
// checks that the operation and the fetch are absent, and `attach` replaces each `worker` before
// any use. The session is never dropped in between.
unsafe impl Send for DetachedSession where Session<AbsentWorker, (), ()>: Send {}

impl Session {
    /// Replies may be waiting for their commits, because any thread can poll those.
    #[inline]
    pub fn can_detach(&self) -> bool {
        self.operation.is_none() && self.awaited_fetch.is_none()
    }

    pub fn detach(self) -> DetachedSession {
        assert!(self.can_detach(), "the session has an operation or a fetch");
        DetachedSession(ManuallyDrop::new(self))
    }
}

impl DetachedSession {
    /// `worker` is the calling thread's.
    pub fn attach(self, worker: &'static Worker) -> Session {
        let mut session = ManuallyDrop::into_inner(self.0);
        let state = session.state.as_mut().expect("no operation is running");
        (session.worker, session.replies.worker, state.worker) = (worker, worker, worker);
        session
    }
}
