# Moving load off a starved compute node

**Problem.** In the [run with 2 TB](full-size.md), a few machines had 25 to 59% of their CPU time stolen, and made 2 to 7% of all requests late. The target: if one of 12 nodes loses half of its CPU time,
under 1% of all requests are late after 10 s, with at most two rounds of moves in 10 minutes. [controller.md](../docs/controller.md#late-nodes) has the rule.

## The first design: a factor on slot weights

A node that was saturated, or had four times the median queue delay, got a growing factor on its slots' weights, and the balancer did the rest. With one of six nodes beside three busy loops:

| Build | First move after | Failed requests per second |
|---|---|---|
| bbda1998 | 132 s, to 68% of its share | 7,700, and 2,700 after 160 s |
| Faster growth, and a floor on the request rate | 66 s, to 85% | 6,400, and 2,900 after 90 s |
| Also the queue delay as a signal | 26 s; 52% after 51 s | 6,700, and none from 55 s on |

On separate machines it did not help: the starved node stayed under four times the median, and was skipped once it had a failed node's slots. Nodes with partly resident slots were skipped too, because refused fetches
counted as saturation. Its targets were cold, so it had to be slow. Its last commit is 35b60240, which in the set-up below moved 16% of the slots after 18 s, and left 1.9% of all requests late.

## The signal

| Option | Verdict |
|---|---|
| Commit latency, or the whole request time | Slow replicas and fetches raise it, and follow the slots |
| Utilization | [Rejected before](handoff-evacuation.md#the-overload-at-60-nodes). A starved node mostly waits |
| The count of late requests | Not built. While a node is stopped, its clients have no free connection, so it sees one late request on each and many that seem prompt |
| **The share of the time in which an arrival would be late** | The union of the socket waits above 20 ms. A timer of 10 ms adds the stalls during which all connections await replies, and lease renewals the node's own link |

## The move

The node stays the preferred node of its slots, so no successor changes, and it keeps following them. The only replicated state is a limit on the slots that return to it.

Late time does not say how much must move: it is 100% for a node that is 5% overloaded. Emptying that node would overload its successors in turn. So the amount follows from the time in which the node is stalled,
and from its completed operations against the median node's. The planner's model found these wrong guesses:

| Guess | Result | Change |
|---|---|---|
| The second round halves the estimate | A successor with 1.5 shares could need a third | It moves everything, unless the node is only busy |
| A remainder under 2% of a share can stay | Six slots stayed, and caused a third round | None stays when everything moves |
| Count the late nodes in each sample | With three slow nodes of 12, one hiccup of a fourth made a third, and they were still late after 10 s | Only nodes that are late twice in a row count |
| A target that was late for 1 s of 2 is unfit | A hiccup sent slots to a cold node | 1.5 s |

A node without slots cannot show that it has recovered, since a quota stalls it only under load. A failed return is two rounds, so the steps are 10 minutes apart.

## Results

[performance.md](../docs/performance.md#a-starved-node) has the set-up and the three alternating runs. The limit is about 4 s: less evidence would move slots for a burst. The first slots had moved after 3.4 to 4.9 s.
The signal and the move were not measured separately, since neither does anything alone. These are single runs with `game`:

| Case | Late after 10 s, % | Rounds | bbda1998 |
|---|---|---|---|
| A successor with a failed node's slots | 0.00 | 1 | 2.35% |
| Three starved nodes, with two event loops each | 0.04 | 2 | |
| The owner of a large leaderboard | 0.00 | 1 | |
| 12 minutes at 12,000 operations per second, beside another cluster | 0.58 | At 4 and 101 s. A quarter returned at 701 s | |
| All 12 nodes starved | 26 | 0 | |
| Two of three storage nodes paused for half of the time | 12 | 0 | |

**The worse runs.** The machine's load average was 50 to 170 on 32 cores, and all processes shared eight of them.

- Three runs of `population` beside a second cluster had 9.2, 2.2 and 0.0% late after 10 s, against 2.2, 3.6 and 3.3% with bbda1998. The starved node had no slots from 7 s on.
  The late requests came in bursts of over half of all requests, which some runs of both builds also had before the fault.
- With the default warm-up, up to 22% were late in the first 10 s, against 2 to 8%. **The guess that the move caused this was wrong.** A run without a starved compute node or a move had the same burst:
  30 s after their start, the storage nodes compare their slots, which took three to four cores for 3 s. Those runs had 0.0 to 0.9% late after 10 s with a quota. With pauses the worst had 1.35%, and 34% before the fault.
- One run of about 30, with a profiler attached to the storage nodes, had a takeover. So had one of bbda1998. Their logs were not kept. The silence timeout is unchanged.

## Limits

- It has not run on separate machines, or with limited disks. Only the model has delayed a node's link.
- A cluster of three compute nodes moves nothing, since one late node is a third of all. Neither does a zone whose machines are all starved.
- A starved node keeps its slots if one of them has more requests than any other node.
- The two successors carry up to 1.5 shares for at least 10 minutes, also after a starvation of 5 s. The other nodes take none of that unless those become late.
