# The customer's size on separate machines

## Questions

One machine has one disk, one kernel and 125 GB, so it can hold neither 33 GB on each of six nodes nor separate links. Its takeovers with `population` are scaled down by 20.

1. **A tenth** (6 compute nodes, 200 GB, 150,000 operations per second). Does a takeover still take 0.3 s with 33 GB on a node, memory for a quarter of it, and separate disks and links?
2. **The customer's size** (60 compute nodes, 2 TB, 1.5M operations per second). What breaks only there, and where does the time go?
3. **Scaling.** Does a compute node among 100 serve 80% of what it serves among 6?
