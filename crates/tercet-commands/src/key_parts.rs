//! The commands that usually visit a small part of a large bitmap, geospatial index or stream.

use tercet_data::{KeySize, ValueView};
use tercet_resp::parse_integer;

use crate::arguments::is_keyword;
use crate::handlers::bitmap::count_interval_bytes;
use crate::handlers::geo::search::{Syntax, count_candidates};

/// For the description of a consumer group, a consumer or a pending entry.
const DESCRIPTION_COST: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum KeyPart {
    Bits { interval_index: usize },
    GeoArea(Syntax),
    PendingEntries,
    Consumers,
    Groups,
    StreamSummary,
}

impl KeyPart {
    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let allows_store = !name.ends_with("_ro");
        Some(match name {
            "bitcount" => Self::Bits { interval_index: 2 },
            "bitpos" => Self::Bits { interval_index: 3 },
            "georadius" | "georadius_ro" => Self::GeoArea(Syntax::Radius { allows_store }),
            "georadiusbymember" | "georadiusbymember_ro" => {
                Self::GeoArea(Syntax::RadiusByMember { allows_store })
            }
            "geosearch" => Self::GeoArea(Syntax::Search),
            "geosearchstore" => Self::GeoArea(Syntax::SearchStore),
            "xpending" => Self::PendingEntries,
            "xinfo|consumers" => Self::Consumers,
            "xinfo|groups" => Self::Groups,
            "xinfo|stream" => Self::StreamSummary,
            _ => return None,
        })
    }

    pub(crate) fn get_key_index(self) -> usize {
        match self {
            Self::Bits { .. } | Self::PendingEntries => 1,
            Self::GeoArea(syntax) => 1 + usize::from(syntax == Syntax::SearchStore),
            Self::Consumers | Self::Groups | Self::StreamSummary => 2,
        }
    }

    /// `None` if the command may visit all of the key. `charge_elements` gives the cost of a count.
    pub(crate) fn estimate_cost(
        self,
        size: KeySize,
        arguments: &[&[u8]],
        charge_elements: impl Fn(usize) -> usize,
    ) -> Option<usize> {
        let stream = match (self, size.value) {
            (Self::Bits { interval_index }, ValueView::String(bytes)) => {
                return count_interval_bytes(bytes, &arguments[interval_index..]);
            }
            (Self::GeoArea(syntax), ValueView::SortedSet(set)) => {
                return count_candidates(set, arguments, syntax).map(charge_elements);
            }
            (_, ValueView::Stream(stream)) => stream,
            _ => return None,
        };
        let description_count = match (self, arguments) {
            (Self::PendingEntries, [_, _, group]) | (Self::Consumers, [_, _, _, group]) => {
                stream.get_groups().get(*group)?.consumers.len()
            }
            (Self::PendingEntries, [_, _, _, start, _, count, ..])
                if !is_keyword(start, "IDLE") =>
            {
                parse_integer(count)?.try_into().ok()?
            }
            (Self::Groups, _) => stream.get_groups().len(),
            (Self::StreamSummary, [_, _, _]) => {
                let message_bytes =
                    stream.get_deduplication().map_or(0, |state| state.get_heap_bytes());
                return Some(charge_elements(2) + message_bytes);
            }
            _ => return None,
        };
        Some(description_count.saturating_mul(DESCRIPTION_COST))
    }
}
