//! `tercet trust-disks`. It calls each node directly, because the controllers may have no leader.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use tercet_cluster::format_trust_advice;
use tercet_net::Network;
use tercet_net::disk_trust::{DiskName, DiskTrustClient};
use tokio::time::timeout;

use super::ConnectionArgs;

/// The missing controller may drop packets.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct TrustDisksArgs {
    /// Disks that were not restored from a copy or snapshot, as `tercet status` names them
    #[arg(value_name = "HOST:PORT/BOOT_ID", required = true)]
    pub disks: Vec<DiskName>,

    #[command(flatten)]
    pub connection: ConnectionArgs,
}

pub fn run_trust_disks(args: TrustDisksArgs) -> anyhow::Result<()> {
    let network = Network::for_admin(&args.connection.network)?;
    let trust_disk = async |disk: &DiskName| {
        let request = async {
            let client = DiskTrustClient::connect(&network, &disk.address).await?;
            client.trust_disk(disk.boot_id).await
        };
        let result = timeout(args.connection.controller_timeout, request).await;
        ensure!(
            result.context("its node does not answer")?.context("its node does not answer")?,
            "the process at that address has another boot ID; check its disk again, and take the \
             new name from `tercet status`"
        );
        anyhow::Ok(())
    };
    let results = crate::build_runtime()?.block_on(join_all(args.disks.iter().map(&trust_disk)));
    let mut failures = Vec::new();
    for (disk, result) in args.disks.iter().zip(results) {
        match result {
            Ok(()) => writeln!(std::io::stdout(), "{disk} is trusted.")?,
            Err(error) => failures.push(format!("{disk} is not trusted: {error:#}")),
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Explains the lack of a leader, if controllers wait after a reboot.
pub(super) async fn describe_waiting_controllers(
    network: &Network,
    args: &ConnectionArgs,
) -> Option<String> {
    let find_waiting_disk = async |address: &String| {
        let client = DiskTrustClient::connect(network, address);
        let client = timeout(QUERY_TIMEOUT, client).await.ok()?.ok()?;
        Some((address.clone(), client.boot_id.filter(|_| client.is_waiting)?))
    };
    let disks = join_all(args.network.controllers.iter().map(&find_waiting_disk)).await;
    let disks = disks.iter().flatten().map(|(address, boot_id)| (address.as_str(), *boot_id));
    let advice = format_trust_advice("the missing controller", disks)?;
    Some(format!("Rebooted controllers wait for both other controllers. {advice}"))
}
