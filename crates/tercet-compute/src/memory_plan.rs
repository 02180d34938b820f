//! Divides the memory of the process, so that its peak fits with every part at its limit.

use anyhow::Context;
use bytesize::ByteSize;

use crate::config::ComputeConfig;

/// Threads, slots, the script cache and the queues of appends and messages.
const FIXED_BYTES: u64 = 256 << 20;
/// The peak of the tables, in percent of `--max-memory`: the level at which writes wait, free blocks,
/// and the large keys that are being built. Large results and both overcommit permits reserve from it too.
const TABLE_PEAK_PERCENT: u64 = 150;
/// The budget of scripts is half that of connections.
const CLIENT_PEAK_PERCENT: u64 = 150;
const CLIENT_MEMORY_DIVISOR: u64 = 8;
const MIN_CLIENT_MEMORY_BYTES: u64 = 128 << 20;
/// What a connection can hold without being charged to `--max-client-memory`.
const CONNECTION_BYTES: u64 = 64 << 10;
/// The share of the connections, and the most that the minimum of `--max-client-memory` takes.
const CONNECTION_DIVISOR: u64 = 16;
/// The share of one request, reply or script. 16 GiB then admit a string of 512 MiB.
const OPERATION_DIVISOR: u64 = 30;
/// A larger operation would exceed the limits on requests and records, or the heap of a script.
const MAX_OPERATION_BYTES: u64 = 2 << 30;
/// The holder of an overcommit permit can have its data as input, as effects and as a record.
pub(crate) const OPERATION_COPY_COUNT: u64 = 3;
/// The keys that clients track get this fraction of an operation's share.
const TRACKING_DIVISOR: u64 = 4;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MemoryPlan {
    pub table_bytes: u64,
    pub client_bytes: u64,
    pub connection_count: u64,
    /// The limit on one request, one reply and one script.
    pub operation_bytes: u64,
}

impl MemoryPlan {
    /// `table_bytes` and `client_bytes` are kept if they are given.
    fn new(
        total_bytes: u64,
        table_bytes: Option<u64>,
        client_bytes: Option<u64>,
        max_connection_count: u64,
    ) -> Self {
        let usable_bytes = total_bytes - FIXED_BYTES.min(total_bytes / 2);
        let connection_bytes = usable_bytes / CONNECTION_DIVISOR;
        let mut plan = Self {
            table_bytes: 0,
            client_bytes: client_bytes.unwrap_or(MIN_CLIENT_MEMORY_BYTES.min(connection_bytes)),
            connection_count: max_connection_count.min(connection_bytes / CONNECTION_BYTES),
            operation_bytes: (usable_bytes / OPERATION_DIVISOR).min(MAX_OPERATION_BYTES),
        };
        let divide_rest = |plan: &Self, percent: u64| {
            usable_bytes.saturating_sub(plan.get_peak_bytes() - FIXED_BYTES) / percent * 100
        };
        plan.table_bytes = table_bytes.unwrap_or_else(|| divide_rest(&plan, TABLE_PEAK_PERCENT));
        if client_bytes.is_none() && plan.table_bytes / CLIENT_MEMORY_DIVISOR > plan.client_bytes {
            let percent = TABLE_PEAK_PERCENT + CLIENT_PEAK_PERCENT.div_ceil(CLIENT_MEMORY_DIVISOR);
            (plan.table_bytes, plan.client_bytes) = (0, 0);
            plan.table_bytes = table_bytes.unwrap_or_else(|| divide_rest(&plan, percent));
            plan.client_bytes = plan.table_bytes / CLIENT_MEMORY_DIVISOR;
        }
        plan
    }

    /// What the other parts leave. A given `--max-memory` keeps its peak at their expense.
    fn get_table_capacity(&self, total_bytes: u64) -> u64 {
        let other_bytes = Self { table_bytes: 0, ..*self }.get_peak_bytes();
        let table_peak_bytes = self.get_peak_bytes() - other_bytes;
        let usable_bytes = total_bytes - FIXED_BYTES.min(total_bytes / 2);
        total_bytes.saturating_sub(other_bytes).max(table_peak_bytes.min(usable_bytes))
    }

    fn get_peak_bytes(&self) -> u64 {
        let scale = |bytes: u64, percent| (bytes / 100).saturating_mul(percent);
        (FIXED_BYTES + self.connection_count * CONNECTION_BYTES)
            .saturating_add(self.operation_bytes / TRACKING_DIVISOR)
            .saturating_add(scale(self.table_bytes, TABLE_PEAK_PERCENT))
            .saturating_add(scale(self.client_bytes, CLIENT_PEAK_PERCENT))
    }
}

/// Sets the sizes that `config` leaves open, and lowers the limits that the memory does not allow.
pub(crate) fn apply_memory_plan(config: &mut ComputeConfig) -> anyhow::Result<()> {
    let total_bytes = match config.total_memory {
        Some(size) => size.as_u64(),
        None => read_total_bytes().context("cannot read the size of the memory")?,
    };
    let plan = MemoryPlan::new(
        total_bytes,
        config.ownership.max_memory.map(|size| size.as_u64()),
        config.max_client_memory.map(|size| size.as_u64()),
        config.max_clients as u64,
    );
    anyhow::ensure!(
        plan.table_bytes > 0,
        "--max-client-memory of {} bytes leaves none of {total_bytes} bytes for keys",
        plan.client_bytes
    );
    let peak_bytes = plan.get_peak_bytes();
    tracing::info!(total_bytes, ?plan, "divided the memory");
    if peak_bytes > total_bytes {
        tracing::warn!(
            peak_bytes,
            total_bytes,
            "the peak exceeds the memory, so the kernel can kill this node; lower --max-memory"
        );
    }
    config.total_memory = Some(ByteSize(total_bytes));
    config.ownership.max_memory = Some(ByteSize(plan.table_bytes));
    config.max_client_memory = Some(ByteSize(plan.client_bytes));
    config.max_clients = plan.connection_count as usize;
    config.max_request_buffer = config.max_request_buffer.min(ByteSize(plan.operation_bytes));
    config.table_capacity_bytes = plan.get_table_capacity(total_bytes);
    config.max_tracking_bytes = (plan.operation_bytes / TRACKING_DIVISOR) as usize;
    config.max_operation_bytes = plan.operation_bytes as usize;
    Ok(())
}

/// The limit of the process's cgroup, or else the machine's memory.
fn read_total_bytes() -> anyhow::Result<u64> {
    let pid = sysinfo::Pid::from_u32(std::process::id());
    let mut system = sysinfo::System::new()?;
    system.refresh_memory();
    system.refresh_processes(sysinfo::ProcessesToUpdate::Some(&[pid]), false);
    let cgroup = system.process(pid).and_then(sysinfo::Process::cgroup_limits);
    Ok(cgroup.map_or(system.total_memory(), |limits| limits.total_memory))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_peak_fills_the_memory() {
        for total_bytes in (1..4000).map(|count| (256 + count * 256) << 20) {
            let peak_bytes = MemoryPlan::new(total_bytes, None, None, 65_000).get_peak_bytes();
            assert!((total_bytes / 100 * 99..=total_bytes).contains(&peak_bytes), "{total_bytes}");
        }
    }

    #[test]
    fn node_of_16_gib_admits_the_largest_string_and_10_000_connections() {
        let plan = MemoryPlan::new(16 << 30, None, None, 65_000);
        assert!(plan.operation_bytes > 513 << 20 && plan.connection_count > 10_000, "{plan:?}");
    }

    #[test]
    fn full_tables_leave_room_for_both_overcommit_permits() {
        for total_bytes in (1..4000).map(|count| (256 + count * 256) << 20) {
            let plan = MemoryPlan::new(total_bytes, None, None, 65_000);
            let permit_bytes = 2 * OPERATION_COPY_COUNT * plan.operation_bytes;
            let required_bytes = plan.table_bytes / 100 * 110 + permit_bytes;
            assert!(required_bytes <= plan.get_table_capacity(total_bytes), "{total_bytes}");
        }
    }

    #[test]
    fn node_of_16_gib_holds_two_shares_of_4_gb_of_hot_keys() {
        let plan = MemoryPlan::new(16 << 30, None, None, 65_000);
        assert!(plan.table_bytes > 9_200_000_000, "{plan:?}");
    }

    #[test]
    fn given_sizes_are_kept() {
        let select_sizes = |table_bytes, client_bytes| {
            let plan = MemoryPlan::new(16 << 30, table_bytes, client_bytes, 65_000);
            (plan.table_bytes, plan.client_bytes)
        };
        assert_eq!(select_sizes(Some(1 << 20), None), (1 << 20, MIN_CLIENT_MEMORY_BYTES));
        assert_eq!(select_sizes(Some(16 << 30), None), (16 << 30, 2 << 30));
        assert_eq!(select_sizes(Some(16 << 30), Some(1)), (16 << 30, 1));
        assert!(select_sizes(None, Some(4 << 30)).0 < select_sizes(None, None).0);
    }
}
