//! `FollowLog`.

use std::ops::ControlFlow;

use tercet_engine::Pacer;
use tercet_engine::fs::FileSystem;
use tercet_log::message::ReadResponse;
use tercet_log::{Lsn, Slot};

use super::StorageNode;
use super::response_writer::ResponseWriter;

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
        let mut writer = ResponseWriter::new(request_id, send);
        let starts = self.admit_log_reads(self.id, starts, &mut writer);
        let mut follower = self.engine.follow_log(&starts, wake);
        // With no bytes, the pacer only reports progress and detects a closed connection.
        while !writer.is_cancelled && pacer.pace_work(0).is_ok() {
            follower.read_commits(pacer, &mut |item| writer.add_item(item));
            if follower.is_finished() {
                return writer.send_response(true);
            }
            if writer.has_items() {
                writer.send_response(false);
            }
            wait();
        }
    }
}
