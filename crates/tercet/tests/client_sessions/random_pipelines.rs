//! Each request of a random pipeline gets its own reply, in order, whatever path it takes.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{Cluster, Value};

use crate::forwarding::connect_as;
use crate::support::Client;

/// Around the lengths at which a reply ends a batch, is deferred, and fills the reply buffer.
const VALUE_LENGTHS: [usize; 5] = [1, 130 << 10, (2 << 20) - 20, (2 << 20) + 1, (16 << 20) + 1];
/// A request with this many arguments is delegated to the bulk loop.
const DELEGATED_FIELD_COUNT: usize = 17_000;
/// The first is local, and the others are forwarded.
const TAGS: [&str; 3] = ["a", "b", "c"];

/// A reply without its large contents.
fn summarize_reply(reply: &Value) -> String {
    match (reply.as_array(), reply.as_integer(), reply.as_bytes()) {
        _ if reply.as_error().is_some() => format!("{reply:?}"),
        (Some(elements), ..) => format!("{} of {}", elements.len(), summarize_reply(&elements[0])),
        (_, Some(number), _) => number.to_string(),
        (.., Some(bytes)) => format!("{} bytes", bytes.len()),
        _ => format!("{reply:?}"),
    }
}

/// Returns the requests and the summaries of their replies.
fn generate_pipeline(rng: &mut ChaCha8Rng, counters: &mut [usize; 3]) -> (String, Vec<String>) {
    let (mut requests, mut expected) = (Vec::new(), Vec::new());
    for _ in 0..rng.random_range(1..12) {
        let index = rng.random_range(0..TAGS.len());
        let (tag, length) = (TAGS[index], VALUE_LENGTHS.choose(rng).unwrap());
        let (request, reply) = match rng.random_range(0..6) {
            0 | 1 => {
                counters[index] += 1;
                (format!("INCR {{{tag}}}count"), counters[index].to_string())
            }
            2 => (format!("STRLEN {{{tag}}}{length}"), length.to_string()),
            3 => (format!("GET {{{tag}}}{length}"), format!("{length} bytes")),
            4 => {
                let others = format!("$4\r\n{{{tag}}}x\r\n").repeat(DELEGATED_FIELD_COUNT - 1);
                let (count, key) = (DELEGATED_FIELD_COUNT + 1, format!("{{{tag}}}{length}"));
                let header = format!("*{count}\r\n$4\r\nMGET\r\n${}\r\n{key}\r\n", key.len());
                (header + &others, format!("{DELEGATED_FIELD_COUNT} of {length} bytes"))
            }
            _ => ("PUBLISH news x".into(), "1".into()),
        };
        requests.push(request);
        expected.push(reply);
    }
    (requests.join("\n"), expected)
}

#[test]
fn replies_match_their_requests_beside_pushes_and_large_values() {
    let cluster = Cluster::start();
    for tag in TAGS {
        let mut owner = Client::connect_to_owner(&cluster, tag);
        for length in VALUE_LENGTHS {
            let command = format!("SETRANGE {{{tag}}}{length} {} x", length - 1);
            owner.assert_replies(&command, &length.to_string());
        }
    }
    // Jedis gets MOVED only for a command that arrives alone.
    let mut client = connect_as(&cluster, "jedis", "5.2.0");
    client.call("HELLO 3");
    client.call("SUBSCRIBE news");
    let (mut rng, mut counters) = (ChaCha8Rng::seed_from_u64(1), [0; 3]);
    for round in 0..40 {
        let (requests, expected) = generate_pipeline(&mut rng, &mut counters);
        client.send(&format!("PING\n{requests}\nPING"));
        std::thread::sleep(std::time::Duration::from_millis(rng.random_range(0..20)));
        let replies = std::iter::repeat_with(|| client.receive());
        let replies = replies.filter(|reply| !matches!(reply, Value::Push(_))).skip(1);
        let actual =
            Vec::from_iter(replies.take(expected.len() + 1).map(|reply| summarize_reply(&reply)));
        assert_eq!(actual[..expected.len()], expected, "round {round}");
    }
}
