//! Divides work among machines.

use std::str::FromStr;

/// One of `count` equal parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: u16,
    pub count: u16,
}

impl Part {
    /// The item at `position` of this part, when items are dealt to the parts in turn.
    pub fn get_item_index(self, position: u64) -> u64 {
        position * u64::from(self.count) + u64::from(self.index)
    }

    pub fn contains(self, item_index: u64) -> bool {
        item_index % u64::from(self.count) == u64::from(self.index)
    }

    pub fn count_items(self, total_count: u64) -> u64 {
        total_count.saturating_sub(self.index.into()).div_ceil(self.count.into())
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_numbers = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        (text.split_once('/').and_then(parse_numbers))
            .filter(|part| part.index < part.count)
            .ok_or("expected INDEX/COUNT with INDEX below COUNT, such as 0/4")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_contain_each_item_once() {
        for total_count in 0..20 {
            let parts = (0..7).map(|index| format!("{index}/7").parse::<Part>().unwrap());
            let iter_items = |part: Part| {
                (0..part.count_items(total_count))
                    .map(move |position| part.get_item_index(position))
            };
            let mut items: Vec<_> = parts.flat_map(iter_items).collect();
            items.sort_unstable();
            assert_eq!(items, Vec::from_iter(0..total_count));
        }
        assert!(["4/4", "0/0", "1", "-1/2"].iter().all(|text| text.parse::<Part>().is_err()));
    }
}
