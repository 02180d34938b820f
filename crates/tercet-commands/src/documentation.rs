//! Generation of `docs/commands.md` from the command table.

use crate::{CommandSpec, get_all_commands};

/// Returns the content of `docs/commands.md`.
pub fn render_documentation() -> String {
    let mut page = include_str!("documentation.md").to_owned();
    let is_callable = |spec: &&CommandSpec| spec.subcommands.is_empty() || spec.arity == -1;
    let mut specs: Vec<_> = get_all_commands().iter().copied().filter(is_callable).collect();
    specs.sort_by_key(|spec| (spec.group, spec.name));
    let (refused, supported): (Vec<_>, Vec<_>) =
        specs.into_iter().partition(|spec| spec.is_refused);
    for family in supported.chunk_by(|left, right| left.group == right.group) {
        let (initial, rest) = family[0].group.split_at(1);
        page += &format!(
            "\n## {}{rest} commands\n\n{}\n",
            initial.to_uppercase(),
            join_names(family.iter())
        );
        page += &render_difference_table(family, "Difference");
    }
    page += "\n## Refused commands\n\nThese have no meaning in Tercet. Their error names what to use.\n";
    page + &render_difference_table(&refused, "Instead")
}

fn join_names<'a>(specs: impl Iterator<Item = &'a &'a CommandSpec>) -> String {
    specs.map(|spec| format!("`{}`", spec.get_display_name())).collect::<Vec<_>>().join(", ")
}

/// Returns a table with one row for each distinct difference, or nothing if there is none.
fn render_difference_table(specs: &[&CommandSpec], heading: &str) -> String {
    let mut seen_differences = std::collections::BTreeSet::from([""]);
    let differences = specs
        .iter()
        .map(|spec| spec.difference)
        .filter(|difference| seen_differences.insert(difference));
    let rows: String = differences
        .map(|difference| {
            let names = join_names(specs.iter().filter(|spec| spec.difference == difference));
            format!("| {names} | {difference} |\n")
        })
        .collect();
    if rows.is_empty() { rows } else { format!("\n| Command | {heading} |\n|---|---|\n{rows}") }
}
