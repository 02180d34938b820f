//! A short run of the differential test against a real cluster.

use tercet_differential::{ClusterServer, ReferenceProgram, Settings, run_comparison};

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
