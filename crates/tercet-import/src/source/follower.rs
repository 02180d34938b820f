//! Replication of one source shard, across disconnections and failovers of the source.

use std::io::{self, BufRead, Read};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tercet_data::stream::DeduplicationLimits;
use tercet_loader::{Connection, Retry, Write, quote_bytes};
use tercet_migration::rdb_input::check_database;
use tercet_migration::replication::{Position, ReplicationStream};
use tercet_migration::topology::{Info, Shard, read_server_time_ms, read_text};
use tercet_migration::upstream::{Upstream, monitor_upstream};
use tercet_resp::{RequestParser, Value, encode_request, hash_slot};
use tokio::runtime::Handle;

use super::commands::{CommandKind, SourceState, translate_command};
use super::cross_slot::queue_cross_slot_command;
use super::rewrite::rewrite_sort_patterns;
use super::snapshot::import_snapshot;
use crate::session::Sink;
use crate::uncertain_keys::OverwriteDetector;

const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const PRIMARY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Each snapshot costs the source a fork, so an importer that cannot keep up must not loop.
pub const MAX_SNAPSHOT_COUNT: u32 = 5;

#[derive(Clone, Default)]
pub struct Progress {
    /// The end of the commands that are queued. `None` until a snapshot is complete.
    pub position: Option<Position>,
    pub write_count: u64,
    pub ephemeral_command_count: u64,
    pub cross_slot_command_count: u64,
    /// When the last write arrived that expiry cannot have caused.
    pub last_client_write_time: Option<Instant>,
    database: u64,
    snapshot_count: u32,
    overwrite_detector: OverwriteDetector,
    /// As of `connection_time`.
    source: SourceState,
    connection_time: Option<Instant>,
}

/// False also if the user may not read the settings.
async fn has_default_deduplication_limits(connection: &mut Connection) -> Result<bool> {
    let limits = DeduplicationLimits::default();
    let mut is_default = true;
    for (name, expected) in [
        ("stream-idmp-duration", limits.duration_seconds.to_string()),
        ("stream-idmp-maxsize", limits.max_message_count.to_string()),
    ] {
        let reply = connection.call(&["CONFIG", "GET", name]).await?;
        is_default &= reply.get_field(name).and_then(Value::as_str) == Some(&expected);
    }
    Ok(is_default)
}

/// Changes with the primary's process, and with each `CONFIG SET`. `None` unless its limits are Tercet's.
async fn read_settings_version(shard: &Shard) -> Result<Option<String>> {
    let mut connection = shard.connect_to_primary().await?;
    let info = Info::read(&mut connection).await?;
    if info.parse_version("redis_version") < Some((8, 6)) {
        return Ok(None);
    }
    let statistics = Info::new(read_text(&mut connection, &["INFO", "commandstats"]).await?);
    let [set_calls, reset_calls] = ["cmdstat_config|set", "cmdstat_config|resetstat"]
        .map(|name| statistics.find_field(name).unwrap_or_default());
    let version = format!("{} {set_calls} {reset_calls}", info.get_field("run_id")?);
    Ok(has_default_deduplication_limits(&mut connection).await?.then_some(version))
}

pub struct Follower {
    pub shard: Shard,
    sink: Arc<Sink>,
    progress: Mutex<Progress>,
    /// From before the first connection.
    settings_version: OnceLock<Option<String>>,
}

impl Follower {
    pub fn new(shard: Shard, sink: Arc<Sink>) -> Arc<Self> {
        Arc::new(Self {
            shard,
            sink,
            progress: Mutex::default(),
            settings_version: OnceLock::new(),
        })
    }

    /// Whether the primary has had Tercet's `stream-idmp-*` settings throughout.
    pub async fn has_kept_default_limits(&self) -> Result<bool> {
        let version = read_settings_version(&self.shard).await?;
        Ok(version.is_some() && self.settings_version.get() == Some(&version))
    }

    pub fn get_progress(&self) -> Progress {
        self.progress.lock().clone()
    }

    /// Returns only an error.
    pub async fn follow_shard(self: Arc<Self>) -> Result<()> {
        tokio::try_join!(self.read_streams(), self.monitor_primary()).map(drop)
    }

    /// Keeps the shard's addresses current, and fails once it has had no primary for too long.
    async fn monitor_primary(&self) -> Result<()> {
        let mut retry = Retry::default();
        loop {
            tokio::time::sleep(PRIMARY_CHECK_INTERVAL).await;
            match self.shard.connect_to_primary().await {
                Err(error) if error.is::<io::Error>() => retry.wait_after(error).await?,
                _ => retry = Retry::default(),
            }
        }
    }

    /// A deposed primary keeps its connections open.
    async fn wait_for_failover(&self, primary_address: &str) -> io::Error {
        while self.shard.get_primary_address() == primary_address {
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
        io::Error::other("the shard has another primary")
    }

    async fn read_streams(self: &Arc<Self>) -> Result<()> {
        loop {
            let (follower, (mut stream, is_replica)) = (self.clone(), self.request_stream().await?);
            let reader =
                move || (follower.read_stream(&mut stream, is_replica), stream.is_disconnected());
            let (result, is_disconnected) = tokio::task::spawn_blocking(reader).await?;
            let address = self.shard.get_primary_address();
            match result {
                Err(error) if is_disconnected => {
                    tracing::warn!(address, "reconnecting to the source: {}", error.root_cause());
                }
                result => return result.with_context(|| format!("source {address}")),
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Also returns whether the stream comes from a replica.
    async fn request_stream(self: &Arc<Self>) -> Result<(ReplicationStream, bool)> {
        let mut retry = Retry::default();
        loop {
            let attempt = async {
                if self.settings_version.get().is_none() {
                    _ = self.settings_version.set(read_settings_version(&self.shard).await?);
                }
                let Upstream { address, info, mut connection } =
                    Upstream::select(&self.shard).await?;
                let primary_address = self.shard.get_primary_address();
                let source = SourceState {
                    now_ms: read_server_time_ms(&mut connection).await?,
                    is_redis_6: info.get_field("redis_version")?.starts_with("6."),
                    is_valkey: info.find_field("valkey_version").is_some(),
                    is_standalone: info.get_field("cluster_enabled")? == "0",
                    has_other_deduplication_limits: info.parse_version("redis_version")
                        >= Some((8, 6))
                        && !has_default_deduplication_limits(&mut connection).await?,
                };
                self.progress.lock().source = source;
                self.progress.lock().connection_time = Some(Instant::now());
                let follower = self.clone();
                let disconnection = async move {
                    let get_offset = || Some(follower.get_progress().position?.offset);
                    tokio::select! {
                        error = monitor_upstream(&follower.shard.connector, &address, get_offset) => error,
                        error = follower.wait_for_failover(&primary_address) => error,
                    }
                };
                let is_replica = info.get_field("role")? != "master";
                let position = match self.get_progress().position {
                    None if is_replica => Some(info.get_position()?),
                    position => position,
                };
                let stream =
                    ReplicationStream::request(connection, position, disconnection).await?;
                anyhow::Ok((stream, is_replica))
            };
            match attempt.await {
                Ok(stream) => return Ok(stream),
                Err(error) => retry.wait_after(error).await?,
            }
        }
    }

    fn copy_snapshot(&self, stream: &mut ReplicationStream) -> Result<()> {
        self.start_snapshot()?;
        let slots = Some(&self.shard.slots);
        let database = stream.read_snapshot(|data| import_snapshot(data, slots, &self.sink))?;
        self.progress.lock().database = database;
        Ok(())
    }

    async fn request_primary_snapshot(self: &Arc<Self>) -> Result<ReplicationStream> {
        let Upstream { address, connection, .. } = Upstream::select_primary(&self.shard).await?;
        let follower = self.clone();
        let failover = async move { follower.wait_for_failover(&address).await };
        ReplicationStream::request_snapshot(connection, failover).await
    }

    /// Copies a snapshot of the primary, and advances a replica's `stream` from `start` to the
    /// snapshot's position, which it returns.
    fn copy_primary_snapshot(
        self: &Arc<Self>,
        stream: &mut ReplicationStream,
        start: &Position,
    ) -> Result<Position> {
        let mut snapshot = match Handle::current().block_on(self.request_primary_snapshot()) {
            Err(error) if error.is::<io::Error>() => {
                return Err(stream.disconnect(format!("{error:#}")));
            }
            result => result?,
        };
        let result = snapshot.read_psync_reply().and_then(|(position, _)| {
            // The primary can have changed, or have shared a snapshot that was in progress.
            if position.replication_id != start.replication_id || position.offset < start.offset {
                let reason = format!("the snapshot at {position:?} does not follow {start:?}");
                return Err(snapshot.disconnect(reason));
            }
            self.copy_snapshot(&mut snapshot).map(|()| position)
        });
        let position = match result {
            Err(error) if snapshot.is_disconnected() => {
                return Err(stream.disconnect(format!("{error:#}")));
            }
            result => result?,
        };
        drop(snapshot);
        // If `stream` has broken meanwhile, the next one resumes from here.
        self.progress.lock().position = Some(position.clone());
        io::copy(&mut stream.take(position.offset - start.offset), &mut io::sink())?;
        Ok(position)
    }

    fn read_stream(
        self: &Arc<Self>,
        stream: &mut ReplicationStream,
        is_replica: bool,
    ) -> Result<()> {
        let (mut position, has_snapshot) = stream.read_psync_reply()?;
        if has_snapshot && is_replica {
            self.progress.lock().position = None;
            return Err(stream.disconnect("the replica's backlog lacks the offset".to_owned()));
        } else if has_snapshot {
            self.copy_snapshot(stream)?;
        } else if self.get_progress().position.is_none() {
            position = self.copy_primary_snapshot(stream, &position)?;
        }
        let mut progress = self.get_progress();
        let (mut parser, mut input) = (RequestParser::default(), Vec::new());
        loop {
            progress.position = Some(position.clone());
            *self.progress.lock() = progress.clone();
            let chunk = stream.fill_buf()?;
            let chunk_length = chunk.len();
            input.extend_from_slice(chunk);
            stream.consume(chunk_length);
            let elapsed_ms =
                progress.connection_time.map_or(0, |time| time.elapsed().as_millis() as u64);
            let (mut offset, now_ms) = (0, progress.source.now_ms + elapsed_ms);
            while let Some(request) = parser.parse(&input[offset..])? {
                let (arguments, bytes) = (&request.arguments, &input[offset..][..request.length]);
                if !arguments.is_empty() {
                    self.queue_command(arguments, bytes, now_ms, &mut progress).with_context(
                        || {
                            let words: Vec<_> =
                                arguments.iter().take(2).map(|word| quote_bytes(word)).collect();
                            format!("command {} at offset {}", words.join(" "), position.offset)
                        },
                    )?;
                }
                offset += request.length;
                position.offset += request.length as u64;
            }
            input.drain(..offset);
        }
    }

    fn start_snapshot(&self) -> Result<()> {
        let mut progress = self.progress.lock();
        progress.position = None;
        progress.snapshot_count += 1;
        anyhow::ensure!(
            progress.snapshot_count <= MAX_SNAPSHOT_COUNT,
            "replication failed after each of {MAX_SNAPSHOT_COUNT} snapshots; raise the source's \
             client-output-buffer-limit for replicas and its repl-backlog-size"
        );
        if progress.snapshot_count > 1 {
            let address = self.shard.get_primary_address();
            tracing::warn!(address, "the source cannot resume; copying the shard again");
            self.clear_slots();
        }
        Ok(())
    }

    fn clear_slots(&self) {
        self.sink.uncertain_keys.record_flush();
        self.shard.slots.iter().for_each(|slot| self.sink.queue.push_clear(slot));
    }

    fn queue_command(
        &self,
        arguments: &[&[u8]],
        request: &[u8],
        now_ms: u64,
        progress: &mut Progress,
    ) -> Result<()> {
        let source = SourceState { now_ms, ..progress.source };
        if let Some(key) = progress.overwrite_detector.check_command(arguments) {
            self.sink.uncertain_keys.add_key(key);
        }
        let is_uncertain = self.sink.uncertain_keys.record_command(arguments, source);
        let write = if is_uncertain { Write::UncertainCommand } else { Write::ReplayedCommand };
        let sort_arguments =
            source.is_standalone.then(|| rewrite_sort_patterns(arguments)).flatten();
        let mut sort_request = Vec::new();
        let (arguments, request) = match &sort_arguments {
            Some(arguments) => {
                encode_request(&mut sort_request, arguments);
                (&arguments[..], &sort_request[..])
            }
            None => (arguments, request),
        };
        let kind = translate_command(arguments, request, source, |key, request| {
            let slot = hash_slot(key);
            check_database(progress.database)?;
            self.shard.slots.check_contains(slot)?;
            self.sink.queue.push_write(slot, write, key, request);
            progress.write_count += 1;
            Ok(())
        })?;
        match kind {
            CommandKind::Write | CommandKind::LibraryChange => {
                progress.last_client_write_time = Some(Instant::now())
            }
            CommandKind::CrossSlot => {
                check_database(progress.database)?;
                if progress.cross_slot_command_count == 0 {
                    let name = quote_bytes(arguments[0]);
                    tracing::warn!(
                        "a client has sent {name} for keys in several slots, which Tercet will refuse with CROSSSLOT"
                    );
                }
                queue_cross_slot_command(arguments, is_uncertain, &self.sink)?;
                progress.cross_slot_command_count += 1;
                progress.write_count += 1;
                progress.last_client_write_time = Some(Instant::now());
            }
            CommandKind::Flush => {
                if progress.database == 0 || arguments[0].eq_ignore_ascii_case(b"FLUSHALL") {
                    self.clear_slots();
                }
            }
            CommandKind::FlushSlots(slots) => {
                self.sink.uncertain_keys.record_flush();
                let is_owned = |slot: &u16| self.shard.slots.contains(*slot);
                slots
                    .into_iter()
                    .filter(is_owned)
                    .for_each(|slot| self.sink.queue.push_clear(slot));
            }
            CommandKind::Select(database) => progress.database = database,
            CommandKind::Ephemeral => progress.ephemeral_command_count += 1,
            CommandKind::Deletion | CommandKind::Control => {}
        }
        Ok(())
    }
}
