# Retry windows were renewed beyond 10 s

- **Found by** independent testing (model-run), and by review.
- **Symptom and cause.** Three events renewed a window without a new failure of its slot.

| Event | Effect | Fix |
|---|---|---|
| ioredis got TRYAGAIN for a write to a loading key | The slot's other keys refused redis-py's transactions for 14.8 s without a break | That write gets UNKNOWNOUTCOME, so nothing is scattered and no window opens. With the same load of 26 s, the last refusal came after 5.7 s |
| A node that was recorded as down forwarded a write | Each one counted as that node's failure | It is silent only if it goes down again. Its crash still counts |
| A second node failed during a connection's window | The first node's slots stayed refused with the second's | They keep their earlier limit |

- **Cost.** In the 10 s after a takeover, a BullMQ worker's script on a key that loads slowly fails instead of being repeated. The job then stalls and runs again.
- **Tests.** `forwarded_write_awaits_a_load_or_gets_an_error_that_is_not_retried`, `writes_that_a_down_node_forwards_do_not_renew_the_retry_window`, `second_takeover_keeps_the_first_slot_within_the_outage_limit`.
