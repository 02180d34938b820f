//! Converts the CBOR (RFC 8949) in which RedisJSON 8.8 stores a document to JSON text. An array of
//! numbers can be a typed array (RFC 8746).

use std::fmt::Write;

use ciborium_ll::{Decoder, Header, simple};
use half::{bf16, f16};
use tercet_data::json::{JsonError, MAX_DEPTH, Value};

use crate::{RdbError, Result};

/// The most text for one byte, as for a float of 16 bits that is written without an exponent.
pub(crate) const MAX_TEXT_RATIO: u64 = 12;
/// RedisJSON's own tag for an array of `bf16`.
const BRAIN_FLOAT_TAG: u64 = 0x10000;
const INVALID_DOCUMENT: RdbError = RdbError::Invalid("CBOR document");

type ElementDecoder = fn(u64) -> Value<'static>;

pub(crate) fn convert_to_text(input: &[u8]) -> Result<String> {
    let mut converter = Converter { input, text: String::new() };
    converter.convert_item(0)?;
    converter.input.is_empty().then_some(converter.text).ok_or(INVALID_DOCUMENT)
}

/// Returns the number with the fewest digits that `narrow` turns into `exact`, which JSON.GET shows.
fn find_shortest_float(exact: f64, narrow: fn(f64) -> f64) -> f64 {
    if exact.fract() == 0.0 || !exact.is_finite() {
        return exact;
    }
    let leading_exponent = exact.abs().log10().floor() as i32;
    let scales = (0..5).map(|digit_index| 10_f64.powi(digit_index - leading_exponent));
    let mut candidates = scales.map(|scale| (exact * scale).round() / scale);
    candidates.find(|&candidate| narrow(candidate) == exact).unwrap_or(exact)
}

/// Returns the width of an element of the typed array `tag`, and its decoder. That takes the
/// element's bytes as a little-endian number.
fn find_element_format(tag: u64) -> Option<(usize, ElementDecoder)> {
    Some(match tag {
        64 => (1, |bits| Value::Integer(bits.into())),
        69 => (2, |bits| Value::Integer(bits.into())),
        70 => (4, |bits| Value::Integer(bits.into())),
        71 => (8, |bits| Value::Integer(bits.into())),
        72 => (1, |bits| Value::Integer((bits as i8).into())),
        77 => (2, |bits| Value::Integer((bits as i16).into())),
        78 => (4, |bits| Value::Integer((bits as i32).into())),
        79 => (8, |bits| Value::Integer((bits as i64).into())),
        84 => (2, |bits| {
            let exact = f16::from_bits(bits as u16).into();
            Value::Float(find_shortest_float(exact, |number| f16::from_f64(number).into()))
        }),
        BRAIN_FLOAT_TAG => (2, |bits| {
            let exact = bf16::from_bits(bits as u16).into();
            Value::Float(find_shortest_float(exact, |number| bf16::from_f64(number).into()))
        }),
        85 => (4, |bits| {
            let shortest_text = f32::from_bits(bits as u32).to_string();
            Value::Float(shortest_text.parse().expect("every float's text is valid"))
        }),
        86 => (8, |bits| Value::Float(f64::from_bits(bits))),
        _ => return None,
    })
}

struct Converter<'a> {
    input: &'a [u8],
    text: String,
}

impl<'a> Converter<'a> {
    fn read_header(&mut self) -> Result<Header> {
        Decoder::from(&mut self.input).pull().map_err(|_| INVALID_DOCUMENT)
    }

    fn take_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.input.split_off(..length).ok_or(INVALID_DOCUMENT)
    }

    fn write_scalar(&mut self, value: Value) -> Result<()> {
        match value {
            Value::Float(number) if !number.is_finite() => Err(INVALID_DOCUMENT),
            Value::Integer(number) if number < i64::MIN.into() => Err(INVALID_DOCUMENT),
            Value::String(bytes) if str::from_utf8(bytes).is_err() => Err(INVALID_DOCUMENT),
            _ => write!(self.text, "{value}").map_err(|_| INVALID_DOCUMENT),
        }
    }

    fn write_sequence(
        &mut self,
        [opening, closing]: [char; 2],
        count: usize,
        mut write_item: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.text.push(opening);
        for index in 0..count {
            self.text.extend((index > 0).then_some(','));
            write_item(self)?;
        }
        self.text.push(closing);
        Ok(())
    }

    /// A name that is no string gives invalid text, which its parser refuses.
    fn convert_item(&mut self, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH {
            return Err(JsonError::TooDeep.into());
        }
        let scalar = match self.read_header()? {
            Header::Simple(simple::NULL) => Value::Null,
            Header::Simple(simple::FALSE) => Value::Boolean(false),
            Header::Simple(simple::TRUE) => Value::Boolean(true),
            Header::Positive(number) => Value::Integer(number.into()),
            Header::Negative(number) => Value::Integer(-1 - i128::from(number)),
            Header::Float(number) => Value::Float(number),
            Header::Text(Some(length)) => Value::String(self.take_bytes(length)?),
            Header::Array(Some(count)) => {
                return self.write_sequence(['[', ']'], count, |converter| {
                    converter.convert_item(depth + 1)
                });
            }
            Header::Map(Some(count)) => {
                return self.write_sequence(['{', '}'], count, |converter| {
                    converter.convert_item(depth + 1)?;
                    converter.text.push(':');
                    converter.convert_item(depth + 1)
                });
            }
            Header::Tag(tag) => return self.convert_typed_array(tag),
            _ => return Err(INVALID_DOCUMENT),
        };
        self.write_scalar(scalar)
    }

    fn convert_typed_array(&mut self, tag: u64) -> Result<()> {
        let (width, decode) = find_element_format(tag).ok_or(INVALID_DOCUMENT)?;
        let count = match self.read_header()? {
            Header::Bytes(Some(length)) if length % width == 0 => length / width,
            _ => return Err(INVALID_DOCUMENT),
        };
        self.write_sequence(['[', ']'], count, |converter| {
            let mut bytes = [0; 8];
            bytes[..width].copy_from_slice(converter.take_bytes(width)?);
            converter.write_scalar(decode(u64::from_le_bytes(bytes)))
        })
    }
}
