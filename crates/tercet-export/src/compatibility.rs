//! What Tercet can store, and some targets cannot load.

use std::borrow::Cow;

use anyhow::{Result, bail};
use tercet_data::stream::StreamId;
use tercet_migration::Libraries;
use tercet_rdb::{Dialect, HashField, ListpackSuffix, MAX_REDIS_FIELD_DEADLINE_MS, RdbValue};

pub fn limit_field_deadline(deadline_ms: u64, dialect: Dialect) -> u64 {
    match dialect {
        Dialect::Redis => deadline_ms.min(MAX_REDIS_FIELD_DEADLINE_MS),
        Dialect::Valkey => deadline_ms,
    }
}

pub fn limit_field_deadlines<'a, 'b>(
    value: &'a RdbValue<'b>,
    dialect: Dialect,
) -> Cow<'a, RdbValue<'b>> {
    let limit = |field: &HashField| {
        field.deadline_ms.map(|deadline_ms| limit_field_deadline(deadline_ms, dialect))
    };
    match value {
        RdbValue::Hash(fields) if fields.iter().any(|field| limit(field) != field.deadline_ms) => {
            let fields =
                fields.iter().map(|field| HashField { deadline_ms: limit(field), ..field.clone() });
            Cow::Owned(RdbValue::Hash(fields.collect()))
        }
        _ => Cow::Borrowed(value),
    }
}

pub fn depends_on_listpack_suffix(value: &RdbValue) -> bool {
    let RdbValue::Stream(stream) = value else { return false };
    let mut fields = stream.iter_from(StreamId::MIN).flat_map(|entry| entry.iter_fields());
    fields.any(|(name, value)| {
        [name.len(), value.len()].into_iter().any(ListpackSuffix::affects_length)
    })
}

/// Returns whether `code` calls a function of the global `server`, which is Valkey's name for `redis`.
fn uses_server_table(code: &str) -> bool {
    const FUNCTIONS: [&str; 7] =
        ["register_function", "call", "pcall", "log", "setresp", "error_reply", "status_reply"];
    let lines = code.lines().filter_map(|line| line.split("--").next());
    let words = lines.flat_map(|line| {
        line.split(|character: char| !character.is_alphanumeric() && !"_.'\"".contains(character))
    });
    let words: Vec<_> = words.filter(|word| !word.is_empty()).collect();
    words.iter().any(|word| word.strip_prefix("server.").is_some_and(|name| FUNCTIONS.contains(&name)))
        // The bare name may declare a variable.
        && !words.contains(&"server")
}

/// Redis refuses a whole file if one of its libraries fails to load.
pub fn check_libraries(libraries: &Libraries, dialect: Dialect) -> Result<()> {
    let mut sources = libraries.iter_sources().map(String::from_utf8_lossy);
    if dialect == Dialect::Redis
        && let Some(code) = sources.find(|code| uses_server_table(code))
    {
        let header = code.lines().next().unwrap_or_default();
        bail!(
            "function library {header:?} uses the table `server`, which Redis lacks; load it with `redis` instead"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_only_calls_of_the_global_server_table() {
        for (code, expected) in [
            ("server.register_function('f', f)", true),
            ("return (server.call('GET', key)) -- on the server", true),
            ("redis.call('GET', key) -- not server.call", false),
            ("local server = redis\nserver.register_function('f', f)", false),
            ("game.server.call(1) game_server.log('server.log')", false),
        ] {
            assert_eq!(uses_server_table(code), expected, "{code}");
        }
    }
}
