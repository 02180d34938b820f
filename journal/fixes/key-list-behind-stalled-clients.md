# A large reply waited until hundreds of stalled clients were closed

- **Found by** a review of a loosened test (model-run).
- **Symptom.** Behind 200 clients that did not read their replies to KEYS, another KEYS waited 70 s.
- **Cause.** The permit to exceed the budget went to the oldest waiter, and it takes a second to recognize each stalled one.
- **Fix.** Clients stall together, as when their process is paused. So after a stalled holder the newest request gets the permit, and the next turn is the oldest one's again.
- **Cost.** A wait can double while new requests keep arriving. A request that arrives amid the stalled ones still waits for many of them, since nothing distinguishes it before its reply exists.
- **Tests.** `large_key_list_does_not_wait_for_those_of_stalled_clients`, which keeps the stalled clients connected, and `newest_request_alternates_with_the_oldest_only_after_a_stalled_holder`.
