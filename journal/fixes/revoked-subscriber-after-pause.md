# A deleted user received messages that were published after its deletion

- **Found by:** its developer (model-run), while reviewing [the fix for commands without keys](stale-metadata-without-controllers.md).
- **Symptom:** in 3 of 3 runs, a subscriber on a paused node got such a message when the node resumed.
- **Cause:** a change does not wait for a node that is down, but messages are still sent to it, and can arrive before the topology.
- **Fix:** each message between nodes has the sender's revision of the users. A receiver with another revision confirms its own first,
  and drops the message if it cannot. Older releases ignore the field.
- **Test:** `resumed_node_delivers_later_messages_only_to_remaining_users`.
- **Cost:** up to 10 bytes for each message, and one round trip for a link while a change spreads.
