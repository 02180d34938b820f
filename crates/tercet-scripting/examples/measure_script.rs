//! Runs a script repeatedly by its digest, against a host that treats every command as ECHO.
//!
//! Usage: `measure_script RUN_COUNT SOURCE KEY_COUNT [ARGUMENT...]`

use std::time::Instant;

use tercet_commands::CommandSpec;
use tercet_resp::{Protocol, ReplyWriter, Value};
use tercet_scripting::{Abort, DEFAULT_MEMORY_LIMIT_BYTES, Interpreter, Invocation, ScriptHost};

struct EchoHost;

impl ScriptHost for EchoHost {
    fn call(
        &mut self,
        _: &CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort> {
        reply.write_optional_bulk(arguments.last());
        Ok(())
    }

    fn check_interrupt(&mut self) -> Result<(), Abort> {
        Ok(())
    }

    fn is_permitted(&mut self, _: &CommandSpec, _: &[&[u8]]) -> bool {
        true
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [run_count, source, _, ..] = words.as_slice() else {
        return Err("usage: measure_script RUN_COUNT SOURCE KEY_COUNT [ARGUMENT...]".into());
    };
    let run_count: std::num::NonZeroU32 = run_count.parse()?;
    let (cache, libraries, mut buffer) = Default::default();
    let reply = &mut ReplyWriter::new(&mut buffer, Protocol::Resp2);
    let mut interpreter = Interpreter::new(DEFAULT_MEMORY_LIMIT_BYTES);
    interpreter
        .execute_script_command(&cache, &[b"SCRIPT", b"LOAD", source.as_bytes()], reply)
        .unwrap();
    let Some((Value::Bulk(digest), _)) = Value::parse(reply.buffer)? else {
        return Err(String::from_utf8_lossy(reply.buffer).into());
    };
    let mut arguments = vec![&b"EVALSHA"[..], &digest];
    arguments.extend(words[2..].iter().map(String::as_bytes));

    let start = Instant::now();
    for _ in 0..run_count.get() {
        reply.buffer.clear();
        let script =
            interpreter.prepare(Invocation::EvalSha, false, &arguments, &cache, &libraries)?;
        interpreter.run(script, &arguments, &mut EchoHost, reply)??;
    }
    println!(
        "{:?} per run; reply {}",
        start.elapsed() / run_count.get(),
        reply.buffer.escape_ascii()
    );
    Ok(())
}
