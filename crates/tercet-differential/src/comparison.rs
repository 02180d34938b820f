//! Equivalence of replies. Replies must have equal bytes, except for the commands listed here.

use tercet_commands::{CommandFlags, find_command};
use tercet_resp::Value;

use crate::{Mode, Request};

/// The largest difference between the times at which the two servers execute a request.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 120_000;

pub(crate) fn are_replies_equivalent(request: &Request, expected: &[u8], actual: &[u8]) -> bool {
    let command_name = request.get_name();
    if expected == actual {
        return true;
    }
    if expected[0] != actual[0] {
        return false;
    }
    // Valkey removed the product name from this error.
    if expected == b"-ERR Wrong number of args calling command from script\r\n" {
        return actual == b"-ERR Wrong number of args calling Redis command from script\r\n";
    }
    // Redis routes by the digits at the start of a malformed key count, which Tercet refuses first.
    if expected.starts_with(b"-CROSSSLOT") || expected.starts_with(b"-ERR Script attempted") {
        return find_command(command_name.as_bytes())
            .is_some_and(|spec| spec.flags.contains(CommandFlags::MOVABLEKEYS))
            && actual.starts_with(b"-ERR");
    }
    let (mut expected, mut actual) = (parse_reply(expected), parse_reply(actual));
    if request.mode == Mode::Script {
        sort_maps(&mut expected);
        sort_maps(&mut actual);
    }
    let are_times_close = |tolerance| {
        compare_leaves(&expected, &actual, &|left, right| match (left, right) {
            (Value::Integer(left @ 0..), Value::Integer(right @ 0..)) => {
                left.abs_diff(*right) <= tolerance
            }
            _ => false,
        })
    };
    match command_name {
        "smembers" | "sunion" | "sinter" | "sdiff" | "sscan" | "hkeys" | "hvals" => {
            sort_elements(expected, 1) == sort_elements(actual, 1)
        }
        "hscan" if request.has_argument("NOVALUES") => {
            sort_elements(expected, 1) == sort_elements(actual, 1)
        }
        "hgetall" | "hscan" | "zscan" => compare_leaves(
            &sort_elements(expected, 2),
            &sort_elements(actual, 2),
            &|left, right| {
                // ZSCAN of a large sorted set prints 17 digits in Redis, and of a small one the usual digits.
                command_name == "zscan"
                    && parse_score(left).is_some_and(|score| Some(score) == parse_score(right))
            },
        ),
        "spop" | "srandmember" | "hrandfield" | "zrandmember" | "dump" | "memory|usage"
        | "object|encoding" | "object|refcount" => {
            compare_leaves(&expected, &actual, &|left, _| left.as_error().is_none())
        }
        "ttl" | "expiretime" | "httl" | "hexpiretime" => {
            are_times_close(MAX_CLOCK_DIFFERENCE_MS / 1000)
        }
        "pttl" | "pexpiretime" | "hpttl" | "hpexpiretime" => {
            are_times_close(MAX_CLOCK_DIFFERENCE_MS)
        }
        "xpending" | "xinfo|stream" | "xinfo|consumers" => {
            are_times_close(MAX_CLOCK_DIFFERENCE_MS)
                && mask_stream_times(expected) == mask_stream_times(actual)
        }
        // Redis's ALPHA order ignores the bytes after a NUL.
        "sort" | "sort_ro" => compare_leaves(&expected, &actual, &|left, right| {
            let [left, right] =
                [left, right].map(|value| value.as_bytes()?.split(|&byte| byte == 0).next());
            left.is_some() && left == right
        }),
        // Redis keeps a score of -0 only in a large sorted set.
        _ if command_name.trim_start_matches('b').starts_with('z') => {
            compare_leaves(&expected, &actual, &|left, right| {
                [left, right].map(parse_score) == [Some(0.0); 2]
            })
        }
        _ => request.mode == Mode::Script && expected == actual,
    }
}

pub(crate) fn parse_reply(bytes: &[u8]) -> Value {
    match Value::parse(bytes) {
        Ok(Some((value, length))) if length == bytes.len() => value,
        _ => panic!("expected exactly one reply in \"{}\"", bytes.escape_ascii()),
    }
}

fn parse_score(value: &Value) -> Option<f64> {
    match value {
        Value::Double(score) => Some(*score),
        _ => value.as_str()?.parse().ok(),
    }
}

/// Returns the elements of an aggregate, with a map's keys and values alternating.
fn get_children(value: &Value) -> Option<Vec<Value>> {
    match value {
        Value::Map(pairs) => Some(pairs.iter().cloned().flat_map(<[Value; 2]>::from).collect()),
        _ => value.as_array().map(<[Value]>::to_vec),
    }
}

/// Requires the same structure and types, and that `is_acceptable` holds for unequal scalars.
fn compare_leaves(
    left: &Value,
    right: &Value,
    is_acceptable: &dyn Fn(&Value, &Value) -> bool,
) -> bool {
    std::mem::discriminant(left) == std::mem::discriminant(right)
        && match get_children(left).zip(get_children(right)) {
            Some((left, right)) => {
                left.len() == right.len()
                    && left
                        .iter()
                        .zip(&right)
                        .all(|(left, right)| compare_leaves(left, right, is_acceptable))
            }
            None => left == right || is_acceptable(left, right),
        }
}

/// A map that has passed through a Lua table has no defined order.
fn sort_maps(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(sort_maps),
        Value::Map(pairs) => {
            pairs.sort_by(|left, right| left.0.as_bytes().cmp(&right.0.as_bytes()));
            pairs.iter_mut().for_each(|(_, value)| sort_maps(value));
        }
        _ => {}
    }
}

/// Sorts the innermost aggregate in groups of `group_size` elements.
fn sort_elements(value: Value, group_size: usize) -> Value {
    let Some(children) = get_children(&value) else {
        return value;
    };
    let children: Vec<_> =
        children.into_iter().map(|child| sort_elements(child, group_size)).collect();
    let mut groups: Vec<_> = children.chunks(group_size).collect();
    groups.sort_by_key(|group| group[0].as_bytes());
    Value::Array(groups.concat())
}

/// Replaces the times and radix-tree statistics in a reply of XINFO or XPENDING with null.
fn mask_stream_times(value: Value) -> Value {
    const MASKED_FIELDS: [&str; 6] =
        ["idle", "inactive", "seen-time", "active-time", "radix-tree-keys", "radix-tree-nodes"];
    let Some(mut children) = get_children(&value) else {
        return value;
    };
    if let [.., time @ Value::Integer(_), Value::Integer(_delivery_count)] = &mut children[..] {
        *time = Value::Null;
    }
    for [name, value] in children.as_chunks_mut().0 {
        if name.as_str().is_some_and(|name| MASKED_FIELDS.contains(&name)) {
            *value = Value::Null;
        }
    }
    Value::Array(children.into_iter().map(mask_stream_times).collect())
}
