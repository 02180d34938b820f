//! The tables and streams on which production loads run. A load is polled, and never woken.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use tercet_data::SlotTable;
use tercet_log::message::{ReadItem, ReadTarget};
use tercet_log::{Epoch, Lsn, Slot};
use tercet_residency::{Host, ItemStream, MemoryStatus, Priority, StreamRequest};

/// A table that the front end holds.
pub struct HeldTable {
    pub table: SlotTable,
    /// The same slot with every key resident, built from the checker's history.
    pub model: SlotTable,
    pub epoch: Epoch,
    pub commit_lsn: Lsn,
}

/// `Ok(None)` ends the stream.
pub type StreamItems = Arc<Mutex<VecDeque<io::Result<Option<ReadItem>>>>>;

#[derive(Default)]
pub struct HostState {
    pub tables: BTreeMap<Slot, HeldTable>,
    pub new_streams: Vec<(StreamRequest, StreamItems)>,
    pub memory: MemoryStatus,
    pub large_key_bytes: u64,
    /// The clock of the keys' access times runs this many times faster, so that keys cool.
    pub access_clock_rate: u64,
    pub access_time_ms: u64,
}

#[derive(Default)]
pub struct SimulatedHost(Mutex<HostState>);

impl SimulatedHost {
    pub fn lock(&self) -> MutexGuard<'_, HostState> {
        self.0.lock().expect("a panic ends the seed")
    }
}

pub struct SimulatedStream(StreamItems);

impl ItemStream for SimulatedStream {
    async fn next_item(&mut self, _: Priority) -> io::Result<Option<ReadItem>> {
        let pop_item = || self.0.lock().expect("a panic ends the seed").pop_front();
        poll_fn(|_| pop_item().map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl Host for SimulatedHost {
    type Stream = SimulatedStream;

    async fn open_stream(&self, request: StreamRequest) -> io::Result<SimulatedStream> {
        let items = StreamItems::default();
        self.lock().new_streams.push((request, items.clone()));
        Ok(SimulatedStream(items))
    }

    async fn with_table<R: Send>(
        &self,
        slot: Slot,
        action: impl FnOnce(&mut SlotTable) -> R + Send,
    ) -> Option<R> {
        self.lock().tables.get_mut(&slot).map(|held| action(&mut held.table))
    }

    fn get_read_target(&self, slot: Slot) -> Option<ReadTarget> {
        let state = self.lock();
        let held = state.tables.get(&slot)?;
        Some(ReadTarget { slot, owner_epoch: Some(held.epoch), min_lsn: held.commit_lsn })
    }

    fn read_access_time_ms(&self, _: Slot) -> u64 {
        self.lock().access_time_ms
    }

    fn has_memory_for_loads(&self) -> bool {
        true
    }

    fn get_memory_status(&self) -> MemoryStatus {
        self.lock().memory
    }

    fn get_large_key_bytes(&self) -> u64 {
        self.lock().large_key_bytes
    }
}
