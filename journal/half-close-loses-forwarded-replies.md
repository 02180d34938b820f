# A drain made ioredis apply a write twice

- **Found by** independent testing of clients (model-run).
- **Symptom.** ioredis half-closes its connection to a drained node after a reload, and sent executed commands again.
- **Cause.** The fix for abandoned writes took a half-close for abandonment, and dropped the replies of commands that the owner
  had executed.
- **Fix.** The forwarding node tells each owner of the hangup. The owner discards what waits, answers that with TRYAGAIN, and
  sends the other replies. A tunnel that shows no sign of delivery within 150 ms is still reset. A half-close of the tunnel was
  rejected: a paused owner could not tell it from that reset.
- **Tests.** `disconnection::half_closed_connection_gets_the_replies_of_its_forwarded_commands`.
