//! The JSON commands. Flags and categories are those of Valkey JSON.

use super::data::{bind, define_data};
use super::{define_container, define_help};
use crate::handlers::json::read::{self, Measure};
use crate::handlers::json::replace;
use crate::handlers::json::update::{self, Operator};
use crate::keys::KeyLocator::*;
use crate::{CommandSpec, JSON_CLUSTER_VERSION};

const READ: &str = "readonly fast @json";
const GROW: &str = "write denyoom fast @json";
const CHANGE: &str = "write fast @json";
const SET: &str = "write denyoom @json";

#[rustfmt::skip]
pub(super) fn define_json_commands() -> Vec<CommandSpec> {
    let define_read = |name, arity, handler| define_data(name, arity, READ, handler).with_key("RO access");
    let define_debug = |name, arity, handler| {
        define_data(name, arity, "readonly @json", handler).with_keys(Index(2), "RO access")
    };
    let specs = [
        define_data("json.arrappend", -4, GROW, bind!(update::execute_insert, false)).with_key("RW insert"),
        define_read("json.arrindex", -4, read::execute_arrindex),
        define_data("json.arrinsert", -5, GROW, bind!(update::execute_insert, true)).with_key("RW insert"),
        define_read("json.arrlen", -2, bind!(read::execute_length, "array")),
        define_data("json.arrpop", -2, CHANGE, update::execute_arrpop).with_key("RW access delete"),
        define_data("json.arrtrim", 5, CHANGE, update::execute_arrtrim).with_key("RW delete"),
        define_data("json.clear", -2, CHANGE, replace::execute_clear).with_key("RW delete"),
        define_container("json.debug").with_subcommands(vec![
            define_debug("json.debug|depth", 3, bind!(read::execute_debug, Measure::Depth)),
            define_debug("json.debug|fields", -3, bind!(read::execute_debug, Measure::Fields)),
            define_help("json.debug|help", "loading stale @json"),
            define_debug("json.debug|memory", -3, bind!(read::execute_debug, Measure::Memory))
                .with_difference("Reports the size of Tercet's own encoding."),
        ]),
        define_data("json.del", -2, CHANGE, replace::execute_del).with_key("RW delete"),
        define_data("json.forget", -2, CHANGE, replace::execute_del).with_key("RW delete"),
        define_read("json.get", -2, read::execute_get),
        define_data("json.merge", 4, SET, replace::execute_merge).with_key("RW update"),
        define_data("json.mget", -3, READ, read::execute_mget)
            .with_keys(Range { first: 1, last: -2, step: 1 }, "RO access"),
        define_data("json.mset", -4, SET, replace::execute_mset)
            .with_keys(Range { first: 1, last: -3, step: 3 }, "RW update"),
        define_data("json.numincrby", 4, CHANGE, bind!(update::execute_arithmetic, Operator::Add))
            .with_key("RW access update"),
        define_data("json.nummultby", 4, CHANGE, bind!(update::execute_arithmetic, Operator::Multiply))
            .with_key("RW access update"),
        define_read("json.objkeys", -2, read::execute_objkeys),
        define_read("json.objlen", -2, bind!(read::execute_length, "object")),
        define_read("json.resp", -2, read::execute_resp),
        define_data("json.set", -4, SET, replace::execute_set).with_key("RW update"),
        define_data("json.strappend", -3, GROW, update::execute_strappend).with_key("RW insert"),
        define_read("json.strlen", -2, bind!(read::execute_length, "string")),
        define_data("json.toggle", -2, CHANGE, update::execute_toggle).with_key("RW access update"),
        define_read("json.type", -2, read::execute_type),
    ];
    specs.into_iter().map(|spec| spec.with_min_version(JSON_CLUSTER_VERSION)).collect()
}
