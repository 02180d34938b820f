//! What a feed stores in order to resume: pairs of a name and a text, in a JSON file or in a hash.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, ensure};
use tercet_archive::Position;
use tercet_cluster::ClusterId;
use tercet_loader::quote_bytes;
use tercet_log::Slot;

use super::ChangesArgs;

pub type Fields = BTreeMap<String, String>;

/// Which changes the positions stand for.
#[derive(Clone)]
pub struct Definition {
    cluster_id: String,
    pub slots: String,
    patterns: String,
    /// Of the feed's named position.
    pub reader_name: String,
}

#[derive(Clone)]
pub struct State {
    pub definition: Definition,
    /// A slot that is absent still needs its snapshot.
    pub positions: BTreeMap<Slot, Position>,
}

impl Definition {
    pub fn new(args: &ChangesArgs, cluster_id: ClusterId) -> Self {
        let quote =
            |pattern: &std::ffi::OsString| format!("\"{}\"", pattern.as_bytes().escape_ascii());
        let mut patterns = Vec::from_iter(args.patterns.iter().map(quote));
        patterns.sort_unstable();
        let file_name = args.position_file.as_ref().and_then(|path| path.file_stem());
        let label = args.stream.as_deref().or(file_name.and_then(|name| name.to_str()));
        let label = label.unwrap_or_default().chars().filter(char::is_ascii_alphanumeric).take(40);
        Self {
            cluster_id: cluster_id.to_string(),
            slots: format!("{}-{}", args.slots.start(), args.slots.end()),
            patterns: if patterns.is_empty() { quote_bytes(b"*") } else { patterns.join(" ") },
            reader_name: format!(
                "changes-{}-{:08x}",
                String::from_iter(label),
                rand::random::<u32>()
            ),
        }
    }

    /// Another feed's positions would skip changes that this one has not written.
    pub fn check_matches(&self, requested: &Self) -> Result<()> {
        for (name, stored, requested) in [
            ("cluster", &self.cluster_id, &requested.cluster_id),
            ("--slots", &self.slots, &requested.slots),
            ("--match", &self.patterns, &requested.patterns),
        ] {
            ensure!(
                stored == requested,
                "it belongs to a feed of {name} {stored}, not {requested}"
            );
        }
        Ok(())
    }
}

impl State {
    pub fn encode_fields(&self) -> Fields {
        let Definition { cluster_id, slots, patterns, reader_name } = self.definition.clone();
        let definition = [
            ("cluster", cluster_id),
            ("slots", slots),
            ("match", patterns),
            ("reader", reader_name),
        ];
        let positions =
            self.positions.iter().map(|(slot, position)| (slot.to_string(), position.to_string()));
        definition
            .into_iter()
            .map(|(name, value)| (name.to_owned(), value))
            .chain(positions)
            .collect()
    }

    pub fn decode_fields(mut fields: Fields) -> Result<Self> {
        let mut take_field = |name| {
            fields
                .remove(name)
                .with_context(|| format!("it has no field {name:?}, so no feed wrote it"))
        };
        let definition = Definition {
            cluster_id: take_field("cluster")?,
            slots: take_field("slots")?,
            patterns: take_field("match")?,
            reader_name: take_field("reader")?,
        };
        let parse = |(slot, position): (&String, &String)| {
            let entry = slot.parse().ok().zip(position.parse().ok());
            entry.with_context(|| format!("its field {slot:?} has the value {position:?}, but expected a slot and a position"))
        };
        Ok(Self { definition, positions: fields.iter().map(parse).collect::<Result<_>>()? })
    }
}
