//! The meaning of member updates and deltas, for readers that do not hold the key's value.

use super::apply::{decode_score, get_list_end, read_deadline};
use super::{Effect, EffectError, Opcode};
use crate::stream::StreamDelta;
use crate::{End, varint};

/// A change to a key that exists. [`Opcode`] describes each.
#[derive(Debug)]
pub enum Change<'a> {
    RemoveMember(&'a [u8]),
    SetField {
        name: &'a [u8],
        value: &'a [u8],
        deadline_ms: Option<u64>,
    },
    AddMember(&'a [u8]),
    SetScore {
        member: &'a [u8],
        score: f64,
    },
    SetDeadline(Option<u64>),
    SetRange {
        offset: usize,
        bytes: &'a [u8],
    },
    Push {
        end: End,
        elements: Vec<&'a [u8]>,
    },
    Pop {
        end: End,
        count: usize,
    },
    SetElement {
        index: usize,
        element: &'a [u8],
    },
    InsertElement {
        index: usize,
        element: &'a [u8],
    },
    RemoveElements {
        max_count: usize,
        from: End,
        element: &'a [u8],
    },
    /// In descending order.
    RemoveIndexes(Vec<usize>),
    UpdateStream(StreamDelta<'a>),
    UpdateJson(tercet_json::Delta<'a>),
}

fn read_all<'a, T>(
    body: &mut &'a [u8],
    read: impl Fn(&mut &'a [u8]) -> Option<T>,
) -> Option<Vec<T>> {
    std::iter::from_fn(|| (!body.is_empty()).then(|| read(body))).collect()
}

impl<'a> Effect<'a> {
    /// Fails for a replacement and for `Clear`.
    pub fn decode_change(&self) -> Result<Change<'a>, EffectError> {
        self.decode_body().ok_or(self.to_error())
    }

    fn decode_body(&self) -> Option<Change<'a>> {
        use Opcode::*;
        let (body, end) = (&mut { self.body }, get_list_end(self.opcode));
        Some(match self.opcode {
            RemoveMember => Change::RemoveMember(self.member?),
            SetField => Change::SetField {
                name: self.member?,
                deadline_ms: read_deadline(body)?,
                value: body,
            },
            AddMember => Change::AddMember(self.member?),
            SetScore => Change::SetScore { member: self.member?, score: decode_score(body)? },
            SetDeadline => Change::SetDeadline(read_deadline(body)?),
            SetRange => Change::SetRange { offset: varint::read_usize(body)?, bytes: body },
            PushFront | PushBack => {
                Change::Push { end, elements: read_all(body, varint::read_bytes)? }
            }
            PopFront | PopBack => Change::Pop { end, count: varint::read_usize(body)? },
            SetElement => Change::SetElement { index: varint::read_usize(body)?, element: body },
            InsertElement => {
                Change::InsertElement { index: varint::read_usize(body)?, element: body }
            }
            RemoveElements => Change::RemoveElements {
                max_count: varint::read_usize(body)?,
                from: *[End::Front, End::Back].get(varint::read_usize(body)?)?,
                element: body,
            },
            RemoveIndexes => Change::RemoveIndexes(read_all(body, varint::read_usize)?),
            UpdateStream => Change::UpdateStream(postcard::from_bytes(body).ok()?),
            UpdateJson => Change::UpdateJson(tercet_json::Delta::decode(body)?),
            Delete | PutString | PutHash | PutList | PutSet | PutSortedSet | PutStream
            | PutJson | Clear => {
                return None;
            }
        })
    }
}
