//! The retry rules of the libraries, as their sources have them. They do not use `ClientProfile`, whose
//! rows they check.

use tercet_pipeline::{ClientIdentity, ClientProfile, Fingerprint};

use crate::client::Entry;
use crate::request::{Command, Reply, Request, find_spec};

const MOVED: &[&str] = &["MOVED"];
const UNAVAILABLE: &[&str] = &["TRYAGAIN", "CLUSTERDOWN"];
const RETRYABLE: &[&str] = &["MOVED", "TRYAGAIN", "CLUSTERDOWN"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryRule {
    /// The application gets every error.
    Nothing,
    /// The same, but it repeats a call with one request after a redirect or a closed connection.
    SingleRequests,
    /// Once it has all replies: the redirected requests, and the reads that were refused.
    RedirectsAndReads,
    /// Each redirected request, as soon as it has that reply.
    EachRedirectAtOnce,
    /// The same, and each request without a reply or with CLUSTERDOWN after 100 ms, on a random node.
    EachOnRandomNode,
    /// Each redirected request at once. If their node has no slots, it first closes that connection and
    /// sends its unanswered requests.
    UnansweredBeforeRedirected,
    /// The redirected requests, and all requests of a node whose first reply says it is unavailable, or
    /// whose connection has closed.
    NodeAfterFirstError,
    /// One request at a time after MOVED, TRYAGAIN or no reply. If the first error is then CLUSTERDOWN, all failed
    /// requests.
    SinglyThenFailed,
    /// The same, but then the whole pipeline.
    SinglyThenWhole,
    /// Also after a closed connection.
    WholeAfterAnyRefusal,
    WholeAfterRedirect,
    /// The same, and also after a closed connection if it has no reply.
    WholeAfterRedirectOrClose,
    /// The whole pipeline, if its errors are equal and retryable, and no write has succeeded.
    WholeIfErrorsAreEqual,
    /// All failed requests of a node whose first error is retryable.
    FailedAfterFirstError,
}

/// The slots that one pipeline may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Span {
    OneSlot,
    OneNode,
    AllNodes,
}

/// The changes of the slot map that the library learns of without a redirect, besides by SMIGRATED.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notification {
    None,
    Takeovers,
    AllMoves,
}

#[derive(Clone, Copy, Debug)]
pub struct Library {
    /// The name and version that it sends, or a description in parentheses.
    pub label: &'static str,
    pub rule: RetryRule,
    pub span: Span,
    /// Whether its callers share their connections.
    pub is_multiplexed: bool,
    pub notification: Notification,
    pub has_transactions: bool,
    /// Whether a transaction follows the slot map instead of its WATCH.
    pub routes_each_command: bool,
    /// Whether it repeats a queued command alone, if MULTI and EXEC are commands of a plain pipeline.
    pub tears_transactions: bool,
    /// Whether it sends a failed node's unanswered requests again when that node returns.
    pub replays_requests: bool,
}

const fn make_library(
    label: &'static str,
    rule: RetryRule,
    span: Span,
    is_multiplexed: bool,
) -> Library {
    Library {
        label,
        rule,
        span,
        is_multiplexed,
        notification: Notification::None,
        has_transactions: true,
        routes_each_command: false,
        tears_transactions: false,
        replays_requests: false,
    }
}

pub const FRED: Library =
    make_library("(fred) 10", RetryRule::UnansweredBeforeRedirected, Span::AllNodes, true);
pub const GO_REDIS: Library = Library {
    tears_transactions: true,
    ..make_library("go-redis 9.24", RetryRule::NodeAfterFirstError, Span::AllNodes, false)
};
pub const IOREDIS: Library = Library {
    notification: Notification::Takeovers,
    routes_each_command: true,
    ..make_library("ioredis 6.2", RetryRule::WholeIfErrorsAreEqual, Span::OneNode, true)
};
pub const IOREDIS_COMMANDS: Library = Library {
    rule: RetryRule::EachOnRandomNode,
    span: Span::AllNodes,
    tears_transactions: true,
    ..IOREDIS
};
pub const IOREDIS_5_COMMANDS: Library = Library {
    label: "ioredis 5.11",
    notification: Notification::None,
    tears_transactions: false,
    ..IOREDIS_COMMANDS
};
pub const UNNAMED_IOREDIS: Library =
    Library { label: "(ioredis) 5.4", tears_transactions: true, ..IOREDIS_5_COMMANDS };
pub const UNNAMED_IOREDIS_6: Library = Library { label: "(ioredis) 6.2", ..UNNAMED_IOREDIS };
pub const UNNAMED_GO_REDIS: Library = Library { label: "(go-redis) 9.0", ..GO_REDIS };
pub const GLIDE: Library =
    Library { label: "GlidePy 2.7", notification: Notification::None, ..IOREDIS_COMMANDS };
pub const JEDIS: Library =
    make_library("jedis 5.2", RetryRule::SingleRequests, Span::AllNodes, false);
pub const LETTUCE_6: Library = Library {
    has_transactions: false,
    replays_requests: true,
    ..make_library("Lettuce 6.3", RetryRule::EachRedirectAtOnce, Span::AllNodes, true)
};
pub const LETTUCE: Library = Library { label: "Lettuce 7.9", ..LETTUCE_6 };
pub const NODE_REDIS_4: Library =
    make_library("node-redis 1.6", RetryRule::WholeAfterRedirect, Span::OneNode, true);
pub const NODE_REDIS: Library = Library {
    notification: Notification::Takeovers,
    ..make_library("node-redis 6.4", RetryRule::Nothing, Span::OneSlot, true)
};
pub const NODE_REDIS_COMMANDS: Library =
    Library { rule: RetryRule::EachRedirectAtOnce, ..NODE_REDIS };
pub const REDIS_PY: Library = Library {
    tears_transactions: true,
    ..make_library("redis-py 8.2", RetryRule::SinglyThenFailed, Span::AllNodes, false)
};
pub const REDIS_RB_4: Library =
    make_library("(redis-rb) 4", RetryRule::WholeAfterRedirectOrClose, Span::OneNode, false);
pub const REDIS_RS: Library =
    Library { label: "redis-rs 1.8", routes_each_command: true, ..UNKNOWN };
pub const REDISSON: Library =
    make_library("(Redisson) 4", RetryRule::FailedAfterFirstError, Span::AllNodes, false);
pub const RUEIDIS: Library =
    make_library("rueidis 1.0", RetryRule::RedirectsAndReads, Span::AllNodes, true);
pub const STACK_EXCHANGE: Library = Library {
    notification: Notification::AllMoves,
    ..make_library("SE.Redis 2.8", RetryRule::EachRedirectAtOnce, Span::AllNodes, true)
};
pub const UNKNOWN: Library =
    make_library("unknown 1", RetryRule::WholeAfterAnyRefusal, Span::OneSlot, true);
pub const VALKEY_PY: Library =
    Library { label: "valkey-py 6.2", rule: RetryRule::SinglyThenWhole, ..REDIS_PY };

impl Library {
    /// Whether an application that follows the documentation of each release handles `error`.
    pub fn is_documented(&self, error: &str) -> bool {
        let knows_partial_pipelines = [REDIS_RS.label, NODE_REDIS_4.label].contains(&self.label);
        ["MOVED", "ASK", "BUSY", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWNOUTCOME"]
            .iter()
            .any(|code| error.contains(code))
            || (knows_partial_pipelines && error.ends_with("of its pipeline were executed"))
            || (self.routes_each_command
                && self.label != REDIS_RS.label
                && error.starts_with("EXECABORT"))
    }

    /// The index of the connections that `caller` uses.
    pub fn find_pool(&self, caller: usize) -> usize {
        if self.is_multiplexed { 0 } else { caller }
    }

    /// Whether it repeats a redirected request before the other replies of its pipeline.
    pub fn follows_redirect_at_once(&self, send_count: usize) -> bool {
        let max_send_count = if self.label == STACK_EXCHANGE.label { 2 } else { 3 };
        matches!(self.rule, RetryRule::EachRedirectAtOnce | RetryRule::UnansweredBeforeRedirected)
            && send_count < max_send_count
    }

    /// What it sends when it repeats `request` after `reply`.
    pub fn make_retry(&self, request: Request, reply: Option<&Reply>) -> Request {
        match reply {
            Some(Reply::Aborted(_)) if self.tears_transactions => {
                Request { command: Command::TornWrite, ..request }
            }
            _ => request,
        }
    }

    pub fn find_profile(&self) -> &'static ClientProfile {
        let (name, version) = self.label.split_once(' ').unwrap();
        let hello = Fingerprint::Unknown.add_command(None, find_spec("hello"), &[b"hello", b"3"]);
        let identity = ClientIdentity {
            library_name: name.into(),
            library_version: version.into(),
            accepts_maintenance_pushes: self.label == NODE_REDIS.label,
            fingerprint: match name {
                "(redis-rb)" => Fingerprint::LowerCaseCommands,
                "(go-redis)" => hello,
                "(ioredis)" if version.starts_with('6') => {
                    hello.add_command(Some(find_spec("hello")), find_spec("info"), &[b"info"])
                }
                "(ioredis)" => {
                    Fingerprint::Unknown.add_command(None, find_spec("info"), &[b"info"])
                }
                "(Redisson)" => {
                    Fingerprint::Unknown.add_command(None, find_spec("ping"), &[b"PING"])
                }
                "(fred)" => Fingerprint::ClientIdThenServerInfo,
                _ => Fingerprint::Unknown,
            },
        };
        identity.find_profile()
    }
}

fn has_code(entry: &Entry, codes: &[&str]) -> bool {
    entry.reply.as_ref().is_some_and(|reply| reply.has_code(codes))
}

fn is_unanswered(entry: &Entry) -> bool {
    entry.reply == Some(Reply::Closed)
}

fn has_failed(entry: &Entry) -> bool {
    !entry.reply.as_ref().is_some_and(Reply::is_success)
}

impl RetryRule {
    /// The indexes of the requests that the library sends next, once all of `entries` have a reply.
    pub fn select_retries(self, entries: &[Entry]) -> Vec<usize> {
        let select = |is_selected: &dyn Fn(&Entry) -> bool| {
            Vec::from_iter((0..entries.len()).filter(|&index| is_selected(&entries[index])))
        };
        let first_error = entries.iter().find(|entry| has_failed(entry));
        let starts_with = |codes| first_error.is_some_and(|entry| has_code(entry, codes));
        let last_attempt = entries.iter().map(|entry| entry.attempt_number).max();
        let list_node_entries = |node| {
            let entries = entries.iter().filter(move |entry| entry.node == node);
            entries.filter(move |entry| Some(entry.attempt_number) == last_attempt)
        };
        match self {
            Self::Nothing
            | Self::EachRedirectAtOnce
            | Self::EachOnRandomNode
            | Self::UnansweredBeforeRedirected => Vec::new(),
            Self::SingleRequests => select(&|entry| {
                entries.len() == 1
                    && !entry.request.is_transaction()
                    && (has_code(entry, MOVED) || is_unanswered(entry))
            }),
            Self::RedirectsAndReads => select(&|entry| {
                has_code(entry, MOVED)
                    || (!entry.request.is_write() && has_code(entry, UNAVAILABLE))
            }),
            Self::NodeAfterFirstError => select(&|entry| {
                let first_entry = list_node_entries(entry.node).next();
                Some(entry.attempt_number) == last_attempt
                    && (has_code(entry, MOVED)
                        || list_node_entries(entry.node).any(is_unanswered)
                        || first_entry.is_some_and(|first| has_code(first, UNAVAILABLE)))
            }),
            Self::SinglyThenFailed | Self::SinglyThenWhole => {
                let is_retried = |entry: &Entry| {
                    (has_code(entry, &["MOVED", "TRYAGAIN"]) || is_unanswered(entry))
                        && entry.send_count < 4
                };
                match entries.iter().position(is_retried) {
                    Some(index) => vec![index],
                    None if !starts_with(&["CLUSTERDOWN"]) => Vec::new(),
                    None => select(&|entry| self == Self::SinglyThenWhole || has_failed(entry)),
                }
            }
            Self::WholeAfterAnyRefusal => {
                select(&|_| starts_with(RETRYABLE) || entries.iter().any(is_unanswered))
            }
            Self::WholeAfterRedirect => select(&|_| starts_with(MOVED)),
            Self::WholeAfterRedirectOrClose => {
                select(&|_| starts_with(MOVED) || is_unanswered(&entries[0]))
            }
            Self::WholeIfErrorsAreEqual => {
                let is_repeatable = |entry: &Entry| match has_failed(entry) {
                    true => first_error.is_some_and(|first| first.reply == entry.reply),
                    false => !entry.request.is_write(),
                };
                select(&|_| starts_with(RETRYABLE) && entries.iter().all(is_repeatable))
            }
            Self::FailedAfterFirstError => select(&|entry| {
                let first_error = list_node_entries(entry.node).find(|entry| has_failed(entry));
                Some(entry.attempt_number) == last_attempt
                    && has_failed(entry)
                    && first_error.is_some_and(|first| has_code(first, RETRYABLE))
            }),
        }
    }
}
