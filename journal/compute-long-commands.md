# Long scripts and commands delay only their own slot

## Problem

An event loop serves thousands of connections and also the append connections to storage. A script can run
for seconds, or need an undeclared key that is not resident, and one command can visit millions of members.

## Scripts

| Option | Outcome |
|---|---|
| Lua coroutines | Lua 5.1 cannot yield across `pcall` or a C function. Not built. |
| Every script on another thread | Two thread wake-ups for each purchase script. Not built. |
| Roll back, and run again on another thread | Transactions change the table in place and have no rollback. Not built. |
| **A stack per script** (corosensei) | Chosen. The script suspends in the instruction hook or in `redis.call`, and keeps the slot's lock. |

Stopping a script that has written drops the slot's table, and claims the slot again in a new epoch. That is
slow, but it is rare and needs no undo log. So unlike Redis there is no unkillable script.

Two mistakes:

- The first version refused each insertion by a script while storage was full. A fault test found a script whose
  LPOP committed although its next SET was refused. The decision is now made once, at the first write.
- Fetching under the lock is wrong for a large key that is still loading, because the loader needs the lock. A
  script that has not written now releases the slot, fetches the member and starts again.

## Single commands

Handlers borrow the table and cannot yield. Offloading every O(N) command would add two wake-ups to HGETALL of
an inventory and ZREVRANGE of a top 10. So the cost is estimated from the arguments first, and only then from
the size of the keys, and a command over about 1 ms moves to a second thread together with the slot's lock.
HGETALL pays one extra lookup for that. GET does not, so a very large string is still copied on the event loop.

The longest GET on another slot, sent every millisecond while the long request ran three times. One event
loop, dev profile, a loaded machine, three alternating runs:

| Long request | Without offloading | With offloading |
|---|---|---|
| `ZRANGE z 0 -1 WITHSCORES`, 1M members | 96.6, 105.9, 101.8 ms | 1.7, 1.7, 2.0 ms |
| A script of 50M loop iterations (suspends in both) | 0.4, 0.5, 0.4 ms | 0.4, 0.6, 4.1 ms |
