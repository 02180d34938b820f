//! The administrative commands that call the controller.

mod disk_trust;
mod drain;
mod replica_recovery;
mod status_text;

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, ClusterStatus};
use tercet_controller_client::ControllerClient;
use tercet_net::{Network, NetworkConfig, parse_address};
use tercet_wire::ClusterVersion;
use tokio::time::{sleep, timeout};

pub use self::disk_trust::{TrustDisksArgs, run_trust_disks};
pub use self::drain::{DrainArgs, run_drain};
pub use self::replica_recovery::{RecoverReplicasArgs, run_recover_replicas};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The status can show a node as running for up to this long after its exit.
const MAX_STATUS_AGE: Duration = Duration::from_millis(1500);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
const FROZEN_NOTICE: &str =
    "Moves are frozen until `tercet resume-moves`: only failures and drains move slots.";

#[derive(Clone, Debug, clap::Args)]
pub struct ConnectionArgs {
    #[command(flatten)]
    pub network: NetworkConfig,

    /// How long to wait for each answer from the controller leader
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    pub controller_timeout: Duration,
}

#[derive(Clone, Debug, clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    pub connection: ConnectionArgs,

    /// Print JSON, which also lists every slot range
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct RebalanceArgs {
    /// Return without waiting for the slots to move
    #[arg(long)]
    pub no_wait: bool,

    #[command(flatten)]
    pub connection: ConnectionArgs,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ReplaceControllerArgs {
    /// Address of the controller to remove
    #[arg(value_parser = parse_address)]
    pub old_address: String,

    /// Address of the new controller, which must be running
    #[arg(value_parser = parse_address)]
    pub new_address: String,

    #[command(flatten)]
    pub connection: ConnectionArgs,
}

pub fn run_status(args: StatusArgs) -> anyhow::Result<()> {
    run_command(args.connection, async |admin| {
        let status = admin.get_status().await?;
        Ok(if args.json {
            serde_json::to_string_pretty(&status)?
        } else {
            status_text::format_status(&status)
        })
    })
}

pub fn run_check_restart(args: ConnectionArgs) -> anyhow::Result<()> {
    run_command(args, async |admin| {
        for delay in [Duration::ZERO, MAX_STATUS_AGE] {
            sleep(delay).await;
            let status = admin.get_status().await?;
            let reasons = [&status.problems[..], &status.activities].concat().join(" ");
            let reasons = if reasons.is_empty() { "A move of slots is due." } else { &reasons };
            ensure!(status.is_restart_safe(), "the cluster is not stable yet. {reasons}");
        }
        Ok("One node can be restarted.".to_owned())
    })
}

pub fn run_rebalance(args: RebalanceArgs) -> anyhow::Result<()> {
    run_command(args.connection, async |admin| {
        loop {
            if admin.get_status().await?.are_moves_frozen {
                bail!("moves are frozen: run `tercet resume-moves` first");
            }
            let session_count = admin.client.count_sessions();
            admin.wait_for_answer(admin.client.start_rebalance()).await?;
            if args.no_wait {
                return Ok("Rebalancing has started.".to_owned());
            }
            admin.poll_progress(describe_rebalance).await?;
            // The request is not replicated, so a new leader needs it again.
            if admin.client.count_sessions() == session_count {
                return Ok("The slots are balanced.".to_owned());
            }
        }
    })
}

fn describe_rebalance(status: &ClusterStatus) -> Option<String> {
    // No replica moves while one is down.
    let has_down_replica = (status.storage_nodes.iter())
        .any(|node| node.slot_count > 0 && node.state == NodeState::Down);
    (!status.is_stable || has_down_replica)
        .then(|| [&status.problems[..], &status.activities].concat().join(" "))
}

pub fn run_set_moves_frozen(args: ConnectionArgs, is_frozen: bool) -> anyhow::Result<()> {
    run_command(args, async |admin| {
        let command = ClientCommand::SetMovesFrozen(is_frozen);
        admin.wait_for_answer(admin.client.execute_command(command)).await??;
        Ok(if is_frozen { FROZEN_NOTICE } else { "Moves have resumed." }.to_owned())
    })
}

pub fn run_finalize_upgrade(args: ConnectionArgs) -> anyhow::Result<()> {
    run_command(args, async |admin| {
        let (status, version) = (admin.get_status().await?, ClusterVersion::MAX);
        if let Some(upgrade) = status.upgrade.filter(|upgrade| upgrade.target_version > version) {
            bail!(
                "this binary supports at most cluster version {version}, but a node supports {}: \
                 run the command of the newer release",
                upgrade.target_version
            );
        }
        if status.cluster_version == version {
            return Ok(format!("The cluster version is already {version}."));
        }
        let command = ClientCommand::RaiseClusterVersion(version);
        admin.wait_for_answer(admin.client.execute_command(command)).await??;
        Ok(format!("The cluster version is now {version}. Earlier releases can no longer join."))
    })
}

pub fn run_replace_controller(args: ReplaceControllerArgs) -> anyhow::Result<()> {
    run_command(args.connection, async |admin| {
        admin.get_status().await?;
        let replacement =
            admin.client.replace_controller(args.old_address.clone(), args.new_address);
        timeout(REPLACEMENT_TIMEOUT, replacement)
            .await
            .context("the replacement did not complete")??;
        let controllers = admin.get_status().await?.controllers;
        let addresses: Vec<_> = controllers.into_iter().map(|node| node.address).collect();
        Ok(format!(
            "{} is removed and can be stopped. Use --controllers {} from now on.",
            args.old_address,
            addresses.join(",")
        ))
    })
}

/// Prints the text that `command` returns.
fn run_command(
    args: ConnectionArgs,
    command: impl AsyncFnOnce(&AdminClient) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let network = Network::for_admin(&args.network)?;
    let output = crate::build_runtime()?.block_on(async {
        network.wait_for_name_resolution(&args.network.controllers).await;
        let client = ControllerClient::spawn(network.clone(), args.network.controllers.clone());
        command(&AdminClient { client, network, args }).await
    })?;
    Ok(writeln!(std::io::stdout(), "{output}")?)
}

struct AdminClient {
    client: ControllerClient,
    network: Network,
    args: ConnectionArgs,
}

impl AdminClient {
    async fn wait_for_answer<T>(&self, request: impl Future<Output = T>) -> anyhow::Result<T> {
        if let Ok(answer) = timeout(self.args.controller_timeout, request).await {
            return Ok(answer);
        }
        let advice = disk_trust::describe_waiting_controllers(&self.network, &self.args).await;
        bail!(
            "no controller leader answered within {:?}; a majority of {} must be running and reachable{}",
            self.args.controller_timeout,
            self.args.network.controllers.join(", "),
            advice.map(|advice| format!("\n{advice}")).unwrap_or_default()
        )
    }

    async fn get_status(&self) -> anyhow::Result<ClusterStatus> {
        self.wait_for_answer(self.client.get_status()).await
    }

    /// Prints each new result of `describe_progress` to standard error, until it returns `None`.
    async fn poll_progress(
        &self,
        describe_progress: impl Fn(&ClusterStatus) -> Option<String>,
    ) -> anyhow::Result<()> {
        let mut last_progress = String::new();
        while let Some(progress) = describe_progress(&self.get_status().await?) {
            if progress != last_progress && !progress.is_empty() {
                eprintln!("{progress}");
                last_progress = progress;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
