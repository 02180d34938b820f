//! Prints `docs/commands.md`.

fn main() {
    print!("{}", tercet_commands::render_documentation());
}
