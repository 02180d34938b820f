# fred reordered a pipeline in a drain

- **Found by** the compatibility test `pipelines`.
- **Cause.** fred writes each command separately, so their redirects came back separately. On the first, it reloads the map and drops the
  node that has no slots. It repeats that connection's unanswered commands at once, before the redirected ones.
- **Fix.** A barrier withholds the first MOVED until the pipeline ends, so all are sent in one write. fred sends no name, so it is
  recognized by its handshake: `CLIENT ID`, then `INFO server`. A wrong match only delays a redirect.
- **Cost.** A redirect delays fred's connection by 50 to 150 ms.
- **Not fixed.** If the network divides that write, or callers keep sending for 150 ms, fred can still act on a part of it.
  Forwarding would be worse, since fred repeats executed commands when it drops the node.
- **Second cause.** After that fix, the second command of a pipeline overtook the first once, on a loaded machine. fred uses Nagle's algorithm, and the withheld
  reply delayed the TCP acknowledgement that its next segment waits for by 40 ms, of a gap of 50. A node that awaits a pipeline's end now acknowledges at once.
  That delay was reproduced, but the one reordering was not traced. With a request every 5 ms, the longest in 12 moves
  took 330 to 690 ms afterwards, and 290 to 540 ms before, in two runs each on a loaded machine.
- **Third cause,** found by the seeded test: a MOVED that replaced the pending reply of a read in a takeover was not withheld. Such a read now gets UNKNOWNOUTCOME.
- **Tests.** `fred_gets_no_redirect_that_cannot_be_withheld`, `pipeline_end::fred_gets_the_redirects_of_a_pipeline_together`, `withheld_reply_does_not_delay_the_next_segment_of_a_client_with_nagles_algorithm`.
  In `pipelines`, a write of fred that is still overtaken now [gets an error](../overtaken-writes.md).
