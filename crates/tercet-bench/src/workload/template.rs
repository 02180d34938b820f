//! Workloads made of command templates: `[WEIGHT] COMMAND [; COMMAND]... [=> EXPECTED]`.
//! docs/benchmarking.md describes the syntax.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail, ensure};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use tercet_resp::{Frame, Protocol, ReplyWriter, hash_slot};

use super::preload::{DataSet, MEMBERS_PER_COMMAND};
use super::text::{ValuePool, format_integer, format_name, hash_pair};
use super::{
    IndexDistribution, Replies, Round, Routing, Workload, WorkloadConfig, load_script, require,
};
use crate::generator::{Endpoint, get_slot_tag};

const INDEX_WIDTH: usize = 12;
const DEADLINE_INTERVAL_MS: u128 = 20_000;

#[derive(Clone, Debug, PartialEq)]
enum Part {
    Literal(String),
    Key,
    Tag,
    Deadline,
    Member,
    Index,
    Integer,
    Sequence,
    Value,
    Random,
}

const PLACEHOLDERS: [(&str, Part); 9] = [
    ("<deadline>", Part::Deadline),
    ("<tag>", Part::Tag),
    ("<key>", Part::Key),
    ("<member>", Part::Member),
    ("<index>", Part::Index),
    ("<integer>", Part::Integer),
    ("<sequence>", Part::Sequence),
    ("<value>", Part::Value),
    ("<random>", Part::Random),
];

type Argument = Vec<Part>;

fn parse_argument(mut text: &str) -> Argument {
    let mut parts = Vec::new();
    loop {
        let matches =
            PLACEHOLDERS.iter().filter_map(|(name, part)| Some((text.find(name)?, name, part)));
        let Some((offset, name, part)) = matches.min_by_key(|entry| entry.0) else { break };
        parts.extend([Part::Literal(text[..offset].to_owned()), part.clone()]);
        text = &text[offset + name.len()..];
    }
    parts.push(Part::Literal(text.to_owned()));
    parts.retain(|part| !matches!(part, Part::Literal(text) if text.is_empty()));
    parts
}

fn parse_arguments(words: &[String]) -> Vec<Argument> {
    words.iter().map(|word| parse_argument(word)).collect()
}

/// Returns a future Unix time that many keys share, so that they expire at once.
fn get_next_deadline_ms() -> u128 {
    std::time::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_millis()
        .next_multiple_of(DEADLINE_INTERVAL_MS)
}

fn split_words(text: &str) -> anyhow::Result<Vec<String>> {
    shlex::split(text).with_context(|| format!("template {text:?} has an unclosed quotation"))
}

/// Returns the first argument that contains `<key>`, or else the argument after the command name.
fn find_routing_key(arguments: &[Argument]) -> anyhow::Result<Argument> {
    let key = arguments.iter().find(|argument| argument.contains(&Part::Key)).or(arguments.get(1));
    key.cloned().context("the template has no key argument")
}

/// The values of one operation's placeholders.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bindings {
    key: u32,
    member: u32,
    sequence: u64,
    random: u64,
}

struct Renderer {
    seed: u64,
    value_size: usize,
    pool: ValuePool,
    tag_slots: Vec<u16>,
}

type Rendered = SmallVec<[u8; 512]>;

impl Renderer {
    fn new(config: &WorkloadConfig) -> Self {
        let value_size = config.value_size as usize;
        Self {
            seed: config.seed,
            value_size,
            pool: ValuePool::new(config.seed, value_size),
            tag_slots: config.tag_slots.clone(),
        }
    }

    /// Passes the bytes of `argument` to `consume`.
    fn render<T>(
        &self,
        argument: &Argument,
        bindings: &Bindings,
        consume: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let mut rendered = Rendered::new();
        for part in argument {
            let bytes: &[u8] = match part {
                Part::Literal(text) => text.as_bytes(),
                Part::Key => &format_name("", bindings.key, INDEX_WIDTH, ""),
                Part::Tag => {
                    get_slot_tag(self.tag_slots[bindings.key as usize % self.tag_slots.len()])
                        .as_bytes()
                }
                Part::Deadline => &format_integer(get_next_deadline_ms()),
                Part::Member => &format_name("", bindings.member, INDEX_WIDTH, ""),
                Part::Index => &format_integer(bindings.member),
                Part::Integer => &format_integer((bindings.random >> 32) % 1_000_000),
                Part::Sequence => &format_integer(bindings.sequence),
                Part::Value => self
                    .pool
                    .get_value(hash_pair(self.seed, bindings.key, u32::MAX), self.value_size),
                Part::Random => self.pool.get_value(bindings.random, self.value_size),
            };
            if argument.len() == 1 {
                return consume(bytes);
            }
            rendered.extend_from_slice(bytes);
        }
        consume(&rendered)
    }

    fn write_arguments(
        &self,
        arguments: &[Argument],
        bindings: &Bindings,
        writer: &mut ReplyWriter,
    ) {
        for argument in arguments {
            self.render(argument, bindings, |bytes| writer.write_bulk(bytes));
        }
    }
}

/// Returns the length of the template's first argument that contains `<key>`.
pub(super) fn measure_key(config: &WorkloadConfig, text: &str) -> Option<usize> {
    let arguments = parse_arguments(&split_words(text).ok()?);
    let key = arguments.iter().find(|argument| argument.contains(&Part::Key))?;
    let bindings = Bindings { key: 0, member: 0, sequence: 0, random: 0 };
    Some(Renderer::new(config).render(key, &bindings, <[u8]>::len))
}

struct Template {
    weight: u32,
    commands: Vec<Vec<Argument>>,
    routing_key: Argument,
    expected: Option<Argument>,
    is_write: bool,
    has_sequence: bool,
    scripts: Vec<String>,
}

impl Template {
    fn parse(text: &str, endpoint: &Endpoint) -> anyhow::Result<Self> {
        let mut words = split_words(text)?;
        let weight = words.first().and_then(|word| word.parse().ok());
        words.drain(..usize::from(weight.is_some()));
        let mut expected = None;
        if let [.., arrow, value] = &words[..]
            && arrow == "=>"
        {
            expected = Some(parse_argument(value));
            words.truncate(words.len() - 2);
        }
        let (mut commands, mut names, mut scripts, mut is_write) =
            (Vec::new(), Vec::new(), Vec::new(), false);
        for command in words.split_mut(|word| word == ";") {
            let name = command.first().context("a command is empty")?.to_ascii_uppercase();
            is_write |= is_write_command(endpoint, &name)?;
            if name.starts_with("EVALSHA")
                && let Some(source) = command.get_mut(1)
            {
                let digest = load_script(endpoint, source)?;
                scripts.push(std::mem::replace(source, digest));
            }
            commands.push(parse_arguments(command));
            names.push(name);
        }
        let routed_command = match &names[..] {
            [_] => &commands[0],
            [first, _, .., last] if first == "MULTI" && last == "EXEC" => &commands[1],
            _ => bail!("several commands must be enclosed in MULTI and EXEC"),
        };
        Ok(Self {
            weight: weight.unwrap_or(1),
            routing_key: find_routing_key(routed_command)?,
            has_sequence: commands.iter().flatten().flatten().any(|part| *part == Part::Sequence),
            commands,
            expected,
            is_write,
            scripts,
        })
    }
}

fn is_write_command(endpoint: &Endpoint, name: &str) -> anyhow::Result<bool> {
    let reply = endpoint.query_any(|connection| connection.try_call(["COMMAND", "INFO", name]))?;
    let flags =
        reply.as_array().and_then(|entries| entries.first()?.as_array()?.get(2)?.as_array());
    let flags = flags.with_context(|| format!("the server does not know the command {name:?}"))?;
    Ok(matches!(name, "EVAL" | "EVALSHA" | "FCALL")
        || flags.iter().any(|flag| flag.as_str() == Some("write")))
}

pub(super) struct Templates {
    templates: Vec<Template>,
    weights: WeightedIndex<u32>,
    keys: IndexDistribution,
    member_count: u32,
    next_sequence: AtomicU64,
    renderer: Renderer,
}

impl Templates {
    pub fn new(config: &WorkloadConfig, endpoint: &Endpoint) -> anyhow::Result<Self> {
        let parse = |text: &String| {
            Template::parse(text, endpoint)
                .with_context(|| format!("cannot use --command {text:?}"))
        };
        let templates = config.commands.iter().map(parse).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(Self {
            weights: WeightedIndex::new(templates.iter().map(|template| template.weight))
                .context("invalid template weights")?,
            templates,
            keys: IndexDistribution::new(config.keys, config.zipf.unwrap_or(0.0), config.seed)?,
            member_count: config.members.get(),
            next_sequence: AtomicU64::new(0),
            renderer: Renderer::new(config),
        })
    }
}

impl Workload for Templates {
    /// The index of the template, and its bindings.
    type Operation = (usize, Bindings);

    fn get_scripts(&self) -> Vec<String> {
        self.templates.iter().flat_map(|template| template.scripts.clone()).collect()
    }

    fn generate(&self, rng: &mut SmallRng) -> Option<(Self::Operation, Routing)> {
        let template_index = rng.sample(&self.weights);
        let template = &self.templates[template_index];
        let bindings = Bindings {
            key: self.keys.sample(rng),
            member: rng.random_range(0..self.member_count),
            sequence: if template.has_sequence {
                self.next_sequence.fetch_add(1, Ordering::Relaxed)
            } else {
                0
            },
            random: rng.random(),
        };
        let slot = self.renderer.render(&template.routing_key, &bindings, hash_slot);
        Some(((template_index, bindings), Routing::new(slot, template.is_write)))
    }

    fn encode(
        &self,
        (template_index, bindings): &Self::Operation,
        _: Round,
        output: &mut Vec<u8>,
    ) -> usize {
        let commands = &self.templates[*template_index].commands;
        let mut writer = ReplyWriter::new(output, Protocol::Resp2);
        for arguments in commands {
            writer.write_array_header(arguments.len());
            self.renderer.write_arguments(arguments, bindings, &mut writer);
        }
        commands.len()
    }

    /// Compares the last scalar of the replies with the expected value. Nested errors are wrong.
    fn check(
        &self,
        (template_index, bindings): &mut Self::Operation,
        _: Round,
        replies: &mut Replies,
    ) -> Option<()> {
        let mut last_frame = Frame::Null;
        while let Some(frame) = replies.read_frame() {
            require(!matches!(frame, Frame::Error(_)))?;
            last_frame = frame;
        }
        let Some(expected) = &self.templates[*template_index].expected else { return Some(()) };
        let actual: &[u8] = match last_frame {
            Frame::Bulk(bytes) | Frame::Simple(bytes) => bytes,
            Frame::Integer(value) => &format_integer(value),
            _ => return None,
        };
        require(
            self.renderer
                .render(expected, bindings, |expected| expected == b"*" || expected == actual),
        )
    }
}

/// A `--setup` template: `COMMAND ARGUMENT... [ REPEATED... ]`. The arguments in brackets are
/// repeated for each member. Without brackets, a template that uses `<member>` or `<index>` is
/// sent once for each member.
pub(super) struct Setup {
    head: Vec<Argument>,
    repeated: Vec<Argument>,
    routing_key: Argument,
    key_count: u64,
    member_count: u32,
    members_per_command: u32,
    renderer: Renderer,
}

impl Setup {
    pub fn new(config: &WorkloadConfig, text: &str) -> anyhow::Result<Self> {
        let words = split_words(text)?;
        let (head, repeated) = match words.iter().position(|word| word == "[") {
            Some(index) => {
                ensure!(
                    words.last().is_some_and(|word| word == "]"),
                    "--setup {text:?} must end with ]"
                );
                (
                    parse_arguments(&words[..index]),
                    parse_arguments(&words[index + 1..words.len() - 1]),
                )
            }
            None => (parse_arguments(&words), Vec::new()),
        };
        let has_members = !repeated.is_empty()
            || head.iter().flatten().any(|part| matches!(part, Part::Member | Part::Index));
        Ok(Self {
            routing_key: find_routing_key(&head)
                .with_context(|| format!("cannot use --setup {text:?}"))?,
            key_count: config.keys.get().into(),
            member_count: if has_members { config.members.get() } else { 1 },
            members_per_command: if repeated.is_empty() { 1 } else { MEMBERS_PER_COMMAND },
            head,
            repeated,
            renderer: Renderer::new(config),
        })
    }

    fn get_bindings(&self, command_index: u64, member_offset: u32) -> Bindings {
        let key = (command_index % self.key_count) as u32;
        let member =
            (command_index / self.key_count) as u32 * self.members_per_command + member_offset;
        Bindings {
            key,
            member,
            sequence: command_index,
            random: hash_pair(self.renderer.seed, key, member),
        }
    }
}

impl DataSet for Setup {
    fn get_command_count(&self) -> u64 {
        self.key_count * u64::from(self.member_count.div_ceil(self.members_per_command))
    }

    fn get_slot(&self, command_index: u64) -> u16 {
        self.renderer.render(&self.routing_key, &self.get_bindings(command_index, 0), hash_slot)
    }

    fn encode_command(&self, command_index: u64, output: &mut Vec<u8>) {
        let bindings = self.get_bindings(command_index, 0);
        let repeat_count = self.members_per_command.min(self.member_count - bindings.member);
        let mut writer = ReplyWriter::new(output, Protocol::Resp2);
        writer.write_array_header(self.head.len() + repeat_count as usize * self.repeated.len());
        self.renderer.write_arguments(&self.head, &bindings, &mut writer);
        for member_offset in 0..repeat_count {
            self.renderer.write_arguments(
                &self.repeated,
                &self.get_bindings(command_index, member_offset),
                &mut writer,
            );
        }
    }
}
