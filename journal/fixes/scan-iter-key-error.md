# A drain made redis-py's scan of one round raise KeyError

- **Found by** independent review (model-run) of [the fix that caused it](scan-drops-failed-node.md).
- **Cause.** `scan_iter` yields all first pages, and then looks up each node that returned a cursor. By then the application's other requests could
  have removed a drained node from the map.
- **Fix.** A first call that would have been the last returns no keys, and a cursor at the start. The lookup then follows the first round at once,
  and the drained node lists its former slots from storage.
- **Cost.** The node does that page's work twice. An application that calls `scan(0)` once and ignores its cursor gets no keys.
- **Not fixed.** A node that stops before its second call fails the scan with a connection error. Ending with the first call would omit keys without any error.
  KeyError remains possible if some node needs several pages, as in the previous release.
- **Test.** `scan_iter_with_one_page_for_each_node_is_complete_after_a_drain`, with the library.
