//! The node-wide budget for Lua heaps, and for the replies and changes that running scripts hold.
//!
//! A script that needs more than is left waits for the *overcommit permit*, which exempts one script
//! at a time. It keeps its slot locked meanwhile. The budget is therefore separate from that of the
//! connections, whose permit may belong to a request for the same slot.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::overcommit::{Overcommit, OvercommitPermit};

/// Charges are multiples of this size, and the first unit of each script is free.
const UNIT_BYTES: usize = 256 << 10;

pub(crate) struct ScriptMemory {
    unit_count: usize,
    units: Semaphore,
    pub overcommit: Overcommit,
    /// Also bounds the script that has the overcommit permit.
    pub max_script_bytes: usize,
}

impl ScriptMemory {
    pub fn new(limit_bytes: usize, max_script_bytes: usize) -> Self {
        let unit_count = (limit_bytes / UNIT_BYTES).min(u32::MAX as usize);
        let (units, overcommit) = (Semaphore::new(unit_count), Overcommit::new(max_script_bytes));
        Self { unit_count, units, overcommit, max_script_bytes }
    }

    /// Excludes the script that has the overcommit permit.
    pub fn get_used_bytes(&self) -> usize {
        (self.unit_count - self.units.available_permits()) * UNIT_BYTES
    }
}

/// The share of one interpreter, and of the script that it runs.
pub(crate) struct ScriptCharge {
    memory: &'static ScriptMemory,
    units: SemaphorePermit<'static>,
    overcommit_permit: Option<OvercommitPermit>,
    /// The heap and the buffers that the interpreter has asked for.
    pub interpreter_bytes: usize,
    /// The reply of the script's last command.
    pub reply_bytes: usize,
    /// The last [`Self::try_raise`] asked for more than one script may have.
    pub is_oversized: bool,
}

impl ScriptCharge {
    pub fn new(memory: &'static ScriptMemory) -> Self {
        let units = memory.units.try_acquire_many(0).expect("the semaphore is never closed");
        Self {
            memory,
            units,
            overcommit_permit: None,
            interpreter_bytes: 0,
            reply_bytes: 0,
            is_oversized: false,
        }
    }

    /// Raises the charge to cover both fields and `other_bytes`, unless that needs a wait.
    #[inline]
    pub fn try_raise(&mut self, other_bytes: usize) -> bool {
        let total_bytes = self.interpreter_bytes + self.reply_bytes + other_bytes;
        self.is_oversized = total_bytes > self.memory.max_script_bytes;
        if self.is_oversized {
            return false;
        }
        let unit_count = total_bytes / UNIT_BYTES;
        // A few large scripts must not make all the others wait.
        let is_large = unit_count > self.memory.unit_count / 16;
        let spare_count = if is_large { self.memory.unit_count / 4 } else { 0 };
        self.overcommit_permit.is_some() || self.try_acquire_units(unit_count, spare_count)
    }

    /// Raises `units` to `unit_count`, if that leaves `spare_count` available.
    #[inline]
    fn try_acquire_units(&mut self, unit_count: usize, spare_count: usize) -> bool {
        let missing_count = unit_count.saturating_sub(self.units.num_permits());
        let units = &self.memory.units;
        missing_count == 0
            || (units.available_permits() >= missing_count + spare_count
                && (units.try_acquire_many(missing_count as u32))
                    .map(|permit| self.units.merge(permit))
                    .is_ok())
    }

    pub fn set_overcommit_permit(&mut self, permit: OvercommitPermit) {
        self.overcommit_permit = Some(permit);
        self.units.split(self.units.num_permits());
    }

    /// Whether the charge is no more than the free unit.
    pub fn is_empty(&self) -> bool {
        self.units.num_permits() == 0 && self.overcommit_permit.is_none()
    }

    /// Lowers the charge to that of an idle interpreter with `heap_bytes`. Returns false if that must
    /// be dropped instead, because idle interpreters may fill only half of the budget.
    #[inline]
    pub fn try_lower(&mut self, heap_bytes: usize) -> bool {
        (self.interpreter_bytes, self.reply_bytes) = (0, 0);
        let unit_count = heap_bytes / UNIT_BYTES;
        if unit_count == 0 && self.is_empty() {
            return true;
        }
        // The next script asks for somewhat more than the heap, so a small excess stays.
        self.units.split(self.units.num_permits().saturating_sub(2 * unit_count));
        let spare_count = self.memory.unit_count / 2;
        let is_retained = unit_count == 0
            || (self.try_acquire_units(unit_count, spare_count)
                && self.memory.units.available_permits() >= spare_count);
        self.overcommit_permit.take_if(|_| is_retained);
        is_retained
    }
}
