//! Claims, loads and hands off slots.

use std::sync::Arc;

use prometheus_client::registry::Registry;
use tercet_controller_client::ControllerClient;
use tercet_log::{Incarnation, NodeId};
use tercet_net::Network;

use crate::ComputeConfig;
use crate::event_loops::EventLoops;
use crate::slots::Slots;

#[derive(Clone, Debug, clap::Args)]
pub struct OwnershipConfig {}

/// What the front end creates before the node registers.
pub struct Dependencies {
    pub network: Network,
    pub controller: ControllerClient,
    pub bus_address: String,
    pub slots: Arc<Slots>,
    pub event_loops: Arc<EventLoops>,
}

pub struct Ownership {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
}

impl Ownership {
    /// 0 if unlimited.
    pub fn max_memory_bytes(&self) -> u64 {
        0
    }

    /// Whether commands that add data are refused. Called for each write.
    pub fn is_out_of_memory(&self) -> bool {
        false
    }
}

/// Registers the node, and spawns its tasks on the current runtime.
pub async fn start(
    _config: &ComputeConfig,
    _dependencies: Dependencies,
    _registry: &mut Registry,
) -> anyhow::Result<Arc<Ownership>> {
    todo!()
}
