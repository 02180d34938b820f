# How long a former owner lists a slot

**Problem.** A node listed the slots that it had owned in the 10 minutes before a scan's first call to it. A client that scans one node after
another takes longer than that for a large data set. With a drain between the calls and a wait of 12 minutes, a scan omitted the drained node's keys,
without an error. The node cannot see when the client began, because the first cursor is 0 on every node.

| Option | Result |
|---|---|
| A longer constant | 4 billion keys at an assumed 5,500 a second (the default COUNT, one round trip each) take 8 days. With such a constant, every rolling restart would duplicate all keys for over a week |
| Count each node's first calls, and list while another node is ahead | A scan of a single node cancels the count of a scan that still runs |
| List while any node has answered a SCAN recently | A periodic scan keeps that true for ever, and a pause between two nodes makes it false |
| Extend the window by the time that this node's own scan has taken | A drained node has nothing of its own to scan |
| **30 minutes, plus the longest recent scan of one node for each other node** | Fast scans see duplicates for 46 minutes with 3 nodes and 8.4 hours with 60. Slow scans extend the window only as far as they need |

Only the last was built. Durations are rounded up to 8 minutes times a power of two. Each such level has its own key in the controllers' metadata, so a
report never lowers another, survives a rolling restart, and is written at most once per its duration. Scans below 8 minutes write nothing.
Earlier releases ignore these keys and backups skip them, so no cluster version is needed.

**What remains.** A client that pauses between nodes for over 30 minutes in all, beyond the time that it is granted for each node, is indistinguishable from a new scan.

**Test:** `slow_scan_lists_slots_that_moved_long_before_it_reaches_their_former_owner` shifts the nodes' wall clocks by 25 minutes, 2 days and 21 days.
