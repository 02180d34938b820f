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

pub(super) struct FetchJob {
    pub request: ReadRequest,
    /// Room in the connection's response queue, which bounds the number of jobs.
    pub permit: OwnedPermit<Responses>,
}

pub(super) fn spawn_threads(
    server: &Arc<Server>,
    jobs: crossbeam_channel::Receiver<FetchJob>,
) -> io::Result<()> {
    for (server, jobs) in std::iter::repeat_n((server.clone(), jobs), THREAD_COUNT) {
        std::thread::Builder::new().name("fetch-worker".to_owned()).spawn(move || {
            for FetchJob { request, permit } in jobs {
                let mut responses = Responses::new();
                server.node.serve_read(&request, &mut |response| {
                    responses.push(response);
                    ControlFlow::Continue(())
                });
                permit.send(responses);
            }
        })?;
    }
    Ok(())
}
