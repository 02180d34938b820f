//! Copies functions, users and settings to the standby.

use std::time::Duration;

use anyhow::{Result, ensure};
use tercet_cluster::{ChangeTimes, Topology};
use tokio::time::Instant;

use super::writer::Writer;

/// Undoes a change that someone else has made on the standby.
const REPETITION_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum MetadataKind {
    Functions,
    Users,
    Settings,
}

/// The source's revision, and the time.
type LastCopy = (Option<u64>, Instant);

pub struct MetadataCopier {
    /// In the controllers.
    keys: Vec<(&'static str, Option<LastCopy>)>,
}

impl MetadataCopier {
    pub fn new(kinds: &[MetadataKind]) -> Self {
        let get_key = |kind: &MetadataKind| match kind {
            MetadataKind::Functions => "compute/functions",
            MetadataKind::Users => "compute/users",
            MetadataKind::Settings => "compute/settings",
        };
        Self { keys: kinds.iter().map(|kind| (get_key(kind), None)).collect() }
    }

    /// Tries every kind, so that one that fails does not delay the revocation of a user. Returns whether all
    /// are copied.
    pub async fn copy_changes(&mut self, writer: &Writer, topology: &Topology) -> bool {
        let mut is_copied = true;
        for (key, last_copy) in &mut self.keys {
            let entry = topology.metadata.get(*key);
            let revision = entry.map(|entry| entry.revision);
            if last_copy.is_none_or(|(copied, time)| {
                copied != revision || time.elapsed() > REPETITION_INTERVAL
            }) {
                let value = entry.map_or(&[][..], |entry| ChangeTimes::split_value(&entry.value).0);
                match send_value(writer, key, value).await {
                    Ok(()) => *last_copy = Some((revision, Instant::now())),
                    Err(error) => {
                        tracing::warn!("cannot copy {key} to the standby: {error:#}");
                        is_copied = false;
                    }
                }
            }
        }
        is_copied
    }
}

/// The standby refuses the value if anything has changed since this process last had its marker.
async fn send_value(writer: &Writer, key: &str, value: &[u8]) -> Result<()> {
    let (target, slot) = (&writer.target, *writer.slots.start());
    let (address, mut connection) = target.client.take_connection(slot).await?;
    let reply = connection.call(&["CLIENT", "FENCE"]).await?;
    ensure!(reply.is_ok(), "{reply:?}");
    writer.check_marker(&target.read_marker_texts([slot].into_iter()).await?[&slot])?;
    let role_id = target.role_id.to_string();
    let reply = connection
        .call(&[b"STANDBY", &b"METADATA"[..], role_id.as_bytes(), key.as_bytes(), value])
        .await?;
    ensure!(reply.is_ok(), "{reply:?}");
    target.client.release_connection(address, connection, true);
    Ok(())
}
