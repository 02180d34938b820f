//! The argument syntax of each command, for COMMAND DOCS and the HELP subcommands.
//!
//! Each line of `syntax.txt` is a command name and its arguments. A word without a lowercase letter
//! is a token, and any other is `name` or `name:type`. `[]` is optional, `()` groups, `|` separates
//! alternatives and `...` repeats. A group of a token and one argument is that argument's keyword.

use tercet_resp::ReplyWriter;

use crate::CommandSpec;
use crate::keys::KeyLocator;

const TYPE_NAMES: [&str; 5] = ["key", "pattern", "integer", "double", "unix-time"];

#[derive(Default)]
pub(crate) struct Argument {
    name: String,
    type_name: &'static str,
    token: Option<&'static str>,
    flags: Vec<&'static str>,
    children: Vec<Argument>,
}

impl CommandSpec {
    /// Returns an empty string for a command without arguments.
    pub(crate) fn get_syntax(&self) -> &'static str {
        let mut lines = include_str!("syntax.txt").lines();
        lines.find_map(|line| line.strip_prefix(self.name)?.strip_prefix(' ')).unwrap_or_default()
    }

    pub(crate) fn parse_syntax(&self) -> Vec<Argument> {
        parse_sequence(&mut self.get_syntax())
    }
}

/// Consumes arguments up to `|`, a closing bracket or the end of `text`.
fn parse_sequence(text: &mut &'static str) -> Vec<Argument> {
    let mut arguments = Vec::new();
    loop {
        *text = text.trim_start();
        let mut argument = match text.bytes().next() {
            None | Some(b'|' | b')' | b']') => return arguments,
            Some(b'(' | b'[') => parse_group(text),
            Some(_) => parse_word(text),
        };
        if let Some(rest) = text.strip_prefix("...") {
            *text = rest;
            argument.flags.push("multiple");
            argument.flags.extend(argument.token.and(Some("multiple_token")));
        }
        arguments.push(argument);
    }
}

fn parse_word(text: &mut &'static str) -> Argument {
    let word;
    (word, *text) = text.split_at(text.find([' ', ')', ']', '.']).unwrap_or(text.len()));
    let (name, suffix) = word.split_once(':').unwrap_or((word, word));
    let (name, type_name, token) = match word.bytes().any(|byte| byte.is_ascii_lowercase()) {
        false => (word, "pure-token", Some(word)),
        true if TYPE_NAMES.contains(&suffix) => (name, suffix, None),
        true => (word, "string", None),
    };
    Argument { name: name.to_ascii_lowercase(), type_name, token, ..Argument::default() }
}

fn parse_group(text: &mut &'static str) -> Argument {
    let mut alternatives = Vec::new();
    while !text.starts_with([')', ']']) {
        *text = &text[1..];
        let mut sequence = parse_sequence(text);
        if let [keyword @ Argument { type_name: "pure-token", .. }, operand] = &mut sequence[..]
            && operand.token.is_none()
            && !operand.flags.contains(&"optional")
        {
            operand.token = keyword.token;
            sequence.remove(0);
        }
        alternatives.push(combine_arguments(sequence, "block"));
    }
    let mut group = combine_arguments(alternatives, "oneof");
    if text.starts_with(']') {
        group.flags.insert(0, "optional");
    }
    *text = &text[1..];
    group
}

fn combine_arguments(mut children: Vec<Argument>, type_name: &'static str) -> Argument {
    if children.len() == 1 {
        return children.remove(0);
    }
    let name = format!("{}-{type_name}", children[0].name);
    Argument { name, type_name, children, ..Argument::default() }
}

/// Writes the `arguments` of `spec` as COMMAND DOCS does.
pub(crate) fn write_arguments(reply: &mut ReplyWriter, spec: &CommandSpec, arguments: &[Argument]) {
    let pattern_index =
        spec.key_specs.iter().position(|keys| keys.locator == KeyLocator::SortPatterns);
    let mut key_indexes =
        (0..spec.key_specs.len()).filter(|&index| Some(index) != pattern_index).cycle();
    write_argument_tree(reply, arguments, &mut |type_name| match type_name {
        "key" => key_indexes.next(),
        "pattern" => pattern_index,
        _ => None,
    });
}

fn write_argument_tree(
    reply: &mut ReplyWriter,
    arguments: &[Argument],
    take_key_spec_index: &mut dyn FnMut(&str) -> Option<usize>,
) {
    reply.write_array_header(arguments.len());
    for Argument { name, type_name, token, flags, children } in arguments {
        let key_spec_index = take_key_spec_index(type_name);
        let optional_fields = [key_spec_index.is_some(), token.is_some(), !flags.is_empty()];
        reply.write_map_header(3 + optional_fields.into_iter().map(usize::from).sum::<usize>());
        ["name", name, "type", type_name].iter().for_each(|text| reply.write_bulk(text));
        if children.is_empty() {
            reply.write_bulk("display_text");
            reply.write_bulk(name);
        }
        if let Some(index) = key_spec_index {
            reply.write_bulk("key_spec_index");
            reply.write_count(index);
        }
        if let Some(token) = token {
            reply.write_bulk("token");
            reply.write_bulk(token);
        }
        if !flags.is_empty() {
            reply.write_bulk("flags");
            reply.write_set_header(flags.len());
            flags.iter().for_each(|flag| reply.write_simple(flag));
        }
        if !children.is_empty() {
            reply.write_bulk("arguments");
            write_argument_tree(reply, children, take_key_spec_index);
        }
    }
}
