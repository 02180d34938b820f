//! The messages between nodes, and the records, effects and topologies inside them.
#![no_main]

use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_cluster::Topology;
use tercet_cluster::message::{ClientMessage, ServerMessage};
use tercet_data::effect::{Effect, decode_effects};
use tercet_data::{KeyHasher, SlotTable};
use tercet_log::message::{
    LeaseGrant, LeaseRequest, ReadRequest, ReadResponse, ReplicaMessage, WriterMessage,
};
use tercet_net::Preamble;

/// Also checks that encoding and decoding the message does not change it.
fn decode_message<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let encoded = postcard::to_stdvec(&postcard::from_bytes::<T>(input).ok()?).unwrap();
    let message = postcard::from_bytes(&encoded).unwrap();
    assert_eq!(postcard::to_stdvec(&message).unwrap(), encoded);
    Some(message)
}

fn apply_effects(input: &[u8]) -> Option<()> {
    let hasher = KeyHasher::new(1);
    let mut table = SlotTable::new(hasher);
    for effect in decode_effects(input) {
        let effect = effect.ok()?;
        table.apply_effect(Effect { key_hash: hasher.hash_key(effect.key), ..effect }).ok()?;
    }
    Some(())
}

fn decode_input(input: &[u8]) -> Option<()> {
    let (selector, input) = input.split_first()?;
    match selector {
        0 => match decode_message(input)? {
            WriterMessage::Append { records, .. } => records.decode().for_each(drop),
            WriterMessage::Attach(attachments) => {
                let [local, adopted] = attachments.first_chunk()?;
                local.history.find_common_prefix(local.next_lsn, &adopted.history);
            }
            _ => {}
        },
        1 => _ = decode_message::<ReplicaMessage>(input),
        2 => _ = decode_message::<LeaseRequest>(input),
        3 => _ = decode_message::<LeaseGrant>(input),
        4 => _ = decode_message::<ReadRequest>(input),
        5 => _ = decode_message::<ReadResponse>(input),
        6 => _ = decode_message::<ClientMessage>(input),
        7 => _ = decode_message::<ServerMessage>(input),
        8 => _ = decode_message::<Preamble>(input),
        9 => _ = decode_message::<Topology>(input)?.get_advertised_ranges(),
        _ => apply_effects(input)?,
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_input(input);
});
