//! The entries of `CLUSTER SLOTS`, with their replicas and zones.

use tercet_resp::Value;
use tercet_testkit::SlotOwner;

#[derive(Clone, Debug)]
pub(super) struct Shard {
    pub owner: SlotOwner,
    /// The address and zone of the owner and of each replica, if it reports a zone.
    pub zones: Vec<(String, String)>,
}

impl Shard {
    pub fn parse_all(reply: &Value) -> Option<Vec<Self>> {
        reply.as_array()?.iter().map(Self::parse).collect()
    }

    fn parse(entry: &Value) -> Option<Self> {
        let parse_node = |node: &Value| {
            let [host, port, _, metadata, ..] = node.as_array()? else { return None };
            let zone = metadata.get_field("availability-zone")?.as_str()?;
            Some((format!("{}:{}", host.as_str()?, port.as_integer()?), zone.to_owned()))
        };
        let zones = entry.as_array()?.iter().skip(2).filter_map(parse_node).collect();
        Some(Self { owner: SlotOwner::parse(entry)?, zones })
    }

    /// The first endpoint in `zone`, which is the owner if that is there.
    pub fn find_address_in(&self, zone: &str) -> Option<&str> {
        self.zones.iter().find(|(_, other)| other == zone).map(|(address, _)| address.as_str())
    }
}
