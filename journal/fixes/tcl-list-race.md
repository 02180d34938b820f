# A test of the Tcl suite assumed an order between two connections

`conformance::tcl_list` failed once, and its output was lost. The node's logs showed that the unit had run to its end in the usual time, so one assertion
had failed without a wait. 172 further runs passed, some with the compute node paused at random.

"BRPOPLPUSH does not affect WATCH while still blocked" sends EXEC on one connection and, without reading the reply, LPUSH on another. It expects EXEC to execute first.
The same sequence in a loop, on a loaded machine, executed LPUSH first in 9 of 10,436 rounds. Both orders are linearizable, since the requests are concurrent. That is the
likely cause, but it is not proven.

The test now reads the reply to EXEC first. "BRPOPLPUSH with multiple blocked clients" had the same assumption, and now waits until its first client is blocked.
Valkey's copy of the suite has added waits to both tests. No assertion changed.
