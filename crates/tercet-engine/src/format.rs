//! Primitives shared by all file formats. See `docs/storage-format.md`.

use crate::error::{EngineError, Result};

/// The version of every file that this crate writes.
pub const FORMAT_VERSION: u32 = 1;

/// Call after verifying the checksum, so that corruption is not mistaken for another version.
pub(crate) fn check_version(file_name: &str, version: u32) -> Result<()> {
    if version != FORMAT_VERSION {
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
