# A delegated request lost its large reply

- **Found by:** independent testing of clients (model-run).
- **Symptom:** in a drain, a reply over 2 MiB was never sent, and later replies went to the wrong requests.
- **Cause:** behind a push, the delegate session deferred the reply and returned only its buffer.
- **Fix:** a delegate never defers, and the assertions hold in release builds.
- **Test:** `large_reply_of_a_delegated_request_follows_waiting_messages`.
- **Cost:** Not measured.
