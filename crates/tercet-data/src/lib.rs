//! Value types, effects and the slot table. `docs/data-model.md` describes the formats.
//!
//! A [`SlotTable`] holds one slot's keys. Commands read and change it through a [`Transaction`],
//! which mutates in place and appends the [`effect`]s that reproduce the change. This crate does
//! no I/O and reads no clock.

mod access_time;
pub mod effect;
mod entry;
mod hash_index;
mod hasher;
mod page_pool;
mod plain_allocation;
mod slab;
pub mod stream;
mod table;
mod thin_bytes;
mod transaction;
mod value;
mod varint;

pub use effect::EffectError;
pub use hasher::{KeyHasher, hash_member};
pub use page_pool::{get_slab_bytes, register_serving_thread};
pub use slab::get_fragmented_bytes;
pub use table::{
    CURSOR_BITS, DefragmentationCursor, FINGERPRINT_BITS, FetchTicket, Garbage, KeyBuilder, KeyUse,
    LoadedKey, LoadedSegment, MissingNames, Residency, ScanTicket, SegmentBuilder, SlotTable,
    get_hash_prefix,
};
pub use tercet_json as json;
pub use transaction::{
    AccessError, ExpiryUpdate, HashWriter, KeyEvent, KeyMetadata, ListWriter, SetWriter,
    SortedSetWriter, Transaction,
};
pub use value::json::JsonView;
pub use value::list::{End, ListView};
pub use value::map::{HashView, SetView};
pub use value::prefetch::{MemberPrefetch, ScoreChange};
pub use value::size::KeySize;
pub use value::sorted_set::SortedSetView;
pub use value::string::MAX_STRING_BYTES;
pub use value::{MAX_PACKED_COUNT, ValueType, ValueView};
