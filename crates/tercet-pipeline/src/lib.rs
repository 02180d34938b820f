//! Decides whether a client's request executes, waits, is forwarded or is refused.
//!
//! Libraries repeat refused requests by themselves, each by its own rules. A [`ClientProfile`] states
//! those rules, so that no reply makes a library repeat an executed write or reorder its requests.
//!
//! Nothing here performs I/O or reads a clock.

#![forbid(unsafe_code)]

mod policy;
mod profile;
mod refusal;

pub use self::policy::Policy;
pub use self::profile::*;
pub use self::refusal::{RefusalContext, make_partial_pipeline_error};
