# Conditions of EXEC

WATCH is state of one connection, and ioredis and GLIDE send a transaction to a new owner without it (`watch-stays-on-former-owner.md`). Valkey 9.2 attaches conditions to EXEC instead.
Syntax, replies and key flags follow its `src/multi.c` and `tests/unit/multi.tcl`. No server of that version was available for a differential test.

**The conditions are a data command outside the command table**, `EXEC_CONDITIONS`, which joins the queued transaction. Fetches, partial keys, offloading, expiry, I1 and I6 then need no code of their own.
Giving EXEC itself a slot was rejected on reading: the session treats a command with a slot as a single command in many places.

**There is no version gate.** Nothing new is stored or sent. With a real node of version 5 beside a new one, the old node discarded the transaction with `EXECABORT`, both for its own client and for a forwarded one.

**Libraries cannot add arguments to their own EXEC**, and the obvious substitute is unsafe. Each form below had a false condition, and a map that a drain had outdated.

| Form | The write |
|---|---|
| redis-py cluster pipeline, with `target_nodes` | **Executed**: the redirected command was repeated alone |
| GLIDE batch that is not atomic, with a route | **Executed** |
| ioredis 6 pipeline, `call("MULTI")` | **Executed** |
| ioredis 5 and 6 pipeline, `call("multi")` | Not executed |
| redis-py pipeline of the node's client; node-redis `execAsPipeline` | Not executed |

The server now protects the first three by queueing a command of a moved slot, and refusing only EXEC (`real-client-checker.md`). It cannot know at that point that EXEC will have conditions, and many libraries
fail on a MOVED for an ordinary EXEC, so only the libraries that were run with one get that. So `docs/clients.md` lists the safe forms.
