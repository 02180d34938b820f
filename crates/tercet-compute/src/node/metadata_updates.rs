//! Reads and changes the settings, users and functions that the controllers store.

use std::sync::Arc;
use std::time::Duration;

use tercet_cluster::{ControllerError, MAX_METADATA_BYTES, Topology};
use tercet_commands::{CommandError, CommandResult};
use tokio::time::timeout;

use super::Node;
use crate::metadata::{Metadata, MetadataKey, UPDATE_TIMEOUT};
use crate::replication::read_timestamp_ms;

const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_millis(200);

fn make_internal_error(reason: impl ToString) -> CommandError {
    CommandError::Internal(reason.to_string().into())
}

impl Node {
    /// Adopts the metadata of the latest topology, and closes the connections that it forbids.
    pub fn refresh_metadata(&self) -> anyhow::Result<()> {
        self.metadata.refresh(&self.controller, |previous, next| {
            self.apply_memory_limit(next.settings.max_memory_bytes);
            if !Arc::ptr_eq(&previous.users, &next.users) {
                self.slots.tracking.set_users(&previous.users, next.users.clone());
                for client in self.clients.collect_all() {
                    self.verify_login(&client);
                    if !next.users.permits_connection(&previous.users, &client) {
                        client.request_close();
                    }
                }
            }
        })
    }

    /// Catches up with the controller, unless it is unavailable.
    pub async fn synchronize_metadata(&self) {
        _ = timeout(SYNCHRONIZATION_TIMEOUT, self.controller.read_topology()).await;
        // The task that follows the topology reports errors.
        _ = self.refresh_metadata();
    }

    /// A linearizable read.
    pub async fn read_topology(&self) -> CommandResult<Arc<Topology>> {
        (timeout(UPDATE_TIMEOUT, self.controller.read_topology()).await).map_err(|_| {
            make_internal_error("the controllers, which store this change, are unavailable")
        })
    }

    /// Stores the value that `update` derives from the latest metadata, if it returns one, by
    /// compare-and-swap. Repeats `update` after a conflict.
    pub async fn update_metadata<R>(
        &self,
        key: MetadataKey,
        mut update: impl AsyncFnMut(Arc<Metadata>) -> CommandResult<(Option<Vec<u8>>, R)>,
    ) -> CommandResult<R> {
        let refresh =
            || self.refresh_metadata().map_err(|error| make_internal_error(format!("{error:#}")));
        // Without this, an update could fail, or change nothing, because of stale metadata.
        self.read_topology().await?;
        loop {
            refresh()?;
            let metadata = self.metadata.get_current();
            let (name, revision) = (key.get_name(), metadata.get_revision(key));
            let change_times = metadata.get_change_times(key);
            let (value, result) = update(metadata).await?;
            let Some(mut value) = value else { return Ok(result) };
            let topology = self.controller.get_topology();
            let time_ms = read_timestamp_ms(&topology);
            change_times.append_suffix(&mut value, time_ms);
            let can_fit = name.len() + value.len() <= MAX_METADATA_BYTES;
            let session_count = self.controller.count_sessions();
            let swap = self.controller.swap_metadata(name.to_owned(), revision, Some(value.into()));
            match timeout(UPDATE_TIMEOUT, swap).await {
                Ok(Ok(())) => return refresh().map(|()| result),
                Ok(Err(ControllerError::RevisionMismatch))
                    if self.controller.count_sessions() == session_count => {}
                // Applying it a second time would undo the conflicting change.
                Ok(Err(ControllerError::RevisionMismatch)) => {
                    let message = "The change may have been applied before a conflicting one";
                    return Err(CommandError::UnknownOutcome(message.into()));
                }
                Ok(Err(error @ ControllerError::MetadataTooLarge { size })) if can_fit => {
                    if !self.scripts.evict_stored_scripts(size - MAX_METADATA_BYTES).await {
                        return Err(make_internal_error(error));
                    }
                }
                Ok(Err(error)) => return Err(make_internal_error(error)),
                Err(_) => {
                    let message = "The controllers did not confirm the change in time";
                    return Err(CommandError::UnknownOutcome(message.into()));
                }
            }
        }
    }
}
