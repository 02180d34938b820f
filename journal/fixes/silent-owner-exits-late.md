# ioredis's retries came after the window if a hung node was killed

- **Found by** independent testing (model-run).
- **Symptom.** The owner hung for 8 s and was killed. ioredis applied each write in flight twice, and half of its compare-and-sets executed and replied null.
- **Cause.** The window counted from the takeover, but ioredis repeats its requests when their connection is reset.
- **Fix.** Each node keeps a connection to a silent former owner's client port. When that port refuses connections, or another process registers for it, the former slots get a new window.
- **Test.** `exit_of_a_silent_former_owner_opens_a_window`.
