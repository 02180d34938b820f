# Reads that are confirmed within the owner's zone

## Problem

A quorum read takes a round trip between zones, 1.8 ms at the median, and the target is under 1 ms. A lease read trusts one machine's
clock, which hypervisors stop. An [earlier prototype](frozen-clocks.md) asked only the local replica, and served stale reads after a pause of the zone.

## The rule

The local replica's grant carries its `--host` and its monotonic clock. It confirms a read if the hosts differ, and if the same time, less than
a lease, has passed on both clocks since a *baseline*: a grant that arrived before the owner sent the renewal that a quorum last granted.
Both round trips count against the tolerance of 2 ms.

| Part of the rule | Without it |
|---|---|
| Different hosts | One pause stops both clocks |
| The clocks agree | Two pauses of any length hide the takeover, if less than a lease passes on each clock |
| The round trips are short | A replica that resumes later than its owner answers late by exactly the difference, which hides it |
| The baseline precedes the renewal | A pause between the sends of one renewal precedes the baseline, and goes unseen |

The model has a counterexample for each row, and so has the simulator.

## Wrong guesses

- The first model had 6 ticks and absolute times, and passed 31 GB without ending. Three ticks show every counterexample, with 2.4 million states.
- The first two simulator scripts for the baseline passed without it, because the remote replicas' fences arrived on the append connections
  together with their grants. The script now freezes the owner after a reconnection, before those connections are open.
