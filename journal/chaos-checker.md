# Checking long histories

## Problem

The goal is 100M checked operations, with pipelines, transactions and writes of unknown outcome.
Porcupine's memory is quadratic in the length of a partition, and its time is exponential in the number
of concurrent operations. A write without a reply stays concurrent with everything after it.

## Bounding the input

Keys form groups that are retired after 200 operations. A group accepts at most 6 writes that are
outstanding or unknown. Retired groups are still read at random and at the end, so a late loss shows.

The rejected alternative was to resolve unknown writes from unique values before the search. That needs
an argument for each command, and a subset sum for increments.

## The search: three versions

| Version | Result |
|---|---|
| Porcupine, with pipeline order as "no later command of the connection has taken effect" | Timed out (30 s) on one group of a *healthy* 3 s Valkey run. The search ordered a later command first, and learned of the conflict only at the earlier one's return |
| Also "the previous command has taken effect" | Passed that run. Timed out on 6 groups in 4.3M operations under faults, two of them with no unknown write. Did not finish a history of 3.1M operations with 24 clients per node in 150 s and 10 GB |
| Own search, certified by porcupine | That history: 4.5 s, 16 CPU-seconds, 640 MB. The 6 groups: under 1 s each |

The wrong guess was that unknown writes would be the cost. It was reads: replies that wait behind a
stalled write make dozens of reads concurrent, and porcupine tries their subsets.

The third version is still exhaustive. Its three rules were added together and not measured separately:

1. An operation that changes nothing is ordered as soon as it is legal.
2. A prefix is skipped if another had the same writes and data, and a superset of its reads.
3. Writes that keep all pending replies valid are tried first.

To keep the new code out of the trusted base, each interval is then narrowed to the point found and given
to porcupine. Narrowing adds no linearization, so a bug in the search can cause a false alarm but not a
false pass. The search agreed with unaided porcupine on 20,000 random histories of 12 operations; the
test runs 5,000.

## Two errors in the test itself

**Expiry.** An expiry was an event that had to be ordered by its deadline. That rejected a legal history:
a pipeline of INCR and GET, both sent before the session's deadline, was answered 2.5 s later because two
zones were down, and meanwhile another client read the old counter. Now the event has no upper bound, and
a read *sent* after the deadline must not see the value. An independent review found the new rule as
strict for early, late and undone expiry.

**A second wipe too soon.** Random schedules waited only for `/ready` after a wipe, which a learner
reported before it had replaced the lost replica. The next episode then damaged a second zone, which is
outside the promises, and Tercet refused service. The runner now also waits until no slot has a dead
replica.

## Making the load adversarial

- A cluster client leaves a deposed owner at once and so cannot see a stale read. Each client here stays
  with one node, and sends again every 200 ms while it is silent.
- With the lease check removed from the compute node, stale reads were caught in `partition-compute`, but
  not in `late-appends` or `pause-compute`: nearly every read waited behind a write. With a third of the
  clients read-only, `late-appends` caught them too (one run each). `pause-compute` did not, probably
  because the woken node reads the news of its fence within milliseconds.
- The longest gap between a slot's writes was 1.87 s on a healthy cluster at 5,000 operations per second,
  from the random choice of slots. One write per pipeline to the least recently probed slot made it 0.36 s.

## Bugs found

| Scenario | Bug |
|---|---|
| `fill-all-disks` | A script that had already deleted or expired something was aborted by DISKFULL at its next insert, and its first half committed |
| Random seed 18; now `leader-without-storage` and `leader-without-compute` | A controller leader kept its Raft quorum but heard only one zone's storage, and so never reassigned a failed node's slots |

One more run (seed 10, load average 150 on 32 cores) had a gap of 11.3 s on 3 of 128 slots. The logs show
the takeover complete after 4.0 s, followed by a handoff and a replica change of about 1 s each. No cause
other than the overload was found.
