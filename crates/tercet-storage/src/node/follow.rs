//! `FollowLog` and `ReadRecentLog`.

use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{LogFollower, Pacer};
use tercet_log::message::{ReadError, ReadItem, ReadResponse, ReadTarget};
use tercet_log::{Lsn, RecordBatch, Slot};

use super::StorageNode;
use super::response_writer::ResponseWriter;

/// For one slot of a `ReadRecentLog`. Other slots' reads wait while a follower applies the records.
const MAX_RECENT_BYTES: usize = 1 << 20;
const MAX_RECENT_RESPONSE_BYTES: usize = 4 << 20;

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
        while stream.send_commits(self, pacer, send).is_continue() {
            wait();
        }
    }

    /// Answers `ReadRecentLog` without I/O.
    pub fn read_recent_log(
        &self,
        request_id: u64,
        starts: &[(ReadTarget, Lsn)],
        includes_uncommitted: bool,
    ) -> ReadResponse {
        let mut replica = self.lock_replica();
        let admitted = starts.iter().filter(|(target, _)| replica.admit_read(target).is_ok());
        let admitted = Vec::from_iter(admitted);
        drop(replica);
        let mut records = Vec::new();
        for &(ReadTarget { slot, min_lsn, .. }, first_lsn) in admitted {
            let max_bytes = MAX_RECENT_BYTES.min(MAX_RECENT_RESPONSE_BYTES - records.len());
            // A large uncommitted record must not hold back those that a read waits for.
            _ = includes_uncommitted.then_some(Lsn::MAX).into_iter().chain([min_lsn]).any(
                |last_lsn| {
                    self.engine.copy_recent_records(
                        slot,
                        (first_lsn, last_lsn),
                        max_bytes,
                        &mut records,
                    )
                },
            );
        }
        ReadResponse::new(request_id, vec![ReadItem::Records(RecordBatch(records.into()))], true)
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
    /// or a callback has cancelled. A slot with a gap fails, so that its follower turns to another
    /// replica instead of taking the end of this log for the slot's.
    pub fn send_commits(
        &mut self,
        node: &StorageNode<F>,
        pacer: &Pacer,
        send: &mut dyn FnMut(ReadResponse) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut writer = ResponseWriter::new(self.request_id, send);
        let lagging_slots = node.lock_replica().list_lagging_slots();
        for (slot, commit_lsn) in lagging_slots {
            if self.follower.remove_slot(slot) {
                writer.add_failure(slot, ReadError::Behind { commit_lsn });
            }
        }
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
