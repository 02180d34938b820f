//! Writing to the Tercet cluster.

mod batch;
mod queue;
mod writer;

use std::time::Duration;

use anyhow::{Context, Result};
pub use batch::Write;
pub use queue::{BATCH_BYTES, WriteQueue};
use tercet_loader::ClusterClient;
use tercet_resp::Value;
pub use writer::{Markers, SlotWriter};

const CLOCK_PARAMETER: &str = "import-clock-ms";

/// Stops the clock that expires keys at `time_ms`, or with 0 releases it. Returns once every
/// compute node has the setting.
pub async fn set_import_clock(client: &ClusterClient, time_ms: i64) -> Result<()> {
    let has_setting = |reply: &Value| {
        reply.get_field(CLOCK_PARAMETER).and_then(Value::as_integer) == Some(time_ms)
    };
    let set_parameter = async {
        client.call_each_node(&["CONFIG", "SET", CLOCK_PARAMETER, &time_ms.to_string()]).await?;
        let request = ["CONFIG", "GET", CLOCK_PARAMETER];
        while !client.call_each_node(&request).await?.iter().all(has_setting) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        anyhow::Ok(())
    };
    set_parameter.await.with_context(|| format!("cannot CONFIG SET {CLOCK_PARAMETER} {time_ms}"))
}
