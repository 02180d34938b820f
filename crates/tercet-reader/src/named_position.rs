//! Makes the storage nodes retain the log that a reader has not consumed.

use std::time::Duration;

use anyhow::{Context, Result};
use tercet_cluster::{ControllerError, READER_POSITION_VERSION, ReaderPosition};
use tercet_controller_client::ControllerClient;
use tercet_loader::CONTROLLER_TIMEOUT;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::Source;

/// Every node receives each report.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// While the cluster may be waiting for this reader.
const URGENT_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Well below the time after which a full disk stops keeping the log for a silent backup.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// What the program has declared.
#[derive(Clone, Copy)]
struct Declaration {
    complete_time: Option<Instant>,
    is_urgent: bool,
    stall_timeout: Duration,
}

/// The controllers store it under its name, so it outlives the process, for [`ReaderPosition::LIFETIME`].
/// It only extends retention: the exact positions belong with the reader's output, and a failure to
/// report is only logged.
pub struct NamedPosition {
    controller: ControllerClient,
    name: String,
    declaration: watch::Sender<Declaration>,
    reporter: JoinSet<()>,
}

impl NamedPosition {
    /// Takes over the position of this name. A new one retains all that the storage nodes have now.
    pub async fn register(source: &Source, name: &str) -> Self {
        let (declaration, receiver) = watch::channel(Declaration {
            complete_time: None,
            is_urgent: false,
            stall_timeout: ReaderPosition::STALL_TIMEOUT,
        });
        let (key, mut reporter) = (ReaderPosition::format_key(name), JoinSet::new());
        let mut state = Reporter {
            source: source.clone(),
            key,
            report_time: None,
            advance_time: Instant::now(),
        };
        state.report_if_due(None).await;
        let owned_name = name.to_owned();
        reporter.spawn(detect_stalls(receiver.clone(), move |duration| {
            tracing::warn!(
                "reader {owned_name} has not advanced for {} s: it takes a snapshot, or waits for the log or its output",
                duration.as_secs()
            );
        }));
        reporter.spawn(async move {
            loop {
                let deadline = Instant::now() + REPORT_INTERVAL;
                sleep(URGENT_REPORT_INTERVAL).await;
                while Instant::now() < deadline
                    && !receiver.borrow().is_urgent
                    && !state.is_replica_moving()
                {
                    sleep(URGENT_REPORT_INTERVAL).await;
                }
                let complete_time = receiver.borrow().complete_time;
                state.report_if_due(complete_time).await;
            }
        });
        Self { controller: source.controller.clone(), name: name.to_owned(), declaration, reporter }
    }

    /// For a reader that advances only this often.
    pub fn set_advance_interval(&self, interval: Duration) {
        let stall_timeout = ReaderPosition::STALL_TIMEOUT.saturating_add(interval);
        self.declaration.send_modify(|declaration| declaration.stall_timeout = stall_timeout);
    }

    /// Whether to report each advance without the usual delay.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.declaration.send_modify(|declaration| declaration.is_urgent = is_urgent);
    }

    /// Declares that the reader needs no write that was acknowledged before `complete_time`, even after a crash.
    pub fn advance_to(&self, complete_time: Instant) {
        self.declaration.send_modify(|declaration| declaration.complete_time = Some(complete_time));
    }

    /// Releases the log of a reader that will not return.
    pub async fn remove(mut self) {
        self.reporter.shutdown().await;
        if let Err(error) = Self::remove_name(&self.controller, &self.name).await {
            tracing::warn!("{error:#}; it expires within a day");
        }
    }

    /// Returns whether the name existed. A reader that still runs stores it again.
    pub async fn remove_name(controller: &ControllerClient, name: &str) -> Result<bool> {
        let key = ReaderPosition::format_key(name);
        let remove = async {
            let mut has_existed = false;
            while let Some(entry) = controller.read_topology().await.metadata.get(&key) {
                has_existed = true;
                match controller.swap_metadata(key.clone(), Some(entry.revision), None).await {
                    Ok(()) => break,
                    Err(ControllerError::RevisionMismatch) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            anyhow::Ok(has_existed)
        };
        let result = timeout(CONTROLLER_TIMEOUT, remove).await.context("no answer").flatten();
        result.with_context(|| format!("cannot remove reader {name:?} from the controllers"))
    }
}

/// Covers every cause, also an output that takes no data.
async fn detect_stalls(
    mut declaration: watch::Receiver<Declaration>,
    report_stall: impl Fn(Duration),
) {
    let mut advance_time = Instant::now();
    loop {
        let Declaration { complete_time, stall_timeout, .. } = *declaration.borrow();
        let advance = declaration.wait_for(|new| new.complete_time != complete_time);
        match timeout(stall_timeout, advance).await.map(|result| result.is_ok()) {
            Ok(true) => advance_time = Instant::now(),
            Ok(false) => return,
            Err(_) if advance_time.elapsed() < declaration.borrow().stall_timeout => {}
            Err(_) => report_stall(advance_time.elapsed()),
        }
    }
}

struct Reporter {
    source: Source,
    key: String,
    report_time: Option<Instant>,
    /// When the last advance had been stored, or else the registration began.
    advance_time: Instant,
}

impl Reporter {
    /// The last move of a slot's replicas waits for three advances.
    fn is_replica_moving(&self) -> bool {
        let topology = self.source.controller.get_topology();
        topology.slots.ranges().iter().any(|(_, placement)| placement.replica_change.is_some())
    }

    async fn report_if_due(&mut self, complete_time: Option<Instant>) {
        let advances = complete_time > Some(self.advance_time);
        let is_due =
            advances || self.report_time.is_none_or(|time| time.elapsed() >= RENEWAL_INTERVAL);
        if !is_due
            || self.source.controller.get_topology().get_cluster_version() < READER_POSITION_VERSION
        {
            return;
        }
        let result = timeout(CONTROLLER_TIMEOUT, self.store_report(advances)).await;
        // A report without an answer may have been stored.
        if advances {
            self.advance_time = Instant::now();
        }
        match result.context("no answer").flatten() {
            Ok(()) => self.report_time = Some(Instant::now()),
            Err(error) => tracing::warn!("cannot store {} in the controllers: {error:#}", self.key),
        }
    }

    async fn store_report(&self, advances: bool) -> Result<()> {
        let (controller, report_time_ms) =
            (&self.source.controller, self.source.read_undisputed_time_ms().await?);
        let topology = controller.read_topology().await;
        let mut own = None;
        for (key, revision, position) in ReaderPosition::iter_entries(&topology) {
            if *key == self.key {
                own = Some((revision, position));
            } else if report_time_ms.is_some_and(|time_ms| position.has_expired(time_ms)) {
                // After a mismatch, that reader has returned.
                _ = controller.swap_metadata(key.clone(), Some(revision), None).await;
            }
        }
        let (revision, previous) = (own.map(|own| own.0), own.map(|own| own.1).unwrap_or_default());
        let report_time_ms = report_time_ms.unwrap_or(previous.report_time_ms);
        let is_stalled = !advances && own.is_some();
        let position = ReaderPosition {
            advance_count: previous.advance_count + u64::from(advances),
            report_time_ms,
            advance_time_ms: if is_stalled { previous.advance_time_ms } else { report_time_ms },
        };
        Ok(controller.swap_metadata(self.key.clone(), revision, Some(position.encode())).await?)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_is_reported_until_the_next_advance() {
        let stall_timeout = ReaderPosition::STALL_TIMEOUT;
        let (sender, receiver) =
            watch::channel(Declaration { complete_time: None, is_urgent: false, stall_timeout });
        let stall_seconds = RefCell::new(Vec::new());
        let advance = async move {
            for seconds in [50, 50, 130, 50] {
                sleep(Duration::from_secs(seconds)).await;
                sender.send_modify(|declaration| declaration.complete_time = Some(Instant::now()));
            }
        };
        let report_stall = |duration: Duration| stall_seconds.borrow_mut().push(duration.as_secs());
        tokio::join!(advance, detect_stalls(receiver, report_stall));
        assert_eq!(stall_seconds.into_inner(), [60, 120]);
    }
}
