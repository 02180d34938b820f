//! What compute nodes send each other, and store in the controller's key-value map.

use tercet_golden::Golden;

use crate::acl::StoredUsers;
use crate::metadata_encoding::encode_value;
use crate::node::used_keys;
use crate::pubsub::{BusMessage, FeedRequest, ShardMessage};
use crate::script_store::Header;

#[test]
fn golden_compute() {
    Golden::default()
        .add_message::<(BusMessage, bool)>("bus message")
        .add_message::<(BusMessage, bool, u64)>("bus message with the revision of the users")
        .add_message::<crate::forwarding::Request>("forwarded commands")
        .add_message::<bytes::Bytes>("forwarded replies")
        .add_message::<tercet_pipeline::Outcome>("outcome of a forwarded request")
        .add_message::<crate::node::retry_notices::NoticeRequest>("request for a retry notice")
        .add_message::<FeedRequest>("slots of a feed")
        .add_message::<ShardMessage>("shard message")
        .add_message::<crate::keyspace_calls::KeyspaceCall>("keyspace call")
        .add_message::<Vec<used_keys::UsedKeys>>("keys that a follower has read")
        .add_message::<used_keys::MissingKeys>("used keys that an owner lacks")
        .add_message::<used_keys::KeyNames>("names of those keys")
        .add_stored::<StoredUsers>("users")
        .add_stored::<std::collections::BTreeMap<String, String>>("settings")
        .add_stored::<Vec<(tercet_log::SlotRange, u32)>>("slot history")
        .add_stored::<Header>("script")
        .add_bytes("value header", &encode_value(&()))
        .check_file("compute");
}
