# Clients that did not read filled the kernel's memory

Found by independent testing (model-run). Each such client held 4 MB in its socket, outside the node's budget and within its cgroup. The 768 connections of a node of 1 GiB could hold 3 GB.

**Cause.** The kernel accepts replies up to the maximum of `net.ipv4.tcp_wmem`, whether or not it can send them.

**Fix.** `TCP_NOTSENT_LOWAT` limits the unsent bytes to 128 KiB. A fixed `SO_SNDBUF` would also limit those in flight, and so the throughput to distant clients.

**Test.** `client_that_does_not_read_fills_little_of_the_kernel_memory`

**Cost.** `GET` of 10 MB on loopback ran at 1.9 to 2.6 GB/s, against 1.7 to 2.7 before (nine runs each, dev profile, busy machine).

**Remains.** The rest, and the buffers of unread requests, are not reserved.
