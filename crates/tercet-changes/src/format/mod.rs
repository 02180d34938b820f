//! Writes one record, or one slot's snapshot, as JSON lines. The lines depend only on the slot's
//! changes or contents, not on how a replica has encoded them, so their indexes identify repeats.

mod change;
mod operation;
#[cfg(test)]
mod tests;
mod value;

use anyhow::{Context, Result};
use operation::{Element, Operation, Text};
use serde::{Serialize, Serializer};
use tercet_archive::LogRecord;
use tercet_archive::format::format_time;
use tercet_data::effect::{Effect, EffectClass, KeyState, decode_effects};
use tercet_loader::is_marker;
use tercet_log::{Lsn, RecordHeader, Slot};

/// A collection continues in the next line after this size, which counts each element's syntax too.
const LINE_BYTES: usize = 64 << 10;
const ELEMENT_SYNTAX_BYTES: usize = 24;
const LINE_SUFFIX: &[u8] = b",\"end\":false}\n";
const LAST_LINE_SUFFIX: &[u8] = b",\"end\":true}\n";

#[derive(Serialize)]
struct Header {
    slot: Slot,
    lsn: Lsn,
    index: usize,
    #[serde(rename = "time", serialize_with = "serialize_time")]
    time_ms: Option<u64>,
    #[serde(rename = "snapshot", skip_serializing_if = "std::ops::Not::not")]
    is_snapshot: bool,
}

fn serialize_time<S: Serializer>(time_ms: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    match *time_ms {
        Some(time_ms) => serializer.collect_str(&format_time(time_ms)),
        None => serializer.serialize_none(),
    }
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    header: &'a Header,
    key: Option<Text<'a>>,
    #[serde(flatten)]
    operation: Operation<'a>,
}

/// The lines of one transaction.
pub struct LineWriter<'a> {
    output: &'a mut Vec<u8>,
    /// Of the next line.
    header: Header,
    /// The fields that have expired at this time are left out of whole values, and so are such keys.
    pub expiry_time_ms: u64,
}

/// Whether lines may be written for `effect`. The keys of Tercet's own tools are no data.
pub fn is_selected(effect: &Effect, selects_key: impl Fn(&[u8]) -> bool) -> bool {
    effect.class() == EffectClass::Clear || selects_key(effect.key) && !is_marker(effect.key)
}

/// Appends the lines of the selected keys.
pub fn write_record(
    output: &mut Vec<u8>,
    LogRecord { slot, position, timestamp_ms, effects }: &LogRecord,
    selects_key: impl Fn(&[u8]) -> bool,
) -> Result<()> {
    let time_ms = Some(*timestamp_ms).filter(|&time| time != RecordHeader::DISPUTED_TIMESTAMP_MS);
    let header = Header { slot: *slot, lsn: position.lsn, index: 0, time_ms, is_snapshot: false };
    let mut writer = LineWriter { output, header, expiry_time_ms: 0 };
    writer.write_effects([&effects[..]], selects_key)?;
    writer.finish();
    Ok(())
}

/// Returns the leading `elements` that fill a line.
fn take_elements<'a>(elements: &mut dyn Iterator<Item = Element<'a>>) -> Vec<Element<'a>> {
    let (mut taken, mut byte_count) = (Vec::new(), 0);
    while byte_count < LINE_BYTES
        && let Some(element) = elements.next()
    {
        byte_count += element.count_bytes() + ELEMENT_SYNTAX_BYTES;
        taken.push(element);
    }
    taken
}

impl<'a> LineWriter<'a> {
    pub fn start_snapshot(
        output: &'a mut Vec<u8>,
        slot: Slot,
        lsn: Lsn,
        time_ms: Option<u64>,
    ) -> Self {
        let header = Header { slot, lsn, index: 0, time_ms, is_snapshot: true };
        Self { output, header, expiry_time_ms: 0 }
    }

    fn write_line(&mut self, key: Option<&[u8]>, operation: Operation) {
        let line = Line { header: &self.header, key: key.map(Text), operation };
        serde_json::to_writer(&mut *self.output, &line).expect("a line is serializable");
        self.output.pop();
        self.output.extend_from_slice(LINE_SUFFIX);
        self.header.index += 1;
    }

    /// Writes as many lines as `elements` need.
    fn write_elements<'e>(
        &mut self,
        key: &[u8],
        elements: &mut dyn Iterator<Item = Element<'e>>,
        create_operation: impl Fn(Vec<Element<'e>>) -> Operation<'e>,
    ) {
        while let part = take_elements(elements)
            && !part.is_empty()
        {
            self.write_line(Some(key), create_operation(part));
        }
    }

    pub fn write_clear(&mut self) {
        self.write_line(None, Operation::Clear);
    }

    /// Takes concatenated effects in several parts.
    pub fn write_effects<'e>(
        &mut self,
        parts: impl IntoIterator<Item = &'e [u8]>,
        selects_key: impl Fn(&[u8]) -> bool,
    ) -> Result<()> {
        let Header { slot, lsn, .. } = self.header;
        let write = || {
            let mut effects = parts.into_iter().flat_map(decode_effects).peekable();
            // Of one key, and after a replacement or of one opcode.
            let mut run = Vec::new();
            while let Some(first) = effects.next().transpose()? {
                let is_replacement = first.class() == EffectClass::Replacement;
                let continues_run = |effect: &Effect| {
                    effect.key == first.key
                        && match effect.class() {
                            EffectClass::Replacement | EffectClass::Clear => false,
                            EffectClass::MemberUpdate => {
                                is_replacement || effect.opcode == first.opcode
                            }
                            EffectClass::Delta => is_replacement,
                        }
                };
                let rest = std::iter::from_fn(|| {
                    effects.next_if(|effect| effect.as_ref().is_ok_and(continues_run))?.ok()
                });
                if !is_selected(&first, &selects_key) {
                    rest.for_each(drop);
                } else if first.class() == EffectClass::Clear {
                    self.write_clear();
                } else if is_replacement {
                    let mut state = KeyState::default();
                    [first]
                        .into_iter()
                        .chain(rest)
                        .try_for_each(|effect| state.apply_effect(effect))?;
                    self.write_key(first.key, &state)?;
                } else {
                    for effect in [first].into_iter().chain(rest) {
                        run.push(effect.decode_change()?);
                    }
                    self.write_changes(first.key, run.drain(..))?;
                }
            }
            anyhow::Ok(())
        };
        write().with_context(|| format!("cannot decode slot {slot} at LSN {lsn}"))
    }

    /// Marks the last line, if there is any.
    pub fn finish(self) {
        if self.header.index > 0 {
            self.output.truncate(self.output.len() - LINE_SUFFIX.len());
            self.output.extend_from_slice(LAST_LINE_SUFFIX);
        }
    }
}
