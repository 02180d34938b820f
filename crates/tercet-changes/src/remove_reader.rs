//! `tercet remove-reader`.

use anyhow::{Result, ensure};
use tercet_loader::connect_to_cluster;
use tercet_migration::print_line;
use tercet_net::NetworkConfig;
use tercet_reader::NamedPosition;

#[derive(Clone, Debug, clap::Args)]
pub struct RemoveReaderArgs {
    /// The reader's name, as `tercet status` shows it
    name: String,

    #[command(flatten)]
    network: NetworkConfig,
}

pub fn run_remove_reader(RemoveReaderArgs { name, network }: RemoveReaderArgs) -> Result<()> {
    crate::run_command(async {
        let (_, controller) = connect_to_cluster(&network).await?;
        ensure!(
            NamedPosition::remove_name(&controller, &name).await?,
            "the cluster has no reader {name:?}; `tercet status` lists the readers"
        );
        print_line(format_args!("The log is no longer retained for reader {name:?}."));
        Ok(())
    })
}
