//! Structured logs on standard error.

use std::io::IsTerminal;
use std::sync::Mutex;

use clap::ValueEnum;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Lines beyond this are dropped, so that a stalled reader cannot block an event loop.
const MAX_QUEUED_LINE_COUNT: usize = 8192;

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(Debug, clap::Args)]
pub struct LoggingConfig {
    /// Least severe level to log
    #[arg(long, global = true, value_name = "LEVEL", default_value = "info")]
    log_level: LogLevel,

    /// Format of log lines
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingConfig {
    /// Returns the flags that give a child process the same settings.
    pub fn to_flags(&self) -> [String; 4] {
        let [level, format] = [format!("{:?}", self.log_level), format!("{:?}", self.log_format)];
        ["--log-level", &level, "--log-format", &format].map(str::to_lowercase)
    }
}

pub fn start_logging(config: &LoggingConfig) {
    // Libraries log routine events, such as each failed Raft heartbeat, as warnings and errors.
    let (level, library_level) = match config.log_level {
        LogLevel::Error => (LevelFilter::ERROR, LevelFilter::OFF),
        LogLevel::Warn => (LevelFilter::WARN, LevelFilter::OFF),
        LogLevel::Info => (LevelFilter::INFO, LevelFilter::OFF),
        LogLevel::Debug => (LevelFilter::DEBUG, LevelFilter::INFO),
        LogLevel::Trace => (LevelFilter::TRACE, LevelFilter::DEBUG),
    };
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .thread_name("log-writer")
        .finish(std::io::stderr());
    *WRITER_GUARD.lock().expect("a panic aborts the process") = Some(guard);
    let output = tracing_subscriber::fmt::layer().with_writer(writer);
    let output = match config.log_format {
        LogFormat::Text => output.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    let filter = Targets::new().with_default(library_level).with_target("tercet", level);
    tracing_subscriber::registry().with(output).with(filter).init();
}

/// Writes the queued lines, waiting about a second at most. Later lines are dropped.
pub fn flush_logs() {
    if let Ok(mut guard) = WRITER_GUARD.try_lock() {
        *guard = None;
    }
}
