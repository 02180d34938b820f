//! The flags for a protected `--target`.

use std::path::PathBuf;

use anyhow::Result;
use tercet_loader::Connector;

#[derive(Clone, Debug, clap::Args)]
pub struct TargetArgs {
    /// ACL user on the target
    #[arg(long, value_name = "NAME", requires = "target_password_file")]
    target_user: Option<String>,

    /// File with the password for the target
    #[arg(long, value_name = "FILE")]
    target_password_file: Option<PathBuf>,

    /// PEM authority of the target's certificates; enables TLS
    #[arg(long, value_name = "FILE")]
    target_tls_authority: Option<PathBuf>,

    /// PEM client certificate chain and private key, if the target requires them
    #[arg(long, value_name = "FILE", requires = "target_tls_authority")]
    target_tls_identity: Option<PathBuf>,

    /// Name to expect in the target's certificates [default: each node's host]
    #[arg(long, value_name = "NAME", requires = "target_tls_authority")]
    target_tls_name: Option<String>,
}

impl TargetArgs {
    pub fn create_connector(&self) -> Result<Connector> {
        Connector::default()
            .with_login(self.target_user.as_deref(), self.target_password_file.as_deref())?
            .with_tls(
                self.target_tls_authority.as_deref(),
                self.target_tls_identity.as_deref(),
                self.target_tls_name.as_deref(),
            )
    }
}
