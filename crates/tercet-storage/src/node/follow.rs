//! `FollowLog`.

use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{LogFollower, Pacer};
use tercet_log::message::ReadResponse;
use tercet_log::{Lsn, Slot};

use super::StorageNode;
use super::response_writer::ResponseWriter;

/// The answer to one request. Dropping it ends the subscription.
pub struct LogStream<F: FileSystem> {
    request_id: u64,
    follower: LogFollower<F>,
}

impl<F: FileSystem> StorageNode<F> {
    /// Sends the slots' records as they commit, until all have failed or a callback cancels. It calls
    /// `wait` after each response, which should return some time after the next call of `wake`.
    pub fn follow_logs(
        &self,
        request_id: u64,
        starts: &[(Slot, Lsn)],
        pacer: &Pacer,
        (wait, wake): (&dyn Fn(), impl Fn() + Send + Sync + 'static),
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) {
        let mut stream = self.open_log_stream(request_id, starts, wake, send);
        while stream.send_commits(pacer, send).is_continue() {
            wait();
        }
    }

    /// Sends a failure for each slot that cannot be read. The log writer calls `wake` when
    /// [`LogStream::send_commits`] may have work.
    pub fn open_log_stream(
        &self,
        request_id: u64,
        starts: &[(Slot, Lsn)],
        wake: impl Fn() + Send + Sync + 'static,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) -> LogStream<F> {
        let mut writer = ResponseWriter::new(request_id, send);
        let starts = self.admit_log_reads(self.id, starts, &mut writer);
        if writer.has_items() {
            writer.send_response(false);
        }
        LogStream { request_id, follower: self.engine.follow_log(&starts, wake) }
    }
}

impl<F: FileSystem> LogStream<F> {
    /// Sends the records that have committed since the last call. Breaks once all slots have failed,
    /// or a callback has cancelled.
    pub fn send_commits(
        &mut self,
        pacer: &Pacer,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut writer = ResponseWriter::new(self.request_id, send);
        self.follower.read_commits(pacer, &mut |item| writer.add_item(item));
        let is_last = self.follower.is_finished();
        if is_last || writer.has_items() {
            writer.send_response(is_last);
        }
        // With no bytes, the pacer only reports progress and detects a closed connection.
        match is_last || writer.is_cancelled || pacer.pace_work(0).is_err() {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}
