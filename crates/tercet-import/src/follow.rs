//! Following a live source, and the cut-over.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_loader::{
    ClockLease, ClusterClient, ReplacementWriter, StopSignals, release_import_clock,
    set_import_clock,
};
use tercet_migration::lsn_file::{ShardPositions, write_lsn_file};
use tercet_migration::replication::Position;
use tercet_migration::topology::{Info, Shard};
use tercet_migration::{Libraries, print_line, run_with_progress};
use tercet_reader::Source;
use tercet_resp::hash_slot;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::ImportArgs;
use crate::preflight::check_shard;
use crate::session::{POLL_INTERVAL, Session, Sink};
use crate::source::follower::{Follower, Progress};
use crate::uncertain_keys::{Versions, fetch_versions, find_equal_hashes};

/// A cut-over is refused unless the source has taken no write for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(200);
/// Allows for a source replica whose clock is behind, and that is promoted early in the import.
const CLOCK_MARGIN_MS: i64 = 60_000;

struct Migration {
    followers: Vec<Arc<Follower>>,
    sink: Arc<Sink>,
    /// Every library that this import may have loaded, also in a cut-over that was refused.
    loaded_libraries: Mutex<Libraries>,
}

pub async fn follow_source(
    args: &ImportArgs,
    shards: Vec<Shard>,
    client: ClusterClient,
    storage: &Source,
) -> Result<()> {
    let cut_over_requests = signal(SignalKind::user_defined1())?;
    if let Some(path) = &args.lsn_file {
        // This finds a wrong path early, and invalidates the file of an earlier import.
        std::fs::write(path, "").with_context(|| format!("cannot write {}", path.display()))?;
    }
    let check = async {
        try_join_all(shards.iter().map(check_shard)).await?;
        let times_ms = try_join_all(shards.iter().map(Shard::read_time_ms)).await?;
        Ok((read_libraries(&shards).await?, times_ms))
    };
    let (first_libraries, times_ms) =
        StopSignals::listen()?.run(check).await.context("nothing was written")?;
    let clock_ms = times_ms.into_iter().min().expect("a shard exists") - CLOCK_MARGIN_MS;
    let session =
        Session::start(args, client.clone(), storage.clone(), Some(clock_ms.try_into()?)).await?;
    let sink = session.sink.clone();
    let followers = shards.into_iter().map(|shard| Follower::new(shard, sink.clone())).collect();
    let migration = Migration { followers, sink, loaded_libraries: first_libraries.clone().into() };
    let is_clock_request_pending = Cell::new(false);
    let controller = storage.controller.clone();
    let lease =
        ClockLease::new(client.clone(), controller, clock_ms.try_into()?, args.lease_seconds);
    let follow = async {
        // As on a replica, only the source may expire keys. Otherwise a key would be lost whenever
        // the command that extends its TTL arrives after the old deadline.
        is_clock_request_pending.set(true);
        set_import_clock(&migration.sink.client, clock_ms).await?;
        is_clock_request_pending.set(false);
        tokio::select! {
            Err(error) = try_join_all(migration.followers.iter().cloned().map(Follower::follow_shard)) => Err(error),
            result = migration.serve_cut_over_requests(cut_over_requests) => Ok(result),
        }
    };
    let import = async {
        // They precede the keys, since Tercet could refuse one.
        first_libraries.load_into(&migration.sink.client).await?;
        lease.acquire(&migration.sink.client).await?;
        lease.hold_during(follow).await
    };
    // Only an actual change makes the cluster refuse an abandoned request to stop the clock.
    let complete_clock_request = async {
        if is_clock_request_pending.get() {
            _ = set_import_clock(&migration.sink.client, clock_ms).await;
        }
    };
    let import = run_with_progress(import, async || migration.format_progress().await);
    let result = session.run(import, complete_clock_request).await;
    // While the clock is stopped, not even expiry writes to the logs.
    let result = match (result, &args.lsn_file) {
        (Ok((time, positions)), Some(path)) => {
            lease.hold_during(write_lsn_file(path, storage, &positions)).await.map(|()| time)
        }
        (result, _) => result.map(|(time, _)| time),
    };
    let release_result = release_import_clock(&client, clock_ms).await;
    lease.release().await;
    if let Err(error) = &release_result {
        tracing::error!("keys do not expire until the import's lease has ended: {error:#}");
    }
    let request_time = result?;
    release_result?;
    let ephemeral_count = migration.sum_progress(|progress| progress.ephemeral_command_count);
    if ephemeral_count > 0 {
        print_line(format_args!(
            "{ephemeral_count} PUBLISH and SCRIPT commands were not forwarded."
        ));
    }
    let cross_slot_count = migration.sum_progress(|progress| progress.cross_slot_command_count);
    if cross_slot_count > 0 {
        print_line(format_args!(
            "{cross_slot_count} commands had keys in several slots. Tercet refuses those from clients."
        ));
    }
    print_line(format_args!(
        "Cut-over complete in {} ms, after {} keys and {} writes. Clients may now use Tercet.",
        request_time.elapsed().as_millis(),
        migration.sink.key_count.load(Relaxed),
        migration.sum_progress(|progress| progress.write_count)
    ));
    Ok(())
}

async fn read_libraries(shards: impl IntoIterator<Item = &Shard>) -> Result<Libraries> {
    let mut libraries = Libraries::default();
    for shard in shards {
        let reply = shard.connect_to_primary().await?.call(&["FUNCTION", "DUMP"]).await?;
        // Redis 6.2 has no functions.
        if !reply.as_error().is_some_and(|error| error.starts_with("ERR unknown command")) {
            libraries.add_dump(&reply)?;
        }
    }
    Ok(libraries)
}

/// Returns the bytes of the primary's stream up to `end` that `follower` has not queued.
fn count_unread_bytes(follower: &Follower, end: &Position) -> Result<u64> {
    let address = follower.shard.get_primary_address();
    let position = follower.get_progress().position;
    let position = position.with_context(|| format!("the snapshot of {address} is incomplete"))?;
    ensure!(position.replication_id == end.replication_id, "not yet connected to {address}");
    Ok(end.offset.saturating_sub(position.offset))
}

async fn read_end_position(follower: &Follower) -> Result<Position> {
    Info::read(&mut follower.shard.connect_to_primary().await?).await?.get_position()
}

/// Waits until `follower` has queued everything that its primary executed before this call.
async fn wait_for_stream_end(follower: &Follower) -> Result<()> {
    let end = read_end_position(follower).await?;
    while count_unread_bytes(follower, &end)? > 0 {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Blocks the thread while the queue is full.
fn queue_versions(versions: &Versions, sink: &Sink) {
    let mut writer = ReplacementWriter::new(&sink.queue);
    let mut entries = Vec::from_iter(versions);
    entries.sort_by_cached_key(|(key, _)| hash_slot(key));
    for (key, version) in entries {
        match version {
            Some((value, deadline_ms)) => writer.replace_key(key, value, *deadline_ms),
            None => writer.delete_key(key),
        }
    }
    writer.flush_batch();
    versions.keys().for_each(|key| sink.uncertain_keys.finish_fetch(key));
}

impl Migration {
    fn sum_progress(&self, get_count: impl Fn(Progress) -> u64) -> u64 {
        self.followers.iter().map(|follower| get_count(follower.get_progress())).sum()
    }

    /// Returns the time of the first request that succeeds, and the result of [`Self::cut_over`].
    async fn serve_cut_over_requests(&self, mut requests: Signal) -> (Instant, ShardPositions) {
        loop {
            requests.recv().await;
            let request_time = Instant::now();
            match self.cut_over().await {
                Ok(positions) => return (request_time, positions),
                Err(error) => {
                    print_line(format_args!("Cut-over refused: {error:#}. Still following."))
                }
            }
        }
    }

    async fn wait_for_stream_ends(&self) -> Result<()> {
        try_join_all(self.followers.iter().map(|follower| wait_for_stream_end(follower))).await?;
        Ok(())
    }

    /// Returns the positions up to which Tercet has the source's writes.
    async fn cut_over(&self) -> Result<ShardPositions> {
        self.wait_for_stream_ends().await?;
        let quiet_start = Instant::now();
        self.copy_libraries().await?;
        self.sink.wait_for_commits().await;
        tokio::time::sleep_until((quiet_start + QUIET_PERIOD).into()).await;
        loop {
            Shard::confirm_primaries(self.followers.iter().map(|follower| &follower.shard)).await?;
            let positions = self.check_quiet(quiet_start).await?;
            let uncertain_keys = &self.sink.uncertain_keys;
            for follower in &self.followers {
                if uncertain_keys.has_deduplicated_streams()
                    && !follower.has_kept_default_limits().await?
                {
                    uncertain_keys.add_deduplicated_streams();
                }
            }
            let keys = uncertain_keys.start_fetch();
            if keys.is_empty() {
                return Ok(positions);
            }
            print_line(format_args!(
                "Copying {} keys again, whose commands may have had another result in Tercet.",
                keys.len()
            ));
            try_join_all(
                self.followers
                    .iter()
                    .map(|follower| self.copy_keys(&follower.shard, &keys, quiet_start)),
            )
            .await?;
        }
    }

    /// Commits the source's writes so far. Fails if a client has written since `quiet_start`.
    async fn check_quiet(&self, quiet_start: Instant) -> Result<ShardPositions> {
        self.wait_for_stream_ends().await?;
        self.sink.wait_for_commits().await;
        let mut positions = ShardPositions::new();
        for follower in &self.followers {
            let (progress, address) =
                (follower.get_progress(), follower.shard.get_primary_address());
            let position = progress
                .position
                .with_context(|| format!("{address} has started another snapshot"))?;
            ensure!(
                progress.last_client_write_time.is_none_or(|time| time < quiet_start),
                "clients still write to {address}"
            );
            positions.insert(follower.shard.get_first_slot(), position);
        }
        Ok(positions)
    }

    /// Replaces those of `keys` that `shard` owns with their values there.
    async fn copy_keys(&self, shard: &Shard, keys: &[Vec<u8>], quiet_start: Instant) -> Result<()> {
        let mut keys: Vec<_> =
            keys.iter().filter(|key| shard.slots.contains(hash_slot(key))).cloned().collect();
        // A slot's keys then share a transaction.
        keys.sort_by_cached_key(|key| hash_slot(key));
        while !keys.is_empty() {
            let (mut versions, sink) = (fetch_versions(shard, &mut keys).await?, self.sink.clone());
            // A write that a value already includes must not be replayed after it.
            self.check_quiet(quiet_start).await?;
            for key in find_equal_hashes(&sink.client, &versions).await? {
                versions.remove(&key);
                sink.uncertain_keys.finish_fetch(&key);
            }
            tokio::task::spawn_blocking(move || queue_versions(&versions, &sink)).await?;
        }
        Ok(())
    }

    async fn copy_libraries(&self) -> Result<()> {
        let libraries =
            read_libraries(self.followers.iter().map(|follower| &follower.shard)).await?;
        let previous = self.loaded_libraries.lock().clone();
        self.loaded_libraries.lock().merge_from(&libraries);
        libraries.replace_in(&self.sink.client, &previous).await
    }

    async fn format_progress(&self) -> String {
        let queued_bytes = self.sink.queue.get_size_bytes();
        let shard_count = self.followers.len() as u64;
        let following_count = self.sum_progress(|progress| progress.position.is_some().into());
        if following_count < shard_count {
            return format!(
                "Copying: {following_count} of {shard_count} snapshots read, {} keys, {}; {} queued.",
                self.sink.key_count.load(Relaxed),
                ByteSize(self.sink.snapshot_bytes.load(Relaxed)),
                ByteSize(queued_bytes)
            );
        }
        let lag = self.sink.queue.find_oldest_write().map_or(Duration::ZERO, |time| time.elapsed());
        let queries = self.followers.iter().map(|follower| async move {
            count_unread_bytes(follower, &read_end_position(follower).await?)
        });
        match try_join_all(queries).await {
            Ok(unread_bytes) => format!(
                "Following: {} writes, lag {} ms and {}. To cut over: kill -USR1 {}",
                self.sum_progress(|progress| progress.write_count),
                lag.as_millis(),
                ByteSize(queued_bytes + unread_bytes.iter().sum::<u64>()),
                std::process::id()
            ),
            Err(error) => format!("Lag unknown: {error:#}."),
        }
    }
}
