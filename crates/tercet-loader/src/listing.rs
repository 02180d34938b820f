//! The names and the number of a cluster's keys, without those of an import, a restore or an export.

use std::io;

use anyhow::{Context, Result, bail, ensure};
use tercet_resp::{SLOT_COUNT, Value, find_slot_tag};

use crate::guard::Guard;
use crate::writer::execute_all;
use crate::{ClusterClient, Pipeline, Retry, is_marker};

impl ClusterClient {
    /// Returns the keys of each of `slots`, as that slot was at one time.
    pub async fn list_keys(&self, slots: &[u16]) -> Result<Vec<Vec<Vec<u8>>>> {
        // A node that does not own the slot lists no key, and redirects only a command with a key.
        let encode = |&slot: &u16| {
            let (slot_text, key) = (slot.to_string(), find_slot_tag(slot).to_string());
            let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
            pipeline.add_command(&[b"EXISTS", key.as_bytes()]);
            let listing = ["CLUSTER", "GETKEYSINSLOT", &slot_text, "2147483647"];
            pipeline.add_command(&listing.map(str::as_bytes));
            pipeline.add_command(&[b"EXEC"]);
            pipeline
        };
        let replies = self.execute_pipelines(&Vec::from_iter(slots.iter().map(encode))).await?;
        let parse = |(slot, replies): (&u16, Vec<Value>)| {
            let keys = replies[3].as_array().and_then(|results| results.last()?.as_array());
            let keys = keys.with_context(|| format!("cannot list slot {slot}: {replies:?}"))?;
            let keys = keys.iter().filter_map(Value::as_bytes).filter(|key| !is_marker(key));
            Ok(keys.map(<[u8]>::to_vec).collect())
        };
        slots.iter().zip(replies).map(parse).collect()
    }

    /// Returns the number of keys in `slots`, other than guards.
    async fn count_slot_keys(&self, slots: &[u16]) -> Result<i64> {
        let encode = |&slot: &u16| {
            let mut pipeline = Pipeline::from_command(slot, &[b"MULTI"]);
            pipeline.add_command(&[b"EXISTS", &Guard { slot, run_id: 0 }.format_key()]);
            pipeline.add_command(&[b"CLUSTER", b"COUNTKEYSINSLOT", slot.to_string().as_bytes()]);
            pipeline.add_command(&[b"EXEC"]);
            pipeline
        };
        let replies = self.execute_pipelines(&Vec::from_iter(slots.iter().map(encode))).await?;
        let parse = |(slot, replies): (&u16, Vec<Value>)| match replies[3].as_array() {
            Some([Value::Integer(guard_count), Value::Integer(count)]) => Ok(count - guard_count),
            _ => bail!("cannot count the keys of slot {slot}: {replies:?}"),
        };
        slots.iter().zip(replies).map(parse).sum()
    }

    /// Fails with `advice` if `slots`, or else the cluster, has a key other than the guards of any run.
    pub async fn check_empty(&self, slots: Option<&[u16]>, advice: &str) -> Result<()> {
        if let Some(slots) = slots {
            let key_count = self.count_slot_keys(slots).await?;
            ensure!(key_count == 0, "the selected slots have {key_count} keys; {advice}");
            return Ok(());
        }
        let mut retry = Retry::default();
        let key_count = loop {
            let encode = |slot| Guard { slot, run_id: 0 }.encode_query("EXISTS");
            let replies = execute_all(self, (0..SLOT_COUNT).map(encode).collect()).await?;
            let guard_count = replies.iter().filter(|reply| reply.as_integer() == Some(1)).count();
            match self.count_keys().await?.checked_sub(guard_count as u64) {
                Some(key_count) => break key_count,
                None => retry.wait_after(io::Error::other("DBSIZE omits a slot").into()).await?,
            }
        };
        ensure!(key_count == 0, "the cluster has {key_count} keys; {advice}");
        Ok(())
    }
}
