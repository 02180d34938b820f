//! Client of the controller, for nodes and admin commands.

#![forbid(unsafe_code)]

mod certificates;
mod clocks;
mod digest_relay;
mod discovery;
mod member_check;
mod session;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tercet_cluster::message::{Request, Response};
use tercet_cluster::{
    CertificateStatus, ClientCommand, ClusterStatus, CommandOutput, CommandResult,
    ComputeRegistration, ComputeReport, REPLICA_RECOVERY_KEY, StorageRegistration, StorageReport,
    Topology,
};
use tercet_log::{DiskMark, NodeId};
use tercet_net::Network;
use tokio::sync::{mpsc, oneshot, watch};

pub use tercet_cluster::{ControllerError, ImportLease};

pub use crate::certificates::describe_certificates;
pub use crate::clocks::read_controller_clocks;
pub use crate::digest_relay::DigestRelay;
use crate::session::{PendingRequest, Report, SessionDriver};

/// A handle to a background task that follows the controller leader. Cheap to clone, and usable
/// from any thread.
///
/// Requests are repeated until a leader answers, so they wait for as long as the controllers have
/// no quorum: callers add their own timeout. Dropping a request's future stops the repetition,
/// but the request may still take effect. When a request returns, the topology reflects it.
#[derive(Clone)]
pub struct ControllerClient {
    network: Network,
    requests: mpsc::UnboundedSender<PendingRequest>,
    report: watch::Sender<Option<Report>>,
    topology: watch::Receiver<Arc<Topology>>,
    leader_message_count: Arc<AtomicU64>,
    session_count: Arc<AtomicU64>,
    refusal: watch::Sender<Option<ControllerError>>,
}

impl ControllerClient {
    /// Spawns the task on the current runtime. It ends when the last handle is dropped.
    pub fn spawn(network: Network, controller_addresses: Vec<String>) -> Self {
        let (requests, request_receiver) = mpsc::unbounded_channel();
        let (report, report_receiver) = watch::channel(None);
        let (topology_sender, topology) = watch::channel(Arc::default());
        let driver = SessionDriver::new(
            network.clone(),
            controller_addresses,
            request_receiver,
            report_receiver,
            topology_sender,
        );
        let leader_message_count = driver.leader_message_count.clone();
        let session_count = driver.session_count.clone();
        let refusal = driver.refusal.clone();
        tokio::spawn(driver.run());
        Self { network, requests, report, topology, leader_message_count, session_count, refusal }
    }

    /// Includes heartbeats, so it increases while the client has a session with a leader.
    pub fn count_leader_messages(&self) -> u64 {
        self.leader_message_count.load(Ordering::Relaxed)
    }

    /// Each session sends the pending requests again. So a request was sent only once if this count
    /// is the same before and after it.
    pub fn count_sessions(&self) -> u64 {
        self.session_count.load(Ordering::SeqCst)
    }

    /// The version is 0 until a leader has been reached, and never decreases.
    pub fn watch_topology(&self) -> watch::Receiver<Arc<Topology>> {
        self.topology.clone()
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    /// From now on the client sends heartbeats, and registers again under the same ID if the node
    /// is removed from the topology.
    pub async fn register_compute(
        &self,
        registration: ComputeRegistration,
    ) -> Result<NodeId, ControllerError> {
        let command = ClientCommand::RegisterCompute { registration, previous_node: None };
        Ok(self.register_node(command).await?.0)
    }

    /// Returns once a compute node has lost its registration and cannot renew it. It must then exit.
    pub async fn wait_for_refusal(&self) -> ControllerError {
        let mut receiver = self.refusal.subscribe();
        let refusal = receiver.wait_for(Option::is_some).await.expect("`self` has a sender");
        refusal.clone().expect("the condition holds")
    }

    /// Returns the node's ID and the highest mark recorded before, or `None` for a new disk.
    pub async fn register_storage(
        &self,
        registration: StorageRegistration,
    ) -> Result<(NodeId, Option<DiskMark>), ControllerError> {
        self.register_node(ClientCommand::RegisterStorage(registration)).await
    }

    pub fn describe_certificates(&self) -> Vec<CertificateStatus> {
        describe_certificates(&self.network)
    }

    /// Sends `report` once the node is registered, in place of any that is still unsent.
    pub fn send_storage_report(&self, report: StorageReport) {
        self.report.send_replace(Some(Report::Storage(Arc::new(report))));
    }

    /// Sends `report` once the node is registered, in place of any that is still unsent.
    pub fn send_compute_report(&self, report: ComputeReport) {
        self.report.send_replace(Some(Report::Compute(Arc::new(report))));
    }

    /// Queues `command` and repeats it until it is applied. The topology shows the outcome.
    pub fn submit_command(&self, command: ClientCommand) {
        // The task is gone only while the runtime shuts down.
        _ = self.requests.send(PendingRequest { request: Request::Execute(command), reply: None });
    }

    pub async fn execute_command(&self, command: ClientCommand) -> CommandResult {
        self.execute_request(Request::Execute(command)).await
    }

    /// A linearizable read.
    pub async fn read_topology(&self) -> Arc<Topology> {
        self.send_request(Request::Synchronize).await;
        self.get_topology()
    }

    /// Sets or deletes `key` if its revision is `expected_revision` (`None` for an absent key).
    /// After `RevisionMismatch` the topology holds the conflicting entry. That entry may have replaced
    /// this very change, if the request was [sent twice](Self::count_sessions).
    pub async fn swap_metadata(
        &self,
        key: String,
        expected_revision: Option<u64>,
        value: Option<Bytes>,
    ) -> Result<(), ControllerError> {
        let size = key.len() + value.as_ref().map_or(0, Bytes::len);
        if size > tercet_cluster::MAX_METADATA_BYTES {
            return Err(ControllerError::MetadataTooLarge { size });
        }
        let revision = rand::random();
        let command = ClientCommand::SwapMetadata { key, expected_revision, revision, value };
        self.execute_command(command).await.map(drop)
    }

    /// Makes starting storage nodes wait for [`ClientCommand::RecoverReplicas`], unless they do already.
    pub async fn start_replica_recovery(&self) -> Result<(), ControllerError> {
        match self.swap_metadata(REPLICA_RECOVERY_KEY.to_owned(), None, Some(Bytes::new())).await {
            Err(ControllerError::RevisionMismatch) => Ok(()),
            result => result,
        }
    }

    pub async fn get_status(&self) -> ClusterStatus {
        match self.send_request(Request::GetStatus).await {
            Response::Status(status) => *status,
            response => panic!("unexpected response {response:?} to GetStatus"),
        }
    }

    /// What the last compute process at `address` has stored.
    pub async fn read_slot_history(&self, address: &str) -> Option<Bytes> {
        match self.send_request(Request::GetSlotHistory(address.to_owned())).await {
            Response::SlotHistory(value) => value,
            response => panic!("unexpected response {response:?} to GetSlotHistory"),
        }
    }

    /// Returns once the moves are planned. [`ClusterStatus::is_stable`] shows their completion.
    pub async fn start_rebalance(&self) {
        self.send_request(Request::Rebalance).await;
    }

    /// Returns once the nodes are draining, and their shares are reassigned.
    pub async fn remove_nodes(&self, nodes: Vec<NodeId>) {
        self.send_request(Request::RemoveNodes(nodes)).await;
    }

    pub async fn replace_controller(
        &self,
        old_address: String,
        new_address: String,
    ) -> Result<(), ControllerError> {
        self.execute_request(Request::ReplaceController { old_address, new_address })
            .await
            .map(drop)
    }

    async fn register_node(
        &self,
        command: ClientCommand,
    ) -> Result<(NodeId, Option<DiskMark>), ControllerError> {
        match self.execute_command(command).await? {
            CommandOutput::Registered { node, previous_mark } => Ok((node, previous_mark)),
            output => panic!("unexpected output {output:?} of a registration"),
        }
    }

    async fn execute_request(&self, request: Request) -> CommandResult {
        match self.send_request(request).await {
            Response::Executed(result) => result,
            response => panic!("unexpected response {response:?} to a command"),
        }
    }

    async fn send_request(&self, request: Request) -> Response {
        let (reply, response) = oneshot::channel();
        _ = self.requests.send(PendingRequest { request, reply: Some(reply) });
        match response.await {
            Ok(response) => response,
            // The task's runtime is shutting down, and the process with it.
            Err(_) => std::future::pending().await,
        }
    }
}
