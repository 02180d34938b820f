# A slow feed delivered messages after the next owner's

- **Found by** independent testing of clients (model-run).
- **Symptom.** Message 34 arrived after message 85, when a slot moved during a short partition.
- **Cause.** Nothing ordered the feeds of two owners.
- **Fix.** Each message carries its slot's epoch, and one from an older epoch than the last delivered is dropped.
- **Tests.** `pubsub::tests::message_of_an_earlier_owner_is_dropped_after_one_of_a_later_owner`.
