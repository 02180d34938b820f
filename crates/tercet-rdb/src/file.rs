//! Sequential reading of an RDB file, with one value or part of a value in memory at a time.

use std::io::BufRead;

use crate::decoder::{Decoder, MAX_STRING_BYTES};
use crate::encoder::Encoder;
use crate::format::*;
use crate::packed::parse_number;
use crate::recording_reader::RecordingReader;
use crate::template::Templates;
use crate::{Dialect, RdbError, RdbValue, Result, decode_value, module};

/// Lower bytes are value types.
const MIN_OPCODE: u8 = NO_EVICTION;
const NO_EVICTION: u8 = 0xf1;
const HASH_TEMPLATE: u8 = 0xf2;
/// In a file of Valkey, the slots of an unfinished migration.
const KEY_METADATA: u8 = 0xf3;
const SLOT_INFO: u8 = 0xf4;
const MODULE_METADATA: u8 = 0xf7;
const IDLE_TIME: u8 = 0xf8;
const FREQUENCY: u8 = 0xf9;
const AUXILIARY_FIELD: u8 = 0xfa;
const DATABASE_SIZE: u8 = 0xfb;
const DEADLINE_SECONDS: u8 = 0xfd;

const FIRST_VERSION_WITH_CHECKSUM: u16 = 5;

/// Exceeds every encoding of an empty collection, and of an empty node of a list.
const MAX_EMPTY_CONTAINER_BYTES: usize = 32;

#[derive(Debug)]
pub enum FileEntry {
    /// [`FileReader::get_key`] describes it. Its value must be read before the next entry.
    Key,
    /// The source code of a library, for FUNCTION LOAD.
    FunctionLibrary(Vec<u8>),
    /// Data that the named module keeps outside of keys, such as index definitions.
    ModuleMetadata(String),
}

#[derive(Clone, Debug, Default)]
pub struct KeyHeader {
    pub database: u64,
    pub name: Vec<u8>,
    pub deadline_ms: Option<u64>,
}

/// An encoded field whose length is known without decoding it.
#[derive(Clone, Copy)]
enum Field {
    String,
    Length,
    Fixed(usize),
    TextScore,
}

/// Returns the fields that follow the type byte and, if a count and that many elements follow them,
/// the fields of each element.
fn get_layout(type_byte: u8) -> Option<(&'static [Field], &'static [Field])> {
    use Field::{Fixed, Length, String, TextScore};
    Some(match type_byte {
        STRING | LIST_ZIPLIST | SET_INTSET | SORTED_SET_ZIPLIST | HASH_ZIPLIST | HASH_LISTPACK
        | HASH_ZIPMAP | SORTED_SET_LISTPACK | SET_LISTPACK => (&[String], &[]),
        HASH_LISTPACK_WITH_DEADLINES => (&[Fixed(8), String], &[]),
        LIST | SET | LIST_OF_ZIPLISTS => (&[], &[String]),
        LIST_OF_LISTPACKS => (&[], &[Length, String]),
        SORTED_SET => (&[], &[String, Fixed(8)]),
        SORTED_SET_WITH_TEXT_SCORES => (&[], &[String, TextScore]),
        HASH => (&[], &[String, String]),
        VALKEY_HASH_WITH_DEADLINES => (&[], &[String, String, Fixed(8)]),
        HASH_WITH_DEADLINES => (&[Fixed(8)], &[Length, String, String]),
        _ => return None,
    })
}

/// Reads no byte past the end of the file, so the input may be a replication stream.
pub struct FileReader<R> {
    decoder: Decoder<RecordingReader<R>>,
    version: u16,
    is_valkey: bool,
    templates: Templates,
    key: KeyHeader,
    stream_database: u64,
    type_byte: u8,
    /// The encoded fields before the element count, which every part of the value repeats.
    value_prefix: Vec<u8>,
    remaining_element_count: u64,
    part: Encoder,
    /// The number of list nodes in `part`.
    part_node_count: usize,
    decoded_value: Option<RdbValue<'static>>,
}

impl<R: BufRead> FileReader<R> {
    /// Reads the file header.
    pub fn new(input: R) -> Result<Self> {
        let mut decoder = Decoder::new(RecordingReader::new(input));
        let header: [u8; 9] = decoder.read_array()?;
        let version = header.strip_prefix(b"REDIS").or(header.strip_prefix(b"VALKEY"));
        let version = parse_number(version.ok_or(RdbError::Invalid("file header"))?)?;
        check_version(version)?;
        Ok(Self {
            decoder,
            version,
            is_valkey: header.starts_with(b"VALKEY"),
            templates: Templates::new(),
            key: KeyHeader::default(),
            stream_database: 0,
            type_byte: STRING,
            value_prefix: Vec::new(),
            remaining_element_count: 0,
            part: Encoder::default(),
            part_node_count: 0,
            decoded_value: None,
        })
    }

    /// Returns the number of bytes read.
    pub fn get_offset(&self) -> u64 {
        self.decoder.input.get_offset()
    }

    /// Returns the database of the replicated commands that follow the file, until a SELECT.
    pub fn get_stream_database(&self) -> u64 {
        self.stream_database
    }

    /// Describes the last [`FileEntry::Key`].
    pub fn get_key(&self) -> &KeyHeader {
        &self.key
    }

    /// Returns the next entry, or `None` once the checksum at the end of the file is verified.
    pub fn read_entry(&mut self) -> Result<Option<FileEntry>> {
        self.key.deadline_ms = None;
        loop {
            let decoder = &mut self.decoder;
            decoder.input.restart_recording();
            let [opcode] = decoder.read_array()?;
            match opcode {
                NO_EVICTION => {}
                HASH_TEMPLATE if !self.is_valkey => {
                    let id = decoder.read_length()?;
                    self.templates.insert(id, decoder.read_sequence(Decoder::read_string)?);
                }
                KEY_METADATA if self.is_valkey => return Err(RdbError::UnfinishedSlotMigration),
                KEY_METADATA => {
                    for _ in 0..decoder.read_length()? {
                        let _class = self.decoder.read_array::<4>()?;
                        self.skip_module_fields()?;
                    }
                }
                SLOT_INFO => decoder.skip_lengths(3)?,
                DATABASE_SIZE => decoder.skip_lengths(2)?,
                IDLE_TIME => decoder.skip_lengths(1)?,
                FREQUENCY => _ = decoder.read_array::<1>()?,
                AUXILIARY_FIELD => {
                    let (name, value) = (decoder.read_string()?, decoder.read_string()?);
                    if *name == *b"repl-stream-db" {
                        self.stream_database = parse_number(&value).unwrap_or(0);
                    }
                }
                DEADLINE_MILLISECONDS => self.key.deadline_ms = decoder.read_time()?.or(Some(0)),
                DEADLINE_SECONDS => {
                    let seconds = u32::from_le_bytes(decoder.read_array()?);
                    self.key.deadline_ms = Some(u64::from(seconds) * 1000);
                }
                SELECT_DATABASE => self.key.database = decoder.read_length()?,
                FUNCTION_LIBRARY => {
                    return Ok(Some(FileEntry::FunctionLibrary(decoder.read_string()?.into())));
                }
                MODULE_METADATA => return self.read_module_metadata().map(Some),
                END_OF_FILE if self.version < FIRST_VERSION_WITH_CHECKSUM => {
                    decoder.input.consume_input();
                    return Ok(None);
                }
                END_OF_FILE => {
                    let actual = decoder.input.compute_checksum();
                    // A server with `rdbchecksum no` writes zero.
                    let expected = u64::from_le_bytes(decoder.read_array()?);
                    decoder.input.consume_input();
                    return if expected == 0 || expected == actual {
                        Ok(None)
                    } else {
                        Err(RdbError::ChecksumMismatch)
                    };
                }
                ..MIN_OPCODE => {
                    decoder.read_string()?[..].clone_into(&mut self.key.name);
                    self.type_byte = opcode;
                    return Ok(Some(FileEntry::Key));
                }
                _ => return Err(RdbError::UnsupportedType(opcode)),
            }
        }
    }

    /// Decodes the whole value of the current key.
    pub fn read_value(&mut self) -> Result<RdbValue<'static>> {
        match self.type_byte {
            HASH_LISTPACK_BY_TEMPLATE_ID | HASH_ARRAY_BY_TEMPLATE_ID => {
                self.decoder.read_hash_by_template_id(self.type_byte, &self.templates)
            }
            _ => self.decoder.read_value(self.type_byte),
        }
    }

    /// Like [`Self::read_value`], but returns `None` for a collection without elements. Bugs of old
    /// servers have left such keys, so later servers skip them.
    pub fn read_nonempty_value(&mut self) -> Result<Option<RdbValue<'static>>> {
        match self.read_value() {
            Err(RdbError::EmptyCollection) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reads elements of the current key's value until they exceed `part_bytes`, without decoding
    /// them, for [`Self::get_value_part`]. Returns whether more elements remain.
    ///
    /// A string, a stream, a document or a packed collection is always one part.
    pub fn read_value_part(&mut self, part_bytes: usize) -> Result<bool> {
        self.decoder.input.restart_recording();
        self.part.output.clear();
        (self.decoded_value, self.part_node_count) = (None, 0);
        if matches!(self.type_byte, HASH_LISTPACK_BY_TEMPLATE_ID | HASH_ARRAY_BY_TEMPLATE_ID) {
            let value = self.read_value()?;
            self.part.write_value(&value, Dialect::Redis.into());
            return Ok(false);
        }
        self.part.output.push(self.type_byte);
        match get_layout(self.type_byte) {
            None => self.decoded_value = self.read_nonempty_value()?,
            Some((fields, [])) => self.record_fields(fields)?,
            Some((prefix_fields, element_fields)) => {
                if self.remaining_element_count == 0 {
                    self.record_fields(prefix_fields)?;
                    self.decoder.input.get_recording().clone_into(&mut self.value_prefix);
                    self.remaining_element_count = self.decoder.read_length()?;
                    self.decoder.input.restart_recording();
                }
                let mut element_count = 0;
                while element_count < self.remaining_element_count
                    && self.decoder.input.get_recording().len() <= part_bytes
                {
                    self.record_fields(element_fields)?;
                    element_count += 1;
                }
                self.remaining_element_count -= element_count;
                self.part.output.extend(&self.value_prefix);
                self.part.write_length(element_count);
                if matches!(self.type_byte, LIST_OF_ZIPLISTS | LIST_OF_LISTPACKS) {
                    self.part_node_count = element_count as usize;
                }
            }
        }
        self.part.output.extend_from_slice(self.decoder.input.get_recording());
        Ok(self.remaining_element_count > 0)
    }

    /// Returns a type byte and an encoded value that has only the last part's elements. Pass it to
    /// [`crate::decode_value`] or [`crate::finish_payload`].
    pub fn get_value_part(&self) -> &[u8] {
        &self.part.output
    }

    /// Whether the last part has no elements. Any part of a list can consist of empty nodes.
    pub fn is_part_empty(&self) -> bool {
        let part = self.get_value_part();
        !self.is_string()
            && part.len() <= MAX_EMPTY_CONTAINER_BYTES * (1 + self.part_node_count)
            && matches!(decode_value(part), Err(RdbError::EmptyCollection))
    }

    /// Fails if [`decode_value`] refuses the last part, unless that is only empty. Calls
    /// `handle_member` for each member of a set or sorted set, and each field name of a hash.
    pub fn check_part(&self, mut handle_member: impl FnMut(&[u8])) -> Result<()> {
        let value = match &self.decoded_value {
            Some(value) => value,
            None => &match decode_value(self.get_value_part()) {
                Err(RdbError::EmptyCollection) => return Ok(()),
                result => result?,
            },
        };
        match value {
            RdbValue::Set(members) => members.iter().for_each(|member| handle_member(member)),
            RdbValue::SortedSet(entries) => {
                entries.iter().for_each(|(member, _)| handle_member(member));
            }
            RdbValue::Hash(fields) => fields.iter().for_each(|field| handle_member(&field.name)),
            RdbValue::String(_) | RdbValue::List(_) | RdbValue::Stream(_) | RdbValue::Json(_) => {}
        }
        Ok(())
    }

    /// Returns the last part's value if reading it required decoding it, as for a stream.
    pub fn get_decoded_value(&self) -> Option<&RdbValue<'static>> {
        self.decoded_value.as_ref()
    }

    pub fn is_string(&self) -> bool {
        self.type_byte == STRING
    }

    /// Whether the current value is a list, the only type whose parts must stay in order.
    pub fn is_list(&self) -> bool {
        matches!(self.type_byte, LIST | LIST_ZIPLIST | LIST_OF_ZIPLISTS | LIST_OF_LISTPACKS)
    }

    pub fn is_valkey_hash_with_deadlines(&self) -> bool {
        self.type_byte == VALKEY_HASH_WITH_DEADLINES
    }

    fn record_fields(&mut self, fields: &[Field]) -> Result<()> {
        let decoder = &mut self.decoder;
        for field in fields {
            let length = match *field {
                Field::Fixed(length) => length as u64,
                Field::Length => decoder.read_length().map(|_| 0)?,
                Field::TextScore => match decoder.read_array()? {
                    [253..=255] => 0,
                    [length] => length.into(),
                },
                Field::String => match decoder.read_array()? {
                    [encoding @ 0xc0..=0xc2] => 1 << (encoding & 3),
                    [0xc3] => (decoder.read_length()?, decoder.read_length()?).0,
                    [first_byte] => decoder.finish_length(first_byte)?,
                },
            };
            if length > MAX_STRING_BYTES {
                return Err(RdbError::Invalid("string length: the limit is 512 MiB"));
            }
            decoder.input.take_bytes(length as usize)?;
        }
        Ok(())
    }

    fn read_module_metadata(&mut self) -> Result<FileEntry> {
        let name = module::decode_name(self.decoder.read_length()?);
        self.skip_module_fields().map(|()| FileEntry::ModuleMetadata(name))
    }

    fn skip_module_fields(&mut self) -> Result<()> {
        loop {
            let field = match self.decoder.read_length()? {
                module::END => return Ok(()),
                module::SIGNED | module::UNSIGNED => Field::Length,
                module::FLOAT => Field::Fixed(4),
                module::DOUBLE => Field::Fixed(8),
                module::STRING => Field::String,
                _ => return Err(RdbError::Invalid("module field")),
            };
            self.record_fields(&[field])?;
            self.decoder.input.restart_recording();
        }
    }
}
