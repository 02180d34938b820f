//! The directory or bucket that holds backups.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};

#[derive(Clone, Debug, clap::Args)]
pub struct LocationArgs {
    /// A directory, or s3://BUCKET/PREFIX with the endpoint and credentials in AWS_* variables
    pub location: String,

    /// Get S3 credentials from the instance, task or pod role instead of AWS_ACCESS_KEY_ID
    #[arg(long)]
    pub s3_role_credentials: bool,
}

#[derive(Clone)]
pub struct Location {
    store: Arc<dyn ObjectStore>,
    pub name: String,
}

impl Location {
    pub fn open(args: &LocationArgs, creates_directory: bool) -> Result<Self> {
        let name = &args.location;
        let open_store = || -> Result<Arc<dyn ObjectStore>> {
            if let Some(path) = name.strip_prefix("s3://") {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "the bucket name is empty");
                let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                check_credentials(&builder, args.s3_role_credentials)?;
                return Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)));
            }
            ensure!(!name.contains("://"), "the only supported URL scheme is s3://");
            if creates_directory {
                std::fs::create_dir_all(name)?;
            }
            Ok(Arc::new(
                LocalFileSystem::new_with_prefix(std::fs::canonicalize(name)?)?.with_fsync(true),
            ))
        };
        let store = open_store().with_context(|| format!("cannot open backup location {name}"))?;
        Ok(Self { store, name: name.trim_end_matches('/').to_owned() })
    }

    fn describe_failure(&self, operation: &str, path: &str) -> String {
        format!("cannot {operation} {}/{path}", self.name)
    }

    pub async fn write_object(&self, path: &str, contents: Vec<u8>) -> Result<()> {
        let result = self.store.put(&path.into(), contents.into()).await;
        result.map(drop).with_context(|| self.describe_failure("write", path))
    }

    pub async fn read_object(&self, path: &str) -> Result<Bytes> {
        let read = async { self.store.get(&path.into()).await?.bytes().await };
        read.await.with_context(|| self.describe_failure("read", path))
    }

    pub async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let result = self.store.get_range(&path.into(), range.clone()).await;
        let contents = result.with_context(|| self.describe_failure("read", path))?;
        ensure!(
            contents.len() as u64 == range.end - range.start,
            "{}/{path} is truncated",
            self.name
        );
        Ok(contents)
    }

    /// Returns the names of the objects and directories in `path`, in ascending order.
    pub async fn list_names(&self, path: &str) -> Result<Vec<String>> {
        let result = self.store.list_with_delimiter(Some(&path.into())).await;
        let listing = result.with_context(|| self.describe_failure("list", path))?;
        let paths =
            listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
        let mut names: Vec<_> = paths.filter_map(Path::filename).map(String::from).collect();
        names.sort_unstable();
        Ok(names)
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

    #[test]
    fn role_credentials_need_the_flag() {
        assert!(check_credentials(&AmazonS3Builder::new(), false).is_err());
        assert!(check_credentials(&AmazonS3Builder::new(), true).is_ok());
        assert!(check_credentials(&AmazonS3Builder::new().with_access_key_id("id"), false).is_ok());
    }
}
