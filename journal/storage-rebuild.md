# Rebuilding a storage node

**Problem.** A node copied 84 MB/s, so 200 GB took 40 minutes with two copies. The target is 10 minutes, with write p99 within twice the healthy figure.

Snapshots now travel as compressed blocks, in up to four requests for each peer, and arrive confirmed. Copies tolerate twice the normal latency of WAL writes.
