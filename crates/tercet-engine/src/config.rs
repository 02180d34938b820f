const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Sizes and thresholds. All but `segment_bytes` may change between runs of one data directory.
#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// The size of a WAL segment in a new data directory: a multiple of 4 KiB.
    pub segment_bytes: u64,
    /// A flush starts when this many bytes of records were appended since the last one.
    pub memtable_bytes: u64,
    /// A flush also starts when the WAL grew by this much, which bounds the recovery time.
    pub max_unflushed_wal_bytes: u64,
    /// The most WAL that is kept for `read_log`. Within this limit, the engine keeps an eighth of
    /// the size of its live data, or the amount given to `set_min_retained_wal_bytes`.
    pub max_retained_wal_bytes: u64,
    /// A record of this size gets a file of its own instead of being written to the WAL.
    pub min_record_file_bytes: usize,
    /// The least log bytes since a slot's checkpoint that allow the next one.
    pub checkpoint_min_tail_bytes: u64,
    /// Checkpoints run while run files exceed the checkpointed data by this percentage.
    pub max_space_overhead_percent: u64,
    /// Checkpoints also run while the filters in memory exceed both this and 1% of the run files.
    pub filter_budget_bytes: u64,
    /// The number of runs of one level that are merged into a run of the next level.
    pub merge_fan_in: usize,
    /// The uncompressed size of a data block.
    pub block_bytes: usize,
    /// The size of the reads of a scan, and of `read_log` in the WAL.
    pub scan_read_bytes: usize,
    /// The input size of one compaction step, unless a single slot is larger.
    pub compaction_step_bytes: u64,
    /// The free space that is kept for fences, removals and flushes. The engine adds the space
    /// that the largest compaction step needs.
    pub reserved_bytes: u64,
    /// The engine treats the disk as having at most this capacity, the reserve included.
    pub max_disk_usage_bytes: u64,
    /// Slots also get a hot copy if it saves no time, which lets small tests exercise them.
    pub copies_all_hot_keys: bool,
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            segment_bytes: 8 * MIB,
            memtable_bytes: 64 * MIB,
            max_unflushed_wal_bytes: 128 * MIB,
            max_retained_wal_bytes: 4096 * MIB,
            min_record_file_bytes: 2 << 20,
            checkpoint_min_tail_bytes: 0,
            max_space_overhead_percent: 45,
            filter_budget_bytes: 128 * MIB,
            merge_fan_in: 8,
            block_bytes: 4 << 10,
            scan_read_bytes: 128 << 10,
            compaction_step_bytes: 128 * MIB,
            reserved_bytes: 256 * MIB,
            max_disk_usage_bytes: u64::MAX,
            copies_all_hot_keys: false,
        }
    }
}

impl EngineConfig {
    /// The limit of [`crate::Engine::set_memtable_factor`].
    pub const MAX_MEMTABLE_FACTOR: u64 = 4;

    /// Sizes at which a few hundred records exercise every mechanism, for simulation.
    pub fn minimal() -> Self {
        Self {
            segment_bytes: 32 * KIB,
            memtable_bytes: 4 * KIB,
            max_unflushed_wal_bytes: 64 * KIB,
            max_retained_wal_bytes: 256 * KIB,
            min_record_file_bytes: 320,
            merge_fan_in: 3,
            block_bytes: 128,
            scan_read_bytes: 4 << 10,
            compaction_step_bytes: 8 * KIB,
            reserved_bytes: 256 * KIB,
            copies_all_hot_keys: true,
            ..Self::default()
        }
    }
}
