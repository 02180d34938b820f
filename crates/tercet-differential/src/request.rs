//! Generation of requests: valid commands from the grammar, and mutations of them.

use std::fmt;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tercet_commands::{CommandFlags, resolve_command};
use tercet_resp::{hash_slot, parse_integer};

use crate::grammar::Expander;

/// A command name and its arguments.
pub type Command = Vec<Vec<u8>>;

/// How a command is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Direct,
    Multi,
    Script,
}

#[derive(Clone)]
pub struct Request {
    pub mode: Mode,
    pub command: Command,
}

impl Request {
    pub fn new(arguments: &[impl AsRef<[u8]>]) -> Self {
        Self {
            mode: Mode::Direct,
            command: arguments.iter().map(|bytes| bytes.as_ref().to_vec()).collect(),
        }
    }

    pub(crate) fn get_arguments(&self) -> Vec<&[u8]> {
        self.command.iter().map(Vec::as_slice).collect()
    }

    pub(crate) fn has_argument(&self, text: &str) -> bool {
        self.command.iter().any(|bytes| bytes == text.as_bytes())
    }

    /// Returns the name in the command table, or an empty string if the request does not resolve.
    pub(crate) fn get_name(&self) -> &'static str {
        resolve_command(&self.get_arguments()).map_or("", |spec| spec.name)
    }

    /// Whether an option follows `FIELDS numfields item ...`, which Redis 8 accepts and Valkey refuses.
    fn has_option_after_fields(&self) -> bool {
        let items_per_field = match self.get_name() {
            "hsetex" => 2,
            "hgetex" | "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" => 1,
            _ => return false,
        };
        let mut operands = self.command.iter().skip_while(|bytes| *bytes != b"FIELDS").skip(1);
        let count = operands.next().and_then(|count| u16::try_from(parse_integer(count)?).ok());
        (count.and_then(|count| operands.nth(usize::from(count) * items_per_field)))
            .is_some_and(|next| matches!(&next[..], b"NX" | b"XX" | b"GT" | b"LT"))
    }

    /// Returns whether the result depends on the server's speed, its iteration order, a bug or
    /// a documented difference.
    fn is_incomparable(&self) -> bool {
        let is_short_time = |bytes: &[u8]| matches!(parse_integer(bytes), Some(1..10_000_000));
        let has_short_option = self.command.windows(2).any(|pair| {
            matches!(&pair[0].to_ascii_uppercase()[..], b"EX" | b"PX" | b"EXAT" | b"PXAT" | b"IDLE")
                && is_short_time(&pair[1])
        });
        has_short_option
            || self.has_option_after_fields()
            || match self.get_name() {
                "expire" | "pexpire" | "hexpire" | "hpexpire" | "setex" | "psetex" => {
                    is_short_time(&self.command[2])
                }
                "xclaim" | "xautoclaim" => is_short_time(&self.command[4]),
                // Redis 7.2 truncates this index to 32 bits.
                "lset" => parse_integer(&self.command[2])
                    .is_some_and(|index| i32::try_from(index).is_err()),
                // Valkey accepts any word in place of FIELDS.
                "httl" | "hpttl" | "hexpiretime" | "hpexpiretime" | "hpersist" | "hgetdel" => {
                    self.command[2] != b"FIELDS"
                }
                "sort" | "sort_ro" => {
                    self.has_argument("BY")
                        && !self.has_argument("nosort")
                        && !self.has_argument("w_*")
                }
                "hpexpireat" => parse_integer(&self.command[2]) >= Some(1 << 53),
                "hsetex" | "hgetex" => {
                    self.has_argument("PXAT") && self.has_argument("9223372036854775807")
                }
                // Redis's partial sort selects arbitrarily among members at equal distance.
                name if name.starts_with("geo") => {
                    self.has_argument("COUNT")
                        && !self.has_argument("ANY")
                        && !self.command[1].ends_with(b"}distinct")
                }
                // Redis 7.2 takes these for a score of 0.
                name if name.starts_with('z') && (name.contains("range") || name == "zcount") => {
                    self.has_argument("") || self.has_argument("(")
                }
                // It lets a group have read more entries than the stream has had.
                "xgroup|create" | "xgroup|setid" => (self.command.windows(2))
                    .any(|pair| pair[0] == b"ENTRIESREAD" && parse_integer(&pair[1]) > Some(0)),
                // Its deadline overflows.
                "restore" => parse_integer(&self.command[2]) > Some(1 << 62),
                "xadd" => self.has_argument("*"),
                // Redis 7.2 lacks this ID.
                "xread" => self.has_argument("+"),
                // Redis 7.2 lacks AGGREGATE COUNT.
                "zunion" | "zunionstore" => self.has_argument("COUNT"),
                // It also takes the product of 0 and infinity for 0 only in the smallest input.
                "zinter" | "zinterstore" => {
                    let parse_weight = |bytes: &Vec<u8>| str::from_utf8(bytes).ok()?.parse().ok();
                    let weights = self.command.iter().skip_while(|bytes| *bytes != b"WEIGHTS");
                    self.has_argument("COUNT")
                        || (weights.filter_map(parse_weight))
                            .any(|weight: f64| weight == 0.0 || weight.is_infinite())
                }
                "hscan" | "sscan" | "zscan" => {
                    self.command[2] != b"0"
                        || !self.has_argument("COUNT")
                        || !self.has_argument("100000")
                }
                _ => false,
            }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}", self.mode)?;
        self.command
            .iter()
            .try_for_each(|argument| write!(formatter, " \"{}\"", argument.escape_ascii()))
    }
}

/// Replaces, inserts or removes an argument, or truncates `command`.
fn mutate_command(expander: &mut Expander, command: &mut Command) {
    let argument = expander.expand_rule("invalid").concat().concat();
    let index = expander.rng.random_range(1..command.len());
    match expander.rng.random_range(0..6) {
        0 => command.truncate(index),
        1 => drop(command.remove(index)),
        2 => command.insert(index + 1, argument),
        _ => command[index] = argument,
    }
}

/// Expands `rule` once. Returns no request if the expansion cannot be compared.
pub(crate) fn generate_requests(
    expander: &mut Expander,
    rule: &str,
    modes: &[Mode],
) -> Vec<Request> {
    let mode = *modes.choose(&mut expander.rng).expect("`modes` is not empty");
    let mut requests: Vec<_> =
        expander.expand_rule(rule).into_iter().map(|command| Request { mode, command }).collect();
    if let [request] = &mut requests[..]
        && expander.rng.random_bool(0.15)
    {
        mutate_command(expander, &mut request.command);
        if let Ok(spec) = resolve_command(&request.get_arguments()) {
            match spec.get_slot(&request.get_arguments()) {
                Ok(Some(slot)) if slot != hash_slot(expander.hash_tag.as_bytes()) => {
                    return Vec::new();
                }
                // After one cross-slot call in a script, Valkey 9.1 refuses those of later scripts.
                Err(_) if rule == "later-commands" => request.mode = Mode::Direct,
                // The mutation may have made the timeout infinite.
                _ if spec.flags.contains(CommandFlags::BLOCKING) => request.mode = Mode::Multi,
                _ => {}
            }
        }
    }
    // Redis 7.2 refuses BLOCK in a script. Redis 7.4 ignores it there, as both do in a transaction.
    for request in &mut requests {
        if request.mode == Mode::Script && request.has_argument("BLOCK") {
            request.mode = Mode::Multi;
        }
    }
    // Redis 7.2's XSETID does not lower the groups' read counts, so both servers forget them.
    if let [request] = &requests[..]
        && request.has_argument("ENTRIESADDED")
    {
        let (mode, key) = (request.mode, request.command[1].clone());
        requests.extend(["g1", "g2"].map(|group| {
            let words = [b"XGROUP", &b"SETID"[..], &key, group.as_bytes(), b"0"];
            Request { mode, command: words.map(<[u8]>::to_vec).into() }
        }));
    }
    requests.retain(|request| !request.is_incomparable());
    requests
}

/// Precedes each SORT with a command that clears the server's `errno` and changes no key.
///
/// Redis 7.2's SORT tests `errno` after `strtod` without clearing it first, so an earlier
/// out-of-range argument such as `1e999`, from any client, makes it refuse valid numbers. So does
/// a subnormal score while SORT converts a listpack, which an extra ALPHA sort therefore does first.
pub(crate) fn insert_errno_resets(requests: Vec<Request>, hash_tag: &str) -> Vec<Request> {
    let reset = Request::new(&["ZADD", &format!("{hash_tag}errno"), "XX", "0.5", "member"]);
    let expand_request = |request: Request| {
        let is_sort = matches!(request.get_name(), "sort" | "sort_ro");
        let key =
            request.command.get(1).filter(|key| is_sort && key.starts_with(hash_tag.as_bytes()));
        let conversion =
            key.map(|key| Request::new(&[b"SORT_RO", &key[..], b"ALPHA", b"LIMIT", b"0", b"0"]));
        conversion.into_iter().chain(is_sort.then(|| reset.clone())).chain([request])
    };
    requests.into_iter().flat_map(expand_request).collect()
}
