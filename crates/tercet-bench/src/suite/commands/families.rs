//! The commands of the suite, and their data. In a template, `KEY` stands for a key with a hash tag
//! of its own.

/// The names and flags of a family's two data sets.
type Sizes = [(&'static str, &'static str); 2];

const SMALL: (&str, &str) = ("small", "--keys 7000 --members 24 --value-size 40");
const ELEMENT_SIZES: Sizes = [SMALL, ("large", "--keys 12 --members 9000 --value-size 700")];
/// For commands that visit a whole value, of which a full pipeline would outlast the measurement.
const WHOLE_VALUE_SIZES: Sizes =
    [SMALL, ("large", "--keys 40 --members 3000 --value-size 24 --pipeline 1")];

/// Loaded into each cluster. RESTORE needs a payload, which a template cannot contain.
pub(super) const FUNCTION_LIBRARY: &str = "#!lua name=benchmark
    redis.register_function{function_name = 'get', flags = {'no-writes'},
        callback = function(keys) return redis.call('GET', keys[1]) end}
    redis.register_function('set', function(keys, arguments)
        return redis.call('SET', keys[1], arguments[1]) end)
    local document = {}
    for index = 1, 30 do
        document['item' .. index] = {id = index, name = 'name ' .. index, price = index * 1.25}
    end
    redis.register_function{function_name = 'convert', flags = {'no-writes'}, callback = function()
        return cmsgpack.pack(cjson.decode(cjson.encode(document))) end}
    redis.register_function('restore', function(keys)
        return redis.call('RESTORE', keys[2], 0, redis.call('DUMP', keys[1]), 'REPLACE') end)";

pub(super) struct Family {
    pub name: &'static str,
    pub sizes: Sizes,
    pub setup: &'static [&'static str],
    pub reads: &'static [&'static str],
    /// Commands joined by ` & ` are sent in equal shares, so that the value keeps its size.
    pub writes: &'static [&'static str],
}

#[rustfmt::skip]
pub(super) const FAMILIES: &[Family] = &[
    Family {
        name: "string",
        sizes: ELEMENT_SIZES,
        setup: &["SET KEY <value>"],
        reads: &["GET KEY", "MGET KEY KEY:absent", "GETRANGE KEY 2 9"],
        writes: &["SET KEY <random>", "INCR KEY:counter", "SETRANGE KEY 4 <member>", "BITOP NOT KEY:result KEY", "APPEND KEY:log <member>"],
    },
    Family {
        name: "long-string",
        sizes: [("small", "--keys 50 --value-size 100000"), ("large", "--keys 50 --value-size 1000000 --pipeline 1")],
        setup: &["SET KEY <value>"],
        reads: &["GET KEY", "GETRANGE KEY 10 -10"],
        writes: &["SETRANGE KEY 1<index>00 <member>"],
    },
    Family {
        name: "long-write",
        sizes: [("small", "--keys 50 --value-size 10000 --pipeline 1"), ("large", "--keys 50 --value-size 100000 --pipeline 1")],
        setup: &["SET KEY <value>"],
        reads: &[],
        writes: &["SET KEY <random>", "BITOP NOT KEY:result KEY"],
    },
    Family {
        name: "key",
        sizes: ELEMENT_SIZES,
        setup: &["SET KEY <value> EX 86400"],
        reads: &["EXISTS KEY", "TTL KEY", "DUMP KEY", "SCAN 0"],
        writes: &["EXPIRE KEY 1000<integer>", "COPY KEY KEY:copy REPLACE"],
    },
    Family {
        name: "hash",
        sizes: ELEMENT_SIZES,
        setup: &["HSET KEY [ <member> <value> ]"],
        reads: &["HGET KEY <member>", "HSCAN KEY 0", "HRANDFIELD KEY 5"],
        writes: &["HSET KEY <member> <random>", "HINCRBY KEY counter 1"],
    },
    Family {
        name: "field-expiry",
        sizes: ELEMENT_SIZES,
        setup: &["HSETEX KEY EX 86400 FIELDS 1 <member> <value>"],
        reads: &["HTTL KEY FIELDS 1 <member>"],
        writes: &["HEXPIRE KEY 1000<integer> FIELDS 1 <member>", "HSETEX KEY EX 1000<integer> FIELDS 1 <member> <random>"],
    },
    Family {
        name: "list",
        sizes: ELEMENT_SIZES,
        setup: &["RPUSH KEY [ <random> ]"],
        reads: &["LINDEX KEY <index>", "LRANGE KEY 0 9"],
        writes: &["LSET KEY <index> <random>", "LMOVE KEY KEY LEFT RIGHT", "BLMOVE KEY KEY LEFT RIGHT 0", "RPUSH KEY <random> & LPOP KEY"],
    },
    Family {
        name: "set",
        sizes: ELEMENT_SIZES,
        setup: &["SADD KEY [ m<member> ]", "SADD KEY:other [ m<member> ]"],
        reads: &["SISMEMBER KEY m<member>", "SRANDMEMBER KEY 5", "SSCAN KEY 0", "SINTERCARD 2 KEY KEY:other LIMIT 100"],
        writes: &["SADD KEY m<member> & SREM KEY m<member>"],
    },
    Family {
        name: "zset",
        sizes: ELEMENT_SIZES,
        setup: &["ZADD KEY [ <integer> m<member> ]"],
        reads: &["ZSCORE KEY m<member>", "ZRANK KEY m<member>", "ZRANGE KEY 0 9 WITHSCORES", "ZCOUNT KEY 0 <integer>", "ZRANGEBYSCORE KEY <integer> +inf LIMIT 0 10", "ZSCAN KEY 0"],
        writes: &["ZADD KEY <integer> m<member>", "ZINCRBY KEY <integer> m<member>", "ZRANGESTORE KEY:top KEY 0 9"],
    },
    Family {
        name: "stream",
        sizes: ELEMENT_SIZES,
        setup: &["XADD KEY * member <member> value <random>"],
        reads: &["XRANGE KEY - + COUNT 10", "XREAD COUNT 10 STREAMS KEY 0"],
        writes: &["XADD KEY MAXLEN 10000 * member <member> value <random>", "XTRIM KEY MAXLEN ~ 1000 & XADD KEY * value <random>"],
    },
    Family {
        name: "consumer-group",
        sizes: ELEMENT_SIZES,
        setup: &["XGROUP CREATE KEY group 0 MKSTREAM", "XADD KEY 1-* member <member> value <random>", "XREADGROUP GROUP group first STREAMS KEY >"],
        reads: &["XPENDING KEY group - + 10"],
        writes: &[
            "XCLAIM KEY group second 0 1-<index>",
            "XAUTOCLAIM KEY group second 0 1-<index> COUNT 10",
            "XACK KEY group 1-<index> & XCLAIM KEY group first 0 1-<index> FORCE JUSTID",
            "XREADGROUP GROUP group first COUNT 10 STREAMS KEY > & XADD KEY * value <random>",
        ],
    },
    Family {
        name: "bitmap",
        sizes: ELEMENT_SIZES,
        setup: &["SETBIT KEY 1<index>00 1"],
        reads: &["GETBIT KEY <index>", "BITCOUNT KEY", "BITPOS KEY 1", "BITFIELD_RO KEY GET u8 <index> GET i32 <integer>"],
        writes: &["SETBIT KEY <index> 1 & SETBIT KEY <index> 0", "BITFIELD KEY INCRBY u8 <index> 1"],
    },
    Family {
        name: "hll",
        sizes: ELEMENT_SIZES,
        setup: &["PFADD KEY [ <member> ]", "PFADD KEY:other [ m<member> ]", "PFCOUNT KEY"],
        reads: &["PFCOUNT KEY"],
        // PFCOUNT of a changed sketch stores its result.
        writes: &["PFMERGE KEY:merged KEY KEY:other", "PFADD KEY <integer>", "PFCOUNT KEY & PFADD KEY x<integer>"],
    },
    Family {
        name: "sparse-hll",
        sizes: [("small", "--keys 10000 --members 100"), ("large", "--keys 2000 --members 700")],
        setup: &["PFADD KEY [ <member> ]"],
        reads: &["PFCOUNT KEY KEY:absent"],
        writes: &["PFADD KEY <integer>"],
    },
    Family {
        name: "geo",
        sizes: ELEMENT_SIZES,
        setup: &["GEOADD KEY [ 13.<integer> 52.<index> m<member> ]"],
        reads: &["GEOPOS KEY m<member>", "GEOSEARCH KEY FROMMEMBER m<member> BYRADIUS 2 km ASC COUNT 10"],
        writes: &["GEOADD KEY 13.<integer> 52.<index> m<member>"],
    },
    Family {
        name: "function",
        sizes: ELEMENT_SIZES,
        setup: &["SET KEY <value>"],
        reads: &["FCALL_RO get 1 KEY"],
        writes: &["FCALL set 1 KEY <random>"],
    },
    Family { name: "cjson", sizes: ELEMENT_SIZES, setup: &[], reads: &["FCALL_RO convert 1 KEY"], writes: &[] },
    Family {
        name: "pubsub",
        sizes: ELEMENT_SIZES,
        setup: &[],
        reads: &["PUBLISH KEY <random>", "SPUBLISH KEY <random>"],
        writes: &[],
    },
    Family {
        name: "fan-out",
        sizes: [SMALL, ("large", "--value-size 1024 --pipeline 1")],
        setup: &[],
        reads: &["PUBLISH {shared} <random>"],
        writes: &[],
    },
    Family {
        name: "pattern",
        sizes: [("small", "--keys 8 --value-size 16"), ("large", "--keys 1000 --value-size 16")],
        setup: &[],
        reads: &["PUBLISH KEY:event <random>"],
        writes: &[],
    },
    Family { name: "notification", sizes: ELEMENT_SIZES, setup: &[], reads: &[], writes: &["SET KEY <random>"] },
    Family { name: "tracking", sizes: ELEMENT_SIZES, setup: &[], reads: &[], writes: &["SET KEY <random>"] },
    Family {
        name: "integer-set",
        sizes: [("small", "--keys 1000 --members 120"), ("large", "--keys 200 --members 500")],
        setup: &["SADD KEY [ <index> ]", "SADD KEY:other [ 1<index> ]"],
        reads: &["SINTER KEY KEY:other", "SUNION KEY KEY:other"],
        writes: &["SDIFFSTORE KEY:result KEY KEY:other"],
    },
    Family {
        name: "set-algebra",
        sizes: WHOLE_VALUE_SIZES,
        setup: &["SADD KEY [ m<index> ]", "SADD KEY:other [ m<index>0 ]"],
        reads: &["SMEMBERS KEY", "SINTER KEY KEY:other", "SUNION KEY KEY:other", "SDIFF KEY KEY:other"],
        writes: &["SINTERSTORE KEY:result KEY KEY:other", "SUNIONSTORE KEY:result KEY KEY:other"],
    },
    Family {
        name: "zset-algebra",
        sizes: WHOLE_VALUE_SIZES,
        setup: &["ZADD KEY [ <integer> m<index> ]", "ZADD KEY:other [ <integer> m<index>0 ]"],
        reads: &["ZINTER 2 KEY KEY:other", "ZUNION 2 KEY KEY:other", "ZDIFF 2 KEY KEY:other"],
        writes: &["ZUNIONSTORE KEY:result 2 KEY KEY:other"],
    },
    Family {
        name: "sort",
        sizes: WHOLE_VALUE_SIZES,
        setup: &["RPUSH KEY [ <integer> ]"],
        reads: &["SORT_RO KEY LIMIT 0 10", "LPOS KEY absent"],
        writes: &["SORT KEY ALPHA STORE KEY:sorted"],
    },
    Family {
        name: "list-search",
        sizes: WHOLE_VALUE_SIZES,
        setup: &["RPUSH KEY [ <member> ]"],
        reads: &["LRANGE KEY 0 -1"],
        writes: &["LINSERT KEY BEFORE <member> new ; LREM KEY 1 new"],
    },
    Family {
        name: "whole-key",
        sizes: WHOLE_VALUE_SIZES,
        setup: &["HSET KEY [ <member> <random> ]"],
        reads: &["HGETALL KEY", "DUMP KEY"],
        writes: &["COPY KEY KEY:copy REPLACE", "RENAME KEY KEY:renamed ; RENAME KEY:renamed KEY", "FCALL restore 2 KEY KEY:copy"],
    },
];
