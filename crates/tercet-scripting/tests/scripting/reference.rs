//! Compares replies, error messages included, with those of Redis 7.2.

use tercet_resp::Protocol;
use tercet_testkit::ReferenceServer;

use crate::Node;

/// A line is a script, or after `>` a command whose arguments are separated by ` | `, with ` // `
/// for a newline.
const CASES: &str = include_str!("reference_cases.txt");

#[test]
fn matches_redis_replies() {
    let server = ReferenceServer::start("redis-server", &[]);
    let mut differences = Vec::new();
    for (protocol, version) in [(Protocol::Resp2, "2"), (Protocol::Resp3, "3")] {
        let mut node = Node { protocol, ..Node::new() };
        let mut connection = server.connect();
        connection.call(["HELLO", version]);
        for line in CASES.lines().filter(|line| !line.is_empty()) {
            let line = line.replace(" // ", "\n");
            let arguments = match line.strip_prefix("> ") {
                Some(command) => command.split(" | ").map(str::as_bytes).collect(),
                None => vec![b"EVAL", line.as_bytes(), b"0"],
            };
            let (actual, expected) =
                (node.execute(&arguments).unwrap(), connection.call(&arguments));
            if actual != expected {
                differences.push(format!(
                    "{protocol:?} {line}\n  actual   {actual:?}\n  expected {expected:?}"
                ));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}
