//! The JSON commands that a source's module executes differently from Tercet.

use tercet_data::json::Path;

use super::commands::SourceState;

/// Each key and path of the JSON write `name`.
fn iter_targets<'a>(
    name: &str,
    arguments: &[&'a [u8]],
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
    let group_length = if name == "json.mset" { 3 } else { arguments.len() };
    let groups = arguments[1..].chunks(group_length);
    groups.map(|group| (group[0], group.get(1).copied().unwrap_or(b".")))
}

/// Whether Tercet can get another document from the JSON write `name` than the source did.
pub fn has_uncertain_result(name: &str, arguments: &[&[u8]], source: SourceState) -> bool {
    let is_negative = |argument: &&[u8]| argument.starts_with(b"-");
    iter_targets(name, arguments).any(|(_, text)| {
        // Filters, and the order and overlap of matches, differ between all three.
        let Some(path) = Path::parse(text).ok().filter(Path::is_singular) else { return true };
        match (name, source.is_valkey) {
            // Valkey reads `$n` as `$.n`, and Tercet as the member `$n`.
            _ if path.is_legacy() && text.starts_with(b"$") => true,
            // Valkey computes with floats, and stores an integral result as an integer.
            ("json.numincrby" | "json.nummultby", true) => true,
            // Valkey also clears strings and booleans, and counts no index from the end.
            ("json.clear", true) => true,
            ("json.arrtrim", true) => arguments[3..].iter().any(is_negative),
            ("json.arrinsert", true) => is_negative(&arguments[3]),
            // Redis 8 deletes a document whose root loses its last item.
            ("json.del" | "json.forget", false) => path.count_segments() == 1,
            // Redis does not document nulls in a new value, or a path without a parent.
            ("json.merge", false) => arguments[3].windows(4).any(|word| word == b"null"),
            ("json.mset", false) => path.count_segments() > 1,
            // Its option FPHA rounds numbers.
            ("json.set", false) => arguments.len() > 5,
            _ => false,
        }
    })
}

/// Valkey removes the TTL of a document whose root is set. Redis and Tercet keep it.
pub fn find_persisted_keys<'a>(
    name: &str,
    arguments: &[&'a [u8]],
    source: SourceState,
) -> Vec<&'a [u8]> {
    if !source.is_valkey || !matches!(name, "json.set" | "json.mset") {
        return Vec::new();
    }
    let is_root = |path| Path::parse(path).is_ok_and(|path| path.is_root());
    iter_targets(name, arguments)
        .filter(|target| is_root(target.1))
        .map(|target| target.0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commands_that_differ_are_uncertain() {
        for (command, expected_for_redis, expected_for_valkey) in [
            ("json.set k $.a[0] 1 NX", false, false),
            ("json.numincrby k a.b 1", false, true),
            ("json.nummultby k $.n 1.5", false, true),
            ("json.set k $n 1", true, true),
            ("json.del k", false, false),
            ("json.del k $.a.b", false, false),
            ("json.del k $.a", true, false),
            ("json.clear k", false, true),
            ("json.arrtrim k $ 0 -2", false, true),
            ("json.mset k $ 1 other $..a 1", true, true),
            ("json.toggle k $[?(@.a%2)]", true, true),
        ] {
            let arguments = Vec::from_iter(command.split(' ').map(str::as_bytes));
            let name = command.split(' ').next().unwrap();
            let actual = [false, true].map(|is_valkey| {
                has_uncertain_result(
                    name,
                    &arguments,
                    SourceState { is_valkey, ..Default::default() },
                )
            });
            assert_eq!(actual, [expected_for_redis, expected_for_valkey], "{command}");
        }
    }
}
