# The change feed and `inspect`

**Problem.** Keyspace events missed 24 of 9,883 purchases in a scale-out and have no values, and one player's past needed a scratch cluster.

## The lines

| Option | Verdict |
|---|---|
| The Redis commands that export generates | They need Lua for six operations, and a consumer would have to implement commands |
| One line for each effect | Shows the encodings: a small hash is one packed effect and a large one thousands, and two replicas can differ in that. An index would not identify a repeat |
| **Rebuild each replaced key, and print its sorted value in parts of 64 KiB** | One function serves records, snapshots and `inspect`. A key that a transaction creates and changes shows only its result |

The whole resulting value of a changed collection is not printed: it would cost a fetch for each write, or the data set in the feed's memory.

## Delivery

- A position file cannot know what a pipe's reader has stored. It can know what is still in the pipe (`FIONREAD`), and without that a killed consumer lost up to 64 KiB of lines.
- SIGKILL can cut a write, and a restart then appended its first change to the cut line. Writes of at most `PIPE_BUF` would fix that for pipes only. A resumed feed starts with a line that carries no change.
- A lock file keeps a second process out, so a paused one cannot be superseded. A stream has no lock, so each call is a compare-and-swap of a token.
  A failover of Redis can lose the token of the current process, which then looks superseded. A generation number in the token tells the two cases apart without the controllers.
- A feed into its own cluster read its own entries. Leaving out its stream was not enough, since two feeds would copy each other. Leaving out every record that changes a feed's state [hid other keys](fixes/feed-omits-transaction.md), so only the entries are left out.

**Wrong guess:** the replicas' commit LSNs are "the present". A replica learns of a commit after the client does, so the first test printed a write from before the start. The start now takes a round.

## A slot without an owner

Its last record is in the replicas but not known to be committed, so the follower's target was never reached. After 1 s all slots fell back to rounds, up to 1 s apart, and after 60 s the reader failed.
A state for each slot, with its own recovery task, would also cover a slot without a quorum, but needs streams that can add and drop slots. Instead the follower asks again where the logs end, and
leaves its streams only if some replica has a committed record that it lacks. A round stops waiting for uncommitted records after 50 ms. Only `complete_time` waits for the owner.

## The time of `inspect`

**Wrong guess:** the time is that of decompressing 64 slots. On a generated backup of 10 GB with 10,800 increments it was 1.7 to 2.0 s, of which the system calls were mostly `futex`:
`object_store` passes each local read to a blocking thread twice, and its listing calls `statx` for each manifest.

| Option | Seconds |
|---|---|
| As it was, development build | 2.7 |
| At most one blocking thread | 0.9 to 1.0, but a cold disk would get one read at a time |
| **32 small reads for each hand-over, and a listing of names only** | 0.6 |

A bucket still gets 21,600 requests. Fewer would need merged increments, which is a change of the backup's format.
