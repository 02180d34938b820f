//! Makes the allocations of a script fail in turn. A debug build checks that each state then frees
//! exactly the bytes that it has allocated.

use tercet_scripting::Interpreter;

use crate::Node;

const LIMIT_BYTES: usize = 1 << 20;
/// Below the size of nearly every Lua object.
const STEP_BYTES: usize = 16;

/// Runs `source` with ever more free heap, until it succeeds.
fn check_allocation_failures(source: &str) {
    let source = format!("collectgarbage('stop') {source}");
    let create_node = || Node { interpreter: Interpreter::new(LIMIT_BYTES), ..Node::new() };
    let expected = create_node().evaluate(&source, &[]);
    assert_eq!(expected.as_error(), None, "{source}");
    let padding = vec![b'x'; LIMIT_BYTES];
    let max_length = LIMIT_BYTES - create_node().interpreter.get_heap_bytes();
    for (failure_count, length) in (0..max_length).rev().step_by(STEP_BYTES).enumerate() {
        let mut node = create_node();
        let reply = node.evaluate(&source, &[&padding[..length]]);
        if reply == expected {
            return assert!(failure_count > 0, "no allocation failed in {source}");
        }
        let is_limit_error = reply.as_error().is_some_and(|error| error.contains("memory limit"));
        assert!(is_limit_error, "{source} with a padding of {length} bytes: {reply:?}");
        assert_eq!(node.evaluate(&source, &[]), expected, "after a padding of {length} bytes");
    }
    panic!("{source} never succeeded");
}

#[test]
fn survives_failures_in_tables_and_strings() {
    [
        "local t = {} for i = 1, 40 do t[i], t['k' .. i], t[i + 0.5] = {}, i, true end
         for i = 1, 36 do t[i] = nil end for i = 1, 60 do t[-i] = i end return t.k40",
        "local t = setmetatable({}, {__mode = 'k', __index = function(_, key) return {key} end})
         for i = 1, 9 do table.insert(t, 1, tostring(i * 1.5)) end
         table.sort(t, function(a, b) return a .. 'x' < b .. 'x' end) return {table.concat(t, ','), t.x}",
        "local text = ('ab '):rep(50):gsub('%a+', function(word) return word:upper() .. #word end)
         local words = {} for word in text:gmatch('%w+') do words[#words + 1] = ('%q%d'):format(word, #words) end
         return words",
    ]
    .into_iter()
    .for_each(check_allocation_failures);
}

#[test]
fn survives_failures_in_calls_errors_and_coroutines() {
    [
        "local function nest(n, ...) if n == 0 then return select('#', ...) end
         local f = function() return n end return nest(n - 1, f, ...) + f() end return nest(20)",
        "local _, a = pcall(function() return nil .. 1 end)
         local _, b = xpcall(function() error({1, 2}) end, function(e) return 'e' .. #e end) return {type(a), b}",
        "local generate = coroutine.wrap(function(...) for i = 1, 3 do
           local inner = coroutine.create(function(...) coroutine.yield({...}) error('x' .. i) end)
           coroutine.resume(inner, unpack({}, 1, 50)) coroutine.resume(inner) coroutine.resume(inner)
           coroutine.yield(i, unpack({}, 1, 60)) end end)
         return generate() + generate() + generate()",
        "return loadstring([[local a, b = 'one', {x = 1, 2, 3} local function f(...) for i = 1, 2 do a = a .. i end
         return function() return a .. b.x end end return f()()]])()",
    ]
    .into_iter()
    .for_each(check_allocation_failures);
}

#[test]
fn survives_failures_in_codecs_and_commands() {
    [
        r#"return cjson.encode(cjson.decode('[{"a":[1,2,{"b":"text"}]},"x\\u00e9",null,[[],[3]]]'))"#,
        "return {cmsgpack.unpack(cmsgpack.pack({1, 'two', {3, {4}}, {key = 'value'}}, 'last'))}",
        "return {bit.tohex(255), redis.sha1hex('a'), struct.unpack('>I2sd', struct.pack('>I2sd', 1, 'text', 2))}",
        "redis.setresp(3) local failure = redis.pcall('unknown')
         return {redis.call('set', 'key', 12345), failure.err, redis.status_reply('fine')}",
    ]
    .into_iter()
    .for_each(check_allocation_failures);
}
