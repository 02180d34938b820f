//! Large keys that are written while their slot leaves a slow compute node.

use tercet_bench::experiment::{Experiment, System};
use tercet_testkit::{ClusterClient, DEFAULT_TIMEOUT, Value, wait_until};

const LISTS: [&str; 2] = ["{slot}:first", "{slot}:second"];
const BOARD: &str = "{slot}:board";
/// With these, each key has about 10 MB, and the sorted set loads in more than one member range.
const ELEMENT_COUNT: usize = 20_000;
const ELEMENT_LENGTH: usize = 500;

fn make_element(index: usize) -> String {
    format!("{index:0ELEMENT_LENGTH$}")
}

fn write_large_keys(client: &mut ClusterClient) {
    for elements in Vec::from_iter((0..ELEMENT_COUNT).map(make_element)).chunks(500) {
        let elements = elements.iter().map(String::as_str);
        for key in LISTS {
            client.call(Vec::from_iter(["RPUSH", key].into_iter().chain(elements.clone())));
        }
        let members = elements.flat_map(|member| ["0", member]);
        client.call(Vec::from_iter(["ZADD", BOARD].into_iter().chain(members)));
    }
}

#[test]
fn large_keys_answer_exactly_throughout_evacuation_of_one_node() {
    let flags = "--compute-nodes 3 --storage-nodes 3 --no-busy-poll --fault delay:owner-SLOT@0s";
    let slot = tercet_resp::hash_slot(b"slot");
    let experiment = Experiment::parse_flags(&flags.replace("SLOT", &slot.to_string())).unwrap();
    let mut testbed = experiment.start_testbed(System::Tercet).unwrap();
    let mut client = ClusterClient::new(testbed.get_endpoint().addresses);
    write_large_keys(&mut client);

    let fault = &experiment.faults[0];
    let targets = fault.resolve_targets(&*testbed).unwrap();
    testbed.inject_fault(fault.kind, &targets).unwrap();
    let mut round_count = 0;
    wait_until("the slot moves", DEFAULT_TIMEOUT, || {
        let has_moved = testbed.find_owner(slot).unwrap() != targets.nodes[0];
        round_count += 1;
        let (score, member) = (round_count.to_string(), make_element(round_count));
        for key in LISTS {
            let expected = Value::Integer((ELEMENT_COUNT + round_count) as i64);
            assert_eq!(client.call(["RPUSH", key, "element"]), expected);
        }
        assert_eq!(client.call(["ZINCRBY", BOARD, &score, &member]).as_str(), Some(&*score));
        assert_eq!(client.call(["ZCOUNT", BOARD, "1", "+inf"]), Value::Integer(round_count as i64));
        has_moved
    });
    assert_eq!(client.call(["ZCARD", BOARD]), Value::Integer(ELEMENT_COUNT as i64));
}
