//! The requests to a standby.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroU64;

use anyhow::{Context, Result, bail, ensure};
use tercet_cluster::promotion::is_fence_active;
use tercet_cluster::{ClusterId, PromotionId, StandbyRole, StandbyState};
use tercet_loader::{ClusterClient, Pipeline, Retry, format_export_marker_key};
use tercet_log::Slot;
use tercet_resp::Value;

use super::marker::{Contents, Marker, PROMOTION_RUN_ID};

#[derive(Debug, thiserror::Error)]
#[error("the standby has been promoted")]
pub struct Promoted;

/// Has the fence's [`Marker::promotion_id`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("another promotion has begun")]
pub struct Fenced(pub Option<PromotionId>);

#[derive(Clone)]
pub struct Target {
    pub client: ClusterClient,
    pub cluster_id: ClusterId,
    pub role_id: NonZeroU64,
}

/// What every compute node of the standby accepts.
#[derive(Debug, PartialEq, Eq)]
pub struct NodeLimits {
    pub memory_bytes: usize,
    /// Whether STANDBY APPLY takes effects in parts.
    pub accepts_parts: bool,
}

impl NodeLimits {
    /// `reports` has each node's INFO.
    fn parse<'a>(reports: impl Iterator<Item = &'a str>) -> Result<Self> {
        /// INFO has no cluster version.
        const PREVIOUS_RELEASE_LINE: &str = "tercet_version:0.1.0";
        let lines = Vec::from_iter(reports.flat_map(str::lines));
        let limits = lines.iter().filter_map(|line| line.strip_prefix("maxmemory:")?.parse().ok());
        let memory_bytes = limits.min().context("the standby's INFO has no maxmemory")?;
        Ok(Self { memory_bytes, accepts_parts: !lines.contains(&PREVIOUS_RELEASE_LINE) })
    }
}

/// The list that collects the parts of a large change. The tools of every release skip a key with this suffix.
pub fn format_parts_key(slot: Slot) -> String {
    format_export_marker_key(slot) + ":run"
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
    /// `operands` starts with the effects.
    pub fn add_call(&self, pipeline: &mut Pipeline, expected: &str, new: &str, operands: &[&[u8]]) {
        let (key, role_id) = (format_export_marker_key(pipeline.slot), self.role_id.to_string());
        let header = ["STANDBY", "APPLY", &key, &role_id, expected, new].map(str::as_bytes);
        pipeline.add_command(&[&header[..], operands].concat());
    }

    /// Returns the last reply of each pipeline, as text. After a retry, its earlier calls have found a later marker.
    pub async fn execute_calls(&self, pipelines: &[Pipeline]) -> Result<Vec<String>> {
        let (mut retry, mut texts) = (Retry::default(), vec![String::new(); pipelines.len()]);
        let (mut repeated, mut indexes) = (None::<Vec<_>>, Vec::from_iter(0..texts.len()));
        loop {
            let pipelines = repeated.as_deref().unwrap_or(pipelines);
            let replies = self
                .client
                .execute_pipelines(pipelines)
                .await
                .context("cannot write to the standby")?;
            // A repeated call changes nothing, but fetches its keys, which could keep a full node full.
            let (mut remainders, mut remaining_indexes) = (Vec::new(), Vec::new());
            for ((pipeline, index), replies) in pipelines.iter().zip(indexes).zip(&replies) {
                let Some(start) = replies.iter().position(|reply| reply.as_error().is_some())
                else {
                    texts[index] =
                        replies.last().and_then(Value::as_str).unwrap_or_default().to_owned();
                    continue;
                };
                let mut remainder = Pipeline::new(pipeline.slot);
                pipeline
                    .iter_requests()
                    .skip(start)
                    .for_each(|request| remainder.add_request(request));
                remainders.push(remainder);
                remaining_indexes.push(index);
            }
            (repeated, indexes) = (Some(remainders), remaining_indexes);
            let Some(error) = replies.iter().flatten().find_map(Value::as_error) else {
                return Ok(texts);
            };
            if !error.starts_with("NOTSTANDBY") && !error.starts_with("OOM") {
                bail!("the standby has refused a request: {error}");
            }
            match read_role(&self.client, None).await?.1 {
                // That node has yet to learn of the role, or to evict keys.
                Some(role) if role.id == self.role_id => {
                    retry.wait_after(io::Error::other(error).into()).await?
                }
                Some(StandbyRole { state: StandbyState::Promoted(_), .. }) => bail!(Promoted),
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

    pub async fn read_node_limits(&self) -> Result<NodeLimits> {
        let replies = self.client.query_each_node(&["INFO", "server", "memory"]).await?;
        NodeLimits::parse(replies.iter().filter_map(Value::as_str))
    }

    pub async fn is_fence_active(&self, Fenced(promotion_id): Fenced) -> Result<bool> {
        Ok(is_fence_active(promotion_id, self.role_id, read_role(&self.client, None).await?.1))
    }

    /// Fails if one of the markers `texts` belongs to a promotion, other than `own_id`, that can still finish.
    async fn check_fences(
        &self,
        texts: impl Iterator<Item = &String>,
        own_id: Option<PromotionId>,
    ) -> Result<()> {
        let markers = texts.filter_map(|text| Marker::parse(text, self.role_id));
        let fences = markers.filter(|marker| {
            marker.run_id == PROMOTION_RUN_ID && (own_id.is_none() || marker.promotion_id != own_id)
        });
        for promotion_id in BTreeSet::from_iter(fences.map(|marker| marker.promotion_id)) {
            ensure!(!self.is_fence_active(Fenced(promotion_id)).await?, Fenced(promotion_id));
        }
        Ok(())
    }

    /// Gives the markers of `slots` to `run_id`, which fences their exporter.
    pub async fn claim_markers(
        &self,
        slots: impl Iterator<Item = Slot>,
        run_id: u64,
        promotion_id: Option<PromotionId>,
    ) -> Result<BTreeMap<Slot, Marker>> {
        let (mut texts, mut claimed) = (self.read_marker_texts(slots).await?, BTreeMap::new());
        while !texts.is_empty() {
            // Only an unplanned promotion, whose own fence never ends, may replace an active one.
            if (run_id, promotion_id) != (PROMOTION_RUN_ID, None) {
                self.check_fences(texts.values(), promotion_id).await?;
            }
            let (mut calls, mut markers) = (Vec::new(), Vec::new());
            for (slot, text) in std::mem::take(&mut texts) {
                let old = Marker::parse(&text, self.role_id);
                let absent = Marker {
                    role_id: self.role_id,
                    run_id,
                    contents: Contents::generate_partial(),
                    progress: None,
                    promotion_id,
                    part_count: 0,
                };
                let marker =
                    Marker { run_id, promotion_id, part_count: 0, ..old.unwrap_or(absent) };
                let mut call = Pipeline::new(slot);
                self.add_call(&mut call, &text, &marker.to_string(), &[b""]);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_node_of_the_previous_release_rules_parts_out() {
        let current = concat!("tercet_version:", env!("CARGO_PKG_VERSION"), "\r\nmaxmemory:5\r\n");
        for (other, accepts_parts) in
            [(current, true), ("tercet_version:0.1.0\r\nmaxmemory:9\r\n", false)]
        {
            let limits = NodeLimits::parse([current, other].into_iter()).unwrap();
            assert_eq!(limits, NodeLimits { memory_bytes: 5, accepts_parts });
        }
    }
}
