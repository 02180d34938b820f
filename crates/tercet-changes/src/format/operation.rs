//! The fields of a line that depend on its operation. `docs/changes.md` describes each.

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use tercet_data::stream::{StreamEntry, StreamId};
use tercet_data::{End, json};
use tercet_loader::format_stream_id;

/// A JSON string if it is valid UTF-8, and otherwise `{"base64": "..."}`.
#[derive(Clone, Copy)]
pub struct Text<'a>(pub &'a [u8]);

impl Serialize for Text<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Ok(text) = str::from_utf8(self.0) {
            return serializer.serialize_str(text);
        }
        let mut map = serializer.serialize_map(Some(1))?;
        map.serialize_entry("base64", &format_args!("{}", Base64Display::new(self.0, &STANDARD)))?;
        map.end()
    }
}

pub struct Id(pub StreamId);

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format_stream_id(self.0))
    }
}

/// JSON has no infinite numbers, so those are the strings `inf` and `-inf`.
fn serialize_score<S: Serializer>(score: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    if score.is_finite() { serializer.serialize_f64(*score) } else { serializer.collect_str(score) }
}

pub fn get_end_name(end: End) -> &'static str {
    match end {
        End::Front => "front",
        End::Back => "back",
    }
}

/// A part of a collection.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Element<'a> {
    Member(Text<'a>),
    Field {
        field: Text<'a>,
        value: Text<'a>,
        #[serde(skip_serializing_if = "Option::is_none")]
        deadline_ms: Option<u64>,
    },
    Score {
        member: Text<'a>,
        #[serde(serialize_with = "serialize_score")]
        score: f64,
    },
    Entry {
        id: Id,
        fields: Vec<[Text<'a>; 2]>,
    },
}

impl<'a> Element<'a> {
    pub fn from_entry(entry: StreamEntry<'a>) -> Self {
        let fields = entry.iter_fields().map(|(name, value)| [Text(name), Text(value)]).collect();
        Self::Entry { id: Id(entry.id), fields }
    }

    /// Without the syntax.
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Member(member) | Self::Score { member, .. } => member.0.len(),
            Self::Field { field, value, .. } => field.0.len() + value.0.len(),
            Self::Entry { fields, .. } => fields.iter().flatten().map(|text| text.0.len()).sum(),
        }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Value<'a> {
    String(Text<'a>),
    Elements(Vec<Element<'a>>),
    /// The text. A consumer's parser could round the integers of an embedded value.
    Json(String),
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum PathStep<'a> {
    Name(Text<'a>),
    Index(usize),
}

impl<'a> From<json::Delta<'a>> for Operation<'a> {
    fn from(delta: json::Delta<'a>) -> Self {
        use json::Operation::*;
        let mut path = Vec::from_iter(delta.location.iter_steps().map(|step| match step {
            json::Step::Name(name) => PathStep::Name(Text(name)),
            json::Step::Index(index) => PathStep::Index(index),
        }));
        if let AddMember { name, .. } | RemoveMember { name } = delta.operation {
            path.push(PathStep::Name(Text(name)));
        }
        match delta.operation {
            Replace(value) | AddMember { value, .. } => {
                Self::SetJson { path, value: value.to_string() }
            }
            RemoveMember { .. } => Self::RemoveJson { path },
            Splice { index, removed_count, elements } => {
                let value = json::Value::Array(elements).to_string();
                Self::SpliceJson { path, offset: index, count: removed_count, value }
            }
            AppendString(text) => Self::AppendJson { path, value: Text(text) },
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Operation<'a> {
    Clear,
    Delete,
    Put {
        r#type: &'static str,
        value: Value<'a>,
        #[serde(skip_serializing_if = "Option::is_none")]
        deadline_ms: Option<u64>,
    },
    Add {
        r#type: &'static str,
        value: Vec<Element<'a>>,
    },
    Remove {
        members: Vec<Element<'a>>,
    },
    SetDeadline {
        deadline_ms: Option<u64>,
    },
    SetRange {
        offset: usize,
        value: Text<'a>,
    },
    Push {
        side: &'static str,
        value: Vec<Text<'a>>,
    },
    Pop {
        side: &'static str,
        count: usize,
    },
    SetElement {
        offset: usize,
        value: Text<'a>,
    },
    InsertElement {
        offset: usize,
        value: Text<'a>,
    },
    RemoveElements {
        side: &'static str,
        count: usize,
        value: Text<'a>,
    },
    RemoveOffsets {
        offsets: Vec<usize>,
    },
    SetJson {
        path: Vec<PathStep<'a>>,
        value: String,
    },
    RemoveJson {
        path: Vec<PathStep<'a>>,
    },
    SpliceJson {
        path: Vec<PathStep<'a>>,
        offset: usize,
        count: usize,
        value: String,
    },
    AppendJson {
        path: Vec<PathStep<'a>>,
        value: Text<'a>,
    },
    DeleteEntry {
        id: Id,
    },
    Trim {
        count: usize,
    },
    SetStreamInfo {
        last_id: Id,
        max_deleted_id: Id,
        entries_added: u64,
    },
    SetMessageLimits {
        duration_seconds: u64,
        max_count: u64,
    },
    RecordMessage {
        producer: Text<'a>,
        message: Text<'a>,
        id: Id,
    },
    RemoveMessages {
        before_ms: u64,
        max_count: usize,
    },
    SetMessageCounts {
        recorded_count: u64,
        duplicate_count: u64,
    },
    SetGroup {
        group: Text<'a>,
        last_delivered_id: Id,
        entries_read: Option<u64>,
    },
    DeleteGroup {
        group: Text<'a>,
    },
    SetConsumer {
        group: Text<'a>,
        consumer: Text<'a>,
        seen_ms: u64,
        active_ms: Option<u64>,
    },
    DeleteConsumer {
        group: Text<'a>,
        consumer: Text<'a>,
    },
    Deliver {
        group: Text<'a>,
        consumer: Text<'a>,
        ids: Vec<Id>,
        delivery_ms: u64,
        delivery_count: u64,
    },
    Acknowledge {
        group: Text<'a>,
        ids: Vec<Id>,
    },
}
