//! Translation of replicated commands into writes to single slots.

use anyhow::{Context, Result, bail};
use tercet_commands::resolve_command;
use tercet_migration::rdb_input::check_database;
use tercet_migration::topology::RESHARDING_ERROR;
use tercet_resp::encode_request;

use super::json::find_persisted_keys;
use super::rewrite::{is_duplicate_entry, rewrite_command};

#[derive(Debug, PartialEq)]
pub enum CommandKind {
    Write,
    /// A write that a source also sends while clients only read: when a key or field expires, or
    /// PFCOUNT caches its result.
    Deletion,
    /// A write to several slots that cannot be split. Nothing was emitted.
    CrossSlot,
    Flush,
    FlushSlots(Vec<u16>),
    Select(u64),
    /// A Pub/Sub message or a change of the script cache, which no server stores.
    Ephemeral,
    /// Changes the function libraries, which are copied at the cut-over.
    LibraryChange,
    /// Changes no key.
    Control,
}

#[derive(Clone, Copy, Default)]
pub struct SourceState {
    pub now_ms: u64,
    pub is_redis_6: bool,
    pub is_valkey: bool,
    pub is_standalone: bool,
    /// A new stream may get other limits for `XADD IDMP` than Tercet's, which no command replicates.
    pub has_other_deduplication_limits: bool,
}

/// Classifies a command, and calls `emit` with a key and a request for each of its writes.
/// `request` is the encoding of `arguments`.
pub fn translate_command(
    arguments: &[&[u8]],
    request: &[u8],
    source: SourceState,
    mut emit: impl FnMut(&[u8], &[u8]) -> Result<()>,
) -> Result<CommandKind> {
    let mut rewritten = Vec::new();
    let spec = match resolve_command(arguments) {
        Ok(spec) if spec.group != "cluster" && spec.name != "restore-asking" => spec,
        // This differs only in the encoding of the result.
        _ if arguments[0].eq_ignore_ascii_case(b"BITROAROP") => {
            let arguments = [&[&b"BITOP"[..]], &arguments[1..]].concat();
            encode_request(&mut rewritten, &arguments);
            return translate_command(&arguments, &rewritten, source, emit);
        }
        _ => return classify_foreign_command(arguments)?.context("Tercet does not support it"),
    };
    let kind = match spec.get_root_name() {
        "ping" | "replconf" | "multi" | "exec" => return Ok(CommandKind::Control),
        "function" => return Ok(CommandKind::LibraryChange),
        "eval" | "evalsha" => bail!(
            "the script would run on Tercet's stopped clock; send the source CONFIG SET lua-replicate-commands yes"
        ),
        "publish" | "spublish" | "script" => return Ok(CommandKind::Ephemeral),
        "select" => return Ok(CommandKind::Select(str::from_utf8(arguments[1])?.parse()?)),
        "flushall" | "flushdb" => return Ok(CommandKind::Flush),
        "xadd" if is_duplicate_entry(arguments) => return Ok(CommandKind::Control),
        "copy" => {
            // Tercet's own error would pass, since the result of COPY can be uncertain.
            for pair in arguments[3..].windows(2).filter(|pair| pair[0].eq_ignore_ascii_case(b"DB"))
            {
                check_database(str::from_utf8(pair[1])?.parse()?)?;
            }
            CommandKind::Write
        }
        "del" | "unlink" | "hdel" | "pfcount" => CommandKind::Deletion,
        _ => CommandKind::Write,
    };
    let key = spec.get_keys(arguments).next().context("Tercet does not support it")?;
    for key in find_persisted_keys(spec.name, arguments, source) {
        rewritten.clear();
        encode_request(&mut rewritten, &[b"PERSIST", key]);
        emit(key, &rewritten)?;
    }
    if spec.get_slot(arguments).is_ok() {
        emit(key, rewrite_command(spec.name, arguments, source).as_deref().unwrap_or(request))?;
        return Ok(kind);
    }
    // Only a standalone source sends these. It replicates them only if their conditions held.
    let (name, arguments_per_key, (groups, options)) = match spec.name {
        "del" | "unlink" => (arguments[0], 1, (&arguments[1..], &[][..])),
        "mset" | "msetnx" => (&b"SET"[..], 2, (&arguments[1..], &[][..])),
        "json.mset" => (&b"JSON.SET"[..], 3, (&arguments[1..], &[][..])),
        "msetex" => (&b"SET"[..], 2, arguments[2..].split_at(2 * spec.get_keys(arguments).count())),
        "pfcount" => return Ok(kind),
        _ => return Ok(CommandKind::CrossSlot),
    };
    let is_condition =
        |option: &[u8]| [b"NX", b"XX"].iter().any(|name| option.eq_ignore_ascii_case(*name));
    let options: Vec<_> = options.iter().copied().filter(|option| !is_condition(option)).collect();
    for group in groups.chunks(arguments_per_key) {
        rewritten.clear();
        encode_request(&mut rewritten, &[&[name], group, &options].concat());
        emit(group[0], &rewritten)?;
    }
    Ok(kind)
}

/// Handles the commands that Tercet lacks and that change no value, or only delete slots.
fn classify_foreign_command(arguments: &[&[u8]]) -> Result<Option<CommandKind>> {
    let parse_slot = |text: &[u8]| anyhow::Ok(str::from_utf8(text)?.parse::<u16>()?);
    Ok(Some(match (&arguments[0].to_ascii_lowercase()[..], &arguments[1..]) {
        (b"cluster", [name, slot, ..]) if name.eq_ignore_ascii_case(b"flushslot") => {
            CommandKind::FlushSlots(vec![parse_slot(slot)?])
        }
        (b"sflush", operands) => {
            let mut slots = Vec::new();
            for [first, last] in operands.as_chunks().0 {
                slots.extend(parse_slot(first)?..=parse_slot(last)?);
            }
            CommandKind::FlushSlots(slots)
        }
        (b"cluster" | b"restore-asking" | b"trimslots", _) => bail!(RESHARDING_ERROR),
        (b"bitconvert" | b"bless", _) => CommandKind::Control,
        _ => return Ok(None),
    }))
}

/// Whether the writes of a command that Tercet lacks can be imported all the same. `name` is as in
/// `INFO commandstats`.
pub fn is_translated_command(name: &str) -> bool {
    const NAMES: [&str; 8] = [
        "restore-asking",
        "bitconvert",
        "bitroarop",
        "bless",
        "cluster",
        "himport",
        "sflush",
        "trimslots",
    ];
    name.split('|').next().is_some_and(|root_name| NAMES.contains(&root_name))
}

#[cfg(test)]
mod tests {
    use tercet_resp::RequestParser;

    use super::*;

    fn translate_text(command: &str) -> Result<String> {
        let arguments: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        let (mut request, mut writes) = (Vec::new(), Vec::new());
        encode_request(&mut request, &arguments);
        let is_valkey = command.starts_with("JSON.");
        let source =
            SourceState { now_ms: 5000, is_redis_6: true, is_valkey, ..Default::default() };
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
            (
                "XADD s MAXLEN = 2 LIMIT 9 IDMP p i 1-1 LIMIT 3",
                "s: XADD s MAXLEN = 2 IDMP p i 1-1 LIMIT 3",
            ),
            ("XADD s IDMPAUTO p MAXLEN ~ 2 * f v", ""),
            ("XTRIM s MINID = 1-1 LIMIT 9 ACKED", "s: XTRIM s MINID = 1-1 ACKED"),
            ("HSETEX h FIELDS 1 f v PXAT 9", "h: HSETEX h PXAT 9 FIELDS 1 f v"),
            ("HPEXPIREAT h 9 FIELDS 1 NX GT", "h: HPEXPIREAT h 9 GT FIELDS 1 NX"),
            ("MSETEX 2 a 1 b 2 NX PXAT 9", "a: SET a 1 PXAT 9, b: SET b 2 PXAT 9"),
            ("BITROAROP NOT a a", "a: BITOP NOT a a"),
            ("BLESS SET a NO-EVICT", ""),
            ("MSETNX a 1 b 2", "a: SET a 1, b: SET b 2"),
            ("JSON.MSET a $ 1 b .c 2", "a: PERSIST a, a: JSON.SET a $ 1, b: JSON.SET b .c 2"),
            ("DEL a b", "a: DEL a, b: DEL b"),
            ("XGROUP CREATE s g 0", "s: XGROUP CREATE s g 0"),
            ("XCLAIM s g c 0 1-1 FORCE", "s: XCLAIM s g c 0 1-1 FORCE KEEPDELETED"),
            ("REPLCONF GETACK *", ""),
        ] {
            assert_eq!(translate_text(command).unwrap(), expected);
        }
    }

    #[test]
    fn restore_gets_a_checksum_and_an_absolute_deadline() {
        let mut payload = b"value".to_vec();
        tercet_rdb::finish_payload(&mut payload, tercet_rdb::PORTABLE_VERSION);
        for (ttl, deadline, suffix) in [("0", "0", ""), ("2", "5002", " ABSTTL")] {
            assert_eq!(
                translate_text(&format!("RESTORE a {ttl} value0000000000 REPLACE")).unwrap(),
                format!("a: RESTORE a {deadline} {} REPLACE{suffix}", payload.escape_ascii())
            );
        }
    }

    #[test]
    fn refuses_writes_that_it_cannot_apply() {
        for command in [
            "BF.ADD a 1",
            "SWAPDB 0 1",
            "COPY a a REPLACE db 1",
            "EVAL return 1 a",
            "EVALSHA 0 1 a",
        ] {
            assert!(translate_text(command).is_err(), "{command}");
        }
    }
}
