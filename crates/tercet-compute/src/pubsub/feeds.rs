//! A *feed* carries the shard messages of some slots from their owner to a node that has kept
//! subscribers for them, at most once and in order. That node sends the list of slots whenever it
//! changes, and the owner confirms it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tercet_log::{Epoch, NodeId, Slot};
use tercet_net::{Connection, Network, Service};
use tercet_resp::hash_slot;
use tokio::sync::watch;

use super::Subscriptions;
use super::bus::RECONNECT_DELAY;
use super::queue::Queue;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FeedRequest {
    pub slots: BTreeSet<Slot>,
    /// `slots` covers the subscriptions up to this number. 0 asks for no confirmation.
    pub subscription_number: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShardMessage {
    channel: Bytes,
    payload: Bytes,
    /// If this is not 0, the message only confirms the request with that `subscription_number`.
    confirmed_number: u64,
    /// The slot's epoch on the sender, or 0 from an older release.
    epoch: Epoch,
    /// See [`super::user_check`].
    users_revision: u64,
}

#[derive(Default)]
struct Feed {
    slots: RwLock<BTreeSet<Slot>>,
    queue: Queue<ShardMessage>,
}

/// The feeds that this node sends.
#[derive(Default)]
pub(crate) struct Feeds(RwLock<Vec<Arc<Feed>>>);

impl Feeds {
    /// Returns the number of feeds that dropped the message because they lag.
    pub(super) fn enqueue_message(
        &self,
        (slot, epoch): (Slot, Epoch),
        channel: &[u8],
        payload: &[u8],
        users_revision: u64,
    ) -> usize {
        let feeds = self.0.read();
        if feeds.is_empty() {
            return 0;
        }
        let message_bytes = size_of::<ShardMessage>() + channel.len() + payload.len();
        let selected_feeds = feeds.iter().filter(|feed| feed.slots.read().contains(&slot));
        let copy_message = || ShardMessage {
            channel: Bytes::copy_from_slice(channel),
            payload: Bytes::copy_from_slice(payload),
            confirmed_number: 0,
            epoch,
            users_revision,
        };
        selected_feeds.filter(|feed| !feed.queue.try_push(copy_message(), message_bytes)).count()
    }

    /// Runs until `connection` fails.
    pub async fn run_sender(&self, mut connection: Connection) -> io::Result<()> {
        let feed = Arc::new(Feed::default());
        self.0.write().push(feed.clone());
        scopeguard::defer!(self.0.write().retain(|other| !Arc::ptr_eq(other, &feed)));
        loop {
            tokio::select! {
                request = connection.receiver.receive() => {
                    let FeedRequest { slots, subscription_number: confirmed_number } = request?;
                    *feed.slots.write() = slots;
                    if confirmed_number != 0 {
                        let confirmation = ShardMessage { confirmed_number, ..Default::default() };
                        connection.sender.send(&confirmation).await?;
                    }
                }
                () = feed.queue.has_messages.notified() => {
                    let messages = feed.queue.take_messages();
                    messages.iter().try_for_each(|message| connection.sender.enqueue(message))?;
                    connection.sender.flush().await?;
                }
            }
        }
    }
}

/// Delivers the messages that `request` selects from the node `id` at `address`, until the task is aborted.
pub(crate) async fn receive_feed(
    network: Network,
    (id, address): (NodeId, String),
    subscriptions: Arc<Subscriptions>,
    mut request: watch::Receiver<FeedRequest>,
) {
    let mut receive_messages = async || -> io::Result<()> {
        let mut connection = network.connect(&address, Service::ShardFeed).await?;
        request.mark_changed();
        let mut confirmed_revision = 0;
        loop {
            tokio::select! {
                Ok(()) = request.changed() => {
                    connection.sender.enqueue(&*request.borrow_and_update())?;
                    connection.sender.flush().await?;
                }
                message = connection.receiver.receive() => {
                    let ShardMessage { channel, payload, confirmed_number, epoch, users_revision } = message?;
                    if confirmed_number != 0 {
                        let confirmations = &subscriptions.feed_confirmations;
                        confirmations.send_modify(|map| _ = map.insert(id, confirmed_number));
                    } else if subscriptions.user_check.admit_message(users_revision, &mut confirmed_revision).await {
                        subscriptions.deliver_to_shard((hash_slot(&channel), epoch), &channel, &payload);
                    }
                }
            }
        }
    };
    while let Err(error) = receive_messages().await {
        tracing::debug!(address, %error, "the feed of shard messages failed");
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
