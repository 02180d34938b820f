//! The retry rules of the libraries, as their sources have them. They do not use `ClientProfile`, whose
//! rows they check.

use tercet_pipeline::{ClientIdentity, ClientProfile, Fingerprint};

use crate::client::Entry;
use crate::request::Reply;

const MOVED: &[&str] = &["MOVED"];
const UNAVAILABLE: &[&str] = &["TRYAGAIN", "CLUSTERDOWN"];
const RETRYABLE: &[&str] = &["MOVED", "TRYAGAIN", "CLUSTERDOWN"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryRule {
    /// The application gets every error.
    Nothing,
    /// Once it has all replies: the redirected requests, and the reads that were refused.
    RedirectsAndReads,
    /// Each redirected request, as soon as it has that reply.
    EachRedirectAtOnce,
    /// The same, and each request without a reply or with CLUSTERDOWN after 100 ms, on a random node.
    EachOnRandomNode,
    /// The redirected requests, and all requests of a node whose first reply says it is unavailable.
    NodeAfterFirstError,
    /// One request at a time after MOVED, TRYAGAIN or no reply. If the first error is then CLUSTERDOWN, all failed
    /// requests.
    SinglyThenFailed,
    /// The same, but then the whole pipeline.
    SinglyThenWhole,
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

#[derive(Clone, Copy, Debug)]
pub struct Library {
    /// The name and version that it sends, or a description in parentheses.
    pub label: &'static str,
    pub rule: RetryRule,
    pub span: Span,
    /// Whether its callers share their connections.
    pub is_multiplexed: bool,
}

const fn make_library(
    label: &'static str,
    rule: RetryRule,
    span: Span,
    is_multiplexed: bool,
) -> Library {
    Library { label, rule, span, is_multiplexed }
}

pub const GO_REDIS: Library =
    make_library("go-redis 9.24", RetryRule::NodeAfterFirstError, Span::AllNodes, false);
pub const IOREDIS: Library =
    make_library("ioredis 6.2", RetryRule::WholeIfErrorsAreEqual, Span::OneNode, true);
pub const IOREDIS_COMMANDS: Library =
    Library { rule: RetryRule::EachOnRandomNode, span: Span::AllNodes, ..IOREDIS };
pub const GLIDE: Library = Library { label: "GlidePy 2.7", ..IOREDIS_COMMANDS };
pub const JEDIS: Library = make_library("jedis 5.2", RetryRule::Nothing, Span::AllNodes, false);
pub const LETTUCE_6: Library =
    make_library("Lettuce 6.3", RetryRule::EachRedirectAtOnce, Span::AllNodes, true);
pub const LETTUCE: Library = Library { label: "Lettuce 7.9", ..LETTUCE_6 };
pub const NODE_REDIS_4: Library =
    make_library("node-redis 1.6", RetryRule::WholeAfterRedirect, Span::OneSlot, true);
pub const NODE_REDIS: Library =
    make_library("node-redis 6.4", RetryRule::Nothing, Span::OneSlot, true);
pub const REDIS_PY: Library =
    make_library("redis-py 8.2", RetryRule::SinglyThenFailed, Span::AllNodes, false);
pub const REDIS_RB_4: Library =
    make_library("(redis-rb) 4", RetryRule::WholeAfterRedirectOrClose, Span::OneSlot, false);
pub const REDIS_RS: Library =
    make_library("redis-rs 1.8", RetryRule::WholeAfterAnyRefusal, Span::OneSlot, true);
pub const REDISSON: Library =
    make_library("(Redisson) 4", RetryRule::FailedAfterFirstError, Span::AllNodes, false);
pub const RUEIDIS: Library =
    make_library("rueidis 1.0", RetryRule::RedirectsAndReads, Span::AllNodes, true);
pub const STACK_EXCHANGE: Library = Library { label: "SE.Redis 2.8", ..LETTUCE_6 };
pub const UNKNOWN: Library = Library { label: "unknown 1", ..REDIS_RS };
pub const VALKEY_PY: Library =
    make_library("valkey-py 6.2", RetryRule::SinglyThenWhole, Span::AllNodes, false);

impl Library {
    /// Whether an application that follows the documentation of each release handles `error`.
    pub fn is_documented(&self, error: &str) -> bool {
        let knows_partial_pipelines = [REDIS_RS.label, NODE_REDIS_4.label].contains(&self.label);
        ["MOVED", "ASK", "BUSY", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWNOUTCOME"]
            .iter()
            .any(|code| error.contains(code))
            || (knows_partial_pipelines && error.ends_with("of its pipeline were executed"))
    }

    pub fn find_profile(&self) -> &'static ClientProfile {
        let (name, version) = self.label.split_once(' ').unwrap();
        let is_lower_case = self.label == REDIS_RB_4.label;
        let identity = ClientIdentity {
            library_name: name.into(),
            library_version: version.into(),
            accepts_maintenance_pushes: self.label == NODE_REDIS.label,
            fingerprint: if is_lower_case {
                Fingerprint::LowerCaseCommands
            } else {
                Fingerprint::Unknown
            },
        };
        identity.find_profile()
    }
}

fn has_code(entry: &Entry, codes: &[&str]) -> bool {
    entry.reply.as_ref().is_some_and(|reply| reply.has_code(codes))
}

fn has_failed(entry: &Entry) -> bool {
    !matches!(entry.reply, Some(Reply::Success(_)))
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
            Self::Nothing | Self::EachRedirectAtOnce | Self::EachOnRandomNode => Vec::new(),
            Self::RedirectsAndReads => select(&|entry| {
                has_code(entry, MOVED)
                    || (!entry.request.is_write() && has_code(entry, UNAVAILABLE))
            }),
            Self::NodeAfterFirstError => select(&|entry| {
                let first_entry = list_node_entries(entry.node).next();
                Some(entry.attempt_number) == last_attempt
                    && (has_code(entry, MOVED)
                        || first_entry.is_some_and(|first| has_code(first, UNAVAILABLE)))
            }),
            Self::SinglyThenFailed | Self::SinglyThenWhole => {
                let is_retried = |entry: &Entry| {
                    (has_code(entry, &["MOVED", "TRYAGAIN"]) || entry.reply == Some(Reply::Closed))
                        && entry.send_count < 4
                };
                match entries.iter().position(is_retried) {
                    Some(index) => vec![index],
                    None if !starts_with(&["CLUSTERDOWN"]) => Vec::new(),
                    None => select(&|entry| self == Self::SinglyThenWhole || has_failed(entry)),
                }
            }
            Self::WholeAfterAnyRefusal => select(&|_| starts_with(RETRYABLE)),
            Self::WholeAfterRedirect => select(&|_| starts_with(MOVED)),
            Self::WholeAfterRedirectOrClose => {
                select(&|_| starts_with(MOVED) || entries[0].reply == Some(Reply::Closed))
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
