# Hot keys are stored contiguously

**Problem.** A node has 350,000 hot keys, scattered among 33 GB. One read for each takes 39 s on three volumes of 3,000 IOPS, and the promise is 10 s.
