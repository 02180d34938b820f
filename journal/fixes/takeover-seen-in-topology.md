# A resumed owner redirected a waiting write if it saw the topology first

`write_that_waited_in_a_paused_owner_is_not_retryable_for_a_notified_library` occasionally got `MOVED`, after which the library would repeat the write behind later ones.

A node recorded a takeover only when it removed a slot that it still served, which is what happens when a replica reports the later epoch. If the controllers' topology arrived first, the
node held and released the slot as in a handoff, and recorded nothing. It now records a takeover whenever it starts to release slots for a change that was not planned.

That missed a slot whose new owner had begun a handoff or a replica switch before the node resumed, because the topology then shows a planned change. A later advertised epoch now counts too.
Replicas report a fence at once, so the report usually waits in the paused node's sockets. `next_handoff_hides_no_takeover_from_the_former_owner` and the test before it restart the storage nodes to avoid that.
