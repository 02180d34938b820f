//! RESP client connections, with authentication and TLS.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tercet_net::{Network, read_password_file};
use tercet_resp::{ReplyScanner, Value, encode_request};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
const SEND_CHUNK_BYTES: usize = 1 << 20;

/// How to authenticate to compute nodes.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ClientArgs {
    /// ACL user on the compute nodes
    #[arg(long, value_name = "NAME", requires = "compute_password_file")]
    pub compute_user: Option<String>,

    /// File with the user's password [default: the password in --credentials]
    #[arg(long, value_name = "FILE")]
    pub compute_password_file: Option<PathBuf>,

    /// PEM authority of the compute nodes' certificates; enables TLS
    #[arg(long, value_name = "FILE")]
    pub compute_tls_authority: Option<PathBuf>,

    /// PEM client certificate chain and private key, if the compute nodes require them
    #[arg(long, value_name = "FILE", requires = "compute_tls_authority")]
    pub compute_tls_identity: Option<PathBuf>,

    /// Name to expect in the compute nodes' certificates [default: each node's host]
    #[arg(long, value_name = "NAME", requires = "compute_tls_authority")]
    pub compute_tls_name: Option<String>,
}

#[derive(Clone, Default)]
pub struct Connector {
    user: Option<String>,
    password: Option<String>,
    tls: Option<TlsConnector>,
    tls_name: Option<String>,
    is_bulk_load: bool,
}

fn parse_file<T>(path: &Path, parse: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
    let result =
        tercet_net::read_pem_file(path).map_err(Into::into).and_then(|contents| parse(&contents));
    result.with_context(|| format!("cannot use {}", path.display()))
}

fn load_tls_connector(authority_path: &Path, identity_path: Option<&Path>) -> Result<TlsConnector> {
    let mut authorities = RootCertStore::empty();
    parse_file(authority_path, |pem| {
        for certificate in CertificateDer::pem_slice_iter(pem) {
            authorities.add(certificate?)?;
        }
        ensure!(!authorities.is_empty(), "the file holds no PEM certificate");
        Ok(())
    })?;
    let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities);
    let config = match identity_path {
        Some(path) => parse_file(path, |pem| {
            let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
            Ok(builder.with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(pem)?)?)
        })?,
        None => builder.with_no_client_auth(),
    };
    Ok(Arc::new(config).into())
}

impl Connector {
    pub fn new(args: &ClientArgs, network: &Network) -> Result<Self> {
        let password_path = args.compute_password_file.as_deref().or(network.get_password_path());
        Self::default().with_login(args.compute_user.as_deref(), password_path)?.with_tls(
            args.compute_tls_authority.as_deref(),
            args.compute_tls_identity.as_deref(),
            args.compute_tls_name.as_deref(),
        )
    }

    pub fn with_login(mut self, user: Option<&str>, password_path: Option<&Path>) -> Result<Self> {
        self.user = user.map(String::from);
        if let Some(path) = password_path {
            self.password = Some(read_password_file(path)?);
        }
        Ok(self)
    }

    /// Lets the servers slow its connections down to the slowest replica.
    pub fn with_bulk_pacing(self) -> Self {
        Self { is_bulk_load: true, ..self }
    }

    /// Enables TLS if there is an `authority_path`.
    pub fn with_tls(
        self,
        authority_path: Option<&Path>,
        identity_path: Option<&Path>,
        server_name: Option<&str>,
    ) -> Result<Self> {
        let tls = authority_path.map(|path| load_tls_connector(path, identity_path)).transpose()?;
        Ok(Self { tls, tls_name: server_name.map(String::from), ..self })
    }

    /// Only an error that wraps an `io::Error` is worth retrying.
    pub async fn connect(&self, address: &str) -> Result<Connection> {
        let stream = timeout(CONNECT_TIMEOUT, self.open_stream(address))
            .await
            .unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into()))
            .with_context(|| format!("cannot connect to {address}"))?;
        let mut connection = Connection { stream };
        if let Some(password) = &self.password {
            let user = self.user.as_deref().unwrap_or("default");
            let reply = connection.call(&["AUTH", user, password]).await?;
            ensure!(
                reply.is_ok(),
                "{address} refused user {user}: {}",
                reply.as_error().unwrap_or_default()
            );
        }
        if self.is_bulk_load {
            // The load is correct without it, so the user need not have this permission.
            connection.call(&["CLIENT", "SETINFO", "LIB-NAME", "tercet-loader"]).await?;
        }
        Ok(connection)
    }

    /// Returns the first of the comma-separated `addresses` that accepts a connection.
    pub async fn find_reachable_address<'a>(&self, addresses: &'a str) -> Result<&'a str> {
        let mut result = Ok(addresses);
        for address in addresses.split(',') {
            result = self.connect(address).await.map(|_| address);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn open_stream(&self, address: &str) -> Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        let host =
            address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = self.tls_name.as_deref().unwrap_or(host).to_owned();
        match tls.connect(ServerName::try_from(name)?, stream).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Err(anyhow!("TLS handshake failed: {error}"))
            }
            result => Ok(Box::new(result?)),
        }
    }
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

/// Times out only once nothing has been sent either for [`REPLY_TIMEOUT`].
async fn wait_for_input(
    read: impl Future<Output = io::Result<usize>>,
    send_time: &Mutex<Instant>,
) -> io::Result<usize> {
    let (mut read, mut start_time) = (std::pin::pin!(read), Instant::now());
    loop {
        match timeout_at(start_time + REPLY_TIMEOUT, &mut read).await {
            Err(_) if *send_time.lock() > start_time => start_time = *send_time.lock(),
            result => return result?,
        }
    }
}

pub struct Connection {
    stream: Box<dyn Stream>,
}

impl Connection {
    pub fn into_stream(self) -> Box<dyn Stream> {
        self.stream
    }

    pub async fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> io::Result<Value> {
        let mut request = Vec::new();
        encode_request(&mut request, arguments);
        Ok(self.exchange(&[&request], 1).await?.remove(0))
    }

    /// Sends and receives concurrently, so that neither side's buffers can block the other.
    pub async fn exchange(
        &mut self,
        requests: &[&[u8]],
        reply_count: usize,
    ) -> io::Result<Vec<Value>> {
        let (mut reader, writer) = tokio::io::split(&mut self.stream);
        // A single request needs no copy.
        let buffer_bytes = if requests.len() > 1 { 64 << 10 } else { 0 };
        let send_time = Mutex::new(Instant::now());
        let send = async {
            let mut writer = BufWriter::with_capacity(buffer_bytes, writer);
            for request in requests {
                for chunk in request.chunks(SEND_CHUNK_BYTES) {
                    writer.write_all(chunk).await?;
                    *send_time.lock() = Instant::now();
                }
            }
            writer.flush().await
        };
        let receive = async {
            let (mut input, mut offset, mut replies) =
                (Vec::with_capacity(1024), 0, Vec::with_capacity(reply_count));
            let mut scanner = ReplyScanner::default();
            while replies.len() < reply_count {
                if scanner.scan(&input[offset..]).map_err(io::Error::other)?.is_some()
                    && let Some((reply, length)) =
                        Value::parse(&input[offset..]).map_err(io::Error::other)?
                {
                    replies.push(reply);
                    offset += length;
                } else if wait_for_input(reader.read_buf(&mut input), &send_time).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(replies)
        };
        Ok(tokio::try_join!(send, receive)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_request_times_out_only_without_progress() {
        let (client, mut server) = tokio::io::duplex(1024);
        let (mut connection, request) = (Connection { stream: Box::new(client) }, vec![0; 8 << 20]);
        let serve = async {
            for _ in 0..8 {
                tokio::time::sleep(REPLY_TIMEOUT / 2).await;
                server.read_exact(&mut vec![0; 1 << 20]).await?;
            }
            server.write_all(b"+OK\r\n").await
        };
        let requests = [&request[..]];
        tokio::try_join!(connection.exchange(&requests, 1), serve).unwrap();
        assert_eq!(
            connection.exchange(&requests, 1).await.unwrap_err().kind(),
            io::ErrorKind::TimedOut
        );
    }
}
