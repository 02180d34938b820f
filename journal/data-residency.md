# Partly resident tables

**Problem.** A slot serves before it is loaded, and evicts at the memory limit. SCAN, DBSIZE,
RANDOMKEY and expiry must stay exact, and a late reply from storage must not overwrite a write.

**What eviction leaves behind.** These were compared by reasoning; only the last was built.

| Option | Bytes per evicted key | Consequence |
|---|---|---|
| Nothing; a count and an earliest deadline per segment | 0 | every absent key needs a fetch; a plain SET makes the count unknown; SCAN and expiry reload segments |
| 63 hash bits | 10 | a hash collision gives a wrong answer; SCAN and expiry still read storage |
| **Key, type and deadline** | 58 with a 20 B key | all keyspace commands are local; key names must fit in memory |

That is 18% of a 256 B session and 7% of a 30-field hash, which is enough when survivors hold 70% of
the data. It gains nothing for tiny values. Because a known key never becomes unknown, a scan may
overlap evictions and other scans, and no per-segment LSN is needed.

That design was replaced: see [data-eviction.md](data-eviction.md).

**Installing a scan.** Loader threads allocate and fill entries; the slot lock covers only index
inserts, 512 keys at a time. With 4M keys of 100 B (`cargo bench -p tercet-data --bench structures --
load-keys`, one run on a loaded machine) building took 464 CPU ns per key and installing 279 ns, or
143 µs per batch. For one slot of 14M keys that extrapolates to 3.9 s under the lock, most of the 5 s
target. The profile showed long probes and segment rebuilds, both caused by inserting in hash order.
Each batch now sizes its segments first, from its key density. Alternating runs with 14M keys, at a
load average above 100, in CPU ns per key: 119, 211 and 241 before; 99, 97 and 65 after.

**Lists without their base.** A pop effect records the remaining length. From that the reducer knows
whether a pop removed an original or a pushed element, and cancels pushes against pops in every run.
In the test, 10,000 pushes and pops on a queue of 50 reduce to two effects.

**Removing members of a loading key.** A partial entry could not tell whether a removal empties its collection, so HDEL, SREM
and ZREM waited for the whole key, and one expired field made every command on the hash wait.

| Option | Consequence |
|---|---|
| Hide expired fields without logging | A reply would depend on one node's clock, and a later owner could show the field again |
| Log the removal, and let storage hold an empty collection | EXISTS, TTL and a later HSET are wrong while it may be empty; every reader of storage needs the special case |
| A member count in storage | A member update does not say whether it adds a member, so the count needs a read for each |
| Widen every member fetch | ZINCRBY and ZSCORE, which never remove, would pay for it |
| **Remove only if another live member is known, and sample one on demand** | A few small reads, once for up to 64 members |

Removed members are remembered beside the entry, and are removed from the whole key when it arrives. That state must outlive a
failed load, because storage does not have an uncommitted removal.

**Rollback.** The undo records of committed reads already describe each change, so a rollback applies them in reverse. Dropping
every touched key would be simpler, but a busy leaderboard always has an uncommitted write, and is the key that is worth keeping.
A change without an undo record drops its key. That is possible only if the key has no earlier uncommitted change.
