//! One Lua state, with the scripts and libraries compiled into it.

use std::collections::HashMap;
use std::time::Duration;

use corosensei::on_stack;
use corosensei::stack::DefaultStack;
use tercet_commands::CommandError;
use tercet_resp::{Protocol, ReplyWriter, parse_integer};

use crate::cache::{Digest, compute_digest, parse_digest};
use crate::conversion::{trim_line_ending, write_reply};
use crate::libraries::Function;
use crate::library_loader::load_library;
use crate::lua::{GLOBALS, Lua, REGISTRY, State};
use crate::sandbox::{call_user_function, initialize_globals};
use crate::shebang::parse_script;
use crate::{
    Abort, Libraries, REQUIRED_STACK_BYTES, Retention, ScriptCache, ScriptError, ScriptFlags,
    ScriptHost,
};

/// The reply to EVALSHA with an unknown digest.
pub const MISSING_SCRIPT_MESSAGE: &str = "NOSCRIPT No matching script. Please use EVAL.";
/// Compiling this much takes about a millisecond.
pub const MAX_INLINE_SOURCE_BYTES: usize = 64 << 10;
/// The number of compiled scripts and libraries at which the state is replaced.
const MAX_COMPILED_COUNT: usize = 4096;

/// What the first argument of a command identifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invocation {
    /// The source of a script.
    Eval,
    /// The digest of a script.
    EvalSha,
    /// The name of a function.
    FunctionCall,
}

impl Invocation {
    /// Returns the flags of the script or function that `target` identifies, without compiling it.
    pub fn find_flags(
        self,
        target: &[u8],
        cache: &ScriptCache,
        libraries: &Libraries,
    ) -> Option<ScriptFlags> {
        let parse_flags = |source: &[u8]| Some(parse_script(source).ok()?.0);
        match self {
            Self::Eval => parse_flags(target),
            Self::EvalSha => parse_flags(&cache.get_source(&parse_digest(target)?)?),
            Self::FunctionCall => libraries
                .find_function(target)
                .map(|(library, index)| library.functions[index].flags),
        }
    }
}

/// Compiled code, valid for the next call of [`Interpreter::run`] on the same interpreter.
#[derive(Clone, Copy, Debug)]
pub struct PreparedScript {
    pub flags: ScriptFlags,
    /// The number of declared keys, which start at argument 3.
    pub key_count: usize,
    /// Whether the flags or an `_RO` command forbid writes.
    pub is_read_only: bool,
    registry_index: usize,
    /// `None` for a function.
    digest: Option<Digest>,
}

#[derive(Clone, Copy)]
struct CompiledCode {
    registry_index: usize,
    flags: ScriptFlags,
}

struct CompiledScript {
    code: CompiledCode,
    /// The cache generation in which the script was last known to be in the cache.
    generation: u64,
    /// The least retention that the script has in the cache.
    retention: Retention,
}

struct CompiledLibrary {
    first_registry_index: usize,
    functions: Vec<Function>,
}

/// Runs one script at a time.
pub struct Interpreter {
    state: State,
    /// For the parser and for libraries' top-level code, so that they need no stack of the caller.
    compiler_stack: DefaultStack,
    memory_limit_bytes: usize,
    scripts: HashMap<Digest, CompiledScript>,
    libraries: HashMap<Digest, CompiledLibrary>,
    next_registry_index: usize,
}

impl Interpreter {
    /// Creates a Lua state. `memory_limit_bytes` is rounded up to at least 1 MiB.
    pub fn new(memory_limit_bytes: usize) -> Self {
        let memory_limit_bytes = memory_limit_bytes.max(1 << 20);
        let mut state = State::new(memory_limit_bytes);
        state.enter(initialize_globals).expect("the global environment fits in 1 MiB");
        Self {
            state,
            compiler_stack: DefaultStack::new(REQUIRED_STACK_BYTES).expect("memory is available"),
            memory_limit_bytes,
            scripts: HashMap::new(),
            libraries: HashMap::new(),
            next_registry_index: 1,
        }
    }

    /// Whether [`Self::prepare`] may hash or compile a long source, or run a library's top-level code.
    pub fn is_preparation_long(
        &self,
        invocation: Invocation,
        target: &[u8],
        cache: &ScriptCache,
        libraries: &Libraries,
    ) -> bool {
        match invocation {
            Invocation::Eval => target.len() > MAX_INLINE_SOURCE_BYTES,
            Invocation::EvalSha if cache.get_max_source_bytes() <= MAX_INLINE_SOURCE_BYTES => false,
            Invocation::EvalSha => (parse_digest(target))
                .filter(|digest| !self.scripts.contains_key(digest))
                .and_then(|digest| cache.get_source(&digest))
                .is_some_and(|source| source.len() > MAX_INLINE_SOURCE_BYTES),
            Invocation::FunctionCall => (libraries.find_function(target))
                .is_some_and(|(library, _)| !self.libraries.contains_key(library.get_digest())),
        }
    }

    /// Finds or compiles the code for `arguments`, a command of the EVAL or FCALL families with a
    /// valid arity. `is_read_only_form` is true for the `_RO` commands.
    pub fn prepare(
        &mut self,
        invocation: Invocation,
        is_read_only_form: bool,
        arguments: &[&[u8]],
        cache: &ScriptCache,
        libraries: &Libraries,
    ) -> Result<PreparedScript, ScriptError> {
        let target = arguments[1];
        // The order of the checks determines which error a request with two faults gets.
        let digest = match invocation {
            Invocation::Eval => Some(compute_digest(target)),
            Invocation::EvalSha => {
                Some(parse_digest(target).ok_or_else(create_missing_script_error)?)
            }
            Invocation::FunctionCall => None,
        };
        let key_count = parse_key_count(invocation, arguments);
        let code = match digest {
            Some(digest) => {
                key_count.clone()?;
                self.find_script(digest, (invocation == Invocation::Eval).then_some(target), cache)?
            }
            None => self.find_function(target, libraries)?,
        };
        let (key_count, CompiledCode { registry_index, flags }) = (key_count?, code);
        if flags.contains(ScriptFlags::NO_CLUSTER) {
            return Err(ScriptError::new(
                "Can not run script on cluster, 'no-cluster' flag is set.",
            ));
        }
        if is_read_only_form && !flags.intersects(ScriptFlags::NO_WRITES | ScriptFlags::NO_SHEBANG)
        {
            return Err(ScriptError::new(
                "Can not execute a script with write flag using *_ro command.",
            ));
        }
        let is_read_only = is_read_only_form || flags.contains(ScriptFlags::NO_WRITES);
        Ok(PreparedScript { flags, key_count, is_read_only, registry_index, digest })
    }

    /// Runs `script` and writes its result or its error. Writes nothing if the host aborts it,
    /// or if a limit does, which gives the inner error. The caller must then undo its writes.
    /// The caller provides a stack of [`REQUIRED_STACK_BYTES`].
    pub fn run(
        &mut self,
        script: PreparedScript,
        arguments: &[&[u8]],
        host: &mut dyn ScriptHost,
        reply: &mut ReplyWriter,
    ) -> Result<Result<(), ScriptError>, Abort> {
        let start_offset = reply.get_offset();
        let result =
            self.state.enter_with_host(host, |lua| execute_script(lua, &script, arguments, reply));
        if result != Ok(Ok(())) {
            reply.buffer.truncate(start_offset);
        }
        let limit_error = self.state.take_limit_error();
        // An aborted function may have left the local variables of its library half updated. Lua
        // 5.1 does not collect when an allocation fails, so garbage must not be left to count
        // against the next script.
        if (result.is_err() && script.digest.is_none()) || self.is_state_large() {
            host.offload_step(&mut || *self = Self::new(self.memory_limit_bytes));
        }
        if let Some(message) = limit_error {
            return Ok(Err(ScriptError::Limit(message)));
        }
        if let Err(message) = result? {
            reply.write_error(format!("ERR {message}"));
        }
        Ok(Ok(()))
    }

    /// Executes SCRIPT LOAD, EXISTS or FLUSH, whose arity is valid, and writes its reply.
    pub fn execute_script_command(
        &mut self,
        cache: &ScriptCache,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), ScriptError> {
        match (arguments[1].to_ascii_lowercase().as_slice(), &arguments[2..]) {
            (b"load", [source]) => {
                let digest = compute_digest(source);
                self.find_script(digest, Some(source), cache)?;
                cache.insert(digest, source, Retention::Loaded);
                reply.write_bulk(digest);
            }
            (b"exists", digests) => {
                reply.write_array_header(digests.len());
                for digest in digests {
                    let source = parse_digest(digest).and_then(|digest| cache.get_source(&digest));
                    reply.write_count(source.is_some().into());
                }
            }
            (b"flush", options) if is_flush_mode(options) => {
                cache.clear();
                reply.write_ok();
            }
            (b"flush", _) => reply.write_error("ERR SCRIPT FLUSH only support SYNC|ASYNC option"),
            _ => CommandError::from_subcommand_syntax(arguments).write_to(reply),
        }
        Ok(())
    }

    /// The size of the Lua heap, garbage included.
    pub fn get_heap_bytes(&self) -> usize {
        self.state.get_heap_bytes()
    }

    fn is_state_large(&self) -> bool {
        self.get_heap_bytes() > self.memory_limit_bytes / 4
            || self.state.has_failed_allocation()
            || self.scripts.len() + self.libraries.len() >= MAX_COMPILED_COUNT
    }

    /// Replaces the state if its heap or its compiled code has grown large.
    fn recycle_state(&mut self) {
        if self.is_state_large() {
            *self = Self::new(self.memory_limit_bytes);
        }
    }

    fn find_script(
        &mut self,
        digest: Digest,
        source: Option<&[u8]>,
        cache: &ScriptCache,
    ) -> Result<CompiledCode, ScriptError> {
        let generation = cache.get_generation();
        let compiled = self.scripts.get(&digest);
        // A client that knows a script only by its digest may be unable to send the source again.
        let retention = if source.is_some() { Retention::Evaluated } else { Retention::Loaded };
        if let Some(script) = compiled
            && script.generation == generation
            && script.retention >= retention
        {
            return Ok(script.code);
        }
        let cached_source = cache.get_source(&digest);
        let source = source.or(cached_source.as_deref()).ok_or_else(create_missing_script_error)?;
        let code = match compiled {
            Some(script) => script.code,
            None => self.compile_script(source)?,
        };
        cache.insert(digest, source, retention);
        self.scripts.insert(digest, CompiledScript { code, generation, retention });
        Ok(code)
    }

    fn compile_script(&mut self, source: &[u8]) -> Result<CompiledCode, ScriptError> {
        let (flags, code) = parse_script(source)?;
        self.recycle_state();
        let registry_index = self.next_registry_index;
        let result = on_stack(&mut self.compiler_stack, || {
            self.state.enter(|lua| {
                lua.compile(code, c"@user_script");
                lua.set_element(REGISTRY, registry_index);
            })
        });
        result.map_err(|message| {
            self.recycle_state();
            ScriptError::new(format!("Error compiling script (new function): {message}"))
        })?;
        self.next_registry_index += 1;
        Ok(CompiledCode { registry_index, flags })
    }

    fn find_function(
        &mut self,
        name: &[u8],
        libraries: &Libraries,
    ) -> Result<CompiledCode, ScriptError> {
        let (library, index) =
            libraries.find_function(name).ok_or_else(|| ScriptError::new("Function not found"))?;
        let digest = library.get_digest();
        if !self.libraries.contains_key(digest) {
            self.recycle_state();
            let first_registry_index = self.next_registry_index;
            // The code is deterministic and has met the timeout before. A pause of this process
            // must not make the call fail, which would leave a transaction half applied.
            let functions = self.compile_library(&library.source, Duration::MAX)?;
            self.libraries.insert(*digest, CompiledLibrary { first_registry_index, functions });
        }
        let compiled = &self.libraries[digest];
        let function = &library.functions[index];
        if compiled.functions.get(index) != Some(function) {
            return Err(ScriptError::new(format!(
                "Library '{}' registers different functions each time it loads",
                library.name
            )));
        }
        Ok(CompiledCode {
            registry_index: compiled.first_registry_index + index,
            flags: function.flags,
        })
    }

    pub(crate) fn compile_library(
        &mut self,
        source: &[u8],
        timeout: Duration,
    ) -> Result<Vec<Function>, ScriptError> {
        let functions = on_stack(&mut self.compiler_stack, || {
            load_library(&mut self.state, source, self.next_registry_index, timeout)
        })
        .inspect_err(|_| self.recycle_state())?;
        self.next_registry_index += functions.len();
        Ok(functions)
    }
}

fn execute_script(lua: Lua, script: &PreparedScript, arguments: &[&[u8]], reply: &mut ReplyWriter) {
    let state = lua.get_script_state();
    state.protocol.set(Protocol::Resp2);
    state.is_read_only.set(script.is_read_only);
    state.has_json_settings.set(false);
    state.seeded_random_state.set(None);

    lua.push_element(REGISTRY, script.registry_index);
    let (keys, values) = arguments[3..].split_at(script.key_count);
    for strings in [keys, values] {
        lua.push_table(strings.len());
        for (index, string) in (1..).zip(strings) {
            lua.poll_interrupt(0);
            lua.push_string(string);
            lua.set_element(-2, index);
        }
    }
    if script.digest.is_none() {
        // A function gets the arrays as arguments, and must not see those of an earlier script.
        lua.push_nil();
        lua.push_nil();
    }
    lua.set_read_only_field(GLOBALS, "ARGV");
    lua.set_read_only_field(GLOBALS, "KEYS");

    let Err(message) = call_user_function(lua, lua.get_top() - 1) else {
        return write_reply(lua, reply);
    };
    let message = trim_line_ending(&message);
    let name = script.digest.as_ref().map_or(arguments[1], |digest| digest);
    match state.error_location.take() {
        Some(location) => reply.write_error(
            [message, b" script: ", name, b", on ", location.as_bytes(), b"."].concat(),
        ),
        None => reply.write_error(message),
    }
}

fn parse_key_count(invocation: Invocation, arguments: &[&[u8]]) -> Result<usize, ScriptError> {
    let message = match parse_integer(arguments[2]).map(usize::try_from) {
        Some(Ok(key_count)) if key_count <= arguments.len() - 3 => return Ok(key_count),
        Some(Ok(_)) => "Number of keys can't be greater than number of args",
        Some(Err(_)) => "Number of keys can't be negative",
        None if invocation == Invocation::FunctionCall => "Bad number of keys provided",
        None => "value is not an integer or out of range",
    };
    Err(ScriptError::new(message))
}

fn create_missing_script_error() -> ScriptError {
    ScriptError::Coded(MISSING_SCRIPT_MESSAGE.to_owned())
}

/// Whether `options` are valid for SCRIPT FLUSH or FUNCTION FLUSH.
pub fn is_flush_mode(options: &[&[u8]]) -> bool {
    options.len() <= 1
        && options
            .iter()
            .all(|mode| mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async"))
}
