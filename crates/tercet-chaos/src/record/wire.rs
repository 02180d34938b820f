//! Translation between the model's operations and RESP.

use tercet_bench::generator::{get_slot_tag, is_refusal};
use tercet_resp::{Value, encode_request, parse_integer};

use crate::history::{GroupId, Method, Outcome};
use crate::model::{Command, MEMBER_COUNT, PADDING_COUNT, Reply};

/// Runs the commands in ARGV, each preceded by its argument count.
const SCRIPT: &str = "\
local replies, index = {}, 1
while index <= #ARGV do
  local last = index + tonumber(ARGV[index])
  replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, last))
  index = last + 1
end
return replies";

/// Returns the digits of `number`. One number in eight is followed by filler of up to 2 KB, and
/// one in 8,192 by about 300 KB, so that records of many sizes are replicated.
fn encode_number(number: i64) -> String {
    let word_count = match (number % 8192, number % 8) {
        (8191, _) => 20_000,
        (_, 3) => 8 + number % 120,
        _ => 0,
    };
    let format_word =
        |index: i64| format!(":{:x}", (number ^ index).wrapping_mul(0x5851_f42d_4c95_7f2d));
    std::iter::once(number.to_string()).chain((0..word_count).map(format_word)).collect()
}

fn decode_number(bytes: &[u8], has_filler: bool) -> Option<i64> {
    let digits = bytes.split(|&byte| byte == b':').next()?;
    parse_integer(digits).filter(|&number| {
        if has_filler { bytes == encode_number(number).as_bytes() } else { bytes == digits }
    })
}

/// Returns the arguments of `command`. The key is the second.
fn build_arguments(command: Command, key_prefix: &str) -> Vec<String> {
    use Command::*;
    let split = |words: &str| words.split(' ').map(str::to_owned).collect::<Vec<_>>();
    let padding = (0..PADDING_COUNT).map(|index| format!("padding-{index}"));
    let (name, key, rest) = match command {
        GetRegister => ("GET", "register", vec![]),
        SetRegister(value) => ("SET", "register", vec![encode_number(value)]),
        SetRegisterIfAbsent(value) => ("SETNX", "register", vec![encode_number(value)]),
        TakeRegister => ("GETDEL", "register", vec![]),
        SetDeadline(deadline) => ("PEXPIREAT", "register", vec![deadline.to_string()]),
        GetDeadline => ("PEXPIRETIME", "register", vec![]),
        GetSession => ("GET", "session", vec![]),
        SetSession { value, ttl_ms } => {
            ("SET", "session", vec![encode_number(value), "PX".into(), ttl_ms.to_string()])
        }
        GetCounter => ("GET", "counter", vec![]),
        IncrementCounter(increment) => ("INCRBY", "counter", vec![increment.to_string()]),
        GetList => ("LRANGE", "list", split("0 -1")),
        PushList(value) => ("RPUSH", "list", vec![encode_number(value)]),
        PopList => ("LPOP", "list", vec![]),
        GetFields => ("HMGET", "hash", (0..MEMBER_COUNT as i64).map(encode_number).collect()),
        CountFields => ("HLEN", "hash", vec![]),
        SetField(field, value) => {
            ("HSET", "hash", vec![encode_number(field.into()), encode_number(value)])
        }
        DeleteField(field) => ("HDEL", "hash", vec![encode_number(field.into())]),
        PadHash => ("HSET", "hash", padding.flat_map(|field| [field, "0".into()]).collect()),
        GetScores => ("ZRANGEBYSCORE", "scores", split("0 +inf WITHSCORES")),
        CountScores => ("ZCARD", "scores", vec![]),
        GetRank(member) => ("ZRANK", "scores", vec![encode_number(member.into())]),
        IncrementScore(member, increment) => {
            ("ZINCRBY", "scores", vec![increment.to_string(), encode_number(member.into())])
        }
        RemoveScore(member) => ("ZREM", "scores", vec![encode_number(member.into())]),
        PadSortedSet => {
            ("ZADD", "scores", padding.flat_map(|member| ["-1".into(), member]).collect())
        }
        GetBalance => ("GET", "balance", vec![]),
        SetBalance(balance) => ("SET", "balance", vec![balance.to_string()]),
        DebitBalance(price) => ("DECRBY", "balance", vec![price.to_string()]),
        GetGems => ("HGET", "inventory", split("gems")),
        Flush => unreachable!("FLUSHALL is sent for all groups at once"),
        GrantGems(price) => ("HINCRBY", "inventory", vec!["gems".into(), price.to_string()]),
    };
    [name.to_owned(), format!("{key_prefix}{key}")].into_iter().chain(rest).collect()
}

/// Returns `None` if `value` is not a well-formed reply to `command`.
fn decode_reply(command: Command, value: &Value) -> Option<Reply> {
    use Command::*;
    if value.is_ok() {
        return command.is_write().then(Reply::new);
    }
    let decode_scalar = |(index, scalar): (usize, &Value)| match scalar {
        Value::Null => Some(None),
        Value::Integer(number) => Some(Some(*number)),
        Value::Bulk(bytes) => {
            let has_filler = matches!(
                command,
                GetRegister | TakeRegister | GetSession | GetList | PopList | GetFields
            ) || command == GetScores && index % 2 == 0;
            decode_number(bytes, has_filler).map(Some)
        }
        _ => None,
    };
    value
        .as_array()
        .unwrap_or(std::slice::from_ref(value))
        .iter()
        .enumerate()
        .map(decode_scalar)
        .collect()
}

/// Appends the requests of an operation to `output`, and returns the number of replies.
pub(super) fn encode_operation(
    run_id: u32,
    group: GroupId,
    method: Method,
    commands: &[Command],
    output: &mut Vec<u8>,
) -> usize {
    let key_prefix =
        format!("{{{}}}:chaos:{run_id:x}:{}:", get_slot_tag(group.slot), group.generation);
    let mut requests: Vec<_> =
        commands.iter().map(|&command| build_arguments(command, &key_prefix)).collect();
    match method {
        Method::Direct => {}
        Method::Watch => requests.insert(0, vec!["WATCH".into(), requests[0][1].clone()]),
        Method::Multi | Method::WatchedMulti => {
            requests.insert(0, vec!["MULTI".into()]);
            requests.push(vec!["EXEC".into()]);
        }
        Method::Script | Method::ReadOnlyScript => {
            let name = if method == Method::Script { "EVAL" } else { "EVAL_RO" };
            let mut arguments = vec![name.into(), SCRIPT.into(), requests.len().to_string()];
            arguments.extend(requests.iter().map(|request| request[1].clone()));
            for request in requests {
                arguments.push(request.len().to_string());
                arguments.extend(request);
            }
            requests = vec![arguments];
        }
    }
    requests.iter().for_each(|arguments| encode_request(output, arguments));
    requests.len()
}

pub(super) fn decode_outcome(method: Method, commands: &[Command], replies: &[Value]) -> Outcome {
    try_decode_outcome(method, commands, replies)
        .unwrap_or_else(|| Outcome::Invalid(format!("{replies:?}").chars().take(300).collect()))
}

fn try_decode_outcome(method: Method, commands: &[Command], replies: &[Value]) -> Option<Outcome> {
    let last_reply = replies.last()?;
    if let Some(mut message) = last_reply.as_error() {
        if message.starts_with("EXECABORT") {
            message = replies.iter().find_map(Value::as_error)?;
            message = message.split_once("because of: ").map_or(message, |(_, cause)| cause);
        }
        return match message.split(' ').next()? {
            // It replaces a refusal after which the client's library would repeat too much.
            "UNKNOWNOUTCOME" if message.contains("The command was not executed") => {
                Some(Outcome::Refused("not executed".to_owned()))
            }
            "UNKNOWNOUTCOME" => Some(Outcome::Undetermined),
            code => (is_refusal(code) || matches!(code, "DISKFULL" | "OOM"))
                .then(|| Outcome::Refused(code.to_owned())),
        };
    }
    let values = match (method, last_reply) {
        (Method::WatchedMulti, Value::Null) => {
            return Some(Outcome::Refused("conflict".to_owned()));
        }
        // The GET was served, but the key is not watched.
        (Method::Watch, _) if replies[0].as_error().is_some() => {
            return try_decode_outcome(method, commands, &replies[..1]);
        }
        (Method::Direct | Method::Watch, _) => std::slice::from_ref(last_reply),
        _ => last_reply.as_array().filter(|values| values.len() == commands.len())?,
    };
    let decoded = commands.iter().zip(values).map(|(&command, value)| decode_reply(command, value));
    decoded.collect::<Option<_>>().map(Outcome::Success)
}
