//! The exclusive right to write the objects of one backup.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tercet_archive::catalog::list_backup_names;
use tercet_archive::format::{format_backup_name, format_reservation_path};
use tercet_archive::{Location, is_damage};
use tokio::time::sleep;

const MAX_ATTEMPTS: u32 = 20;

/// An object that only this process has written. It also shows that the location still leads to
/// the backup: a write to a directory succeeds even if its volume is not mounted.
#[derive(Clone)]
pub struct Reservation {
    location: Location,
    pub backup_name: String,
    /// The high half of the writer's ID. A new backup inherits it from the previous one, so it tells
    /// two locations apart that have the same path on different machines.
    pub location_id: u32,
    path: String,
}

/// Returns a random ID for a location without backups.
async fn find_location_id(location: &Location) -> Result<u32> {
    let names = match list_backup_names(location).await {
        // Some stores create a bucket with its first object.
        Err(error) if is_damage(&error) => Vec::new(),
        result => result?,
    };
    for name in names.iter().rev() {
        let writers = location.list_names(&format!("{name}/writers")).await?;
        if let Some(writer_id) = writers.iter().find_map(|name| name.parse::<u64>().ok()) {
            return Ok((writer_id >> 32) as u32);
        }
    }
    Ok(rand::random())
}

impl Reservation {
    /// Takes the name of `time_ms`, or of a slightly later time if another backup has that.
    pub async fn acquire(location: &Location, mut time_ms: u64) -> Result<Self> {
        let location_id = find_location_id(location).await?;
        for _ in 0..MAX_ATTEMPTS {
            if let Some(reservation) =
                Self::try_acquire(location, format_backup_name(time_ms), location_id).await?
            {
                return Ok(reservation);
            }
            let delay_ms = rand::random_range(1..50);
            sleep(Duration::from_millis(delay_ms)).await;
            time_ms += delay_ms;
        }
        anyhow::bail!("cannot reserve a name in {} in {MAX_ATTEMPTS} attempts", location.name)
    }

    /// Returns `None` if the backup has ever had another writer.
    ///
    /// Of two writers, the one that lists later sees both objects. Unlike a conditional write,
    /// this works with every file system and S3-compatible store.
    pub async fn try_acquire(
        location: &Location,
        backup_name: String,
        location_id: u32,
    ) -> Result<Option<Self>> {
        let writer_id = u64::from(location_id) << 32 | u64::from(rand::random::<u32>());
        let path = format_reservation_path(&backup_name, writer_id);
        location.write_object(&path, Vec::new()).await?;
        let writers = location.list_names(&format!("{backup_name}/writers")).await?;
        let reservation = Self { location: location.clone(), backup_name, location_id, path };
        if writers.len() == 1 && location.list_names(&reservation.backup_name).await? == ["writers"]
        {
            return Ok(Some(reservation));
        }
        reservation.release().await;
        Ok(None)
    }

    /// After a failure, no other writer can take the name.
    pub async fn release(&self) {
        if let Err(error) = self.location.delete_object(&self.path).await {
            tracing::warn!("{error:#}");
        }
    }

    pub async fn check_object(&self, path: &str) -> Result<()> {
        ensure!(
            self.location.has_object(path).await?,
            "{}/{path} is missing: the backup was deleted, or its volume is not mounted",
            self.location.name
        );
        Ok(())
    }

    /// Succeeds only if the object is stored beside the reservation.
    pub async fn write_object(&self, path: &str, contents: Bytes) -> Result<()> {
        let describe_failure = || format!("cannot write {}/{path}", self.location.name);
        self.check_object(&self.path).await.with_context(describe_failure)?;
        self.location.write_object(path, contents).await?;
        self.check_object(&self.path).await.with_context(describe_failure)?;
        // The volume may have been absent only during the write.
        self.check_object(path).await.with_context(describe_failure)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use futures_util::future::try_join_all;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn simultaneous_writers_get_distinct_names() {
        let config =
            ThrottleConfig { wait_put_per_call: Duration::from_millis(3), ..Default::default() };
        let store = ThrottledStore::new(InMemory::new(), config);
        let location = Location::new(Arc::new(store), "shared".to_owned());
        let reservations = try_join_all((0..8).map(|_| Reservation::acquire(&location, 1000)));
        let names = reservations.await.unwrap().into_iter().map(|entry| entry.backup_name);
        assert_eq!(BTreeSet::from_iter(names).len(), 8);
    }
}
