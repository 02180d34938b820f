//! A TCP proxy that limits the rate of each connection to a storage node.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, Role, wait_until};

pub const BYTES_PER_SECOND: usize = 4 << 20;

/// Restarts each storage node behind a proxy, in order.
pub fn slow_down_links(cluster: &mut Cluster) {
    for index in cluster.find_nodes(Role::Storage) {
        let proxy_address = spawn_proxy(cluster.node(index).address.clone());
        cluster.node_mut(index).set_flag("--advertise", &proxy_address);
        cluster.restart(index);
        wait_until("the new address", DEFAULT_TIMEOUT, || {
            cluster.run_command(&["status", "--json"]).contains(&proxy_address)
        });
    }
    cluster.connect().call_until_success(["SET", "key", "value"]);
}

pub fn start_slow_cluster() -> Cluster {
    let mut cluster = Cluster::builder().compute_nodes(1).start();
    slow_down_links(&mut cluster);
    wait_until("a healthy cluster", DEFAULT_TIMEOUT, || {
        cluster.run_command(&["status", "--json"]).contains("\"healthy\"")
    });
    cluster
}

fn spawn_proxy(target_address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&target_address) else { continue };
            for (source, destination) in [(&client, &server), (&server, &client)] {
                let [source, destination] =
                    [source, destination].map(|stream| stream.try_clone().unwrap());
                thread::spawn(move || {
                    _ = forward_bytes(&source, &destination);
                    _ = destination.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

fn forward_bytes(mut source: &TcpStream, mut destination: &TcpStream) -> io::Result<()> {
    destination.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    while let length @ 1.. = source.read(&mut buffer)? {
        destination.write_all(&buffer[..length])?;
        thread::sleep(Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND as f64));
    }
    Ok(())
}
