//! Authentication, ACL, TLS and connection limits.

use std::io::{BufRead, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use tercet_testkit::{Cluster, Connection, DEFAULT_TIMEOUT, Role, wait_for_value, wait_until};
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

use crate::support::{Client, configure_single_node, start_single_node};

#[test]
fn user_is_enforced_on_every_node_and_survives_a_restart() {
    let mut cluster = Cluster::start();
    let rules = "on >secret ~{a}own:* &news +@all -@dangerous";
    Client::connect_to_first(&cluster).assert_replies(&format!("ACL SETUSER alice {rules}"), "+OK");
    cluster.stop_supervisor();
    cluster.start_supervisor();

    let [mut alice, mut administrator] = [(); 2].map(|()| Client::connect_to_owner(&cluster, "a"));
    alice.assert_replies(
        "AUTH alice wrong\nAUTH alice secret\nSET {a}own:1 v",
        "-WRONGPASS... | +OK | +OK",
    );
    alice.assert_replies(
        "FLUSHALL",
        "-NOPERM User alice has no permissions to run the 'flushall' command",
    );
    alice.assert_replies("PUBLISH other m", "-NOPERM No permissions to access a channel");
    alice.assert_replies(
        "MULTI\nDEL a\nEXEC",
        "+OK | -NOPERM No permissions to access a key | -EXECABORT...",
    );
    assert!(alice.call("EVAL 'redis.call(\"SET\", \"a\", 1)' 0").as_error().is_some());
    administrator.assert_replies(
        "EXISTS a\nACL LOG 1",
        "0 | [['count', 1, 'reason', 'key', 'context', 'lua', 'object', 'a',...",
    );

    Client::connect_to_first(&cluster).assert_replies("ACL DELUSER alice", "1");
    alice.assert_closed();
}

#[test]
fn unauthenticated_client_can_send_only_small_requests() {
    let cluster = start_single_node();
    Client::connect_to_first(&cluster).assert_replies("CONFIG SET requirepass secret", "+OK");
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "GET k\nHELLO 3\n*2\r\n$4\r\nAUTH\r\n$20000\r",
        "-NOAUTH... | -NOAUTH... | -ERR Protocol error...",
    );
    client.assert_closed();

    let large_request = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$20000\r\n{}\r", "x".repeat(20_000));
    Client::connect_to_first(&cluster).assert_replies(
        &format!("AUTH secret\n{large_request}\nRESET\nGET k"),
        "+OK | +OK | +RESET | -NOAUTH...",
    );
}

#[test]
fn connections_past_the_limit_are_refused_until_one_closes() {
    let cluster = configure_single_node().env("TERCET_MAX_CLIENTS", 4).start();
    let mut clients = Vec::from([(); 4].map(|()| Client::connect_to_first(&cluster)));
    Client::connect_to_first(&cluster).assert_received("-ERR max number of clients reached");
    clients.pop().unwrap().assert_replies("PING", "+PONG");
    wait_until("a connection is accepted", DEFAULT_TIMEOUT, || {
        let reply = Client::connect_to_first(&cluster).0.try_call(["PING"]);
        reply.is_ok_and(|reply| reply.as_str() == Some("PONG"))
    });
}

/// Restarts the first compute node with TLS, and returns a function that connects to it.
fn enable_tls(
    cluster: &mut Cluster,
) -> impl Fn() -> Option<StreamOwned<ClientConnection, TcpStream>> + use<> {
    let directory = cluster.directory().join("tls");
    tercet_net::create_credentials(&directory).unwrap();
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--tls-certificate", directory.join("node.pem").display());
    cluster.node_mut(index).set_flag("--tls-key", directory.join("node-key.pem").display());
    cluster.restart(index);

    let mut authorities = RootCertStore::empty();
    authorities.add(CertificateDer::from_pem_file(directory.join("ca.pem")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap();
    let config = Arc::new(builder.with_root_certificates(authorities).with_no_client_auth());
    let address = cluster.node(index).address.clone();
    move || {
        let server_name = "node.tercet.internal".try_into().unwrap();
        let session = ClientConnection::new(config.clone(), server_name).unwrap();
        Some(StreamOwned::new(session, TcpStream::connect(&address).ok()?))
    }
}

#[test]
fn ioredis_6_is_not_redirected_to_the_same_node_over_tls() {
    let mut cluster = Cluster::start();
    let connect = enable_tls(&mut cluster);
    let call = |stream: &mut StreamOwned<ClientConnection, TcpStream>, command: &str| {
        stream.write_all(format!("{command}\n").as_bytes()).unwrap();
        let mut reply = String::new();
        stream.read_line(&mut reply).unwrap();
        reply
    };
    let [mut client, mut other_client] = ["ioredis", "go-redis"].map(|library| {
        let mut stream = wait_for_value("the node listens", DEFAULT_TIMEOUT, &connect);
        wait_until("its slots return", DEFAULT_TIMEOUT, || {
            call(&mut stream, "EXISTS b") == ":0\r\n"
        });
        call(&mut stream, &format!("CLIENT SETINFO LIB-NAME {library}"));
        call(&mut stream, "CLIENT SETINFO LIB-VER 6.2.0");
        stream
    });
    cluster.kill(cluster.find_nodes(Role::Compute)[1]);
    wait_until("go-redis is redirected", DEFAULT_TIMEOUT, || {
        call(&mut other_client, "STRLEN b").starts_with("-MOVED")
    });
    assert_eq!(call(&mut client, "EXISTS b"), ":0\r\n");
}

#[test]
fn tls_listener_serves_large_values_and_refuses_plaintext() {
    let mut cluster = start_single_node();
    let connect = enable_tls(&mut cluster);
    let address = &cluster.get_addresses(Role::Compute)[0];
    let expected = format!(":3000001\r\n$3000001\r\n{}x\r\n+OK\r\n", "\0".repeat(3_000_000));
    let replies = wait_for_value("the slot is served over TLS", DEFAULT_TIMEOUT, || {
        let mut stream = connect()?;
        stream.write_all(b"SETRANGE k 3000000 x\nGET k\nQUIT\n").unwrap();
        let mut replies = String::new();
        stream.read_to_string(&mut replies).unwrap();
        Some(replies).filter(|replies| !replies.starts_with("-TRYAGAIN"))
    });
    assert!(replies == expected, "unexpected replies: {replies:.100}");
    assert!(Connection::open(address).unwrap().try_call(["PING"]).is_err());
}

#[test]
fn slow_log_omits_the_passwords_of_refused_commands() {
    let cluster = start_single_node();
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies(
        "CONFIG SET slowlog-log-slower-than 0\nCONFIG SET hz 10 masterauth s3cret\n\
         MIGRATE host 1 key 0 0 AUTH s3cret\nMIGRATE host 1 key 0 0 AUTH2 user s3cret",
        "+OK | -ERR... | -ERR... | -ERR...",
    );
    let log = format!("{:?}", client.call("SLOWLOG GET -1"));
    assert!(log.contains("AUTH2") && !log.contains("s3cret"), "{log}");
}
