//! Translation of replicated commands into writes to single slots.

use anyhow::{Context, Result, anyhow, bail, ensure};
use tercet_commands::resolve_command;
use tercet_resp::{encode_request, parse_integer};

use super::topology::RESHARDING_ERROR;

#[derive(Debug, PartialEq)]
pub enum CommandKind {
    Write,
    /// A write that an idle source also sends, when a key or field expires.
    Deletion,
    Flush,
    Select(u64),
    /// A Pub/Sub message or a change of the script cache, which no server stores.
    Ephemeral,
    /// Changes no key. Function libraries are copied at the cut-over.
    Control,
}

#[derive(Clone, Copy)]
pub struct SourceState {
    pub now_ms: u64,
    pub is_redis_6: bool,
}

/// Classifies a command, and calls `emit` with a key and a request for each of its writes.
/// `request` is the encoding of `arguments`.
pub fn translate_command(
    arguments: &[&[u8]],
    request: &[u8],
    SourceState { now_ms, is_redis_6 }: SourceState,
    mut emit: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<CommandKind> {
    let is_named = |name: &&[u8]| arguments[0].eq_ignore_ascii_case(name);
    ensure!(![&b"CLUSTER"[..], b"RESTORE-ASKING"].iter().any(is_named), RESHARDING_ERROR);
    let spec = resolve_command(arguments).map_err(|_| anyhow!("Tercet does not support it"))?;
    let kind = match spec.get_root_name() {
        "ping" | "replconf" | "multi" | "exec" | "function" => return Ok(CommandKind::Control),
        "publish" | "spublish" | "script" => return Ok(CommandKind::Ephemeral),
        "select" => return Ok(CommandKind::Select(str::from_utf8(arguments[1])?.parse()?)),
        "flushall" | "flushdb" => return Ok(CommandKind::Flush),
        "del" | "unlink" | "hdel" => CommandKind::Deletion,
        _ => CommandKind::Write,
    };
    let key = spec.get_keys(arguments).next().context("Tercet does not support it")?;
    let mut rewritten = Vec::new();
    if spec.get_slot(arguments).is_err() {
        // Only a standalone source sends these. It replicates MSETNX only if that succeeded.
        let (name, arguments_per_key) = match spec.name {
            "del" | "unlink" => (arguments[0], 1),
            "mset" | "msetnx" => (&b"SET"[..], 2),
            _ => bail!("its keys are in different slots"),
        };
        for group in arguments[1..].chunks(arguments_per_key) {
            rewritten.clear();
            encode_request(&mut rewritten, &[&[name], group].concat());
            emit(group[0], &rewritten)?;
        }
    } else if is_redis_6 && spec.name == "xclaim" {
        encode_request(&mut rewritten, &[arguments, &[b"KEEPDELETED"]].concat());
        emit(key, &rewritten)?;
    } else if rewrite_relative_expiry(spec.name, arguments, now_ms, &mut rewritten).is_some() {
        emit(key, &rewritten)?;
    } else {
        emit(key, request)?;
    }
    Ok(kind)
}

/// Redis 6.2 replicates relative TTLs, which the target would add to its stopped clock. Returns
/// `None` if the command has none.
fn rewrite_relative_expiry(
    name: &str,
    arguments: &[&[u8]],
    now_ms: u64,
    output: &mut Vec<u8>,
) -> Option<()> {
    let convert = |index: usize, is_seconds: bool| {
        let ttl_ms =
            parse_integer(arguments.get(index)?)?.saturating_mul(if is_seconds { 1000 } else { 1 });
        Some(ttl_ms.saturating_add_unsigned(now_ms).to_string().into_bytes())
    };
    let find_option = |start_index: usize, option: &[u8]| {
        (start_index..arguments.len()).find(|&index| arguments[index].eq_ignore_ascii_case(option))
    };
    let mut encode = |parts: &[&[&[u8]]]| encode_request(output, &parts.concat());
    match name {
        "expire" | "pexpire" => {
            encode(&[&[b"PEXPIREAT", arguments[1], &convert(2, name == "expire")?]]);
        }
        "setex" | "psetex" => {
            encode(&[&[
                b"SET",
                arguments[1],
                arguments[3],
                b"PXAT",
                &convert(2, name == "setex")?,
            ]]);
        }
        "set" => {
            let seconds_index = find_option(3, b"EX");
            let index = seconds_index.or_else(|| find_option(3, b"PX"))?;
            let deadline = convert(index + 1, seconds_index.is_some())?;
            encode(&[&arguments[..index], &[b"PXAT", &deadline], &arguments[index + 2..]]);
        }
        "restore" if arguments[2] != b"0" && find_option(4, b"ABSTTL").is_none() => {
            encode(&[&arguments[..2], &[&convert(2, false)?], &arguments[3..], &[b"ABSTTL"]]);
        }
        _ => return None,
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use tercet_resp::RequestParser;

    use super::*;

    fn translate_text(command: &str) -> Result<String> {
        let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        let (mut request, mut writes) = (Vec::new(), Vec::new());
        encode_request(&mut request, &arguments);
        let source = SourceState { now_ms: 5000, is_redis_6: true };
        translate_command(&arguments, &request, source, |key, request| {
            let text = RequestParser::default().parse(request)?.unwrap().arguments.join(&b' ');
            writes.push(format!("{}: {}", key.escape_ascii(), text.escape_ascii()));
            Ok(())
        })?;
        Ok(writes.join(", "))
    }

    #[test]
    fn produces_single_slot_writes_with_absolute_deadlines() {
        for (command, expected) in [
            ("EXPIRE a 2", "a: PEXPIREAT a 7000"),
            ("pexpire a 2", "a: PEXPIREAT a 5002"),
            ("SETEX a 2 v", "a: SET a v PXAT 7000"),
            ("SET a v NX ex 2 GET", "a: SET a v NX PXAT 7000 GET"),
            ("SET a v PX 2", "a: SET a v PXAT 5002"),
            ("SET EX PX PXAT 9", "EX: SET EX PX PXAT 9"),
            ("RESTORE a 2 payload REPLACE", "a: RESTORE a 5002 payload REPLACE ABSTTL"),
            ("RESTORE a 0 payload", "a: RESTORE a 0 payload"),
            ("MSETNX a 1 b 2", "a: SET a 1, b: SET b 2"),
            ("DEL a b", "a: DEL a, b: DEL b"),
            ("XGROUP CREATE s g 0", "s: XGROUP CREATE s g 0"),
            ("XCLAIM s g c 0 1-1 FORCE", "s: XCLAIM s g c 0 1-1 FORCE KEEPDELETED"),
            ("REPLCONF GETACK *", ""),
        ] {
            assert_eq!(translate_text(command).unwrap(), expected);
        }
    }

    #[test]
    fn refuses_writes_that_it_cannot_apply() {
        for command in ["RENAME a b", "JSON.SET a $ 1", "SWAPDB 0 1"] {
            assert!(translate_text(command).is_err(), "{command}");
        }
    }
}
