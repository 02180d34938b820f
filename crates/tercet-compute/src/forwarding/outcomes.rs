//! How a tunnel carries the [`Outcome`] of each request.
//!
//! Both formats use the blob error of RESP3, which no reply to a client has.

use std::io;

use bytes::{Buf, BytesMut};
use tercet_log::Slot;
use tercet_pipeline::{Outcome, Refusal};
use tercet_wire::ClusterVersion;

use crate::config::split_address;

pub(crate) const TYPED_OUTCOME_VERSION: ClusterVersion = ClusterVersion(6);

const BLOB_ERROR_TYPE: u8 = b'!';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OutcomeFormat {
    /// The text of an error is its outcome. A script's own error that looks like a refusal is a blob.
    Text,
    /// A blob with the outcome precedes each reply whose request has not completed.
    Typed,
}

fn make_blob_header(length: usize) -> Vec<u8> {
    format!("{}{length}\r\n", char::from(BLOB_ERROR_TYPE)).into_bytes()
}

fn parse_outcome(slot: Slot, reply: &[u8]) -> Outcome {
    let Some(text) = reply.strip_prefix(b"-").map(String::from_utf8_lossy) else {
        return Outcome::Completed;
    };
    let text = text.trim_end();
    let known_causes = [Refusal::NoOwner { slot }, Refusal::Disconnected];
    if let Some(cause) = known_causes.into_iter().find(|cause| cause.to_string() == text) {
        return Outcome::Refused(cause);
    }
    Outcome::Refused(match text.split_once(' ') {
        Some(("UNKNOWNOUTCOME", _)) => return Outcome::Unknown,
        Some(("MOVED", target)) => {
            let (host, port) = split_address(target.rsplit(' ').next().unwrap_or_default());
            Refusal::Moved { slot, host: host.into(), port }
        }
        Some(("TRYAGAIN", message)) => Refusal::Interrupted(message.to_owned().into()),
        Some(("CLUSTERDOWN", _)) => Refusal::NoQuorum { slot },
        Some(("BUSY", message)) => Refusal::Busy(message.to_owned().into()),
        _ => return Outcome::Completed,
    })
}

impl OutcomeFormat {
    /// Adds `outcome` to the last reply of `replies`, which is an error and starts at `offset`.
    pub fn encode_outcome(self, outcome: &Outcome, replies: &mut Vec<u8>, offset: usize) {
        let reply = &replies[offset..];
        match (self, outcome) {
            (Self::Text, Outcome::Completed)
                if matches!(parse_outcome(0, reply), Outcome::Refused(_)) =>
            {
                replies.splice(offset..=offset, make_blob_header(reply.len() - "-\r\n".len()));
            }
            (Self::Text, _) | (Self::Typed, Outcome::Completed) => {}
            (Self::Typed, _) => {
                let payload = postcard::to_stdvec(outcome).expect("an outcome is serializable");
                let blob = [&make_blob_header(payload.len()), &payload, &b"\r\n"[..]].concat();
                replies.splice(offset..offset, blob);
            }
        }
    }

    /// For the next `value` of a tunnel, which answers a request for `slot`. Returns the outcome, and the
    /// reply unless that is the following value.
    pub fn decode_value(
        self,
        slot: Slot,
        mut value: BytesMut,
    ) -> io::Result<(Outcome, Option<BytesMut>)> {
        if value[0] != BLOB_ERROR_TYPE {
            let outcome =
                if self == Self::Text { parse_outcome(slot, &value) } else { Outcome::Completed };
            return Ok((outcome, Some(value)));
        }
        let header_end = value.iter().position(|&byte| byte == b'\n');
        value.advance(header_end.ok_or(io::ErrorKind::InvalidData)?);
        match self {
            Self::Text => {
                value[0] = b'-';
                Ok((Outcome::Completed, Some(value)))
            }
            Self::Typed => Ok((postcard::from_bytes(&value[1..]).map_err(io::Error::other)?, None)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet_resp::ReplyScanner;

    use super::*;

    fn transfer_reply(format: OutcomeFormat, outcome: &Outcome, text: &str) -> Outcome {
        let reply = format!("-{text}\r\n").into_bytes();
        let mut replies = [b":1\r\n", &reply[..]].concat();
        format.encode_outcome(outcome, &mut replies, 4);
        let mut input = BytesMut::from(&replies[4..]);
        let length = ReplyScanner::default().scan(&input).unwrap().unwrap();
        let (outcome, decoded) = format.decode_value(7, input.split_to(length)).unwrap();
        assert_eq!([&decoded.unwrap_or_default()[..], &input].concat(), reply);
        outcome
    }

    #[test]
    fn both_formats_distinguish_a_refusal_from_a_script_error_with_its_text() {
        let redirect = Refusal::Moved { slot: 7, host: "::1".into(), port: 10 };
        let causes = [redirect, Refusal::NoOwner { slot: 7 }, Refusal::NoQuorum { slot: 7 }];
        for format in [OutcomeFormat::Text, OutcomeFormat::Typed] {
            for cause in &causes {
                for outcome in [Outcome::Refused(cause.clone()), Outcome::Completed] {
                    assert_eq!(transfer_reply(format, &outcome, &cause.to_string()), outcome);
                }
            }
        }
    }

    #[test]
    fn typed_outcome_does_not_depend_on_the_text() {
        let refused = Outcome::Refused(Refusal::NotResident);
        for outcome in [Outcome::Completed, Outcome::Unknown, refused] {
            assert_eq!(transfer_reply(OutcomeFormat::Typed, &outcome, "UNKNOWNOUTCOME x"), outcome);
        }
    }
}
