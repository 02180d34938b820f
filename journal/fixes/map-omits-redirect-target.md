# Two moves in a row reordered an awaited pipeline of ioredis 6

- **Found by** CI, and traced by independent testing (model-run).
- **Symptom.** `pipelines_keep_their_order_across_handoffs_and_evacuation` failed in 4 of 36 runs on busy cores. Twelve drains, each 0.2 to 0.5 s after the node's slots had returned, gave 22 inversions and no error.
- **Cause.** On MOVED, ioredis queues each command for a new connection, and asks any node for the map. If the target had been drained meanwhile, the map lacked it. ioredis then closed the connection
  during its handshake, and sent each command to a random node.
- **Fix.** For 450 ms after a healthy node has lost its last slot, every node holds ioredis's requests for the map. By then the commands have been written, and the drained node forwards or redirects them in order.
  The same script then had no inversion in 72 drains.
- **Rejected, without a trial.** Forwarding while the target is draining misses a drain that starts after the MOVED, and requests that cannot be forwarded. Closing that gap in the controller would delay an evacuation,
  and it does not know when the last MOVED was sent: an idle client gets one at any time.
- **Cost.** An ioredis client that starts in those 450 ms waits for them. A drain causes no MOVED for 500 ms, so the reload that follows it waits little or not at all.
- **Limit.** A handshake that takes over 450 ms longer than the map's can still be cut off.
- **Test.** `consecutive_drains_reorder_no_pipeline_of_ioredis`, which also requires the reordering without the hold.
