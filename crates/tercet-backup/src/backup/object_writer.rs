//! Packs items into data objects and uploads them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tercet_archive::format::{Frame, SlotGroup, format_data_path, get_slot_group};
use tercet_reader::{Item, ItemSink};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::reservation::Reservation;

const OBJECT_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Where the objects of one increment go.
#[derive(Clone)]
pub struct Destination {
    pub reservation: Reservation,
    pub increment: usize,
    pub is_format_3: bool,
    /// Never reset, so that a late upload of a failed attempt cannot replace a later object.
    pub next_object_index: Arc<AtomicU32>,
    /// Notified after each upload.
    pub upload_notifier: Arc<Notify>,
    /// How long to repeat a failed upload of the first increment.
    pub snapshot_retry_timeout: Duration,
}

impl Destination {
    /// A later increment is repeated as a whole, which would waste too much of a snapshot.
    pub async fn write_object(&self, path: &str, contents: Bytes) -> Result<()> {
        let start = Instant::now();
        while let Err(error) = self.reservation.write_object(path, contents.clone()).await {
            if self.increment > 0 || start.elapsed() + 2 * RETRY_DELAY > self.snapshot_retry_timeout
            {
                return Err(error);
            }
            tracing::warn!("{error:#}; retrying");
            sleep(RETRY_DELAY).await;
        }
        self.upload_notifier.notify_waiters();
        Ok(())
    }
}

pub struct ObjectWriter {
    destination: Destination,
    items_by_group: BTreeMap<SlotGroup, Vec<u8>>,
    buffered_bytes: usize,
    uploads: VecDeque<JoinHandle<Result<Vec<Frame>>>>,
    frames: Vec<Frame>,
}

impl ItemSink for ObjectWriter {
    type Output = Vec<Frame>;

    /// Starts an upload once the buffered items fill an object.
    async fn add_item(&mut self, item: Item) -> Result<()> {
        let items = self.items_by_group.entry(get_slot_group(item.slot())).or_default();
        let previous_length = items.len();
        item.encode(self.destination.is_format_3, items);
        self.buffered_bytes += items.len() - previous_length;
        if self.buffered_bytes >= OBJECT_BYTES {
            self.wait_for_uploads(MAX_CONCURRENT_UPLOADS - 1).await?;
            self.start_upload();
        }
        Ok(())
    }

    /// Returns the frames, in order, once all are stored.
    async fn finish(mut self) -> Result<Vec<Frame>> {
        if self.buffered_bytes > 0 {
            self.start_upload();
        }
        self.wait_for_uploads(0).await?;
        Ok(self.frames)
    }
}

impl ObjectWriter {
    pub fn new(destination: Destination) -> Self {
        Self {
            destination,
            items_by_group: BTreeMap::new(),
            buffered_bytes: 0,
            uploads: VecDeque::new(),
            frames: Vec::new(),
        }
    }

    async fn wait_for_uploads(&mut self, max_remaining_count: usize) -> Result<()> {
        while self.uploads.len() > max_remaining_count
            && let Some(upload) = self.uploads.pop_front()
        {
            self.frames.extend(upload.await??);
        }
        Ok(())
    }

    fn start_upload(&mut self) {
        self.buffered_bytes = 0;
        let items_by_group = std::mem::take(&mut self.items_by_group);
        self.uploads
            .push_back(tokio::spawn(upload_object(self.destination.clone(), items_by_group)));
    }
}

async fn upload_object(
    destination: Destination,
    items_by_group: BTreeMap<SlotGroup, Vec<u8>>,
) -> Result<Vec<Frame>> {
    let object_index = destination.next_object_index.fetch_add(1, Ordering::Relaxed);
    let compress = move || {
        let mut object = Vec::new();
        let encode =
            |(group, items): (_, Vec<u8>)| Frame::encode(group, &items, object_index, &mut object);
        let frames: Result<Vec<_>> = items_by_group.into_iter().map(encode).collect();
        frames.map(|frames| (frames, object))
    };
    let (frames, object) = spawn_blocking(compress).await??;
    let Destination { reservation, increment, .. } = &destination;
    let path = format_data_path(&reservation.backup_name, *increment, object_index);
    destination.write_object(&path, object.into()).await?;
    Ok(frames)
}
