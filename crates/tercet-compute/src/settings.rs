//! The parameters of CONFIG GET and CONFIG SET.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use tercet_commands::{Dialect, EventClasses};
use tercet_resp::{Limits, parse_integer};

use self::ParameterKind::{Choice, Constant, Events, Flag, Integer, Percentiles, Size, Text};
use crate::config::{ComputeConfig, KEEPALIVE_TIME, split_address};

pub(crate) enum ParameterKind {
    /// The minimum.
    Integer(i64),
    /// A number of bytes, with an optional unit.
    Size,
    Choice(&'static [&'static str]),
    Events,
    Percentiles,
    Text,
    /// Cannot be changed, for the given reason.
    Constant(&'static str),
    /// Reports the value of a command-line flag.
    Flag(&'static str, fn(&ComputeConfig) -> String),
}

pub(crate) struct Parameter {
    /// The name, followed by its aliases.
    pub names: &'static [&'static str],
    default_value: &'static str,
    kind: ParameterKind,
}

const fn define(
    names: &'static [&'static str],
    default_value: &'static str,
    kind: ParameterKind,
) -> Parameter {
    Parameter { names, default_value, kind }
}

const BOOLEAN: ParameterKind = Choice(&["yes", "no"]);

#[rustfmt::skip]
pub(crate) const PARAMETERS: &[Parameter] = &[
    define(&["notify-keyspace-events"], "", Events),
    define(&["slowlog-log-slower-than", "commandlog-execution-slower-than"], "10000", Integer(-1)),
    define(&["slowlog-max-len", "commandlog-slow-execution-max-len"], "128", Integer(0)),
    define(&["commandlog-request-larger-than"], "1048576", Integer(-1)),
    define(&["commandlog-large-request-max-len"], "128", Integer(0)),
    define(&["commandlog-reply-larger-than"], "1048576", Integer(-1)),
    define(&["commandlog-large-reply-max-len"], "128", Integer(0)),
    define(&["latency-monitor-threshold"], "0", Integer(0)),
    define(&["latency-tracking"], "yes", BOOLEAN),
    define(&["latency-tracking-info-percentiles"], "50 99 99.9", Percentiles),
    define(&["busy-reply-threshold", "lua-time-limit"], "5000", Integer(0)),
    define(&["busy-reply-scope"], "slot", Choice(&["slot", "node"])),
    define(&["script-time-limit"], "60000", Integer(0)),
    define(&["tracking-table-max-keys"], "1000000", Integer(0)),
    define(&["timeout"], "0", Integer(0)),
    define(&["import-clock-ms"], "0", Integer(0)),
    define(&["dump-format"], "redis", Choice(&["redis", "valkey"])),
    define(&["acllog-max-len"], "128", Integer(0)),
    define(&["maxmemory"], "0", Size),

    define(&["maxclients"], "", Flag("--max-clients", |config| config.max_clients.to_string())),
    define(&["client-query-buffer-limit"], "", Flag("--max-request-buffer", |config| config.max_request_buffer.as_u64().to_string())),
    define(&["io-threads"], "", Flag("--threads", |config| config.thread_count().to_string())),
    define(&["bind"], "", Flag("--listen", |config| split_address(&config.node.listen).0.to_owned())),
    define(&["port"], "", Flag("--listen", |config| split_address(&config.node.listen).1.to_string())),
    define(&["availability-zone"], "", Flag("--zone", |config| config.node.zone.clone())),
    define(&["maxmemory-policy"], "noeviction", Constant("keys are never lost to eviction: set a TTL")),
    define(&["maxmemory-clients"], "0", Constant("use --max-client-memory")),
    define(&["replicaof", "slaveof"], "", Constant("storage nodes replicate every write")),
    define(&["daemonize"], "no", Constant("use a service manager")),
    define(&["cluster-enabled"], "yes", Constant("a node is always part of a cluster")),
    define(&["cluster-require-full-coverage"], "no", Constant("each slot is served independently")),
    define(&["databases"], "1", Constant("a cluster has only database 0")),
    define(&["tcp-keepalive"], "300", Constant("the value is fixed")),
    define(&["proto-max-bulk-len"], "536870912", Constant("use --max-request-buffer")),
    define(&["acl-pubsub-default"], "resetchannels", Constant("give the user the rule allchannels")),
    define(&["requirepass"], "", Constant("set it without other parameters")),

    // Accepted without effect, because tools and test harnesses set them.
    define(&["save"], "", Text),
    define(&["appendonly"], "no", BOOLEAN),
    define(&["appendfsync"], "always", Choice(&["everysec", "always", "no"])),
    define(&["hash-max-listpack-entries", "hash-max-ziplist-entries"], "128", Integer(0)),
    define(&["hash-max-listpack-value", "hash-max-ziplist-value"], "64", Size),
    define(&["list-max-listpack-size", "list-max-ziplist-size"], "-2", Integer(i32::MIN as i64)),
    define(&["list-compress-depth"], "0", Integer(0)),
    define(&["set-max-intset-entries"], "512", Integer(0)),
    define(&["set-max-listpack-entries"], "128", Integer(0)),
    define(&["set-max-listpack-value"], "64", Size),
    define(&["zset-max-listpack-entries", "zset-max-ziplist-entries"], "128", Integer(0)),
    define(&["zset-max-listpack-value", "zset-max-ziplist-value"], "64", Size),
    define(&["stream-node-max-entries"], "100", Integer(0)),
    define(&["stream-node-max-bytes"], "4096", Size),
    define(&["hll-sparse-max-bytes"], "3000", Size),
    define(&["repl-backlog-size"], "1048576", Size),
    define(&["hz"], "10", Integer(0)),
    define(&["activerehashing"], "yes", BOOLEAN),
    define(&["maxmemory-samples"], "5", Integer(1)),
    define(&["lazyfree-lazy-eviction"], "yes", BOOLEAN),
    define(&["lazyfree-lazy-expire"], "yes", BOOLEAN),
    define(&["lazyfree-lazy-server-del"], "yes", BOOLEAN),
    define(&["lazyfree-lazy-user-del"], "yes", BOOLEAN),
    define(&["lazyfree-lazy-user-flush"], "yes", BOOLEAN),
    define(&["replica-read-only", "slave-read-only"], "yes", BOOLEAN),
    define(&["cluster-slot-stats-enabled"], "yes", BOOLEAN),
    define(&["sanitize-dump-payload"], "yes", Choice(&["no", "yes", "clients"])),
];

const _: () = assert!(KEEPALIVE_TIME.as_secs() == 300);
const _: () = assert!(Limits::DEFAULT.max_argument_bytes == 536_870_912);

impl Parameter {
    pub fn find(lowercase_name: &str) -> Option<&'static Self> {
        PARAMETERS.iter().find(|parameter| parameter.names.contains(&lowercase_name))
    }

    pub fn is_mutable(&self) -> bool {
        !matches!(self.kind, Constant(_) | Flag(..))
    }

    pub fn get_value(
        &self,
        config: &ComputeConfig,
        max_memory_bytes: u64,
        settings: &Settings,
    ) -> String {
        match self.kind {
            Flag(_, get_value) => get_value(config),
            _ if self.names == ["maxmemory"] && !settings.overrides.contains_key("maxmemory") => {
                max_memory_bytes.to_string()
            }
            _ => self.get_stored_value(&settings.overrides).to_owned(),
        }
    }

    fn get_stored_value<'a>(&self, overrides: &'a BTreeMap<String, String>) -> &'a str {
        overrides.get(self.names[0]).map_or(self.default_value, String::as_str)
    }

    /// Returns the canonical form of `text`, or why it is invalid.
    pub fn parse_value(&self, text: &str) -> Result<String, String> {
        match self.kind {
            Integer(minimum) => match parse_integer(text.as_bytes()) {
                None => Err("argument couldn't be parsed into an integer".to_owned()),
                Some(value) if value >= minimum => Ok(value.to_string()),
                _ => Err(format!("argument must be between {minimum} and {} inclusive", i64::MAX)),
            },
            Size => Ok(parse_size(text).ok_or("argument must be a memory value")?.to_string()),
            Choice(choices) => (choices.iter().find(|choice| choice.eq_ignore_ascii_case(text)))
                .map(|choice| choice.to_string())
                .ok_or(format!("argument(s) must be one of the following: {}", choices.join(", "))),
            Events => Ok(EventClasses::parse_setting(text.as_bytes())
                .ok_or("Invalid event class character. Use 'Ag$lshzxeKEtmdn'.")?
                .to_string()),
            Percentiles => parse_percentiles(text)
                .map(|values| Vec::from_iter(values.iter().map(f64::to_string)).join(" "))
                .ok_or("each percentile must be a number from 0 to 100".to_owned()),
            Text => Ok(text.to_owned()),
            Constant(reason) => Err(format!("can't set immutable config; {reason}")),
            Flag(name, _) => Err(format!("can't set immutable config; restart with {name}")),
        }
    }
}

fn parse_percentiles(text: &str) -> Option<Vec<f64>> {
    let parse = |word: &str| word.parse().ok().filter(|value| (0.0..=100.0).contains(value));
    text.split_whitespace().map(parse).collect()
}

fn parse_size(text: &str) -> Option<u64> {
    let digits = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let unit: u64 = match &*text[digits.len()..].to_ascii_lowercase() {
        "" | "b" => 1,
        "k" => 1000,
        "kb" => 1 << 10,
        "m" => 1_000_000,
        "mb" => 1 << 20,
        "g" => 1_000_000_000,
        "gb" => 1 << 30,
        _ => return None,
    };
    unit.checked_mul(digits.parse().ok()?)
}

/// The parameters that have an effect. A threshold or limit that is off is `Duration::MAX`.
#[derive(Clone)]
pub(crate) struct Settings {
    /// The values that differ from the defaults, by name.
    pub overrides: BTreeMap<String, String>,
    pub event_classes: EventClasses,
    /// For each command log, the least value that it records, and its length.
    pub command_log_limits: [(u64, usize); 3],
    pub latency_threshold: Duration,
    /// Those that INFO reports.
    pub latency_percentiles: Vec<f64>,
    pub busy_reply_threshold: Duration,
    /// Whether a long script causes BUSY for all commands, as in Redis. That serves supervisors
    /// which detect it with PING, but fails the other slots (`journal/commands-compatibility.md`).
    pub is_busy_node_wide: bool,
    pub script_time_limit: Duration,
    pub idle_timeout: Duration,
    /// Commands and expiry see no later Unix time, so that a lagging import can still renew keys.
    pub max_clock_ms: u64,
    pub dump_dialect: Dialect,
    pub tracking_max_key_count: usize,
    pub acl_log_max_length: usize,
    pub max_memory_bytes: u64,
}

impl Settings {
    pub fn new(overrides: BTreeMap<String, String>) -> Self {
        let get_text =
            |name| Parameter::find(name).expect("the name is defined").get_stored_value(&overrides);
        let get_count = |name| get_text(name).parse().unwrap_or(0);
        let get_limit = |name| match get_count(name) {
            0 => Duration::MAX,
            milliseconds => Duration::from_millis(milliseconds as u64),
        };
        let event_letters = get_text("notify-keyspace-events").as_bytes();
        Self {
            event_classes: EventClasses::parse_setting(event_letters).unwrap_or_default(),
            command_log_limits: [
                ("slowlog-log-slower-than", "slowlog-max-len"),
                ("commandlog-request-larger-than", "commandlog-large-request-max-len"),
                ("commandlog-reply-larger-than", "commandlog-large-reply-max-len"),
            ]
            .map(|(threshold, length)| {
                (get_text(threshold).parse().unwrap_or(u64::MAX), get_count(length))
            }),
            latency_threshold: get_limit("latency-monitor-threshold"),
            latency_percentiles: parse_percentiles(get_text("latency-tracking-info-percentiles"))
                .filter(|_| get_text("latency-tracking") == "yes")
                .unwrap_or_default(),
            busy_reply_threshold: get_limit("busy-reply-threshold"),
            is_busy_node_wide: get_text("busy-reply-scope") == "node",
            script_time_limit: get_limit("script-time-limit"),
            idle_timeout: get_limit("timeout").saturating_mul(1000),
            max_clock_ms: get_text("import-clock-ms").parse().map_or(u64::MAX, NonZeroU64::get),
            dump_dialect: if get_text("dump-format") == "valkey" {
                Dialect::Valkey
            } else {
                Dialect::Redis
            },
            tracking_max_key_count: get_count("tracking-table-max-keys"),
            acl_log_max_length: get_count("acllog-max-len"),
            max_memory_bytes: get_text("maxmemory").parse().map_or(u64::MAX, NonZeroU64::get),
            overrides,
        }
    }
}
