//! Function libraries. Each source primary has its own, and Tercet has one set for the cluster.

use std::collections::BTreeMap;
use std::io;

use anyhow::{Context, Result, ensure};
use tercet_loader::{ClusterClient, Retry, quote_bytes};
use tercet_resp::Value;

/// Source code by its first line, which names the library.
#[derive(Clone, Default, PartialEq)]
pub struct Libraries(BTreeMap<Vec<u8>, Vec<u8>>);

impl Libraries {
    pub fn add_library(&mut self, code: Vec<u8>) -> Result<()> {
        let header = code.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let existing_code = self.0.entry(header.to_vec()).or_insert_with(|| code.clone());
        ensure!(
            *existing_code == code,
            "the sources have different versions of function library {}",
            quote_bytes(header)
        );
        Ok(())
    }

    /// Adds the libraries in a reply to `FUNCTION DUMP`.
    pub fn add_dump(&mut self, reply: &Value) -> Result<()> {
        let payload = reply.as_bytes().with_context(|| format!("FUNCTION DUMP: {reply:?}"))?;
        let libraries = tercet_rdb::decode_library_payload(payload)?;
        libraries.into_iter().try_for_each(|code| self.add_library(code))
    }

    /// Returns the first line of each library that `other` lacks or has with other code.
    pub fn find_differences(&self, other: &Self) -> impl Iterator<Item = &[u8]> {
        let libraries = self.0.iter().filter(|&(header, code)| other.0.get(header) != Some(code));
        libraries.map(|(header, _)| &header[..])
    }

    pub fn has_header(&self, header: &[u8]) -> bool {
        self.0.contains_key(header)
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = &[u8]> {
        self.0.values().map(Vec::as_slice)
    }

    /// Adds the libraries of `other`, in place of those with the same first line.
    pub fn merge_from(&mut self, other: &Self) {
        self.0.extend(other.0.clone());
    }

    /// Returns the payload of FUNCTION RESTORE.
    pub fn encode_payload(&self) -> Vec<u8> {
        tercet_rdb::encode_library_payload(self.iter_sources())
    }

    /// Loads these libraries in place of `previous`. The cluster keeps any others that it has.
    pub async fn replace_in(&self, client: &ClusterClient, previous: &Self) -> Result<()> {
        let mut result = Self::read_from(client).await?;
        let current = result.clone();
        result.0.retain(|header, _| !previous.0.contains_key(header));
        result.merge_from(self);
        if result.0 == current.0 {
            return Ok(());
        }
        let payload = result.encode_payload();
        let request = [&b"FUNCTION"[..], b"RESTORE", &payload, b"FLUSH"];
        client.change_metadata(&request).await.context("cannot load the function libraries")
    }

    pub async fn read_from(client: &ClusterClient) -> Result<Self> {
        let mut retry = Retry::default();
        loop {
            let mut versions = Vec::new();
            for reply in client.query_metadata(&["FUNCTION", "DUMP"]).await? {
                let mut libraries = Self::default();
                libraries.add_dump(&reply)?;
                versions.push(libraries);
            }
            // A node that cannot reach the controllers answers with the last version that it saw.
            versions.dedup();
            if let [_] = versions[..] {
                return Ok(versions.remove(0));
            }
            let message =
                "the compute nodes have different function libraries; see `tercet status`";
            retry.wait_after(io::Error::other(message).into()).await?;
        }
    }

    /// Returns the number of libraries.
    pub async fn load_into(&self, client: &ClusterClient) -> Result<usize> {
        for (header, code) in &self.0 {
            client
                .change_metadata(&[&b"FUNCTION"[..], b"LOAD", b"REPLACE", code])
                .await
                .with_context(|| describe_failed_load(header))?;
        }
        Ok(self.0.len())
    }

    /// Like [`Self::load_into`], but fails if the cluster has another version of a library. The
    /// cluster decides that, so only one of two concurrent imports succeeds.
    pub async fn add_to(&self, client: &ClusterClient) -> Result<usize> {
        for (header, code) in &self.0 {
            if let Err(error) = client.change_metadata(&[&b"FUNCTION"[..], b"LOAD", code]).await {
                let existing = Self::read_from(client).await?;
                let existing_code = existing.0.get(header).ok_or(error);
                ensure!(
                    existing_code.with_context(|| describe_failed_load(header))? == code,
                    "the cluster has another version of function library {}; --overwrite replaces it",
                    quote_bytes(header)
                );
            }
        }
        Ok(self.0.len())
    }
}

fn describe_failed_load(header: &[u8]) -> String {
    format!("cannot load function library {}", quote_bytes(header))
}
