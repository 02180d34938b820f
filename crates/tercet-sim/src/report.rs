//! What a run exercised.

use std::fmt;
use std::time::Duration;

macro_rules! define_statistics {
    ($($counter:ident),* $(,)?) => {
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct Statistics {
            $(pub $counter: u64,)*
            /// The longest time from the end of the last fault until every slot committed a write.
            pub max_recovery_time: Duration,
            /// The longest time from the convergence of the replicas until the cluster was stable.
            pub max_stabilization_time: Duration,
        }

        impl Statistics {
            pub fn merge(&mut self, other: &Self) {
                $(self.$counter += other.$counter;)*
                self.max_recovery_time = self.max_recovery_time.max(other.max_recovery_time);
                self.max_stabilization_time =
                    self.max_stabilization_time.max(other.max_stabilization_time);
            }

            pub fn list_counters(&self) -> Vec<(&'static str, u64)> {
                vec![$((stringify!($counter), self.$counter)),*]
            }
        }
    };
}

define_statistics!(
    events,
    faults,
    committed_records,
    renewals,
    confirmed_reads,
    locally_confirmed_reads,
    unanswered_stale_reads,
    replica_reads,
    failed_replica_reads,
    keys_read_at_followers,
    pulled_records,
    passed_read_indexes,
    indexes_confirmed_by_followers,
    held_messages,
    misdated_epochs,
    loads,
    followed_batches,
    data_reads,
    warm_successors,
    warm_claims,
    published_hot_key_lists,
    hot_key_reads,
    hot_copy_updates,
    claims_with_hot_keys,
    partly_resident_writes,
    demanded_keys,
    evictions,
    reverted_tables,
    abandoned_tables,
    checked_fetches,
    compared_digests,
    claims,
    handoff_releases,
    evacuations,
    replica_changes,
    commit_timeouts,
    storage_starts,
    stale_starts,
    interrupted_disk_operations,
    rejected_appends,
    truncated_records,
    copied_records,
    installed_snapshots,
    repaired_slots,
    witness_sessions,
    released_obligations,
    witness_log_reads,
    flushes,
    compactions,
);

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in self.list_counters() {
            writeln!(formatter, "{name:<28} {value}")?;
        }
        writeln!(formatter, "{:<28} {:.2?}", "max_recovery_time", self.max_recovery_time)?;
        write!(formatter, "{:<28} {:.2?}", "max_stabilization_time", self.max_stabilization_time)
    }
}
