//! Lists the read replicas that are warm, and unlists those that are slow.

use std::collections::BTreeMap;

use bytes::Bytes;
use tercet_log::NodeId;

use super::Round;
use super::liveness::Process;
use super::retries::RetryDelays;
use crate::read_replicas::READ_REPLICAS_KEY;
use crate::{READ_REPLICAS_VERSION, ReadReplica, ReadReplicaListing};

#[derive(Default)]
pub struct ReadReplicaPlanner {
    /// By process and primary. An unlisted replica has no reads, so only listing it again shows
    /// whether it has recovered.
    slow_replicas: RetryDelays<(Process, NodeId)>,
}

impl ReadReplicaPlanner {
    pub fn plan_commands(&mut self, round: &mut Round) {
        let topology = round.topology;
        let is_enabled = round.config.has_read_replicas
            && topology.get_cluster_version() >= READ_REPLICAS_VERSION;
        round.set_metadata(READ_REPLICAS_KEY.to_owned(), is_enabled.then(Bytes::new));

        // The keys that remain without a value belong to removed nodes, or the feature is off.
        let prefix = ReadReplicaListing::format_key_prefix();
        let keys = topology.metadata.range(prefix.clone()..).map(|(key, _)| key);
        let keys = keys.take_while(|key| key.starts_with(&prefix));
        let mut values = BTreeMap::from_iter(keys.map(|key| (key.clone(), None)));
        for (&node, entry) in topology.compute_nodes.iter().filter(|_| is_enabled) {
            let (key, incarnation) = (ReadReplicaListing::format_key(node), entry.incarnation);
            match self.select_replicas(round, (node, incarnation)) {
                None => _ = values.remove(&key),
                Some(replicas) if replicas.is_empty() => {}
                Some(replicas) => {
                    let value = postcard::to_stdvec(&ReadReplicaListing { incarnation, replicas });
                    let value = value.expect("encoding to a vector is infallible");
                    values.insert(key, Some(value.into()));
                }
            }
        }
        values.into_iter().for_each(|(key, value)| round.set_metadata(key, value));
    }

    /// Returns `None` if the listing stays as it is, because the process has sent no report.
    fn select_replicas(&mut self, round: &Round, process: Process) -> Option<Vec<ReadReplica>> {
        let get_report = |node| {
            round.topology.compute_nodes.get(&node)?;
            round.liveness.get_compute_health(node).report
        };
        let report = get_report(process.0)?;
        let mut replicas = report.read_replicas.clone();
        replicas.retain(|&ReadReplica { primary, .. }| {
            // The reads would go to the primary, which then could not serve its writes either.
            if primary == process.0 || get_report(primary).is_some_and(|other| other.is_saturated) {
                return true;
            }
            if report.are_replica_reads_slow {
                self.slow_replicas.record_failure((process, primary), round.now, true);
            }
            !self.slow_replicas.is_delayed(&(process, primary), round.now)
        });
        Some(replicas)
    }
}
