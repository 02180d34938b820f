# Recognizing a repeated write by its digest

## Problem

[Retry windows](retry-window.md) guessed when a library repeats a write, from its name and its default backoff. They missed redis-py and go-redis after a silent node, a sixth of Jedis's retries, ioredis when a hung node
was killed, and every library without a row. They also refused all of redis-py's writes for 2.5 s, and its transactions for 5.5 s. An executed conditional EXEC that was repeated replied null.

## Decision

The next owner refuses only the writes that equal one whose reply may be lost. [request-order.md](../docs/request-order.md#writes-in-doubt) has the protocol. The windows of redis-py, go-redis and Jedis are deleted.
Those of ioredis and GLIDE stay for their order, and that of redis-rs for its WATCH.

| Option | Verdict |
|---|---|
| A digest in each record, and a claim that reads the log's tail | Rejected on a counterexample. In `SETNX k`, `DEL k`, the first write can change nothing and so has no record. Its retry would execute after the `DEL`, whose retry is refused. It also needs disk reads in a takeover, and new formats for the engine and backups |
| **Digests beside the records, in the replicas' memory** | Chosen. They are lost if two replicas restart with the owner, which the claim detects. It then refuses all writes for as long as the longest window did |
| One watermark for the node's delivered replies | Rejected on reading. One pipeline that ends in `BLPOP` holds it back for all clients. Renewing the digests of stalled connections costs only those |
| Refuse every match for some seconds | Not needed. It was meant for a pipeline that is repeated twice, but a refusal counts as an executed write, so the library gets no retryable error beside it. It would stop `INCR visits` for those seconds |
| The client's address in the digest | Left out without a measurement. A proxy or NAT can give the retry another one |
| Guard every client | Tried, not kept. With `repeats_unanswered_writes` in the unnamed profile, the phpredis model failed 0 of 500 seeds instead of 1, and 52 selected session tests passed. But such a client looks like `redis-cli` or a tool, which repeats nothing and would pay for the digests and get false refusals. phpredis therefore stays exposed |

Whole arguments are hashed. A script counts by its SHA-1, since `EVAL` follows `NOSCRIPT`.

## What remains

Equal calls cannot be told apart, so a new one can use up the refusal of a retry. Their executions still do not exceed the calls. The counts include the acknowledged writes of the last 0.3 to 0.4 s:
16 threads that each sent one transaction every few milliseconds got 40 to 60 errors each. The refusals of one digest end 3 s after the first, or a caller that pauses after each error would fail for minutes.

## Wrong guesses

- A reset seemed to prove a lost reply, but Jedis closes every connection with one. A close now leaves writes in doubt only if a reply had been awaited for 150 ms, so that `nc` or a half-close leaves none.
- Hashing only 1 KiB of each end of an argument, and no script, seemed only to add refusals. But a new write then [uses up another's refusal](fixes/long-values-share-digest.md), whose retry executes.
- Deleting redis-py's window exposed a transaction that it [repeats in parts](fixes/redis-py-sends-multi-alone.md), which has no digest of its own.

## Measurements

Model-run, with a development build on a machine with a load average of about 50. 96 connections sent `SET` with 100 bytes to three compute nodes, alternately as a library with and without digests, four times each.

| For each write | Without | With |
|---|---|---|
| Compute CPU time in pipelines of 32, µs | 4.9, 5.5, 5.9, 5.4 | 6.0, 6.3, 6.6, 6.2 |
| The same without pipelines | 27, 37, 26, 31 | 28, 37, 26, 26 |
| Storage CPU time in pipelines, µs | 4.7, 6.2, 8.4, 6.0 | 5.4, 6.1, 5.9, 5.7 |
| Bytes on all links, without pipelines | 896 to 922 | 934 to 944 |

The log and the disks get no further byte. The first row is an upper bound, since the two profiles differ in other ways too.
In three crashes during a commit, each busy redis-py client with distinct writes got 2 or 3 errors in all.


Eight redis-py clients of each kind wrote every 5 ms through one crash, three times with each build, alternately.

| | Windows | Digests |
|---|---|---|
| Longest gap of single writes, s | 2.7 to 2.8 | 1.1 to 2.0 |
| The same for transactions | 5.7 to 5.8 | 0.3 to 0.6 for six of eight clients, and 3.0 to 4.5 for two |
| Errors for each client | 53 to 510 | 0 or 1 |

In the seeded test, seeds 200 to 1,999 failed in six of 62 tests, each of which stops at its first failure. The causes are a gap of over a second, writes that two nodes forwarded in turn, and slots that
returned during redirects. The last two kinds are pinned as known issues.
