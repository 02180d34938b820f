use std::fs;
use std::time::Duration;

use openraft::entry::RaftEntry;
use openraft::raft::{VoteRequest, VoteResponse};
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{RaftLogReader, StorageError};
use rand::RngExt;
use tempfile::TempDir;
use tercet_cluster::ClusterId;
use tercet_net::{NetworkConfig, NodeConfig};

use super::admission::{LogSummary, is_admissible};
use super::database::{FILE_NAME, STATE_TABLE};
use super::*;

struct TemporaryStoreBuilder;

impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for TemporaryStoreBuilder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let store = LogStore::open(directory.path()).unwrap();
        Ok((
            directory,
            store.clone(),
            StateMachine::new(store, watch::Sender::default(), Default::default()),
        ))
    }
}

#[tokio::test]
async fn passes_openraft_storage_suite() {
    Suite::test_all(TemporaryStoreBuilder).await.unwrap();
}

fn create_log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, 1).leader_id, index)
}

fn create_summary(vote: Vote, last_index: u64) -> LogSummary {
    LogSummary {
        vote: Some(vote),
        last_log_id: Some(create_log_id(last_index)),
        ..Default::default()
    }
}

/// Returns the file as a crash would leave it, with the entries 3 to 7.
async fn create_database_file() -> Vec<u8> {
    let (directory, mut store, _) = TemporaryStoreBuilder.build().await.unwrap();
    store.append_entries(
        (0..10).map(|index| Entry::new_blank(create_log_id(index))).collect(),
        || {},
    );
    store.purge(create_log_id(2)).await.unwrap();
    store.truncate_after(Some(create_log_id(7))).await.unwrap();
    store.save_vote(&Vote::new(4, 2)).await.unwrap();
    fs::read(directory.path().join(FILE_NAME)).unwrap()
}

async fn read_database_file(bytes: &[u8]) -> (Option<Vote>, Vec<u64>) {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
    let mut store = LogStore::open(directory.path()).unwrap();
    let entries = store.try_get_log_entries(..).await.unwrap();
    (store.get_summary().vote, entries.iter().map(|entry| entry.log_id.index).collect())
}

#[tokio::test]
async fn opens_damaged_file_as_intact_rolled_back_or_empty() {
    let original = create_database_file().await;
    let intact = (Some(Vote::new(4, 2)), Vec::from_iter(3..=7));
    let (rolled_back, empty) = ((None, intact.1.clone()), (None, Vec::new()));
    assert_eq!(read_database_file(&original).await, intact);
    for length in [0, 5, 100, 4096] {
        assert_eq!(read_database_file(&original[..length]).await, empty, "length {length}");
    }
    let offsets: Vec<_> =
        (0..original.len()).filter(|&offset| ![0, 0xff].contains(&original[offset])).collect();
    for &offset in offsets[..30].iter().chain(offsets.iter().step_by(offsets.len() / 40)) {
        let mut bytes = original.clone();
        bytes[offset] ^= 0x55;
        println!("offset {offset}");
        let actual = read_database_file(&bytes).await;
        assert!([&intact, &rolled_back, &empty].contains(&&actual), "{actual:?}");
    }
}

#[tokio::test]
async fn opens_file_with_damaged_version_byte_as_empty() {
    let original = create_database_file().await;
    for (offset, version) in [(64, 1), (64, 2), (192, 1), (192, 2)] {
        let mut bytes = original.clone();
        bytes[offset] = version;
        assert_eq!(read_database_file(&bytes).await, (None, Vec::new()), "offset {offset}");
    }
}

#[test]
fn refuses_unknown_format_and_second_process() {
    let directory = TempDir::new().unwrap();
    let get_error = || LogStore::open(directory.path()).err().unwrap().to_string();
    let database = redb::Database::create(directory.path().join(FILE_NAME)).unwrap();
    let transaction = database.begin_write().unwrap();
    transaction
        .open_table(STATE_TABLE)
        .unwrap()
        .insert("format", &b"tercet-controller/9"[..])
        .unwrap();
    transaction.commit().unwrap();
    assert!(get_error().contains("already open"));
    drop(database);
    for _ in 0..2 {
        assert!(get_error().contains("has format \"tercet-controller/9\""));
    }
}

#[test]
fn admits_member_only_with_enough_witnesses() {
    let empty = LogSummary::default();
    let initial = create_summary(Vote::new(0, 0), 0);
    let used = create_summary(Vote::new(1, 1), 9);
    let [own, foreign] = [1, 2].map(|id| LogSummary { cluster_id: ClusterId(id), ..used.clone() });
    // The expected results are those before and after the timeout.
    for (local, peers, expected) in [
        (&empty, [Some(&empty), Some(&initial)], [true, true]),
        (&empty, [Some(&used), Some(&used)], [true, true]),
        (&empty, [Some(&empty), None], [false, false]),
        (&empty, [Some(&used), None], [false, false]),
        (&empty, [Some(&used), Some(&empty)], [false, false]),
        (&used, [Some(&used), Some(&empty)], [true, true]),
        (&used, [Some(&used), None], [false, true]),
        (&used, [Some(&empty), None], [false, false]),
        (&empty, [Some(&own), Some(&foreign)], [false, false]),
        (&used, [None, None], [false, false]),
    ] {
        let peers = peers.map(|peer| peer.cloned());
        let actual =
            [0, 2].map(|seconds| is_admissible(local, &peers, Duration::from_secs(seconds)));
        assert_eq!(actual, expected, "{local:?} with {peers:?}");
    }
}

/// Returns the address of a peer that reports `summary` and grants every vote.
async fn spawn_mock_peer(summary: LogSummary) -> String {
    let mut listener = Network::default().bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_address().unwrap().to_string();
    let own_address = address.clone();
    tokio::spawn(async move {
        loop {
            let (_, mut connection) = listener.accept().await;
            _ = connection.send(&own_address).await;
            let summary = summary.clone();
            tokio::spawn(async move {
                while let Ok(request) = connection.receive().await {
                    _ = match request {
                        PeerRequest::GetLogSummary => connection.send(&summary).await,
                        PeerRequest::Vote { request, .. } => {
                            connection
                                .send(&VoteResponse::<TypeConfig>::new(request.vote, None, true))
                                .await
                        }
                        _ => return,
                    };
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn rolled_back_member_supports_no_candidate_with_older_log() {
    let mut listener = Network::default().bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_address().unwrap().to_string();
    let mut controllers = vec![address.clone()];
    for (term, index) in [(1, 9), (5, 3)] {
        let summary = create_summary(Vote::new(term, 1), index);
        controllers.push(spawn_mock_peer(summary).await);
    }
    let candidate = compute_member_id(&controllers[1]);
    let directory = TempDir::new().unwrap();
    let network = NetworkConfig { controllers, ..Default::default() };
    let config = NodeConfig { listen: address.clone(), network, ..Default::default() };
    let node = Arc::new(RaftNode::open(&config, directory.path(), Network::default()).unwrap());
    node.store.append_entries(
        vec![admission::create_first_entry(&node), Entry::new_blank(create_log_id(1))],
        || {},
    );
    node.store.record_admission(Vote::new(1, 1), None).await;
    let raft = node.start_raft().await.unwrap();
    tokio::spawn(async move {
        loop {
            let (caller, connection) = listener.accept().await;
            _ = node.serve_peer(&caller, connection).await;
        }
    });

    let election = raft
        .wait(Some(Duration::from_secs(3)))
        .state(openraft::ServerState::Leader, "election")
        .await;
    assert!(election.is_err(), "the member was elected with a log that ends at index 1");
    let pool = ConnectionPool::new(Network::default());
    for (term, index, expected) in [(6, 8, false), (4, 9, false), (6, 9, true)] {
        let request = VoteRequest::new(Vote::new(term, candidate), Some(create_log_id(index)));
        let response = pool
            .call_peer(
                &address,
                PeerRequest::Vote { request, is_pre_vote: false },
                Duration::from_secs(30),
            )
            .await;
        let is_granted =
            response.is_ok_and(|response: VoteResponse<TypeConfig>| response.vote_granted);
        assert_eq!(is_granted, expected, "term {term}, index {index}");
    }
}

#[tokio::test]
async fn old_disk_does_not_wait_for_a_replaced_member() {
    let listener = Network::default().bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_address().unwrap().to_string();
    let removed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let summary = create_summary(Vote::new(2, 1), 9);
    let voters = vec![address.clone(), spawn_mock_peer(summary.clone()).await];
    let retained = spawn_mock_peer(LogSummary { voters, ..summary }).await;
    let controllers = vec![address.clone(), retained, removed.local_addr().unwrap().to_string()];
    let directory = TempDir::new().unwrap();
    let network = NetworkConfig { controllers, ..Default::default() };
    let config = NodeConfig { listen: address, network, ..Default::default() };
    let node = RaftNode::open(&config, directory.path(), Network::default()).unwrap();
    node.store.append_entries(vec![admission::create_first_entry(&node)], || {});
    node.store.record_admission(Vote::new(1, 1), None).await;
    let admission = admission::wait_for_admission(&node);
    let result = tokio::time::timeout(Duration::from_secs(20), admission).await;
    assert_eq!(result, Ok(Some(create_log_id(9))));
}

#[tokio::test]
async fn does_not_count_itself_for_other_members() {
    let mut listener = Network::default().bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_address().unwrap().port();
    // All three names resolve to the listener.
    let controllers = ["127.0.0.1", "127.1", "127.0.1"].map(|host| format!("{host}:{port}"));
    let directory = TempDir::new().unwrap();
    let network = NetworkConfig { controllers: controllers.to_vec(), ..Default::default() };
    let config = NodeConfig { listen: controllers[0].clone(), network, ..Default::default() };
    let node = Arc::new(RaftNode::open(&config, directory.path(), Network::default()).unwrap());
    let server = node.clone();
    tokio::spawn(async move {
        loop {
            let (server, (caller, connection)) = (server.clone(), listener.accept().await);
            tokio::spawn(async move { server.serve_peer(&caller, connection).await });
        }
    });

    let admission = tokio::time::timeout(Duration::from_secs(2), node.start_raft()).await;
    assert!(admission.is_err(), "the member took its own log for those of its peers");
    for (address, is_answered) in controllers.iter().zip([true, false, false]) {
        let result: Result<LogSummary, _> =
            node.pool.call_peer(address, PeerRequest::GetLogSummary, Duration::from_secs(30)).await;
        match result {
            Ok(_) => assert!(is_answered, "{address}"),
            Err(error) => assert!(!is_answered && error.to_string().contains("advertises itself")),
        }
    }
}

/// Each of the 20 entries replaces one incompressible value of 1 MiB.
fn create_large_entries() -> Vec<Entry> {
    let mut value = vec![0u8; 1 << 20];
    rand::rng().fill(&mut value[..]);
    let create_entry = |index: u64| {
        let command = Command::Client(ClientCommand::SwapMetadata {
            key: "key".to_owned(),
            expected_revision: index.checked_sub(1),
            revision: index,
            value: Some(value.clone().into()),
        });
        Entry::new(create_log_id(index), EntryPayload::Normal(CommandBatch(vec![command])))
    };
    (0..20).map(create_entry).collect()
}

#[tokio::test]
async fn limits_append_request_by_bytes() {
    let (_directory, mut store, _) = TemporaryStoreBuilder.build().await.unwrap();
    store.append_entries(create_large_entries(), || {});
    store.flush_writes().await;
    assert_eq!(store.limited_get_log_entries(0, 20).await.unwrap().len(), 1);
}

#[tokio::test]
async fn purges_few_but_large_entries() {
    let (directory, address) = (TempDir::new().unwrap(), "127.0.0.1:1".to_owned());
    let network = NetworkConfig { controllers: vec![address.clone()], ..Default::default() };
    let config = NodeConfig { listen: address, network, ..Default::default() };
    let node = Arc::new(RaftNode::open(&config, directory.path(), Network::default()).unwrap());
    let raft = node.start_raft().await.unwrap();
    let wait = raft.wait(Some(Duration::from_secs(30)));
    wait.state(openraft::ServerState::Leader, "election").await.unwrap();
    for entry in [create_large_entries(), create_large_entries()].concat() {
        let EntryPayload::Normal(batch) = entry.payload else { unreachable!() };
        raft.client_write(batch).await.unwrap();
    }
    wait.metrics(|metrics| metrics.purged.is_some(), "purge").await.unwrap();
    assert!(node.store.count_metadata_bytes() <= super::compaction::MAX_LOG_BYTES);
}

#[tokio::test]
async fn offers_snapshot_in_place_of_many_large_deltas() {
    let ((_directory, store, _), history) =
        (TemporaryStoreBuilder.build().await.unwrap(), watch::Sender::default());
    let mut machine = StateMachine::new(store, history.clone(), Network::default());
    let entries = create_large_entries().into_iter().map(|entry| Ok((entry, None)));
    machine.apply(futures_util::stream::iter(entries)).await.unwrap();
    let has_deltas = [1, 19].map(|version| history.borrow().iter_deltas_since(version).is_some());
    assert_eq!(has_deltas, [false, true]);
}
