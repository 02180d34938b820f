//! Resumes expiry after an importer has stopped renewing its [`ImportLease`].

use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::ImportLease;
use tokio::time::sleep;

use crate::metadata::{IMPORT_CLOCK_PARAMETER, Metadata, MetadataKey};
use crate::metadata_encoding::encode_value;
use crate::node::Node;

pub(crate) async fn monitor_import_lease(node: &'static Node) {
    let (mut previous_revision, mut silent_seconds) = (None, 0);
    loop {
        sleep(Duration::from_secs(1)).await;
        let Some((revision, lease)) = ImportLease::find(&node.controller.get_topology()) else {
            continue;
        };
        if previous_revision.replace(revision) != Some(revision) {
            silent_seconds = 0;
        }
        if lease.has_ended() {
            release_clock(node, lease.clock_ms).await;
        } else if silent_seconds >= lease.duration_seconds {
            let (key, value) = (ImportLease::METADATA_KEY.to_owned(), lease.to_ended().encode());
            if node.controller.swap_metadata(key, Some(revision), Some(value)).await.is_ok() {
                tracing::warn!(silent_seconds, "the lease of an import has expired");
            }
        } else if node.read_topology().await.is_ok() {
            // Time without controllers does not count, since no importer can renew then.
            silent_seconds += 1;
        }
    }
}

/// The next call repeats a failed attempt.
async fn release_clock(node: &Node, clock_ms: u64) {
    if node.metadata.get_current().settings.max_clock_ms != clock_ms {
        return;
    }
    let update = async |metadata: Arc<Metadata>| {
        let mut overrides = metadata.settings.overrides.clone();
        overrides.remove(IMPORT_CLOCK_PARAMETER);
        Ok(((metadata.settings.max_clock_ms == clock_ms).then(|| encode_value(&overrides)), ()))
    };
    _ = node.update_metadata(MetadataKey::Settings, update).await;
}
