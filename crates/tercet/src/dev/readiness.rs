//! Waiting until a cluster serves every slot.

use std::time::Duration;

use anyhow::Context;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use super::layout::Layout;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

pub async fn wait_until_serving(layout: &Layout) -> anyhow::Result<()> {
    let mut last_report_time = Instant::now();
    while let Some(reason) = find_unmet_condition(layout).await? {
        if last_report_time.elapsed() > REPORT_INTERVAL {
            tracing::warn!("still starting: {reason}");
            last_report_time = Instant::now();
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn find_unmet_condition(layout: &Layout) -> anyhow::Result<Option<String>> {
    // The controller learns that every slot is served before the compute nodes can tell clients.
    for node in layout.nodes.iter().filter(|node| node.role == "compute") {
        if !probe_readiness(&node.metrics_address).await.unwrap_or(false) {
            return Ok(Some(format!("{} is not ready", node.name)));
        }
    }
    let argv = &layout.status_argv;
    let output = Command::new(&argv[0])
        .args(&argv[1..])
        .kill_on_drop(true)
        .output()
        .await
        .context("cannot run `tercet status`")?;
    Ok(match serde_json::from_slice::<serde_json::Value>(&output.stdout) {
        Ok(status) if status["is_serving"] == true => None,
        Ok(_) => Some("some slots are not served".to_owned()),
        Err(_) => Some(format!(
            "`tercet status` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        )),
    })
}

async fn probe_readiness(metrics_address: &str) -> anyhow::Result<bool> {
    let mut stream = tercet_net::connect_socket(metrics_address.parse()?).await?;
    stream
        .write_all(
            format!("GET /ready HTTP/1.1\r\nHost: {metrics_address}\r\nConnection: close\r\n\r\n")
                .as_bytes(),
        )
        .await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    Ok(response.starts_with(b"HTTP/1.1 200"))
}
