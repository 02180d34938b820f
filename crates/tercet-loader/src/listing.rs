//! The names and the number of a cluster's keys, without those of an import, a restore or an export.

use std::collections::HashSet;
use std::io;

use anyhow::{Result, bail, ensure};
use tercet_resp::{SLOT_COUNT, Value};

use crate::guard::Guard;
use crate::writer::execute_all;
use crate::{ClusterClient, Pipeline, Retry, is_marker};

const KEYS_PER_PAGE: usize = 4096;
/// Divides the number of keys after a page of long names has exceeded the limit of a reply.
const PAGE_DIVISOR: usize = 16;

impl ClusterClient {
    /// Returns, for each of `slots`, the keys that `is_selected` accepts. A key that is created or
    /// deleted meanwhile can be missing.
    pub async fn list_keys(
        &self,
        slots: &[u16],
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Result<Vec<HashSet<Vec<u8>>>> {
        let mut key_sets = vec![HashSet::new(); slots.len()];
        // The index of each unfinished slot, its cursor and the size of its pages.
        let mut scans =
            Vec::from_iter((0..slots.len()).map(|index| (index, b"0".to_vec(), KEYS_PER_PAGE)));
        while !scans.is_empty() {
            let encode = |(index, cursor, count): &(usize, Vec<u8>, usize)| {
                let (slot, count) = (slots[*index], count.to_string());
                let slot_text = slot.to_string();
                let options = ["SLOT", &slot_text, "COUNT", &count].map(str::as_bytes);
                Pipeline::from_command(
                    slot,
                    &[&[&b"CLUSTERSCAN"[..], cursor], &options[..]].concat(),
                )
            };
            let replies = self.execute_pipelines(&Vec::from_iter(scans.iter().map(encode))).await?;
            for ((index, cursor, count), replies) in
                std::mem::take(&mut scans).into_iter().zip(replies)
            {
                let (slot, reply) = (slots[index], &replies[0]);
                if count > 1 && reply.as_error().is_some_and(|error| error.contains("the reply")) {
                    scans.push((index, cursor, count.div_ceil(PAGE_DIVISOR)));
                    continue;
                }
                let Some([Value::Bulk(cursor), Value::Array(keys)]) = reply.as_array() else {
                    bail!("cannot list slot {slot}: {reply:?}");
                };
                let keys = keys.iter().filter_map(Value::as_bytes);
                let keys = keys.filter(|key| !is_marker(key) && is_selected(key));
                key_sets[index].extend(keys.map(<[u8]>::to_vec));
                if cursor[..] != *b"0" {
                    scans.push((index, cursor.to_vec(), count));
                }
            }
        }
        Ok(key_sets)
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
