//! Checks of a live source that fail an import before it has written anything.

use anyhow::{Context, Result, bail, ensure};
use tercet_commands::find_command;
use tercet_loader::Connection;
use tercet_resp::Value;

use crate::print_line;
use crate::source::commands::is_translated_command;
use crate::source::replication::ReplicationStream;
use crate::source::snapshot::check_snapshot;
use crate::source::topology::{Info, Shard, read_text};
use crate::source::upstream::Upstream;

pub async fn check_shard(shard: &Shard) -> Result<()> {
    let check = async {
        let upstream = Upstream::select(shard).await?;
        let mut connection = shard.connect_to_primary().await?;
        check_databases(&upstream.info)?;
        check_commands(&mut connection).await?;
        print_line(format_args!("Checking the keys of {}.", upstream.address));
        check_keys(upstream.connection).await
    };
    check.await.with_context(|| format!("source {}", shard.get_primary_address()))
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

async fn check_keys(connection: Connection) -> Result<()> {
    let mut stream = ReplicationStream::request(connection, None, std::future::pending()).await?;
    let reader = tokio::task::spawn_blocking(move || {
        stream.read_psync_reply()?;
        stream.read_snapshot(|data| check_snapshot(data, &Default::default()))
    });
    reader.await?
}

/// A command that Tercet refuses is an administrator's, unless it writes. MIGRATE replicates as DEL.
fn is_supported(name: &str) -> bool {
    find_command(name.as_bytes())
        .is_some_and(|spec| !(spec.is_refused && spec.is_write()) || name == "migrate")
}
