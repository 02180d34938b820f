# A loaded event loop polls instead of sleeping

**Problem.** At 25,000 operations per second, a loop slept 6,000 to 9,000 times a second, for about 40 µs each. A read woke it twice. Without pinned threads, the kernel often queued the woken
loop behind another thread, so read p99 was 2 to 4.6 ms. [An earlier trial](latency-healthy.md) of polling blamed the benchmark for that, but any machine with other busy threads does the same.

## Design

Busy time earns 1.5 times itself as credit, and idle time spends it. The first loop polls while it has credit, which it has only above 40% utilization, and at most for 0.5 ms.
It also sends confirmations and records at their exact times then, instead of with the next event.

- The runtime's hook before a sleep wakes a task, so the runtime polls its sockets without blocking. The balancer and the load shedder count that time as idle, as before.
- Only the first loop polls, so a node uses at most 0.6 of a core more. If two loops polled, a node with 4 cores would exceed the Helm chart's autoscaling target at half of the intended load.
- No loop polls unless a core, or a core's worth of the CPU quota, is left over.
- The loop [yields its core](#shared-cores) before each poll, and stops polling for 0.25 s after a poll that took over 0.5 ms.

## What each change gains

The reference cluster at 150,000 operations per second, with 300,000 players, 1 ms between zones, a warm-up of 1 s and runs of 5 s, on a 32-core machine that ran nothing else.
Figures are the median (worst) of three alternating runs, in ms and µs. The two series ran on different machines. The worst runs of the first had 0.8 to 1.4% steal, and no other had over 0.3%.

| First series | Pinned: read p50 | Read p99 | CPU | Not pinned: read p50 | Read p99 | CPU |
|---|---|---|---|---|---|---|
| Before | 0.38 (0.43) | 0.80 (1.31) | 62 (70) | 0.42 (0.46) | 2.05 (3.95) | 66 (70) |
| Polling alone | 0.33 (0.36) | 0.77 (1.44) | 73 (77) | 0.35 (0.36) | 1.16 (1.24) | 75 (77) |
| Polling, and spreading above 90% for 10 ms instead of 80% for 5 ms | 0.35 (0.36) | 1.01 (1.50) | 67 (68) | | | |
| Polling, and a time slice of 100 µs for append threads | | | | 0.35 (0.37) | 0.98 (1.81) | 75 (79) |

| Second series | Pinned: read p50 | Read p99 | CPU | Not pinned: read p50 | Read p99 | CPU |
|---|---|---|---|---|---|---|
| **Kept:** polling, and spreading above 90% for 5 ms | 0.32 (0.35) | 0.75 (1.13) | 68 (70) | 0.34 (0.34) | 0.91 (0.91) | 68 (69) |
| Spreading after 15 ms, and returning up to 120% | 0.33 (0.34) | 0.78 (0.79) | 66 (67) | 0.33 (0.34) | 0.89 (0.97) | 65 (65) |
| The second row without polling | 0.39 (0.40) | 0.82 (0.86) | 57 (60) | | | |
| The second row, and every loop polls | | | | 0.32 (0.32) | 0.78 (0.94) | 67 (70) |

On plain loopback without pinning, polling gave a read p99 of 0.81 (0.86) ms, against 2.1 in an earlier series. It changed neither write latency, which followed the disk, nor the figures at saturation.
With two nodes on ten cores and no pinning, a prototype took read p99 from 2.8 and 4.7 ms to 0.53 and 0.58.

**The trade-off.** Polling costs about 9 µs per operation at this rate, and the higher threshold returns 5 of them. It uses time that the core would have spent asleep, so it does not lower a node's
capacity or raise the number of machines. Tail latency comes before CPU time, so it is the default. Spreading later would save 2 to 3 µs more, but every real overload would queue three times as long first.
The switches for these runs were never on the main branch.

The reference cluster's runs above were made before the next change.

## Shared cores

Independent testing (model-run) found that the first version made a crowded machine slower: with three compute nodes and sleeping clients on ten cores, read p99 was 6.8 to 7.6 ms against 3.5 to 5.9.
The probable cause is that the kernel queues a thread on the core of the one that woke it, expecting that one to sleep. Yielding fixes that, but hands a busy thread a whole time slice, so a long poll also starts a backoff.

Every run on ten cores, without pinning, while the machine's other cores were overloaded. Figures are read p99 in ms.

| | No polling | Yielding | **Kept:** yielding and the backoff |
|---|---|---|---|
| Three nodes, 37,500 per second, `--no-busy-poll` | 5.8, 6.3, 5.6 | 3.2, 3.9, 8.5 | 3.2, 4.5, 6.0 |
| Two nodes, 50,000 per second | 8.8, 6.9 | 1.6, 2.2 | 2.4, 2.3 |
| One node, 25,000 per second, beside eight busy processes | 24, 8.5 | 48, 38 | 13, 15 |

One node with TLS, and one with 10,000 connections, had a read p99 of 0.99 and 0.64 ms with the first version, against 2.7 and 2.4 before it. Those are single pinned runs, and the last two had 0.9% steal.

## Wrong guesses

- On ten cores, polling took read p50 from 0.32 to 0.23 ms, and p99 from 0.68 to 0.40. The reference cluster gains less, because the same work takes half as long again there, so requests also queue for the loop.
- Yielding the core between polls changed nothing in two runs, so the first version omitted it. Those runs had clients that never slept.
