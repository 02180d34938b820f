//! Small files that are checksummed and replaced atomically.
//!
//! Layout, little-endian: magic (4 bytes), CRC-32C of the version, length and contents (4), format
//! version (4), content length (4), contents, zero padding.

use super::{AlignedBuffer, File, FileSystem};
use crate::error::{EngineError, IoContext, Result};
use crate::format::{FORMAT_VERSION, check_version, compute_checksum, read_u32};

const MAGIC: [u8; 4] = *b"TCTF";
const HEADER_LENGTH: usize = 16;

/// Durably replaces the file `name`. After a crash it holds either its old or its new contents.
pub fn write_checked_file(fs: &impl FileSystem, name: &str, contents: &[u8]) -> Result<()> {
    write_contents(fs, name, contents.len(), |buffer| buffer.copy_from_slice(contents))
}

/// [`write_checked_file`] for the encoding of `value`, without a second copy of it.
pub(crate) fn write_checked_value(
    fs: &impl FileSystem,
    name: &str,
    value: &impl serde::Serialize,
) -> Result<()> {
    let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    write_contents(fs, name, length.expect("value is serializable"), |buffer| {
        postcard::to_slice(value, buffer).expect("buffer has the measured length");
    })
}

fn write_contents(
    fs: &impl FileSystem,
    name: &str,
    length: usize,
    fill_buffer: impl FnOnce(&mut [u8]),
) -> Result<()> {
    let content_length = u32::try_from(length)
        .map_err(|_| std::io::ErrorKind::FileTooLarge.into())
        .context("write", name)?;
    let end = HEADER_LENGTH + length;
    let mut buffer = AlignedBuffer::new(end);
    buffer[..4].copy_from_slice(&MAGIC);
    buffer[8..12].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    buffer[12..16].copy_from_slice(&content_length.to_le_bytes());
    fill_buffer(&mut buffer[HEADER_LENGTH..end]);
    let checksum = compute_checksum(&buffer[8..end]);
    buffer[4..8].copy_from_slice(&checksum.to_le_bytes());

    let temporary_name = format!("{name}.tmp");
    let file = fs.create(&temporary_name).context("create", &temporary_name)?;
    file.write_direct(0, &buffer)
        .context("write", &temporary_name)
        .and_then(|()| file.sync().sync_context(&temporary_name))
        .and_then(|()| fs.rename(&temporary_name, name).context("rename", &temporary_name))
        .inspect_err(|_| drop(fs.remove(&temporary_name)))?;
    fs.sync_directory().sync_context(name)
}

/// Returns the contents given to [`write_checked_file`], or `None` if the file does not exist.
pub fn read_checked_file(fs: &impl FileSystem, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match fs.open(name) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.context("open", name)?,
    };
    let mut buffer = vec![0; file.get_length().context("stat", name)? as usize];
    file.read_cached(0, &mut buffer).context("read", name)?;
    if buffer.len() < HEADER_LENGTH || buffer[..4] != MAGIC {
        return Err(EngineError::corrupt(name, 0, "invalid magic number"));
    }
    let end = HEADER_LENGTH + read_u32(&buffer, 12) as usize;
    if buffer.get(8..end).map(compute_checksum) != Some(read_u32(&buffer, 4)) {
        return Err(EngineError::corrupt(name, 0, "checksum mismatch"));
    }
    check_version(name, read_u32(&buffer, 8))?;
    buffer.truncate(end);
    buffer.drain(..HEADER_LENGTH);
    Ok(Some(buffer))
}
