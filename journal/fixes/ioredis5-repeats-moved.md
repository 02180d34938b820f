# ioredis 5 got MOVED without end

- **Found by** independent testing of clients (model-run).
- **Symptom.** After a drain, a client that sent only pipelines for two slots had about 140 errors in each second until the run ended.
- **Cause.** One request per second was redirected, to make the client reload its map. Version 5 does not on a partly refused pipeline.
- **Fix.** That redirect is sent once per topology version, and forwarding then continues. The errors lasted 1 s, and 1 s more when the node stopped.
- **Not fixed.** Concurrent single commands look the same and need that redirect. The "allocation group" error is raised before anything is sent.
- **Cost.** Such a client keeps the second network hop.
- **Test.** `forwarding::ioredis_pipelines_that_ignore_a_redirect_stay_forwarded`.
