//! Decodes a message whose bulk is one byte string without copying it. A record can have 1 GiB.

use std::cell::RefCell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

use crate::decode_message;

thread_local! {
    /// The input of the current [`decode_shared_message`], since serde passes no context to a field.
    static INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Like [`decode_message`]. The result can refer to `input`.
pub fn decode_shared_message<T: DeserializeOwned>(input: Bytes) -> postcard::Result<T> {
    INPUT.set(input.clone());
    let result = decode_message(&input);
    INPUT.take();
    result
}

/// For `deserialize_with`. It copies a string of less than half of the message, which would keep the
/// rest in memory.
pub fn deserialize_shared_bytes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Bytes, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    Ok(INPUT.with_borrow(|input| {
        match bytes.len() > input.len() / 2 && input.as_ptr_range().contains(&bytes.as_ptr()) {
            true => input.slice_ref(bytes),
            false => Bytes::copy_from_slice(bytes),
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Payload(#[serde(deserialize_with = "deserialize_shared_bytes")] Bytes);

    #[test]
    fn only_the_bulk_of_a_shared_message_is_not_copied() {
        let expected = [vec![1; 1000], vec![2; 10]];
        let input = Bytes::from(postcard::to_stdvec(&expected).unwrap());
        let shared: [Payload; 2] = decode_shared_message(input.clone()).unwrap();
        let copied: [Payload; 2] = decode_message(&input).unwrap();
        for (payloads, expected_sharing) in [(shared, [true, false]), (copied, [false, false])] {
            let is_shared = |payload: &Payload| input.as_ptr_range().contains(&payload.0.as_ptr());
            assert_eq!(payloads.each_ref().map(is_shared), expected_sharing);
            assert_eq!(payloads.map(|payload| payload.0), expected);
        }
    }
}
