//! INCREX: an increment with bounds and an expiry.

use rustc_apfloat::Float;
use tercet_data::ExpiryUpdate;
use tercet_resp::ReplyWriter;

use super::expiry::ExpiryOption;
use super::key::delete_key;
use crate::arguments::{Options, parse_integer};
use crate::long_double::{LongDouble, format_sum, parse_float};
use crate::{CommandError, CommandResult, Context, EventClasses};

trait Number: Copy + PartialOrd {
    /// Completes "is not".
    const DESCRIPTION: &str;
    const EVENT: &str;

    /// The default bounds.
    fn get_limits() -> [Self; 2];
    fn parse_text(text: &[u8]) -> CommandResult<Self>;
    /// The result can exceed the limits.
    fn add_number(self, other: Self) -> Self;
    /// `None` if the result exceeds the limits.
    fn subtract_number(self, other: Self) -> Option<Self>;
    fn format_text(self) -> CommandResult<String>;
    fn write_reply(self, reply: &mut ReplyWriter) -> CommandResult;
}

impl Number for i128 {
    const DESCRIPTION: &str = "an integer or out of range";
    const EVENT: &str = "incrby";

    fn get_limits() -> [Self; 2] {
        [i64::MIN.into(), i64::MAX.into()]
    }

    fn parse_text(text: &[u8]) -> CommandResult<Self> {
        parse_integer(text).map(Self::from)
    }

    fn add_number(self, other: Self) -> Self {
        self + other
    }

    fn subtract_number(self, other: Self) -> Option<Self> {
        i64::try_from(self - other).ok().map(Self::from)
    }

    fn format_text(self) -> CommandResult<String> {
        Ok(itoa::Buffer::new().format(self as i64).to_owned())
    }

    fn write_reply(self, reply: &mut ReplyWriter) -> CommandResult {
        reply.write_integer(self as i64);
        Ok(())
    }
}

impl Number for LongDouble {
    const DESCRIPTION: &str = "a valid float";
    const EVENT: &str = "incrbyfloat";

    fn get_limits() -> [Self; 2] {
        [-Self::largest(), Self::largest()]
    }

    fn parse_text(text: &[u8]) -> CommandResult<Self> {
        parse_float(text)
    }

    fn add_number(self, other: Self) -> Self {
        (self + other).value
    }

    fn subtract_number(self, other: Self) -> Option<Self> {
        Some((self - other).value).filter(|difference| difference.is_finite())
    }

    fn format_text(self) -> CommandResult<String> {
        format_sum(self, Self::ZERO)
    }

    fn write_reply(self, reply: &mut ReplyWriter) -> CommandResult {
        reply.write_double_text(&self.format_text()?);
        Ok(())
    }
}

#[derive(Default)]
struct Request<'a> {
    is_float: bool,
    increment: Option<&'a [u8]>,
    bounds: [Option<&'a [u8]>; 2],
    saturates: bool,
    expiry: ExpiryOption<'a>,
    keeps_existing_deadline: bool,
}

impl<'a> Request<'a> {
    fn parse(mut options: Options<'a>) -> CommandResult<Self> {
        let mut request = Self::default();
        while let Some(keyword) = options.take_keyword() {
            let is_repeated = match &*keyword {
                b"BYINT" | b"BYFLOAT" => {
                    request.is_float = &*keyword == b"BYFLOAT";
                    request.increment.replace(options.take_operand()?).is_some()
                }
                b"LBOUND" => request.bounds[0].replace(options.take_operand()?).is_some(),
                b"UBOUND" => request.bounds[1].replace(options.take_operand()?).is_some(),
                b"SATURATE" => std::mem::replace(&mut request.saturates, true),
                b"ENX" => std::mem::replace(&mut request.keeps_existing_deadline, true),
                keyword => {
                    let has_expiry = request.expiry != ExpiryOption::Unspecified;
                    request.expiry.parse_option(keyword, &mut options, ExpiryOption::Persist)?;
                    has_expiry
                }
            };
            if is_repeated {
                return Err(CommandError::Syntax);
            }
        }
        if request.keeps_existing_deadline && request.expiry == ExpiryOption::Persist {
            return Err(CommandError::Syntax);
        }
        Ok(request)
    }

    fn execute<N: Number>(&self, context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
        let parse_operand = |name: &str, text| {
            N::parse_text(text).map_err(|_| format!("{name} is not {}", N::DESCRIPTION))
        };
        let (key, [min, max], zero) = (arguments[1], N::get_limits(), N::parse_text(b"0")?);
        let increment = parse_operand("Increment", self.increment.unwrap_or(b"1"))?;
        if increment < min || increment > max {
            return Err("BYFLOAT increment cannot be Infinity".into());
        }
        let lower = self.bounds[0].map_or(Ok(min), |text| parse_operand("LBOUND", text))?;
        let upper = self.bounds[1].map_or(Ok(max), |text| parse_operand("UBOUND", text))?;
        if lower > upper {
            return Err("LBOUND can't be greater than UBOUND".into());
        }
        if self.keeps_existing_deadline && self.expiry == ExpiryOption::Unspecified {
            return Err("ENX flag requires an expiration".into());
        }
        let expiry = self.expiry.resolve_update(1, context, arguments)?;

        let old_value = context.transaction.get_string(key)?.map_or(Ok(zero), N::parse_text)?;
        let sum = old_value.add_number(increment);
        let bound = (sum < lower).then_some(lower).or((sum > upper).then_some(upper));
        let new_value = match bound {
            Some(_) if !self.saturates => old_value,
            bound => bound.unwrap_or(sum),
        };
        let difference = new_value.subtract_number(old_value);
        context.reply.write_array_header(2);
        new_value.write_reply(&mut context.reply)?;
        difference.ok_or("applied increment would overflow")?.write_reply(&mut context.reply)?;
        if bound.is_some() && !self.saturates {
            return Ok(());
        }

        let old_deadline_ms =
            context.transaction.get_metadata(key)?.and_then(|key| key.deadline_ms);
        let expiry = expiry.filter(|_| !self.keeps_existing_deadline || old_deadline_ms.is_none());
        let event = match expiry {
            Some(ExpiryUpdate::At(deadline_ms)) if deadline_ms as i64 <= context.get_now_ms() => {
                return delete_key(context, key).map(drop);
            }
            Some(ExpiryUpdate::At(_)) => Some("expire"),
            Some(ExpiryUpdate::Clear) => old_deadline_ms.map(|_| "persist"),
            _ => None,
        };
        let (text, expiry) = (new_value.format_text()?, expiry.unwrap_or(ExpiryUpdate::Keep));
        context.transaction.set_string(key, text.as_bytes(), expiry)?;
        context.emit_event(EventClasses::STRING, N::EVENT, key);
        context.emit_events(EventClasses::GENERIC, event.as_slice(), key);
        Ok(())
    }
}

pub(crate) fn execute_increx(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    match Request::parse(Options::new(&arguments[2..]))? {
        request if request.is_float => request.execute::<LongDouble>(context, arguments),
        request => request.execute::<i128>(context, arguments),
    }
}
