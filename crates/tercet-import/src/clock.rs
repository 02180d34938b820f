//! The target's expiry clock.

use std::time::Duration;

use anyhow::{Context, Result};
use tercet_loader::ClusterClient;
use tercet_resp::Value;

const CLOCK_PARAMETER: &str = "import-clock-ms";

/// Stops the clock that expires keys at `time_ms`, or with 0 releases it. Returns once every
/// compute node has the setting.
pub async fn set_import_clock(client: &ClusterClient, time_ms: i64) -> Result<()> {
    let has_setting = |reply: &Value| {
        reply.get_field(CLOCK_PARAMETER).and_then(Value::as_integer) == Some(time_ms)
    };
    let set_parameter = async {
        client.change_metadata(&["CONFIG", "SET", CLOCK_PARAMETER, &time_ms.to_string()]).await?;
        let request = ["CONFIG", "GET", CLOCK_PARAMETER];
        while !client.query_each_node(&request).await?.iter().all(has_setting) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        anyhow::Ok(())
    };
    set_parameter.await.with_context(|| format!("cannot CONFIG SET {CLOCK_PARAMETER} {time_ms}"))
}

/// Releases the clock that was, or was about to be, stopped at `time_ms`.
pub async fn release_import_clock(client: &ClusterClient, time_ms: i64) -> Result<()> {
    // Only an actual change makes the cluster refuse an abandoned request to stop the clock.
    set_import_clock(client, time_ms).await?;
    set_import_clock(client, 0).await
}
