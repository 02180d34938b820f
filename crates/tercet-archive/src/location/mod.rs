//! The directory or bucket that holds backups.

mod bulk;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, ListResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::failure::{Damage, is_damage, is_transient};

const FIRST_TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TRANSFER_TIMEOUT: Duration = Duration::from_mins(32);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A continuous backup must resume before the storage nodes drop the log.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct LocationArgs {
    /// A directory, or s3://BUCKET/PREFIX with the endpoint and credentials in AWS_* variables
    pub location: String,

    #[command(flatten)]
    pub options: LocationOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub struct LocationOptions {
    /// Get S3 credentials from the instance, task or pod role instead of AWS_ACCESS_KEY_ID
    #[arg(long)]
    pub s3_role_credentials: bool,

    /// How long to repeat a request to the location after throttling, server errors or network errors
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    pub location_timeout: Duration,
}

#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
    pub name: String,
    /// `None` for a bucket.
    directory: Option<PathBuf>,
    /// Doubles whenever a transfer exceeds it, so that a slow link is not taken for a dead one.
    transfer_timeout: Arc<Mutex<Duration>>,
    retry_timeout: Duration,
}

impl Location {
    pub fn open(args: &LocationArgs, creates_directory: bool) -> Result<Self> {
        let LocationArgs { location: name, options } = args;
        let open_store = || -> Result<Arc<dyn ObjectStore>> {
            if let Some(path) = name.strip_prefix("s3://") {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "the bucket name is empty");
                let builder = AmazonS3Builder::from_env()
                    .with_bucket_name(bucket)
                    // These only hide a closed idle connection. `transfer` retries by time.
                    .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() })
                    // The default of 30 s covers a whole object, and `transfer` has its own.
                    .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h");
                check_credentials(&builder, options.s3_role_credentials)?;
                return Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)));
            }
            ensure!(!name.contains("://"), "the only supported URL scheme is s3://");
            if creates_directory {
                std::fs::create_dir_all(name)?;
            }
            Ok(Arc::new(
                LocalFileSystem::new_with_prefix(std::fs::canonicalize(name)?)?
                    .with_fsync(true)
                    .with_automatic_cleanup(true),
            ))
        };
        let store = open_store().with_context(|| format!("cannot open backup location {name}"))?;
        let directory = (!name.contains("://")).then(|| name.into());
        let location = Self::new(store, name.trim_end_matches('/').to_owned());
        Ok(Self { directory, retry_timeout: options.location_timeout, ..location })
    }

    pub fn new(store: Arc<dyn ObjectStore>, name: String) -> Self {
        let transfer_timeout = Arc::new(Mutex::new(FIRST_TRANSFER_TIMEOUT));
        Self { store, name, directory: None, transfer_timeout, retry_timeout: Duration::ZERO }
    }

    /// Repeats `attempt`, which must be idempotent, until it has had transient errors for `retry_timeout`.
    async fn transfer<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let mut first_failure_time = None;
        loop {
            let error = match self.transfer_with_timeouts(&attempt).await {
                Err(error) if is_transient(&error) => error,
                result => return result,
            };
            let elapsed = first_failure_time.get_or_insert_with(Instant::now).elapsed();
            if elapsed >= self.retry_timeout {
                let timeout = self.retry_timeout;
                return Err(
                    error.context(format!("retries failed for --location-timeout {timeout:?}"))
                );
            }
            tracing::warn!("a request to {} failed; retrying: {error}", self.name);
            let delay = elapsed.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            sleep(rand::random_range(delay / 2..=delay)).await;
        }
    }

    /// Repeats `attempt` with longer timeouts.
    async fn transfer_with_timeouts<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        loop {
            let timeout = *self.transfer_timeout.lock();
            if let Ok(result) = tokio::time::timeout(timeout, attempt()).await {
                return Ok(result?);
            }
            ensure!(timeout < MAX_TRANSFER_TIMEOUT, "the transfer took more than {timeout:?}");
            tracing::warn!(
                "a transfer took more than {timeout:?}; repeating it with twice the time"
            );
            let shared_timeout = &mut *self.transfer_timeout.lock();
            *shared_timeout = (2 * timeout).max(*shared_timeout);
        }
    }

    fn describe_failure(&self, operation: &str, path: &str) -> String {
        format!("cannot {operation} {}/{path}", self.name)
    }

    pub async fn write_object(&self, path: &str, contents: impl Into<Bytes>) -> Result<()> {
        let (object, contents): (Path, Bytes) = (path.into(), contents.into());
        let result = self.transfer(|| self.store.put(&object, contents.clone().into())).await;
        result.map(drop).with_context(|| self.describe_failure("write", path))
    }

    pub async fn read_object(&self, path: &str) -> Result<Bytes> {
        let read = || async { self.store.get(&path.into()).await?.bytes().await };
        self.transfer(read).await.with_context(|| self.describe_failure("read", path))
    }

    pub async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let object = path.into();
        let result = self.transfer(|| self.store.get_range(&object, range.clone())).await;
        let is_truncated = match &result {
            Ok(contents) => contents.len() as u64 != range.end - range.start,
            Err(error) if is_damage(error) || is_transient(error) => false,
            // Each store has its own error for a range past the end.
            Err(_) => self
                .transfer(|| self.store.head(&object))
                .await
                .is_ok_and(|object| object.size < range.end),
        };
        ensure!(!is_truncated, Damage(format!("{}/{path} is truncated", self.name)));
        result.with_context(|| self.describe_failure("read", path))
    }

    pub async fn has_object(&self, path: &str) -> Result<bool> {
        let object = path.into();
        let result = self.transfer(|| async { ignore_not_found(self.store.head(&object).await) });
        result.await.with_context(|| self.describe_failure("read", path))
    }

    /// An absent object is no error.
    pub async fn delete_object(&self, path: &str) -> Result<()> {
        let object = path.into();
        let result = self.transfer(|| async { ignore_not_found(self.store.delete(&object).await) });
        result.await.map(drop).with_context(|| self.describe_failure("delete", path))
    }

    /// Deletes the files `NAME#NUMBER` that killed writers have left in the local directory `path`,
    /// and which listings omit. Then removes `path` and its parent, if they are empty.
    pub async fn delete_unfinished_uploads(
        &self,
        path: &str,
        is_object_name: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let Some(directory) = self.directory.as_ref().map(|root| root.join(path)) else {
            return Ok(());
        };
        let Ok(mut entries) = tokio::fs::read_dir(&directory).await else { return Ok(()) };
        while let Some(entry) = entries.next_entry().await? {
            if let Some((name, number)) = entry.file_name().to_string_lossy().split_once('#')
                && is_object_name(name)
                && number.parse::<u64>().is_ok()
            {
                let result = tokio::fs::remove_file(entry.path()).await;
                result.with_context(|| self.describe_failure("delete", path))?;
            }
        }
        for empty_directory in directory.ancestors().take(2) {
            _ = tokio::fs::remove_dir(empty_directory).await;
        }
        Ok(())
    }

    async fn list_directory(&self, path: &str) -> Result<ListResult> {
        let prefix = path.into();
        let result = self.transfer(|| self.store.list_with_delimiter(Some(&prefix))).await;
        result.with_context(|| self.describe_failure("list", path))
    }

    /// Returns the name of each object in `path`, and the Unix time of its last write.
    pub async fn list_objects(&self, path: &str) -> Result<Vec<(String, u64)>> {
        let objects = self.list_directory(path).await?.objects.into_iter();
        let describe = |object: ObjectMeta| {
            let time_ms = object.last_modified.timestamp_millis().try_into().unwrap_or(0);
            Some((object.location.filename()?.to_owned(), time_ms))
        };
        Ok(objects.filter_map(describe).collect())
    }

    /// Returns the names of the objects and directories in `path`, in ascending order.
    pub async fn list_names(&self, path: &str) -> Result<Vec<String>> {
        let listing = self.list_directory(path).await?;
        let paths =
            listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
        let mut names: Vec<_> = paths.filter_map(Path::filename).map(String::from).collect();
        names.sort_unstable();
        Ok(names)
    }
}

/// Returns whether the object exists.
fn ignore_not_found<T>(result: object_store::Result<T>) -> object_store::Result<bool> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(false),
        result => result.map(|_| true),
    }
}

/// Without an access key, the S3 client would silently query the instance metadata service.
fn check_credentials(builder: &AmazonS3Builder, allows_role: bool) -> Result<()> {
    ensure!(
        allows_role || builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some(),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --s3-role-credentials"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_upload_completes_and_a_stalled_one_fails() {
        use object_store::throttle::{ThrottleConfig, ThrottledStore};

        let open_location = |wait_put_per_call| {
            let config = ThrottleConfig { wait_put_per_call, ..ThrottleConfig::default() };
            let store = ThrottledStore::new(object_store::memory::InMemory::new(), config);
            Location::new(Arc::new(store), "slow".to_owned())
        };
        let location = open_location(Duration::from_secs(100));
        location.write_object("first", vec![1]).await.unwrap();
        let start = tokio::time::Instant::now();
        location.write_object("second", vec![2]).await.unwrap();
        assert_eq!(start.elapsed().as_secs(), 100);
        assert_eq!(location.read_object("first").await.unwrap(), [1][..]);
        assert!(
            open_location(Duration::from_hours(9)).write_object("first", vec![1]).await.is_err()
        );
    }

    #[test]
    fn role_credentials_need_the_flag() {
        assert!(check_credentials(&AmazonS3Builder::new(), false).is_err());
        assert!(check_credentials(&AmazonS3Builder::new(), true).is_ok());
        assert!(check_credentials(&AmazonS3Builder::new().with_access_key_id("id"), false).is_ok());
    }
}
