//! Flags that roles and admin commands share.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

/// How to reach a cluster.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NetworkConfig {
    /// Addresses of the controllers, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true, value_parser = parse_address)]
    pub controllers: Vec<String>,

    /// Directory made by `tercet create-credentials`; required to listen beyond loopback
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
}

/// A node's location and addresses.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeConfig {
    /// Availability zone of this node
    #[arg(long, value_parser = parse_zone)]
    pub zone: String,

    /// Name of the physical machine; nodes that a hypervisor can pause together must have the same one [default: unknown, so reads are confirmed in another zone]
    #[arg(long, value_name = "NAME", value_parser = parse_host)]
    pub host: Option<String>,

    /// Address to listen on
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub listen: String,

    /// Address at which others reach this node; required if --listen is a wildcard [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,

    /// Address for the HTTP endpoints /metrics, /health and /ready [default: none]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub metrics_listen: Option<String>,

    #[command(flatten)]
    pub network: NetworkConfig,
}

impl NodeConfig {
    pub fn advertised_address(&self) -> &str {
        self.advertise.as_deref().unwrap_or(&self.listen)
    }

    /// The advertised address identifies the node, so it must name one host and one port.
    pub(crate) fn check_advertised_address(&self) -> io::Result<()> {
        let address = self.advertised_address();
        let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
        let is_wildcard = |ip: IpAddr| ip.to_canonical().is_unspecified();
        let has_wildcard_host = match self.advertise {
            // The name may not resolve yet, or not on this host.
            Some(_) => host.trim_matches(['[', ']']).parse().is_ok_and(is_wildcard),
            None => address.to_socket_addrs()?.any(|address| is_wildcard(address.ip())),
        };
        if has_wildcard_host || port.parse() == Ok(0_u16) {
            return Err(io::Error::other(format!(
                "other nodes and clients cannot connect to {address}: \
                 set --advertise to the host and port at which they reach this node"
            )));
        }
        Ok(())
    }

    /// Fails if `listen_address` is on loopback although the cluster is not. Debian and Ubuntu map a
    /// host's own name to 127.0.1.1, and the node would then own slots that no client can reach.
    pub fn check_reachable(&self, listen_address: &str) -> io::Result<()> {
        let get_host = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
        // A proxy on this host can forward another address.
        let is_intended = self.advertise.as_ref().is_some_and(|address| {
            get_host(address) != get_host(listen_address) || address.parse::<SocketAddr>().is_ok()
        });
        let resolve_ip = |address: &str| Some(address.to_socket_addrs().ok()?.next()?.ip());
        let Some(listen_ip) = resolve_ip(listen_address).filter(IpAddr::is_loopback) else {
            return Ok(());
        };
        let is_remote = |address: &&String| {
            resolve_ip(address).is_some_and(|ip| !ip.to_canonical().is_loopback())
        };
        match self.network.controllers.iter().filter(|_| !is_intended).find(is_remote) {
            None => Ok(()),
            Some(controller) => Err(io::Error::other(format!(
                "{listen_address} is the loopback address {listen_ip} on this host, but the \
                 controller {controller} is not on loopback, so other hosts could not connect: \
                 correct /etc/hosts, or listen on another address and set --advertise"
            ))),
        }
    }
}

/// Validates `HOST:PORT`. A bare port means loopback.
pub fn parse_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    let (host, port) = text.rsplit_once(':').unwrap_or(("127.0.0.1", text));
    let is_host_character = |c: char| c.is_ascii_alphanumeric() || ".-_:[]%".contains(c);
    if host.is_empty() || !host.chars().all(is_host_character) || port.parse::<u16>().is_err() {
        return Err("expected HOST:PORT, such as 127.0.0.1:6379".to_owned());
    }
    Ok(format!("{host}:{port}"))
}

fn parse_host(text: &str) -> Result<String, String> {
    if !(1..=255).contains(&text.len()) || !text.chars().all(|c| c.is_ascii_graphic()) {
        return Err("expected 1 to 255 ASCII characters without spaces".to_owned());
    }
    Ok(text.to_owned())
}

fn parse_zone(text: &str) -> Result<String, String> {
    let is_zone_character = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
    if !(1..=63).contains(&text.len()) || !text.chars().all(is_zone_character) {
        return Err("expected 1 to 63 letters, digits, '.', '-' or '_'".to_owned());
    }
    Ok(text.to_owned())
}
