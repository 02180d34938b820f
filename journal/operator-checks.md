# Following the manual as an operator

The tests check each procedure alone. This run did them in sequence on one cluster with credentials and
no capabilities, under `game` load, with Prometheus scraping it.

| Step | Result |
|---|---|
| Open a data directory and a backup from protocol version 1 | The key and the ACL user were kept |
| Cut over from three Valkey primaries at 15,000 ops/s | 246 ms; 155,227 keys, no difference |
| Add and drain a storage node at 3,000 ops/s | No failed or wrong reply |
| Restart all nine nodes, zone by zone | 127 `MOVED`; no failed or wrong reply |
| Archive to SeaweedFS through the last two steps, `FLUSHALL`, restore to 0.2 s earlier | The same 161,852 keys by count; the three large leaderboards were identical |
| The dashboard's 29 queries | Each returned data |
| Kill storage in two zones | `tercet status` named both nodes, and four alerts became pending |
| Search logs and command lines for three secrets | None found |

## Defects found

- **A drained and stopped storage node left the cluster `degraded` for ten minutes**, which also blocked the
  next rolling restart. It now stays `drained`. A compute node still shows as `down`, because SIGTERM also
  drains it, and a restart that fails must be noticed.
- **A missing `--credentials` was reported as "no controller leader answered"**, since connections are retried
  silently. So were a foreign certificate and a protocol mismatch. The caller now logs the cause, at most once
  in 10 s.
- Password files had two readers, and only one ignored trailing spaces.
- The tests needed micromamba. py-rattler installs the same packages with the Python that they need anyway.

## Two cores

The tests ran under `taskset` on two cores: the release build in 21 minutes, and later the development
build of b2d9bc4. The ignored tests and the doctests did not. Two tests failed for reasons unrelated to timing:
`COMMAND DOCS` metadata, and a bound on Pub/Sub connections.

`scrubber_repairs_corrupt_block` failed once, through a bug in the test. It wrote at offset 100,000 of every
run, which extended a shorter one. Recovery rightly rejected that file and rebuilt the node, so the scrubber
found nothing. The test now damages only runs in which that offset is in a data block.
