//! The certificates of this process, as its reports describe them.

use tercet_cluster::{CertificateKind, CertificateStatus};
use tercet_net::Network;
use tercet_net::clock::read_wall_clock_ms;

pub fn describe_certificates(network: &Network) -> Vec<CertificateStatus> {
    let validities = [
        (CertificateKind::Node, network.get_node_certificate_validity()),
        (CertificateKind::Client, network.get_client_certificate_validity()),
    ];
    (validities.into_iter())
        .filter_map(|(kind, validity)| {
            let validity_ms = validity?.start_time_ms..=validity?.expiry_time_ms;
            Some(CertificateStatus::new(kind, validity_ms, read_wall_clock_ms()))
        })
        .collect()
}
