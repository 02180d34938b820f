//! A process that was unreachable, while a copy of its disk may have run in its place (I9).
//!
//! Such a process lacks what the copy has acknowledged, like a rolled-back disk. So it stops once
//! the controller or a compute node names a later boot. Until then, owners that know of that boot
//! ignore it.

use super::{ProtocolError, Replica};
use crate::DiskMark;
use crate::message::{RejectionReason, Trust};

impl Replica {
    /// Fails, and withdraws every vote, if `boot_count` is that of a later boot of this disk. The
    /// verdict is not persisted: the next start gets it from the controller.
    pub fn check_boot_count(&mut self, boot_count: u64) -> Result<(), ProtocolError> {
        self.check_mark(DiskMark { boot_count, wal_position: 0 })
    }

    /// The same for a mark that this process has not reached. Within one boot, that shows a machine
    /// that was restored or cloned with its memory.
    pub(super) fn check_mark(&mut self, mark: DiskMark) -> Result<(), ProtocolError> {
        if mark <= self.mark {
            return Ok(());
        }
        self.is_superseded = true;
        self.lease_groups.invalidate_renewals();
        let mut slots = Vec::new();
        for state in self.slots.iter_mut().filter(|state| state.is_member()) {
            state.trust = Trust::Stale;
            slots.push(state.slot);
        }
        slots.into_iter().for_each(|slot| self.detach_slot(slot, RejectionReason::Unavailable));
        Err(ProtocolError::Superseded)
    }

    /// After an error the driver must stop the process.
    pub fn check_not_superseded(&self) -> Result<(), ProtocolError> {
        if self.is_superseded { Err(ProtocolError::Superseded) } else { Ok(()) }
    }
}
