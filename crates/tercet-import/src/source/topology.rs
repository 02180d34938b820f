//! The shards of a Redis or Valkey cluster, and the current primary of each.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet_loader::{Connection, Connector, check_transient_errors};
use tercet_resp::{SLOT_COUNT, Value};

use super::replication::Position;

pub const RESHARDING_ERROR: &str = "Redis or Valkey must not move slots during a migration";
pub const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotSet(Vec<RangeInclusive<u16>>);

impl SlotSet {
    pub fn iter(&self) -> impl Iterator<Item = u16> {
        self.0.iter().cloned().flatten()
    }

    pub fn contains(&self, slot: u16) -> bool {
        let index = self.0.partition_point(|range| *range.end() < slot);
        self.0.get(index).is_some_and(|range| range.contains(&slot))
    }

    pub fn check_contains(&self, slot: u16) -> Result<()> {
        ensure!(self.contains(slot), "this primary does not own slot {slot}; {RESHARDING_ERROR}");
        Ok(())
    }
}

/// A line of `CLUSTER NODES`.
#[derive(Debug, PartialEq)]
struct Node {
    id: String,
    address: String,
    is_myself: bool,
    /// `None` for a primary.
    primary_id: Option<String>,
    epoch: u64,
    slots: SlotSet,
    is_resharding: bool,
}

pub fn format_address(host: &str, port: &str) -> String {
    let needs_brackets = host.contains(':') && !host.starts_with('[');
    if needs_brackets { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// `queried_address` supplies the host of a node that does not know its own.
fn parse_node(line: &str, queried_address: &str) -> Option<Node> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let ([id, addresses, flags, primary_id, _, _, epoch, _], ranges) =
        fields.split_first_chunk()?;
    let (host, port) = addresses.split('@').next()?.rsplit_once(':')?;
    let address = match host {
        "" => format!("{}:{port}", queried_address.rsplit_once(':')?.0),
        _ => format_address(host, port),
    };
    let mut slots = Vec::new();
    for range in ranges.iter().filter(|range| !range.starts_with('[')) {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        slots.push(first.parse().ok()?..=last.parse().ok().filter(|&last| last < SLOT_COUNT)?);
    }
    Some(Node {
        id: (*id).to_owned(),
        address,
        is_myself: flags.contains("myself"),
        primary_id: (!flags.contains("master")).then(|| (*primary_id).to_owned()),
        epoch: epoch.parse().ok()?,
        is_resharding: slots.len() < ranges.len(),
        slots: SlotSet(slots),
    })
}

/// Sends a command whose reply is text.
pub async fn read_text(connection: &mut Connection, arguments: &[&str]) -> Result<String> {
    let reply = connection.call(arguments).await?;
    check_transient_errors(std::slice::from_ref(&reply))?;
    let text = reply.as_str().map(String::from);
    text.with_context(|| format!("the server answered {} with {reply:?}", arguments.join(" ")))
}

/// The reply to INFO.
pub struct Info(String);

impl Info {
    pub fn new(text: String) -> Self {
        Self(text)
    }

    /// Returns the rest of the name, and the value, of each field whose name starts with `prefix`.
    pub fn iter_fields<'a>(&'a self, prefix: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(':'))
    }

    pub async fn read(connection: &mut Connection) -> Result<Self> {
        read_text(connection, &["INFO"]).await.map(Self)
    }

    pub fn find_field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
    }

    pub fn get_field(&self, name: &str) -> Result<&str> {
        self.find_field(name).with_context(|| format!("INFO has no {name}"))
    }

    /// Returns the major and the minor version.
    pub fn parse_version(&self, name: &str) -> Option<(u32, u32)> {
        let mut numbers = self.find_field(name)?.split('.').map_while(|text| text.parse().ok());
        numbers.next().zip(numbers.next())
    }

    /// Returns the end of the node's replication stream.
    pub fn get_position(&self) -> Result<Position> {
        Ok(Position {
            replication_id: self.get_field("master_replid")?.to_owned(),
            offset: self.get_field("master_repl_offset")?.parse()?,
        })
    }
}

/// Returns the nodes that `address` knows. A standalone server is one node that owns every slot.
async fn read_nodes(connection: &mut Connection, address: &str) -> Result<Vec<Node>> {
    let info = Info::read(connection).await?;
    if info.get_field("cluster_enabled")? == "0" {
        ensure!(info.get_field("role")? == "master", "{address} is not a primary");
        return Ok(vec![Node {
            id: String::new(),
            address: address.to_owned(),
            is_myself: true,
            primary_id: None,
            epoch: 0,
            slots: SlotSet(vec![0..=SLOT_COUNT - 1]),
            is_resharding: false,
        }]);
    }
    let text = read_text(connection, &["CLUSTER", "NODES"]).await?;
    let parse_line = |line| {
        parse_node(line, address).with_context(|| format!("CLUSTER NODES has the line {line:?}"))
    };
    text.lines().map(parse_line).collect()
}

/// A primary and its replicas.
pub struct Shard {
    pub slots: SlotSet,
    pub connector: Connector,
    /// The last known primary is first.
    addresses: Mutex<Vec<String>>,
}

fn list_shard_addresses(primary: &Node, nodes: &[Node]) -> Vec<String> {
    let replicas = nodes.iter().filter(|node| node.primary_id.as_ref() == Some(&primary.id));
    std::iter::once(primary).chain(replicas).map(|node| node.address.clone()).collect()
}

impl Shard {
    /// Returns the shards that `address` knows, after checking that each has a reachable primary.
    pub async fn discover_all(connector: &Connector, address: &str) -> Result<Vec<Self>> {
        let nodes = read_nodes(&mut connector.connect(address).await?, address).await?;
        let mut shards = Vec::new();
        for primary in nodes.iter().filter(|node| !node.slots.0.is_empty()) {
            let addresses = Mutex::new(list_shard_addresses(primary, &nodes));
            let shard =
                Self { slots: primary.slots.clone(), connector: connector.clone(), addresses };
            shard.connect_to_primary().await?;
            shards.push(shard);
        }
        let slot_count = shards.iter().flat_map(|shard| shard.slots.iter()).count();
        ensure!(
            slot_count == usize::from(SLOT_COUNT),
            "the primaries own {slot_count} slots instead of {SLOT_COUNT}"
        );
        Ok(shards)
    }

    pub fn get_primary_address(&self) -> String {
        self.addresses.lock()[0].clone()
    }

    pub fn list_replica_addresses(&self) -> Vec<String> {
        self.addresses.lock()[1..].to_vec()
    }

    /// Asks every node of the shard, because a deposed primary may not know of its successor.
    pub async fn connect_to_primary(&self) -> Result<Connection> {
        let mut queries = Vec::new();
        for address in self.addresses.lock().clone() {
            queries.push(tokio::time::timeout(DISCOVERY_TIMEOUT, async move {
                let mut connection = self.connector.connect(&address).await?;
                anyhow::Ok((read_nodes(&mut connection, &address).await?, connection))
            }));
        }
        let (mut primaries, mut first_error) = (Vec::new(), None);
        for result in join_all(queries).await {
            match result.unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into())) {
                Ok((mut nodes, connection)) => {
                    let is_primary = |node: &Node| node.is_myself && node.primary_id.is_none();
                    if let Some(index) = nodes.iter().position(is_primary) {
                        primaries.push((nodes.swap_remove(index), nodes, connection));
                    }
                }
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        let Some((primary, nodes, connection)) =
            primaries.into_iter().max_by_key(|(primary, ..)| primary.epoch)
        else {
            let error = first_error.unwrap_or(io::Error::other("all are replicas").into());
            let address = self.get_primary_address();
            return Err(error.context(format!("no primary among {address} and its replicas")));
        };
        if primary.is_resharding || primary.slots != self.slots {
            bail!("the slots of {} are changing; {RESHARDING_ERROR}", primary.address);
        }
        *self.addresses.lock() = list_shard_addresses(&primary, &nodes);
        Ok(connection)
    }

    /// Returns the primary's Unix time in milliseconds, rounded down to a second.
    pub async fn read_time_ms(&self) -> Result<i64> {
        let reply = self.connect_to_primary().await?.call(&["TIME"]).await?;
        let seconds = reply.as_array().and_then(<[_]>::first).and_then(Value::as_integer);
        Ok(seconds.with_context(|| format!("the source answered TIME with {reply:?}"))? * 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_addresses_slots_and_migrations() {
        let parse = |line| parse_node(line, "seed:1").unwrap();
        let node = parse("a :7000@17000,,shard-id=x myself,master - 0 0 3 connected 0-5 9 [7-<-b]");
        assert_eq!((&*node.address, node.is_resharding), ("seed:7000", true));
        assert_eq!(node.slots, SlotSet(vec![0..=5, 9..=9]));
        let is_owned = [0, 5, 6, 9, 10].map(|slot| node.slots.check_contains(slot).is_ok());
        assert_eq!(is_owned, [true, true, false, true, false]);
        let node = parse("b ::1:7001@17001 slave a 0 0 3 connected");
        assert_eq!((&*node.address, node.primary_id.as_deref()), ("[::1]:7001", Some("a")));
        assert_eq!(parse_node("a h:1@2 master - 0 0 1 connected 0-16384", "seed:1"), None);
    }
}
