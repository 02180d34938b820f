# Byte-exact replies

## Problem

Applications compare error texts and parse number formats, so "equivalent" replies are not enough. The handlers
were written from knowledge of Redis's behaviour, and a differential test was to find what that missed.

## Choices

| Question | Options | Choice |
|---|---|---|
| Score digits | zmij (shortest digits) with Redis's layout; Grisu2 | Grisu2, about 80 lines. Redis uses it, and its digits are not always the shortest. zmij was not built. |
| INCRBYFLOAT | `f64`; C `long double`; software x87 | `rustc_apfloat`'s x87 type. `f64` gives 0.30000000000000004 for 0.1 + 0.2, and C's type differs between x86-64 and ARM64. |
| PFCOUNT's cache | never store it; compute it in PFADD; store it in PFCOUNT | Store it in PFCOUNT, the only option with Redis's bytes. So one `readonly` command can log a record; `is_pure_read` tells the server. |
| Commands after 7.2 | follow Redis 8 or Valkey 9 | Valkey 9, which the tests already install. DUMP still writes Redis's format for field deadlines, which Valkey cannot read. |
| Stream chunks | own sizes; Redis's 100 entries | Redis's, counting deleted entries, so that `~` trims the same entries when they are small. |

## What the differential test found

Handlers in process, against Redis 7.2.11:

| Run | Sessions with a difference | Causes |
|---|---|---|
| 1 | panic | XINFO STREAM announced 10 fields and wrote 9. |
| 2 | panic | **RESTORE of a stream logged effects that could not be replayed.** A new key is logged as a snapshot of its state after the first delta. That state had entries but a last ID of 0-0, which replay rejects. The replies were right; the slot would have failed to load at the next takeover. A snapshot now starts with its metadata, so every prefix is valid. |
| 3 | 49 of 60 | The `new` event on overwrites (STORE emits none, RENAME and COPY do). Consumer-group lag: we guessed the rules of 7.2.0, and 7.2.11 has later ones. One BITFIELD error text. |
| 4 | 7 of 300 | A BITFIELD event emitted for a GET. Test errors: mutations gave the lexicographic key unequal scores. |
| 5 | about 40 of 2,000 | The same event; blocking timeouts are `long double`, so `1e999` is out of range, not malformed. |
| 6 | 1 of 3,000 (1.8M commands) | The order of two RESTORE errors. |

On a real cluster two more appeared, both in scripts: the text of the cross-slot error, and XREAD BLOCK, which
Redis 7.2 refuses there.

At first the in-process server replayed effects into a second table. It now evicts keys and fetches only what each
command declares. That found two bugs at once: GEOHASH or GEOPOS without members declared nothing, and a plain
SET of a key that was not loaded yet emitted a false `new` event.

Redis behaviour that we do not copy: LSET accepts some indexes beyond 32 bits; SORT ALPHA ignores bytes after a NUL.
Valkey accepts any word in place of `FIELDS` in HTTL, HPERSIST and HGETDEL. After one cross-slot call in a script,
Valkey 9.1 refused valid calls of later scripts, so the test sends it cross-slot commands only directly.

Two sessions of a long run (seeds 19000392 and 20001736) differed in SORT: Redis answered "One or more scores can't
be converted into double" for a collection of one element. The first guess was our number parser, but the element
of the first session was `1`. Redis 7.2.11 answers the pipeline `SADD s 1`, `ZADD z 1e999 a`, `SORT s` with that
error, and sorts again after `ZADD z XX 0.5 a`: a stale `errno`. Tercet does not copy this. Accepting the error in the
comparison would hide real differences and let STORE's destination diverge, so the test sends that ZADD before each SORT.

The next run, of 11.6M commands, had two differences:

- Redis's SORT reads a number only up to a NUL, so an element that starts with one counts as 0. Tercet now does the same,
  and follows `strtod` for a leading vertical tab and for subnormal numbers.
- A mutation removed `ANY` from `GEOSEARCHSTORE ... COUNT 2 ANY`, and two members tied for second. Redis does not specify
  which it keeps, so the test now omits that form on keys that can have ties.

A run of 11.96M commands at 8c53878 (seeds 71,000,000 to 78,000,000) had one difference, again Redis's `errno` (seed 75001625). After
`ZADD z 1e-320 1`, its first `SORT z` fails and its second succeeds: converting the listpack parses the subnormal score.

## Limits that Redis lacks

Each member effect repeats its key, so SADD with a 1 MB key and 100,000 members would log 100 GB. Keys of
collections, and names of groups and consumers, are limited to 4,096 bytes. A limit on the product would refuse less,
but the STORE commands and RESTORE do not know it before they run.

A blocked XREADGROUP that is retried and finds nothing does not update its consumer's seen time. That write would
wake the other blocked readers, whose retries would wake it again.

## OBJECT IDLETIME

It first returned 0 for every key, which told a clean-up job that all keys were in use, and then an error. A true value needs a
timestamp in each entry. The benchmark's string takes 286 B of a 288 B block, and the next block size would miss the memory target.

| Option | Result |
|---|---|
| Add 3 or 4 bytes | 324 B per string by calculation, against a target of 323. Not built. |
| Add 2 bytes | Wraps after 18 hours, unless a sweep ages every entry. Not built. |
| **Add 3 bytes, and shorten the length header from 4 bytes to 2** | 308.6 B per string and 847.6 B per hash, against 308 and 848 before (one run). Lengths from 65,535 move to a prefix. |

A read stores the time only if its second has changed. Reads are not logged, so a new owner counts from when it installed the
slot. That error is in the safe direction for a clean-up job. OBJECT FREQ stays Redis's error for a policy other than LFU.

## Exclusions that were not Redis internals

| Tests | Decision |
|---|---|
| 3 read OBJECT IDLETIME | Implemented, with TOUCH, CLIENT NO-TOUCH and RESTORE IDLETIME. |
| 7 set `maxmemory`, and 13 more were skipped by their tag | It now lowers every node's limit, and cannot raise it above `--max-memory`, because nodes can differ in size. A limit far below the usage refuses writes at once. Six stay excluded: four select a policy that deletes keys (P1), and two compare the errors of other parameters. |
| 10 expect BUSY from the whole server | That would let one script fail a node's health checks and its other slots, so it is not the default. `busy-reply-scope node` selects it, and the suite runs with that setting. |
| A read hides an expired key during CLIENT PAUSE | Stays excluded: without a logged deletion, the next owner's clock could restore the key (I1). |
| `min-replicas-to-write` refuses a write | Stays excluded: the test needs a server without replicas (P1). |

## Eleven more Tcl units

`acl`, `acl-v2`, `auth`, `info` and `pubsubshard` refuse an external server, but their first block needs only a new one,
so the test removes that tag from its copy. On Redis 7.2.11, 27 ACL tests then failed, 22 of them only because 7.2 reworded
its errors. Excluding those would have dropped most key-permission checks, so three expected texts are replaced instead.

| Unit | Found |
|---|---|
| `pause` | Paused clients were not counted as blocked. PFCOUNT, which can write, was not paused, and `no-writes` scripts were. |
| `info` | An error caught by `redis.pcall` was not counted. EXEC without MULTI counted as rejected, not failed. The percentiles could not be configured. |
| `acl`, `acl-v2` | No first-argument rules (`+select\|0`). A denial while queueing had the wrong context. MIGRATE declared no keys. |
| `other` | A monitor saw its own RESET. |
| `auth`, `info-command`, `latency-monitor`, `pubsubshard`, `quit`, `type/list-2` | Nothing. |

Four earlier exclusions were not Redis internals, and now pass: duplicate, immutable and multiple CONFIG parameters, and
MIGRATE's flags. The tests tagged `slow` found nothing, so only those of `type/list-2` run by default.

`avg_ttl` is exact, from a sum of deadlines in each slot's table. Sampling, as Redis does, finds nothing when few of a
slot's keys expire, because there is no separate table of expiring keys.

The argument lists of COMMAND DOCS are one line of syntax per command, derived from the replies of Redis 7.2 and Valkey 9.1.
A test compares the parsed trees with Redis's. It caught one wrong guess: key arguments do not map to key
specifications one to one in SORT and LCS.
