//! `#[serde(with = "tercet_wire::delimited")]` gives each element of a `Vec` a length prefix, so
//! that it can gain fields as a whole message can. JSON is unchanged.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::decode_message;

pub fn serialize<T: Serialize, S: Serializer>(
    elements: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        return elements.serialize(serializer);
    }
    let encode = |element| postcard::to_stdvec(element).expect("the element is serializable");
    serializer.collect_seq(elements.iter().map(encode).map(Bytes::from))
}

pub fn deserialize<'a, T: DeserializeOwned, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    if deserializer.is_human_readable() {
        return Vec::deserialize(deserializer);
    }
    let elements = Vec::<Bytes>::deserialize(deserializer)?;
    elements.iter().map(|bytes| decode_message(bytes).map_err(D::Error::custom)).collect()
}
