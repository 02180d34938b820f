//! Type bytes, versions and the checksum.

use crate::{RdbError, Result};

pub(crate) const STRING: u8 = 0;
pub(crate) const LIST: u8 = 1;
pub(crate) const SET: u8 = 2;
pub(crate) const SORTED_SET_WITH_TEXT_SCORES: u8 = 3;
pub(crate) const HASH: u8 = 4;
pub(crate) const SORTED_SET: u8 = 5;
pub(crate) const MODULE: u8 = 7;
pub(crate) const HASH_ZIPMAP: u8 = 9;
pub(crate) const LIST_ZIPLIST: u8 = 10;
pub(crate) const SET_INTSET: u8 = 11;
pub(crate) const SORTED_SET_ZIPLIST: u8 = 12;
pub(crate) const HASH_ZIPLIST: u8 = 13;
pub(crate) const LIST_OF_ZIPLISTS: u8 = 14;
pub(crate) const STREAM: u8 = 15;
pub(crate) const HASH_LISTPACK: u8 = 16;
pub(crate) const SORTED_SET_LISTPACK: u8 = 17;
pub(crate) const LIST_OF_LISTPACKS: u8 = 18;
pub(crate) const STREAM_WITH_COUNTERS: u8 = 19;
pub(crate) const SET_LISTPACK: u8 = 20;
pub(crate) const STREAM_WITH_ACTIVE_TIMES: u8 = 21;
/// Only release candidates of Redis 7.4 gave this number another meaning.
pub(crate) const VALKEY_HASH_WITH_DEADLINES: u8 = 22;
pub(crate) const HASH_WITH_DEADLINES: u8 = 24;
pub(crate) const HASH_LISTPACK_WITH_DEADLINES: u8 = 25;
pub(crate) const STREAM_WITH_PRODUCERS: u8 = 26;
pub(crate) const STREAM_WITH_RELEASED_ENTRIES: u8 = 27;
pub(crate) const HASH_LISTPACK_WITH_TEMPLATE: u8 = 29;
pub(crate) const HASH_LISTPACK_BY_TEMPLATE_ID: u8 = 30;
pub(crate) const HASH_ARRAY_WITH_TEMPLATE: u8 = 31;
pub(crate) const HASH_ARRAY_BY_TEMPLATE_ID: u8 = 32;
pub(crate) const ROARING_BITMAP: u8 = 33;
pub(crate) const SET_LISTPACK_WITH_DEADLINES: u8 = 34;

pub(crate) const FUNCTION_LIBRARY: u8 = 0xf5;
pub(crate) const DEADLINE_MILLISECONDS: u8 = 0xfc;
pub(crate) const SELECT_DATABASE: u8 = 0xfe;
pub(crate) const END_OF_FILE: u8 = 0xff;

/// The last version that Redis and Valkey share.
pub const PORTABLE_VERSION: u16 = 11;
/// The version of Redis 8.6, which added [`STREAM_WITH_PRODUCERS`].
pub(crate) const PRODUCERS_VERSION: u16 = 13;

pub(crate) const CHECKSUM_ALGORITHM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc64Redis;

/// Accepts the versions of Redis up to 8.12, and of Valkey up to 9.2. Values are decoded by their
/// type byte alone, because migration tools label every payload with an old version.
pub(crate) fn check_version(version: u16) -> Result<()> {
    matches!(version, 0..=17 | 80..=81).then_some(()).ok_or(RdbError::UnsupportedVersion(version))
}

/// Names a type or an opcode that cannot be decoded.
pub(crate) fn describe_type(type_byte: u8) -> &'static str {
    match type_byte {
        6 => "a module's type",
        23 => "a path hash",
        28 => "an array",
        SET_LISTPACK_WITH_DEADLINES | 35 => "a set whose members expire",
        _ => "from a newer server",
    }
}
