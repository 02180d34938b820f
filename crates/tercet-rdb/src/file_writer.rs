//! Writing of an RDB file, in the oldest version that can hold its keys.

use std::io::{self, Seek, Write};

use crate::encoder::Encoder;
use crate::format::*;
use crate::{Dialect, RdbValue, ValueFormat};

const HEADER_BYTES: usize = 9;

/// Entries of a file, which any thread can encode.
pub struct EncodedEntries {
    encoder: Encoder,
    format: ValueFormat,
    version: u16,
}

impl EncodedEntries {
    pub fn new(format: impl Into<ValueFormat>) -> Self {
        Self { encoder: Encoder::default(), format: format.into(), version: PORTABLE_VERSION }
    }

    pub fn add_key(&mut self, key: &[u8], value: &RdbValue, deadline_ms: Option<u64>) {
        let mut typed_value = Encoder::default();
        typed_value.write_value(value, self.format);
        if let Some(deadline_ms) = deadline_ms {
            self.encoder.output.push(DEADLINE_MILLISECONDS);
            self.encoder.output.extend(deadline_ms.to_le_bytes());
        }
        self.encoder.output.push(typed_value.output[0]);
        self.encoder.write_string(key);
        self.encoder.output.extend(&typed_value.output[1..]);
        self.version = self.version.max(value.get_min_version(self.format));
    }

    pub fn add_library(&mut self, code: &[u8]) {
        self.encoder.output.push(FUNCTION_LIBRARY);
        self.encoder.write_string(code);
    }
}

pub struct FileWriter<W> {
    output: W,
    /// Of the bytes after the header, which is written last.
    digest: crc_fast::Digest,
    body_bytes: u64,
    version: u16,
}

impl<W: Write + Seek> FileWriter<W> {
    /// `output` must be empty.
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(&[0; HEADER_BYTES])?;
        let digest = crc_fast::Digest::new(CHECKSUM_ALGORITHM);
        let mut writer = Self { output, digest, body_bytes: 0, version: PORTABLE_VERSION };
        writer.write_body(&[SELECT_DATABASE, 0])?;
        Ok(writer)
    }

    fn write_body(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.digest.update(bytes);
        self.body_bytes += bytes.len() as u64;
        self.output.write_all(bytes)
    }

    /// All entries of a file must have the same dialect.
    pub fn write_entries(&mut self, entries: &EncodedEntries) -> io::Result<()> {
        self.version = self.version.max(entries.version);
        self.write_body(&entries.encoder.output)
    }

    /// Completes the file, and returns its version.
    pub fn finish(&mut self) -> io::Result<u16> {
        self.write_body(&[END_OF_FILE])?;
        let header = match self.version {
            version if version == Dialect::Valkey.get_version() => format!("VALKEY{version:03}"),
            version => format!("REDIS{version:04}"),
        };
        let checksum = crc_fast::checksum_combine(
            CHECKSUM_ALGORITHM,
            crc_fast::checksum(CHECKSUM_ALGORITHM, header.as_bytes()),
            self.digest.finalize(),
            self.body_bytes,
        );
        self.output.write_all(&checksum.to_le_bytes())?;
        self.output.rewind()?;
        self.output.write_all(header.as_bytes())?;
        self.output.flush().map(|()| self.version)
    }
}
