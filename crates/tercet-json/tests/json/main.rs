//! The encodings of documents. The tests of `tercet-commands` cover what commands do with them.

mod documents;
mod paths;
mod text;

use tercet_json::PackedValue;

fn parse_text(text: &str) -> PackedValue {
    PackedValue::parse(text.as_bytes()).unwrap()
}

/// Joins `count` items with commas.
fn join_items(count: usize, format_item: impl FnMut(usize) -> String) -> String {
    Vec::from_iter((0..count).map(format_item)).join(",")
}
