//! Executes reads on a followed table. They change no key, so they have no record.

use tercet_commands::is_slot_complete;
use tercet_commands::{CommandFlags, CommandSpec, Context, EventClasses, Outcome};
use tercet_data::Residency;
use tercet_log::{LogPosition, Time};
use tercet_pipeline::ReplicaObstacle;
use tercet_residency::{Follower, LockError, TableGuard};
use tercet_resp::ReplyWriter;
use tercet_resp::{format_export_marker_key, hash_slot};

use super::UNRESERVED_BYTES;
use crate::quarantine::{SlotScope, check_aborting_key, is_quarantined};
use crate::settings::Settings;
use crate::statistics::Total;
use crate::worker::Worker;

/// The state that a read sees: the owner's, when it gave a read index.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaView {
    position: LogPosition,
    now_ms: u64,
}

/// One command or transaction under the lock of a followed table.
pub(crate) struct ReplicaExecution<'a> {
    worker: &'static Worker,
    settings: &'a Settings,
    guard: TableGuard<'a>,
    pub view: ReplicaView,
}

fn lock_table(follower: &Follower) -> Result<TableGuard<'_>, ReplicaObstacle> {
    follower.try_lock_table().map_err(|error| match error {
        // The next read index wakes the read once the lock is free.
        LockError::Busy => ReplicaObstacle::NoIndex,
        LockError::Dropped => ReplicaObstacle::NeedsOwner,
    })
}

/// The keys of a command that the table of `follower` lacks, unless it is locked.
pub(crate) fn find_missing_keys<'k>(
    follower: &Follower,
    keys: impl Iterator<Item = &'k [u8]>,
) -> Vec<&'k [u8]> {
    let Ok(guard) = lock_table(follower) else { return Vec::new() };
    keys.filter(|key| guard.get_table().get_residency(key) == Residency::Missing).collect()
}

impl<'a> ReplicaExecution<'a> {
    /// Locks the table if it is at a read index that was requested after `index_time`.
    #[inline]
    pub fn start(
        worker: &'static Worker,
        settings: &'a Settings,
        follower: &'a Follower,
        index_time: Time,
    ) -> Result<Self, ReplicaObstacle> {
        let guard = lock_table(follower)?;
        let now_ms = guard.get_read_time_ms(index_time).ok_or(ReplicaObstacle::NoIndex)?;
        let view = ReplicaView { position: guard.get_position(), now_ms };
        Ok(Self { worker, settings, guard, view })
    }

    /// Locks the table for a further command of a script. A script holds no lock between its commands,
    /// which would delay the records of all slots.
    pub fn resume(
        worker: &'static Worker,
        settings: &'a Settings,
        follower: &'a Follower,
        view: ReplicaView,
    ) -> Result<Self, ReplicaObstacle> {
        match lock_table(follower) {
            // A large key that has been installed meanwhile can have members from later records.
            Ok(guard)
                if guard.get_position() == view.position
                    && guard.get_read_time_ms(Time(0)).is_some() =>
            {
                Ok(Self { worker, settings, guard, view })
            }
            _ => Err(ReplicaObstacle::Advanced),
        }
    }

    /// Fails unless all keys of the command are resident, and have nothing to expire.
    #[inline]
    pub fn check_keys(
        &self,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) -> Result<(), ReplicaObstacle> {
        // An import or a standby has stopped the clock, and only the owner knows the actual time.
        let standby_id = self.worker.node.metadata.standby.get_following_role_id();
        let is_clock_stopped = self.settings.max_clock_ms != u64::MAX || standby_id.is_some();
        let min_deadline_ms = if is_clock_stopped { u64::MAX } else { self.view.now_ms };
        let table = self.guard.get_table();
        if let Some(role_id) = standby_id
            && let Some(key) = spec.get_keys(arguments).next()
            && is_slot_complete(table, &format_export_marker_key(hash_slot(key)), role_id)
                != Some(true)
        {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        spec.get_keys(arguments).try_for_each(|key| match table.get_residency(key) {
            Residency::Missing => Err(ReplicaObstacle::MissingKey),
            Residency::Resident
                if table
                    .find_min_deadline_ms(key)
                    .is_none_or(|time_ms| time_ms > min_deadline_ms) =>
            {
                Ok(())
            }
            _ => Err(ReplicaObstacle::NeedsOwner),
        })
    }

    /// Subtracts the command's cost from `budget`. After an error, the caller discards the reply.
    #[inline]
    pub fn execute_command(
        &mut self,
        (spec, arguments): (&CommandSpec, &[&[u8]]),
        reply: &mut ReplyWriter,
        has_valkey_json_replies: bool,
        budget: &mut usize,
    ) -> Result<(), ReplicaObstacle> {
        // SORT_RO reads keys that it does not declare, and only the owner knows of all uses of a key.
        if (spec.flags.contains(CommandFlags::READONLY) && !spec.is_pure_read())
            || spec.is_write()
            || matches!(spec.name, "sort_ro" | "object|idletime" | "object|freq")
        {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        let slot = spec.get_keys(arguments).next().map(hash_slot);
        if slot.is_some_and(is_quarantined) {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        let _scope = slot.map(SlotScope::enter);
        check_aborting_key(arguments);
        self.check_keys(spec, arguments)?;
        let (node, now_ms, table) = (self.worker.node, self.view.now_ms, self.guard.get_table());
        let cost = spec.estimate_cost(table, now_ms, arguments);
        let remaining_budget = budget.checked_sub(cost).ok_or(ReplicaObstacle::NeedsOwner)?;
        let (offset, mut effects) = (reply.get_offset(), Vec::new());
        self.worker.statistics.add(Total::SharedReads, self.guard.is_shared().into());
        let mut transaction = self.guard.begin_read(spec.get_keys(arguments), now_ms, &mut effects);
        let writer = ReplyWriter::new(reply.buffer, reply.protocol).with_limit(*budget);
        let mut context = Context::new(&mut transaction, writer);
        context.dialect = self.settings.dump_dialect;
        context.cluster_version = node.network.get_cluster_version();
        context.has_valkey_json_replies = has_valkey_json_replies;
        context.spare_bytes = UNRESERVED_BYTES;
        context.key_frequencies = Some(&node.slots.key_statistics);
        let outcome = spec.execute(&mut context, arguments);
        let has_reply = matches!(outcome, Outcome::Succeeded | Outcome::Failed)
            && context.internal_error.is_none();
        let (hit_count, miss_count) = (transaction.hit_count(), transaction.miss_count());
        drop(transaction);
        assert!(effects.is_empty(), "{} has changed a followed table", spec.name);
        if !has_reply
            || (miss_count > 0 && self.settings.event_classes.is_enabled(EventClasses::KEY_MISS))
        {
            return Err(ReplicaObstacle::NeedsOwner);
        }
        *budget = remaining_budget.min(budget.saturating_sub(reply.get_offset() - offset));
        self.worker.statistics.add(Total::KeyspaceHits, hit_count);
        self.worker.statistics.add(Total::KeyspaceMisses, miss_count);
        Ok(())
    }
}
