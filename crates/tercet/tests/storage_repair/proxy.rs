//! A TCP proxy in front of a storage node.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::{sleep, spawn};
use std::time::Duration;

/// Where new connections go, and those that have gone there.
#[derive(Default)]
struct Route {
    address: String,
    streams: Vec<TcpStream>,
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
                let mut route = route.lock().unwrap();
                let Ok(server) = TcpStream::connect(&route.address) else { continue };
                for (pair, rate) in
                    [([&client, &server], f64::INFINITY), ([&server, &client], bytes_per_second)]
                {
                    let [mut source, mut target] = pair.map(|stream| stream.try_clone().unwrap());
                    _ = target.set_nodelay(true);
                    spawn(move || {
                        let mut buffer = vec![0; 64 << 10];
                        while let Ok(length @ 1..) = source.read(&mut buffer)
                            && target.write_all(&buffer[..length]).is_ok()
                        {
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

    pub fn count_connections(&self) -> usize {
        self.0.lock().unwrap().streams.len()
    }

    /// Returns the connections to the previous address, which stay open.
    pub fn set_target(&self, address: &str) -> Vec<TcpStream> {
        let route = Route { address: address.to_owned(), streams: Vec::new() };
        std::mem::replace(&mut *self.0.lock().unwrap(), route).streams
    }
}
