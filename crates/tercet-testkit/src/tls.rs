//! Client connections with or without TLS.

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, Stream, crypto};

/// The name in the certificates of `tercet create-credentials`.
const SERVER_NAME: &str = "node.tercet.internal";

/// Trusts the servers that present the certificate of one credentials directory.
#[derive(Clone)]
pub struct ClientTls(Arc<ClientConfig>);

impl ClientTls {
    pub fn load(credentials_directory: &Path) -> Self {
        let authority = CertificateDer::from_pem_file(credentials_directory.join("ca.pem"));
        let mut authorities = RootCertStore::empty();
        authorities.add(authority.expect("cannot read ca.pem")).expect("ca.pem is invalid");
        let provider = crypto::aws_lc_rs::default_provider();
        let builder = ClientConfig::builder_with_provider(provider.into());
        let builder = builder.with_safe_default_protocol_versions().expect("the provider has TLS");
        Self(Arc::new(builder.with_root_certificates(authorities).with_no_client_auth()))
    }
}

/// A blocking or non-blocking socket. With TLS, reads and writes also perform the handshake.
pub struct ClientStream<S> {
    pub socket: S,
    session: Option<Box<ClientConnection>>,
}

impl<S> ClientStream<S> {
    pub fn new(socket: S, tls: Option<&ClientTls>) -> Self {
        let create_session = |tls: &ClientTls| {
            let name = ServerName::try_from(SERVER_NAME).expect("the name is valid");
            Box::new(ClientConnection::new(tls.0.clone(), name).expect("the settings are valid"))
        };
        Self { socket, session: tls.map(create_session) }
    }

    /// If so, a short read does not mean that the socket is empty.
    pub fn has_tls(&self) -> bool {
        self.session.is_some()
    }
}

impl<S: Read + Write> Read for ClientStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.session {
            Some(session) => Stream::new(&mut **session, &mut self.socket).read(buffer),
            None => self.socket.read(buffer),
        }
    }
}

impl<S: Read + Write> Write for ClientStream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.session {
            Some(session) => Stream::new(&mut **session, &mut self.socket).write(bytes),
            None => self.socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.session {
            Some(session) => Stream::new(&mut **session, &mut self.socket).flush(),
            None => Ok(()),
        }
    }
}
