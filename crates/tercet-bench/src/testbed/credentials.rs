//! The certificates and the password of a cluster with TLS.

use std::path::PathBuf;

use tempfile::TempDir;
use tercet_net::{create_credentials, read_password_file};
use tercet_testkit::{ClientTls, ClusterBuilder};

pub(super) struct Credentials {
    pub tls: ClientTls,
    pub password: String,
    directory: PathBuf,
    _parent_directory: TempDir,
}

impl Credentials {
    pub fn create() -> anyhow::Result<Self> {
        let parent_directory = tempfile::tempdir()?;
        let directory = parent_directory.path().join("credentials");
        create_credentials(&directory)?;
        Ok(Self {
            tls: ClientTls::load(&directory),
            password: read_password_file(&directory.join("password"))?,
            directory,
            _parent_directory: parent_directory,
        })
    }

    /// The nodes present the same certificate to clients as to each other.
    pub fn configure_cluster(&self, builder: ClusterBuilder) -> ClusterBuilder {
        builder
            .env("TERCET_CREDENTIALS", self.directory.display())
            .env("TERCET_TLS_CERTIFICATE", self.directory.join("node.pem").display())
            .env("TERCET_TLS_KEY", self.directory.join("node-key.pem").display())
    }
}
