//! Tests of the generator against real Valkey servers.

use std::time::{Duration, SystemTime};

use tercet_bench::experiment::{Experiment, System};
use tercet_bench::generator::{Endpoint, Run};
use tercet_bench::recovery::sum_late_seconds_before;
use tercet_bench::report::Report;
use tercet_bench::traffic::ReadRoute;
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
    let mut connection = server.connect();
    let mut execute = |command: &str| {
        assert_eq!(connection.call(command.split(' ').collect::<Vec<_>>()).as_error(), None);
    };
    let count_wrong_answers =
        || measure_endpoint(&experiment, &endpoint).unwrap().summary.wrong_answer_count;
    // The ACL rule denies the command that could overwrite the damage before a read finds it.
    for (damage, acl_rule) in [
        ("COPY {p0}:balance {p0}:session REPLACE", "-set"),
        ("HINCRBY {p0}:inventory item:007 1", "-hset"),
        ("DECRBY {p1}:balance 5", "+@all"),
        ("ZADD leaderboard:0 99999999999.5 player:000000001", "+@all"),
    ] {
        execute("ACL SETUSER default +@all");
        experiment.workload.preload(&endpoint, &experiment.load).unwrap();
        execute(&format!("ACL SETUSER default {acl_rule}"));
        assert_eq!(count_wrong_answers(), 0, "an answer was wrong before {damage}");
        execute(damage);
        assert!(count_wrong_answers() > 0, "{damage} was not detected");
    }
}

#[test]
fn damage_to_each_key_of_an_online_player_is_a_wrong_answer() {
    let (server, endpoint) = start_server(&[]);
    let experiment = parse_experiment("--population --players 1 --rate 2000");
    let count_wrong_answers =
        || measure_endpoint(&experiment, &endpoint).unwrap().summary.wrong_answer_count;
    for key in ["{p0}:profile", "{p0}:friends", "{p0}:history", "{p0}:save"] {
        experiment.workload.preload(&endpoint, &experiment.load).unwrap();
        assert_eq!(count_wrong_answers(), 0, "an answer was wrong before {key} was deleted");
        server.connect().call(["DEL", key]);
        assert!(count_wrong_answers() > 0, "the deletion of {key} was not detected");
    }
}

#[test]
fn population_uses_only_the_players_that_are_online() {
    let (server, endpoint) = start_server(&[]);
    let count_read_profiles = |session_length| {
        let flags = format!("--population --session-length {session_length} --rate 10000");
        let experiment = parse_experiment(&flags);
        experiment.workload.preload(&endpoint, &experiment.load).unwrap();
        let mut connection = server.connect();
        connection.call(["CONFIG", "SET", "maxmemory-policy", "allkeys-lfu"]);
        let mut read_frequencies = || {
            let read_frequency = |player| {
                connection.call(["OBJECT", "FREQ", &format!("{{p{player}}}:profile")]).as_integer()
            };
            Vec::from_iter((0..500).map(read_frequency))
        };
        let old_frequencies = read_frequencies();
        assert_no_failures(&measure_endpoint(&experiment, &endpoint).unwrap());
        read_frequencies().iter().zip(old_frequencies).filter(|(new, old)| **new > *old).count()
    };
    let [long_count, short_count] = ["1000d", "1s"].map(count_read_profiles);
    assert!((25..=51).contains(&long_count) && short_count > 51, "{long_count}, {short_count}");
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
fn slot_ranges_of_a_preload_add_up_to_the_data_set() {
    let (server, endpoint) = start_server(&[]);
    let key_counts = ["0-8191", "8192-16383", "0-16383"].map(|slots| {
        let experiment = parse_experiment(&format!("--preload-slots {slots}"));
        experiment.workload.preload(&endpoint, &experiment.load).unwrap();
        server.connect().call(["DBSIZE"]).as_integer().unwrap()
    });
    assert!((600..900).contains(&key_counts[0]), "{key_counts:?}");
    // Three keys for each of 500 players, and six leaderboards.
    assert_eq!(key_counts[1..], [1506, 1506]);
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
    // Requests of the pause's last 50 ms can be on time.
    assert!(report.measurements["recovery s"] >= 1.0, "{:?}", report.measurements);
    assert!(report.measurements["first answer s"] >= 1.0, "{:?}", report.measurements);
    let mut client = ClusterClient::new(testbed.get_endpoint().addresses);
    let counter = client.call_until_success(["GET", "counter"]).as_integer().unwrap() as u64;
    let success_count = report.summary.success_count;
    assert!((success_count..=success_count + report.summary.failure_count).contains(&counter));
    assert!(report.summary.failure_count > 100 && report.summary.write.p99_ms >= 250.0);
}

#[test]
fn refused_request_is_late_although_its_retry_succeeds() {
    let (server, endpoint) = start_server(&[]);
    let experiment = parse_experiment(
        r#"--rate 200 --late-threshold 1h --command 'EVALSHA "
        if redis.call(\"SET\", KEYS[1], 1, \"NX\") then return {err = \"TRYAGAIN later\"} end return 1
        " 1 key:<key> => 1'"#,
    );
    let measure_late_seconds = || {
        let report = measure_endpoint(&experiment, &endpoint).unwrap();
        assert_no_failures(&report);
        sum_late_seconds_before(&report, experiment.load.duration)
    };
    assert!(measure_late_seconds() > 0.0);
    for index in 0..100 {
        server.connect().call(["SET", &format!("key:{index:012}"), "1"]);
    }
    assert_eq!(measure_late_seconds(), 0.0);
}

#[test]
fn generators_with_one_start_time_are_merged() {
    let (_server, endpoint) = start_server(&[]);
    let start_time = SystemTime::now() + Duration::from_secs(1);
    let experiment = parse_experiment(&format!(
        "--command 'INCR counter' --rate 200 --warmup 2s --start-at {}",
        humantime::format_rfc3339_nanos(start_time)
    ));
    let measure_after = |delay| {
        std::thread::sleep(delay);
        measure_endpoint(&experiment, &endpoint).unwrap()
    };
    let (mut report, late_report) = std::thread::scope(|scope| {
        let thread = scope.spawn(|| measure_after(Duration::from_millis(1200)));
        (measure_after(Duration::ZERO), thread.join().unwrap())
    });
    let expected_count = report.summary.success_count + late_report.summary.success_count;
    report.merge(late_report);
    assert_eq!(report.series[0].all.success_count, expected_count);
}

#[test]
fn lowered_score_on_the_hot_leaderboard_is_a_wrong_answer() {
    let (server, endpoint) = start_server(&[]);
    let experiment = parse_experiment("--hot-leaderboard --rate 3000");
    experiment.workload.preload(&endpoint, &experiment.load).unwrap();
    server.connect().call(["COPY", "leaderboard:0", "{leaderboard:0}:old"]);
    assert_no_failures(&measure_endpoint(&experiment, &endpoint).unwrap());
    let report = std::thread::scope(|scope| {
        let generator = scope.spawn(|| measure_endpoint(&experiment, &endpoint).unwrap());
        while !generator.is_finished() {
            server.connect().call(["COPY", "{leaderboard:0}:old", "leaderboard:0", "REPLACE"]);
            std::thread::sleep(Duration::from_millis(50));
        }
        generator.join().unwrap()
    });
    assert!(report.summary.wrong_answer_count > 0, "{}", report.format_details());
}

#[test]
fn clients_in_zones_pay_the_round_trip_or_read_stale_replicas() {
    let flags =
        "--players 2 --rate 300 --connections 90 --zone-round-trip 40ms --client-zones a,b,c";
    let mut experiment = parse_experiment(flags);
    let mut testbed = experiment.start_testbed(System::ValkeyDurable).unwrap();
    experiment.preload(System::ValkeyDurable, &*testbed).unwrap();
    let report = experiment.measure(System::ValkeyDurable, &mut *testbed).unwrap();
    assert_no_failures(&report);
    assert!(report.zones.reads[&ReadRoute::RemoteOwner].get_percentiles().p50_ms >= 40.0);
    // Two thirds of the operations cross zones, in at least two packets.
    assert!(
        report.zones.bytes["Clients"] > 70 * report.summary.success_count,
        "{:?}",
        report.zones
    );

    experiment.load.replica_reads = true;
    let report = experiment.measure(System::ValkeyDurable, &mut *testbed).unwrap();
    let routes = Vec::from_iter(report.zones.reads.keys().copied());
    assert_eq!(routes, [ReadRoute::LocalOwner, ReadRoute::Replica]);
    assert!(report.summary.wrong_answer_count > 0, "{}", report.format_details());
}
