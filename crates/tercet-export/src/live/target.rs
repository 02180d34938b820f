//! Requests to the primaries of the target cluster, across its failovers.

use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_loader::{Connection, Pipeline, Retry, check_transient_errors};
use tercet_log::Slot;
use tercet_migration::Libraries;
use tercet_migration::topology::{Info, Shard};
use tercet_rdb::{Dialect, ListpackSuffix, ValueFormat};
use tercet_resp::{SLOT_COUNT, Value, hash_slot};

use super::script::{self, Marker, MarkerFormat, format_marker_key};
use crate::compatibility::check_libraries;

const REPLICATION_TIMEOUT_MS: &str = "2000";

struct Primary {
    shard: Shard,
    suffix: ListpackSuffix,
    idle_connections: Mutex<Vec<Connection>>,
}

pub struct Target {
    primaries: Vec<Primary>,
    pub dialect: Dialect,
    has_producers: bool,
}

pub struct SlotContents {
    pub slot: Slot,
    /// Empty if the slot has none.
    pub marker: Marker,
    /// The exporter's own keys do not count.
    pub has_keys: bool,
}

/// Fails at the first error reply.
async fn exchange_pipelines(
    connection: &mut Connection,
    pipelines: &[&Pipeline],
) -> Result<Vec<Vec<Value>>> {
    let requests: Vec<_> = pipelines.iter().map(|pipeline| &*pipeline.requests).collect();
    let reply_count = pipelines.iter().map(|pipeline| pipeline.count_commands()).sum();
    let mut replies = connection.exchange(&requests, reply_count).await?.into_iter();
    let take_replies = |pipeline: &&Pipeline| {
        let replies: Vec<_> = replies.by_ref().take(pipeline.count_commands()).collect();
        check_transient_errors(&replies)?;
        match replies.iter().find_map(Value::as_error) {
            Some(error) => bail!("slot {}: {error}", pipeline.slot),
            None => Ok(replies),
        }
    };
    pipelines.iter().map(take_replies).collect()
}

async fn call_checked(connection: &mut Connection, arguments: &[&[u8]]) -> Result<Value> {
    let reply = connection.call(arguments).await?;
    check_transient_errors(std::slice::from_ref(&reply))?;
    ensure!(reply.as_error().is_none(), "{}: {reply:?}", arguments[0].escape_ascii());
    Ok(reply)
}

/// Waits for at least `replica_count` replicas to have the last write of `connection`.
async fn wait_for_replication(connection: &mut Connection, replica_count: usize) -> Result<()> {
    let connected_count = Info::read(connection).await?.list_replica_addresses().count();
    let count = replica_count.max(connected_count).to_string();
    let request = ["WAIT", &count, REPLICATION_TIMEOUT_MS].map(str::as_bytes);
    let reply = call_checked(connection, &request).await?;
    let message = format!("its replicas are more than {REPLICATION_TIMEOUT_MS} ms behind");
    ensure!(reply.as_integer() >= count.parse().ok(), io::Error::other(message));
    Ok(())
}

impl Primary {
    async fn connect(&self) -> Result<Connection> {
        let mut connection = self.shard.connect_to_primary().await?;
        for source in script::SOURCES {
            call_checked(&mut connection, &[b"SCRIPT", b"LOAD", source.as_bytes()]).await?;
        }
        Ok(connection)
    }

    fn describe(&self) -> String {
        format!("target {}", self.shard.get_primary_address())
    }

    /// Repeats the pipelines until each has all of its replies. They must be idempotent.
    async fn execute_pipelines(&self, pipelines: &[&Pipeline]) -> Result<Vec<Vec<Value>>> {
        let mut retry = Retry::default();
        loop {
            match self.try_execute_pipelines(pipelines).await {
                Ok(replies) => return Ok(replies),
                Err(error) => retry.wait_after(error).await.with_context(|| self.describe())?,
            }
        }
    }

    async fn try_execute_pipelines(&self, pipelines: &[&Pipeline]) -> Result<Vec<Vec<Value>>> {
        if pipelines.is_empty() {
            return Ok(Vec::new());
        }
        let idle_connection = self.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let result = exchange_pipelines(&mut connection, pipelines).await;
        match result {
            Ok(_) => self.idle_connections.lock().push(connection),
            Err(_) => self.idle_connections.lock().clear(),
        }
        result
    }

    /// A missing marker gets a value that is new in each attempt. No call of the script expects
    /// that value unless it was read here, so none can match after the markers have been deleted.
    async fn read_markers(&self, format: &MarkerFormat) -> Result<Option<Vec<(Slot, Marker)>>> {
        let mut retry = Retry::default();
        loop {
            // A deposed primary can still answer on an old connection.
            self.idle_connections.lock().clear();
            let initial = format.generate_unique();
            let encode = |slot| {
                let key = format_marker_key(slot);
                format.encode_conditional(
                    slot,
                    &format.run_id,
                    &["SET", &key, &initial.0, "NX", "GET"],
                )
            };
            let pipelines: Vec<_> = self.shard.slots.iter().map(encode).collect();
            let parse = |(slot, replies): (Slot, Vec<Value>)| {
                let value = replies[0].as_array()?.first().and_then(Value::as_str);
                Some((slot, Marker(value.unwrap_or(&initial.0).to_owned())))
            };
            match self.try_execute_pipelines(&Vec::from_iter(&pipelines)).await {
                Ok(replies) => {
                    return Ok(self.shard.slots.iter().zip(replies).map(parse).collect());
                }
                Err(error) => retry.wait_after(error).await.with_context(|| self.describe())?,
            }
        }
    }

    /// The suffix changed in patch releases, so the server's version does not tell.
    async fn detect_suffix(&self) -> Result<ListpackSuffix> {
        const SCRIPT: &str = "redis.call('XADD', KEYS[1], '1-1', 'name', ARGV[1]) \
            local payload = redis.call('DUMP', KEYS[1]) redis.call('DEL', KEYS[1]) return payload";
        let slot = self.shard.get_first_slot();
        let (key, value) =
            (format_marker_key(slot) + ":probe", "x".repeat(ListpackSuffix::PROBE_BYTES));
        let probe =
            Pipeline::from_command(slot, &["EVAL", SCRIPT, "1", &key, &value].map(str::as_bytes));
        let replies = self.execute_pipelines(&[&probe]).await?;
        ListpackSuffix::detect_from_dump(replies[0][0].as_bytes().unwrap_or_default())
            .with_context(|| format!("{} has an unknown encoding of streams", self.describe()))
    }

    /// Loads `libraries`, and waits until the replicas have every write so far.
    async fn prepare_cut_over(&self, format: &MarkerFormat, libraries: &Libraries) -> Result<()> {
        let (mut connection, replica_count) = self.shard.count_replicas().await?;
        let slot = self.shard.get_first_slot();
        let key = format.format_run_key(slot);
        // The end of this run will abort the transaction if it arrives late.
        call_checked(&mut connection, &[b"WATCH", key.as_bytes()]).await?;
        let run_id = call_checked(&mut connection, &[b"GET", key.as_bytes()]).await?;
        ensure!(run_id.as_str() == Some(&format.run_id), "its key {key} has changed");
        let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
        pipeline.add_command(&[b"FUNCTION", b"RESTORE", &libraries.encode_payload(), b"FLUSH"]);
        pipeline.add_command(&[b"APPEND", key.as_bytes(), b""]);
        pipeline.add_command(&[b"EXEC"]);
        let result = exchange_pipelines(&mut connection, &[&pipeline]).await?.remove(0).remove(3);
        ensure!(
            result.as_array().is_some_and(|results| results[0].is_ok()),
            "FUNCTION RESTORE: {result:?}"
        );
        wait_for_replication(&mut connection, replica_count).await
    }

    async fn wait_for_replicas(&self, format: &MarkerFormat) -> Result<()> {
        let (mut connection, replica_count) = self.shard.count_replicas().await?;
        // WAIT covers the stream only up to its own connection's last write.
        let slot = self.shard.get_first_slot();
        let key = format.format_run_key(slot) + ":wait";
        let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
        pipeline.add_command(&[b"SET", key.as_bytes(), b""]);
        pipeline.add_command(&[b"UNLINK", key.as_bytes()]);
        pipeline.add_command(&[b"EXEC"]);
        exchange_pipelines(&mut connection, &[&pipeline]).await?;
        wait_for_replication(&mut connection, replica_count).await
    }
}

impl Target {
    pub async fn connect(shards: Vec<Shard>) -> Result<Self> {
        let info = Info::read(&mut shards[0].connect_to_primary().await?).await?;
        ensure!(
            info.get_field("cluster_enabled")? == "1",
            "the target is not a cluster; a standalone server can load the file of --rdb"
        );
        ensure!(
            info.parse_version("redis_version") >= Some((7, 2)),
            "the target is Redis {}, and at least 7.2 is required",
            info.get_field("redis_version")?
        );
        let is_valkey = info.find_field("valkey_version").is_some();
        let create_primary = async |shard| {
            let primary =
                Primary { shard, suffix: ListpackSuffix::Long, idle_connections: Mutex::default() };
            anyhow::Ok(Primary { suffix: primary.detect_suffix().await?, ..primary })
        };
        Ok(Self {
            primaries: try_join_all(shards.into_iter().map(&create_primary)).await?,
            dialect: if is_valkey { Dialect::Valkey } else { Dialect::Redis },
            has_producers: !is_valkey && info.parse_version("redis_version") >= Some((8, 6)),
        })
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = &Shard> {
        self.primaries.iter().map(|primary| &primary.shard)
    }

    pub fn get_value_format(&self, slot: Slot) -> ValueFormat {
        let primary = self.primaries.iter().find(|primary| primary.shard.slots.contains(slot));
        ValueFormat {
            dialect: self.dialect,
            suffix: primary.expect("each slot has a shard").suffix,
            has_producers: self.has_producers,
        }
    }

    /// Returns the replies of each pipeline. They must be idempotent. An error reply is an error.
    pub async fn execute_pipelines(&self, pipelines: &[Pipeline]) -> Result<Vec<Vec<Value>>> {
        let mut exchanges = Vec::new();
        for primary in &self.primaries {
            let is_owned =
                |(_, pipeline): &(usize, &Pipeline)| primary.shard.slots.contains(pipeline.slot);
            let (indexes, pipelines): (Vec<_>, Vec<_>) =
                pipelines.iter().enumerate().filter(is_owned).unzip();
            exchanges.push(async move {
                anyhow::Ok(indexes.into_iter().zip(primary.execute_pipelines(&pipelines).await?))
            });
        }
        let mut replies = vec![Vec::new(); pipelines.len()];
        for (index, pipeline_replies) in try_join_all(exchanges).await?.into_iter().flatten() {
            replies[index] = pipeline_replies;
        }
        Ok(replies)
    }

    /// Returns the contents of every slot, without creating markers.
    pub async fn inspect_slots(&self, format: &MarkerFormat) -> Result<Vec<SlotContents>> {
        let encode = |slot: Slot| {
            let mut pipeline =
                Pipeline::from_command(slot, &[b"GET", format_marker_key(slot).as_bytes()]);
            pipeline.add_command(&[b"CLUSTER", b"COUNTKEYSINSLOT", slot.to_string().as_bytes()]);
            let run_key = format.format_run_key(slot);
            if hash_slot(run_key.as_bytes()) == slot {
                pipeline.add_command(&[b"GET", run_key.as_bytes()]);
            }
            pipeline
        };
        let replies = self.execute_pipelines(&Vec::from_iter((0..SLOT_COUNT).map(encode))).await?;
        let parse = |(slot, replies): (Slot, Vec<Value>)| {
            let own_key_count =
                replies.iter().filter(|reply| matches!(reply, Value::Bulk(_))).count();
            SlotContents {
                slot,
                marker: Marker(replies[0].as_str().unwrap_or_default().to_owned()),
                has_keys: replies[1].as_integer() > Some(own_key_count as i64),
            }
        };
        Ok((0..SLOT_COUNT).zip(replies).map(parse).collect())
    }

    /// Returns the marker of every slot, from the current primaries, unless one lacks this run's key.
    pub async fn read_markers(&self, format: &MarkerFormat) -> Result<Option<Vec<(Slot, Marker)>>> {
        let reads = self.primaries.iter().map(|primary| primary.read_markers(format));
        let markers: Option<Vec<_>> = try_join_all(reads).await?.into_iter().collect();
        Ok(markers.map(|markers| markers.concat()))
    }

    pub async fn are_hyperloglogs(&self, keys: &BTreeSet<Vec<u8>>) -> Result<bool> {
        let encode =
            |key: &Vec<u8>| Pipeline::from_command(hash_slot(key), &[b"GETRANGE", key, b"0", b"3"]);
        let replies = self.execute_pipelines(&Vec::from_iter(keys.iter().map(encode))).await?;
        Ok(replies.iter().all(|replies| replies[0].as_bytes() == Some(b"HYLL")))
    }

    /// Waits until every replica that has not failed has all earlier writes.
    pub async fn wait_for_replicas(&self, format: &MarkerFormat) -> Result<()> {
        let wait = async |primary: &Primary| {
            primary.wait_for_replicas(format).await.with_context(|| primary.describe())
        };
        try_join_all(self.primaries.iter().map(&wait)).await.map(drop)
    }

    pub async fn prepare_cut_over(
        &self,
        format: &MarkerFormat,
        libraries: &Libraries,
    ) -> Result<()> {
        check_libraries(libraries, self.dialect)?;
        let prepare = async |primary: &Primary| {
            primary.prepare_cut_over(format, libraries).await.with_context(|| primary.describe())
        };
        try_join_all(self.primaries.iter().map(&prepare)).await?;
        Shard::confirm_primaries(self.iter_shards()).await
    }
}
