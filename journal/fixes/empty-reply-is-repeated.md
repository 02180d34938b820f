# An asyncio pipeline of redis-py 6 overwrote its own later write

- **Found by:** independent testing of clients (model-run).
- **Symptom:** after another node's crash, `HSET`, `HINCRBY` on a healthy node left the value of `HSET`. 16 callers saw that 9 and 16 times in two crashes.
- **Cause:** the library closes all its connections, and repeats each command whose result is false in Python.
- **Wrong guess:** the retry has the bytes of a new write, so no fix seemed possible. But the close and the failure are evidence.
- **Fix:** a connection of these versions remembers its last writes with such a reply. For 3 s after it closes, the node refuses equal writes of that host, if a node has failed in the last 10 s.
  The same two runs had no wrong value, and one error for each caller.
- **Rejected:** the usual writes in doubt. The library repeats a refused write too, and its second retry would execute.
- **Cost:** in those seconds a new call with the same arguments fails too, such as a poll with `LPOP`.
- **Not fixed:** the same retry in a planned move, when another task has closed the shared client's connections. Refusing after every move would fail clients that connect for each request.
- **Test:** `asyncio_pipeline_of_redis_py_6_repeats_no_write_on_a_healthy_node`.
