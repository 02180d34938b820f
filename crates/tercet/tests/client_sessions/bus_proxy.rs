//! A proxy for the bus port of a node that owns all slots, to which one other node forwards.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{sleep, spawn};
use std::time::Duration;

use tercet_testkit::{Cluster, DEFAULT_TIMEOUT, NodeIndex, Role, wait_until};

type HeldSegment = (Vec<u8>, TcpStream);

pub struct BusProxy {
    pub forwarder: NodeIndex,
    /// A connection's input stops at a segment that contains `abandoned`. This gets the segment, and
    /// the stream to its destination.
    pub held_segments: mpsc::Receiver<HeldSegment>,
    target_address: Arc<Mutex<String>>,
}

impl BusProxy {
    /// `cluster` must have two compute nodes. Each segment for the owner waits for `delay`.
    pub fn start(cluster: &mut Cluster, delay: Duration) -> Self {
        let [owner, forwarder] = cluster.find_nodes(Role::Compute).try_into().ok().unwrap();
        // Peers connect to this port at the node's advertised host, 127.0.0.1.
        let port = cluster.allocate_port();
        let bus_address = format!("127.0.0.2:{port}");
        cluster.node_mut(owner).set_flag("--bus-listen", &bus_address);
        let listener = TcpListener::bind(("127.0.0.1", port)).unwrap();
        let (sender, held_segments) = mpsc::channel();
        let target_address = Arc::new(Mutex::new(bus_address));
        let proxy = Self { forwarder, held_segments, target_address: target_address.clone() };
        spawn(move || {
            for source in listener.incoming().flatten() {
                if let Ok(target) = TcpStream::connect(&*target_address.lock().unwrap()) {
                    copy_streams(source, target, delay, sender.clone());
                }
            }
        });
        cluster.restart(owner);
        wait_until("the restarted node has all slots", DEFAULT_TIMEOUT, || {
            let mut drain = cluster.build_command(&["drain", &cluster.node(forwarder).address]);
            drain.output().unwrap().status.success()
        });
        proxy
    }

    /// Sends new connections to `address`, and returns the previous one.
    pub fn replace_target(&self, address: &str) -> String {
        std::mem::replace(&mut self.target_address.lock().unwrap(), address.to_owned())
    }
}

fn copy_streams(
    mut source: TcpStream,
    mut target: TcpStream,
    delay: Duration,
    sender: mpsc::Sender<HeldSegment>,
) {
    let [mut input, mut output] = [&target, &source].map(|stream| stream.try_clone().unwrap());
    spawn(move || {
        _ = std::io::copy(&mut input, &mut output);
        output.shutdown(Shutdown::Both)
    });
    spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            if String::from_utf8_lossy(&buffer[..length]).contains("abandoned") {
                _ = sender.send((buffer[..length].to_vec(), target));
                return;
            }
            sleep(delay);
            _ = target.write_all(&buffer[..length]);
        }
    });
}
