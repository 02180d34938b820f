//! The requests to a standby.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;

use anyhow::{Context, Result, bail};
use tercet_cluster::{ClusterId, StandbyRole, StandbyState};
use tercet_loader::{ClusterClient, Pipeline, Retry, format_export_marker_key};
use tercet_log::Slot;
use tercet_resp::Value;

use super::marker::{Contents, Marker, PROMOTION_RUN_ID};

#[derive(Debug, thiserror::Error)]
#[error("the standby is being promoted")]
pub struct Promoted;

#[derive(Clone)]
pub struct Target {
    pub client: ClusterClient,
    pub cluster_id: ClusterId,
    pub role_id: NonZeroU64,
}

pub fn generate_role(state: StandbyState) -> StandbyRole {
    StandbyRole { id: rand::random(), state }
}

/// With `swap`, first replaces the role if it is the expected one.
pub async fn read_role(
    client: &ClusterClient,
    swap: Option<(Option<StandbyRole>, StandbyRole)>,
) -> Result<(ClusterId, Option<StandbyRole>)> {
    let roles = swap.into_iter().flat_map(|(expected, new)| [expected, Some(new)]);
    let texts =
        Vec::from_iter(roles.map(|role| role.map(|role| role.to_string()).unwrap_or_default()));
    let words = ["STANDBY", "ROLE"].into_iter().chain(texts.iter().map(String::as_str));
    let request = Pipeline::from_command(0, &Vec::from_iter(words.map(str::as_bytes)));
    let reply = client.execute_pipelines(&[request]).await?.remove(0).remove(0);
    let parse = || {
        let [cluster_id, role] = reply.as_array()? else { return None };
        Some((
            ClusterId(u64::from_str_radix(cluster_id.as_str()?, 16).ok()?),
            StandbyRole::parse(role.as_str()?),
        ))
    };
    parse().with_context(|| format!("it answered STANDBY ROLE with {reply:?}"))
}

impl Target {
    pub fn add_call(&self, pipeline: &mut Pipeline, expected: &str, new: &str, effects: &[u8]) {
        let (key, role_id) = (format_export_marker_key(pipeline.slot), self.role_id.to_string());
        let header = ["STANDBY", "APPLY", &key, &role_id, expected, new].map(str::as_bytes);
        pipeline.add_command(&[&header[..], &[effects]].concat());
    }

    /// Returns the last reply of each pipeline, as text. After a retry, its earlier calls have found a later marker.
    pub async fn execute_calls(&self, pipelines: &[Pipeline]) -> Result<Vec<String>> {
        let mut retry = Retry::default();
        loop {
            let replies = self
                .client
                .execute_pipelines(pipelines)
                .await
                .context("cannot write to the standby")?;
            let Some(error) = replies.iter().flatten().find_map(Value::as_error) else {
                let get_last = |replies: &Vec<Value>| {
                    replies.last().and_then(Value::as_str).unwrap_or_default().to_owned()
                };
                return Ok(replies.iter().map(get_last).collect());
            };
            if !error.starts_with("NOTSTANDBY") && !error.starts_with("OOM") {
                bail!("the standby has refused a request: {error}");
            }
            match read_role(&self.client, None).await?.1 {
                // That node has yet to learn of the role, or to evict keys.
                Some(role) if role.id == self.role_id => {
                    retry.wait_after(io::Error::other(error).into()).await?
                }
                Some(StandbyRole { state: StandbyState::Promoted, .. }) => bail!(Promoted),
                _ => bail!("the target has taken another role"),
            }
        }
    }

    /// Each reply also shows that the slot's owner has the role, and that its earlier writes have committed.
    pub async fn read_marker_texts(
        &self,
        slots: impl Iterator<Item = Slot>,
    ) -> Result<BTreeMap<Slot, String>> {
        let create_call = |slot| {
            let (key, role_id) = (format_export_marker_key(slot), self.role_id.to_string());
            Pipeline::from_command(slot, &["STANDBY", "GET", &key, &role_id].map(str::as_bytes))
        };
        let calls = Vec::from_iter(slots.map(create_call));
        Ok(calls.iter().map(|call| call.slot).zip(self.execute_calls(&calls).await?).collect())
    }

    /// Gives the markers of `slots` to `run_id`, which fences their exporter. `edit` can change more of each.
    pub async fn claim_markers(
        &self,
        slots: impl Iterator<Item = Slot>,
        run_id: u64,
        edit: impl Fn(&mut Marker),
    ) -> Result<BTreeMap<Slot, Marker>> {
        let (mut texts, mut claimed) = (self.read_marker_texts(slots).await?, BTreeMap::new());
        while !texts.is_empty() {
            let (mut calls, mut markers) = (Vec::new(), Vec::new());
            for (slot, text) in std::mem::take(&mut texts) {
                let old = Marker::parse(&text, self.role_id);
                if run_id != PROMOTION_RUN_ID
                    && old.is_some_and(|old| old.run_id == PROMOTION_RUN_ID)
                {
                    bail!(Promoted);
                }
                let absent = Marker {
                    role_id: self.role_id,
                    run_id,
                    contents: Contents::generate_partial(),
                    progress: None,
                };
                let mut marker = Marker { run_id, ..old.unwrap_or(absent) };
                edit(&mut marker);
                let mut call = Pipeline::new(slot);
                self.add_call(&mut call, &text, &marker.to_string(), &[]);
                calls.push(call);
                markers.push((slot, marker));
            }
            for ((slot, marker), text) in markers.into_iter().zip(self.execute_calls(&calls).await?)
            {
                match text == marker.to_string() {
                    true => _ = claimed.insert(slot, marker),
                    // Its exporter has written meanwhile.
                    false => _ = texts.insert(slot, text),
                }
            }
        }
        Ok(claimed)
    }
}
