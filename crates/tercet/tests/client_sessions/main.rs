//! The compute node's front end, as clients of a real cluster see it.

mod blocking;
mod client_memory;
mod cross_slot;
mod expensive_commands;
mod forwarding;
mod forwarding_history;
mod introspection;
mod key_statistics;
mod keyspace;
mod map_reload;
mod owner_change;
mod protocol;
mod pubsub;
mod replica_endpoint;
mod residency;
mod retry_order;
mod script_store;
mod scripts;
mod security;
mod shard_feeds;
mod shutdown;
mod side_effects;
mod support;
mod tracking;
mod transactions;
mod uncommitted_writes;
