//! Nothing of one script reaches the next, and nothing of the process reaches a script.

use std::time::Instant;

use tercet_resp::Value;
use tercet_scripting::Abort;

use crate::Node;

#[test]
fn collector_settings_end_with_the_script() {
    let mut node = Node::new();
    // The garbage is three times the memory limit.
    let allocate = "for index = 1, 1000 do local _ = string.rep('x', 1e5) .. index end return 1";
    for setting in ["'stop'", "'setpause', 1e6", "'setstepmul', 1"] {
        node.evaluate(&format!("collectgarbage() collectgarbage({setting})"), &[]);
        assert_eq!(node.evaluate(allocate, &[]), Value::Integer(1), "{setting}");
    }
    let source = "return {collectgarbage('setpause', 1), collectgarbage('setstepmul', 1)}";
    assert_eq!(node.evaluate(source, &[]), Node::new().evaluate(source, &[]));
}

#[test]
fn random_seed_ends_with_the_script() {
    let mut node = Node::new();
    let numbers = [(); 2].map(|()| {
        node.evaluate("math.randomseed(1)", &[]);
        node.evaluate("return math.random() .. math.random()", &[])
    });
    assert_ne!(numbers[0], numbers[1]);
}

#[test]
fn text_and_order_of_objects_are_independent_of_their_addresses() {
    let source = "local objects, texts, seen = {}, {}, {}
        for _ = 1, 20 do
            for _, object in ipairs{{}, function() end, coroutine.create(function() end),
                    coroutine.wrap(function() end)} do
                objects[object] = true
            end
        end
        objects[string], objects[redis.call] = true, true
        for object in pairs(objects) do
            assert(not seen[tostring(object)])
            seen[tostring(object)] = true
            texts[#texts + 1] = tostring(object)
        end
        return table.concat(texts, ' ')";
    let mut nodes = [Node::new(), Node::new()];
    let [first, second] = nodes.each_mut().map(|node| node.evaluate(source, &[]));
    assert_eq!(first.as_str().unwrap().matches(": 0x").count(), 82);
    assert_eq!(first, second);
}

#[test]
fn aborted_function_leaves_no_change_in_its_library() {
    let mut node = Node::new();
    let library = "#!lua name=a\nlocal state = 'initial'
        redis.register_function('get', function() return state end)
        redis.register_function('spin', function() state = 'torn' while true do end end)";
    node.execute(&[b"FUNCTION", b"LOAD", library.as_bytes()]).unwrap();
    node.host.deadline = Some(Instant::now());
    assert_eq!(node.execute(&[b"FCALL", b"spin", b"0"]), Err(Abort));
    node.host.deadline = None;
    assert_eq!(node.execute(&[b"FCALL", b"get", b"0"]), Ok("initial".into()));
}

#[test]
fn library_code_does_not_use_the_stack_of_its_caller() {
    let load_and_call = || {
        let mut node = Node::new();
        let library = "#!lua name=a
            local function nest(depth)
                if depth > 0 then ('a'):gsub('a', function() nest(depth - 1) end) end
            end
            nest(190)
            redis.register_function('get', function() return 1 end)";
        assert_eq!(node.execute(&[b"FUNCTION", b"LOAD", library.as_bytes()]), Ok("a".into()));
        assert_eq!(node.execute(&[b"FCALL", b"get", b"0"]), Ok(Value::Integer(1)));
    };
    std::thread::Builder::new().stack_size(256 << 10).spawn(load_and_call).unwrap().join().unwrap();
}
