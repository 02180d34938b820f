//! Values of modules. RedisJSON and Valkey JSON both store a document as the type `ReJSON-RL`.

use std::io::Read;

use tercet_data::json::PackedValue;

use crate::decoder::Decoder;
use crate::encoder::Encoder;
use crate::{RdbError, Result, cbor, format};

// Each field of a module's value follows one of these.
pub(crate) const END: u64 = 0;
pub(crate) const SIGNED: u64 = 1;
pub(crate) const UNSIGNED: u64 = 2;
pub(crate) const FLOAT: u64 = 3;
pub(crate) const DOUBLE: u64 = 4;
pub(crate) const STRING: u64 = 5;

const NAME_ALPHABET: &[u8; 64] =
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const VERSION_BITS: u32 = 10;
/// `ReJSON-RL` in encoding version 3, whose only field is the document's text.
const JSON_ID: u64 = 0x45e2_5238_df91_2c03;
/// Version 4 has the document as CBOR instead.
const CBOR_JSON_ID: u64 = JSON_ID + 1;

/// An ID has nine characters of 6 bits, and then the encoding version.
pub(crate) fn decode_name(id: u64) -> String {
    (0..9).map(|index| char::from(NAME_ALPHABET[(id >> (58 - 6 * index)) as usize % 64])).collect()
}

impl<R: Read> Decoder<R> {
    /// Reads a module's value, which must be a document.
    pub(crate) fn read_json(&mut self) -> Result<PackedValue> {
        let id = self.read_length()?;
        if id != JSON_ID && id != CBOR_JSON_ID {
            let version = (id % (1 << VERSION_BITS)) as u16;
            return Err(RdbError::UnsupportedModuleType { name: decode_name(id), version });
        }
        self.expect_field(STRING)?;
        let bytes = self.read_string()?;
        self.expect_field(END)?;
        if id == JSON_ID {
            return Ok(PackedValue::parse(&bytes)?);
        }
        self.charge_expansion(bytes.len() as u64 * cbor::MAX_TEXT_RATIO)?;
        Ok(PackedValue::parse(cbor::convert_to_text(&bytes)?.as_bytes())?)
    }

    fn expect_field(&mut self, expected: u64) -> Result<()> {
        (self.read_length()? == expected).then_some(()).ok_or(RdbError::Invalid("module field"))
    }
}

impl Encoder {
    pub(crate) fn write_json(&mut self, document: &PackedValue) {
        self.output.push(format::MODULE);
        self.write_length(JSON_ID);
        self.write_length(STRING);
        self.write_string(document.as_value().to_string().as_bytes());
        self.write_length(END);
    }
}
