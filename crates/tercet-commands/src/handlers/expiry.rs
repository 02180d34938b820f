//! Key expiry, and the time arguments that other families share.

use tercet_data::ExpiryUpdate;

use crate::arguments::{Keyword, Options, get_command_name, parse_integer};
use crate::{CommandError, CommandResult, Context, EventClasses};

/// How a command expresses a deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimeFormat {
    Seconds,
    Milliseconds,
    UnixSeconds,
    UnixMilliseconds,
}

impl TimeFormat {
    fn get_scale_and_origin(self, now_ms: i64) -> (i64, i64) {
        match self {
            Self::Seconds => (1000, now_ms),
            Self::Milliseconds => (1, now_ms),
            Self::UnixSeconds => (1000, 0),
            Self::UnixMilliseconds => (1, 0),
        }
    }

    /// Parses a `time` of at least `minimum` to Unix milliseconds. `arguments` names the command.
    #[inline]
    pub(super) fn parse_deadline(
        self,
        time: &[u8],
        minimum: i64,
        context: &Context,
        arguments: &[&[u8]],
    ) -> CommandResult<i64> {
        let time = parse_integer(time)?;
        if time > 0 && matches!(self, Self::Seconds | Self::Milliseconds) {
            context.has_relative_deadline.set(true);
        }
        // A lifetime must not be cut short if the clock is in doubt, but a deletion is immediate.
        let margin_ms = if time > 0 { context.clock_uncertainty_ms } else { 0 };
        let now_ms = (context.transaction.now_ms() + margin_ms) as i64;
        let (scale, origin_ms) = self.get_scale_and_origin(now_ms);
        let deadline_ms =
            time.checked_mul(scale).and_then(|time_ms| time_ms.checked_add(origin_ms));
        deadline_ms.filter(|_| time >= minimum).ok_or_else(|| build_invalid_time_error(arguments))
    }

    /// Returns the reply of TTL and its variants: -2 if absent, -1 if there is no deadline.
    pub(super) fn format_deadline(self, deadline_ms: Option<Option<u64>>, now_ms: i64) -> i64 {
        let (scale, origin_ms) = self.get_scale_and_origin(now_ms);
        let (scale, origin_ms) = (scale as u64, origin_ms as u64);
        match deadline_ms {
            None => -2,
            Some(None) => -1,
            Some(Some(deadline_ms)) => {
                ((deadline_ms.saturating_sub(origin_ms) + scale / 2) / scale) as i64
            }
        }
    }
}

pub(super) fn build_invalid_time_error(arguments: &[&[u8]]) -> CommandError {
    format!("invalid expire time in '{}' command", get_command_name(arguments)).into()
}

/// The mutually exclusive expiry options of SET, GETEX, HSETEX and HGETEX.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum ExpiryOption<'a> {
    #[default]
    Unspecified,
    KeepTtl,
    Persist,
    Time(TimeFormat, &'a [u8]),
}

impl<'a> ExpiryOption<'a> {
    /// Parses the option named `keyword`. `allowed_flag` is `KeepTtl` or `Persist`.
    #[inline]
    pub(super) fn parse_option(
        &mut self,
        keyword: &[u8],
        options: &mut Options<'a>,
        allowed_flag: Self,
    ) -> CommandResult {
        let option = match keyword {
            b"EX" => Self::Time(TimeFormat::Seconds, options.take_operand()?),
            b"PX" => Self::Time(TimeFormat::Milliseconds, options.take_operand()?),
            b"EXAT" => Self::Time(TimeFormat::UnixSeconds, options.take_operand()?),
            b"PXAT" => Self::Time(TimeFormat::UnixMilliseconds, options.take_operand()?),
            b"KEEPTTL" if allowed_flag == Self::KeepTtl => allowed_flag,
            b"PERSIST" if allowed_flag == Self::Persist => allowed_flag,
            _ => return Err(CommandError::Syntax),
        };
        // An option may be repeated, but not combined with another.
        match (std::mem::replace(self, option), option) {
            (Self::Unspecified, _) => Ok(()),
            (Self::Time(old_format, _), Self::Time(new_format, _)) if old_format == new_format => {
                Ok(())
            }
            (old_option, _) if old_option == option => Ok(()),
            _ => Err(CommandError::Syntax),
        }
    }

    /// Validates the time, which must be at least `minimum`. Returns `None` if unspecified.
    #[inline]
    pub(super) fn resolve_update(
        self,
        minimum: i64,
        context: &Context,
        arguments: &[&[u8]],
    ) -> CommandResult<Option<ExpiryUpdate>> {
        Ok(match self {
            Self::Unspecified => None,
            Self::KeepTtl => Some(ExpiryUpdate::Keep),
            Self::Persist => Some(ExpiryUpdate::Clear),
            Self::Time(format, time) => Some(ExpiryUpdate::At(
                format.parse_deadline(time, minimum, context, arguments)? as u64,
            )),
        })
    }
}

/// The options `NX`, `XX`, `GT` and `LT`.
#[derive(Clone, Copy, Default)]
pub(super) struct UpdateConditions {
    pub(super) if_absent: bool,
    pub(super) if_present: bool,
    pub(super) if_greater: bool,
    pub(super) if_less: bool,
}

impl UpdateConditions {
    /// Returns whether `keyword` is one of the four options.
    pub(super) fn parse_option(&mut self, keyword: &[u8]) -> bool {
        match keyword {
            b"NX" => self.if_absent = true,
            b"XX" => self.if_present = true,
            b"GT" => self.if_greater = true,
            b"LT" => self.if_less = true,
            _ => return false,
        }
        true
    }

    pub(super) fn parse_expiry_options(options: &[&[u8]]) -> CommandResult<Self> {
        let mut conditions = Self::default();
        if let Some(option) =
            options.iter().find(|option| !conditions.parse_option(&Keyword::new(option)))
        {
            return Err(format!("Unsupported option {}", String::from_utf8_lossy(option)).into());
        }
        if conditions.if_absent
            && (conditions.if_present || conditions.if_greater || conditions.if_less)
        {
            return Err("NX and XX, GT or LT options at the same time are not compatible".into());
        }
        if conditions.if_greater && conditions.if_less {
            return Err("GT and LT options at the same time are not compatible".into());
        }
        Ok(conditions)
    }

    /// A missing deadline compares as infinitely late.
    pub(super) fn allows_deadline(
        self,
        old_deadline_ms: Option<u64>,
        new_deadline_ms: i64,
    ) -> bool {
        match old_deadline_ms {
            None => !self.if_present && !self.if_greater,
            Some(old_deadline_ms) => {
                self.allows_replacement(old_deadline_ms as i64, new_deadline_ms)
            }
        }
    }

    pub(super) fn allows_replacement<T: PartialOrd>(self, old_value: T, new_value: T) -> bool {
        !self.if_absent
            && (!self.if_greater || new_value > old_value)
            && (!self.if_less || new_value < old_value)
    }
}

/// Returns `None` if `key` is absent, else its optional deadline.
fn get_deadline(context: &mut Context, key: &[u8]) -> CommandResult<Option<Option<u64>>> {
    Ok(context.transaction.get_metadata(key)?.map(|metadata| metadata.deadline_ms))
}

/// Sets the deadline of `key`, or deletes it if the deadline has passed. Returns whether it existed.
pub(super) fn set_deadline(
    context: &mut Context,
    key: &[u8],
    deadline_ms: u64,
) -> CommandResult<bool> {
    let was_present = context.transaction.set_deadline(key, Some(deadline_ms))?;
    if was_present {
        let event = if deadline_ms <= context.transaction.now_ms() { "del" } else { "expire" };
        context.emit_event(EventClasses::GENERIC, event, key);
    }
    Ok(was_present)
}

/// Removes the deadline of `key`. Returns whether it had one.
pub(super) fn clear_deadline(context: &mut Context, key: &[u8]) -> CommandResult<bool> {
    let has_deadline = get_deadline(context, key)?.flatten().is_some();
    if has_deadline {
        context.transaction.set_deadline(key, None)?;
        context.emit_event(EventClasses::GENERIC, "persist", key);
    }
    Ok(has_deadline)
}

pub(crate) fn execute_expire(
    context: &mut Context,
    arguments: &[&[u8]],
    format: TimeFormat,
) -> CommandResult {
    let key = arguments[1];
    let conditions = UpdateConditions::parse_expiry_options(&arguments[3..])?;
    let deadline_ms = format.parse_deadline(arguments[2], i64::MIN, context, arguments)?;
    let is_allowed = arguments.len() == 3
        || conditions.allows_deadline(get_deadline(context, key)?.flatten(), deadline_ms);
    let is_updated = is_allowed && set_deadline(context, key, deadline_ms.max(0) as u64)?;
    context.reply.write_count(is_updated.into());
    Ok(())
}

pub(crate) fn execute_ttl(
    context: &mut Context,
    arguments: &[&[u8]],
    format: TimeFormat,
) -> CommandResult {
    let time = format.format_deadline(get_deadline(context, arguments[1])?, context.get_now_ms());
    context.reply.write_integer(time);
    Ok(())
}

pub(crate) fn execute_persist(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let is_updated = clear_deadline(context, arguments[1])?;
    context.reply.write_count(is_updated.into());
    Ok(())
}
