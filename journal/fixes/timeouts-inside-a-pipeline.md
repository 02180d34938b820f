# Two timeouts expired inside a pipeline

Both were found by the seeded test of pipelines, at 2,000 seeds.

| | A stall inside a request | A tunnel to a crashed node |
|---|---|---|
| Symptom | The end of a pipeline was forwarded, although its start had had MOVED | A read of Lettuce 6 saw a newer value than the read behind it |
| Cause | Forwarding resumed 1 s after the first MOVED, while the input was stalled inside a request | The read's redirect to the same node was withheld for at most 0.9 s. The next request waited for a takeover for longer, so the retry arrived in the refused pipeline |
| Fix | That second counts from the end of the stall | Behind a tunnel, the redirect is withheld for up to 5 s |
| Cost | None known | That read waits for the takeover too |
| Test | `long_gap_reorders_no_pipeline_in_one_handoff`, seed 314 | `self_redirect_is_withheld_while_a_tunnel_awaits_a_takeover` |

A wrong guess for the second was that a tunnel had returned a MOVED which names the forwarding node. Withholding those changed nothing.
