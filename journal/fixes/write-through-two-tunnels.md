# A write that two nodes had forwarded was repeated

- **Found by:** the seeded test of pipelines, at 2,000 seeds.
- **Symptom:** a slot moved again while a write was forwarded. The first forwarding node then crashed, and the library's retry executed.
- **Cause:** the owner watched only the node from which it had got the write.
- **Fix:** a tunnel names all nodes that its writes have passed, and the failure of any of them puts the writes in doubt.
- **Rejected:** forwarding only once. The return of a slot would then fail a pipeline of redis-rs, which is forwarded for as long as it uses one slot.
- **A fault of the model:** in a second seed the middle node paused, and the model closed the client's connection at once. A real node waits until the pause is detected, by when the owner has the doubts.
- **Cost:** a few bytes in each forwarded pipeline.
- **Test:** `write_through_two_tunnels_is_not_repeated`.
