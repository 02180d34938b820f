//! Flags that roles and admin commands share.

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

    /// Address to listen on
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub listen: String,

    /// Address at which others reach this node [default: --listen]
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

fn parse_zone(text: &str) -> Result<String, String> {
    let is_zone_character = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
    if !(1..=63).contains(&text.len()) || !text.chars().all(is_zone_character) {
        return Err("expected 1 to 63 letters, digits, '.', '-' or '_'".to_owned());
    }
    Ok(text.to_owned())
}
