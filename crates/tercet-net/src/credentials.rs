//! The credentials directory, which all nodes and admin commands of one cluster share.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The name in every node certificate. Membership of the cluster is authenticated, not the host.
pub(crate) const NODE_NAME: &str = "node.tercet.internal";

const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node-key.pem";
const PASSWORD_FILE: &str = "password";

type AnyError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Credentials {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub password: String,
}

impl Credentials {
    pub fn load(directory: &Path) -> io::Result<Self> {
        let [authority_path, certificate_path, key_path, password_path] =
            [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, PASSWORD_FILE]
                .map(|name| directory.join(name));
        let acceptor = load_tls_acceptor(&certificate_path, &key_path, Some(&authority_path))?;
        let client_config = name_file_in_error(&key_path, || {
            Ok(ClientConfig::builder_with_provider(acceptor.config().crypto_provider().clone())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(load_authorities(&authority_path)?)
                .with_client_auth_cert(
                    load_certificates(&certificate_path)?,
                    PrivateKeyDer::from_pem_slice(&read_pem_file(&key_path)?)?,
                )?)
        })?;
        let password = read_password_file(&password_path)?;
        Ok(Self { connector: Arc::new(client_config).into(), acceptor, password })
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

/// With `client_authority_path`, callers must present a certificate that it has signed.
pub fn load_tls_acceptor(
    certificate_path: &Path,
    key_path: &Path,
    client_authority_path: Option<&Path>,
) -> io::Result<TlsAcceptor> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let verifier = match client_authority_path {
        Some(path) => {
            WebPkiClientVerifier::builder_with_provider(load_authorities(path)?, provider.clone())
                .build()
                .map_err(io::Error::other)?
        }
        None => WebPkiClientVerifier::no_client_auth(),
    };
    let certificates = load_certificates(certificate_path)?;
    let config = name_file_in_error(key_path, || {
        Ok(ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(
                certificates,
                PrivateKeyDer::from_pem_slice(&read_pem_file(key_path)?)?,
            )?)
    })?;
    Ok(Arc::new(config).into())
}

/// Puts each section on a new line. The parser skips one that follows a byte order mark, or that was
/// appended to a file without a final newline.
pub fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    Ok(String::from_utf8_lossy(&fs::read(path)?)
        .replace('\u{feff}', "")
        .replace("----------BEGIN ", "-----\n-----BEGIN ")
        .into_bytes())
}

fn load_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    name_file_in_error(path, || {
        let certificates: Vec<_> =
            CertificateDer::pem_slice_iter(&read_pem_file(path)?).collect::<Result<_, _>>()?;
        if certificates.is_empty() {
            return Err("the file holds no PEM certificate".into());
        }
        Ok(certificates)
    })
}

fn load_authorities(path: &Path) -> io::Result<Arc<RootCertStore>> {
    let mut store = RootCertStore::empty();
    for certificate in load_certificates(path)? {
        name_file_in_error(path, || Ok(store.add(certificate)?))?;
    }
    Ok(Arc::new(store))
}

fn name_file_in_error<T>(path: &Path, load: impl FnOnce() -> Result<T, AnyError>) -> io::Result<T> {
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
    fn loads_authority_appended_without_a_newline_or_with_a_byte_order_mark() {
        let directory = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| {
            create_credentials(&directory.path().join(name)).unwrap();
            fs::read_to_string(directory.path().join(name).join(AUTHORITY_FILE)).unwrap()
        });
        let path = directory.path().join(AUTHORITY_FILE);
        for (separator, expected) in [("", 2), ("\u{feff}", 2), ("\n\u{feff}", 2), ("\n# ", 1)] {
            fs::write(&path, [old.trim_end(), &new].join(separator)).unwrap();
            assert_eq!(load_authorities(&path).unwrap().len(), expected, "{separator:?}");
        }
    }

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
