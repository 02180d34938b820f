//! The cluster's expiry clock, which a live import stops.

use std::time::Duration;

use anyhow::{Context, Result};
use tercet_resp::Value;

use crate::{ClusterClient, Pipeline};

const CLOCK_PARAMETER: &str = "import-clock-ms";
const QUERY: [&str; 3] = ["CONFIG", "GET", CLOCK_PARAMETER];

fn parse_setting(reply: &Value) -> Option<i64> {
    reply.get_field(CLOCK_PARAMETER).and_then(Value::as_integer)
}

/// Changes the setting to `time_ms` if `is_replaced` accepts its value. Returns once no compute node
/// has such a value.
async fn replace_setting(
    client: &ClusterClient,
    is_replaced: impl Fn(i64) -> bool + Sync,
    time_ms: i64,
) -> Result<()> {
    let needs_change = |reply: &Value| parse_setting(reply).is_none_or(&is_replaced);
    let set_parameter = async {
        let request = ["CONFIG", "SET", CLOCK_PARAMETER, &time_ms.to_string()];
        loop {
            client.change_metadata_if(&request, (&QUERY, &needs_change)).await?;
            if !client.query_each_node(&QUERY).await?.iter().any(needs_change) {
                return anyhow::Ok(());
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    set_parameter.await.with_context(|| format!("cannot CONFIG SET {CLOCK_PARAMETER} {time_ms}"))
}

/// Stops the clock that expires keys at `time_ms`.
pub async fn set_import_clock(client: &ClusterClient, time_ms: i64) -> Result<()> {
    replace_setting(client, |current_ms| current_ms != time_ms, time_ms).await
}

/// Releases the clock if it is stopped at `time_ms`. Any other time is that of a later import.
pub async fn release_import_clock(client: &ClusterClient, time_ms: i64) -> Result<()> {
    replace_setting(client, |current_ms| current_ms == time_ms, 0).await
}

/// Returns the time at which the clock is stopped, unless it runs or the user may not read settings.
pub(crate) async fn read_import_clock(client: &ClusterClient) -> Result<Option<i64>> {
    let query = [Pipeline::from_command(0, &QUERY.map(str::as_bytes))];
    Ok(parse_setting(&client.execute_pipelines(&query).await?[0][0])
        .filter(|&time_ms| time_ms != 0))
}
