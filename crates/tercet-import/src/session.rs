//! What importing files and following a source have in common: the writers and their queue, the
//! counters, and the end of a run.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tercet_loader::ClusterClient;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinSet;

use crate::libraries::Libraries;
use crate::target::{Markers, SlotWriter, WriteQueue};
use crate::{ImportArgs, print_line};

pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
pub const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Where reader threads put their results.
pub struct Sink {
    pub queue: WriteQueue,
    pub libraries: Mutex<Libraries>,
    /// Keys whose deadline is at most this are counted instead of written.
    pub expiry_time_ms: u64,
    pub key_count: AtomicU64,
    pub expired_key_count: AtomicU64,
    pub snapshot_bytes: AtomicU64,
}

impl Sink {
    /// Waits until every write that was queued before this call has committed.
    pub async fn wait_for_commits(&self) {
        let start = Instant::now();
        while self.queue.find_oldest_write().is_some_and(|time| time <= start) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

pub struct Session {
    pub sink: Arc<Sink>,
    client: ClusterClient,
    markers: Arc<Markers>,
    writers: JoinSet<Result<()>>,
    stop_signals: [Signal; 2],
}

impl Session {
    pub fn start(args: &ImportArgs, client: ClusterClient, expiry_time_ms: u64) -> Result<Self> {
        let sink = Arc::new(Sink {
            queue: WriteQueue::new(args.queue_size.as_u64() as usize),
            libraries: Mutex::default(),
            expiry_time_ms,
            key_count: AtomicU64::new(0),
            expired_key_count: AtomicU64::new(0),
            snapshot_bytes: AtomicU64::new(0),
        });
        let (markers, mut writers) = (Arc::new(Markers::generate()), JoinSet::new());
        for _ in 0..args.writers {
            let (client, markers, sink) = (client.clone(), markers.clone(), sink.clone());
            let writer = SlotWriter { client, markers, overwrites: args.overwrite };
            writers.spawn(async move { writer.write_batches(&sink.queue).await });
        }
        let stop_signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        Ok(Self { sink, client, markers, writers, stop_signals })
    }

    /// Runs `import` until it ends, a writer fails or a signal arrives. Then stops the writers and
    /// deletes their markers.
    pub async fn run<T>(mut self, import: impl Future<Output = Result<T>>) -> Result<T> {
        let [interrupt, terminate] = &mut self.stop_signals;
        let result = tokio::select! {
            result = import => result,
            Some(result) = self.writers.join_next() => {
                Err(result?.expect_err("a writer returns only an error"))
            }
            _ = interrupt.recv() => Err(anyhow!("received SIGINT")),
            _ = terminate.recv() => Err(anyhow!("received SIGTERM")),
        };
        self.writers.shutdown().await;
        let cleanup = self.markers.delete_all(&self.client).await;
        let expired_key_count = self.sink.expired_key_count.load(Relaxed);
        if expired_key_count > 0 {
            print_line(format_args!("{expired_key_count} keys had expired and were not written."));
        }
        let lost_reply_count = self.markers.lost_reply_count.load(Relaxed);
        if lost_reply_count > 0 {
            print_line(format_args!(
                "{lost_reply_count} transactions committed without a reply. Only --verify can show \
                 whether Tercet refused a command in them."
            ));
        }
        let value = result.map_err(|error| error.context("the import is incomplete"))?;
        cleanup.map(|()| value)
    }
}

/// Runs `work`, and prints a line at each [`PROGRESS_INTERVAL`].
pub async fn run_with_progress<T>(
    work: impl Future<Output = T>,
    format_progress: impl AsyncFn() -> String,
) -> T {
    let report = async {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            print_line(format_progress().await);
        }
    };
    tokio::select! {
        result = work => result,
        result = report => result,
    }
}
