//! The credentials directory, which all nodes and admin commands of one cluster share.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::{TlsFiles, WatchedTls};

/// The name in every node certificate. Membership of the cluster is authenticated, not the host.
pub(crate) const NODE_NAME: &str = "node.tercet.internal";

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node-key.pem";
const PASSWORD_FILE: &str = "password";

type AnyError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Credentials {
    pub tls: WatchedTls,
    pub password_path: PathBuf,
}

impl Credentials {
    pub fn load(directory: &Path) -> io::Result<Self> {
        let tls = WatchedTls::start(TlsFiles {
            certificate_path: directory.join(CERTIFICATE_FILE),
            key_path: directory.join(KEY_FILE),
            authority_path: Some(directory.join(AUTHORITY_FILE)),
            is_mutual: true,
        })?;
        Ok(Self { tls, password_path: directory.join(PASSWORD_FILE) })
    }
}

/// Ignores a byte order mark and surrounding white space.
pub fn read_password_file(path: &Path) -> io::Result<String> {
    name_file_in_error(path, || {
        match fs::read_to_string(path)?.trim_start_matches('\u{feff}').trim() {
            "" => Err("the password is empty".into()),
            password => Ok(password.to_owned()),
        }
    })
}

pub(crate) fn name_file_in_error<T>(
    path: &Path,
    load: impl FnOnce() -> Result<T, AnyError>,
) -> io::Result<T> {
    load().map_err(|error| io::Error::other(format!("cannot use {}: {error}", path.display())))
}

/// Create the certificates and the client password of a new cluster
#[derive(Clone, Debug, clap::Args)]
pub struct CreateCredentialsArgs {
    /// Directory to create; it must not exist
    #[arg(value_name = "DIR")]
    pub output_directory: PathBuf,
}

/// The authority's key is not saved, so that no further certificate can be issued.
pub fn create_credentials(directory: &Path) -> io::Result<()> {
    name_file_in_error(directory, || {
        // The default of P-384 is slower, and a controller answers every node at once after a partition.
        let generate_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "Tercet cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority = CertifiedIssuer::self_signed(parameters, generate_key()?)?;
        let key = generate_key()?;
        let mut parameters = CertificateParams::new([NODE_NAME.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, NODE_NAME);
        let files = [
            (AUTHORITY_FILE, authority.pem()),
            (CERTIFICATE_FILE, parameters.signed_by(&key, &authority)?.pem()),
            (KEY_FILE, key.serialize_pem()),
            (PASSWORD_FILE, format!("{:032x}\n", rand::random::<u128>())),
        ];
        DirBuilder::new().mode(0o700).create(directory)?;
        for (name, contents) in files {
            let path = directory.join(name);
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(contents.as_bytes())?;
        }
        Ok(())
    })
}

pub fn run_create_credentials(args: CreateCredentialsArgs) -> io::Result<()> {
    let directory = args.output_directory;
    create_credentials(&directory)?;
    println!(
        "Copy {0} to every node and pass --credentials {0}.\nClients log in with the password in {1}.",
        directory.display(),
        directory.join(PASSWORD_FILE).display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_excludes_byte_order_mark_and_surrounding_white_space() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "\u{feff}two words  \r\n \n").unwrap();
        assert_eq!(read_password_file(file.path()).unwrap(), "two words");
        fs::write(&file, "\n").unwrap();
        let error = read_password_file(file.path()).unwrap_err().to_string();
        assert_eq!(error, format!("cannot use {}: the password is empty", file.path().display()));
    }
}
