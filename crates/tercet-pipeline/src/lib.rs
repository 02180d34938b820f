//! Decides whether a client's request executes, waits, is forwarded or is refused.
//!
//! Libraries repeat refused requests by themselves, each by its own rules. A [`ClientProfile`] states
//! those rules, so that no reply makes a library repeat an executed write or reorder its requests.
//!
//! Nothing here performs I/O or reads a clock.

#![forbid(unsafe_code)]

mod backlog;
mod executed_writes;
mod move_reports;
mod policy;
mod profile;
mod refusal;
mod retry_window;

pub use self::backlog::{BACKLOG_DURATION, Backlog};
pub use self::executed_writes::ExecutedWrites;
pub use self::move_reports::{MIN_REPORT_INTERVAL, ReportedSlots, SentReports};
pub use self::policy::Policy;
pub use self::profile::*;
pub use self::refusal::{RefusalContext, make_partial_pipeline_error};
pub use self::retry_window::{FailoverRetry, RetryWindow, SlotRecovery, make_retry_window_error};
