//! Certificates that are replaced while the nodes run.

use std::fs;
use std::io::{BufRead, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rcgen::{CertificateParams, KeyPair};
use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

const DAY: Duration = Duration::from_secs(86_400);

/// Writes a certificate with a lifetime of 90 days that is its own authority.
fn write_certificate(directory: &Path, expiry_time: SystemTime) -> CertificateDer<'static> {
    let mut parameters = CertificateParams::new(["node.tercet.internal".to_owned()]).unwrap();
    (parameters.not_before, parameters.not_after) =
        ((expiry_time - 90 * DAY).into(), expiry_time.into());
    let key = KeyPair::generate().unwrap();
    let certificate = parameters.self_signed(&key).unwrap();
    fs::write(directory.join("node-key.pem"), key.serialize_pem()).unwrap();
    fs::write(directory.join("node.pem"), certificate.pem()).unwrap();
    certificate.der().clone()
}

/// Restarts the only compute node with the certificate in the cluster's directory.
fn enable_client_tls(cluster: &mut Cluster) {
    let (index, directory) = (cluster.find_nodes(Role::Compute)[0], cluster.directory().to_owned());
    cluster.node_mut(index).set_flag("--tls-certificate", directory.join("node.pem").display());
    cluster.node_mut(index).set_flag("--tls-key", directory.join("node-key.pem").display());
    cluster.restart(index);
}

fn is_certificate_served(cluster: &Cluster, certificate: &CertificateDer<'static>) -> bool {
    let mut authorities = RootCertStore::empty();
    authorities.add(certificate.clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(authorities).with_no_client_auth());
    let session = ClientConnection::new(config, "node.tercet.internal".try_into().unwrap());
    TcpStream::connect(&cluster.get_addresses(Role::Compute)[0]).is_ok_and(|socket| {
        let (mut stream, mut reply) = (StreamOwned::new(session.unwrap(), socket), String::new());
        _ = stream.write_all(b"PING\n").and_then(|()| stream.read_line(&mut reply));
        reply == "+PONG\r\n"
    })
}

#[track_caller]
fn wait_for_log_lines(cluster: &Cluster, role: Role, text: &str, count: usize) {
    wait_until(&format!("{count} log lines have {text:?}"), DEFAULT_TIMEOUT, || {
        let mut nodes = cluster.find_nodes(role).into_iter();
        nodes.all(|index| cluster.read_log(index).matches(text).count() >= count)
    });
}

#[test]
fn client_certificate_is_replaced_only_by_a_usable_one() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let (directory, now) = (cluster.directory().to_owned(), SystemTime::now());
    let first = write_certificate(&directory, now + 30 * DAY);
    enable_client_tls(&mut cluster);
    wait_until("the node listens", DEFAULT_TIMEOUT, || is_certificate_served(&cluster, &first));

    let renewed = write_certificate(&directory, now + 80 * DAY);
    wait_until("the renewal is served", DEFAULT_TIMEOUT, || {
        is_certificate_served(&cluster, &renewed)
    });
    let assert_refused = |reason| {
        wait_for_log_lines(&cluster, Role::Compute, reason, 1);
        assert!(is_certificate_served(&cluster, &renewed), "{reason}");
    };
    fs::write(directory.join("node-key.pem"), KeyPair::generate().unwrap().serialize_pem())
        .unwrap();
    assert_refused("KeyMismatch");
    fs::write(directory.join("node.pem"), "").unwrap();
    assert_refused("holds no PEM certificate");
    write_certificate(&directory, now - DAY);
    assert_refused("node.pem: the certificate has expired");
    write_certificate(&directory, now + 91 * DAY);
    assert_refused("node.pem: the certificate is not valid yet");

    // Authorities have left expired certificates in their chains, which most clients ignore.
    let path = directory.join("node.pem");
    write_certificate(&directory, now - DAY);
    let expired_text = fs::read_to_string(&path).unwrap();
    let staging = tempfile::tempdir().unwrap();
    let last = write_certificate(staging.path(), now + 85 * DAY);
    fs::write(&path, fs::read_to_string(staging.path().join("node.pem")).unwrap() + &expired_text)
        .unwrap();
    fs::copy(staging.path().join("node-key.pem"), directory.join("node-key.pem")).unwrap();
    wait_until("the chain is served", DEFAULT_TIMEOUT, || is_certificate_served(&cluster, &last));
}

#[test]
fn status_and_metrics_report_the_expiry_until_the_renewal() {
    let directory = tempfile::tempdir().unwrap();
    let (credentials, now) = (directory.path().join("credentials"), SystemTime::now());
    tercet_net::create_credentials(&credentials).unwrap();
    let expiry_time = now + 2 * DAY;
    write_certificate(&credentials, expiry_time);
    fs::copy(credentials.join("node.pem"), credentials.join("ca.pem")).unwrap();
    let builder = Cluster::builder().compute_nodes(1);
    let mut cluster = builder.env("TERCET_CREDENTIALS", credentials.display()).start();
    write_certificate(cluster.directory(), now - DAY);
    enable_client_tls(&mut cluster);
    let wait_for_texts = |expected: &[&str]| {
        wait_until(&expected.join(" | "), DEFAULT_TIMEOUT, || {
            let pages = cluster.nodes().iter().map(|node| node.fetch_path("/metrics"));
            let text = String::from_iter(pages.chain([cluster.run_command(&["status"])]));
            expected.iter().all(|part| text.contains(part))
        });
    };
    let expiry_seconds = expiry_time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs();
    wait_for_texts(&[
        "is degraded",
        &format!("client certificate has expired: {}.", cluster.get_addresses(Role::Compute)[0]),
        "Nodes whose node certificate expires soon: ",
        &format!("a node certificate is {}.", humantime::format_rfc3339_seconds(expiry_time)),
        &format!("certificate_expiry_timestamp_seconds{{kind=\"node\"}} {expiry_seconds}\n"),
        "tercet_controller_certificates{kind=\"node\",state=\"expiring\"} 7\n",
        "tercet_controller_certificates{kind=\"client\",state=\"expired\"} 1\n",
    ]);

    write_certificate(cluster.directory(), now + 80 * DAY);
    wait_for_texts(&["tercet_controller_certificates{kind=\"client\",state=\"valid\"} 1\n"]);
}

#[test]
fn authority_of_the_nodes_is_replaced_without_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let [current, old, new] = ["current", "old", "new"].map(|name| directory.path().join(name));
    [&current, &new].into_iter().for_each(|path| tercet_net::create_credentials(path).unwrap());
    let copy_files = |source: &Path, target: &Path, names: &[&str]| {
        fs::create_dir_all(target).unwrap();
        names.iter().for_each(|name| _ = fs::copy(source.join(name), target.join(name)).unwrap());
    };
    let identity = ["node.pem", "node-key.pem"];
    copy_files(&current, &old, &["ca.pem", "password", identity[0], identity[1]]);
    let mut cluster = Cluster::builder().env("TERCET_CREDENTIALS", current.display()).start();
    let wait_for_all_nodes = |text, count| {
        for role in [Role::Controller, Role::Storage, Role::Compute] {
            wait_for_log_lines(&cluster, role, text, count);
        }
    };
    let is_accepted = |credentials: &Path| {
        let mut status = cluster.build_command(&["status", "--controller-timeout", "2s"]);
        status.env("TERCET_CREDENTIALS", credentials).output().unwrap().status.success()
    };

    // The second step comes too early, and would make every new connection fail.
    copy_files(&new, &current, &identity);
    wait_for_all_nodes("keeping the previous TLS files", 1);
    wait_until("the old credentials still work", DEFAULT_TIMEOUT, || is_accepted(&old));
    let authorities = [&old, &new].map(|path| fs::read(path.join("ca.pem")).unwrap());
    fs::write(current.join("ca.pem"), authorities.concat()).unwrap();
    wait_for_all_nodes("reloaded the TLS files", 1);
    copy_files(&new, &current, &["ca.pem"]);
    wait_for_all_nodes("reloaded the TLS files", 2);
    wait_until("the new credentials work", DEFAULT_TIMEOUT, || is_accepted(&new));
    assert!(!is_accepted(&old));

    // This node has only the new authority, and needs connections in both directions.
    let storage_node = cluster.find_nodes(Role::Storage)[0];
    crate::rolling_restart::start_node(&mut cluster, storage_node);
}
