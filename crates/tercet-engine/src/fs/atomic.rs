//! Small files that are checksummed and replaced atomically.
//!
//! Layout, little-endian: magic (4 bytes), CRC-32C of the version, length and contents (4), format
//! version (4), content length (4), contents, zero padding.

use std::io::{self, Write};

use crc_fast::{CrcAlgorithm, Digest};

use super::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::error::{EngineError, IoContext, Result};
use crate::format::{FORMAT_VERSION, check_version, compute_checksum, read_u32};

const MAGIC: [u8; 4] = *b"TCTF";
const HEADER_LENGTH: usize = 16;
const MAX_BUFFER_BYTES: usize = 4 << 20;

/// Writes a file in bounded memory. Its first part is written last, because it has the checksum.
struct ContentWriter<'a, F> {
    file: &'a F,
    first_part: AlignedBuffer,
    current_part: AlignedBuffer,
    offset: usize,
    end_offset: usize,
    digest: Digest,
    /// The first error, which the serializer would replace with its own.
    result: io::Result<()>,
}

impl<F: File> Write for ContentWriter<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.offset % MAX_BUFFER_BYTES;
        let (part_offset, end) = (self.offset - start, MAX_BUFFER_BYTES.min(start + bytes.len()));
        let part = if part_offset == 0 { &mut self.first_part } else { &mut self.current_part };
        part[start..end].copy_from_slice(&bytes[..end - start]);
        self.digest.update(&part[start..end]);
        self.offset = part_offset + end;
        if part_offset > 0
            && self.result.is_ok()
            && (end == MAX_BUFFER_BYTES || self.offset == self.end_offset)
        {
            part[end..].fill(0);
            self.result = self
                .file
                .write_direct(part_offset as u64, &part[..end.next_multiple_of(PAGE_SIZE)]);
        }
        Ok(end - start)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<F: File> ContentWriter<'_, F> {
    fn finish(mut self) -> io::Result<()> {
        self.result?;
        self.first_part[..4].copy_from_slice(&MAGIC);
        self.first_part[4..8].copy_from_slice(&(self.digest.finalize() as u32).to_le_bytes());
        self.file.write_direct(0, &self.first_part)
    }
}

/// Durably replaces the file `name`. After a crash it holds either its old or its new contents.
pub fn write_checked_file(fs: &impl FileSystem, name: &str, contents: &[u8]) -> Result<()> {
    write_contents(fs, name, contents.len(), |writer| writer.write_all(contents))
}

/// [`write_checked_file`] for the encoding of `value`, without a copy of it.
pub(crate) fn write_checked_value(
    fs: &impl FileSystem,
    name: &str,
    value: &impl serde::Serialize,
) -> Result<()> {
    let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    write_contents(fs, name, length.expect("value is serializable"), |writer| {
        postcard::to_io(value, writer).map(drop).map_err(io::Error::other)
    })
}

fn write_contents(
    fs: &impl FileSystem,
    name: &str,
    length: usize,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    let content_length = u32::try_from(length)
        .map_err(|_| io::ErrorKind::FileTooLarge.into())
        .context("write", name)?;
    let temporary_name = format!("{name}.tmp");
    let file = fs.create(&temporary_name).context("create", &temporary_name)?;
    let end_offset = HEADER_LENGTH + length;
    let mut writer = ContentWriter {
        file: &file,
        first_part: AlignedBuffer::new(end_offset.min(MAX_BUFFER_BYTES)),
        current_part: AlignedBuffer::new(
            end_offset.saturating_sub(MAX_BUFFER_BYTES).min(MAX_BUFFER_BYTES),
        ),
        offset: 8,
        end_offset,
        digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
        result: Ok(()),
    };
    let header = [FORMAT_VERSION.to_le_bytes(), content_length.to_le_bytes()];
    writer
        .write_all(header.as_flattened())
        .and_then(|()| write(&mut writer))
        .and_then(|()| writer.finish())
        .context("write", &temporary_name)
        .and_then(|()| file.sync().sync_context(&temporary_name))
        .and_then(|()| fs.rename(&temporary_name, name).context("rename", &temporary_name))
        .inspect_err(|_| drop(fs.remove(&temporary_name)))?;
    fs.sync_directory().sync_context(name)
}

/// Returns the contents given to [`write_checked_file`], or `None` if the file does not exist.
pub fn read_checked_file(fs: &impl FileSystem, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match fs.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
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
