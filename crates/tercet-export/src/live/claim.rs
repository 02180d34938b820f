//! The exclusive right of one exporter to write to the target.
//!
//! Each shard has a *run key* with the ID of the last exporter that started, and every write checks
//! it. A cut-over deletes it, so a superseded exporter finds another ID or none.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tercet_loader::Pipeline;
use tercet_log::Slot;
use tercet_migration::topology::Info;
use tercet_reader::Source;
use tercet_resp::{SLOT_COUNT, Value};
use tokio::time::timeout;

use super::script::{Marker, MarkerFormat, format_marker_key};
use super::target::Target;

/// The controller's key for the ID of the cluster's last exporter, whatever its target.
const LAST_RUN_KEY: &str = "last-export-run";
/// Ends the value of a run key while a cut-over deletes the markers.
const FINISHING_SUFFIX: &str = ":finishing";
const SUPERSEDED_ERROR: &str = "another export has superseded this one, or the target was flushed";

#[derive(Clone)]
pub struct RunKey {
    slot: Slot,
    /// Empty if the key is absent.
    value: String,
    /// Of the node that had this value. It changes when the shard restarts or fails over.
    replication_id: String,
}

pub struct Claim<'a> {
    pub source: &'a Source,
    pub target: &'a Target,
    pub format: &'a MarkerFormat,
    /// For each shard, the value that this run replaced, and the last node that had this run's.
    pub replaced_keys: &'a Mutex<Vec<RunKey>>,
}

impl Claim<'_> {
    pub async fn read_run_keys(&self) -> Result<Vec<RunKey>> {
        let slots: Vec<_> = self.target.iter_shards().map(|shard| shard.get_first_slot()).collect();
        let encode = |&slot: &Slot| {
            let mut pipeline = Pipeline::from_command(
                slot,
                &[b"GET", self.format.format_run_key(slot).as_bytes()],
            );
            pipeline.add_command(&[b"INFO", b"replication"]);
            pipeline
        };
        let replies =
            self.target.execute_pipelines(&Vec::from_iter(slots.iter().map(encode))).await?;
        let parse = |(slot, replies): (Slot, Vec<Value>)| {
            let [value, info] =
                [0, 1].map(|index| replies[index].as_str().unwrap_or_default().to_owned());
            Ok(RunKey {
                slot,
                value,
                replication_id: Info::new(info).get_position()?.replication_id,
            })
        };
        slots.into_iter().zip(replies).map(parse).collect()
    }

    pub fn has_earlier_run(&self, run_keys: &[RunKey]) -> bool {
        run_keys.iter().any(|key| self.format.is_own(&Marker(key.value.clone())))
    }

    /// Returns whether `run_keys` show that an exporter of this cluster ended within its cut-over.
    pub fn is_cut_over_unfinished(&self, run_keys: &[RunKey]) -> bool {
        run_keys.iter().any(|key| {
            key.value.ends_with(FINISHING_SUFFIX) && self.format.is_own(&Marker(key.value.clone()))
        })
    }

    /// Sets each of `run_keys` that still has its value to `new_value`, or else deletes it.
    async fn swap_run_keys(&self, run_keys: &[RunKey], new_value: Option<&str>) -> Result<()> {
        let encode = |&RunKey { slot, ref value, .. }: &RunKey| {
            let key = self.format.format_run_key(slot);
            match new_value {
                Some(new_value) => {
                    self.format.encode_conditional(slot, value, &["SET", &key, new_value])
                }
                None => self.format.encode_conditional(slot, value, &["DEL", &key]),
            }
        };
        self.target.execute_pipelines(&Vec::from_iter(run_keys.iter().map(encode))).await.map(drop)
    }

    /// Applies [`Self::swap_run_keys`] to the keys of this run. Fails if another run has one.
    async fn swap_own_keys(&self, new_value: Option<&str>) -> Result<()> {
        let (own_keys, other_keys): (Vec<_>, Vec<_>) = self
            .read_run_keys()
            .await?
            .into_iter()
            .partition(|key| key.value.starts_with(&self.format.run_id));
        self.swap_run_keys(&own_keys, new_value).await?;
        ensure!(other_keys.is_empty(), SUPERSEDED_ERROR);
        Ok(())
    }

    /// Supersedes the exporter that `run_keys` name.
    pub async fn acquire(&self, run_keys: Vec<RunKey>) -> Result<()> {
        let controller = &self.source.controller;
        let register = async {
            let revision = controller
                .read_topology()
                .await
                .metadata
                .get(LAST_RUN_KEY)
                .map(|entry| entry.revision);
            controller
                .swap_metadata(
                    LAST_RUN_KEY.into(),
                    revision,
                    Some(self.format.run_id.clone().into()),
                )
                .await
        };
        let message = "cannot register the export with the controller";
        timeout(self.source.retry_timeout, register).await.context(message)?.context(message)?;
        self.swap_run_keys(&run_keys, Some(&self.format.run_id)).await?;
        *self.replaced_keys.lock() = run_keys;
        Ok(())
    }

    pub async fn release(&self) -> Result<()> {
        self.swap_own_keys(None).await
    }

    async fn check_last_run(&self) -> Result<()> {
        let topology =
            timeout(self.source.retry_timeout, self.source.controller.read_topology()).await;
        let topology =
            topology.context("the target has lost its run key, and no controller answers")?;
        let entry = topology.metadata.get(LAST_RUN_KEY);
        ensure!(entry.is_some_and(|entry| entry.value == self.format.run_id), SUPERSEDED_ERROR);
        Ok(())
    }

    /// Fails if this run is superseded. Sets a run key again that a restart or a failover has lost,
    /// so no call may be in progress.
    pub async fn verify(&self) -> Result<()> {
        let (run_keys, mut lost_keys) = (self.read_run_keys().await?, Vec::new());
        for (key, replaced) in run_keys.into_iter().zip(self.replaced_keys.lock().iter_mut()) {
            if key.value == self.format.run_id {
                replaced.replication_id = key.replication_id;
                continue;
            }
            let is_lost = match &*key.value {
                "" => key.replication_id != replaced.replication_id,
                value => value == replaced.value,
            };
            ensure!(is_lost, SUPERSEDED_ERROR);
            lost_keys.push(key);
        }
        if lost_keys.is_empty() {
            return Ok(());
        }
        self.check_last_run().await?;
        self.swap_run_keys(&lost_keys, Some(&self.format.run_id)).await?;
        // A whole export can have run since the first check.
        let result = self.check_last_run().await;
        if result.is_err() {
            _ = self.release().await;
        }
        result
    }

    /// Until [`Self::release`], another run can still resume, and copies the slots without a marker.
    pub async fn delete_markers(&self) -> Result<()> {
        let value = format!("{}{FINISHING_SUFFIX}", self.format.run_id);
        self.swap_own_keys(Some(&value)).await?;
        let encode =
            |slot| self.format.encode_conditional(slot, &value, &["DEL", &format_marker_key(slot)]);
        let replies =
            self.target.execute_pipelines(&Vec::from_iter((0..SLOT_COUNT).map(encode))).await?;
        ensure!(replies.iter().all(|replies| replies[0].as_array().is_some()), SUPERSEDED_ERROR);
        Ok(())
    }
}
