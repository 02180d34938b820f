# Shedding refused pipelines of 1 MB

- **Found by** independent testing (model-run).
- **Symptom.** About a fifth of them were refused whole, although those above 128 KiB should only wait.
- **Cause.** The socket was drained while the rest of the pipeline waited at the sender for the receive window.
- **Fix.** Input that ends inside a request is not refused.
- **Not fixed.** If the window ends exactly between two requests, the node cannot see that more follows. It still refuses that pipeline whole.
  Exempting all input of that size would end the shedding of pipelines from about 32 KiB.
- **Cost.** A single request that exceeds the receive window is not refused either.
- **Test.** `input_that_ends_inside_a_request_is_not_shed`. `input_that_fills_the_receive_window_with_whole_requests_is_not_shed` is expected to fail.
