//! Startup: the disk's identity, recovery of the engine, and verification against the controller.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tercet_cluster::{ClusterId, DiskInventory, Placement, StorageRegistration, Topology};
use tercet_engine::fs::{FileSystem, read_checked_file};
use tercet_engine::{Engine, EngineError, LogWriter, Result, is_engine_file};
use tercet_log::durable::LogState;
use tercet_log::replica::{BootHistory, has_recorded_return};
use tercet_log::{DiskMark, Epoch, Incarnation, NodeId, Slot, SlotRange};

use super::NodeOptions;
use super::spare_file::write_with_spare_space;
use super::volatile_mark::{MarkRecorder, VolatileMark};

const IDENTITY_FILE_NAME: &str = "identity";
/// Marks the files of a corrupt engine, which are kept until the node is rebuilt.
const QUARANTINE_PREFIX: &str = "quarantined-";
const MAX_READ_ATTEMPT_COUNT: usize = 5;

/// Repeats `read` until the I/O errors of one file last, so that transient ones do not condemn the disk.
fn retry_read<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    let mut error_counts = BTreeMap::<String, usize>::new();
    loop {
        let result = read();
        let Err(error @ EngineError::Io { file_name, .. }) = &result else { return result };
        let error_count = error_counts.entry(file_name.clone()).or_default();
        *error_count += 1;
        if !error.is_unreadable() || *error_count == MAX_READ_ATTEMPT_COUNT {
            return result;
        }
        tracing::warn!(%error, "repeating the recovery");
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    disk_uuid: u128,
    cluster_id: Option<ClusterId>,
    pub boots: BootHistory,
    /// Set while files are being quarantined, so that a crash cannot leave a subset in use.
    is_quarantining: bool,
    /// See [`RecoveredDisk::require_all_replicas`]. Set until every slot is verified.
    pub may_replace_absent_node: bool,
}

impl Identity {
    fn load(fs: &impl FileSystem) -> Result<Option<Self>> {
        match retry_read(|| read_checked_file(fs, IDENTITY_FILE_NAME)) {
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "the disk's identity is lost; registering as a new node");
                Ok(None)
            }
            result => Ok(result?.and_then(|contents| tercet_wire::decode_message(&contents).ok())),
        }
    }

    pub fn save(&self, fs: &impl FileSystem) -> Result<()> {
        let contents = postcard::to_stdvec(self).expect("an identity is serializable");
        write_with_spare_space(fs, IDENTITY_FILE_NAME, &contents)
    }
}

/// A recovered data directory that is not yet verified. The driver then:
/// 1. sends [`Self::build_registration`] to the controller;
/// 2. passes the answer to [`Self::start_boot`];
/// 3. registers again, so that the controller knows of this boot before any other node does;
/// 4. calls [`StorageNode::start`](super::StorageNode::start) with the resulting topology.
pub struct RecoveredDisk<F: FileSystem> {
    pub(super) fs: F,
    pub(super) options: NodeOptions,
    pub(super) identity: Identity,
    pub(super) engine: Engine<F>,
    pub(super) writer: LogWriter<F>,
    pub(super) marks: MarkRecorder,
    /// This start has found corrupt files, or that synced data is missing.
    pub has_found_damage: bool,
}

impl<F: FileSystem + Clone> RecoveredDisk<F> {
    /// `random` becomes the UUID of an empty disk.
    pub fn open(fs: F, options: NodeOptions, random: u128) -> anyhow::Result<Self> {
        let mut identity = match Identity::load(&fs)? {
            Some(identity) => identity,
            None => {
                // Data without an identity has no verifiable past, so it is not used.
                let identity =
                    Identity { disk_uuid: random, is_quarantining: true, ..Default::default() };
                identity.save(&fs)?;
                identity
            }
        };
        let mut has_found_damage =
            identity.is_quarantining && fs.list()?.iter().any(|name| is_engine_file(name));
        if identity.is_quarantining {
            quarantine_files(&fs, &mut identity)?;
        }
        let open_engine = || Engine::open(fs.clone(), options.engine.clone(), random as u64);
        let (engine, mut writer) = match retry_read(open_engine) {
            Err(error) if error.is_unreadable() => {
                tracing::error!(%error, "quarantining the data files; rebuilding from peers");
                identity.boots.record_data_loss();
                (identity.is_quarantining, has_found_damage) = (true, true);
                identity.save(&fs)?;
                quarantine_files(&fs, &mut identity)?;
                open_engine()?
            }
            result => result?,
        };
        // Each registration makes the node count as up, so one that would exit at its first write
        // must not get that far.
        writer.probe_write()?;
        let recovered = VolatileMark {
            disk: identity.boots.get_recovered_mark(writer.wal_position()),
            witness_position: writer.get_witness_log().get_position(),
        };
        let mut marks =
            MarkRecorder::new(options.mark_store.clone(), identity.disk_uuid, recovered);
        marks.is_trust_refused = identity.may_replace_absent_node;
        Ok(Self { fs, options, identity, engine, writer, marks, has_found_damage })
    }

    /// Fails if the disk has an epoch that `topology`, read after the registration, has not
    /// assigned. Following such a topology would delete slots that have since moved to this node.
    pub fn check_topology(&self, id: NodeId, topology: &Topology) -> anyhow::Result<()> {
        let (mut result, learner_epochs) = (Ok(()), topology.list_learner_epochs(id));
        for slot in self.options.slot_ranges.iter().flat_map(|range| range.iter()) {
            let log @ LogState { promised_epoch, last_lsn, .. } = &self.engine.get_log_state(slot);
            let placement = topology.slots.get(slot);
            let epoch =
                placement.map(|placement| placement.assigned_owner.epoch).unwrap_or_default();
            let reserved_count = placement.map_or(0, |_| topology.get_reserved_epoch_count());
            if promised_epoch.0.saturating_sub(epoch.0) <= reserved_count {
                // After a recorded return, it is the disk that has lost changes.
                if result.is_ok()
                    && placement.is_some_and(|p| self.has_given_away(id, slot, p))
                    && !has_recorded_return(&learner_epochs, slot, log)
                {
                    result = Err(anyhow::anyhow!(
                        "the controllers have lost changes: slot {slot} has left this disk, but \
                         their topology has it here; read docs/controller.md"
                    ));
                }
                continue;
            }
            let description = format!(
                "the controllers have lost changes: slot {slot} has epoch {promised_epoch} on this \
                 disk, but {epoch} in their topology; start the controller that has the newest disk"
            );
            anyhow::ensure!(
                *last_lsn == 0 || placement.is_some_and(|placement| placement.is_hosted_by(id)),
                "{description}. They do not know that the slot has moved here, and its former \
                 replicas may be empty, so read docs/controller.md before any --accept-data-loss"
            );
            if result.is_ok() && !self.options.accepts_data_loss {
                result = Err(anyhow::anyhow!("{description}, or pass --accept-data-loss"));
            }
        }
        result
    }

    /// Whether `placement` counts on this node for a slot that it has deleted. That shows a lost change
    /// even after new epochs, which each start of a compute node causes. An empty slot alone shows
    /// nothing: a learner can become a member just after its completed copy was cancelled.
    fn has_given_away(&self, id: NodeId, slot: Slot, placement: &Placement) -> bool {
        let is_loss_known = self.identity.may_replace_absent_node
            || self.identity.boots.has_stale_slots()
            || self.options.accepts_data_loss;
        placement.replicas.contains(&id)
            && placement.advertised_owner.is_some()
            && !is_loss_known
            && self.engine.is_slot_removed(slot)
            && self.engine.get_log_state(slot).promised_incarnation == Incarnation::DEPARTED
    }

    pub fn build_inventory(&self) -> DiskInventory {
        let (mut max_epoch, mut slots) = (Epoch::default(), Vec::new());
        for slot in self.options.slot_ranges.iter().flat_map(|range| range.iter()) {
            let log = self.engine.get_log_state(slot);
            max_epoch = max_epoch.max(log.promised_epoch).max(log.history.last_epoch());
            if log.last_lsn > 0 {
                slots.push((slot, log.promised_epoch));
            }
        }
        DiskInventory { max_epoch, ranges: SlotRange::coalesce(slots) }
    }

    /// Makes each slot's next claim need all three replicas. A recovery can make this node a replica
    /// in place of an absent one, whose records it lacks.
    pub fn require_all_replicas(&mut self) -> Result<()> {
        self.marks.clear_mark();
        self.marks.is_trust_refused = true;
        if std::mem::replace(&mut self.identity.may_replace_absent_node, true) {
            return Ok(());
        }
        self.identity.save(&self.fs)
    }

    /// `incarnation` is random for each call.
    pub fn build_registration(
        &self,
        zone: &str,
        address: &str,
        incarnation: Incarnation,
    ) -> StorageRegistration {
        StorageRegistration {
            zone: zone.to_owned(),
            address: address.to_owned(),
            disk_uuid: self.identity.disk_uuid,
            cluster_id: self.identity.cluster_id,
            mark: self.identity.boots.get_recovered_mark(self.writer.wal_position()),
            incarnation,
        }
    }

    /// Names the disk's latest boot. A restored disk cannot have an earlier name again, because
    /// `recorded_mark` is from the controllers.
    pub fn format_boot_name(&self, recorded_mark: Option<DiskMark>) -> String {
        let mark = self.identity.boots.start_mark().max(recorded_mark.unwrap_or_default());
        format!("{:08x}-{}", self.identity.disk_uuid as u32, mark.boot_count)
    }

    /// Call before [`Self::start_boot`].
    pub fn accept_data_loss(&mut self) {
        self.options.accepts_data_loss = true;
    }

    /// Compares the disk with the controller's `recorded_mark`, and persists the verdict together
    /// with the new boot count.
    pub fn start_boot(
        &mut self,
        cluster_id: ClusterId,
        recorded_mark: Option<DiskMark>,
    ) -> Result<()> {
        let boots = &mut self.identity.boots;
        let (wal_position, recorded_mark) =
            (self.writer.wal_position(), recorded_mark.unwrap_or_default());
        let disk_mark = boots.get_recovered_mark(wal_position);
        if disk_mark < recorded_mark {
            self.has_found_damage = true;
            tracing::error!(
                ?disk_mark,
                ?recorded_mark,
                "the disk has lost data; rebuilding from peers"
            );
        }
        boots.start_boot(wal_position, recorded_mark);
        if self.options.accepts_data_loss {
            boots.accept_data_loss();
        }
        let disk = boots.start_mark();
        self.identity.cluster_id = Some(cluster_id);
        self.identity.save(&self.fs)?;
        if disk.boot_count == 1 || self.options.accepts_data_loss {
            self.marks.confirm_disk();
        }
        if self.marks.is_trust_refused && !self.marks.is_disk_current() {
            tracing::warn!(
                "after `tercet recover-replicas`, this disk can lack records although it is current; \
                 its slots need all three replicas, and `tercet trust-disks` has no effect"
            );
        } else if !self.marks.is_disk_current() {
            tracing::info!(
                "no mark in memory shows that the disk is current; a slot without a running owner \
                 needs all three replicas, or `tercet trust-disks`"
            );
        }
        let witness_position = self.writer.get_witness_log().get_position();
        self.marks.record_mark(VolatileMark { disk, witness_position });
        Ok(())
    }
}

fn quarantine_files(fs: &impl FileSystem, identity: &mut Identity) -> anyhow::Result<()> {
    let boot_count = identity.boots.start_mark().boot_count;
    for name in fs.list()? {
        if is_engine_file(&name) {
            fs.rename(&name, &format!("{QUARANTINE_PREFIX}{boot_count}-{name}"))?;
        }
    }
    fs.sync_directory()?;
    identity.is_quarantining = false;
    Ok(identity.save(fs)?)
}

pub(super) fn remove_quarantined_files(fs: &impl FileSystem) -> std::io::Result<()> {
    let names = fs.list()?;
    names
        .iter()
        .filter(|name| name.starts_with(QUARANTINE_PREFIX))
        .try_for_each(|name| fs.remove(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transient_read_errors_of_different_files_are_retried() {
        let file_names =
            std::cell::RefCell::new(vec!["manifest", "wal-2", "wal-3", "wal-2", "slots-4"]);
        let read = || match file_names.borrow_mut().pop() {
            Some(name) => Err(EngineError::Io {
                operation: "read",
                file_name: name.into(),
                source: std::io::Error::other("injected"),
            }),
            None => Ok(()),
        };
        retry_read(read).unwrap();
    }
}
