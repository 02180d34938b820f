//! The Redis serialization protocol, versions 2 and 3.
//!
//! A server uses [`RequestParser`] and [`ReplyWriter`]. A client uses [`encode_request`] and reads
//! replies with [`ReplyScanner`] and [`parse_frame`], which do not allocate, or as a [`Value`].

#![forbid(unsafe_code)]

mod digits;
mod double;
mod inline;
mod integer;
mod reply;
mod request;
mod slot;
mod value;
mod writer;

pub use double::DoubleBuffer;
pub use integer::parse_integer;
pub use reply::{Frame, MalformedReply, ReplyScanner, parse_frame};
pub use request::{Arguments, Limits, ProtocolError, Request, RequestParser, encode_request};
pub use slot::{
    SLOT_COUNT, find_slot_tag, format_export_marker_key, get_hash_tag, hash_slot,
    parse_complete_marker,
};
pub use value::Value;
pub use writer::{Protocol, ReplyWriter};
