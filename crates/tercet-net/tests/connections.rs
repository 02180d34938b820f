//! Framing and authentication over real loopback sockets.

use std::io;
use std::path::PathBuf;

use tempfile::TempDir;
use tercet_net::{Network, NetworkConfig, NodeConfig, Preamble, Service, create_credentials};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

fn create_network(listen: &str, credentials: Option<PathBuf>) -> io::Result<Network> {
    let network = NetworkConfig { credentials, ..NetworkConfig::default() };
    let (listen, advertise) = (listen.to_owned(), Some("127.0.0.1:1".to_owned()));
    Network::for_node(&NodeConfig { listen, advertise, network, ..NodeConfig::default() })
}

fn create_secured_network() -> Network {
    let parent = TempDir::new().unwrap();
    let directory = parent.path().join("credentials");
    create_credentials(&directory).unwrap();
    assert!(create_credentials(&directory).is_err(), "existing credentials must not be replaced");
    create_network("0.0.0.0:0", Some(directory)).unwrap()
}

async fn echo_message(server: &Network, client: &Network, message: &[u8]) -> io::Result<Vec<u8>> {
    let mut listener = server.bind("127.0.0.1:0").await?;
    let address = listener.local_address()?.to_string();
    tokio::spawn(async move {
        let (preamble, mut connection) = listener.accept().await;
        assert_eq!(preamble.service, Service::Read);
        let message: Vec<u8> = connection.receive().await.unwrap();
        connection.send(&message).await.unwrap();
        _ = connection.receive::<()>().await;
    });
    let mut connection = client.connect(&address, Service::Read).await?;
    connection.send(&message).await?;
    connection.receive().await
}

#[tokio::test]
async fn messages_round_trip_with_and_without_tls() {
    for network in [Network::default(), create_secured_network()] {
        for length in [0, 1, 70_000, 5 << 20] {
            let expected: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            assert!(echo_message(&network, &network, &expected).await.unwrap() == expected);
        }
    }
}

#[tokio::test]
async fn rejects_peers_without_the_same_credentials() {
    let (member, plain) = (create_secured_network(), Network::default());
    assert!(echo_message(&member, &create_secured_network(), b"x").await.is_err());
    for (server, client) in [(&member, &plain), (&plain, &member)] {
        let error = echo_message(server, client, b"x").await.unwrap_err();
        assert!(error.to_string().contains("--credentials"), "{error}");
    }
}

#[tokio::test]
async fn rejects_callers_of_another_cluster() {
    for (server_id, client_id, expected) in
        [(1, 1, true), (1, 2, false), (1, 0, false), (0, 2, false)]
    {
        let (server, client) = (Network::default(), Network::default());
        server.adopt_cluster_id(server_id);
        client.adopt_cluster_id(client_id);
        let is_accepted = echo_message(&server, &client, b"x").await.is_ok();
        assert_eq!(is_accepted, expected, "{client_id} to {server_id}");
    }
}

#[test]
fn refuses_public_address_without_credentials() {
    let error = create_network("0.0.0.0:0", None).err().unwrap();
    assert!(error.to_string().contains("tercet create-credentials"), "{error}");
    assert!(create_network("127.0.0.1:0", None).is_ok());
}

#[tokio::test]
async fn rejects_oversized_frame_before_reading_it() {
    let mut listener = Network::default().bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(listener.local_address().unwrap()).await.unwrap();
    let preamble = Preamble {
        service: Service::Append,
        zone: "a".into(),
        address: String::new(),
        cluster_id: 0,
        target_address: String::new(),
    };
    stream.write_all(&[preamble.encode(), vec![0xff; 4]].concat()).await.unwrap();
    let error = listener.accept().await.1.receive::<()>().await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn refuses_wildcard_as_identity() {
    let parent = TempDir::new().unwrap();
    let credentials = parent.path().join("credentials");
    create_credentials(&credentials).unwrap();
    for (listen, advertise, is_valid) in [
        ("0.0.0.0:7000", None, false),
        ("0:7000", None, false),
        ("[::]:7000", None, false),
        ("[::ffff:0.0.0.0]:7000", None, false),
        ("127.0.0.1:0", None, false),
        ("127.0.0.1:7000", Some("0.0.0.0:7000"), false),
        ("127.0.0.1:7000", Some("[::]:7000"), false),
        ("127.0.0.1:7000", Some("node.example.com:0"), false),
        ("127.0.0.1:7000", None, true),
        ("[::]:7000", Some("node.example.com:7000"), true),
    ] {
        let result = Network::for_node(&NodeConfig {
            listen: listen.to_owned(),
            advertise: advertise.map(str::to_owned),
            network: NetworkConfig { credentials: Some(credentials.clone()), ..Default::default() },
            ..NodeConfig::default()
        });
        let is_refused = result.err().map(|error| error.to_string().contains("set --advertise"));
        assert_eq!(is_refused, (!is_valid).then_some(true), "{listen}, {advertise:?}");
    }
}

#[test]
fn refuses_loopback_address_if_a_controller_is_beyond_loopback() {
    // Only parsed: 192.0.2.0/24 is reserved for documentation.
    let (local, remote) = (["localhost:1", "127.0.0.1:2"], ["localhost:1", "192.0.2.1:2"]);
    for (listen, advertise, controllers, is_valid) in [
        ("localhost:7000", None, remote, false),
        ("localhost:7000", Some("localhost:7001"), remote, false),
        ("127.0.0.1:7000", None, remote, false),
        ("127.0.0.1:7000", Some("127.0.0.1:7000"), remote, true),
        ("localhost:7000", Some("proxy.example.com:7000"), remote, true),
        ("localhost:7000", None, local, true),
    ] {
        let result = Network::for_node(&NodeConfig {
            listen: listen.to_owned(),
            advertise: advertise.map(str::to_owned),
            network: NetworkConfig {
                controllers: controllers.map(str::to_owned).into(),
                ..NetworkConfig::default()
            },
            ..NodeConfig::default()
        });
        let is_refused = result.err().map(|error| error.to_string().contains("/etc/hosts"));
        assert_eq!(is_refused, (!is_valid).then_some(true), "{listen}, {advertise:?}");
    }
}

#[tokio::test]
async fn dropped_tunnel_discards_its_unsent_data() {
    let network = Network::default();
    let mut listener = network.bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_address().unwrap().to_string();
    let (sender, (_, mut receiver)) =
        tokio::join!(network.connect(&address, Service::Forward), listener.accept());
    // This fits in the send buffer, and not in the receive window.
    let (mut sender, message) = (sender.unwrap(), vec![0_u8; 1 << 20]);
    _ = tokio::time::timeout(std::time::Duration::from_secs(1), sender.send(&message)).await;
    drop(sender);
    assert!(receiver.receive::<Vec<u8>>().await.is_err());
}
