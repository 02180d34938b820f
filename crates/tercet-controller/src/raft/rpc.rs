//! Requests between controllers, one at a time per connection.
//!
//! The called controller first sends its advertised address. Raft counts an answer for the member
//! that was called, so a controller that two names resolve to would otherwise count twice.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet_net::{Connection, Network, Service};
use tokio::time::{Instant, timeout};

use super::{LogId, Snapshot, SnapshotData, SnapshotMeta, TypeConfig, Vote, count_metadata_bytes};

/// Longer than the deadlines that openraft suggests, which one slow sync would exceed.
const RPC_TIMEOUT: Duration = Duration::from_secs(2);
/// Large entries get the time that they take at 10 Mbit/s.
const TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(800);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);
/// For votes, both kinds of heartbeats, replication and health samples.
const SPARE_CONNECTION_COUNT: usize = 5;

/// The type of the response depends on the variant.
#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    GetLogSummary,
    GetHealth,
    AppendEntries(AppendEntriesRequest<TypeConfig>),
    Vote {
        request: VoteRequest<TypeConfig>,
        is_pre_vote: bool,
    },
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
        snapshot: SnapshotData,
    },
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    /// Has no response. The rest of the connection carries empty messages.
    StreamHeartbeats,
    /// The response is the same bytes.
    Echo(Vec<u8>),
}

/// Idle connections to the other controllers. When a leader fails, every node connects to the
/// followers, and a vote that needed a new connection would wait in the same accept queue.
#[derive(Clone)]
pub struct ConnectionPool {
    pub network: Network,
    idle_connections: Arc<Mutex<BTreeMap<String, VecDeque<Connection>>>>,
}

impl ConnectionPool {
    pub fn new(network: Network) -> Self {
        Self { network, idle_connections: Arc::default() }
    }

    /// Opens one more connection to `address` if too few are idle.
    pub async fn add_spare_connection(&self, address: &str) {
        if self.with_connections(address, |idle| idle.len()) < SPARE_CONNECTION_COUNT
            && let Ok(connection) = self.connect_peer(address).await
        {
            self.return_connection(address, connection);
        }
    }

    pub async fn take_connection(&self, address: &str) -> io::Result<Connection> {
        match self.with_connections(address, VecDeque::pop_front) {
            Some(connection) => Ok(connection),
            None => self.connect_peer(address).await,
        }
    }

    async fn connect_peer(&self, address: &str) -> io::Result<Connection> {
        let mut connection = self.network.connect(address, Service::Raft).await?;
        let actual: String = timeout(RPC_TIMEOUT, connection.receive()).await??;
        if actual != address {
            let message = format!("the controller at {address} advertises itself as {actual}");
            let error = io::Error::new(io::ErrorKind::InvalidData, message);
            self.network.warn_if_incompatible(&error);
            return Err(error);
        }
        Ok(connection)
    }

    fn return_connection(&self, address: &str, connection: Connection) {
        self.with_connections(address, |idle| {
            idle.truncate(2 * SPARE_CONNECTION_COUNT);
            idle.push_back(connection);
        });
    }

    fn with_connections<T>(
        &self,
        address: &str,
        access: impl FnOnce(&mut VecDeque<Connection>) -> T,
    ) -> T {
        access(self.idle_connections.lock().entry(address.to_owned()).or_default())
    }

    pub async fn call_peer<T: DeserializeOwned>(
        &self,
        address: &str,
        request: PeerRequest,
        call_timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>> {
        // A failed or cancelled call drops the connection, so no later call reads its response.
        let call = async {
            let mut connection = self.take_connection(address).await?;
            connection.send(&request).await?;
            let response = connection.receive().await?;
            self.return_connection(address, connection);
            Ok(response)
        };
        let result = timeout(call_timeout, call).await.map_err(io::Error::from).flatten();
        result.map_err(|error| {
            self.with_connections(address, VecDeque::clear);
            Unreachable::new(&error)
        })
    }
}

pub struct PeerClientFactory {
    pub pool: ConnectionPool,
    pub min_candidate_log_id: Option<LogId>,
    pub earliest_campaign_time: Arc<Mutex<Instant>>,
}

impl RaftNetworkFactory<TypeConfig> for PeerClientFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, _target: u64, node: &BasicNode) -> PeerClient {
        PeerClient {
            pool: self.pool.clone(),
            address: node.addr.clone(),
            min_candidate_log_id: self.min_candidate_log_id,
            earliest_campaign_time: self.earliest_campaign_time.clone(),
        }
    }
}

pub struct PeerClient {
    pool: ConnectionPool,
    address: String,
    min_candidate_log_id: Option<LogId>,
    earliest_campaign_time: Arc<Mutex<Instant>>,
}

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

impl PeerClient {
    async fn request_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        if Instant::now() < *self.earliest_campaign_time.lock() {
            return Err(Unreachable::new(&io::Error::other("this controller has resigned")).into());
        }
        // A candidate votes for itself, so admission's condition applies to its own log too.
        if request.last_log_id < self.min_candidate_log_id {
            return Err(
                Unreachable::new(&io::Error::other("the local log has not caught up")).into()
            );
        }
        Ok(self
            .pool
            .call_peer(&self.address, PeerRequest::Vote { request, is_pre_vote }, RPC_TIMEOUT)
            .await?)
    }
}

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let byte_count: usize = request.entries.iter().map(count_metadata_bytes).sum();
        let call_timeout = RPC_TIMEOUT + TIMEOUT_PER_BYTE * byte_count as u32;
        let result: StreamAppendResult<TypeConfig> = self
            .pool
            .call_peer(&self.address, PeerRequest::AppendEntries(request), call_timeout)
            .await?;
        Ok(result.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let request = PeerRequest::InstallSnapshot { vote, meta, snapshot };
        tokio::select! {
            result = self.pool.call_peer(&self.address, request, SNAPSHOT_TIMEOUT) => Ok(result?),
            reason = cancel => Err(reason.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self
            .pool
            .call_peer(&self.address, PeerRequest::TransferLeader(request), RPC_TIMEOUT)
            .await?)
    }
}
