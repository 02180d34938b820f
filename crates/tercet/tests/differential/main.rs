//! A short run of the differential test against a real cluster.

use tercet_differential::{
    ClusterServer, ReferenceProgram, ReplicaServer, Settings, run_comparison,
};

#[test]
fn replies_and_data_match_the_references_across_takeovers() {
    let mut server = ClusterServer::start();
    for (reference, session_count) in [(ReferenceProgram::Redis, 44), (ReferenceProgram::Valkey, 8)]
    {
        let report = run_comparison(
            &mut server,
            Settings { reference, seed: 1, command_count: 1, session_count },
        );
        assert!(report.differences.is_empty(), "{}", report.differences.join("\n"));
    }
}

#[test]
fn replies_of_read_replicas_match_the_references() {
    let mut server = ReplicaServer::start();
    for (reference, session_count) in [(ReferenceProgram::Redis, 12), (ReferenceProgram::Valkey, 2)]
    {
        let report = run_comparison(
            &mut server,
            Settings { reference, seed: 1, command_count: 1, session_count },
        );
        assert!(report.differences.is_empty(), "{}", report.differences.join("\n"));
    }
    assert!(server.replica_read_count > 100, "followers answered {}", server.replica_read_count);
}
