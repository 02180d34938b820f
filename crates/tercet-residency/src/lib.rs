//! Which slots a compute node serves, and which of their keys it holds in memory.
//!
//! A table is a cache of its slot's log. An *owned* table advances by the node's own writes, and a
//! *followed* one by applying committed records. A claim serves whichever followed table there is,
//! or an empty one, and fetches the rest on demand. A key that is not resident has no uncommitted
//! write, so any replica that has reached the commit LSN has its current value.
//!
//! An owner publishes lists of its *hot* keys through storage. Successors, the targets of handoffs
//! and claimants load those keys first. The lists only select keys, so no answer depends on them.
//!
//! Nothing here performs I/O or reads a clock, so the compute node and the simulator run the same
//! code. A driver feeds a [`Lifecycle`], executes its [`Actions`], and runs each [`Load`] on a
//! [`Host`].

#![forbid(unsafe_code)]

mod fetcher;
mod follower;
mod hot_set;
mod lifecycle;
mod load;
mod memory;
mod pacer;
mod read_index;
mod scheduler;
mod selection;
mod slot_array;

pub use fetcher::{Confirmation, FetchError, Fetched, Fetcher, FetcherOutput, ReplicaDistance};
pub use follower::{FollowedTables, Follower, FollowerFetch, LockError, TableGuard};
pub use lifecycle::{Actions, Lifecycle, TableOperation};
pub use load::{Host, ItemStream, Load, Outcome, StreamRequest, acquire_ticket, read_whole_key};
pub use memory::MemoryStatus;
pub use pacer::{LatencySample, Pacer, Priority};
pub use read_index::{
    IndexClient, IndexHost, IndexOutput, IndexUnavailable, Peer, ProbedIndex, Progress,
};
pub use scheduler::{LoadStatus, SchedulerConfig};
