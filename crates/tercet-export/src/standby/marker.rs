//! The value of a slot's marker key on a standby. It does no I/O.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::num::NonZeroU64;

use tercet_archive::find_export_marker;
use tercet_cluster::PromotionId;
use tercet_log::{SLOT_COUNT, Slot};
use tercet_reader::Position;

/// The `run_id` with which a promotion fences the exporters.
pub const PROMOTION_RUN_ID: u64 = 0;

/// An exporter keeps this in the marker of its first slot.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Progress {
    pub last_slot: Slot,
    /// Its slots have every write that was acknowledged before this time, by the source's clock.
    pub complete_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Contents {
    /// The source's slot as of this position.
    At(Position),
    /// Anything else, such as a part of a copy. The number is random, so that no marker repeats.
    Partial(u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Marker {
    pub role_id: NonZeroU64,
    /// Of the only process that may write to the slot.
    pub run_id: u64,
    pub contents: Contents,
    pub progress: Option<Progress>,
    /// The planned promotion that has fenced the slot. In an exporter's marker, the one to which the source had
    /// been handed over before the time of `progress`.
    pub promotion_id: Option<PromotionId>,
    /// How many parts of the next change have arrived.
    pub part_count: usize,
}

impl Contents {
    pub fn generate_partial() -> Self {
        Self::Partial(rand::random())
    }
}

impl Marker {
    /// Returns `None` for an absent marker, and for that of another role.
    pub fn parse(text: &str, role_id: NonZeroU64) -> Option<Self> {
        // The standby adds this after an effect that did not fit its key.
        let valid_text = text.trim_start_matches('!');
        let (words, part_count) = valid_text.split_once(" parts-").unwrap_or((valid_text, "0"));
        let (words, promotion_id) = match words.split_once(" promotion-") {
            Some((words, id)) => (words, Some(id.parse().ok()?)),
            None => (words, None),
        };
        let words = Vec::from_iter(words.split(' '));
        let [own_role_id, run_id, contents, progress @ ..] = &words[..] else { return None };
        let parse_id = |text| u64::from_str_radix(text, 16).ok();
        let contents = match contents.strip_prefix("partial-") {
            _ if valid_text != text => Contents::Partial(0),
            Some(number) => Contents::Partial(parse_id(number)?),
            None => Contents::At(contents.parse().ok()?),
        };
        let progress = match progress {
            [last_slot, time_ms, _] => Some(Progress {
                last_slot: last_slot.parse().ok()?,
                complete_time_ms: time_ms.parse().ok()?,
            }),
            _ => None,
        };
        (parse_id(own_role_id)? == role_id.get()).then_some(Self {
            role_id,
            run_id: parse_id(run_id)?,
            contents,
            progress,
            promotion_id,
            part_count: part_count.parse().ok()?,
        })
    }

    /// Like [`Self::parse`], for any role.
    pub fn parse_any_role(text: &str) -> Option<Self> {
        let (role_id, _) = text.trim_start_matches('!').split_once(' ')?;
        Self::parse(text, u64::from_str_radix(role_id, 16).ok()?.try_into().ok()?)
    }

    pub fn get_position(&self) -> Option<Position> {
        match self.contents {
            Contents::At(position) => Some(position),
            Contents::Partial(_) => None,
        }
    }
}

impl Display for Marker {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "{:x} {:x} ", self.role_id, self.run_id)?;
        match self.contents {
            Contents::At(position) => write!(formatter, "{position}")?,
            Contents::Partial(number) => write!(formatter, "partial-{number:x}")?,
        }
        if let Some(Progress { last_slot, complete_time_ms }) = self.progress {
            // The previous release needs the last word, and would promote without a handover if it were `true`.
            write!(formatter, " {last_slot} {complete_time_ms} false")?;
        }
        if let Some(id) = self.promotion_id {
            write!(formatter, " promotion-{id}")?;
        }
        match self.part_count {
            0 => Ok(()),
            count => write!(formatter, " parts-{count}"),
        }
    }
}

/// Returns the marker that the last of the source's `effects` on it leaves, if the source is or was a standby.
pub fn find_source_marker(slot: Slot, effects: &[u8]) -> Option<Marker> {
    Marker::parse_any_role(str::from_utf8(&find_export_marker(slot, effects)?).ok()?)
}

/// Returns the time up to which every slot is complete, according to the progress that `is_trusted` accepts.
pub fn find_complete_time_ms(
    markers: &BTreeMap<Slot, Marker>,
    is_trusted: impl Fn(&Marker) -> bool,
) -> Option<u64> {
    let mut times_ms = vec![None; SLOT_COUNT];
    for (&slot, marker) in markers {
        if let Some(Progress { last_slot, complete_time_ms }) =
            marker.progress.filter(|_| is_trusted(marker))
        {
            // The ranges of earlier exporters can overlap.
            for time_ms in times_ms.get_mut(usize::from(slot)..=last_slot.into())? {
                *time_ms = Some(complete_time_ms).max(*time_ms);
            }
        }
    }
    times_ms.into_iter().min()?
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROLE_ID: NonZeroU64 = NonZeroU64::new(0xab).unwrap();

    #[test]
    fn marker_keeps_its_encoding() {
        for text in [
            "ab 1f 57@2",
            "ab 0 partial-9",
            "ab 1f 0 8191 1799553600250 false",
            "ab 1f 0 8191 1799553600250 false promotion-5",
            "ab 0 57@2 promotion-5",
            "ab 1f 57@2 promotion-5 parts-3",
        ] {
            assert_eq!(Marker::parse(text, ROLE_ID).unwrap().to_string(), text);
        }
        assert_eq!(Marker::parse("ab 0 0 8191 7 true", ROLE_ID).unwrap().promotion_id, None);
        assert_eq!(Marker::parse("!ab 1f 57@2", ROLE_ID).unwrap().get_position(), None);
        assert_eq!(["", "ac 1f 57@2"].map(|text| Marker::parse(text, ROLE_ID)), [None; 2]);
    }

    #[test]
    fn complete_time_is_that_of_the_slowest_slot() {
        let find_time = |ranges: &[(Slot, Slot, u64)]| {
            let parse = |&(first, last, time_ms)| {
                (first, Marker::parse(&format!("ab 1 1 {last} {time_ms} false"), ROLE_ID).unwrap())
            };
            find_complete_time_ms(&ranges.iter().map(parse).collect(), |_| true)
        };
        assert_eq!(find_time(&[(0, 99, 7), (100, 16383, 5)]), Some(5));
        assert_eq!(find_time(&[(0, 16383, 7), (100, 16383, 5)]), Some(7));
        assert_eq!(find_time(&[(0, 98, 7), (100, 16383, 5)]), None);
    }
}
