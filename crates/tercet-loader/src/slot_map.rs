//! The slot owners of a server or cluster that is reached only through its client ports.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tercet_resp::{SLOT_COUNT, Value};
use tokio::time::timeout;

use crate::{Connector, check_transient_errors, format_address};

const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default, PartialEq)]
struct Listing {
    owners: Vec<(RangeInclusive<u16>, String)>,
    /// Of the primaries and the replicas.
    node_addresses: BTreeSet<String>,
}

pub(crate) struct SlotMap {
    connector: Connector,
    seed_address: String,
    listing: Mutex<Listing>,
}

/// `queried_address` supplies the host of a node that does not know its own.
fn parse_listing(reply: &Value, queried_address: &str) -> Option<Listing> {
    let parse_address = |node: &Value| {
        let [host, port, ..] = node.as_array()? else { return None };
        let host = host.as_str().filter(|host| !host.is_empty());
        let host = host.or(queried_address.rsplit_once(':').map(|(host, _)| host))?;
        Some(format_address(host, &port.as_integer()?.to_string()))
    };
    let mut listing = Listing::default();
    for entry in reply.as_array()? {
        let [first, last, nodes @ ..] = entry.as_array()? else { return None };
        let [first, last] = [first, last].map(|slot| u16::try_from(slot.as_integer()?).ok());
        listing.owners.push((first?..=last?, parse_address(nodes.first()?)?));
        listing.node_addresses.extend(nodes.iter().filter_map(parse_address));
    }
    Some(listing)
}

/// A standalone server owns every slot.
async fn read_listing(connector: &Connector, address: &str) -> Result<Listing> {
    let reply = connector.connect(address).await?.call(&["CLUSTER", "SLOTS"]).await?;
    check_transient_errors(std::slice::from_ref(&reply))?;
    if reply.as_error().is_some_and(|error| error.contains("cluster support disabled")) {
        let owners = vec![(0..=SLOT_COUNT - 1, address.to_owned())];
        return Ok(Listing { owners, ..Listing::default() });
    }
    parse_listing(&reply, address)
        .with_context(|| format!("{address} answered CLUSTER SLOTS with {reply:?}"))
}

impl SlotMap {
    pub async fn read(connector: Connector, seed_address: &str) -> Result<Self> {
        let listing = read_listing(&connector, seed_address).await?.into();
        Ok(Self { connector, seed_address: seed_address.to_owned(), listing })
    }

    /// Asks a random node, so that repeated calls get past one that is down or has an outdated map.
    pub async fn refresh(&self) {
        let addresses = self.listing.lock().node_addresses.clone();
        let address = addresses.iter().chain([&self.seed_address]).choose(&mut rand::rng());
        let read = read_listing(&self.connector, address.unwrap_or(&self.seed_address));
        if let Ok(Ok(new)) = timeout(REFRESH_TIMEOUT, read).await
            && !new.owners.is_empty()
        {
            *self.listing.lock() = new;
        }
    }

    pub fn find_owner(&self, slot: u16) -> Option<String> {
        let listing = self.listing.lock();
        let owner = listing.owners.iter().find(|(slots, _)| slots.contains(&slot));
        owner.map(|(_, address)| address.clone())
    }

    pub fn list_owners(&self) -> Result<Vec<String>> {
        let owners = &self.listing.lock().owners;
        let slot_count: usize = owners.iter().map(|(slots, _)| slots.len()).sum();
        if slot_count != usize::from(SLOT_COUNT) {
            return Err(io::Error::other("some slots have no owner").into());
        }
        let addresses = BTreeSet::from_iter(owners.iter().map(|(_, address)| address.clone()));
        Ok(addresses.into_iter().collect())
    }
}
