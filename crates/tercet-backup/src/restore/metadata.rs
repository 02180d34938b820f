//! Restores function libraries, scripts, users and settings.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tercet_archive::catalog::Backup;
use tercet_archive::format::format_time;
use tercet_cluster::{ChangeTimes, Topology};
use tercet_loader::CONTROLLER_TIMEOUT;
use tercet_reader::Source;
use tokio::time::timeout;

use super::RestoreArgs;

const FUNCTIONS_KEY: &str = "compute/functions";
const SCRIPT_KEY_PREFIX: &str = "compute/scripts/";
const USERS_AND_SETTINGS_KEYS: [&str; 2] = ["compute/settings", "compute/users"];

/// Takes the key of the libraries, the users or the settings, its value in a backup, and the cluster's
/// topology. Returns the value to store. Only the compute nodes' crate knows their encodings.
pub type ConvertValue = fn(&str, Option<&[u8]>, &Topology) -> Result<Vec<u8>>;

fn iter_selected_keys(args: &RestoreArgs) -> impl Iterator<Item = &'static str> {
    let requested_keys = USERS_AND_SETTINGS_KEYS.into_iter().filter(|_| args.users_and_settings);
    [FUNCTIONS_KEY].into_iter().chain(requested_keys)
}

/// Finds a value that the cluster could not read, before anything is written.
pub(super) fn check_metadata(
    source: &Source,
    backup: &Backup,
    args: &RestoreArgs,
    convert_value: ConvertValue,
) -> Result<()> {
    let metadata = backup.metadata.get_state(args.time.unwrap_or(u64::MAX));
    let topology = source.controller.get_topology();
    iter_selected_keys(args).try_for_each(|key| {
        let value = metadata.get(key).map(|value| ChangeTimes::split_value(value).0);
        convert_value(key, value, &topology).map(drop)
    })
}

pub(super) async fn restore_metadata(
    source: &Source,
    backup: &Backup,
    args: &RestoreArgs,
    convert_value: ConvertValue,
) -> Result<()> {
    let controller = &source.controller;
    let time_ms = args.time.unwrap_or(u64::MAX);
    let metadata = backup.metadata.get_state(time_ms);
    let get_current = |key: &str| controller.get_topology().metadata.get(key).cloned();
    let store = async |key: &str, revision, value: Bytes| {
        let swap = controller.swap_metadata(key.to_owned(), revision, Some(value));
        timeout(CONTROLLER_TIMEOUT, swap).await.with_context(|| describe_failure(key))
    };

    for (key, value) in metadata.iter().filter(|(key, _)| key.starts_with(SCRIPT_KEY_PREFIX)) {
        // It fails if a client has just loaded it, or the cluster has no room for more scripts.
        if get_current(key).is_none()
            && let Err(error) = store(key, None, value.clone()).await?
        {
            tracing::warn!("{}: {error}", describe_failure(key));
        }
    }
    let mut gaps = Vec::new();
    for key in iter_selected_keys(args) {
        let value = metadata.get(key).map(|value| ChangeTimes::split_value(value).0);
        let current = get_current(key);
        let (current_value, change_times) =
            ChangeTimes::split_value(current.as_ref().map_or(&[], |entry| &entry.value));
        let is_replaced = key != FUNCTIONS_KEY || args.overwrites() || current.is_none();
        if let Some(times) = backup.metadata.find_gap(key, time_ms).filter(|_| is_replaced) {
            let [start, end] = [times.start, times.end].map(format_time);
            gaps.push(format!("{key} between {start} and {end}"));
            continue;
        }
        let unconfirmed_ms = backup.metadata.find_unconfirmed_time(key, time_ms);
        if let Some(since) = unconfirmed_ms.map(format_time) {
            tracing::warn!(
                "changes to {key} since {since} may be missing: their times are unknown"
            );
        }
        // The cluster's value is reset only if the backup is sure to have had none.
        if value.is_none() && (current.is_none() || unconfirmed_ms.is_some()) {
            continue;
        }
        if is_replaced {
            let mut value = convert_value(key, value, &controller.get_topology())?;
            let now_ms = source.read_undisputed_time_ms().await?.unwrap_or(0);
            change_times.append_suffix(&mut value, now_ms);
            let revision = current.map(|entry| entry.revision);
            store(key, revision, value.into()).await?.with_context(|| describe_failure(key))?;
        } else if value.is_some_and(|value| value != current_value) {
            tracing::warn!(
                "the cluster keeps its own function libraries; --overwrite replaces them"
            );
        }
    }
    ensure!(
        gaps.is_empty(),
        "the backup command could not date a change or missed several changes of {}. The cluster keeps its own value, and all keys are restored; a --time outside that span restores both",
        gaps.join(", and of ")
    );
    Ok(())
}

fn describe_failure(key: &str) -> String {
    format!("cannot store {key} in the controller")
}
