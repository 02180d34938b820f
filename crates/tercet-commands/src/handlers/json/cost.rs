//! Bounds the cost of a JSON command. With a singular path, that depends only on the path's value.

use tercet_data::json::{Budget, MAX_DEPTH, MAX_PACKED_BYTES, Path, Step, Value};
use tercet_data::{SlotTable, ValueView};
use tercet_resp::parse_integer;

use super::read::parse_get_arguments;
use super::update::resolve_popped_index;
use super::{ROOT_PATH, TEXT_RATIO, get_path_argument};
use crate::MAX_INLINE_COST;
use crate::working_memory::STORED_COPY_COUNT;

/// For parsing, formatting or copying one byte of text or of a packed value. A packed byte has at
/// most this much text, so a cost also bounds a reply.
const BYTE_COST: usize = 8;
/// For one step of a [`Budget`], which permits that many bytes of output.
const STEP_COST: usize = 16;
/// The most memory of a parsed path, for each byte of its text.
const PARSED_PATH_RATIO: usize = 100;

/// The keys and paths of a command, and what it visits of each match.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum JsonExtent {
    /// The type or length.
    Header,
    /// The same, for JSON.STRAPPEND, whose path is optional and not the last argument.
    StringEnd,
    Contents,
    /// The contents unless the match is the root, which is freed elsewhere.
    ReplacedContents,
    /// The same for JSON.SET, which leaves the event loop by itself if it finds a large value.
    Assignment,
    PoppedElement,
    Get,
    MultiGet,
    MultiSet,
    Debug,
}

impl JsonExtent {
    pub(crate) fn from_name(name: &str) -> Option<Self> {
        Some(match name.strip_prefix("json.")? {
            "type" | "strlen" | "arrlen" | "objlen" | "numincrby" | "nummultby" | "toggle"
            | "arrappend" | "arrinsert" => Self::Header,
            "strappend" => Self::StringEnd,
            "set" => Self::Assignment,
            "del" | "forget" | "clear" => Self::ReplacedContents,
            "arrpop" => Self::PoppedElement,
            "get" => Self::Get,
            "mget" => Self::MultiGet,
            "mset" => Self::MultiSet,
            name if name.starts_with("debug") => Self::Debug,
            _ => Self::Contents,
        })
    }

    pub(crate) fn has_short_reply(self) -> bool {
        matches!(self, Self::ReplacedContents | Self::Assignment | Self::MultiSet)
    }

    pub(crate) fn estimate_cost(
        self,
        table: &SlotTable,
        now_ms: u64,
        arguments: &[&[u8]],
    ) -> usize {
        let argument_bytes = arguments.iter().map(|argument| argument.len()).sum();
        let estimate = Estimate { extent: self, table, now_ms, arguments, argument_bytes };
        let argument_cost = argument_bytes * BYTE_COST;
        let key_cost = match (self, arguments) {
            _ if argument_cost > MAX_INLINE_COST && self.has_short_reply() => 0,
            (Self::StringEnd, [_, key, _]) => estimate.charge_path(key, ROOT_PATH),
            (Self::Get, [_, key, ..]) => {
                let (whitespace, paths) = parse_get_arguments(arguments);
                let line_bytes = whitespace.indent.len() * MAX_DEPTH
                    + whitespace.newline.len()
                    + whitespace.space.len();
                let cost = estimate.charge_paths(paths.iter().map(|path| (*key, *path)));
                cost.saturating_mul(1 + line_bytes / BYTE_COST)
            }
            (Self::MultiGet, [_, keys @ .., path]) => {
                estimate.charge_paths(keys.iter().map(|key| (*key, *path)))
            }
            (Self::MultiSet, [_, triples @ ..]) => estimate
                .charge_paths(triples.as_chunks().0.iter().map(|&[key, path, _]| (key, path))),
            (Self::Debug, [_, _, key, ..]) => {
                estimate.charge_path(key, get_path_argument(arguments, 3))
            }
            _ => estimate.charge_path(arguments[1], get_path_argument(arguments, 2)),
        };
        key_cost.saturating_add(argument_cost)
    }

    /// The memory that a costly command takes without asking for more. `largest_bytes` is the size of
    /// the largest of its documents.
    pub(crate) fn estimate_working_bytes(self, largest_bytes: usize, arguments: &[&[u8]]) -> usize {
        let argument_bytes: usize = arguments.iter().map(|argument| argument.len()).sum();
        let path_bytes = match (self, arguments) {
            (Self::Get, _) => parse_get_arguments(arguments).1.into_iter().map(<[u8]>::len).sum(),
            (Self::MultiGet, [.., path]) => path.len(),
            // It parses one path at a time.
            (Self::MultiSet, _) => {
                arguments[2..].iter().step_by(3).map(|path| path.len()).max().unwrap_or(0)
            }
            (Self::Debug, _) => get_path_argument(arguments, 3).len(),
            (Self::StringEnd, [_, _, _]) => 0,
            _ => get_path_argument(arguments, 2).len(),
        };
        // A write has no such text, but keeps what it replaces for a rollback.
        largest_bytes * TEXT_RATIO
            + argument_bytes * (STORED_COPY_COUNT + 1)
            + path_bytes * PARSED_PATH_RATIO
    }
}

struct Estimate<'a> {
    extent: JsonExtent,
    table: &'a SlotTable,
    now_ms: u64,
    arguments: &'a [&'a [u8]],
    argument_bytes: usize,
}

impl Estimate<'_> {
    /// Stops measuring once the command is too costly for an event loop.
    fn charge_paths<'p>(&self, pairs: impl Iterator<Item = (&'p [u8], &'p [u8])>) -> usize {
        let mut cost = 0;
        for (key, path) in pairs {
            cost += self.charge_path(key, path) + path.len() * BYTE_COST;
            if cost > MAX_INLINE_COST {
                break;
            }
        }
        cost
    }

    fn charge_path(&self, key: &[u8], text: &[u8]) -> usize {
        use JsonExtent::*;
        if matches!(self.extent, Header | StringEnd | Assignment) && Path::is_plainly_singular(text)
        {
            return 0;
        }
        let root = match self.table.measure_key(key, self.now_ms).map(|size| size.value) {
            Some(ValueView::Json(view)) => view.get_latest(),
            // An earlier path of JSON.MSET can create the document.
            _ => Value::Null,
        };
        let (length, budget) =
            (root.packed_length(), &mut Budget::new(root.packed_length() + self.argument_bytes));
        if length <= MAX_PACKED_BYTES && Path::is_plainly_singular(text) {
            return length * BYTE_COST;
        }
        let query_cost = budget.get_remaining_steps() * STEP_COST;
        let path = (text.len() <= MAX_PACKED_BYTES).then(|| Path::parse(text));
        let path = match path {
            Some(Ok(path)) if path.is_singular() => path,
            Some(Err(_)) => return 0,
            // Each match can get a copy of the arguments.
            Some(Ok(path)) if !path.has_pattern() => {
                return query_cost + (length * self.argument_bytes).min(MAX_INLINE_COST);
            }
            _ => return query_cost + MAX_INLINE_COST,
        };
        let target = path.select_values(root, budget).ok().and_then(|mut values| values.pop());
        let visited = match (self.extent, target) {
            (Header | StringEnd | Assignment, _) => None,
            (ReplacedContents | MultiSet, _) if path.is_root() => None,
            _ if self.table.has_pre_image(key) => Some(root),
            (PoppedElement, Some(Value::Array(elements))) => {
                let index = self.arguments.get(3).and_then(|index| parse_integer(index));
                resolve_popped_index(index.unwrap_or(-1), elements.len())
                    .and_then(|index| elements.get(Step::Index(index)))
            }
            _ => target,
        };
        visited.map_or(0, Value::packed_length) * BYTE_COST
    }
}
