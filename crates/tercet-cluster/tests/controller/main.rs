//! The state machine and the planner, with mock nodes on a virtual clock.

mod balancing;
mod detection;
mod evacuation;
mod failed_links;
mod launch;
mod mock_cluster;
mod offloading;
mod overload;
mod quarantine;
mod read_replicas;
mod registration;
mod replica_change;
mod replica_recovery;
mod returns;
mod slot_history;
mod state_machine;
mod successors;
mod takeover;
