use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, find_tercet_binary, wait_until};

use crate::support::*;

const S3_CONFIG: &str = r#"{"identities": [{
    "name": "test",
    "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}],
    "actions": ["Admin", "Read", "Write", "List"]
}]}"#;

/// Starts SeaweedFS on loopback and returns its S3 address. The first upload creates the bucket.
fn start_s3_server(cluster: &mut Cluster) -> String {
    let directory = cluster.directory().join("seaweedfs");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("s3.json"), S3_CONFIG).unwrap();
    let mut command = Command::new("weed");
    command.current_dir(&directory).env("TMPDIR", &directory).args([
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-master.peers=none",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
        "-filer.localSocket=filer.sock",
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.sock",
    ]);
    let mut port = 0;
    for service in ["master", "volume", "filer", "s3"] {
        port = cluster.allocate_port();
        command.arg(format!("-{service}.port={port}"));
        command.arg(format!("-{service}.port.grpc={}", cluster.allocate_port()));
    }
    cluster.processes_mut().spawn(&mut command, "seaweedfs");
    let address = format!("127.0.0.1:{port}");
    wait_until("the S3 server", DEFAULT_TIMEOUT, || std::net::TcpStream::connect(&address).is_ok());
    address
}

fn set_s3_environment(command: &mut Command, endpoint: &str, secret_key: &str) {
    for (variable, _) in std::env::vars().filter(|(variable, _)| variable.starts_with("AWS_")) {
        command.env_remove(variable);
    }
    command.envs(list_s3_variables(endpoint, secret_key));
}

pub fn list_s3_variables(endpoint: &str, secret_key: &str) -> Vec<(&'static str, String)> {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "test-id"),
        ("AWS_SECRET_ACCESS_KEY", secret_key),
        ("NO_PROXY", "127.0.0.1"),
    ];
    variables.map(|(name, value)| (name, value.to_owned())).into()
}

#[test]
fn round_trips_through_s3() {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    let endpoint = format!("http://{}", start_s3_server(&mut cluster));
    let build_command = |name, secret_key| {
        let mut command = cluster.build_command(&[name, "s3://backups/production"]);
        set_s3_environment(&mut command, &endpoint, secret_key);
        command
    };
    let run_command = |name| {
        let output = build_command(name, "test-secret").output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    let mut client = cluster.connect();
    write_all_types(&mut client);
    let expected = read_all_types(&mut client);

    run_command("backup");
    call_all(&mut client, &["FLUSHALL"]);
    assert_fails_with(build_command("restore", "wrong-secret"), "SignatureDoesNotMatch");
    run_command("restore");
    assert!(read_all_types(&mut client) == expected);
}

#[test]
fn truncated_listing_is_repeated() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let server = std::thread::spawn(move || {
        let body = "<ListBucketResult></ListBucketResult>";
        for sent_length in [0, body.len() / 2, body.len()] {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{}", &body[..sent_length]).unwrap();
        }
    });
    let mut command = Command::new(find_tercet_binary());
    set_s3_environment(command.args(["list-backups", "s3://backups"]), &endpoint, "test-secret");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    server.join().unwrap();
}
