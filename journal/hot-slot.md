# One hot leaderboard

**Problem.** The hottest slot of a cluster with 15M operations per second gets 600,000 reads and 20,000 writes per second, and half of the reads
are top-100 ranges with scores. A read held the slot's lock while it encoded 200 elements, so more event loops gained little.

## The limit

| Part of a top-100 read | Count | Least time |
|---|---|---|
| Receiving the request and sending the reply | Two system calls | 12 µs at depth 1, as measured earlier for a server that does nothing else; shared by a pipeline |
| Finding the range | Three or four branches and three leaves: about 90 cache lines, which stay in the cache | 0.1 µs, estimated |
| Scores | 100 conversions of 40 instructions each, or 100 dependent cycles each with a fraction | 0.4 µs, or 4 µs, estimated |
| The reply | 3,800 bytes in 800 stores | 0.2 µs, estimated |

At depth 1, the target therefore takes at least 7.4 cores in the kernel, and 0.2 in the handlers. Its replies are 9 Gbit/s, or 3 for each of three endpoints.

## Design

**A shared lock.** A read that finds its slot locked sets a hint, and while that is set, reads take the lock in shared mode. A read may share only if it changes nothing: its keys are resident,
have nothing to expire, and have been used in this second, and no commit waits to be applied. One that fails because of its keys clears the hint. So an ordinary slot pays one load of a flag.
A writer sets its bit first, which stops new readers, and spins until the others have left. A followed table uses the same rule with a `parking_lot` lock.

**Ranges** are collected leaf by leaf, after a prefetch of all their leaves. An uncommitted change splits a leaf's run, instead of adding a comparison to each element.

**Scores** are converted 16 at a time into fixed positions, and then assembled with copies of fixed length. Grisu2 generates most digits with one multiplication.
Each thread caches the text of 1,024 fractional scores.

## What each change gains

`cargo bench -p tercet-commands --bench leaderboard`, in µs, as the median (worst) of three runs. Old and new ran at the same time. The machine's speed varied by a factor of 1.7, probably with the load of its cores' other hardware threads.

| 100 members with scores, of 5M | Before | After |
|---|---|---|
| The top, integers | 2.6 (3.8) | 1.9 (3.0) |
| The top, two decimals | 8.9 (9.1) | 2.3 (3.0) |
| The top, 17 digits | 8.9 (11.2) | 3.3 (3.5) |
| The top, integers, 40 uncommitted writes | 5.8 (6.2) | 3.2 (4.4) |
| Any offset, integers | 4.9 (5.2) | 3.0 (3.8) |
| Any offset, 17 digits | 13.2 (14.0) | 9.0 (9.2) |

In a test of the encoder alone, 100 fractional scores took 5.0 µs without the cache and 1.8 with it, like integers.

One node with four event loops and 1M members, in a closed loop on ten cores, in thousands of operations per second. Each cell has three alternating runs.

| | Depth 1 | Depth 16 |
|---|---|---|
| Before | 159, 160, 179 | 219, 200, 221 |
| Ranges and scores, with prefetching under a shared lock | 170, 175, 209 | 314, 351, 355 |
| **Also shared reads** | 217, 242, 247 | 465, 511, 513 |

With eight loops on 32 cores, one run at depth 1 gave 319,000, against 130,000 for cluster version 5.

## What stands in the way

- At depth 1 an operation takes 16 µs, and the kernel's floor is 12. Encoding ranges is the largest function, at under 10% of a loop's profile.
- A top-100 read is still three times its estimated limit, and 40 uncommitted writes add 1.3 µs, for two passes over the undo log and the merge.
- **A reader that loses its core stops the slot,** as soon as a writer waits for it. With 9% steal, eight loops at depth 16 served 353,000, less than four loops without steal. With 19% steal, 14 loops
  served 109,000. Those are single runs, and the cause is inferred. Only reads without a lock, on copies of the changed leaves, would avoid it.
- On the owner, transactions and scripts keep the exclusive lock.
- The target at depth 1 needs about 12 cores for the servers and as many for the generator. On a quiet 32-core machine it was not sustained in three rounds: the compute nodes used 18 cores, 29 µs for each operation with storage,
  beside 9 generator and 4 proxy threads. At depth 8 all three rounds kept up. It is untested on separate machines.

## Wrong guesses

- Writing each member and score straight into the reply, with one capacity check, gained nothing: 3.9 µs for integers, as before. Each store's address then depends on the previous score's conversion.
  Converting in a separate pass gave 1.3 to 1.8 µs for the encoder.
- The same pass was expected to overlap Grisu2's chains. It stayed at 45 ns for each score.
- Followers seemed to forward up to a fifth of their reads under load. They were still loading the key after the preload. With `--wait-for-successors`, forwarding fell from 380 to 0.4 bytes per operation.

A cache of whole replies was not built. It would save at most 3 of a top-100 read's 16 µs at depth 1, and needs invalidation.

## One event loop's capacity

A loop's capacity for `game` seemed to have fallen from 58,000 to 49,000 operations per second since cluster version 5. Two alternating runs gave 45,000 and 58,000 for that version, and 46,000 and 54,000 now,
while the old one also used a third of a core for its lease thread. One binary varied from 62,000 to 79,000 on another machine, so these runs neither show nor exclude a loss.
The kernel has 65% of that loop's profile, reading clocks 2%, and no function of Tercet over 5%.
