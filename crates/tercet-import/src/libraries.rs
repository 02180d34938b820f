//! Function libraries. Each source primary has its own, and Tercet has one set for the cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use tercet_loader::{ClusterClient, quote_bytes};
use tercet_resp::Value;

/// Source code by its first line, which names the library.
#[derive(Clone, Default)]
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

    /// Returns the number of libraries.
    pub async fn load_into(&self, client: &ClusterClient) -> Result<usize> {
        for (header, code) in &self.0 {
            client
                .change_metadata(&[&b"FUNCTION"[..], b"LOAD", b"REPLACE", code])
                .await
                .with_context(|| format!("cannot load function library {}", quote_bytes(header)))?;
        }
        Ok(self.0.len())
    }
}
