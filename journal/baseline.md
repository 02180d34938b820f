# The baseline

The tag `baseline` is commit `b4b2cd1e7f90bec2bffcb63f0fb7e694f36a286f`. Later versions are measured against it.

It ran `game` at peak load through the real write path, and lost nothing on nine separate machines in two power
losses of all storage nodes (3,143,800 operations checked). It loads a slot whole before serving it.

It is not the first commit with the whole first milestone: the README, the guarantees page and the 10-minute run
came later. By then takeover was already on demand, and a later tag would have left no full replay to compare with.

| Reference cluster, three runs each | `baseline` | Later |
|---|---|---|
| Outage after kill -9 at peak load; 1M players, boards of 2M members | 4.61, 4.65, 5.36 s | 0.44, 0.47, 0.49 s (81c2a30) |
| `game`, closed loop, depth 1, thousand operations per CPU-second | 37.9 (36.1-39.3) | 38.1 (33.3-41.4) (df5aae1) |
| One node, 8 threads, depth 16, thousand operations per second | 935 (856-936) | 1,731 (939-1,756) (df5aae1) |
