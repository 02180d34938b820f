# When the controller persists disk marks

`rollback-without-witness` failed once with 266 linearizability violations. It rolls one disk back while all compute
nodes restart and the only other copy of the last writes is paused, so the controller is the only witness. The leader
persisted the marks every 5 s, and compared a registering disk only with the persisted one. Earlier runs had passed
by timing. In this one the copy (1.8 s after the election) and the rollback (4.9 s) fell into one interval. The disk
was not found stale, and voted once the paused node was recorded as down.

A shorter interval would only narrow the window, at the cost of constant Raft writes. Instead, the leader commits
the reported marks in the same Raft entry as a storage registration, ahead of it.

`rollback-before-mark-record` makes the timing deterministic: 3 of 3 runs lost writes before, and 0 of 3 after.

Still undetected by the controller: a rollback of only the writes since the last report (250 ms), or of the last
5 s if the leader changed too. Losing them also takes the failure of every compute node that saw them, and a second zone.
