//! `tercet demote` and `tercet promote`. Both can be repeated after an interruption.
//! [`tercet_cluster::promotion`] has the protocol.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tercet_archive::format::format_time;
use tercet_cluster::promotion::{CallOffStep, plan_call_off, plan_demotion};
use tercet_cluster::{
    ClusterId, PROMOTION_VERSION, PromotionId, STANDBY_VERSION, StandbyRole, StandbyState, Topology,
};
use tercet_controller_client::ControllerClient;
use tercet_loader::{
    ClientArgs, ClusterClient, Connector, Pipeline, Retry, connect_to_cluster,
    format_export_marker_key,
};
use tercet_log::writer::COMMIT_TIMEOUT;
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_migration::print_line;
use tercet_net::NetworkConfig;
use tercet_reader::NamedPosition;
use tokio::time::{Instant, sleep};

use super::acquisition::list_reader_names;
use super::demotion_record::{is_unguarded_demotion, record_demotion};
use super::marker::{Marker, PROMOTION_RUN_ID, find_complete_time_ms};
use super::relay::{clear_current_standbys, read_topology, swap_role};
use super::target::{Target, format_parts_key, generate_role};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The printed time also serves `tercet changes --since`, which compares when a write executed. It can be
/// acknowledged this much later.
const ACKNOWLEDGEMENT_MARGIN_MS: u64 = COMMIT_TIMEOUT.as_millis() as u64 + 1000;

#[derive(Clone, Debug, clap::Args)]
struct ClusterArgs {
    #[command(flatten)]
    network: NetworkConfig,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct DemoteArgs {
    /// Demote a standby, which then no longer follows its source
    #[arg(long)]
    abandon_source: bool,

    /// Demote a standby although some slots have only a part of their keys
    #[arg(long, requires = "abandon_source")]
    accept_incomplete_slots: bool,

    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct PromoteArgs {
    /// Promote although the source is not demoted, or its last writes have not arrived
    #[arg(long)]
    abandon_source: bool,

    /// Promote a demoted source although its standby may have been promoted
    #[arg(long, conflicts_with = "abandon_source")]
    abandon_standby: bool,

    /// Promote although some slots have only a part of their keys
    #[arg(long)]
    accept_incomplete_slots: bool,

    /// How long to wait for the exporters
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = humantime::parse_duration)]
    wait: Duration,

    #[command(flatten)]
    cluster: ClusterArgs,
}

struct Cluster {
    controller: ControllerClient,
    client: ClusterClient,
    /// Has the role that the next change expects.
    topology: std::sync::Arc<Topology>,
}

impl Cluster {
    async fn connect(args: &ClusterArgs) -> Result<Self> {
        let (network, controller) = connect_to_cluster(&args.network).await?;
        let client =
            ClusterClient::new(controller.clone(), Connector::new(&args.client, &network)?);
        let topology = controller.get_topology();
        ensure!(
            topology.get_cluster_version() >= STANDBY_VERSION,
            "this needs cluster version {}; run `tercet finalize-upgrade`",
            STANDBY_VERSION.0
        );
        // A wrong login must show before the role changes.
        super::target::read_role(&client, None).await.context("cannot use the compute nodes")?;
        Ok(Self { controller, client, topology })
    }

    fn get_role(&self) -> Option<StandbyRole> {
        StandbyRole::find(&self.topology)
    }

    async fn refresh_topology(&mut self) -> Result<()> {
        self.topology = read_topology(&self.controller).await?;
        Ok(())
    }

    /// Returns false if another process has changed the role meanwhile.
    async fn try_set_role(&mut self, role: StandbyRole) -> Result<bool> {
        swap_role(&self.controller, &self.topology, role)
            .await
            .context("the cluster's role may or may not have changed; run the command again")?;
        self.topology = self.controller.get_topology();
        Ok(self.get_role() == Some(role))
    }

    async fn set_role(&mut self, role: StandbyRole) -> Result<()> {
        ensure!(self.try_set_role(role).await?, "another process has changed the cluster's role");
        Ok(())
    }

    /// Like [`Self::try_set_role`]. `source` is the cluster that this one replaces.
    async fn try_promote(&mut self, source: Option<ClusterId>) -> Result<bool> {
        clear_current_standbys(&self.controller).await?;
        self.try_set_role(generate_role(StandbyState::Promoted(source))).await
    }

    fn create_target(&self, role: StandbyRole) -> Target {
        Target {
            client: self.client.clone(),
            cluster_id: self.topology.cluster_id,
            role_id: role.id,
        }
    }

    /// Returns once every slot accepts writes.
    async fn delete_markers(&self) -> Result<()> {
        let encode = |slot| {
            let (marker_key, parts_key) = (format_export_marker_key(slot), format_parts_key(slot));
            Pipeline::from_command(slot, &[b"DEL", marker_key.as_bytes(), parts_key.as_bytes()])
        };
        let (pipelines, mut retry) =
            (Vec::from_iter(SlotRange::ALL.iter().map(encode)), Retry::default());
        loop {
            let replies = self.client.execute_pipelines(&pipelines).await?;
            match replies.iter().find_map(|replies| replies[0].as_error()) {
                Some(error) => retry.wait_after(io::Error::other(error).into()).await?,
                None => return Ok(()),
            }
        }
    }
}

async fn demote_cluster(cluster: &mut Cluster, args: &DemoteArgs) -> Result<()> {
    let role = loop {
        let role = cluster.get_role();
        // Its promotion would then not wait for the source's last writes.
        if let Some(role) = role
            && let Some(source) = role.state.get_source()
        {
            ensure!(
                args.abandon_source,
                "cluster {} is a standby of cluster {source}. For a failover, demote that cluster. \
                 To stop following it, pass --abandon-source",
                cluster.topology.cluster_id
            );
            // A demoted cluster serves every slot, and can be promoted. Without a check it needs no fence, which
            // full disks would refuse.
            if !args.accept_incomplete_slots {
                abandon_source(&cluster.create_target(role), false, "demoted").await?;
            }
        }
        let new_role = plan_demotion(role, rand::random());
        let stores_handover = cluster.topology.get_cluster_version() >= PROMOTION_VERSION;
        if stores_handover && role != Some(new_role) && !is_unguarded_demotion(&cluster.topology) {
            record_demotion(&cluster.controller, &cluster.topology, new_role).await?;
        }
        if role == Some(new_role) || cluster.try_set_role(new_role).await? {
            break new_role;
        }
    };
    let finish = async {
        // The target of a handoff must have the role too, although the old owner still answers for the slot.
        cluster.client.query_metadata(&["STANDBY", "ROLE"]).await?;
        cluster.create_target(role).read_marker_texts(SlotRange::ALL.iter()).await?;
        if role.state == StandbyState::Demoting {
            cluster.try_set_role(role.with_state(StandbyState::Demoted)).await?;
        }
        // An exporter can have handed the cluster over already.
        let is_finished =
            |new: StandbyRole| new.id == role.id && new.state != StandbyState::Demoting;
        ensure!(
            cluster.get_role().is_some_and(is_finished),
            "another process has changed the cluster's role"
        );
        Ok(())
    };
    finish
        .await
        .context("the demotion is incomplete; run it again, or undo it with `tercet promote`")
}

pub fn run_demote(args: DemoteArgs) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut cluster = Cluster::connect(&args.cluster).await?;
        demote_cluster(&mut cluster, &args).await?;
        print_line(format_args!("Cluster {} refuses writes.", cluster.topology.cluster_id));
        Ok(())
    })
}

async fn read_markers(target: &Target) -> Result<BTreeMap<Slot, Marker>> {
    let texts = target.read_marker_texts(SlotRange::ALL.iter()).await?.into_iter();
    Ok(texts
        .filter_map(|(slot, text)| Some((slot, Marker::parse(&text, target.role_id)?)))
        .collect())
}

fn count_incomplete_slots(markers: &BTreeMap<Slot, Marker>) -> usize {
    SLOT_COUNT - markers.values().filter_map(Marker::get_position).count()
}

fn describe_contents(markers: &BTreeMap<Slot, Marker>) -> String {
    match (count_incomplete_slots(markers), find_complete_time_ms(markers, |_| true)) {
        (0, Some(time_ms)) => format!(
            "It has every write that the source acknowledged before {}",
            format_time(time_ms.saturating_sub(ACKNOWLEDGEMENT_MARGIN_MS))
        ),
        (0, None) => {
            "Every slot was copied, but no time is known up to which all have the source's writes"
                .to_owned()
        }
        (count, _) => {
            format!("{count} of its slots are incomplete, because their copies had not ended")
        }
    }
}

/// Waits until the exporters say that the source is handed over to `role`'s promotion, and that all of its writes
/// have arrived.
async fn wait_for_handover(
    cluster: &Cluster,
    role: StandbyRole,
    id: PromotionId,
    duration: Duration,
) -> Result<()> {
    let (start, target) = (Instant::now(), cluster.create_target(role));
    loop {
        let markers = read_markers(&target).await?;
        if count_incomplete_slots(&markers) == 0
            && find_complete_time_ms(&markers, |marker| marker.promotion_id == Some(id)).is_some()
        {
            return Ok(());
        }
        ensure!(
            StandbyRole::find(&cluster.controller.get_topology()) == Some(role),
            "the standby was not promoted, since the failover was called off or another promotion has begun"
        );
        ensure!(
            start.elapsed() < duration,
            "the standby was not promoted, since the source may have further writes. {}. Run `tercet demote` on the \
             source and keep its export running, or pass --abandon-source",
            describe_contents(&markers)
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns a description of the standby's final contents.
async fn prepare_planned_promotion(
    cluster: &mut Cluster,
    role: StandbyRole,
    source: ClusterId,
    duration: Duration,
) -> Result<String> {
    ensure!(
        cluster.topology.get_cluster_version() >= PROMOTION_VERSION,
        "a planned failover needs cluster version {} in both clusters; run `tercet finalize-upgrade`",
        PROMOTION_VERSION.0
    );
    let id = rand::random();
    let role = role.with_state(StandbyState::Promoting(source, id));
    cluster.set_role(role).await?;
    let prepare = async {
        wait_for_handover(cluster, role, id, duration).await?;
        let target = cluster.create_target(role);
        let markers =
            target.claim_markers(SlotRange::ALL.iter(), PROMOTION_RUN_ID, Some(id)).await?;
        // An exporter can have begun a new copy since the wait.
        ensure!(
            count_incomplete_slots(&markers) == 0,
            "the standby was not promoted. {}",
            describe_contents(&markers)
        );
        Ok("It has every write of the source".to_owned())
    };
    let result = prepare.await;
    // The exporters then resume, and release the source.
    if result.is_err()
        && let Err(error) =
            cluster.try_set_role(role.with_state(StandbyState::Following(source))).await
    {
        tracing::warn!("cannot cancel the promotion: {error:#}");
    }
    result
}

/// Fences the exporters, and returns a description of the standby's final contents. `outcome` is for the error.
async fn abandon_source(
    target: &Target,
    accepts_incomplete_slots: bool,
    outcome: &str,
) -> Result<String> {
    let check_markers = |markers| {
        let description = describe_contents(&markers);
        ensure!(
            accepts_incomplete_slots || count_incomplete_slots(&markers) == 0,
            "the standby was not {outcome}. {description}. To do without their missing keys, also pass \
             --accept-incomplete-slots"
        );
        Ok(description)
    };
    // The exporters do not resume after this fence.
    check_markers(read_markers(target).await?)?;
    check_markers(target.claim_markers(SlotRange::ALL.iter(), PROMOTION_RUN_ID, None).await?)
}

async fn promote_standby(
    cluster: &mut Cluster,
    role: StandbyRole,
    source: ClusterId,
    args: &PromoteArgs,
) -> Result<()> {
    let description = match args.abandon_source {
        true => {
            abandon_source(&cluster.create_target(role), args.accept_incomplete_slots, "promoted")
                .await?
        }
        false => prepare_planned_promotion(cluster, role, source, args.wait).await?,
    };
    // An interruption must not lose the description.
    print_line(format_args!("Promoting cluster {}. {description}.", cluster.topology.cluster_id));
    // If the source has once been this cluster's standby, its exporter may not have removed its name.
    for name in list_reader_names(&cluster.topology, source) {
        NamedPosition::remove_name(&cluster.controller, &name).await?;
    }
    ensure!(
        cluster.try_promote(Some(source)).await?,
        "the standby was not promoted, since the failover was called off or another promotion has begun"
    );
    Ok(())
}

/// Calls a failover off.
async fn promote_source(cluster: &mut Cluster, args: &PromoteArgs) -> Result<()> {
    let start = Instant::now();
    loop {
        let role = cluster.get_role().context("the cluster has no role")?;
        match plan_call_off(role.state, args.abandon_standby) {
            CallOffStep::Promote => {
                ensure!(
                    args.abandon_standby || !is_unguarded_demotion(&cluster.topology),
                    "the cluster was not promoted, since its standby may have been: it was demoted \
                     before an upgrade was finalized. Make it a standby of that \
                     cluster, or pass --abandon-standby if that cluster will accept no writes"
                );
                if cluster.try_promote(None).await? {
                    let cluster_id = cluster.topology.cluster_id;
                    print_line(format_args!(
                        "Promoting cluster {cluster_id}. It was demoted, and keeps its keys."
                    ));
                    return Ok(());
                }
            }
            CallOffStep::Reclaim(state) => _ = cluster.try_set_role(role.with_state(state)).await?,
            CallOffStep::Wait(standby) => {
                ensure!(
                    start.elapsed() < args.wait,
                    "the cluster was not promoted, since its standby {standby} may have been. Keep the export to \
                     it running, or pass --abandon-standby if that cluster will accept no writes"
                );
                sleep(POLL_INTERVAL).await;
                cluster.refresh_topology().await?;
            }
            CallOffStep::RefuseReplaced(standby) => bail!(
                "the cluster was not promoted, since cluster {standby} has replaced it. Make it a standby of that \
                 cluster, or pass --abandon-standby to do without that cluster's writes"
            ),
            CallOffStep::RefuseRole => bail!("another process has changed the cluster's role"),
        }
    }
}

pub fn run_promote(args: PromoteArgs) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut cluster = Cluster::connect(&args.cluster).await?;
        let cluster_id = cluster.topology.cluster_id;
        let Some(role) = cluster.get_role() else {
            bail!("cluster {cluster_id} is neither a standby nor demoted");
        };
        match role.state.get_source() {
            Some(source) => promote_standby(&mut cluster, role, source, &args).await?,
            None if role.refuses_writes() => promote_source(&mut cluster, &args).await?,
            None => print_line(format_args!("Cluster {cluster_id} had been promoted before.")),
        }
        cluster.delete_markers().await.context("some slots may not accept writes yet")?;
        print_line("The cluster accepts writes.");
        Ok(())
    })
}
