//! Primitives shared by all file formats. See `docs/storage-format.md`.

use crate::error::{EngineError, Result};

/// The version that this crate writes. It reads all earlier ones.
pub const FORMAT_VERSION: u32 = 2;

/// Call after verifying the checksum, so that corruption is not mistaken for another version.
pub(crate) fn check_version(file_name: &str, version: u32) -> Result<()> {
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(EngineError::UnsupportedVersion { file_name: file_name.into(), version });
    }
    Ok(())
}

pub(crate) fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

#[inline]
pub(crate) fn read_u32(data: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*data[offset..].first_chunk().expect("the caller checked the length"))
}

#[inline]
pub(crate) fn read_u64(data: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*data[offset..].first_chunk().expect("the caller checked the length"))
}

pub(crate) fn serialize(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serialization to a Vec cannot fail")
}

pub(crate) fn deserialize<T: serde::de::DeserializeOwned>(
    file_name: &str,
    data: &[u8],
) -> Result<T> {
    postcard::from_bytes(data).map_err(|_| EngineError::corrupt(file_name, 0, "invalid encoding"))
}

/// Whether the engine owns the file. It ignores all others in its directory.
pub fn is_engine_file(name: &str) -> bool {
    name.starts_with(crate::catalog::MANIFEST_NAME)
        || name.starts_with(crate::witness_log::WITNESS_PREFIX)
        || FileKind::ALL.iter().any(|kind| name.starts_with(kind.prefix()))
}

/// The files whose name ends with a number.
#[derive(Clone, Copy)]
pub(crate) enum FileKind {
    Segment,
    Run,
    State,
    Record,
    HotCopy,
}

impl FileKind {
    pub(crate) const ALL: [Self; 5] =
        [Self::Segment, Self::Run, Self::State, Self::Record, Self::HotCopy];

    fn prefix(self) -> &'static str {
        match self {
            Self::Segment => "wal-",
            Self::Run => "run-",
            Self::State => "slots-",
            Self::Record => "record-",
            Self::HotCopy => "hot-",
        }
    }

    pub(crate) fn format_name(self, number: u64) -> String {
        format!("{}{number:012}", self.prefix())
    }

    pub(crate) fn parse_name(self, name: &str) -> Option<u64> {
        name.strip_prefix(self.prefix())?.parse().ok()
    }
}
