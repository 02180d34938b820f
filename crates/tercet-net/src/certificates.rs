//! TLS settings that follow their files, so that a renewed certificate needs no restart.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::Mutex;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_parser::error::X509Error;

use crate::clock::read_wall_clock_ms;
use crate::credentials::{NODE_NAME, name_file_in_error};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The Unix times between which every certificate of a chain is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    pub start_time_ms: u64,
    pub expiry_time_ms: u64,
}

pub struct TlsFiles {
    pub certificate_path: PathBuf,
    pub key_path: PathBuf,
    /// Callers must present a certificate that this authority has signed.
    pub authority_path: Option<PathBuf>,
    /// Whether the certificate is also presented to servers of that authority.
    pub is_mutual: bool,
}

/// One version of [`TlsFiles`].
pub struct TlsSettings {
    pub acceptor: TlsAcceptor,
    /// Set if [`TlsFiles::is_mutual`] is.
    pub(crate) connector: Option<TlsConnector>,
    pub validity: Validity,
    certificates: Vec<CertificateDer<'static>>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// That of `connector`.
    server_verifier: Option<Arc<WebPkiServerVerifier>>,
}

/// The last usable version of [`TlsFiles`]. Clones share it.
#[derive(Clone)]
pub struct WatchedTls(Arc<Mutex<Arc<TlsSettings>>>);

impl WatchedTls {
    /// Loads `files`, and polls them on a thread of its own: their disk may stall.
    pub fn start(files: TlsFiles) -> io::Result<Self> {
        let contents = files.read_contents();
        let current = Arc::new(Mutex::new(Arc::new(files.load_settings()?)));
        let weak_current = Arc::downgrade(&current);
        let builder = thread::Builder::new().name("certificates".to_owned());
        builder.spawn(move || files.watch_contents(contents, &weak_current))?;
        Ok(Self(current))
    }

    /// Returns the settings for a new connection.
    pub fn get_settings(&self) -> Arc<TlsSettings> {
        self.0.lock().clone()
    }
}

impl TlsFiles {
    /// Modification times would miss the exchange of a symbolic link, which Kubernetes uses.
    fn read_contents(&self) -> Vec<Option<Vec<u8>>> {
        let paths = [&self.certificate_path, &self.key_path].into_iter();
        paths.chain(&self.authority_path).map(|path| fs::read(path).ok()).collect()
    }

    fn watch_contents(
        &self,
        mut loaded_contents: Vec<Option<Vec<u8>>>,
        current: &Weak<Mutex<Arc<TlsSettings>>>,
    ) {
        let path = self.certificate_path.display();
        let (mut refused_contents, mut has_warned, mut was_expired) = (None, false, false);
        while let Some(current) = current.upgrade() {
            let contents = self.read_contents();
            if contents != loaded_contents {
                // Each poll tries again, because a certificate can become valid later.
                match self.load_replacement() {
                    Ok(settings) => {
                        *current.lock() = Arc::new(settings);
                        loaded_contents = contents;
                        tracing::info!(%path, "reloaded the TLS files");
                    }
                    // The files may be half replaced.
                    Err(_) if refused_contents.as_ref() != Some(&contents) => {
                        (refused_contents, has_warned) = (Some(contents), false);
                    }
                    Err(error) if !std::mem::replace(&mut has_warned, true) => {
                        tracing::warn!("keeping the previous TLS files: {error}");
                    }
                    Err(_) => {}
                }
            }
            let is_expired = current.lock().validity.expiry_time_ms < read_wall_clock_ms();
            if is_expired && !was_expired {
                tracing::error!(%path, "a certificate has expired, so new connections can fail");
            }
            was_expired = is_expired;
            drop(current);
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Refuses files with which every new connection would fail.
    fn load_replacement(&self) -> io::Result<TlsSettings> {
        let settings = self.load_settings()?;
        name_file_in_error(&self.certificate_path, || {
            // Most clients ignore an expired certificate that follows the first.
            let (now_ms, validity) =
                (read_wall_clock_ms(), parse_validity(&settings.certificates[..1])?);
            if now_ms < validity.start_time_ms {
                return Err("the certificate is not valid yet".into());
            }
            if now_ms > validity.expiry_time_ms {
                return Err("the certificate has expired".into());
            }
            if let Some(server_verifier) = &settings.server_verifier {
                let (certificate, chain) = (&settings.certificates[0], &settings.certificates[1..]);
                let now = UnixTime::since_unix_epoch(Duration::from_millis(now_ms));
                settings.verifier.verify_client_cert(certificate, chain, now)?;
                server_verifier.verify_server_cert(
                    certificate,
                    chain,
                    &NODE_NAME.try_into()?,
                    &[],
                    now,
                )?;
            }
            Ok(())
        })?;
        Ok(settings)
    }

    fn load_settings(&self) -> io::Result<TlsSettings> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let authorities = self.authority_path.as_deref().map(load_authorities).transpose()?;
        let verifier = match authorities.clone() {
            Some(authorities) => {
                WebPkiClientVerifier::builder_with_provider(authorities, provider.clone())
                    .build()
                    .map_err(io::Error::other)?
            }
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let certificates = load_certificates(&self.certificate_path)?;
        let validity =
            name_file_in_error(&self.certificate_path, || Ok(parse_validity(&certificates)?))?;
        name_file_in_error(&self.key_path, || {
            let key = PrivateKeyDer::pem_slice_iter(&read_pem_file(&self.key_path)?)
                .next()
                .ok_or("the file holds no unencrypted PEM private key")??;
            let server_config = ServerConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier.clone())
                .with_single_cert(certificates.clone(), key.clone_key())?;
            let (mut connector, mut server_verifier) = (None, None);
            if let Some(authorities) = authorities.filter(|_| self.is_mutual) {
                let builder =
                    WebPkiServerVerifier::builder_with_provider(authorities, provider.clone());
                let client_config = ClientConfig::builder_with_provider(provider)
                    .with_safe_default_protocol_versions()?
                    .with_webpki_verifier(server_verifier.insert(builder.build()?).clone())
                    .with_client_auth_cert(certificates.clone(), key)?;
                connector = Some(Arc::new(client_config).into());
            }
            let acceptor = Arc::new(server_config).into();
            Ok(TlsSettings {
                acceptor,
                connector,
                validity,
                certificates,
                verifier,
                server_verifier,
            })
        })
    }
}

fn parse_validity(certificates: &[CertificateDer]) -> Result<Validity, X509Error> {
    let mut chain = Validity { start_time_ms: 0, expiry_time_ms: u64::MAX };
    for certificate in certificates {
        let validity = x509_parser::parse_x509_certificate(certificate)?.1.validity().clone();
        let [start_time_ms, expiry_time_ms] = [validity.not_before, validity.not_after]
            .map(|time| u64::try_from(time.timestamp()).unwrap_or(0) * 1000);
        chain.start_time_ms = chain.start_time_ms.max(start_time_ms);
        chain.expiry_time_ms = chain.expiry_time_ms.min(expiry_time_ms);
    }
    Ok(chain)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credentials::{AUTHORITY_FILE, create_credentials};

    #[test]
    fn node_certificate_is_replaced_only_by_one_that_both_sides_accept() {
        use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

        let directory = tempfile::tempdir().unwrap();
        let [certificate_path, key_path] =
            ["node.pem", "key.pem"].map(|name| directory.path().join(name));
        let authority_path = Some(certificate_path.clone());
        let files = TlsFiles { certificate_path, key_path, authority_path, is_mutual: true };
        for (name, usages, is_usable) in [
            (NODE_NAME, vec![ClientAuth, ServerAuth], true),
            ("other.example.com", vec![ClientAuth, ServerAuth], false),
            (NODE_NAME, vec![ClientAuth], false),
            (NODE_NAME, vec![ServerAuth], false),
        ] {
            let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            parameters.extended_key_usages = usages.clone();
            let key = rcgen::KeyPair::generate().unwrap();
            fs::write(&files.certificate_path, parameters.self_signed(&key).unwrap().pem())
                .unwrap();
            fs::write(&files.key_path, key.serialize_pem()).unwrap();
            assert_eq!(files.load_replacement().is_ok(), is_usable, "{name} for {usages:?}");
        }
    }

    #[test]
    fn reports_a_certificate_in_place_of_the_key() {
        let directory = tempfile::tempdir().unwrap();
        create_credentials(&directory.path().join("credentials")).unwrap();
        let key_path = directory.path().join("credentials").join(AUTHORITY_FILE);
        let certificate_path = key_path.clone();
        let files = TlsFiles { certificate_path, key_path, authority_path: None, is_mutual: false };
        let error = files.load_replacement().err().unwrap().to_string();
        assert!(
            error.ends_with("ca.pem: the file holds no unencrypted PEM private key"),
            "{error}"
        );
    }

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
}
