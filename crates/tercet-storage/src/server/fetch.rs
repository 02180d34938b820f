//! The threads that answer fetches of bounded size.
//!
//! They start with the node, because a takeover's first burst would otherwise wait for their
//! creation. They never wait for a reader, so a paused compute node cannot occupy them.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;

use tercet_log::message::ReadRequest;
use tokio::sync::mpsc::OwnedPermit;

use super::Server;
use super::read::Responses;

/// Also the queue depth that fetches add to the disk, ahead of a WAL write.
const THREAD_COUNT: usize = 8;
/// A job reads its keys one after another, so a longer one would add latency.
pub(super) const MAX_REQUESTS_PER_JOB: usize = 4;

pub(super) struct FetchJob {
    /// Requests that arrived together. They are answered in one packet.
    pub requests: Vec<ReadRequest>,
    /// Room in the connection's response queue, which bounds the number of jobs.
    pub permit: OwnedPermit<Responses>,
}

pub(super) fn spawn_threads(
    server: &Arc<Server>,
    jobs: crossbeam_channel::Receiver<FetchJob>,
) -> io::Result<()> {
    for (server, jobs) in std::iter::repeat_n((server.clone(), jobs), THREAD_COUNT) {
        std::thread::Builder::new().name("fetch-worker".to_owned()).spawn(move || {
            for FetchJob { requests, permit } in jobs {
                let mut responses = Responses::new();
                for request in &requests {
                    server.node.serve_read(request, &mut |response| {
                        responses.push(response);
                        ControlFlow::Continue(())
                    });
                }
                permit.send(responses);
            }
        })?;
    }
    Ok(())
}
