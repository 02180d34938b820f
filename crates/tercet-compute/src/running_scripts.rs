//! The scripts that are suspended, for BUSY, SCRIPT KILL and FUNCTION STATS.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use quanta::Instant;
use tercet_commands::{CommandResult, Refusal};
use tercet_log::Slot;

/// A script that has used up at least one time slice.
pub(crate) struct RunningScript {
    pub start: Instant,
    /// The FCALL command, if the script is a function.
    pub function_call: Option<Vec<Vec<u8>>>,
    pub slot: AtomicCell<Option<Slot>>,
    /// Does not count towards BUSY, which clients do not retry. `Duration::MAX` during a fetch.
    pub fetch_time: AtomicCell<Duration>,
    pub is_killed: AtomicBool,
}

impl RunningScript {
    /// The command whose KILL subcommand stops the script.
    pub fn get_family(&self) -> &'static str {
        if self.function_call.is_some() { "FUNCTION" } else { "SCRIPT" }
    }
}

#[derive(Default)]
pub(crate) struct RunningScripts(pub Mutex<Vec<Arc<RunningScript>>>);

impl RunningScripts {
    /// Exempts the script that holds `slot` from [`Self::check_busy`] until its next time slice.
    pub fn begin_fetch(&self, slot: Slot) {
        for script in self.0.lock().iter().filter(|script| script.slot.load() == Some(slot)) {
            script.fetch_time.store(Duration::MAX);
        }
    }

    /// Fails if a script has run for longer than `threshold`: on `slot`, or else anywhere.
    pub fn check_busy(&self, slot: Option<Slot>, threshold: Duration) -> CommandResult {
        let is_busy = |script: &&Arc<RunningScript>| {
            (slot.is_none() || script.slot.load() == slot)
                && script.start.elapsed().saturating_sub(script.fetch_time.load()) > threshold
        };
        let scripts = self.0.lock();
        let Some(script) = scripts.iter().find(is_busy) else { return Ok(()) };
        let subject = slot.map_or("Redis".to_owned(), |slot| format!("Slot {slot}"));
        let family = script.get_family();
        let message = format!("{subject} is busy running a script. You can call {family} KILL.");
        Err(Refusal::Busy(message.into()).into())
    }
}
