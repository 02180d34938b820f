//! The format of the values that compute nodes store in the topology.

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The magic number and version of stored settings, users and scripts.
const HEADER: &[u8] = b"TRCM\x01";

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, HEADER.to_vec()).expect("encoding to a vector is infallible")
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    Ok(decode_prefix(bytes)?.0)
}

/// Also returns the bytes that follow the value.
pub(crate) fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<(T, &[u8])> {
    let body = bytes.strip_prefix(HEADER).context("unknown magic number or version")?;
    Ok(postcard::take_from_bytes(body)?)
}
