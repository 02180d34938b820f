//! Requests to the primaries of the target cluster, across its failovers.

use std::io;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tercet_import::{Info, Libraries, Shard};
use tercet_loader::{Connection, Pipeline, Retry, check_transient_errors};
use tercet_log::Slot;
use tercet_rdb::Dialect;
use tercet_resp::{SLOT_COUNT, Value};

use super::script::{self, Marker, MarkerFormat, format_marker_key};

const REPLICATION_TIMEOUT_MS: &str = "2000";

struct Primary {
    shard: Shard,
    idle_connections: Mutex<Vec<Connection>>,
}

pub struct Target {
    primaries: Vec<Primary>,
    pub dialect: Dialect,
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

impl Primary {
    async fn connect(&self) -> Result<Connection> {
        let mut connection = self.shard.connect_to_primary().await?;
        call_checked(&mut connection, &[b"SCRIPT", b"LOAD", script::SOURCE.as_bytes()]).await?;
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
    async fn read_markers(&self, format: &MarkerFormat) -> Result<Vec<(Slot, Marker)>> {
        let mut retry = Retry::default();
        loop {
            // A deposed primary can still answer on an old connection.
            self.idle_connections.lock().clear();
            let initial = format.generate_unique();
            let encode = |slot| {
                let key = format_marker_key(slot);
                Pipeline::from_command(
                    slot,
                    &[b"SET", key.as_bytes(), initial.0.as_bytes(), b"NX", b"GET"],
                )
            };
            let pipelines: Vec<_> = self.shard.slots.iter().map(encode).collect();
            let parse =
                |replies: Vec<Value>| Marker(replies[0].as_str().unwrap_or(&initial.0).to_owned());
            match self.try_execute_pipelines(&Vec::from_iter(&pipelines)).await {
                Ok(replies) => {
                    return Ok(self
                        .shard
                        .slots
                        .iter()
                        .zip(replies.into_iter().map(parse))
                        .collect());
                }
                Err(error) => retry.wait_after(error).await.with_context(|| self.describe())?,
            }
        }
    }

    /// Loads `libraries`, and waits until the replicas have every write so far.
    async fn prepare_cut_over(&self, libraries: &Libraries) -> Result<()> {
        let mut connection = self.shard.connect_to_primary().await?;
        let slot = self.shard.slots.iter().next().expect("a shard has a slot");
        let key = format_marker_key(slot);
        // The marker's deletion will abort this transaction if it arrives late.
        call_checked(&mut connection, &[b"WATCH", key.as_bytes()]).await?;
        let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
        pipeline.add_command(&[b"FUNCTION", b"RESTORE", &libraries.encode_payload(), b"FLUSH"]);
        pipeline.add_command(&[b"APPEND", key.as_bytes(), b""]);
        pipeline.add_command(&[b"EXEC"]);
        let result = exchange_pipelines(&mut connection, &[&pipeline]).await?.remove(0).remove(3);
        ensure!(
            result.as_array().is_some_and(|results| results[0].is_ok()),
            "FUNCTION RESTORE: {result:?}"
        );

        let count = Info::read(&mut connection).await?.list_replica_addresses().count().to_string();
        let request = ["WAIT", &count, REPLICATION_TIMEOUT_MS].map(str::as_bytes);
        let reply = call_checked(&mut connection, &request).await?;
        let message = format!("its replicas are more than {REPLICATION_TIMEOUT_MS} ms behind");
        ensure!(reply.as_integer() >= count.parse().ok(), io::Error::other(message));
        Ok(())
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
        let create_primary = |shard| Primary { shard, idle_connections: Mutex::default() };
        Ok(Self {
            primaries: shards.into_iter().map(create_primary).collect(),
            dialect: if is_valkey { Dialect::Valkey } else { Dialect::Redis },
        })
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

    /// Returns the slots that have keys, and no marker of this cluster.
    pub async fn find_foreign_slots(&self, format: &MarkerFormat) -> Result<Vec<Slot>> {
        let encode = |slot: Slot| {
            let mut pipeline =
                Pipeline::from_command(slot, &[b"GET", format_marker_key(slot).as_bytes()]);
            pipeline.add_command(&[b"CLUSTER", b"COUNTKEYSINSLOT", slot.to_string().as_bytes()]);
            pipeline
        };
        let replies = self.execute_pipelines(&Vec::from_iter((0..SLOT_COUNT).map(encode))).await?;
        let is_foreign = |&slot: &Slot| {
            let replies = &replies[usize::from(slot)];
            let marker = Marker(replies[0].as_str().unwrap_or_default().to_owned());
            replies[1].as_integer() != Some(0) && !format.is_own(&marker)
        };
        Ok((0..SLOT_COUNT).filter(is_foreign).collect())
    }

    /// Returns the marker of every slot, from the current primaries.
    pub async fn read_markers(&self, format: &MarkerFormat) -> Result<Vec<(Slot, Marker)>> {
        let reads = self.primaries.iter().map(|primary| primary.read_markers(format));
        Ok(try_join_all(reads).await?.concat())
    }

    pub async fn prepare_cut_over(&self, libraries: &Libraries) -> Result<()> {
        let prepare = async |primary: &Primary| {
            primary.prepare_cut_over(libraries).await.with_context(|| primary.describe())
        };
        try_join_all(self.primaries.iter().map(&prepare)).await.map(drop)
    }

    pub async fn delete_markers(&self) -> Result<()> {
        let encode =
            |slot| Pipeline::from_command(slot, &[b"DEL", format_marker_key(slot).as_bytes()]);
        self.execute_pipelines(&Vec::from_iter((0..SLOT_COUNT).map(encode))).await.map(drop)
    }
}
