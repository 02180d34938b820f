//! Commands that operate on the data of one slot.

use tercet_data::End::{Back, Front};
use tercet_data::ValueType;

use super::{Group, LATER_COMMANDS_VERSION, define_container, define_help};
use crate::handlers::expiry::TimeFormat::*;
use crate::handlers::geo::search::{self, Syntax};
use crate::handlers::hash::Projection;
use crate::handlers::set::SetOperation::*;
use crate::handlers::sorted_set::range::RangeKind::*;
use crate::handlers::sorted_set::{algebra, moves, range};
use crate::handlers::stream::{deduplication, group, info, pending, read, references};
use crate::handlers::{
    bitfield, bitmap, conditional_string, dump, expiry, geo, hash, hash_expiry, hyperloglog,
    increx, key, lcs, list, list_move, scan, set, sort, sorted_set, stream, string,
};
use crate::keys::KeyLocator::*;
use crate::residency::Residency::*;
use crate::{CommandSpec, DEDUPLICATION_CLUSTER_VERSION, DataHandler, Handler};

const LATER_COMMAND: &str = "Behaves as in Valkey 9.";
const REDIS_8_COMMAND: &str = "Behaves as in Redis 8.";
const FIELD_DEADLINES: &str = "Behaves as in Valkey 9, with deadlines below 2^53 milliseconds.";
const INTERSECTION_DIFFERENCE: &str =
    "A weighted score of 0 times infinity is 0 in every input, as in `ZUNION`.";
const SAMPLE_LIMIT: &str =
    "A negative count is limited to 16,777,216 members and a reply of 512 MiB.";
const SORT_ORDER: &str = "`ALPHA` compares bytes in any locale. A set with `BY nosort` is in `ALPHA` order. A refused pattern has the error text of Redis 7.2.";

/// Makes a [`DataHandler`] from a handler whose third parameter selects a variant of the command.
macro_rules! bind {
    ($handler:path, $variant:expr) => {
        |context, arguments| $handler(context, arguments, $variant)
    };
}
pub(super) use bind;

pub(super) fn define_data(
    name: &'static str,
    arity: i32,
    attributes: &str,
    handler: DataHandler,
) -> CommandSpec {
    CommandSpec::new(name, arity, attributes, Handler::Data(handler))
}

pub(super) fn define_groups() -> Vec<Group> {
    vec![
        ("generic", define_key_commands()),
        ("string", define_string_commands()),
        ("hash", define_hash_commands()),
        ("list", define_list_commands()),
        ("set", define_set_commands()),
        ("sorted-set", define_sorted_set_commands()),
        ("bitmap", define_bitmap_commands()),
        ("hyperloglog", define_hyperloglog_commands()),
        ("geo", define_geo_commands()),
        ("stream", define_stream_commands()),
        ("json", super::json::define_json_commands()),
    ]
}

pub(super) fn define_memory_usage() -> CommandSpec {
    define_data("memory|usage", -3, "readonly", key::execute_memory_usage)
        .without_touch()
        .with_keys(Index(2), "RO")
        .with_difference("Reports the size of Tercet's own encoding. `SAMPLES` has no effect.")
}

#[rustfmt::skip]
fn define_key_commands() -> Vec<CommandSpec> {
    vec![
        define_data("copy", -3, "write denyoom @keyspace", key::execute_copy)
            .with_key("RO access").with_keys(Index(2), "OW update").with_residency(Destination(2)),
        define_data("del", -2, "write @keyspace", key::execute_del)
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RM delete")
            .with_tips("request_policy:multi_shard response_policy:agg_sum").with_residency(Metadata),
        define_data("dump", 2, "readonly @keyspace", dump::execute_dump)
            .with_key("RO access").with_tips("nondeterministic_output")
            .with_difference("Uncompressed RDB version 11. A hash with field deadlines has the format of Redis 7.4, or of Valkey 9 after `CONFIG SET dump-format valkey`."),
        define_data("exists", -2, "readonly fast @keyspace", key::execute_exists).without_touch()
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO")
            .with_tips("request_policy:multi_shard response_policy:agg_sum").with_residency(Metadata),
        define_data("expire", -3, "write fast @keyspace", bind!(expiry::execute_expire, Seconds))
            .with_key("RW update").with_residency(Metadata),
        define_data("expireat", -3, "write fast @keyspace", bind!(expiry::execute_expire, UnixSeconds))
            .with_key("RW update").with_residency(Metadata),
        define_data("expiretime", 2, "readonly fast @keyspace", bind!(expiry::execute_ttl, UnixSeconds)).without_touch()
            .with_key("RO access").with_residency(Metadata),
        define_container("object").with_subcommands(vec![
            define_data("object|encoding", 3, "readonly @keyspace", key::execute_object_encoding).without_touch()
                .with_keys(Index(2), "RO").with_tips("nondeterministic_output")
                .with_difference("Names the Redis encoding nearest to the one in use."),
            define_data("object|freq", 3, "readonly @keyspace", key::execute_object_freq).without_touch()
                .with_keys(Index(2), "RO").with_tips("nondeterministic_output").with_residency(Metadata)
                .with_difference("`8 × log2(1 + uses per minute)`, estimated from samples."),
            define_help("object|help", "loading stale @keyspace"),
            define_data("object|idletime", 3, "readonly @keyspace", key::execute_object_idletime).without_touch()
                .with_keys(Index(2), "RO").with_tips("nondeterministic_output").with_residency(Metadata)
                .with_difference("Reads are not logged, so idle times restart at 0 when a slot changes owner or is reloaded."),
            define_data("object|refcount", 3, "readonly @keyspace", key::execute_object_refcount).without_touch()
                .with_keys(Index(2), "RO").with_tips("nondeterministic_output").with_residency(Metadata),
        ]),
        define_data("persist", 2, "write fast @keyspace", expiry::execute_persist)
            .with_key("RW update").with_residency(Metadata),
        define_data("pexpire", -3, "write fast @keyspace", bind!(expiry::execute_expire, Milliseconds))
            .with_key("RW update").with_residency(Metadata),
        define_data("pexpireat", -3, "write fast @keyspace", bind!(expiry::execute_expire, UnixMilliseconds))
            .with_key("RW update").with_residency(Metadata),
        define_data("pexpiretime", 2, "readonly fast @keyspace", bind!(expiry::execute_ttl, UnixMilliseconds)).without_touch()
            .with_key("RO access").with_residency(Metadata),
        define_data("pttl", 2, "readonly fast @keyspace", bind!(expiry::execute_ttl, Milliseconds)).without_touch()
            .with_key("RO access").with_tips("nondeterministic_output").with_residency(Metadata),
        define_data("rename", 3, "write @keyspace", key::execute_rename)
            .with_key("RW access delete").with_keys(Index(2), "OW update").with_residency(Destination(2)),
        define_data("renamenx", 3, "write fast @keyspace", key::execute_renamenx)
            .with_key("RW access delete").with_keys(Index(2), "OW insert").with_residency(Destination(2)),
        define_data("restore", -4, "write denyoom @keyspace @dangerous", dump::execute_restore)
            .with_key("OW update")
            .with_difference("Also accepts Redis 8 and Valkey 9 payloads.").with_residency(Metadata),
        define_data("sort", -2, "write denyoom @set @sortedset @list @dangerous", bind!(sort::execute_sort, true))
            .with_key("RO access").with_keys(SortPatterns, "RO access").with_keys(SortDestination, "OW update")
            .with_difference(SORT_ORDER),
        define_data("sort_ro", -2, "readonly @set @sortedset @list @dangerous", bind!(sort::execute_sort, false))
            .with_key("RO access").with_keys(SortPatterns, "RO access").with_difference(SORT_ORDER),
        define_data("touch", -2, "readonly fast @keyspace", key::execute_touch)
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO")
            .with_tips("request_policy:multi_shard response_policy:agg_sum").with_residency(Metadata),
        define_data("ttl", 2, "readonly fast @keyspace", bind!(expiry::execute_ttl, Seconds)).without_touch()
            .with_key("RO access").with_tips("nondeterministic_output").with_residency(Metadata),
        define_data("type", 2, "readonly fast @keyspace", key::execute_type).without_touch().with_key("RO").with_residency(Metadata),
        define_data("unlink", -2, "write fast @keyspace", key::execute_del)
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RM delete")
            .with_tips("request_policy:multi_shard response_policy:agg_sum").with_residency(Metadata),
    ]
}

#[rustfmt::skip]
fn define_string_commands() -> Vec<CommandSpec> {
    vec![
        define_data("append", 3, "write denyoom fast @string", string::execute_append).with_key("RW insert"),
        define_data("decr", 2, "write denyoom fast @string", |context, arguments| string::add_integer(context, arguments[1], -1))
            .with_key("RW access update"),
        define_data("decrby", 3, "write denyoom fast @string", string::execute_decrby).with_key("RW access update"),
        define_data("delex", -2, "write fast @string", conditional_string::execute_delex)
            .with_key("RW access delete").with_difference(REDIS_8_COMMAND),
        define_data("digest", 2, "readonly fast @string", conditional_string::execute_digest)
            .with_key("RO access").with_difference(REDIS_8_COMMAND),
        define_data("delifeq", 3, "write fast @string", string::execute_delifeq)
            .with_key("RM delete").with_difference(LATER_COMMAND),
        define_data("get", 2, "readonly fast @string", string::execute_get).with_key("RO access"),
        define_data("getdel", 2, "write fast @string", string::execute_getdel).with_key("RW access delete"),
        define_data("getex", -2, "write fast @string", string::execute_getex).with_key("RW access update"),
        define_data("getrange", 4, "readonly @string", string::execute_getrange).with_key("RO access"),
        define_data("getset", 3, "write denyoom fast @string", string::execute_getset).with_key("RW access update"),
        define_data("incr", 2, "write denyoom fast @string", |context, arguments| string::add_integer(context, arguments[1], 1))
            .with_key("RW access update"),
        define_data("incrby", 3, "write denyoom fast @string", string::execute_incrby).with_key("RW access update"),
        define_data("increx", -2, "write denyoom fast @string", increx::execute_increx).with_key("RW access update")
            .with_difference(REDIS_8_COMMAND).with_min_version(LATER_COMMANDS_VERSION),
        define_data("incrbyfloat", 3, "write denyoom fast @string", string::execute_incrbyfloat)
            .with_key("RW access update"),
        define_data("lcs", -3, "readonly @string", lcs::execute_lcs).with_keys(Range { first: 1, last: 2, step: 1 }, "RO access"),
        define_data("mget", -2, "readonly fast @string", string::execute_mget)
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO access").with_tips("request_policy:multi_shard"),
        define_data("mset", -3, "write denyoom @string", string::execute_mset)
            .with_keys(Range { first: 1, last: -1, step: 2 }, "OW update")
            .with_tips("request_policy:multi_shard response_policy:all_succeeded").with_residency(Nothing),
        define_data("msetex", -4, "write denyoom @string", conditional_string::execute_msetex)
            .with_keys(CountedPairs(1), "OW update").with_residency(Metadata).with_difference(REDIS_8_COMMAND),
        define_data("msetnx", -3, "write denyoom @string", string::execute_msetnx)
            .with_keys(Range { first: 1, last: -1, step: 2 }, "OW insert").with_residency(Metadata),
        define_data("psetex", 4, "write denyoom @string", bind!(string::execute_setex, Milliseconds))
            .with_key("OW update").with_residency(Nothing),
        define_data("set", -3, "write denyoom @string", string::execute_set)
            .with_key("RW access update variable_flags").with_residency(SetOptions)
            .with_difference("Also accepts `IFEQ`, as in Valkey 9."),
        define_data("setex", 4, "write denyoom @string", bind!(string::execute_setex, Seconds))
            .with_key("OW update").with_residency(Nothing),
        define_data("setnx", 3, "write denyoom fast @string", string::execute_msetnx)
            .with_key("OW insert").with_residency(Metadata),
        define_data("setrange", 4, "write denyoom @string", string::execute_setrange).with_key("RW update"),
        define_data("strlen", 2, "readonly fast @string", string::execute_strlen).with_key("RO"),
        define_data("substr", 4, "readonly @string", string::execute_getrange).with_key("RO access"),
    ]
}

#[rustfmt::skip]
fn define_hash_commands() -> Vec<CommandSpec> {
    vec![
        define_data("hdel", -3, "write fast @hash", hash::execute_hdel).with_key("RW delete")
            .with_residency(Members { first: 2, step: 1 }),
        define_data("hexists", 3, "readonly fast @hash", hash::execute_hexists)
            .with_key("RO").with_residency(Members { first: 2, step: 1 }),
        define_data("hexpire", -6, "write fast @hash", bind!(hash_expiry::execute_hexpire, Seconds))
            .with_key("RW update").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 1 }),
        define_data("hexpireat", -6, "write fast @hash", bind!(hash_expiry::execute_hexpire, UnixSeconds))
            .with_key("RW update").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 1 }),
        define_data("hexpiretime", -5, "readonly fast @hash", bind!(hash_expiry::execute_httl, UnixSeconds))
            .with_key("RO access").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hget", 3, "readonly fast @hash", hash::execute_hget)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("hgetall", 2, "readonly @hash", bind!(hash::execute_hgetall, Projection::Both))
            .with_key("RO access").with_tips("nondeterministic_output_order"),
        define_data("hgetdel", -5, "write fast @hash", hash_expiry::execute_hgetdel)
            .with_key("RW access delete").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hgetex", -5, "write fast @hash", hash_expiry::execute_hgetex)
            .with_key("RW access update").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 1 }),
        define_data("hincrby", 4, "write denyoom fast @hash", hash::execute_hincrby)
            .with_key("RW access update").with_residency(Members { first: 2, step: 2 }),
        define_data("hincrbyfloat", 4, "write denyoom fast @hash", hash::execute_hincrbyfloat)
            .with_key("RW access update").with_residency(Members { first: 2, step: 2 }),
        define_data("hkeys", 2, "readonly @hash", bind!(hash::execute_hgetall, Projection::Fields))
            .with_key("RO access").with_tips("nondeterministic_output_order"),
        define_data("hlen", 2, "readonly fast @hash", hash::execute_hlen).with_key("RO"),
        define_data("hmget", -3, "readonly fast @hash", hash::execute_hmget)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("hmset", -4, "write denyoom fast @hash", hash::execute_hmset)
            .with_key("RW update").with_residency(Members { first: 2, step: 2 }),
        define_data("hpersist", -5, "write fast @hash", hash_expiry::execute_hpersist)
            .with_key("RW update").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hpexpire", -6, "write fast @hash", bind!(hash_expiry::execute_hexpire, Milliseconds))
            .with_key("RW update").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 1 }),
        define_data("hpexpireat", -6, "write fast @hash", bind!(hash_expiry::execute_hexpire, UnixMilliseconds))
            .with_key("RW update").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 1 }),
        define_data("hpexpiretime", -5, "readonly fast @hash", bind!(hash_expiry::execute_httl, UnixMilliseconds))
            .with_key("RO access").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hpttl", -5, "readonly fast @hash", bind!(hash_expiry::execute_httl, Milliseconds))
            .with_key("RO access").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hrandfield", -2, "readonly @hash", hash::execute_hrandfield)
            .with_key("RO access").with_tips("nondeterministic_output").with_difference(SAMPLE_LIMIT),
        define_data("hscan", -3, "readonly @hash", bind!(scan::execute_scan, ValueType::Hash))
            .with_key("RO access").with_tips("nondeterministic_output")
            .with_difference("Also accepts `NOVALUES`, as in Valkey 9."),
        define_data("hset", -4, "write denyoom fast @hash", hash::execute_hset)
            .with_key("RW update").with_residency(Members { first: 2, step: 2 }),
        define_data("hsetex", -6, "write denyoom fast @hash", hash_expiry::execute_hsetex)
            .with_key("RW insert").with_difference(FIELD_DEADLINES).with_residency(Fields { step: 2 }),
        define_data("hsetnx", 4, "write denyoom fast @hash", hash::execute_hsetnx)
            .with_key("RW insert").with_residency(Members { first: 2, step: 2 }),
        define_data("hstrlen", 3, "readonly fast @hash", hash::execute_hstrlen)
            .with_key("RO").with_residency(Members { first: 2, step: 1 }),
        define_data("httl", -5, "readonly fast @hash", bind!(hash_expiry::execute_httl, Seconds))
            .with_key("RO access").with_difference(LATER_COMMAND).with_residency(Fields { step: 1 }),
        define_data("hvals", 2, "readonly @hash", bind!(hash::execute_hgetall, Projection::Values))
            .with_key("RO access").with_tips("nondeterministic_output_order"),
    ]
}

#[rustfmt::skip]
fn define_list_commands() -> Vec<CommandSpec> {
    vec![
        define_data("blmove", 6, "write denyoom blocking @list", list::execute_lmove)
            .with_key("RW access delete").with_keys(Index(2), "RW insert"),
        define_data("blmpop", -5, "write blocking @list", |context, arguments| list::execute_lmpop(context, &arguments[2..], Some(arguments[1])))
            .with_keys(Counted(2), "RW access delete"),
        define_data("blmovem", -6, "write denyoom blocking @list", bind!(list_move::execute_lmovem, true))
            .with_key("RW access delete").with_keys(Index(2), "RW insert").with_difference(REDIS_8_COMMAND),
        define_data("blpop", -3, "write blocking @list", bind!(list::execute_blocking_pop, Front))
            .with_keys(Range { first: 1, last: -2, step: 1 }, "RW access delete"),
        define_data("brpop", -3, "write blocking @list", bind!(list::execute_blocking_pop, Back))
            .with_keys(Range { first: 1, last: -2, step: 1 }, "RW access delete"),
        define_data("brpoplpush", 4, "write denyoom blocking @list", list::execute_rpoplpush)
            .with_key("RW access delete").with_keys(Index(2), "RW insert"),
        define_data("lindex", 3, "readonly @list", list::execute_lindex).with_key("RO access"),
        define_data("linsert", 5, "write denyoom @list", list::execute_linsert).with_key("RW insert"),
        define_data("llen", 2, "readonly fast @list", list::execute_llen).with_key("RO"),
        define_data("lmove", 5, "write denyoom @list", list::execute_lmove)
            .with_key("RW access delete").with_keys(Index(2), "RW insert"),
        define_data("lmpop", -4, "write @list", |context, arguments| list::execute_lmpop(context, &arguments[1..], None))
            .with_keys(Counted(1), "RW access delete"),
        define_data("lmovem", -5, "write denyoom @list", bind!(list_move::execute_lmovem, false))
            .with_key("RW access delete").with_keys(Index(2), "RW insert").with_difference(REDIS_8_COMMAND),
        define_data("lpop", -2, "write fast @list", bind!(list::execute_pop, Front)).with_key("RW access delete"),
        define_data("lpos", -3, "readonly @list", list::execute_lpos).with_key("RO access"),
        define_data("lpush", -3, "write denyoom fast @list", bind!(list::execute_push, Front)).with_key("RW insert"),
        define_data("lpushx", -3, "write denyoom fast @list", bind!(list::execute_pushx, Front)).with_key("RW insert"),
        define_data("lrange", 4, "readonly @list", list::execute_lrange).with_key("RO access"),
        define_data("lrem", 4, "write @list", list::execute_lrem).with_key("RW delete"),
        define_data("lset", 4, "write denyoom @list", list::execute_lset).with_key("RW update"),
        define_data("ltrim", 4, "write @list", list::execute_ltrim).with_key("RW delete"),
        define_data("rpop", -2, "write fast @list", bind!(list::execute_pop, Back)).with_key("RW access delete"),
        define_data("rpoplpush", 3, "write denyoom @list", list::execute_rpoplpush)
            .with_key("RW access delete").with_keys(Index(2), "RW insert"),
        define_data("rpush", -3, "write denyoom fast @list", bind!(list::execute_push, Back)).with_key("RW insert"),
        define_data("rpushx", -3, "write denyoom fast @list", bind!(list::execute_pushx, Back)).with_key("RW insert"),
    ]
}

#[rustfmt::skip]
fn define_set_commands() -> Vec<CommandSpec> {
    vec![
        define_data("sadd", -3, "write denyoom fast @set", set::execute_sadd)
            .with_key("RW insert").with_residency(Members { first: 2, step: 1 }),
        define_data("scard", 2, "readonly fast @set", set::execute_scard).with_key("RO"),
        define_data("sdiff", -2, "readonly @set", bind!(set::execute_combine, Difference))
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO access").with_tips("nondeterministic_output_order"),
        define_data("sdiffstore", -3, "write denyoom @set", bind!(set::execute_store, Difference))
            .with_key("OW update").with_keys(Range { first: 2, last: -1, step: 1 }, "RO access")
            .with_residency(Destination(1)),
        define_data("sinter", -2, "readonly @set", bind!(set::execute_combine, Intersection))
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO access").with_tips("nondeterministic_output_order"),
        define_data("sintercard", -3, "readonly @set", set::execute_sintercard).with_keys(Counted(1), "RO access"),
        define_data("sinterstore", -3, "write denyoom @set", bind!(set::execute_store, Intersection))
            .with_key("RW update").with_keys(Range { first: 2, last: -1, step: 1 }, "RO access")
            .with_residency(Destination(1)),
        define_data("sismember", 3, "readonly fast @set", set::execute_sismember)
            .with_key("RO").with_residency(Members { first: 2, step: 1 }),
        define_data("smembers", 2, "readonly @set", set::execute_smembers)
            .with_key("RO access").with_tips("nondeterministic_output_order"),
        define_data("smismember", -3, "readonly fast @set", set::execute_smismember)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("smove", 4, "write fast @set", set::execute_smove)
            .with_key("RW access delete").with_keys(Index(2), "RW insert").with_residency(MovedMember),
        define_data("spop", -2, "write fast @set", set::execute_spop)
            .with_key("RW access delete").with_tips("nondeterministic_output"),
        define_data("srandmember", -2, "readonly @set", set::execute_srandmember)
            .with_key("RO access").with_tips("nondeterministic_output").with_difference(SAMPLE_LIMIT),
        define_data("srem", -3, "write fast @set", set::execute_srem).with_key("RW delete")
            .with_residency(Members { first: 2, step: 1 }),
        define_data("sscan", -3, "readonly @set", bind!(scan::execute_scan, ValueType::Set))
            .with_key("RO access").with_tips("nondeterministic_output"),
        define_data("sunion", -2, "readonly @set", bind!(set::execute_combine, Union))
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RO access").with_tips("nondeterministic_output_order"),
        define_data("sunionstore", -3, "write denyoom @set", bind!(set::execute_store, Union))
            .with_key("OW update").with_keys(Range { first: 2, last: -1, step: 1 }, "RO access")
            .with_residency(Destination(1)),
    ]
}

#[rustfmt::skip]
fn define_sorted_set_commands() -> Vec<CommandSpec> {
    vec![
        define_data("bzmpop", -5, "write blocking @sortedset", |context, arguments| sorted_set::execute_zmpop(context, &arguments[2..], Some(arguments[1])))
            .with_keys(Counted(2), "RW access delete"),
        define_data("bzmove", -5, "write denyoom blocking @sortedset", bind!(moves::execute_zmove, true))
            .with_key("RW access delete").with_keys(Index(2), "RW update").with_difference(REDIS_8_COMMAND),
        define_data("bzpopmax", -3, "write blocking fast @sortedset", bind!(sorted_set::execute_blocking_pop, Back))
            .with_keys(Range { first: 1, last: -2, step: 1 }, "RW access delete"),
        define_data("bzpopmin", -3, "write blocking fast @sortedset", bind!(sorted_set::execute_blocking_pop, Front))
            .with_keys(Range { first: 1, last: -2, step: 1 }, "RW access delete"),
        define_data("zadd", -4, "write denyoom fast @sortedset", bind!(sorted_set::execute_zadd, false))
            .with_key("RW update").with_residency(ScoredMembers)
            .with_difference("A score of -0 is stored as 0 in a sorted set of any size."),
        define_data("zcard", 2, "readonly fast @sortedset", sorted_set::execute_zcard).with_key("RO"),
        define_data("zcount", 4, "readonly fast @sortedset", bind!(range::execute_zcount, Score))
            .with_key("RO access"),
        define_data("zdiff", -3, "readonly @sortedset", bind!(algebra::execute_combine, Difference))
            .with_keys(Counted(1), "RO access"),
        define_data("zdiffstore", -4, "write denyoom @sortedset", bind!(algebra::execute_store, Difference))
            .with_key("OW update").with_keys(Counted(2), "RO access").with_residency(Destination(1)),
        define_data("zincrby", 4, "write denyoom fast @sortedset", bind!(sorted_set::execute_zadd, true))
            .with_key("RW access update").with_residency(IncrementedMember),
        define_data("zinter", -3, "readonly @sortedset", bind!(algebra::execute_combine, Intersection))
            .with_keys(Counted(1), "RO access").with_difference(INTERSECTION_DIFFERENCE),
        define_data("zintercard", -3, "readonly @sortedset", algebra::execute_zintercard)
            .with_keys(Counted(1), "RO access"),
        define_data("zinterstore", -4, "write denyoom @sortedset", bind!(algebra::execute_store, Intersection))
            .with_key("OW update").with_keys(Counted(2), "RO access").with_residency(Destination(1))
            .with_difference(INTERSECTION_DIFFERENCE),
        define_data("zlexcount", 4, "readonly fast @sortedset", bind!(range::execute_zcount, Lex))
            .with_key("RO access"),
        define_data("zmpop", -4, "write @sortedset", |context, arguments| sorted_set::execute_zmpop(context, &arguments[1..], None))
            .with_keys(Counted(1), "RW access delete"),
        define_data("zmscore", -3, "readonly fast @sortedset", sorted_set::execute_zmscore)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("zmove", -4, "write denyoom @sortedset", bind!(moves::execute_zmove, false))
            .with_key("RW access delete").with_keys(Index(2), "RW update").with_difference(REDIS_8_COMMAND),
        define_data("zmovemember", -6, "write denyoom @sortedset", moves::execute_zmovemember)
            .with_key("RW access delete").with_keys(Index(2), "RW update").with_difference(REDIS_8_COMMAND),
        define_data("zpopmax", -2, "write fast @sortedset", bind!(sorted_set::execute_pop, Back))
            .with_key("RW access delete"),
        define_data("zpopmin", -2, "write fast @sortedset", bind!(sorted_set::execute_pop, Front))
            .with_key("RW access delete"),
        define_data("zrandmember", -2, "readonly @sortedset", sorted_set::execute_zrandmember)
            .with_key("RO access").with_tips("nondeterministic_output").with_difference(SAMPLE_LIMIT),
        define_data("zrange", -4, "readonly @sortedset", bind!(range::execute_zrange, None)).with_key("RO access"),
        define_data("zrangebylex", -4, "readonly @sortedset", bind!(range::execute_zrange, Some((Lex, Front))))
            .with_key("RO access"),
        define_data("zrangebyscore", -4, "readonly @sortedset", bind!(range::execute_zrange, Some((Score, Front))))
            .with_key("RO access"),
        define_data("zrangestore", -5, "write denyoom @sortedset", range::execute_zrangestore)
            .with_key("OW update").with_keys(Index(2), "RO access").with_residency(Destination(1)),
        define_data("zrank", -3, "readonly fast @sortedset", bind!(sorted_set::execute_zrank, Front))
            .with_key("RO access")
            .with_residency(WholeKeyByMember),
        define_data("zrem", -3, "write fast @sortedset", sorted_set::execute_zrem).with_key("RW delete")
            .with_residency(Members { first: 2, step: 1 }),
        define_data("zremrangebylex", 4, "write @sortedset", bind!(range::execute_zremrange, Lex))
            .with_key("RW delete"),
        define_data("zremrangebyrank", 4, "write @sortedset", bind!(range::execute_zremrange, Rank))
            .with_key("RW delete"),
        define_data("zremrangebyscore", 4, "write @sortedset", bind!(range::execute_zremrange, Score))
            .with_key("RW delete"),
        define_data("zrevrange", -4, "readonly @sortedset", bind!(range::execute_zrange, Some((Rank, Back))))
            .with_key("RO access"),
        define_data("zrevrangebylex", -4, "readonly @sortedset", bind!(range::execute_zrange, Some((Lex, Back))))
            .with_key("RO access"),
        define_data("zrevrangebyscore", -4, "readonly @sortedset", bind!(range::execute_zrange, Some((Score, Back))))
            .with_key("RO access"),
        define_data("zrevrank", -3, "readonly fast @sortedset", bind!(sorted_set::execute_zrank, Back))
            .with_key("RO access")
            .with_residency(WholeKeyByMember),
        define_data("zscan", -3, "readonly @sortedset", bind!(scan::execute_scan, ValueType::SortedSet))
            .with_key("RO access").with_tips("nondeterministic_output"),
        define_data("zscore", 3, "readonly fast @sortedset", sorted_set::execute_zscore)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("zunion", -3, "readonly @sortedset", bind!(algebra::execute_combine, Union))
            .with_keys(Counted(1), "RO access"),
        define_data("zunionstore", -4, "write denyoom @sortedset", bind!(algebra::execute_store, Union))
            .with_key("OW update").with_keys(Counted(2), "RO access").with_residency(Destination(1)),
    ]
}

#[rustfmt::skip]
fn define_bitmap_commands() -> Vec<CommandSpec> {
    vec![
        define_data("bitcount", -2, "readonly @bitmap", bitmap::execute_bitcount).with_key("RO access"),
        define_data("bitfield", -2, "write denyoom @bitmap", bind!(bitfield::execute_bitfield, true))
            .with_key("RW access update variable_flags"),
        define_data("bitfield_ro", -2, "readonly fast @bitmap", bind!(bitfield::execute_bitfield, false))
            .with_key("RO access"),
        define_data("bitop", -4, "write denyoom @bitmap", bitmap::execute_bitop)
            .with_keys(Index(2), "OW update").with_keys(Range { first: 3, last: -1, step: 1 }, "RO access")
            .with_residency(Destination(2)),
        define_data("bitpos", -3, "readonly @bitmap", bitmap::execute_bitpos).with_key("RO access"),
        define_data("getbit", 3, "readonly fast @bitmap", bitmap::execute_getbit).with_key("RO access"),
        define_data("setbit", 4, "write denyoom @bitmap", bitmap::execute_setbit).with_key("RW access update"),
    ]
}

#[rustfmt::skip]
fn define_hyperloglog_commands() -> Vec<CommandSpec> {
    vec![
        define_data("pfadd", -2, "write denyoom fast @hyperloglog", hyperloglog::execute_pfadd).with_key("RW insert"),
        define_data("pfcount", -2, "readonly @hyperloglog", hyperloglog::execute_pfcount)
            .with_keys(Range { first: 1, last: -1, step: 1 }, "RW access"),
        define_data("pfmerge", -2, "write denyoom @hyperloglog", hyperloglog::execute_pfmerge)
            .with_key("RW access insert").with_keys(Range { first: 2, last: -1, step: 1 }, "RO access"),
    ]
}

#[rustfmt::skip]
fn define_geo_commands() -> Vec<CommandSpec> {
    vec![
        define_data("geoadd", -5, "write denyoom @geo", geo::execute_geoadd).with_key("RW update")
            .with_residency(LocatedMembers),
        define_data("geodist", -4, "readonly @geo", geo::execute_geodist)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("geohash", -2, "readonly @geo", geo::execute_geohash)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("geopos", -2, "readonly @geo", geo::execute_geopos)
            .with_key("RO access").with_residency(Members { first: 2, step: 1 }),
        define_data("georadius", -6, "write denyoom @geo", bind!(search::execute_search, Syntax::Radius { allows_store: true }))
            .with_key("RO access").with_keys(AfterKeyword("STORE", 6), "OW update")
            .with_keys(AfterKeyword("STOREDIST", 6), "OW update"),
        define_data("georadius_ro", -6, "readonly @geo", bind!(search::execute_search, Syntax::Radius { allows_store: false }))
            .with_key("RO access"),
        define_data("georadiusbymember", -5, "write denyoom @geo", bind!(search::execute_search, Syntax::RadiusByMember { allows_store: true }))
            .with_key("RO access").with_keys(AfterKeyword("STORE", 5), "OW update")
            .with_keys(AfterKeyword("STOREDIST", 5), "OW update"),
        define_data("georadiusbymember_ro", -5, "readonly @geo", bind!(search::execute_search, Syntax::RadiusByMember { allows_store: false }))
            .with_key("RO access"),
        define_data("geosearch", -7, "readonly @geo", bind!(search::execute_search, Syntax::Search))
            .with_key("RO access"),
        define_data("geosearchstore", -8, "write denyoom @geo", bind!(search::execute_search, Syntax::SearchStore))
            .with_key("OW update").with_keys(Index(2), "RO access").with_residency(Destination(1)),
    ]
}

#[rustfmt::skip]
fn define_stream_commands() -> Vec<CommandSpec> {
    vec![
        define_data("xack", -4, "write fast @stream", pending::execute_xack).with_key("RW update"),
        define_data("xackdel", -6, "write fast @stream", bind!(references::execute_delete, true))
            .with_key("RW update delete").with_difference(REDIS_8_COMMAND),
        define_data("xadd", -5, "write denyoom fast @stream", stream::execute_xadd)
            .with_key("RW update").with_tips("nondeterministic_output")
            .with_difference("Has Redis 8's [`IDMP` and `IDMPAUTO`](#idempotent-stream-entries). `~` works as in `XTRIM`."),
        define_data("xautoclaim", -6, "write fast @stream", pending::execute_xautoclaim)
            .with_key("RW delete").with_tips("nondeterministic_output"),
        define_data("xcfgset", -2, "write fast @stream", deduplication::execute_xcfgset).with_key("RW update")
            .with_min_version(DEDUPLICATION_CLUSTER_VERSION).with_difference(REDIS_8_COMMAND),
        define_data("xclaim", -6, "write fast @stream", pending::execute_xclaim)
            .with_difference("The additional option KEEPDELETED claims a deleted entry instead of dropping it, as Redis 6.2 does.")
            .with_key("RW update").with_tips("nondeterministic_output"),
        define_data("xdel", -3, "write fast @stream", stream::execute_xdel).with_key("RW delete"),
        define_container("xgroup").with_subcommands(vec![
            define_data("xgroup|create", -5, "write denyoom @stream", bind!(group::execute_set_position, true))
                .with_keys(Index(2), "RW insert"),
            define_data("xgroup|createconsumer", 5, "write denyoom @stream", group::execute_createconsumer)
                .with_keys(Index(2), "RW insert"),
            define_data("xgroup|delconsumer", 5, "write @stream", group::execute_delconsumer)
                .with_keys(Index(2), "RW delete"),
            define_data("xgroup|destroy", 4, "write @stream", group::execute_destroy).with_keys(Index(2), "RW delete"),
            define_help("xgroup|help", "loading stale @stream"),
            define_data("xgroup|setid", -5, "write @stream", bind!(group::execute_set_position, false))
                .with_keys(Index(2), "RW update"),
        ]),
        define_data("xidmprecord", 5, "write denyoom fast @stream", deduplication::execute_xidmprecord).with_key("RW update")
            .with_min_version(DEDUPLICATION_CLUSTER_VERSION).with_difference(REDIS_8_COMMAND),
        define_container("xinfo").with_subcommands(vec![
            define_data("xinfo|consumers", 4, "readonly @stream", info::execute_xinfo_consumers)
                .with_keys(Index(2), "RO access").with_tips("nondeterministic_output"),
            define_data("xinfo|groups", 3, "readonly @stream", info::execute_xinfo_groups)
                .with_keys(Index(2), "RO access"),
            define_help("xinfo|help", "loading stale @stream"),
            define_data("xinfo|stream", -3, "readonly @stream", info::execute_xinfo_stream)
                .with_keys(Index(2), "RO access").with_difference("The `radix-tree` fields count Tercet's chunks. Only a stream that has used deduplication has Redis 8's fields for it."),
        ]),
        define_data("xdelex", -5, "write fast @stream", bind!(references::execute_delete, false))
            .with_key("RW delete").with_difference(REDIS_8_COMMAND),
        define_data("xnack", -7, "write fast @stream", references::execute_xnack).with_key("RW update")
            .with_difference("As in Redis 8, but released entries belong to a consumer with an empty name."),
        define_data("xlen", 2, "readonly fast @stream", stream::execute_xlen).with_key("RO"),
        define_data("xpending", -3, "readonly @stream", pending::execute_xpending)
            .with_key("RO access").with_tips("nondeterministic_output"),
        define_data("xrange", -4, "readonly @stream", bind!(stream::execute_xrange, Front)).with_key("RO access"),
        define_data("xread", -4, "readonly blocking @stream", bind!(read::execute_xread, false))
            .with_keys(Streams(1), "RO access"),
        define_data("xreadgroup", -7, "write blocking @stream", bind!(read::execute_xread, true))
            .with_keys(Streams(4), "RO access")
            .with_difference("Has the option `CLAIM` of Redis 8."),
        define_data("xrevrange", -4, "readonly @stream", bind!(stream::execute_xrange, Back)).with_key("RO access"),
        define_data("xsetid", -3, "write denyoom fast @stream", stream::execute_xsetid).with_key("RW update"),
        define_data("xtrim", -4, "write @stream", stream::execute_xtrim)
            .with_key("RW delete").with_tips("nondeterministic_output")
            .with_difference("`~` removes whole chunks of 100 entries or 4 KiB in Tercet's encoding."),
    ]
}
