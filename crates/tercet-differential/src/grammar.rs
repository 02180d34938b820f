//! Random expansion of `commands.grammar`.
//!
//! | Notation | Meaning |
//! |---|---|
//! | `name = a \| 3* b` | A rule. `b` is 3 times as likely as `a`. Indented lines continue it. |
//! | `WORD`, `"("` | One argument |
//! | `(a \| b)`, `[a]`, `{1:3 a}` | A group, an optional part, 1 to 3 repetitions |
//! | `;` | The start of another command |
//! | `<name>`, `<@name>` | A rule; a key with the session's hash tag |
//! | `<int:min:max>`, `<decimal:min:max>`, `<double>` | A number |
//! | `<bytes:min:max>`, `<text:min:max>` | A string with a length in that range |
//! | `<next>`, `<recent:n>` | The session's counter, incremented; one of its last `n` values |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::request::Command;

const SOURCE: &str = include_str!("commands.grammar");

static RULES: LazyLock<BTreeMap<String, Node>> = LazyLock::new(|| {
    let source = SOURCE.replace("\n ", " ");
    let rules = source
        .lines()
        .filter(|line| !line.starts_with('#'))
        .filter_map(|line| line.split_once(" = "));
    rules.map(|(name, mut body)| (name.to_owned(), parse_choice(&mut body))).collect()
});

#[derive(Clone)]
enum Node {
    Literal(String),
    Reference(String, Vec<i64>),
    Choice(Vec<Vec<Node>>),
    Repetition(Vec<i64>, Box<Node>),
}

fn take_until<'a>(input: &mut &'a str, delimiter: char) -> &'a str {
    let (text, rest) = input.split_once(delimiter).expect("grammar has an unterminated token");
    *input = rest;
    text
}

fn parse_parameters(text: &str) -> Vec<i64> {
    text.split(':').filter_map(|part| part.parse().ok()).collect()
}

/// Parses alternatives up to and including a closing bracket, or to the end of `input`.
fn parse_choice(input: &mut &str) -> Node {
    let (mut alternatives, mut sequence, mut weight) = (Vec::new(), Vec::new(), 1);
    loop {
        let token = input.trim_start();
        *input = token.get(1..).unwrap_or_default();
        match token.chars().next().unwrap_or(')') {
            delimiter @ ('|' | ')' | ']' | '}') => {
                alternatives.extend(vec![std::mem::take(&mut sequence); weight]);
                weight = 1;
                if delimiter != '|' {
                    return Node::Choice(alternatives);
                }
            }
            '(' => sequence.push(parse_choice(input)),
            '[' => sequence.push(Node::Repetition(vec![0, 1], parse_choice(input).into())),
            '{' => sequence.push(Node::Repetition(
                parse_parameters(take_until(input, ' ')),
                parse_choice(input).into(),
            )),
            '"' => sequence.push(Node::Literal(take_until(input, '"').into())),
            '<' => {
                let text = take_until(input, '>');
                let (name, parameters) = text.split_once(':').unwrap_or((text, ""));
                sequence.push(Node::Reference(name.into(), parse_parameters(parameters)));
            }
            _ => {
                let word;
                (word, *input) =
                    token.split_at(token.find([' ', ')', ']', '}']).unwrap_or(token.len()));
                match word.strip_suffix('*').and_then(|digits| digits.parse().ok()) {
                    Some(parsed_weight) => weight = parsed_weight,
                    None => sequence.push(Node::Literal(word.into())),
                }
            }
        }
    }
}

/// The state of one session's random choices.
pub(crate) struct Expander {
    pub(crate) rng: ChaCha8Rng,
    pub(crate) hash_tag: String,
    pub(crate) counter: i64,
}

impl Expander {
    /// Returns every key that an expansion can contain.
    pub(crate) fn list_keys(&self) -> BTreeSet<String> {
        SOURCE
            .split("<@")
            .skip(1)
            .map(|mut text| format!("{}{}", self.hash_tag, take_until(&mut text, '>')))
            .collect()
    }

    pub(crate) fn expand_rule(&mut self, name: &str) -> Vec<Command> {
        let mut commands = vec![Vec::new()];
        self.expand_node(&RULES[name], &mut commands);
        commands
    }

    fn expand_node(&mut self, node: &Node, commands: &mut Vec<Command>) {
        let argument = match node {
            Node::Literal(text) if text == ";" => return commands.push(Vec::new()),
            Node::Literal(text) => text.clone().into_bytes(),
            Node::Reference(name, parameters) => match RULES.get(name) {
                Some(rule) => return self.expand_node(rule, commands),
                None => self.generate_argument(name, parameters),
            },
            Node::Choice(alternatives) => {
                let sequence = alternatives.choose(&mut self.rng).expect("a choice is not empty");
                return sequence.iter().for_each(|node| self.expand_node(node, commands));
            }
            Node::Repetition(bounds, node) => {
                let count = self.rng.random_range(bounds[0]..=bounds[1]);
                return (0..count).for_each(|_| self.expand_node(node, commands));
            }
        };
        commands.last_mut().expect("there is a current command").push(argument);
    }

    fn generate_argument(&mut self, name: &str, parameters: &[i64]) -> Vec<u8> {
        let rng = &mut self.rng;
        let text = match (name, parameters) {
            ("bytes", &[min, max]) => {
                return (0..rng.random_range(min..=max)).map(|_| rng.random()).collect();
            }
            ("text", &[min, max]) => {
                (0..rng.random_range(min..=max)).map(|_| rng.random_range('a'..='d')).collect()
            }
            ("int", &[min, max]) => rng.random_range(min..=max).to_string(),
            ("decimal", &[min, max]) => {
                format!("{:.*}", rng.random_range(1..12), rng.random_range(min as f64..max as f64))
            }
            ("double", []) => format!("{:e}", f64::from_bits(rng.random())),
            ("recent", &[count]) => (self.counter - rng.random_range(0..count)).max(0).to_string(),
            ("next", []) => {
                self.counter += 1;
                self.counter.to_string()
            }
            _ => format!(
                "{}{}",
                self.hash_tag,
                name.strip_prefix('@').unwrap_or_else(|| panic!("grammar has no rule {name:?}"))
            ),
        };
        text.into_bytes()
    }
}
