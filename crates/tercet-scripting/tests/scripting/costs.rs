//! Whatever a script does, its host regains control often and is asked for the memory.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tercet_commands::CommandSpec;
use tercet_resp::{Protocol, ReplyWriter};
use tercet_scripting::{
    Abort, DEFAULT_MEMORY_LIMIT_BYTES, Interpreter, Invocation, Libraries, ScriptCache, ScriptHost,
};

/// The server's allocator. That of glibc coalesces all earlier deallocations in one call.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const STRING_BYTES: usize = 40 << 20;
const MAX_STEP_TIME: Duration = Duration::from_millis(5);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Replies to each command with a string of [`STRING_BYTES`].
struct MeasuringHost {
    step_start: Duration,
    max_step_time: Duration,
    reserved_bytes: usize,
    max_reserved_bytes: usize,
}

impl MeasuringHost {
    /// Ends a step of the interpreter. The time of `action` belongs to no step.
    fn end_step(&mut self, action: impl FnOnce()) {
        self.max_step_time = self.max_step_time.max(read_cpu_time() - self.step_start);
        action();
        self.step_start = read_cpu_time();
    }
}

impl ScriptHost for MeasuringHost {
    fn call(
        &mut self,
        _: &'static CommandSpec,
        _: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort> {
        self.end_step(|| reply.write_bulk(vec![b'x'; STRING_BYTES]));
        Ok(())
    }

    fn check_interrupt(&mut self) -> Result<(), Abort> {
        self.end_step(|| {});
        Ok(())
    }

    fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), Abort> {
        self.reserved_bytes = total_bytes;
        if total_bytes <= self.max_reserved_bytes { Ok(()) } else { Err(Abort) }
    }

    fn offload_step(&mut self, step: &mut (dyn FnMut() + Send)) {
        self.end_step(step);
    }

    fn is_permitted(&mut self, _: &'static CommandSpec, _: &[&[u8]]) -> bool {
        true
    }
}

/// Returns the start of the reply.
fn run_script(source: &str, max_reserved_bytes: usize) -> (Result<String, Abort>, MeasuringHost) {
    let mut interpreter = Interpreter::new(DEFAULT_MEMORY_LIMIT_BYTES);
    let arguments = [b"EVAL", source.as_bytes(), b"0"];
    let (cache, libraries) = (ScriptCache::default(), Libraries::default());
    let script = interpreter.prepare(Invocation::Eval, false, &arguments, &cache, &libraries);
    let (step_start, max_step_time) = (read_cpu_time(), Duration::ZERO);
    let mut host =
        MeasuringHost { step_start, max_step_time, reserved_bytes: 0, max_reserved_bytes };
    let mut reply = Vec::new();
    let writer = &mut ReplyWriter::new(&mut reply, Protocol::Resp2);
    let result = interpreter.run(script.unwrap(), &arguments, &mut host, writer);
    host.end_step(|| {});
    let start = String::from_utf8_lossy(&reply[..reply.len().min(100)]).into_owned();
    (result.map(|_| start), host)
}

#[test]
fn no_step_is_long_on_large_strings_and_tables() {
    let string = "local s = redis.call('GET', 'key')";
    let array = "local t = {} for index = 1, 4e6 do t[index] = true end";
    let map = "local t = {} for index = 1, 1e6 do t['k' .. index] = {} end";
    for (prefix, source, expected) in [
        (string, "return s == redis.call('GET', 'key')", ":1"),
        (string, "return s .. 'y'", "$41943041"),
        (string, "return {s, nil, s}", "*1"),
        (string, "return {ok = s}", "+xxx"),
        (string, "return s < s .. 'y'", ":1"),
        (string, "return #s:upper()", ":41943040"),
        (string, "return (s .. 'yz'):find('xyz', 1, true)", ":41943040"),
        (string, "return #s:match('x*')", ":41943040"),
        (string, "return s:find('^%bxy')", "$-1"),
        (string, "return #redis.sha1hex(s)", ":40"),
        (string, "return cjson.decode(cjson.encode(s)) == s", ":1"),
        (string, "return cmsgpack.unpack(cmsgpack.pack(s)) == s", ":1"),
        (string, "return #struct.pack('s', s)", ":41943041"),
        (array, "t.key = table.remove(t, 1) return t", "*3999999"),
        (array, "setmetatable(t, {__mode = 'v'}) return collectgarbage()", ":0"),
        (array, "for index = 1, 4e6 do t[index] = nil end return next(t)", "$-1"),
        (map, "collectgarbage() t = nil return collectgarbage()", ":0"),
        (map, "return 1", ":1"),
    ] {
        // A virtual machine's pauses count as CPU time. Unlike a long step, they do not recur.
        let runs = (0..3).map(|_| run_script(&format!("{prefix} {source}"), usize::MAX));
        let mut step_times = Vec::new();
        let run = (runs.inspect(|(_, host)| step_times.push(host.max_step_time)))
            .find(|(_, host)| host.max_step_time < MAX_STEP_TIME);
        let (reply, _) = run.unwrap_or_else(|| panic!("{source}: steps of {step_times:?}"));
        assert!(
            reply.as_ref().is_ok_and(|reply| reply.starts_with(expected)),
            "{source}: {reply:?}"
        );
    }
}

#[test]
fn plain_search_finds_a_match_at_any_offset_from_a_chunk_boundary() {
    let source = "for length = 65530, 65550 do
            local text = string.rep('x', length) .. 'abcd' .. string.rep('x', length % 3 * 40000)
            assert(text:find('abcd', 1, true) == length + 1 and not text:find('abce', 1, true))
            assert(text < text .. '\\0' and text .. '\\0a' < text .. '\\0b' and text > text:sub(1, length) .. 'a')
        end return 1";
    assert_eq!(run_script(source, usize::MAX).0.unwrap(), ":1\r\n");
}

#[test]
fn script_is_aborted_if_the_host_refuses_memory() {
    let shared_tree = "local t = {string.rep('x', 1e5)} for _ = 1, 8 do t = {t, t} end";
    for source in [
        "pcall(string.rep, 'x', 2e7) return 1".to_owned(),
        "local t = {} for index = 1, 1e6 do t[index] = {} end".to_owned(),
        format!("{shared_tree} return t"),
        format!("{shared_tree} pcall(cjson.encode, t)"),
        format!("{shared_tree} pcall(cmsgpack.pack, t)"),
    ] {
        assert_eq!(run_script(&source, 10 << 20).0, Err(Abort), "{source}");
        let (reply, host) = run_script(&source, usize::MAX);
        assert!(reply.is_ok() && host.reserved_bytes > 20_000_000, "{source}");
    }
}

#[test]
fn deep_recursion_through_c_functions_reserves_the_stack() {
    for (depth, is_permitted) in [(5, true), (50, false)] {
        let source = format!(
            "local function nest(depth)
                if depth > 0 then string.gsub('a', 'a', function() nest(depth - 1) end) end
            end nest({depth})"
        );
        assert_eq!(run_script(&source, 1 << 20).0.is_ok(), is_permitted, "depth {depth}");
    }
}
