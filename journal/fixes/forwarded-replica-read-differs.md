# A read that a replica left to the owner had another reply

- **Found by:** independent testing (model-run).
- **Symptom:** GLIDE got JSON.TYPE wrapped in another array, and XREAD without BLOCK got MOVED.
- **Cause:** a tunnel did not carry the library's JSON dialect. The replica tested XREAD's flag, not its arguments.
- **Fix:** the tunnel's request has the dialect, and only a call with BLOCK is redirected.
- **Test:** `forwarded_read_has_the_reply_of_a_local_one`.
- **Cost:** one byte in each forwarded pipeline.
