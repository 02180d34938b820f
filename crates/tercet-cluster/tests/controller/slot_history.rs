use bytes::Bytes;
use tercet_cluster::*;
use tercet_log::{Incarnation, NodeId};

const ADDRESS: &str = "host:1";
const NODE: NodeId = NodeId(1);

fn register_process(state: &mut ClusterState, incarnation: u64) {
    let registration = ComputeRegistration {
        zone: "a".to_owned(),
        address: ADDRESS.to_owned(),
        bus_address: String::new(),
        incarnation: Incarnation(incarnation),
    };
    let command = ClientCommand::RegisterCompute { registration, previous_node: Some(NODE) };
    state.apply_commands(vec![Command::Client(command)]);
}

#[test]
fn keeps_newest_history_outside_topology_until_node_is_removed() {
    let mut state = ClusterState::default();
    register_process(&mut state, 1);
    register_process(&mut state, 2);
    let expected_topology = state.topology().clone();
    for (incarnation, topology_version, value) in
        [(2, 4, "old"), (2, 5, "newest"), (2, 4, "delayed"), (1, 6, "replaced process")]
    {
        let history = StoredSlotHistory { topology_version, value: Some(value.into()) };
        let incarnation = Incarnation(incarnation);
        let command = ClientCommand::SetSlotHistory { node: NODE, incarnation, history };
        state.apply_commands(vec![Command::Client(command)]);
    }
    assert_eq!(state.topology(), &expected_topology);
    register_process(&mut state, 3);
    assert_eq!(state.get_slot_history(ADDRESS), Some(Bytes::from("newest")));

    let removal =
        [LeaderCommand::SetDown { node: NODE, is_down: true }, LeaderCommand::RemoveNode(NODE)];
    state.apply_commands(removal.map(Command::Leader).into());
    register_process(&mut state, 3);
    assert_eq!(state.get_slot_history(ADDRESS), None);
}
