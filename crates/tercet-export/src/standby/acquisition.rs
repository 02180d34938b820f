//! Decides whether an exporter may use its target, and makes that a standby.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use tercet_cluster::{ClusterId, ReaderPosition, StandbyRole, StandbyState, Topology};
use tercet_loader::ClusterClient;
use tercet_log::Slot;
use tercet_reader::{NamedPosition, Source};

use super::relay::{POLL_INTERVAL, Relay, read_topology};
use super::target::{Target, generate_role, read_role};

const OVERWRITE_ADVICE: &str =
    "to delete its keys, run `tercet demote` on it, and then pass --overwrite";

fn format_reader_prefix(standby: ClusterId) -> String {
    format!("standby-{standby}-")
}

pub fn format_reader_name(standby: ClusterId, slots: &RangeInclusive<Slot>) -> String {
    format!("{}{}-{}", format_reader_prefix(standby), slots.start(), slots.end())
}

/// An exporter's name stays in the source until that has learned of the promotion of `standby`.
pub fn list_reader_names(topology: &Topology, standby: ClusterId) -> Vec<String> {
    let (names, prefix) =
        (ReaderPosition::list_by_name(topology).into_keys(), format_reader_prefix(standby));
    names.filter(|name| name.starts_with(&prefix)).collect()
}

/// Returns why the source may have older keys than the demoted `target`.
fn find_overwrite_refusal(source: &Topology, target: ClusterId) -> Option<String> {
    if StandbyRole::find(source).is_some_and(|role| role.state.is_demoted()) {
        return Some(
            "the source is demoted too, so it may have the older keys; promote it first".into(),
        );
    }
    let name = list_reader_names(source, target).pop()?;
    Some(format!(
        "it has left an export from this source, so it may have newer keys; to delete them, run \
         `tercet remove-reader {name}` on the source first"
    ))
}

async fn wait_for_role(client: &ClusterClient) -> Result<()> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if read_role(client, None).await?.1.is_some() {
            return Ok(());
        }
    }
}

/// Makes the target a standby of `source`, unless it is one already.
pub async fn acquire_target(
    source: &Source,
    client: ClusterClient,
    slots: &RangeInclusive<Slot>,
    overwrites: bool,
) -> Result<Target> {
    let (cluster_id, mut role) = read_role(&client, None).await?;
    ensure!(cluster_id != source.cluster_id, "it is the source cluster itself");
    let create_target =
        |role: StandbyRole| Target { client: client.clone(), cluster_id, role_id: role.id };
    loop {
        let topology = read_topology(&source.controller).await?;
        ensure!(
            StandbyRole::find(&topology)
                .is_none_or(|role| role.state.get_source() != Some(cluster_id)),
            "the source is a standby of this target; promote the source first"
        );
        let refusal = match role.map(|role| (role, role.state.get_source())) {
            Some((role, Some(followed))) if followed == source.cluster_id => {
                return Ok(create_target(role));
            }
            Some((_, Some(other))) => {
                Some(format!("it is a standby of cluster {other}; {OVERWRITE_ADVICE}"))
            }
            Some((role, None)) if !role.refuses_writes() => {
                // The previous run has ended before the promotion, as when the source's region was lost.
                // Its name can have expired since.
                if role.state == StandbyState::Promoted(Some(source.cluster_id)) {
                    Relay { source, target: &create_target(role) }.record_promotion().await?;
                    let name = format_reader_name(cluster_id, slots);
                    if list_reader_names(&topology, cluster_id).contains(&name) {
                        NamedPosition::remove_name(&source.controller, &name).await?;
                    }
                }
                Some(format!("it has been promoted; {OVERWRITE_ADVICE}"))
            }
            Some(_) if overwrites => find_overwrite_refusal(&topology, cluster_id),
            Some(_) => Some(format!("it is demoted; {OVERWRITE_ADVICE}")),
            None => {
                // DBSIZE gets LOADING once another exporter has taken the target.
                let has_keys = tokio::select! {
                    key_count = client.count_keys() => key_count? > 0,
                    result = wait_for_role(&client) => result.map(|()| true)?,
                };
                has_keys.then(|| format!("it has keys; {OVERWRITE_ADVICE}"))
            }
        };
        let swap = refusal
            .is_none()
            .then(|| (role, generate_role(StandbyState::Following(source.cluster_id))));
        // The exporter of other slots may have just taken the target.
        let previous_role = std::mem::replace(&mut role, read_role(&client, swap).await?.1);
        if let Some(refusal) = refusal.filter(|_| role == previous_role) {
            bail!(refusal);
        }
    }
}
