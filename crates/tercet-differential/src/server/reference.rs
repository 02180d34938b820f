//! The real server whose replies are expected.

use tercet_testkit::{Connection, ReferenceServer};

use super::{Batch, Event, execute_on_connection};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ReferenceProgram {
    /// `redis-server` 7.2, for all of its data commands.
    Redis,
    /// `valkey-server` 9, for the commands that Redis 7.2 lacks.
    Valkey,
}

/// A one-node cluster, started from `PATH`.
pub struct Reference {
    pub connection: Connection,
    subscriber: Connection,
    pub server: ReferenceServer,
}

impl Reference {
    pub fn start(program: ReferenceProgram) -> Self {
        let (name, version) = match program {
            ReferenceProgram::Redis => ("redis-server", "redis_version:7.2."),
            ReferenceProgram::Valkey => ("valkey-server", "valkey_version:9."),
        };
        let settings = ["--notify-keyspace-events", "KAn", "--hz", "500", "--locale-collate", "C"];
        let server = ReferenceServer::start_in_cluster_mode(name, &settings);
        let (mut connection, mut subscriber) = (server.connect(), server.connect());
        let info = connection.call(["INFO", "server"]);
        assert!(
            info.as_str().is_some_and(|text| text.contains(version)),
            "{name} on PATH does not report {version}"
        );
        subscriber.call(["PSUBSCRIBE", "__keyspace@0__:*"]);
        Self { connection, subscriber, server }
    }

    pub fn execute_batch(&mut self, batch: Batch) -> (Vec<Vec<u8>>, Vec<Event>) {
        let replies = execute_on_connection(&mut self.connection, batch);
        // The reply to PING follows all events of the batch.
        self.subscriber.send(["PING"]).expect("cannot send PING");
        let events = std::iter::from_fn(|| {
            let message = self.subscriber.receive().expect("cannot receive an event");
            let [_, _, channel, name] = message.as_array()? else { return None };
            Some((channel.as_str()?.split_once(':')?.1.to_owned(), name.as_str()?.to_owned()))
        });
        (replies, events.collect())
    }
}
