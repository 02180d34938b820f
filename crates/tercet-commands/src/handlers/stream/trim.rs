//! The trimming options of XADD and XTRIM.

use tercet_data::stream::{MAX_CHUNK_ENTRY_COUNT, Stream, StreamDelta, StreamId};

use super::apply_delta;
use super::deduplication::MessageOption;
use super::id::parse_id;
use super::references::{Deletion, ReferencePolicy};
use crate::arguments::{Keyword, Options, parse_integer};
use crate::{CommandResult, Context, EventClasses};

const DEFAULT_LIMIT: usize = 100 * MAX_CHUNK_ENTRY_COUNT;

#[derive(Clone, Copy)]
enum Threshold {
    MaxLength(usize),
    MinId(StreamId),
}

#[derive(Default)]
pub(super) struct TrimOptions {
    threshold: Option<Threshold>,
    /// Whether only whole chunks are removed.
    is_approximate: bool,
    limit: Option<usize>,
    policy: Option<ReferencePolicy>,
}

impl TrimOptions {
    pub(super) fn parse(mut options: Options) -> CommandResult<Self> {
        let mut parsed = Self::default();
        while parsed.parse_option(&mut options)? {}
        options.expect_end()?;
        if parsed.threshold.is_none() && parsed.limit.unwrap_or(0) == 0 {
            return Err("syntax error, XTRIM must be called with a trimming strategy".into());
        }
        parsed.check_limit().map(|()| parsed)
    }

    /// Consumes the next option and returns true if it concerns trimming.
    pub(super) fn parse_option(&mut self, options: &mut Options) -> CommandResult<bool> {
        let parse_size = |argument, name| -> CommandResult<usize> {
            usize::try_from(parse_integer(argument)?)
                .map_err(|_| format!("The {name} argument must be >= 0.").into())
        };
        if self.policy.is_none()
            && let Some(keyword) = options.remaining.first()
            && let Some(policy) = ReferencePolicy::from_keyword(&Keyword::new(keyword))
        {
            self.policy = Some(policy);
            return options.take_operand().map(|_| true);
        }
        let [keyword, first_operand, ..] = *options.remaining else {
            return Ok(false);
        };
        match &*Keyword::new(keyword) {
            b"LIMIT" => self.limit = Some(parse_size(options.take_operands(2)?[1], "LIMIT")?),
            b"MAXLEN" | b"MINID" if self.threshold.is_some() => {
                return Err("syntax error, MAXLEN and MINID options at the same time are not \
                            compatible"
                    .into());
            }
            keyword @ (b"MAXLEN" | b"MINID") => {
                let has_operator =
                    matches!(first_operand, b"~" | b"=") && options.remaining.len() > 2;
                self.is_approximate = has_operator && first_operand == b"~";
                options.take_operands(1 + usize::from(has_operator))?;
                self.threshold = Some(match (keyword, options.take_operand()?) {
                    (b"MAXLEN", length) => Threshold::MaxLength(parse_size(length, "MAXLEN")?),
                    (_, id) => Threshold::MinId(parse_id(id)?),
                });
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    pub(super) fn check_limit(&self) -> CommandResult {
        let requirement = match self.limit {
            Some(1..) if self.threshold.is_none() => "specifying a trimming strategy",
            Some(_) if !self.is_approximate => "the special ~ option",
            _ => return Ok(()),
        };
        Err(format!("syntax error, LIMIT cannot be used without {requirement}").into())
    }

    fn count_removable_entries(&self, stream: &Stream, threshold: Threshold) -> usize {
        let limit = match (self.is_approximate, threshold) {
            (false, Threshold::MaxLength(length)) => return stream.len().saturating_sub(length),
            (false, Threshold::MinId(id)) => {
                return stream.iter_from(StreamId::MIN).take_while(|entry| entry.id < id).count();
            }
            (true, _) => self.limit.unwrap_or(DEFAULT_LIMIT),
        };
        let mut removable_count = 0;
        for (entry_count, last_id) in stream.iter_chunk_bounds() {
            let next_count = removable_count + entry_count;
            let is_removable = match threshold {
                Threshold::MaxLength(length) => stream.len() - next_count >= length,
                Threshold::MinId(id) => last_id < id,
            };
            if !is_removable || (limit > 0 && next_count > limit) {
                break;
            }
            removable_count = next_count;
        }
        removable_count
    }

    fn get_deletion_limit(&self) -> usize {
        match self.limit {
            None if self.is_approximate => DEFAULT_LIMIT,
            None | Some(0) => usize::MAX,
            Some(limit) => limit,
        }
    }

    /// Deletes entries one by one, since `policy` can spare any of them. Returns their number.
    fn delete_entries(
        &self,
        context: &mut Context,
        key: &[u8],
        threshold: Threshold,
        policy: ReferencePolicy,
    ) -> CommandResult<usize> {
        let limit = self.get_deletion_limit();
        let (mut next_id, mut count) = (Some(StreamId::MIN), 0);
        let old_metadata = context.transaction.get_stream(key)?.map(Stream::get_metadata);
        while count < limit
            && let Some(stream) = context.transaction.get_stream(key)?
            && let Some(id) = next_id.and_then(|id| Some(stream.iter_from(id).next()?.id))
            && match threshold {
                Threshold::MaxLength(length) => stream.len() > length,
                Threshold::MinId(min_id) => id < min_id,
            }
        {
            count += usize::from(policy.delete_entry(context, key, id)? == Deletion::Deleted);
            next_id = id.get_successor();
        }
        // Unlike XDEL, trimming does not raise `max_deleted_id`.
        if let Some(metadata) = old_metadata.filter(|_| count > 0) {
            apply_delta(context, key, StreamDelta::SetMetadata(metadata))?;
        }
        Ok(count)
    }

    /// Returns the number of removed entries.
    pub(super) fn trim_stream(&self, context: &mut Context, key: &[u8]) -> CommandResult<usize> {
        let Some(threshold) = self.threshold else {
            return Ok(0);
        };
        let count = match self.policy.unwrap_or_default() {
            ReferencePolicy::Keep => {
                let stream = context.transaction.get_stream(key)?;
                let count =
                    stream.map_or(0, |stream| self.count_removable_entries(stream, threshold));
                if count > 0 {
                    apply_delta(context, key, StreamDelta::Trim(count))?;
                }
                count
            }
            policy => self.delete_entries(context, key, threshold, policy)?,
        };
        if count > 0 {
            context.emit_event(EventClasses::STREAM, "xtrim", key);
        }
        Ok(count)
    }
}

/// Returns an upper bound of the entries that XADD or XTRIM deletes one by one.
pub(crate) fn estimate_deletion_count(stream: &Stream, arguments: &[&[u8]]) -> usize {
    let (mut trim, mut options, mut message) =
        (TrimOptions::default(), Options::new(&arguments[2..]), None);
    while trim.parse_option(&mut options) == Ok(true)
        || options.take_flag("NOMKSTREAM")
        || MessageOption::parse_into(&mut message, &mut options) == Ok(true)
    {}
    // XADD adds an entry first.
    let count = 1 + match (trim.threshold, trim.policy.unwrap_or_default()) {
        (None, _) | (_, ReferencePolicy::Keep) => return 0,
        (Some(Threshold::MaxLength(length)), _) => stream.len().saturating_sub(length),
        (Some(Threshold::MinId(id)), _) => stream.estimate_count_before(id),
    };
    // ACKED keeps the entries that a group has yet to read.
    let positions = stream.get_groups().values().map(|group| group.position.last_delivered_id);
    let read_id =
        positions.min().filter(|_| trim.policy == Some(ReferencePolicy::RequireAcknowledgement));
    let read_count = read_id.map_or(usize::MAX, |id| 1 + stream.estimate_count_before(id));
    count.min(read_count).min(trim.get_deletion_limit())
}
