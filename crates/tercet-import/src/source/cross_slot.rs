//! Commands of a standalone source whose keys are in several slots, such as RENAME or SMOVE.
//!
//! No compute node has all of their keys. The importer executes the command on copies, and replaces
//! the keys that it has modified.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use tercet_commands::resolve_command;
use tercet_data::effect::{Modification, decode_modified_keys};
use tercet_data::{KeyHasher, SlotTable};
use tercet_loader::{Pipeline, ReplacementWriter};
use tercet_migration::verify::{build_version_query, resolve_version};
use tercet_resp::{Protocol, ReplyWriter, Value};
use tokio::runtime::Handle;

use crate::session::Sink;

/// Blocks the thread until the earlier writes have committed. No other thread may queue writes.
pub fn queue_cross_slot_command(
    arguments: &[&[u8]],
    is_uncertain: bool,
    sink: &Sink,
) -> Result<()> {
    let spec = resolve_command(arguments)?;
    let keys = BTreeSet::from_iter(spec.get_keys(arguments));
    let queries: Vec<Pipeline> = keys.iter().copied().map(build_version_query).collect();
    let replies = Handle::current().block_on(async {
        sink.wait_for_commits().await;
        sink.client.execute_pipelines(&queries).await
    })?;
    // One of those writes can have made a key uncertain.
    let is_uncertain = sink.uncertain_keys.add_written_keys(spec, arguments, is_uncertain);

    // As in the cluster, no key expires by itself.
    let (mut table, now_ms) = (SlotTable::new(KeyHasher::new(rand::random())), sink.expiry_time_ms);
    let mut effects = Vec::new();
    let mut transaction = table.begin(now_ms, &mut effects);
    for (key, replies) in keys.iter().zip(&replies) {
        let version = Handle::current().block_on(resolve_version(&sink.storage, key, replies))?;
        if let Some((value, deadline_ms)) = version {
            value.store(&mut transaction, key)?;
            transaction.set_deadline(key, deadline_ms)?;
        }
    }
    let (offset, mut reply) = (transaction.effects().len(), Vec::new());
    let writer = ReplyWriter::new(&mut reply, Protocol::Resp2);
    _ = spec.execute(&mut tercet_commands::Context::new(&mut transaction, writer), arguments);
    let (reply, _) = Value::parse(&reply)?.context("the command has no reply")?;
    if let Some(error) = reply.as_error().filter(|_| !is_uncertain) {
        bail!("{error}");
    }

    let modifications = Vec::from_iter(decode_modified_keys(&transaction.effects()[offset..]));
    let is_modified = |key: &&[u8]| modifications.contains(&Modification::Key(key));
    let modified_keys: Vec<_> = keys.into_iter().filter(is_modified).collect();
    let mut writer = ReplacementWriter::new(&sink.queue);
    for key in modified_keys {
        let deadline_ms = transaction.get_metadata(key)?.and_then(|metadata| metadata.deadline_ms);
        match transaction.get_value(key)? {
            Some(value) => writer.replace_key(key, &value.into(), deadline_ms),
            None => writer.delete_key(key),
        }
    }
    writer.flush_batch();
    Ok(())
}
