//! The connections that receive a family's Pub/Sub and invalidation messages.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::thread::JoinHandle;

use tercet_testkit::DEFAULT_TIMEOUT;

/// Discards its input until it is dropped.
pub(super) struct Listener {
    stream: TcpStream,
    reader: JoinHandle<io::Result<u64>>,
}

impl Listener {
    /// Returns once the server has executed `requests`, which are inline commands.
    fn start(address: &str, requests: &str) -> anyhow::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.write_all(format!("{requests}\nPING ready\n").as_bytes())?;
        stream.set_read_timeout(Some(DEFAULT_TIMEOUT))?;
        let mut input = BufReader::with_capacity(1 << 20, stream.try_clone()?);
        for line in (&mut input).lines() {
            match &*line? {
                "ready" => break,
                line => anyhow::ensure!(!line.starts_with('-'), "{address} replied {line}"),
            }
        }
        stream.set_read_timeout(None)?;
        let reader = std::thread::spawn(move || io::copy(&mut input, &mut io::sink()));
        Ok(Self { stream, reader })
    }

    /// A server that has closed a listener has less work, which makes its measurement invalid.
    pub fn is_connected(&self) -> bool {
        !self.reader.is_finished()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        _ = self.stream.shutdown(Shutdown::Both);
    }
}

pub(super) fn start_listeners(
    address: &str,
    family_name: &str,
    key_count: u32,
) -> anyhow::Result<Vec<Listener>> {
    let repeat_for_keys = |template: &str| {
        String::from_iter(
            (0..key_count).map(|key| template.replace("KEY", &format!("{{{key:012}}}"))),
        )
    };
    let (listener_count, requests) = match family_name {
        "pubsub" => (1, repeat_for_keys("SUBSCRIBE KEY\nSSUBSCRIBE KEY\n")),
        "pattern" => (1, repeat_for_keys("PSUBSCRIBE KEY:*\n")),
        "fan-out" => (100, "SUBSCRIBE {shared}".to_owned()),
        "notification" => {
            (1, "CONFIG SET notify-keyspace-events KEA\nPSUBSCRIBE __key*".to_owned())
        }
        "tracking" => (10, "HELLO 3\nCLIENT TRACKING ON BCAST".to_owned()),
        _ => return Ok(Vec::new()),
    };
    (0..listener_count).map(|_| Listener::start(address, &requests)).collect()
}
