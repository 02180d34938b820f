# An abandoned write won once in the test of a paused forwarding node

- **Found by** CI, in `briefly_paused_node_does_not_forward_the_write_of_a_closed_connection`.
- **Cause.** The test had two races, which it now excludes. Each gives that symptom when it is forced:

| Case | Abandoned write won |
|---|---|
| Sent and closed while every thread is stopped, as the test now does | 0 of 600 |
| Sent after SIGSTOP, but before it has taken effect | 35 of 600 |
| Another descriptor keeps the socket open, as a starting child process does | 20 of 20 |
| Sent up to 0.1 ms before SIGSTOP | 8 of 1,500 |

In the second and last case, the node can stop between its check for a hangup and its send. That write arrives late, like a delayed packet, which the
guarantees allow after a closed connection. No check in the sender can exclude it. [The owner bounds the delay](stalled-forwarder-sends-abandoned-write.md).
