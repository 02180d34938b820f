//! Sequential reading of an RDB file, with one value in memory at a time.

use std::io::Read;

use crate::decoder::Decoder;
use crate::packed::parse_number;
use crate::{RdbError, RdbValue, Result, format};

const SLOT_INFO: u8 = 0xf4;
const IDLE_TIME: u8 = 0xf8;
const FREQUENCY: u8 = 0xf9;
const AUXILIARY_FIELD: u8 = 0xfa;
const DATABASE_SIZE: u8 = 0xfb;
const DEADLINE_MILLISECONDS: u8 = 0xfc;
const DEADLINE_SECONDS: u8 = 0xfd;
const SELECT_DATABASE: u8 = 0xfe;
const END_OF_FILE: u8 = 0xff;

#[derive(Debug)]
pub enum FileEntry {
    Key {
        database: u64,
        key: Vec<u8>,
        deadline_ms: Option<u64>,
        value: RdbValue<'static>,
    },
    /// The source code of a library, for FUNCTION LOAD.
    FunctionLibrary(Vec<u8>),
}

struct ChecksumReader<R> {
    input: R,
    digest: crc_fast::Digest,
}

impl<R: Read> Read for ChecksumReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.input.read(buffer).inspect(|&length| self.digest.update(&buffer[..length]))
    }
}

/// Reads no byte past the end of the file, so the input may be a replication stream.
pub struct FileReader<R> {
    decoder: Decoder<ChecksumReader<R>>,
    database: u64,
}

impl<R: Read> FileReader<R> {
    /// Reads the file header. `input` should be buffered.
    pub fn new(input: R) -> Result<Self> {
        let digest = crc_fast::Digest::new(format::CHECKSUM_ALGORITHM);
        let mut decoder = Decoder { input: ChecksumReader { input, digest } };
        let header: [u8; 9] = decoder.read_array()?;
        let version = header.strip_prefix(b"REDIS").or(header.strip_prefix(b"VALKEY"));
        format::check_version(parse_number(version.ok_or(RdbError::Invalid("file header"))?)?)?;
        Ok(Self { decoder, database: 0 })
    }

    /// Returns the next entry, or `None` once the checksum at the end of the file is verified.
    pub fn read_entry(&mut self) -> Result<Option<FileEntry>> {
        let (decoder, mut deadline_ms) = (&mut self.decoder, None);
        loop {
            let [opcode] = decoder.read_array()?;
            match opcode {
                SLOT_INFO => decoder.skip_lengths(3)?,
                DATABASE_SIZE => decoder.skip_lengths(2)?,
                IDLE_TIME => decoder.skip_lengths(1)?,
                FREQUENCY => _ = decoder.read_array::<1>()?,
                AUXILIARY_FIELD => _ = (decoder.read_string()?, decoder.read_string()?),
                DEADLINE_MILLISECONDS => deadline_ms = decoder.read_time()?.or(Some(0)),
                DEADLINE_SECONDS => {
                    deadline_ms = Some(u64::from(u32::from_le_bytes(decoder.read_array()?)) * 1000)
                }
                SELECT_DATABASE => self.database = decoder.read_length()?,
                format::FUNCTION_LIBRARY => {
                    return Ok(Some(FileEntry::FunctionLibrary(decoder.read_string()?.into())));
                }
                END_OF_FILE => {
                    let actual = decoder.input.digest.finalize();
                    // A server with `rdbchecksum no` writes zero.
                    let expected = u64::from_le_bytes(decoder.read_array()?);
                    return if expected == 0 || expected == actual {
                        Ok(None)
                    } else {
                        Err(RdbError::ChecksumMismatch)
                    };
                }
                0..=format::STREAM_WITH_RELEASED_ENTRIES => {
                    let (key, value) = (decoder.read_string()?.into(), decoder.read_value(opcode)?);
                    return Ok(Some(FileEntry::Key {
                        database: self.database,
                        key,
                        deadline_ms,
                        value,
                    }));
                }
                _ => return Err(RdbError::UnsupportedType(opcode)),
            }
        }
    }
}
