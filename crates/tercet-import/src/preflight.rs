//! Checks of a live source that fail an import before it has written anything.

use anyhow::{Context, Result, bail, ensure};
use tercet_commands::find_command;
use tercet_loader::{Connection, Retry};
use tercet_migration::print_line;
use tercet_migration::topology::{Info, Shard, read_text};
use tercet_migration::upstream::Upstream;
use tercet_resp::Value;

use crate::source::commands::is_translated_command;
use crate::source::follower::MAX_SNAPSHOT_COUNT;
use crate::source::snapshot::check_snapshot;

pub async fn check_shard(shard: &Shard) -> Result<()> {
    let check = async {
        let mut upstream = Upstream::select(shard).await?;
        check_version(&upstream.info)?;
        check_databases(&upstream.info)?;
        check_commands(&mut shard.connect_to_primary().await?).await?;
        let mut snapshot_count = 0;
        loop {
            print_line(format_args!("Checking the keys of {}.", upstream.address));
            let slots = shard.slots.clone();
            snapshot_count += 1;
            match upstream
                .read_new_snapshot(move |data| {
                    check_snapshot(data, Some(&slots), &Default::default(), |_| Ok(()))
                })
                .await
            {
                Err(error) if snapshot_count < MAX_SNAPSHOT_COUNT => {
                    Retry::default().wait_after(error).await?
                }
                result => return result,
            }
            let mut retry = Retry::default();
            upstream = loop {
                match Upstream::select(shard).await {
                    Ok(upstream) => break upstream,
                    Err(error) => retry.wait_after(error).await?,
                }
            };
        }
    };
    check.await.with_context(|| format!("source {}", shard.get_primary_address()))
}

/// An older server replicates relative TTLs and whole scripts.
fn check_version(info: &Info) -> Result<()> {
    ensure!(
        info.parse_version("redis_version") >= Some((6, 2)),
        "it is Redis {}, and at least 6.2 is required",
        info.get_field("redis_version")?
    );
    Ok(())
}

fn check_databases(info: &Info) -> Result<()> {
    match info.iter_fields("db").find(|(index, _)| index.parse().is_ok_and(|index: u64| index > 0))
    {
        Some((index, _)) => {
            bail!("it has keys in database {index}, and a cluster has only database 0")
        }
        None => Ok(()),
    }
}

/// Looks for commands that clients have used on the source, and that Tercet lacks.
async fn check_commands(connection: &mut Connection) -> Result<()> {
    let statistics = Info::new(read_text(connection, &["INFO", "commandstats"]).await?);
    let (mut unsupported_writes, mut other_names) = (Vec::new(), Vec::new());
    for (name, counts) in statistics.iter_fields("cmdstat_") {
        if counts.starts_with("calls=0,") || is_supported(name) {
            continue;
        }
        let is_write = match connection.call(&["COMMAND", "INFO", name]).await? {
            Value::Array(specs) => specs.iter().any(has_write_flag),
            // The user need not have this permission. The command is then only reported.
            _ => false,
        };
        let is_fatal = is_write && !is_translated_command(name);
        if is_fatal { &mut unsupported_writes } else { &mut other_names }.push(name.to_uppercase());
    }
    ensure!(
        unsupported_writes.is_empty(),
        "clients have written with {}, which Tercet lacks; once they no longer do, send the source \
         CONFIG RESETSTAT",
        unsupported_writes.join(", ")
    );
    if !other_names.is_empty() {
        tracing::warn!(
            "the source's clients have used {}, which Tercet lacks",
            other_names.join(", ")
        );
    }
    Ok(())
}

fn has_write_flag(spec: &Value) -> bool {
    let flags = spec.as_array().and_then(|fields| fields.get(2)?.as_array());
    flags.unwrap_or_default().iter().any(|flag| flag.as_str() == Some("write"))
}

/// A command that Tercet refuses is an administrator's, unless it writes. MIGRATE replicates as DEL.
fn is_supported(name: &str) -> bool {
    find_command(name.as_bytes())
        .is_some_and(|spec| !(spec.is_refused && spec.is_write()) || name == "migrate")
}
