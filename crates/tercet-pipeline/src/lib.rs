//! Decides whether a client's request executes, waits, is forwarded or is refused.
//!
//! Libraries repeat refused requests by themselves, each by its own rules. A [`ClientProfile`] states
//! those rules, so that no reply makes a library repeat an executed write or reorder its requests.
//!
//! Nothing here performs I/O or reads a clock. A driver keeps a [`PipelineState`] for a connection's
//! requests, and a [`PendingReplies`] and a [`PipelineEnd`] for its output. It answers their questions
//! as a [`Host`]. `tests/simulation` is such a driver.

#![forbid(unsafe_code)]

mod host;
mod intermediary;
mod order;
mod overload;
mod overtaking;
mod profile;
mod refusal;
mod reload;
mod repeats;
mod replay;
mod replica;
mod retry_window;
mod route;
mod state;
mod wait;

use std::net::IpAddr;

pub use tercet_commands::Refusal;

pub use self::host::{ConnectionState, Host};
pub use self::intermediary::IntermediarySlots;
pub use self::order::*;
pub use self::overload::{Admission, LoadShedder, QueuedInput};
pub use self::overtaking::*;
pub use self::profile::*;
pub(crate) use self::refusal::RefusalContext;
pub use self::refusal::{RefusedRequest, RequestHistory};
pub use self::reload::*;
pub use self::repeats::*;
pub use self::replay::{ConnectionLoss, ReplayRule};
pub use self::replica::*;
pub use self::retry_window::{
    FailoverRetry, SCATTER_REPORT_TIMEOUT, SlotRecovery, make_retry_window_error,
};
pub use self::route::*;
pub use self::state::{Outcome, PipelineState, defers_refusal};
pub use self::wait::*;

/// The same for an IPv4 address and its mapped form.
fn get_address_bytes(address: IpAddr) -> [u8; 16] {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    }
}
