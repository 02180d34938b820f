//! Tests of the generator against real Valkey servers.

use tercet_bench::experiment::{Experiment, System};
use tercet_bench::generator::{Endpoint, Run};
use tercet_bench::report::Report;
use tercet_testkit::{ClusterClient, ReferenceServer};

fn parse_experiment(arguments: &str) -> Experiment {
    let defaults = "--compute-nodes 3 --players 500 --leaderboard-members 250 --keys 100 \
        --threads 2 --connections 12 --no-busy-poll --warmup 0s --duration 1s";
    Experiment::parse_flags(&format!("{defaults} {arguments}")).unwrap()
}

fn start_server(arguments: &[&str]) -> (ReferenceServer, Endpoint) {
    let server = ReferenceServer::start_in_cluster_mode("valkey-server", arguments);
    let endpoint = Endpoint { addresses: vec![server.address()], ..Endpoint::default() };
    (server, endpoint)
}

fn measure_endpoint(experiment: &Experiment, endpoint: &Endpoint) -> anyhow::Result<Report> {
    experiment.workload.measure(&Run::new(endpoint, &experiment.load, Default::default()))
}

#[track_caller]
fn assert_no_failures(report: &Report) {
    assert!(
        report.summary.success_count > 0 && report.summary.failure_count == 0,
        "{}",
        report.format_details()
    );
}

#[test]
fn open_loop_sends_the_configured_rate_and_mix() {
    let report =
        parse_experiment("--rate 3000 --duration 2s").run(System::ValkeyMemory).unwrap().remove(0);
    assert_no_failures(&report);
    // Each bound is more than five standard deviations from the mean.
    assert!((4400..5200).contains(&report.summary.read.count), "{:?}", report.summary);
    assert!((1000..1400).contains(&report.summary.write.count), "{:?}", report.summary);
    assert_eq!(report.series.len(), 2);
}

#[test]
fn durable_peer_writes_wait_for_the_zone_round_trip() {
    let report = parse_experiment("--pipeline 8 --zone-round-trip 20ms")
        .run(System::ValkeyDurable)
        .unwrap()
        .remove(0);
    assert_no_failures(&report);
    assert!(report.summary.write.p50_ms >= 20.0, "{:?}", report.summary);
}

#[test]
fn each_kind_of_damage_is_a_wrong_answer() {
    let (server, endpoint) = start_server(&[]);
    let experiment = parse_experiment("--players 2 --rate 5000");
    for damage in [
        "COPY {p0}:balance {p0}:session REPLACE",
        "HINCRBY {p0}:inventory item:007 1",
        "DECRBY {p1}:balance 5",
        "ZADD leaderboard:0 99999999999.5 player:000000001",
    ] {
        experiment.workload.preload(&endpoint, &experiment.load).unwrap();
        assert_eq!(server.connect().call(damage.split(' ').collect::<Vec<_>>()).as_error(), None);
        let report = measure_endpoint(&experiment, &endpoint).unwrap();
        assert!(report.summary.wrong_answer_count > 0, "{damage} was not detected");
    }
}

#[test]
fn templates_are_preloaded_and_checked_with_a_password() {
    let (server, mut endpoint) = start_server(&[]);
    let mut connection = server.connect();
    connection.call(["CONFIG", "SET", "requirepass", "secret"]);
    endpoint.password = Some("secret".to_owned());
    let experiment = parse_experiment(
        r#"--members 250 --setup 'HSET h<key> [ f<member> <value> ]'
        --command '3 HGET h<key> f<member> => <value>'
        --command 'MULTI ; HSET h<key> f<member> <value> ; HLEN h<key> ; EXEC => 250'
        --command 'EVALSHA "return #KEYS" 1 h<key> => 1'"#,
    );
    experiment.workload.preload(&endpoint, &experiment.load).unwrap();
    assert_no_failures(&measure_endpoint(&experiment, &endpoint).unwrap());

    connection.call(["FLUSHALL"]);
    assert!(measure_endpoint(&experiment, &endpoint).unwrap().summary.wrong_answer_count > 0);
}

#[test]
fn invalid_templates_are_refused() {
    let (_server, endpoint) = start_server(&[]);
    for (template, expected) in [
        ("FETCH k<key>", "does not know the command"),
        ("GET a ; GET b", "MULTI and EXEC"),
        ("GET \"a", "unclosed quotation"),
        ("5", "empty"),
    ] {
        let error =
            measure_endpoint(&parse_experiment(&format!("--command '{template}'")), &endpoint)
                .unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn pause_is_reported_as_an_outage_and_no_write_is_sent_twice() {
    let experiment = parse_experiment(
        "--compute-nodes 1 --command 'INCR counter' --rate 500 --duration 3s --fault pause:compute-0@500ms+1500ms",
    );
    let mut testbed = experiment.start_testbed(System::ValkeyMemory).unwrap();
    let report = experiment.measure(System::ValkeyMemory, &mut *testbed).unwrap();

    assert!(report.max_unavailability_seconds >= 1.0, "{}", report.max_unavailability_seconds);
    let mut client = ClusterClient::new(testbed.get_endpoint().addresses);
    let counter = client.call_until_success(["GET", "counter"]).as_integer().unwrap() as u64;
    let success_count = report.summary.success_count;
    assert!((success_count..=success_count + report.summary.failure_count).contains(&counter));
    assert!(report.summary.failure_count > 100 && report.summary.write.p99_ms >= 250.0);
}
