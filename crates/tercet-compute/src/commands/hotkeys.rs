//! The options of HOTKEYS START.

use std::ops::RangeInclusive;
use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::SLOT_COUNT;

use super::keyspace::parse_slot;
use super::{parse_integer, parse_keyword};
use crate::key_profile::{MAX_KEY_COUNT, ProfileOptions};

pub(super) fn parse_profile_options(mut operands: &[&[u8]]) -> CommandResult<ProfileOptions> {
    let mut options = ProfileOptions {
        has_metrics: [false; 2],
        key_count: 10,
        duration: Duration::MAX,
        sample_ratio: 1,
        slots: None,
    };
    while !operands.is_empty() {
        let Some(&[keyword, number]) = operands.split_off(..2) else {
            return Err(CommandError::Syntax);
        };
        let keyword = parse_keyword(keyword);
        let parse_number = |range: RangeInclusive<usize>| {
            let number = parse_integer(number).ok().and_then(|number| number.try_into().ok());
            number.filter(|number| range.contains(number)).ok_or_else(|| {
                let (name, (min, max)) = (keyword.to_uppercase(), range.into_inner());
                format!("{name} must be between {min} and {max}")
            })
        };
        match &*keyword {
            "metrics" => {
                for name in
                    operands.split_off(..parse_number(1..=2)?).ok_or(CommandError::Syntax)?
                {
                    let metric =
                        ["cpu", "net"].iter().position(|known| *known == &*parse_keyword(name));
                    options.has_metrics[metric.ok_or("METRICS must be CPU or NET")?] = true;
                }
            }
            "count" => options.key_count = parse_number(1..=MAX_KEY_COUNT)?,
            "duration" => {
                options.duration = Duration::from_secs(parse_number(1..=1_000_000)? as u64)
            }
            "sample" => options.sample_ratio = parse_number(1..=i32::MAX as usize)? as u32,
            "slots" => {
                let slots = operands
                    .split_off(..parse_number(1..=SLOT_COUNT)?)
                    .ok_or(CommandError::Syntax)?;
                let slots = slots
                    .iter()
                    .map(|slot| Ok(parse_slot(slot)?.ok_or("Invalid or out of range slot")?));
                options.slots = Some(slots.collect::<CommandResult<_>>()?);
            }
            _ => return Err(CommandError::Syntax),
        }
    }
    if options.has_metrics == [false; 2] {
        Err("METRICS parameter is required".into())
    } else {
        Ok(options)
    }
}
