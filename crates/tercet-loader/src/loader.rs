//! The writers of one import or restore, from the check for an empty cluster to the clean-up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tercet_resp::Value;
use tokio::task::JoinSet;

use crate::clock::{read_import_clock, release_import_clock};
use crate::guard::{GUARD_TTL_MS, Guard};
use crate::parts::format_completion;
use crate::writer::{Markers, SlotWriter, execute_all};
use crate::{ClusterClient, Pipeline, StopSignals, UnconfirmedKeys, WriteQueue, quote_bytes};

const GUARD_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct LoaderConfig {
    /// The slots that may be written.
    pub slots: Vec<u16>,
    /// Describes the input, if other processes write the other slots. See [`ClusterClient::check_parts`].
    pub shared_input: Option<String>,
    pub writer_count: usize,
    pub queue_bytes: usize,
    /// Whether the cluster may have keys.
    pub overwrites: bool,
    /// Ends the error for a cluster that has keys.
    pub nonempty_cluster_advice: &'static str,
}

pub struct Loader {
    queue: Arc<WriteQueue>,
    client: ClusterClient,
    markers: Arc<Markers>,
    guards: Vec<Guard>,
    /// What the guards of a part become once its work has succeeded.
    completion: Option<Vec<u8>>,
    unconfirmed_keys: UnconfirmedKeys,
    writers: JoinSet<Result<()>>,
    stop_signals: StopSignals,
}

impl Loader {
    /// Supersedes any other import or restore of the same slots.
    pub async fn start(client: ClusterClient, config: LoaderConfig) -> Result<Self> {
        let markers = Arc::new(Markers::generate());
        let mut loader = Self {
            queue: Arc::new(WriteQueue::new(config.queue_bytes)),
            client,
            guards: config.slots.iter().map(|&slot| markers.get_guard(slot)).collect(),
            completion: config.shared_input.as_deref().map(format_completion),
            markers,
            unconfirmed_keys: UnconfirmedKeys::default(),
            writers: JoinSet::new(),
            stop_signals: StopSignals::listen()?,
        };
        loader.check_empty(&config).await?;
        if let Err(error) = loader.claim_slots(&config).await {
            _ = loader.execute_for_guards(Guard::encode_release).await;
            return Err(error);
        }
        for _ in 0..config.writer_count {
            let writer = SlotWriter {
                client: loader.client.clone(),
                markers: loader.markers.clone(),
                unconfirmed_keys: loader.unconfirmed_keys.clone(),
                overwrites: config.overwrites,
            };
            let queue = loader.get_queue();
            loader.writers.spawn(async move { writer.write_batches(&queue).await });
        }
        Ok(loader)
    }

    async fn execute_for_guards(&self, encode: impl Fn(Guard) -> Pipeline) -> Result<Vec<Value>> {
        execute_all(&self.client, self.guards.iter().copied().map(encode).collect()).await
    }

    async fn claim_slots(&self, config: &LoaderConfig) -> Result<()> {
        // A clock that is stopped before the claim belongs to a run that the claim supersedes.
        let clock_ms = read_import_clock(&self.client).await?;
        self.execute_for_guards(Guard::encode_claim).await?;
        // A transaction of the previous run can arrive just before the claim.
        self.check_empty(config).await?;
        if let Some(clock_ms) = clock_ms {
            tracing::warn!(
                clock_ms,
                "releasing the expiry clock, which an earlier import has left stopped"
            );
            release_import_clock(&self.client, clock_ms).await?;
            // The guards' TTL was counted from the stopped clock.
            self.execute_for_guards(Guard::encode_claim).await?;
        }
        // Another run can have started and ended while this one was paused within its claim.
        self.check_guards().await
    }

    async fn check_empty(&self, config: &LoaderConfig) -> Result<()> {
        if config.overwrites {
            return Ok(());
        }
        let slots = config.shared_input.as_ref().map(|_| &config.slots[..]);
        self.client.check_empty(slots, config.nonempty_cluster_advice).await
    }

    async fn check_guards(&self) -> Result<()> {
        let values = self.execute_for_guards(|guard| guard.encode_query("GET")).await?;
        self.guards.iter().zip(&values).try_for_each(|(guard, value)| guard.check_value(value))
    }

    /// Returns the time of [`Self::start`] on the clock by which the cluster expires keys.
    pub async fn read_start_time_ms(&self) -> Result<u64> {
        let guard = self.guards.first().context("no slot is selected")?;
        let queries = ["PEXPIRETIME", "PTTL"].map(|name| guard.encode_query(name));
        match execute_all(&self.client, queries.into()).await?[..] {
            [Value::Integer(deadline_ms @ 0..), Value::Integer(ttl_ms @ 0..)] => Ok(deadline_ms
                .unsigned_abs()
                .saturating_sub(ttl_ms.unsigned_abs().max(GUARD_TTL_MS))),
            _ => bail!("key {} has been deleted", quote_bytes(&guard.format_key())),
        }
    }

    pub fn get_queue(&self) -> Arc<WriteQueue> {
        self.queue.clone()
    }

    pub fn get_unconfirmed_keys(&self) -> UnconfirmedKeys {
        self.unconfirmed_keys.clone()
    }

    /// Returns a client that changes settings and functions only until this run ends or is superseded.
    pub fn get_guarded_client(&self) -> ClusterClient {
        self.client.with_guard(self.guards.first().copied())
    }

    /// [`Self::run_writers`], and then [`Self::release_slots`].
    pub async fn run<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.run_writers(work).await;
        let cleanup = self.release_slots().await;
        result.and_then(|value| cleanup.map(|()| value))
    }

    /// Runs `work` until it ends, a writer fails, this run is superseded or a signal arrives. Then
    /// stops the writers. `work` must wait for the writes that it queues.
    pub async fn run_writers<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = tokio::select! {
            result = self.stop_signals.run(work) => result,
            Some(result) = self.writers.join_next() => {
                Err(result?.expect_err("a writer returns only an error"))
            }
            Err(error) = monitor_guards(&self.client, &self.guards) => Err(error),
        };
        self.writers.shutdown().await;
        let value = result?;
        self.check_guards().await?;
        self.complete_part().await.map(|()| value)
    }

    async fn complete_part(&self) -> Result<()> {
        let Some(completion) = &self.completion else { return Ok(()) };
        // The reply to SET would be ambiguous after a retry.
        let replies = self.execute_for_guards(|guard| guard.encode_completion(completion)).await?;
        (self.guards.iter().zip(replies.chunks(2)))
            .try_for_each(|(guard, replies)| guard.check_value_equals(&replies[1], completion))
    }

    /// Deletes this run's guards, which aborts its unfinished transactions, and then its markers.
    pub async fn release_slots(&self) -> Result<()> {
        self.execute_for_guards(Guard::encode_release).await?;
        self.markers.delete_all(&self.client).await
    }

    /// Returns the number of transactions whose commit only a marker confirmed.
    pub fn count_lost_replies(&self) -> u64 {
        self.markers.lost_reply_count.load(Relaxed)
    }
}

/// Ends a superseded run that has nothing to write. An outage is left to the writers.
async fn monitor_guards(client: &ClusterClient, guards: &[Guard]) -> Result<()> {
    for guard in guards.iter().cycle() {
        tokio::time::sleep(GUARD_CHECK_INTERVAL).await;
        if let Ok(values) = execute_all(client, vec![guard.encode_query("GET")]).await {
            guard.check_value(&values[0])?;
        }
    }
    Ok(())
}
