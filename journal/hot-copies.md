# Hot keys are stored contiguously

**Problem.** A node has 350,000 hot keys, scattered among 33 GB. One read for each takes 39 s on three volumes of 3,000 IOPS, and the promise is 10 s.

## On separate machines

**Question.** One machine holds a hundredth of a replica set, whose disks then allow 22 reads per second. With 33 GB on each node, real links and thousands of reads per second, do loads reach
the disks' bandwidth, or do CPU time and the network limit them?
