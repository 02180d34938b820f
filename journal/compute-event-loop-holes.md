# Work that the cost estimate did not see

`compute-long-commands.md` bounds a command by its keys. Three kinds of work happened outside that estimate, on the event loop.

## Expired fields

Any access to a hash deleted all its expired fields. The estimate charged that to hash and keyspace commands only, since GET must not pay a
second lookup. So GET or LPUSH of the wrong type blocked the loop, and so did WATCH, SCAN, KEYS and RANDOMKEY, which have no estimate.

| Option | Outcome |
|---|---|
| Charge every command of a slot that has such a hash | Not built. It needs a registry in each table, and leaves WATCH and SCAN |
| Delete the fields on another thread before any command of the slot | Not built. Unrelated keys would wait for seconds |
| **Only an access that can observe fields deletes them all** | Chosen |

Whether the key exists needs only the count of expired fields, which the deadline tree gives in logarithmic time. A hash without a live field is deleted whole,
in constant time, also by active expiry. Other accesses delete at most 256 fields per command, so that small hashes fail watches and emit events as before. DEL, EXISTS and
EXPIRE lost their second lookup.

## Very many arguments

Collecting the arguments is only one of about ten passes over them: the slot of each key, ACL patterns, residency checks, tracking, statistics and several copies.

| Option | Outcome |
|---|---|
| Limit the count | Redis 7 has no limit, and a million arguments already take over 20 ms |
| Move each pass to an offload thread | Not built. It is a list again, and SUBSCRIBE or WATCH would each need their own |
| **Execute the request in a second session, on a thread without connections** | Chosen. The request gets the same code, whatever it is |

The connection's state moves there and back. The connection's own waker stays, and forwards each wake-up. The request first waits for the connection's earlier commits,
and returns after its own, so no rule about late refusals has to cross threads. That costs a pipeline one commit latency per request of over 16,384 arguments. Push messages wait
meanwhile, or an invalidation could overtake the reply. The memory account became thread-safe, because the overcommit permit that the request holds must also cover its reply.

EXISTS with 2M keys, dev profile: the event loop took 84 ms, of which about 50 in one turn. It now takes 34 ms, to receive and scan the request in turns of at most 16,384 arguments.
Receiving one argument of that length takes 9 to 14 ms. The input buffer is sized from the arguments seen so far, since doubling copied all of it.

Left: an inline `EXEC`, as typed into telnet, of a transaction with such a command, and the end of a connection that has that many watches or subscriptions.

## Lua

The interpreter yielded at jumps and calls, but one instruction can copy 256 MiB (143 ms for a DUMP of 10M members), rehash millions of entries, or traverse them for the collector.

| Option | Outcome |
|---|---|
| Move a script with a large heap to another thread | Not built. Each `redis.call` would cost two thread wake-ups, about 30 times its own cost |
| Move the script's stack to another thread for each long step | Not built. Compiled code may keep the address of a thread-local variable across the switch |
| **Yield within the loops, and lend single byte operations to a thread** | Chosen |

The script has its own stack, so it can suspend anywhere, also where it must not raise an error. An abort then takes effect at the next ordinary poll. What cannot be divided
(`realloc`, SHA-1, a reply's copy, closing the state) runs on a scoped thread, which needs no unsafe code. So do the compilation of a source above 64 KiB and a library's
top-level code, which the first FCALL on each interpreter ran for up to 500 ms.

This is a list of places, not a construction, so a test measures the CPU time between two yields on 40 MB strings and tables of millions of entries: under 5 ms in 18 cases. It found
one place that reading had missed, the growth of `struct.pack`'s buffer (30 ms). It also showed 436 ms for a collection that frees 2M objects, which was glibc's allocator in the test; the server uses jemalloc.

Left: `tonumber` of a string of many megabytes of digits, and `cjson.decode` of as much white space. The heap limit bounds both.

The first version of offloaded compilation would have given every waiting FCALL a new interpreter, and each would have loaded the library again. They now wait for the turn without one.

## Cost for cheap commands

Instructions per operation in the reactor's turns, by Callgrind, with and without all of these changes and those of `client-memory.md`. Single runs, which vary by about 2%.

| Case | Without | With |
|---|---|---|
| GET, depth 16 | 4,180 | 4,150 |
| GET, depth 1 | 5,713 | 5,653 |
| SET, depth 16 | 9,800 | 9,733 |
| EVALSHA with two calls, depth 16, two runs | 10,775 and 7,372 | 11,445 and 8,402 |

About 400 of EVALSHA's were a second parse and lookup of the digest, which is now skipped unless a long script is cached. That was not measured again.
