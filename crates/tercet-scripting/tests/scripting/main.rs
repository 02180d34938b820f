//! Tests of the interpreter against a host that records commands.

mod allocation_failures;
mod codecs;
mod costs;
mod isolation;
mod limits;
mod reference;

use std::time::{Duration, Instant};

use tercet_commands::CommandSpec;
use tercet_resp::{Protocol, ReplyWriter, Value};
use tercet_scripting::{Abort, Interpreter, Invocation, Libraries, ScriptCache, ScriptHost};

const MEMORY_LIMIT_BYTES: usize = 32 << 20;

/// Replies to each command with its last argument, as ECHO does.
#[derive(Default)]
struct EchoHost {
    command_count: usize,
    deadline: Option<Instant>,
    /// The first poll after more commands aborts the script.
    max_command_count: Option<usize>,
}

impl ScriptHost for EchoHost {
    fn call(
        &mut self,
        _: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort> {
        self.command_count += 1;
        reply.write_bulk(arguments[arguments.len() - 1]);
        Ok(())
    }

    fn check_interrupt(&mut self) -> Result<(), Abort> {
        if self.deadline.is_some_and(|deadline| Instant::now() > deadline)
            || self.max_command_count.is_some_and(|count| self.command_count > count)
        {
            Err(Abort)
        } else {
            Ok(())
        }
    }

    fn is_permitted(&mut self, _: &'static CommandSpec, _: &[&[u8]]) -> bool {
        true
    }
}

/// The scripting state of a node with one interpreter.
struct Node {
    interpreter: Interpreter,
    cache: ScriptCache,
    libraries: Libraries,
    host: EchoHost,
    protocol: Protocol,
}

impl Node {
    fn new() -> Self {
        Self {
            interpreter: Interpreter::new(MEMORY_LIMIT_BYTES),
            cache: ScriptCache::default(),
            libraries: Libraries::default(),
            host: EchoHost::default(),
            protocol: Protocol::Resp2,
        }
    }

    fn execute(&mut self, arguments: &[&[u8]]) -> Result<Value, Abort> {
        let mut buffer = Vec::new();
        let reply = &mut ReplyWriter::new(&mut buffer, self.protocol);
        let name = str::from_utf8(arguments[0]).unwrap();
        match name.trim_end_matches("_RO") {
            "SCRIPT" => self
                .interpreter
                .execute_script_command(&self.cache, arguments, reply)
                .unwrap_or_else(|error| reply.write_error(error.to_string())),
            "FUNCTION" => match self.libraries.execute_function_command(arguments, reply) {
                Ok(Some(updated)) => self.libraries = Libraries::decode(&updated.encode()).unwrap(),
                Ok(None) => {}
                Err(error) => reply.write_error(error.to_string()),
            },
            base_name => {
                let invocation = match base_name {
                    "EVAL" => Invocation::Eval,
                    "EVALSHA" => Invocation::EvalSha,
                    _ => Invocation::FunctionCall,
                };
                match self.interpreter.prepare(
                    invocation,
                    name != base_name,
                    arguments,
                    &self.cache,
                    &self.libraries,
                ) {
                    Ok(script) => {
                        (self.interpreter.run(script, arguments, &mut self.host, reply)?)
                            .unwrap_or_else(|error| reply.write_error(error.to_string()))
                    }
                    Err(error) => reply.write_error(error.to_string()),
                }
            }
        }
        // `Value` refuses the deepest replies, which only need to be complete.
        assert_eq!(tercet_resp::ReplyScanner::default().scan(&buffer), Ok(Some(buffer.len())));
        Ok(Value::parse(&buffer)
            .map_or_else(|error| Value::Error(error.to_string()), |parsed| parsed.unwrap().0))
    }

    fn evaluate(&mut self, source: &str, values: &[&[u8]]) -> Value {
        self.execute(&[&[b"EVAL", source.as_bytes(), b"0"], values].concat()).unwrap()
    }

    fn evaluate_with_timeout(&mut self, source: &str, timeout: Duration) -> Result<Value, Abort> {
        self.host.deadline = Some(Instant::now() + timeout);
        let result = self.execute(&[b"EVAL", source.as_bytes(), b"0"]);
        self.host.deadline = None;
        result
    }

    #[track_caller]
    fn assert_error(&mut self, source: &str, expected_text: &str) {
        let reply = self.evaluate(source, &[]);
        assert!(
            reply.as_error().is_some_and(|message| message.contains(expected_text)),
            "{source}: {reply:?}"
        );
        assert_eq!(
            self.evaluate("return #string.rep('x', 4e6)", &[]),
            Value::Integer(4_000_000),
            "after {source}"
        );
    }
}
