//! An exporter's part of a failover. [`tercet_cluster::promotion`] has the decisions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tercet_cluster::promotion::{Link, RelayStep};
use tercet_cluster::{
    ControllerError, CurrentStandbys, PROMOTION_VERSION, PromotionId, StandbyRole, StandbyState,
    Topology,
};
use tercet_controller_client::ControllerClient;
use tercet_loader::CONTROLLER_TIMEOUT;
use tercet_reader::Source;
use tokio::time::{sleep, timeout};

use super::target::{Fenced, Target, read_role};

pub const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn read_topology(controller: &ControllerClient) -> Result<Arc<Topology>> {
    timeout(CONTROLLER_TIMEOUT, controller.read_topology())
        .await
        .context("no controller leader answers")
}

/// Returns false if `key` has changed since `topology`.
pub async fn swap_value(
    controller: &ControllerClient,
    topology: &Topology,
    key: &str,
    value: Bytes,
) -> Result<bool> {
    let revision = topology.metadata.get(key).map(|entry| entry.revision);
    let swap = controller.swap_metadata(key.into(), revision, Some(value));
    match timeout(CONTROLLER_TIMEOUT, swap).await.context("no controller leader answers")? {
        Err(ControllerError::RevisionMismatch) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Stores `role` unless the role has changed since `topology`. The controller's topology then shows the outcome.
pub async fn swap_role(
    controller: &ControllerClient,
    topology: &Topology,
    role: StandbyRole,
) -> Result<()> {
    swap_value(controller, topology, StandbyRole::KEY, role.to_string().into()).await.map(drop)
}

/// Precedes each promotion. It also changes the revision of an empty list, so that an exporter's late swap fails.
pub async fn clear_current_standbys(controller: &ControllerClient) -> Result<()> {
    loop {
        let topology = read_topology(controller).await?;
        if swap_value(controller, &topology, CurrentStandbys::KEY, Bytes::new()).await? {
            return Ok(());
        }
    }
}

pub struct Relay<'a> {
    pub source: &'a Source,
    pub target: &'a Target,
}

impl Relay<'_> {
    /// Changes the roles until they need no change. Returns the source's topology and the last step.
    async fn exchange_roles(
        &self,
        fence: Option<PromotionId>,
    ) -> Result<(Arc<Topology>, RelayStep)> {
        let (controller, client) = (&self.source.controller, &self.target.client);
        let link = Link {
            source: self.source.cluster_id,
            standby: self.target.cluster_id,
            standby_role_id: self.target.role_id,
        };
        loop {
            let topology = read_topology(controller).await?;
            let (cluster_id, standby) = read_role(client, None).await?;
            ensure!(cluster_id == link.standby, "the target is now cluster {cluster_id}");
            let standby = standby.context("the target has no role")?;
            let standbys = CurrentStandbys::find(&topology);
            let is_listed = standbys.as_ref().is_none_or(|list| list.0.contains(&link.standby));
            match link.plan_relay(fence, StandbyRole::find(&topology), is_listed, standby) {
                RelayStep::ListStandby => {
                    let mut standbys = standbys.unwrap_or_default();
                    standbys.0.push(link.standby);
                    swap_value(controller, &topology, CurrentStandbys::KEY, standbys.encode())
                        .await?;
                }
                RelayStep::RefuseDemotion => bail!(
                    "cluster {} has been promoted too, and may have the newer writes. Run `tercet demote` on the \
                     outdated one of the two",
                    link.source
                ),
                RelayStep::SetSourceRole(role)
                    if topology.get_cluster_version() >= PROMOTION_VERSION =>
                {
                    swap_role(controller, &topology, role).await?
                }
                // Such a source knows no handover. After an unplanned promotion it can still be demoted.
                RelayStep::SetSourceRole(role) => {
                    ensure!(
                        !standby.refuses_writes(),
                        "the source needs cluster version {}; run `tercet finalize-upgrade`",
                        PROMOTION_VERSION.0
                    );
                    if StandbyRole::find(&topology).is_some_and(StandbyRole::refuses_writes) {
                        return Ok((topology, RelayStep::Wait));
                    }
                    swap_role(controller, &topology, role.with_state(StandbyState::Demoting))
                        .await?
                }
                RelayStep::SetStandbyRole(role) => {
                    _ = read_role(client, Some((Some(standby), role))).await?
                }
                step => return Ok((topology, step)),
            }
        }
    }

    /// The log is copied without the controllers of either cluster, so their failures are only logged.
    pub async fn try_exchange_roles(
        &self,
        fence: Option<PromotionId>,
    ) -> Option<(Arc<Topology>, RelayStep)> {
        let result = self.exchange_roles(fence).await;
        result.inspect_err(|error| tracing::warn!("cannot take part in a failover: {error:#}")).ok()
    }

    /// Returns once the promotion has finished or been cancelled.
    pub async fn wait_for_fence_end(&self, fence: Fenced) -> Result<()> {
        while self.target.is_fence_active(fence).await? {
            self.try_exchange_roles(fence.0).await;
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Makes the source of a promoted standby refuse writes.
    pub async fn record_promotion(&self) -> Result<()> {
        let result = self.exchange_roles(None).await;
        result
            .map(drop)
            .context("the standby has been promoted, but the source may still accept writes")
    }
}
