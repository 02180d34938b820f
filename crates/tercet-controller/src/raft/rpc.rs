//! Requests between controllers, one at a time per connection.

use std::io;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tercet_net::{Connection, Network, Service};

use super::{LogId, Snapshot, SnapshotData, SnapshotMeta, TypeConfig, Vote};

/// Longer than the deadlines that openraft suggests, which one slow sync would exceed.
const RPC_TIMEOUT: Duration = Duration::from_secs(2);
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(20);

/// The type of the response depends on the variant. Add new variants at the end.
#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    GetLogSummary,
    GetHealth,
    AppendEntries(AppendEntriesRequest<TypeConfig>),
    Vote { request: VoteRequest<TypeConfig>, is_pre_vote: bool },
    InstallSnapshot { vote: Vote, meta: SnapshotMeta, snapshot: SnapshotData },
    TransferLeader(TransferLeaderRequest<TypeConfig>),
}

pub struct PeerClientFactory {
    pub network: Network,
    pub min_candidate_log_id: Option<LogId>,
}

impl RaftNetworkFactory<TypeConfig> for PeerClientFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, _target: u64, node: &BasicNode) -> PeerClient {
        PeerClient::new(self.network.clone(), node.addr.clone(), self.min_candidate_log_id)
    }
}

pub struct PeerClient {
    network: Network,
    address: String,
    min_candidate_log_id: Option<LogId>,
    connection: Option<Connection>,
}

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

impl PeerClient {
    pub fn new(network: Network, address: String, min_candidate_log_id: Option<LogId>) -> Self {
        Self { network, address, min_candidate_log_id, connection: None }
    }

    pub async fn call_peer<T: DeserializeOwned>(
        &mut self,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<T, Unreachable<TypeConfig>> {
        // A failed or cancelled call drops the connection, so no later call reads its response.
        let call = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.network.connect(&self.address, Service::Raft).await?,
            };
            connection.send(&request).await?;
            let response = connection.receive().await?;
            self.connection = Some(connection);
            Ok(response)
        };
        let result = tokio::time::timeout(timeout, call).await.map_err(io::Error::from).flatten();
        result.map_err(|error| Unreachable::new(&error))
    }

    async fn request_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        is_pre_vote: bool,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        // A candidate votes for itself, so admission's condition applies to its own log too.
        if request.last_log_id < self.min_candidate_log_id {
            return Err(
                Unreachable::new(&io::Error::other("the local log has not caught up")).into()
            );
        }
        Ok(self.call_peer(PeerRequest::Vote { request, is_pre_vote }, RPC_TIMEOUT).await?)
    }
}

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        let result: StreamAppendResult<TypeConfig> =
            self.call_peer(PeerRequest::AppendEntries(request), RPC_TIMEOUT).await?;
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
            result = self.call_peer(request, SNAPSHOT_TIMEOUT) => Ok(result?),
            reason = cancel => Err(reason.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _option: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.call_peer(PeerRequest::TransferLeader(request), RPC_TIMEOUT).await?)
    }
}
