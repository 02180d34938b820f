//! The command logs, the latency monitor, MONITOR and the process's resource usage.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::{Mutex, RwLock};
use tercet_commands::{CommandFlags, CommandResult, CommandSpec, Handler, ServerCommand};
use tercet_resp::ReplyWriter;

use crate::clients::{Client, ClientId, Origin};
use crate::residency::read_resident_bytes;
use crate::settings::Parameter;

const MAX_LOGGED_ARGUMENT_COUNT: usize = 32;
const MAX_LOGGED_ARGUMENT_BYTES: usize = 128;
/// Formatting a line of MONITOR takes about 30 ns for each byte, on an event loop.
const MAX_MONITORED_BYTES: usize = 1 << 20;
const MAX_LATENCY_SAMPLE_COUNT: usize = 160;

pub(crate) fn read_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The start of `argument`, for an error message.
pub(crate) fn quote_argument(argument: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&argument[..argument.len().min(128)])
}

/// `arguments`, with user names and passwords replaced.
fn redact_arguments<'a>(
    spec: &'a CommandSpec,
    arguments: &'a [&[u8]],
) -> impl Iterator<Item = &'a [u8]> {
    use ServerCommand::{AclSetUser, Auth, ConfigSet, Hello, StandbyMetadata};
    let follows_keyword = |index: usize, max_distance: usize, keyword: &[u8]| {
        let preceding = &arguments[index.saturating_sub(max_distance)..index];
        preceding.iter().any(|argument| argument.eq_ignore_ascii_case(keyword))
    };
    arguments.iter().enumerate().map(move |(index, &argument)| {
        let is_secret = match spec.handler {
            Handler::Server(Auth) => index >= 1,
            Handler::Server(AclSetUser) => index >= 2,
            Handler::Server(StandbyMetadata) => index >= 4,
            Handler::Server(Hello) => follows_keyword(index, 2, b"auth"),
            // Redis has more secret parameters, such as `masterauth`, which tools also send here.
            Handler::Server(ConfigSet) if index >= 3 && index % 2 == 1 => {
                let name = quote_argument(arguments[index - 1]).to_ascii_lowercase();
                name == "requirepass" || Parameter::find(&name).is_none()
            }
            _ if spec.name == "migrate" => {
                follows_keyword(index, 1, b"auth") || follows_keyword(index, 2, b"auth2")
            }
            _ => false,
        };
        if is_secret { b"(redacted)" } else { argument }
    })
}

struct CommandLogEntry {
    id: u64,
    time: Duration,
    /// Microseconds or bytes.
    value: u64,
    arguments: Vec<Vec<u8>>,
    client_address: SocketAddr,
    client_name: String,
}

#[derive(Default)]
struct CommandLogEntries {
    /// The newest is first.
    entries: VecDeque<CommandLogEntry>,
    next_id: u64,
}

/// The slow commands, the large requests and the large replies.
#[derive(Default)]
pub(crate) struct CommandLogs(pub [CommandLog; 3]);

impl CommandLogs {
    pub fn find_log(&self, kind: &[u8]) -> CommandResult<&CommandLog> {
        let names = ["slow", "large-request", "large-reply"];
        let index = names.iter().position(|name| kind.eq_ignore_ascii_case(name.as_bytes()));
        Ok(&self.0[index
            .ok_or_else(|| format!("type should be one of the following: {}", names.join(", ")))?])
    }
}

#[derive(Default)]
pub(crate) struct CommandLog(Mutex<CommandLogEntries>);

impl CommandLog {
    #[cold]
    pub fn record_command(
        &self,
        client: &Client,
        spec: &CommandSpec,
        arguments: &[&[u8]],
        value: u64,
        max_length: usize,
    ) {
        if spec.flags.contains(CommandFlags::SKIP_SLOWLOG) {
            return;
        }
        let truncate = |argument: &[u8]| match argument.split_at_checked(MAX_LOGGED_ARGUMENT_BYTES)
        {
            None | Some((_, [])) => argument.to_vec(),
            Some((start, rest)) => {
                [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
            }
        };
        let redacted = redact_arguments(spec, arguments).take(MAX_LOGGED_ARGUMENT_COUNT);
        let mut logged_arguments: Vec<_> = redacted.map(truncate).collect();
        if let omitted_count @ 1.. = arguments.len() - logged_arguments.len() {
            logged_arguments[MAX_LOGGED_ARGUMENT_COUNT - 1] =
                format!("... ({} more arguments)", omitted_count + 1).into();
        }
        let client_name = client.details.lock().name.clone();
        let log = &mut *self.0.lock();
        log.entries.push_front(CommandLogEntry {
            id: log.next_id,
            time: read_unix_time(),
            value,
            arguments: logged_arguments,
            client_address: client.endpoints.remote,
            client_name,
        });
        log.next_id += 1;
        log.entries.truncate(max_length);
    }

    pub fn get_length(&self) -> usize {
        self.0.lock().entries.len()
    }

    pub fn clear(&self) {
        self.0.lock().entries.clear();
    }

    pub fn write_entries(&self, max_count: usize, reply: &mut ReplyWriter) {
        let entries = &self.0.lock().entries;
        reply.write_array_header(entries.len().min(max_count));
        for entry in entries.iter().take(max_count) {
            reply.write_array_header(6);
            reply.write_integer(entry.id as i64);
            reply.write_integer(entry.time.as_secs() as i64);
            reply.write_integer(entry.value as i64);
            reply.write_bulk_array(&entry.arguments);
            reply.write_bulk(entry.client_address.to_string());
            reply.write_bulk(&entry.client_name);
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct LatencyHistory {
    /// Unix seconds, and the highest latency of that second in milliseconds.
    pub samples: VecDeque<(u64, u64)>,
    pub max_latency_ms: u64,
}

#[derive(Default)]
pub(crate) struct LatencyMonitor(Mutex<BTreeMap<&'static str, LatencyHistory>>);

impl LatencyMonitor {
    #[cold]
    pub fn record_command(&self, spec: &CommandSpec, duration: Duration) {
        let name = if spec.flags.contains(CommandFlags::FAST) { "fast-command" } else { "command" };
        let (time, latency_ms) = (read_unix_time().as_secs(), duration.as_millis() as u64);
        let mut events = self.0.lock();
        let LatencyHistory { samples, max_latency_ms } = events.entry(name).or_default();
        *max_latency_ms = latency_ms.max(*max_latency_ms);
        let replaced = samples.pop_back_if(|sample| sample.0 == time).unwrap_or_default();
        samples.push_back((time, latency_ms.max(replaced.1)));
        if samples.len() > MAX_LATENCY_SAMPLE_COUNT {
            samples.pop_front();
        }
    }

    pub fn collect_events(&self) -> BTreeMap<&'static str, LatencyHistory> {
        self.0.lock().clone()
    }

    /// Removes the events in `names`, or all if it is empty, and returns their number.
    pub fn reset(&self, names: &[&[u8]]) -> usize {
        let mut events = self.0.lock();
        events
            .extract_if(.., |name, _| names.is_empty() || names.contains(&name.as_bytes()))
            .count()
    }
}

#[derive(Default)]
pub(crate) struct Monitors {
    is_active: AtomicBool,
    clients: RwLock<BTreeMap<ClientId, Arc<Client>>>,
}

impl Monitors {
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    pub fn register(&self, client: &Arc<Client>) {
        client.set_flag('O', true);
        let mut clients = self.clients.write();
        clients.insert(client.id, client.clone());
        self.is_active.store(true, Relaxed);
    }

    pub fn unregister(&self, client: &Client) {
        if self.is_active() {
            let mut clients = self.clients.write();
            clients.remove(&client.id);
            self.is_active.store(!clients.is_empty(), Relaxed);
        }
    }

    #[cold]
    pub fn report_command(
        &self,
        client: &Client,
        origin: Origin,
        spec: &CommandSpec,
        arguments: &[&[u8]],
    ) {
        if spec.flags.contains(CommandFlags::ADMIN) {
            return;
        }
        let source = match origin {
            Origin::Script => "lua".to_owned(),
            _ => client.endpoints.remote.to_string(),
        };
        let time = read_unix_time();
        let mut line = format!("{}.{:06} [0 {source}]", time.as_secs(), time.subsec_micros());
        for argument in redact_arguments(spec, arguments) {
            if line.len() + argument.len() > MAX_MONITORED_BYTES {
                line.push_str(" \"... (more arguments)\"");
                break;
            }
            line.push_str(" \"");
            for &byte in argument {
                match byte {
                    b'\'' => line.push('\''),
                    _ => _ = write!(line, "{}", byte.escape_ascii()),
                }
            }
            line.push('"');
        }
        // RESET ends its own connection's monitoring.
        let is_reset = matches!(spec.handler, Handler::Server(ServerCommand::Reset));
        for monitor in self.clients.read().values() {
            if !is_reset || monitor.id != client.id {
                monitor.push_message(|push| push.write_simple(&line));
            }
        }
    }
}

fn read_resource_usage() -> libc::rusage {
    // SAFETY: `rusage` consists of integers, for which zero is valid, and the call writes only to it.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    }
}

/// The user and the system CPU time of this process.
pub(crate) fn read_cpu_seconds() -> [f64; 2] {
    let usage = read_resource_usage();
    [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec as f64 + time.tv_usec as f64 / 1e6)
}

/// Figures that the operating system does not provide are 0.
pub(crate) struct ProcessUsage {
    pub allocated_bytes: u64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// jemalloc takes about 0.25 ms to sum its arenas, so frequent calls share a result.
fn read_allocated_bytes() -> usize {
    use tikv_jemalloc_ctl::{epoch, stats};
    const MAX_AGE: Duration = Duration::from_millis(10);
    static SUM_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let mut sum_time = SUM_TIME.lock();
    if sum_time.is_none_or(|time| time.elapsed() >= MAX_AGE) {
        _ = epoch::advance();
        *sum_time = Some(Instant::now());
    }
    stats::allocated::read().unwrap_or(0)
}

impl ProcessUsage {
    pub fn read() -> Self {
        let resident_bytes = read_resident_bytes();
        Self {
            allocated_bytes: (read_allocated_bytes() + tercet_data::get_slab_bytes()) as u64,
            resident_bytes,
            peak_resident_bytes: resident_bytes.max((read_resource_usage().ru_maxrss as u64) << 10),
        }
    }

    pub fn get_fragmentation_ratio(&self) -> f64 {
        self.resident_bytes as f64 / self.allocated_bytes.max(1) as f64
    }
}
