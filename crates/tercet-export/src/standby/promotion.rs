//! `tercet demote` and `tercet promote`. Both can be repeated after an interruption.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tercet_archive::format::format_time;
use tercet_cluster::{STANDBY_VERSION, StandbyRole, StandbyState, Topology};
use tercet_controller_client::ControllerClient;
use tercet_loader::{
    CONTROLLER_TIMEOUT, ClientArgs, ClusterClient, Connector, Pipeline, Retry, connect_to_cluster,
    format_export_marker_key,
};
use tercet_log::{SLOT_COUNT, Slot, SlotRange};
use tercet_migration::print_line;
use tercet_net::NetworkConfig;
use tokio::time::{Instant, sleep, timeout};

use super::marker::{Marker, PROMOTION_RUN_ID, find_complete_time_ms};
use super::target::{Target, generate_role};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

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

    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct PromoteArgs {
    /// Promote although the source is not demoted, or its last writes have not arrived
    #[arg(long)]
    abandon_source: bool,

    /// How long to wait for the last writes of the demoted source
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = humantime::parse_duration)]
    wait: Duration,

    #[command(flatten)]
    cluster: ClusterArgs,
}

struct Cluster {
    controller: ControllerClient,
    client: ClusterClient,
    /// As of the last change of the role.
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

    /// Fails if another command has changed the role meanwhile.
    async fn set_role(&mut self, role: StandbyRole) -> Result<()> {
        let revision = self.topology.metadata.get(StandbyRole::KEY).map(|entry| entry.revision);
        let swap = self.controller.swap_metadata(
            StandbyRole::KEY.into(),
            revision,
            Some(role.to_string().into()),
        );
        let result =
            timeout(CONTROLLER_TIMEOUT, swap).await.context("no controller leader answers")?;
        self.topology = self.controller.get_topology();
        ensure!(
            StandbyRole::find(&self.topology) == Some(role),
            "cannot change the cluster's role: {result:?}"
        );
        Ok(())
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
            Pipeline::from_command(slot, &[b"DEL", format_export_marker_key(slot).as_bytes()])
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

pub fn run_demote(args: DemoteArgs) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut cluster = Cluster::connect(&args.cluster).await?;
        // Its promotion would then not wait for the source's last writes.
        if let Some(StandbyRole { state: StandbyState::Following(source), .. }) =
            StandbyRole::find(&cluster.topology)
        {
            ensure!(
                args.abandon_source,
                "cluster {} is a standby of cluster {source}. For a failover, demote that cluster. \
                 To stop following it, pass --abandon-source",
                cluster.topology.cluster_id
            );
        }
        let role = generate_role(StandbyState::Demoting);
        cluster.set_role(role).await?;
        let finish = async {
            cluster.create_target(role).read_marker_texts(SlotRange::ALL.iter()).await?;
            cluster.set_role(StandbyRole { state: StandbyState::Demoted, ..role }).await
        };
        finish.await.context(
            "the demotion is incomplete; run it again, or undo it with `tercet promote`",
        )?;
        print_line(format_args!(
            "Cluster {} refuses writes. `tercet promote` undoes this.",
            cluster.topology.cluster_id
        ));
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
    match (count_incomplete_slots(markers), find_complete_time_ms(markers, |_, _| true)) {
        (0, Some(time_ms)) => format!(
            "It has every write that the source acknowledged before {}",
            format_time(time_ms)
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

/// Waits until the exporters say that the source is demoted and all of its writes have arrived. A statement from
/// before this call does not count, since the source may have been promoted again.
async fn wait_for_last_writes(target: &Target, duration: Duration) -> Result<()> {
    let (start, initial_markers) = (Instant::now(), read_markers(target).await?);
    let is_final = |slot, marker: &Marker| {
        let is_new =
            initial_markers.get(&slot).is_none_or(|initial| initial.progress != marker.progress);
        marker.progress.is_some_and(|progress| progress.is_final)
            && (is_new || marker.run_id == PROMOTION_RUN_ID)
    };
    loop {
        let markers = read_markers(target).await?;
        if count_incomplete_slots(&markers) == 0
            && find_complete_time_ms(&markers, is_final).is_some()
        {
            return Ok(());
        }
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
async fn fence_exporters(target: &Target, args: &PromoteArgs) -> Result<String> {
    if !args.abandon_source {
        wait_for_last_writes(target, args.wait).await?;
    }
    let edit = |marker: &mut Marker| {
        marker.progress.iter_mut().for_each(|progress| progress.is_final &= !args.abandon_source)
    };
    let markers = target.claim_markers(SlotRange::ALL.iter(), PROMOTION_RUN_ID, edit).await?;
    if args.abandon_source {
        return Ok(describe_contents(&markers));
    }
    // An exporter can have begun a new copy since the wait.
    ensure!(
        count_incomplete_slots(&markers) == 0,
        "{}; pass --abandon-source",
        describe_contents(&markers)
    );
    Ok("It has every write of the source".to_owned())
}

pub fn run_promote(args: PromoteArgs) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut cluster = Cluster::connect(&args.cluster).await?;
        let cluster_id = cluster.topology.cluster_id;
        let Some(role) = StandbyRole::find(&cluster.topology) else {
            bail!("cluster {cluster_id} is neither a standby nor demoted");
        };
        let description = match role.state {
            StandbyState::Following(_) => {
                fence_exporters(&cluster.create_target(role), &args).await?
            }
            StandbyState::Demoting | StandbyState::Demoted => {
                "It was demoted, and keeps its keys".to_owned()
            }
            StandbyState::Promoted => "It had been promoted before".to_owned(),
        };
        // An interruption must not lose the description.
        print_line(format_args!("Promoting cluster {cluster_id}. {description}."));
        cluster.set_role(generate_role(StandbyState::Promoted)).await?;
        cluster.delete_markers().await.context("some slots may not accept writes yet")?;
        print_line("The cluster accepts writes.");
        Ok(())
    })
}
