//! The shards of a Redis or Valkey cluster, and the current primary of each.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tercet_loader::{Connection, Connector, check_transient_errors, format_address, parse_time_ms};
use tercet_resp::SLOT_COUNT;

use crate::replication::Position;
use crate::standalone::StandaloneReplicas;

pub const RESHARDING_ERROR: &str = "Redis or Valkey must not move slots during a migration";
pub const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SEED_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
#[derive(Debug, Default, PartialEq)]
struct Node {
    id: String,
    address: String,
    is_myself: bool,
    /// `None` for a primary.
    primary_id: Option<String>,
    epoch: u64,
    slots: SlotSet,
    is_resharding: bool,
    /// The queried node has no contact with it.
    is_unreachable: bool,
    /// A majority of the primaries has no contact with it.
    is_failed: bool,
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
        is_unreachable: flags.contains("fail"),
        is_failed: flags.split(',').any(|flag| flag == "fail"),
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

    /// Returns whether the node's data includes every write up to `position`.
    pub fn includes_position(&self, position: &Position) -> bool {
        let matches = |id_name, offset_name, min_offset| {
            self.find_field(id_name) == Some(&position.replication_id)
                && self.find_field(offset_name).and_then(|text| text.parse().ok())
                    >= Some(min_offset)
        };
        matches("master_replid", "master_repl_offset", position.offset)
            || matches("master_replid2", "second_repl_offset", position.offset + 1)
    }

    /// Returns the end of the node's replication stream.
    pub fn get_position(&self) -> Result<Position> {
        Ok(Position {
            replication_id: self.get_field("master_replid")?.to_owned(),
            offset: self.get_field("master_repl_offset")?.parse()?,
        })
    }
}

/// Returns the nodes that `address` knows. A standalone primary owns every slot.
async fn read_nodes(connection: &mut Connection, address: &str, info: &Info) -> Result<Vec<Node>> {
    if info.get_field("cluster_enabled")? == "0" {
        let myself = Node { address: address.to_owned(), is_myself: true, ..Node::default() };
        let slots = SlotSet(vec![0..=SLOT_COUNT - 1]);
        if info.get_field("role")? == "master" {
            return Ok(vec![Node { slots, ..myself }]);
        }
        let address =
            format_address(info.get_field("master_host")?, info.get_field("master_port")?);
        let replica = Node { primary_id: Some(address.clone()), ..myself };
        return Ok(vec![replica, Node { address, slots, ..Node::default() }]);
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
    /// Some primaries of the cluster, which can name a primary that `addresses` lacks.
    seed_addresses: Vec<String>,
    standalone_replicas: StandaloneReplicas,
}

/// What a node knows, and the connection on which it was read.
struct NodeView {
    myself: Node,
    other_nodes: Vec<Node>,
    info: Info,
    connection: Connection,
}

fn list_shard_addresses(primary: &Node, nodes: &[Node]) -> Vec<String> {
    let replicas = nodes.iter().filter(|node| node.primary_id.as_ref() == Some(&primary.id));
    std::iter::once(primary).chain(replicas).map(|node| node.address.clone()).collect()
}

impl Shard {
    /// Returns the shards that `address` knows, after checking that each has a reachable primary.
    pub async fn discover_all(connector: &Connector, address: &str) -> Result<Vec<Self>> {
        let mut connection = connector.connect(address).await?;
        let info = Info::read(&mut connection).await?;
        let nodes = read_nodes(&mut connection, address, &info).await?;
        let mut shards = Vec::new();
        let primaries = nodes.iter().filter(|node| !node.slots.0.is_empty());
        for primary in primaries.clone() {
            let shard = Self {
                slots: primary.slots.clone(),
                connector: connector.clone(),
                addresses: Mutex::new(list_shard_addresses(primary, &nodes)),
                seed_addresses: primaries
                    .clone()
                    .take(MAX_SEED_COUNT)
                    .map(|node| node.address.clone())
                    .collect(),
                standalone_replicas: StandaloneReplicas::default(),
            };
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

    pub fn get_first_slot(&self) -> u16 {
        self.slots.iter().next().expect("a shard has a slot")
    }

    pub async fn connect_to_primary(&self) -> Result<Connection> {
        Ok(self.find_primary().await?.connection)
    }

    async fn read_view(&self, address: &str) -> Result<NodeView> {
        let read = async {
            let mut connection = self.connector.connect(address).await?;
            let info = Info::read(&mut connection).await?;
            let mut other_nodes = read_nodes(&mut connection, address, &info).await?;
            let index = other_nodes.iter().position(|node| node.is_myself);
            let myself =
                other_nodes.swap_remove(index.context("CLUSTER NODES has no line with myself")?);
            Ok(NodeView { myself, other_nodes, info, connection })
        };
        tokio::time::timeout(DISCOVERY_TIMEOUT, read).await.map_err(io::Error::from)?
    }

    /// Asks every node of the shard, because a deposed primary may not know of its successor, and then
    /// any other node that one of them names as the owner.
    async fn find_primary(&self) -> Result<NodeView> {
        let is_owner = |node: &Node| node.slots.contains(self.get_first_slot());
        let (mut addresses, mut queried_count) = (self.addresses.lock().clone(), 0);
        let (mut primaries, mut first_error, mut seeds) =
            (Vec::new(), None, &self.seed_addresses[..]);
        while queried_count < addresses.len() {
            let queries: Vec<_> =
                addresses[queried_count..].iter().map(|address| self.read_view(address)).collect();
            let mut other_views = Vec::new();
            for result in join_all(queries).await {
                match result {
                    // A replica that is removed from the cluster becomes a primary without slots.
                    Ok(view) if !view.myself.slots.0.is_empty() => primaries.push(view),
                    Ok(view) => other_views.push(view),
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
            if primaries.is_empty() {
                let new_seeds =
                    std::mem::take(&mut seeds).iter().filter(|seed| !addresses.contains(seed));
                let queries: Vec<_> = new_seeds.map(|address| self.read_view(address)).collect();
                other_views.extend(join_all(queries).await.into_iter().flatten());
            }
            queried_count = addresses.len();
            for node in primaries.iter().chain(&other_views).flat_map(|view| &view.other_nodes) {
                if is_owner(node) && !addresses.contains(&node.address) {
                    addresses.push(node.address.clone());
                }
            }
        }
        if primaries.is_empty() {
            primaries.extend(self.find_promoted_replica().await);
        }
        let Some(view) = primaries.into_iter().max_by_key(|view| view.myself.epoch) else {
            let error = first_error.unwrap_or(io::Error::other("all are replicas").into());
            let address = self.get_primary_address();
            return Err(error.context(format!("no primary among {address} and its replicas")));
        };
        if view.myself.is_resharding || view.myself.slots != self.slots {
            bail!("the slots of {} are changing; {RESHARDING_ERROR}", view.myself.address);
        }
        *self.addresses.lock() = list_shard_addresses(&view.myself, &view.other_nodes);
        self.standalone_replicas.record_replicas(&view.info);
        Ok(view)
    }

    /// Returns the successor of a standalone primary that does not answer, if it has exactly one.
    async fn find_promoted_replica(&self) -> Option<NodeView> {
        let (replication_id, addresses) = self.standalone_replicas.get_attached_replicas();
        let views = join_all(addresses.iter().map(|address| self.read_view(address))).await;
        let mut promoted =
            views.into_iter().flatten().filter(|NodeView { myself, info, .. }| {
                myself.primary_id.is_none()
                    && info.find_field("master_replid2") == Some(&replication_id)
            });
        let view = promoted.next().filter(|_| promoted.next().is_none())?;
        self.standalone_replicas.record_former_primary(self.get_primary_address());
        Some(view)
    }

    /// Returns a connection to the primary, and the number of its replicas that have not failed,
    /// whether or not their replication link is up.
    pub async fn count_replicas(&self) -> Result<(Connection, usize)> {
        let NodeView { myself, mut other_nodes, connection, .. } = self.find_primary().await?;
        other_nodes.retain(|node| node.primary_id.as_ref() == Some(&myself.id));
        for node in other_nodes.extract_if(.., |node| node.is_failed) {
            tracing::warn!(node.address, "not waiting for a replica that has failed");
        }
        Ok((connection, other_nodes.len()))
    }

    /// Fails unless a majority of the primaries names each of them as the owner of its slots. A
    /// deposed primary that is cut off from its successor still names itself.
    pub async fn confirm_primaries(shards: impl IntoIterator<Item = &Self>) -> Result<()> {
        let find_view = async |shard: &Self| {
            let view = shard.find_primary().await?;
            shard.standalone_replicas.confirm_primary(&shard.connector, &view.info).await?;
            anyhow::Ok(view)
        };
        let views = try_join_all(shards.into_iter().map(find_view)).await?;
        for NodeView { myself, .. } in &views {
            let is_match = |node: &Node| {
                node.id == myself.id && node.slots == myself.slots && !node.is_unreachable
            };
            let vote_count =
                1 + views.iter().filter(|view| view.other_nodes.iter().any(is_match)).count();
            ensure!(
                vote_count > views.len() / 2,
                "only {vote_count} of {} primaries confirm that {} is a primary",
                views.len(),
                myself.address
            );
        }
        Ok(())
    }

    /// Returns the primary's Unix time in milliseconds.
    pub async fn read_time_ms(&self) -> Result<i64> {
        Ok(read_server_time_ms(&mut self.connect_to_primary().await?).await?.try_into()?)
    }
}

pub async fn read_server_time_ms(connection: &mut Connection) -> Result<u64> {
    parse_time_ms(&connection.call(&["TIME"]).await?)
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
