//! The open `FollowLog` requests of a storage process.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rand::RngExt;
use tercet_engine::Pacer;
use tercet_log::message::{ReadItem, ReadResponse};
use tercet_log::{Lsn, Slot};
use tercet_simdisk::SimulatedFileSystem;
use tercet_storage::node::{LogStream, StorageNode};

use super::process::send_items_separately;
use crate::context::Context;
use crate::network::{Packet, Socket};

#[derive(Default)]
pub struct LogStreams(BTreeMap<Socket, LogStream<SimulatedFileSystem>>);

fn send_response(context: &mut Context, socket: Socket, response: ReadResponse) -> ControlFlow<()> {
    let batches = response.items.iter().filter(|item| matches!(item, ReadItem::Records(_)));
    context.statistics.followed_batches += batches.count() as u64;
    send_items_separately(context, socket, response);
    ControlFlow::Continue(())
}

impl LogStreams {
    pub fn open_stream(
        &mut self,
        context: &mut Context,
        node: &StorageNode<SimulatedFileSystem>,
        socket: Socket,
        starts: &[(Slot, Lsn)],
    ) {
        let send = &mut |response| send_response(context, socket, response);
        let mut stream = node.open_log_stream(0, starts, || {}, send);
        if stream.send_commits(node, &Pacer::default(), send).is_continue() {
            self.0.insert(socket, stream);
        }
    }

    pub fn close_stream(&mut self, socket: Socket) {
        self.0.remove(&socket);
    }

    /// Each stream skips some calls, as the server's threads do between two responses.
    pub fn send_commits(&mut self, context: &mut Context, node: &StorageNode<SimulatedFileSystem>) {
        self.0.retain(|&socket, stream| {
            context.random.random_ratio(2, 3)
                || stream
                    .send_commits(node, &Pacer::default(), &mut |next| {
                        send_response(context, socket, next)
                    })
                    .is_continue()
        });
    }

    pub fn report_progress(&self, context: &mut Context) {
        for &socket in self.0.keys() {
            context.send(socket, Packet::ReadResponse(ReadResponse::new(0, Vec::new(), false)));
        }
    }
}
