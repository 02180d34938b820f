//! On keys that are not in memory, a command, transaction or script either acts as on resident keys,
//! or gets TRYAGAIN and changes nothing. A second cluster with resident keys is the reference.

use tercet_testkit::{Cluster, Role, Value};

use crate::support::{Client, start_single_node};

/// Each large key needs 4 s to load. `{t}dead` is a large hash whose fields have all expired.
const FILL_SCRIPT: &str = "local padding = string.rep('x', 1000)
    for n = 1, 4000 do
        redis.call('HSET', '{t}hash', n, padding)
        redis.call('HSETEX', '{t}dead', 'PXAT', 2, 'FIELDS', 1, n, padding)
        redis.call('SADD', '{t}set', n, padding .. n)
        redis.call('ZADD', '{t}zset', n, n, n, padding .. n)
        redis.call('RPUSH', '{t}list', n, padding)
        redis.call('XADD', '{t}stream', n .. '-1', 'field', padding)
        redis.call('APPEND', '{t}string', padding)
    end
    for n = 1, 9 do
        redis.call('SET', '{t}text' .. n, n)
        redis.call('SADD', '{t}members' .. n, 1, 2, 'a', n)
        redis.call('ZADD', '{t}scores' .. n, 1, 1, 2, 'a', n, 'b')
        redis.call('RPUSH', '{t}queue' .. n, 1, 2, 3, n)
    end";

/// Returns the type and a digest of the contents, in an order that does not depend on the node.
const DIGEST_SCRIPT: &str = "local kind = redis.call('TYPE', KEYS[1]).ok
    local read = ({none = {'MGET'}, string = {'MGET'}, hash = {'HGETALL'}, set = {'SMEMBERS'},
        zset = {'ZRANGE', 0, -1, 'WITHSCORES'}, list = {'LRANGE', 0, -1}, stream = {'XRANGE', '-', '+'}})[kind]
    local elements = redis.call(read[1], KEYS[1], unpack(read, 2))
    if kind == 'hash' or kind == 'set' then table.sort(elements) end
    return {kind, redis.sha1hex(cjson.encode(elements)), redis.call('EXPIRETIME', KEYS[1])}";

/// `$` is the number of the mode, and `@` stands for the hash tag.
const COMMANDS: &str = "DEL @text$ @dead | UNLINK @text4 @dead @absent | EXISTS @text5 @hash @dead
    | TOUCH @text5 @dead | MSET @text5 $ @text6 $ | MSETNX @new$ 1 @dead 1 | MGET @text7 @set
    | SETNX @hash 1 | SET @text7 $ GET | GETDEL @text8 | TYPE @dead | EXPIREAT @hash 400000000$
    | PERSIST @hash | EXPIREAT @dead 400000000$ | HSET @hash $ a new$ b | HSETNX @hash 1$ a
    | HDEL @hash 2$ 3$ | HINCRBY @hash count $ | HGETDEL @hash FIELDS 2 4$ absent | HLEN @hash
    | HEXPIREAT @hash 400000000$ FIELDS 1 5$ | HGET @dead 1 | SADD @set $ new$ | SREM @set 1$ absent
    | SMOVE @set @members$ 2$ | SMOVE @members$ @set a | SISMEMBER @set 3$ | SCARD @set
    | SINTERSTORE @members4 @members5 @set | SDIFFSTORE @members6 @members7 @set
    | SUNIONSTORE @members8 @members$ @members9 | ZADD @zset 5 $ 6 new$ | ZINCRBY @zset 2 1$
    | ZREM @zset 2$ absent | ZSCORE @zset 3$ | ZMPOP 2 @scores$ @zset MIN | ZPOPMAX @zset
    | ZINTERSTORE @scores4 2 @scores5 @zset | ZRANGESTORE @scores6 @zset 0 3 | RPUSH @list $
    | LMOVE @queue$ @list LEFT RIGHT | LMOVE @list @queue4 LEFT LEFT | LMPOP 2 @queue5 @list LEFT
    | LSET @list 0 $ | SORT @queue6 BY @text* GET @text* STORE @queue7 | XADD @stream 5000-$ f v
    | XDEL @stream $-1 | APPEND @string $ | SETRANGE @string $ y | BITOP OR @bits @text9 @string
    | COPY @queue8 @dead | RENAMENX @queue9 @hash | COPY @zset @copy$ | RENAME @members9 @moved$
    | SADD @dead $ | DEL @text9 @stream";

/// Returns the reply of `command` between two increments of a counter, unless `mode` is 1.
fn execute_in_mode(cluster: &Cluster, mode: usize, command: &str) -> Value {
    // A refusal covers the rest of its connection's pipeline.
    let mut client = Client::connect_to_first(cluster);
    let script = "redis.call(\"INCR\", KEYS[1]) local reply = redis.pcall(unpack(ARGV)) \
        return {reply, redis.call(\"INCR\", KEYS[1])}";
    match mode {
        1 => client.call(command),
        2 => {
            client.assert_replies(
                &format!("MULTI\nINCR {{t}}count\n{command}\nINCR {{t}}count"),
                "+OK | +QUEUED | +QUEUED | +QUEUED",
            );
            client.call("EXEC")
        }
        _ => client.call(&format!("EVAL '{script}' 1 {{t}}count {command}")),
    }
}

fn restart_node(cluster: &mut Cluster, max_load_rate: &str) {
    let index = cluster.find_nodes(Role::Compute)[0];
    cluster.node_mut(index).set_flag("--max-total-load-rate", max_load_rate);
    cluster.restart(index);
    cluster.connect().call_until_success(["GET", "{t}absent"]);
}

#[test]
fn command_has_its_resident_result_or_no_effect() {
    let [mut cluster, reference] = [(); 2].map(|()| start_single_node());
    assert_eq!(reference.connect().call(["EVAL", FILL_SCRIPT, "1", "{t}"]), Value::Null);
    // An import's clock keeps the expired fields in storage.
    let mut client = Client::connect_to_first(&cluster);
    client.assert_replies("CONFIG SET import-clock-ms 1", "+OK");
    assert_eq!(client.0.call(["EVAL", FILL_SCRIPT, "1", "{t}"]), Value::Null);
    restart_node(&mut cluster, "1MB");
    Client::connect_to_first(&cluster).assert_replies("CONFIG SET import-clock-ms 0", "+OK");

    let mut refusal_count = 0;
    for template in COMMANDS.split('|') {
        for mode in 1..=3 {
            let command = template.trim().replace('$', &mode.to_string()).replace('@', "{t}");
            let reply = execute_in_mode(&cluster, mode, &command);
            if reply.as_error().is_some_and(|error| error.starts_with("TRYAGAIN")) {
                refusal_count += 1;
            } else {
                assert_eq!(reply, execute_in_mode(&reference, mode, &command), "{mode}: {command}");
            }
        }
    }
    println!("{refusal_count} requests were refused");
    assert!(refusal_count > 0, "every key was loaded in time");

    restart_node(&mut cluster, "1GB");
    let mut keys = Vec::new();
    for cluster in [&cluster, &reference] {
        let mut client = Client::connect_to_first(cluster);
        client.wait_for_reply("KEYS *", "{t}hash");
        keys.extend(client.call("KEYS *").as_array().unwrap().to_vec());
    }
    for key in keys.iter().map(|key| key.as_str().unwrap()) {
        let [actual, expected] = [&cluster, &reference]
            .map(|cluster| cluster.connect().call_until_success(["EVAL", DIGEST_SCRIPT, "1", key]));
        assert_eq!(actual, expected, "{key}");
    }
}

#[test]
fn libraries_that_mishandle_tryagain_wait_for_a_load() {
    let mut cluster = start_single_node();
    let fill = "for n = 1, 4500 do redis.call('ZADD', KEYS[1], n, string.rep('x', 1000) .. n) end";
    cluster.connect().call_until_success(["EVAL", fill, "1", "{t}zset"]);
    restart_node(&mut cluster, "1MB");
    let clients = ["ioredis", "redis-rs"].map(|library| {
        let mut client = Client::connect_to_first(&cluster).set_library(library, "1");
        // Their writes are refused in the first 1.5 s after a restart.
        client.wait_for_reply("SET {t}probe 1", "+OK");
        client.send(&format!("INCR {{t}}{library}\nZCOUNT {{t}}zset 1 5\nINCR {{t}}{library}"));
        client
    });
    clients.into_iter().for_each(|mut client| client.assert_received("1 | 5 | 2"));
}
