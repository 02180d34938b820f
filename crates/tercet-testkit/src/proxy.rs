//! A TCP proxy in front of a storage node.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::Duration;

use crate::{Cluster, NodeIndex};

/// Where new connections go, and those that have gone there.
#[derive(Default)]
struct Route {
    address: String,
    streams: Vec<TcpStream>,
    held_text: Option<&'static str>,
}

impl Route {
    fn is_held(&self, bytes: &[u8]) -> bool {
        self.held_text
            .is_some_and(|text| bytes.windows(text.len()).any(|part| part == text.as_bytes()))
    }
}

pub struct Proxy(Arc<Mutex<Route>>);

impl Proxy {
    /// `bytes_per_second` limits what the node sends on each connection.
    pub fn start(address: &str, bytes_per_second: f64) -> Self {
        let (listener, route) =
            (TcpListener::bind(address).unwrap(), Arc::<Mutex<Route>>::default());
        let proxy = Self(route.clone());
        spawn(move || {
            for client in listener.incoming().flatten() {
                let (shared_route, mut route) = (route.clone(), route.lock().unwrap());
                let Ok(server) = TcpStream::connect(&route.address) else { continue };
                for (pair, rate) in
                    [([&client, &server], f64::INFINITY), ([&server, &client], bytes_per_second)]
                {
                    let [mut source, mut target] = pair.map(|stream| stream.try_clone().unwrap());
                    _ = target.set_nodelay(true);
                    let route = shared_route.clone();
                    spawn(move || {
                        let mut buffer = vec![0; 64 << 10];
                        while let Ok(length @ 1..) = source.read(&mut buffer) {
                            while route.lock().unwrap().is_held(&buffer[..length]) {
                                sleep(Duration::from_millis(1));
                            }
                            if target.write_all(&buffer[..length]).is_err() {
                                break;
                            }
                            sleep(Duration::from_secs_f64(length as f64 / rate));
                        }
                        _ = target.shutdown(Shutdown::Both);
                    });
                }
                route.streams.push(client);
            }
        });
        proxy
    }

    /// Restarts `node` with the address of a new proxy as its own.
    pub fn insert_before_node(
        cluster: &mut Cluster,
        node: NodeIndex,
        bytes_per_second: f64,
    ) -> Self {
        let address = format!("127.0.0.1:{}", cluster.allocate_port());
        let proxy = Self::start(&address, bytes_per_second);
        proxy.set_target(&cluster.node(node).address);
        cluster.node_mut(node).set_flag("--advertise", &address);
        cluster.restart(node);
        proxy
    }

    /// Stalls each connection that carries `text`, until the next call.
    pub fn set_held_text(&self, text: Option<&'static str>) {
        self.0.lock().unwrap().held_text = text;
    }

    pub fn count_connections(&self) -> usize {
        self.0.lock().unwrap().streams.len()
    }

    /// Returns the connections to the previous address, which stay open.
    pub fn set_target(&self, address: &str) -> Vec<TcpStream> {
        let route = Route { address: address.to_owned(), ..Route::default() };
        std::mem::replace(&mut *self.0.lock().unwrap(), route).streams
    }
}
