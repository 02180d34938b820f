//! The conditions of SET and DELEX, and the other string commands of Redis 8.4: DIGEST and MSETEX.

use tercet_data::AccessError;
use xxhash_rust::xxh3::xxh3_64;

use super::expiry::ExpiryOption;
use super::key::delete_key;
use super::string::set_string;
use crate::arguments::{Keyword, Options, parse_count};
use crate::{CommandError, CommandResult, Context};

const DIGEST_LENGTH: usize = 16;

fn compute_digest(value: &[u8]) -> String {
    format!("{:016x}", xxh3_64(value))
}

/// `IFEQ`, `IFNE`, `IFDEQ` or `IFDNE`, with its operand.
#[derive(Clone, Copy)]
pub(super) struct Comparison<'a> {
    operand: &'a [u8],
    is_digest: bool,
    expects_equality: bool,
}

impl<'a> Comparison<'a> {
    pub(super) fn parse(keyword: &[u8], options: &mut Options<'a>) -> CommandResult<Self> {
        let (is_digest, expects_equality) = match keyword {
            b"IFEQ" => (false, true),
            b"IFNE" => (false, false),
            b"IFDEQ" => (true, true),
            b"IFDNE" => (true, false),
            _ => return Err(CommandError::Syntax),
        };
        let operand = options.take_operand()?;
        if is_digest && operand.len() != DIGEST_LENGTH {
            return Err(format!("must be exactly {DIGEST_LENGTH} hexadecimal characters").into());
        }
        Ok(Self { operand, is_digest, expects_equality })
    }

    /// An absent key equals nothing.
    pub(super) fn accepts_value(self, value: Option<&[u8]>) -> bool {
        let is_equal = value.is_some_and(|value| match self.is_digest {
            true => compute_digest(value).as_bytes().eq_ignore_ascii_case(self.operand),
            false => value == self.operand,
        });
        is_equal == self.expects_equality
    }
}

pub(crate) fn execute_digest(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let digest = context.transaction.get_string(arguments[1])?.map(compute_digest);
    context.reply.write_optional_bulk(digest);
    Ok(())
}

pub(crate) fn execute_delex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let is_allowed = match arguments[2..] {
        [] => true,
        [keyword, _] => {
            let operand = &mut Options::new(&arguments[3..]);
            let comparison = Comparison::parse(&Keyword::new(keyword), operand)?;
            match context.transaction.get_string(arguments[1]) {
                Err(AccessError::WrongType) => {
                    return Err("Key should be of string type if conditions are specified".into());
                }
                value => comparison.accepts_value(value?),
            }
        }
        _ => return Err(CommandError::WrongArity("delex")),
    };
    let is_deleted = is_allowed && delete_key(context, arguments[1])?;
    context.reply.write_count(is_deleted.into());
    Ok(())
}

pub(crate) fn execute_msetex(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key_count = parse_count(arguments[1], 1, "invalid numkeys value")?;
    let mut options = Options::new(&arguments[2..]);
    let pairs = options.take_operands(key_count.saturating_mul(2));
    let (pairs, _) = pairs.map_err(|_| "wrong number of key-value pairs")?.as_chunks();
    let (mut expects_keys, mut expiry) = (None, ExpiryOption::Unspecified);
    while let Some(keyword) = options.take_keyword() {
        match &*keyword {
            b"NX" if expects_keys != Some(true) => expects_keys = Some(false),
            b"XX" if expects_keys != Some(false) => expects_keys = Some(true),
            keyword => expiry.parse_option(keyword, &mut options, ExpiryOption::KeepTtl)?,
        }
    }
    let expiry = expiry.resolve_update(1, context, arguments)?;
    for [key, _] in pairs {
        if expects_keys == Some(!context.transaction.contains_key(key)?) {
            context.reply.write_count(0);
            return Ok(());
        }
    }
    context.reply.write_count(1);
    pairs.iter().try_for_each(|[key, value]| set_string(context, key, value, expiry))
}
