# Some tests passed whatever the product did

- **Symptom:** a test of a bug that depends on timing only printed its outcome. Three passed without any service: a write acknowledged by one zone, or
  an outage that never ended, counted as the known failure or as none. Three tests of CPU time were repeated until one sample passed.
- **Fix:** a known failure is either expected in every run, or has a hard limit (`KnownLimits`). The CPU tests assert `offloaded_steps` and the sizes of
  replies and records, and their limits on time are benchmarks.
- **Limits:** one run of a debug build, with a load average of about 60 on 32 cores.

| Quantity | Target | Measured | Hard limit |
|---|---|---|---|
| Time without writes while both remaining replicas lag | 10 s | 25.7 s | 120 s |
| Time until the last key of a cold slot is served on slow links | 10 s | 14.3 s | 120 s |
| A read of an idle slot in a drain with large writes | 1 s | 4.0 s | 30 s |
| KEYS behind stalled clients, which disconnect after 10 s (70 s if they stay) | 10 s | 10.3 s | 60 s |
| KEYS with a silent replica | 50 ms | 55 ms | 10 s |
| Refusals of DBSIZE after a move | 0 | 4.4 s | 20 s |
| Read p99 with a slow zone | 250 ms | 301 ms | 5 s |
| Read p99 of other slots after a zone's loss | 1 ms | 14 ms | 2 s |
| Event loop's time for a pattern against a script's long channel | 50 ms | 380 ms | 5 s |
| Peak memory with 200 writers of large values | 205 MB | 303 MB | 685 MB |
| Peak memory for HLEN of a hash above the limit | 200 MB | 287 MB | 700 MB |
| Copies of a renamed stream on a storage node | 3 | 2 | 8 |
| Shortfall of a TTL after a pause of 5 s | 0 | 2.9 s | 15 s |
