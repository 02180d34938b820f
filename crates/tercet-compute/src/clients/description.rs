//! A connection as CLIENT LIST and ACL LOG show it.

use tercet_log::Time;
use tercet_resp::Protocol;

use super::Client;
use crate::replication::read_time;

/// One line of CLIENT LIST, without its newline.
pub(crate) fn describe_client(client: &Client) -> String {
    let (now, activity) = (read_time(), &client.activity);
    let [channel_count, pattern_count, shard_channel_count] =
        client.subscriptions.lock().each_ref().map(|channels| channels.len());
    let protocol = if client.get_protocol() == Protocol::Resp3 { 3 } else { 2 };
    let output_bytes = activity.output_bytes.get() + client.get_mailbox_bytes() as u64;
    let (input_bytes, queued_bytes) =
        (activity.input_bytes.get(), activity.transaction_bytes.get());
    let queued_count = activity.transaction_length.get() as i64 - 1;
    let command = client.find_last_command().map_or("NULL", |spec| spec.name);
    let details = client.details.lock();
    let has_flag = |flag: &char| match flag {
        'P' => client.is_subscribed(),
        'x' => queued_count >= 0,
        'b' => client.is_blocked(),
        _ => details.flags.contains(flag),
    };
    let flags: String = "OPxbtBreT".chars().filter(has_flag).collect();
    format!(
        "id={} addr={} laddr={} fd={} name={} age={} idle={} flags={} db=0 sub={channel_count} \
         psub={pattern_count} ssub={shard_channel_count} multi={queued_count} qbuf={input_bytes} \
         qbuf-free=0 argv-mem=0 multi-mem={queued_bytes} rbs=0 rbp=0 obl=0 oll=0 \
         omem={output_bytes} tot-mem={} events=r cmd={command} user={} redir={} resp={protocol} \
         lib-name={} lib-ver={}",
        client.id,
        client.endpoints.remote,
        client.endpoints.local,
        client.endpoints.file_descriptor,
        details.name,
        now.duration_since(client.creation_time).as_secs(),
        now.duration_since(Time(activity.last_input_ns.get())).as_secs(),
        if flags.is_empty() { "N" } else { &flags },
        size_of::<Client>() as u64 + input_bytes + queued_bytes + output_bytes,
        details.user_name,
        details.tracking_redirect.map_or(-1, |id| id as i64),
        details.identity.library_name,
        details.identity.library_version,
    )
}
