//! Concurrent writes of a batch of records.

use anyhow::Result;
use tercet_reader::LogRecord;
use tokio::task::JoinSet;

/// Divides `records` among up to `task_count` tasks. Each slot has one, which keeps its order.
pub async fn write_by_slot<F: Future<Output = Result<()>> + Send + 'static>(
    records: Vec<LogRecord>,
    task_count: usize,
    write_part: impl Fn(Vec<LogRecord>) -> F,
) -> Result<()> {
    let mut parts = vec![Vec::new(); task_count];
    for record in records {
        parts[usize::from(record.slot) % task_count].push(record);
    }
    let parts = parts.into_iter().filter(|records| !records.is_empty());
    let mut tasks = JoinSet::from_iter(parts.map(write_part));
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}
