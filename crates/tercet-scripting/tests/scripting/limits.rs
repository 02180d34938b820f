//! The sandbox, and the limits on time, memory and recursion.

use std::time::{Duration, Instant};

use tercet_resp::Value;
use tercet_scripting::{Abort, REQUIRED_STACK_BYTES};

use crate::{MEMORY_LIMIT_BYTES, Node};

#[test]
fn exposes_only_allowlisted_globals() {
    let source = "local names = {} for name in pairs(_G) do names[#names + 1] = name end
        table.sort(names) return table.concat(names, ' ')";
    let expected = "ARGV KEYS _G _VERSION assert bit cjson cmsgpack collectgarbage coroutine error \
        gcinfo getmetatable ipairs load loadstring math next os pairs pcall rawequal rawget rawset \
        redis select server setmetatable string struct table tonumber tostring type unpack xpcall";
    assert_eq!(Node::new().evaluate(source, &[]), expected.into());
}

#[test]
fn rejects_changes_to_shared_tables() {
    let mut node = Node::new();
    for source in [
        "x = 1",
        "redis.call = nil",
        "rawset(_G, 'x', 1)",
        "table.insert(string, 1)",
        "setmetatable(_G, nil)",
        "getmetatable(_G).__index = nil",
        "getmetatable('').__index = nil",
        "cjson.encode = nil",
        "loadstring('x = 1')()",
    ] {
        node.assert_error(source, "Attempt to modify a readonly table");
    }
}

#[test]
fn resets_settings_between_scripts() {
    let mut node = Node::new();
    let source = "if ARGV[1] then cjson.encode_number_precision(2) end return cjson.encode(1.234)";
    assert_eq!(node.evaluate(source, &[b"1"]), "1.2".into());
    assert_eq!(node.evaluate(source, &[]), "1.234".into());
}

#[test]
fn rejects_bytecode() {
    let mut node = Node::new();
    node.assert_error("assert(loadstring(string.dump(function() end)))", "unexpected symbol");
    node.assert_error("\x1bLuaQ", "Error compiling script");
}

#[test]
fn keeps_chunk_name_alive_during_compilation() {
    let source = "local count = 0
        local _, message = load(function()
            count = count + 1
            collectgarbage()
            for index = 1, 1000 do local _ = '=' .. (100000 + index) end
            return count == 1 and '(' or nil
        end)
        return message:sub(2, 5)";
    assert_eq!(Node::new().evaluate(source, &[]), "load".into());
}

#[test]
fn rejects_overflowing_ranges() {
    let mut node = Node::new();
    for source in [
        "unpack({}, 0, 2147483647)",
        "unpack({}, -2, 2147483647)",
        "unpack({}, -2147483648, 2147483647)",
    ] {
        node.assert_error(source, "too many results to unpack");
    }
    node.assert_error(
        "assert(loadstring('return [' .. string.rep('=', 1e5) .. '['))",
        "delimiter is too long",
    );
    node.assert_error("struct.unpack('bc0', '\\255a')", "data string too short");
    node.assert_error("cmsgpack.unpack(string.rep('\\1', 1e5))", "stack overflow");
    assert_eq!(node.evaluate("return bit.tohex(255, -2147483648)", &[]), "000000FF".into());
}

#[test]
fn aborts_unbounded_loops_despite_error_handlers() {
    let mut node = Node::new();
    for source in [
        "while true do end",
        "local function f() return f() end f()",
        "while true do pcall(function() while true do end end) end",
        "xpcall(error, function() while true do end end)",
        "while true do coroutine.resume(coroutine.create(function() repeat until false end)) end",
        "pcall(function() for index = 1, 1e300 do end end)",
        "string.find(string.rep('a', 100), string.rep('a*', 30) .. 'b')",
        "string.find(string.rep('(', 4e6), '%b()')",
        "string.rep('', 2^31 - 1)",
        "table.insert({}, -2^31 + 1, 1)",
    ] {
        let result = node
            .evaluate_with_timeout(&format!("{source} redis.call('echo', 'x')"), Duration::ZERO);
        assert_eq!(result, Err(Abort), "{source}");
        assert_eq!(node.host.command_count, 0, "{source}");
        assert_eq!(node.evaluate("return 1", &[]), Value::Integer(1));
    }
}

/// Each iteration reads megabytes, so the number of iterations until the abort shows the delay.
#[test]
fn polls_in_proportion_to_the_bytes_read() {
    for (text, call) in [
        ("string.rep('1', 4e6)", "tonumber(text)"),
        ("string.rep('1', 4e6)", "tonumber(text, 2)"),
        ("string.rep('1', 4e6)", "local _ = text + 1"),
        ("string.rep(' ', 4e6) .. 1", "cjson.decode(text)"),
        ("'c' .. string.rep('0', 4e6)", "pcall(struct.size, text)"),
        ("'[' .. string.rep('x', 4e6) .. ']'", "string.find('a', text)"),
        ("string.rep('%1', 1e6)", "string.gsub('', '(a?)', text)"),
    ] {
        let mut node = Node::new();
        node.host.max_command_count = Some(0);
        let source = format!("local text = {text} while true do redis.call('echo', 1) {call} end");
        assert_eq!(node.execute(&[b"EVAL", source.as_bytes(), b"0"]), Err(Abort), "{call}");
        assert!(node.host.command_count <= 2, "{call}: {}", node.host.command_count);
    }
}

#[test]
fn compiles_long_conditions_in_linear_time() {
    let mut node = Node::new();
    let start = Instant::now();
    let source = format!("local a return {}7", "a or ".repeat(60_000));
    assert_eq!(node.evaluate(&source, &[]), Value::Integer(7));
    node.assert_error(&format!("local a return {}7", "a or ".repeat(400_000)), "too long");
    assert!(start.elapsed() < Duration::from_secs(30));
    let source = "local count = 0 for bits = 0, 31 do
        local function get(bit) return math.floor(bits / 2^bit) % 2 == 1 and bit + 1 end
        local a, b, c, d, e = get(0), get(1), get(2), get(3), get(4)
        count = count + ((a and b and not c and 1 or (d or e or a) and (b or c)) or 100)
        end return count";
    let evaluate_bits = |bits: i64| {
        let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|bit| bits >> bit & 1 == 1);
        match (a && b && !c, (d || e || a) && (b || c)) {
            (true, _) => 1,
            (false, true) => {
                if b {
                    2
                } else {
                    3
                }
            }
            (false, false) => 100,
        }
    };
    let expected = (0..32).map(evaluate_bits).sum();
    assert_eq!(node.evaluate(source, &[]), Value::Integer(expected));
}

#[test]
fn limits_heap_and_encoded_output() {
    let mut node = Node::new();
    let shared_tree = "local t = {string.rep('x', 1e6)} for _ = 1, 14 do t = {t, t} end";
    for source in [
        "local s = 'x' while true do s = s .. s end".to_owned(),
        "local t = {} while true do t = {t} end".to_owned(),
        "return string.rep('x', 1e9)".to_owned(),
        format!("{shared_tree} return t"),
        format!("{shared_tree} return cjson.encode(t)"),
        format!("{shared_tree} return cmsgpack.pack(t)"),
    ] {
        node.assert_error(&source, "exceeded the memory limit of 33554432 bytes");
    }
}

/// A table whose resizing fails loses keys, so no code may see it afterwards.
#[test]
fn memory_limit_cannot_be_caught() {
    let mut node = Node::new();
    let source = "local t = {} pcall(function() for index = 1, 1e9 do t[-index] = 1 end end)
        redis.call('echo', 'x')";
    node.assert_error(source, "exceeded the memory limit");
    assert_eq!(node.host.command_count, 0);
}

/// At one of these depths, the allocation that fails is that of the message "C stack overflow", in
/// a coroutine that has no error handler yet.
#[test]
fn survives_memory_limit_while_resuming_a_coroutine() {
    let mut node = Node::new();
    for depth in 190..200 {
        let source = format!(
            "collectgarbage('stop')
            local function nest(depth)
                local thread = coroutine.create(nest)
                while depth == 0 and collectgarbage('count') * 1024 + 40 <= {MEMORY_LIMIT_BYTES} do
                    local _ = function() end
                end
                coroutine.resume(thread, depth - 1)
            end nest({depth})"
        );
        node.evaluate(&source, &[]);
        assert_eq!(node.evaluate("return 1", &[]), Value::Integer(1));
    }
}

#[test]
fn limits_arguments_that_repeat_a_string() {
    let mut node = Node::new();
    let source = "local text, values = string.rep('x', 1e6), {}
        for index = 1, 200 do values[index] = text end
        redis.call('rpush', 'key', unpack(values))";
    node.assert_error(source, "exceeded the memory limit of 134217728 bytes");
    assert_eq!(node.host.command_count, 0);
}

#[test]
fn bounds_recursion_within_required_stack() {
    let check_recursion = || {
        let mut node = Node::new();
        // `gsub` has the largest C frame, so each case starts below the most that Lua permits.
        for (innermost, expected_text) in [
            ("local function f() return 1 + f() end f()", "stack overflow"),
            ("nest(1000)", "C stack overflow"),
            ("string.find(string.rep('a', 3e5), string.rep('a?', 3e5))", "pattern too complex"),
            ("cjson.decode_max_depth(1e9) cjson.decode(string.rep('[', 1e6))", "too many nested"),
            (
                "local t = {} t.x = t cjson.encode_max_depth(1e9) cjson.encode(t)",
                "excessive nesting",
            ),
            ("cmsgpack.unpack(string.rep('\\145', 1e6))", "maximum nesting depth"),
            ("assert(loadstring('return ' .. string.rep('(', 1e5)))", "too many syntax levels"),
        ] {
            let source = format!(
                "local function nest(depth)
                    if depth == 0 then {innermost} return end
                    string.gsub('a', 'a', function() nest(depth - 1) end)
                end nest(190)"
            );
            node.assert_error(&source, expected_text);
        }
        node.assert_error("local t = {} t[1] = t return t", "maximum nesting depth");
    };
    std::thread::Builder::new()
        .stack_size(REQUIRED_STACK_BYTES)
        .spawn(check_recursion)
        .unwrap()
        .join()
        .unwrap();
}
