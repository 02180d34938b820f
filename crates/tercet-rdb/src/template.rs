//! Hashes of Redis 8.10 and later whose field names are kept apart, in a *template*.

use std::collections::BTreeMap;
use std::io::Read;

use crate::decoder::Decoder;
use crate::format::*;
use crate::packed::{decode_listpack, parse_number};
use crate::{Bytes, HashField, RdbError, RdbValue, Result};

const INVALID_TEMPLATE: RdbError = RdbError::Invalid("hash template");

/// The field names of a file's templates, by ID.
pub(crate) type Templates = BTreeMap<u64, Vec<Bytes<'static>>>;

fn combine_fields(
    names: &[Bytes<'static>],
    values: impl ExactSizeIterator<Item = Bytes<'static>>,
) -> Result<RdbValue<'static>> {
    if names.is_empty() || names.len() != values.len() {
        return Err(INVALID_TEMPLATE);
    }
    let fields = names.iter().cloned().zip(values);
    Ok(RdbValue::Hash(
        fields.map(|(name, value)| HashField { name, value, deadline_ms: None }).collect(),
    ))
}

impl<R: Read> Decoder<R> {
    fn read_strings(&mut self, count: usize) -> Result<Vec<Bytes<'static>>> {
        (0..count).map(|_| self.read_string()).collect()
    }

    /// Reads a hash that includes its template, as in a payload.
    pub(crate) fn read_hash_with_template(&mut self, type_byte: u8) -> Result<RdbValue<'static>> {
        let names = match self.read_length()? {
            0 => self.read_packed(decode_listpack)?,
            1 => self.read_sequence(Self::read_string)?,
            _ => return Err(INVALID_TEMPLATE),
        };
        if type_byte == HASH_ARRAY_WITH_TEMPLATE {
            return combine_fields(&names, self.read_strings(names.len())?.into_iter());
        }
        // The first element is the ID that the template had in its server.
        combine_fields(&names, self.read_packed(decode_listpack)?.into_iter().skip(1))
    }

    pub(crate) fn read_hash_by_template_id(
        &mut self,
        type_byte: u8,
        templates: &Templates,
    ) -> Result<RdbValue<'static>> {
        let find_names = |id| templates.get(&id).ok_or(INVALID_TEMPLATE);
        if type_byte == HASH_ARRAY_BY_TEMPLATE_ID {
            let names = find_names(self.read_length()?)?;
            return combine_fields(names, self.read_strings(names.len())?.into_iter());
        }
        let mut elements = decode_listpack(&self.read_string()?)?.into_iter();
        let names = find_names(parse_number(&elements.next().ok_or(INVALID_TEMPLATE)?)?)?;
        combine_fields(names, elements)
    }
}
