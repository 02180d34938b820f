# A drain made ioredis apply a write twice

- **Found by** independent testing of clients (model-run).
- **Symptom.** ioredis half-closes its connection to a drained node after a reload, and sent executed commands again.
- **Cause.** The fix for abandoned writes took a half-close for abandonment, and dropped the replies of commands that the owner
  had executed.
- **Fix.** The forwarding node tells each owner of the hangup. The owner discards what waits, answers that with TRYAGAIN, and
  sends the other replies. A tunnel that shows no sign of delivery within 150 ms is still reset. A half-close of the tunnel was
  rejected: a paused owner could not tell it from that reset.
- **Regression.** With that change, a briefly paused node forwarded an abandoned write again, after 4 of 15 pauses. Presumably a timer
  made it read the request before the reactor had the hangup, and the abort had hidden that. It now polls the socket before it forwards
  (`briefly_paused_node_does_not_forward_the_write_of_a_closed_connection`).
- **Tests.** `disconnection::half_closed_connection_gets_the_replies_of_its_forwarded_commands`.
- **Races in the test.** `briefly_paused_node_…` failed once at a load average of 110, and 47 repetitions did not. It did not wait for SIGSTOP to take
  effect, and another test's starting child can keep a dropped socket open. Either lets the node forward before the close. Both are
  removed; neither was shown to be the cause.
