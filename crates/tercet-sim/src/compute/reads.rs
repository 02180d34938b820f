//! Loads and fetches from storage, each checked against the committed history.

use std::time::Duration;

use rand::RngExt;
use tercet_data::SlotTable;
use tercet_log::message::{ReadClass, ReadItem, ReadOperation, ReadRequest, ReadTarget};
use tercet_log::{HashRange, Lsn, Slot, Time};

use super::ComputeProcess;
use crate::context::Context;
use crate::network::{Packet, Socket};
use crate::workload::{KEYS, compute_digest, create_table};

const READ_TIMEOUT: Duration = Duration::from_secs(1);

pub struct PendingRead {
    target: ReadTarget,
    /// `None` for a scan of the whole slot.
    key_index: Option<usize>,
    table: SlotTable,
    deadline: Time,
}

impl ComputeProcess {
    pub(super) fn start_load(&mut self, context: &mut Context, slot: Slot) {
        self.start_read(context, slot, None);
    }

    pub(super) fn start_fetch(&mut self, context: &mut Context, slot: Slot) {
        let key_index = context.random.random_range(0..KEYS.len());
        self.start_read(context, slot, Some(key_index));
    }

    fn start_read(&mut self, context: &mut Context, slot: Slot, key_index: Option<usize>) {
        let owned = &self.slots[&slot];
        let storage_node = context.choose(&owned.claim.replicas);
        let Some(socket) = self.session.connect_to_storage(context, self.host, storage_node) else {
            return;
        };
        let target =
            ReadTarget { slot, owner_epoch: Some(owned.claim.epoch), min_lsn: owned.commit_lsn };
        let (range, max_key_bytes) = (HashRange::ALL, None);
        let operation = match key_index {
            Some(index) => ReadOperation::Fetch {
                target,
                key: KEYS[index].into(),
                member_range: range,
                max_key_bytes,
            },
            None => ReadOperation::Scan { targets: vec![target], hash_range: range, max_key_bytes },
        };
        context.send(
            socket,
            Packet::ReadRequest(Box::new(ReadRequest {
                request_id: 0,
                storage_node,
                class: ReadClass::Demand,
                operation,
            })),
        );
        let deadline = context.now + READ_TIMEOUT;
        self.reads
            .insert(socket, PendingRead { target, key_index, table: create_table(), deadline });
    }

    pub(super) fn retry_reads(&mut self, context: &mut Context) {
        let now = context.now;
        for (socket, _) in self.reads.extract_if(.., |_, read| read.deadline <= now) {
            context.close(socket);
        }
        let unloaded =
            self.slots.iter().filter(|(_, owned)| owned.commit_lsn > 0 && owned.table.is_none());
        for slot in unloaded.map(|(&slot, _)| slot).collect::<Vec<_>>() {
            self.start_load(context, slot);
        }
    }

    pub(super) fn handle_read_packet(
        &mut self,
        context: &mut Context,
        socket: Socket,
        packet: Packet,
    ) {
        let mut read = self.reads.remove(&socket).expect("the socket belongs to a read");
        let Packet::ReadResponse(response) = packet else { return };
        for item in response.items {
            match item {
                ReadItem::Effects { effects, .. } => {
                    read.table.apply_effects(&effects).expect("a snapshot is applicable")
                }
                ReadItem::SnapshotEnd { lsn, .. } => {
                    context.close(socket);
                    return self.complete_read(context, read, lsn);
                }
                _ => return context.close(socket),
            }
        }
        assert!(!response.is_last, "a read ended with neither SnapshotEnd nor Failed");
        self.reads.insert(socket, read);
    }

    fn complete_read(&mut self, context: &mut Context, mut read: PendingRead, lsn: Lsn) {
        let ReadTarget { slot, owner_epoch, min_lsn } = read.target;
        assert!(
            lsn >= min_lsn,
            "P2: a snapshot of slot {slot} at LSN {lsn} precedes min_lsn {min_lsn}"
        );
        let mut expected = context.checker.get_digest(slot, lsn);
        if let Some(key_index) = read.key_index {
            expected =
                std::array::from_fn(|index| if index == key_index { expected[index] } else { 0 });
        }
        let actual = compute_digest(&mut read.table);
        assert_eq!(actual, expected, "P1: slot {slot} has wrong contents at LSN {lsn}");
        if read.key_index.is_some() {
            context.statistics.checked_fetches += 1;
            return;
        }
        context.statistics.checked_snapshots += 1;
        if let Some(owned) =
            self.slots.get_mut(&slot).filter(|owned| Some(owned.claim.epoch) == owner_epoch)
        {
            owned.table.get_or_insert(read.table);
        }
    }
}
