use tercet_cluster::message::{ClientMessage, Hello, Request, ServerMessage};
use tercet_cluster::status::NodeState;
use tercet_cluster::{ClientCommand, ClusterId};
use tercet_net::{Network, NetworkConfig, Service};
use tercet_testkit::{Cluster, Role};

use crate::support::wait_until_healthy;

#[tokio::test]
async fn drain_of_an_abandoned_session_does_not_undo_its_cancellation() {
    let cluster = Cluster::start();
    let status = wait_until_healthy(&cluster);
    let controllers = cluster.get_addresses(Role::Controller);
    let network = Network::for_admin(&NetworkConfig { controllers, ..Default::default() }).unwrap();
    let mut session = network.connect(&status.leader_address, Service::Controller).await.unwrap();
    let cluster_id = ClusterId::default();
    session.send(&Hello { cluster_id }).await.unwrap();
    assert!(matches!(session.receive().await.unwrap(), ServerMessage::Welcome { .. }));
    session.send(&ClientMessage::Subscribe { cluster_id, topology_version: 0 }).await.unwrap();

    let node = &status.compute_nodes[0];
    cluster.run_command(&["drain", &node.address, "--no-wait"]);
    cluster.run_command(&["drain", &node.address, "--cancel"]);
    let command =
        ClientCommand::SetDraining { node: node.id, incarnation: None, is_draining: true };
    let request = ClientMessage::Request { request_id: 1, request: Request::Execute(command) };
    session.send(&request).await.unwrap();
    while let Ok(message) = session.receive::<ServerMessage>().await {
        assert!(!matches!(message, ServerMessage::Response { .. }), "the request was executed");
    }
    assert_eq!(wait_until_healthy(&cluster).compute_nodes[0].state, NodeState::Up);
}
