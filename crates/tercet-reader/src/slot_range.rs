//! The value of `--slots`.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use tercet_log::{SLOT_COUNT, Slot};

/// Takes `FIRST-LAST`, or one slot.
pub fn parse_slots(text: &str) -> Result<RangeInclusive<Slot>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let slots: RangeInclusive<Slot> = first.parse()?..=last.parse()?;
    ensure!(
        !slots.is_empty() && usize::from(*slots.end()) < SLOT_COUNT,
        "expected an ascending range of slots below {SLOT_COUNT}"
    );
    Ok(slots)
}
