//! HSCAN, SSCAN and ZSCAN, and the options that they share with SCAN.

use tercet_data::ValueType;
use tercet_resp::{DoubleBuffer, ReplyWriter};

use crate::arguments::{Options, parse_lenient_unsigned};
use crate::{CommandError, CommandResult, Context, check_glob, matches_glob};

/// The options after the cursor of a SCAN command.
#[derive(Clone, Copy, Debug)]
pub struct ScanOptions<'a> {
    pub count: usize,
    pub pattern: Option<&'a [u8]>,
    /// The `TYPE` option of SCAN.
    pub type_name: Option<&'a [u8]>,
    omits_values: bool,
}

impl<'a> ScanOptions<'a> {
    pub fn parse_cursor(argument: &[u8]) -> CommandResult<u64> {
        let cursor = match argument.first() {
            None => Some(0),
            Some(byte) if byte.is_ascii_whitespace() => None,
            Some(_) => parse_lenient_unsigned(argument),
        };
        Ok(cursor.ok_or("invalid cursor")?)
    }

    /// Parses `options` for a scan of a collection of `value_type`, or of the keyspace for `None`.
    pub fn parse(options: &'a [&'a [u8]], value_type: Option<ValueType>) -> CommandResult<Self> {
        let mut parsed = Self { count: 10, pattern: None, type_name: None, omits_values: false };
        let mut options = Options::new(options);
        while let Some(keyword) = options.take_keyword() {
            match (&*keyword, value_type) {
                (b"COUNT", _) => match options.take_integer()? {
                    count @ 1.. => parsed.count = count as usize,
                    _ => return Err(CommandError::Syntax),
                },
                (b"MATCH", _) => parsed.pattern = Some(options.take_operand()?),
                (b"TYPE", None) => parsed.type_name = Some(options.take_operand()?),
                (b"NOVALUES", Some(ValueType::Hash)) => parsed.omits_values = true,
                _ => return Err(CommandError::Syntax),
            }
        }
        parsed.pattern.map(check_glob).transpose()?;
        Ok(parsed)
    }

    /// Returns whether a key passes the `MATCH` and `TYPE` filters.
    pub fn matches_type(&self, value_type: ValueType) -> bool {
        self.type_name.is_none_or(|name| name.eq_ignore_ascii_case(value_type.name().as_bytes()))
    }

    fn matches_pattern(&self, element: &[u8]) -> bool {
        self.pattern.is_none_or(|pattern| matches_glob(pattern, element))
    }
}

pub(crate) fn execute_scan(
    context: &mut Context,
    arguments: &[&[u8]],
    value_type: ValueType,
) -> CommandResult {
    let key = arguments[1];
    let cursor = ScanOptions::parse_cursor(arguments[2])?;
    // The options are validated only if the key exists.
    let options = match context.transaction.get_metadata(key)? {
        None => &[],
        Some(metadata) if metadata.value_type == value_type => &arguments[3..],
        Some(_) => return Err(CommandError::WrongType),
    };
    let options = ScanOptions::parse(options, Some(value_type))?;

    let offset = context.reply.get_offset();
    let mut element_count = 0;
    let mut write_entry = |member: &[u8], value: Option<&[u8]>| {
        if options.matches_pattern(member) {
            for element in std::iter::once(member).chain(value.filter(|_| !options.omits_values)) {
                context.reply.write_bulk(element);
                element_count += 1;
            }
        }
    };
    let (transaction, count) = (&mut *context.transaction, options.count);
    let next_cursor = match value_type {
        ValueType::Hash => transaction
            .get_hash(key)?
            .map(|hash| hash.scan(cursor, count, |field, value| write_entry(field, Some(value)))),
        ValueType::Set => transaction
            .get_set(key)?
            .map(|set| set.scan(cursor, count, |member| write_entry(member, None))),
        _ => transaction.get_sorted_set(key)?.map(|set| {
            set.scan(cursor, count, |member, score| {
                write_entry(member, Some(DoubleBuffer::new().format(score).as_bytes()))
            })
        }),
    };
    context.reply.insert_at(offset, |reply: &mut ReplyWriter| {
        reply.write_array_header(2);
        reply.write_bulk_integer(next_cursor.unwrap_or(0));
        reply.write_array_header(element_count);
    });
    Ok(())
}
