//! JSON documents that are too large for one RESTORE.

use tercet_data::json::{Collection, Item, PackedValue, Step, Value};

use crate::Pipeline;

/// The most text per packed byte, as for `false,` or an escaped control character.
pub(crate) const MAX_TEXT_RATIO: usize = 6;
/// Each part repeats its path, so an object whose members have longer paths is not divided.
const MAX_PATH_BYTES: usize = 64 << 10;

/// Whether JSON.MERGE would drop a part of `value`, as the value of a member.
fn has_null_member(value: Value) -> bool {
    match value {
        Value::Null => true,
        Value::Object(members) => members.iter().any(|member| has_null_member(member.value)),
        _ => false,
    }
}

/// Builds a document from front to back, so no state on the way is larger than the result.
struct DocumentWriter<'a> {
    pipeline: &'a mut Pipeline,
    key: &'a [u8],
    /// The packed bytes of one command.
    part_bytes: usize,
}

impl DocumentWriter<'_> {
    fn add_command(&mut self, name: &str, path: &str, operands: &[String]) {
        let prefix = [name.as_bytes(), self.key, path.as_bytes()].into_iter();
        self.pipeline
            .add_command(&Vec::from_iter(prefix.chain(operands.iter().map(String::as_bytes))));
    }

    /// Returns the empty value from which [`Self::fill_value`] builds `value`, or `None` if it is
    /// written whole. `path_bytes` is the length of its path.
    fn find_empty_value(&self, path_bytes: usize, value: Value) -> Option<Value<'static>> {
        let has_short_path = |member: Item| {
            // A merged member is named in the patch, and needs no path of its own.
            let is_merged =
                member.value.packed_length() <= self.part_bytes && !has_null_member(member.value);
            path_bytes + if is_merged { 0 } else { member.name.len() } <= MAX_PATH_BYTES
        };
        match value {
            _ if value.packed_length() <= self.part_bytes => None,
            Value::String(_) => Some(Value::String(b"")),
            Value::Array(_) => Some(Value::EMPTY_ARRAY),
            Value::Object(members) if members.iter().all(has_short_path) => {
                Some(Value::EMPTY_OBJECT)
            }
            _ => None,
        }
    }

    fn fill_value(&mut self, path: &str, value: Value) {
        match value {
            Value::String(text) => self.append_text(path, text),
            Value::Array(elements) => self.append_elements(path, elements),
            Value::Object(members) => self.add_members(path, members),
            _ => {}
        }
    }

    fn append_text(&mut self, path: &str, text: &[u8]) {
        let mut text = str::from_utf8(text).expect("a document's strings are UTF-8");
        while !text.is_empty() {
            let part;
            (part, text) = text.split_at(text.ceil_char_boundary(self.part_bytes));
            self.add_command("JSON.STRAPPEND", path, &[Value::String(part.as_bytes()).to_string()]);
        }
    }

    fn append_elements(&mut self, path: &str, elements: Collection) {
        /// A request holds each argument's position.
        const ARGUMENT_OVERHEAD_BYTES: usize = 4;
        let (mut texts, mut size_bytes) = (Vec::new(), 0);
        let mut elements = elements.iter().enumerate().peekable();
        while let Some((index, Item { value, .. })) = elements.next() {
            let empty_value = self.find_empty_value(path.len(), value);
            texts.push(empty_value.unwrap_or(value).to_string());
            size_bytes += value.packed_length() + ARGUMENT_OVERHEAD_BYTES;
            if size_bytes > self.part_bytes || elements.peek().is_none() {
                self.add_command("JSON.ARRAPPEND", path, &std::mem::take(&mut texts));
                size_bytes = 0;
            }
            if empty_value.is_some() {
                self.fill_value(&format!("{path}{}", Step::Index(index)), value);
            }
        }
    }

    fn add_members(&mut self, path: &str, members: Collection) {
        let (mut part, mut size_bytes) = (Vec::new(), 0);
        for member @ Item { name, value } in members.iter() {
            let empty_value = self.find_empty_value(path.len() + name.len(), value);
            let is_merged = empty_value.is_none() && !has_null_member(value);
            if !is_merged || size_bytes > self.part_bytes {
                self.merge_members(path, std::mem::take(&mut part));
                size_bytes = 0;
            }
            if is_merged {
                part.push(member);
                // The log repeats the location for each member.
                size_bytes += path.len() + name.len() + value.packed_length();
                continue;
            }
            let member_path = format!("{path}{}", Step::Name(name));
            self.add_command("JSON.SET", &member_path, &[empty_value.unwrap_or(value).to_string()]);
            if empty_value.is_some() {
                self.fill_value(&member_path, value);
            }
        }
        self.merge_members(path, part);
    }

    fn merge_members(&mut self, path: &str, members: Vec<Item>) {
        if !members.is_empty() {
            let patch = PackedValue::from_members(members).as_value().to_string();
            self.add_command("JSON.MERGE", path, &[patch]);
        }
    }
}

impl Pipeline {
    /// Adds commands that create `key` in Tercet, with the deadline `interim_deadline_ms`.
    pub(crate) fn add_document(
        &mut self,
        key: &[u8],
        root: Value,
        interim_deadline_ms: Option<u64>,
    ) {
        let part_bytes = self.part_bytes / MAX_TEXT_RATIO;
        let mut writer = DocumentWriter { pipeline: self, key, part_bytes };
        let empty_value = writer.find_empty_value(0, root);
        writer.add_command("JSON.SET", "$", &[empty_value.unwrap_or(root).to_string()]);
        writer.pipeline.add_deadline(b"PEXPIREAT", key, interim_deadline_ms, &[]);
        if empty_value.is_some() {
            writer.fill_value("$", root);
        }
    }
}
