# Traffic per operation

The sizing guide named no figure for traffic between zones, which clouds charge for. Bytes do not depend on the machine, so one
local run was enough: `tercet dev`, and `tercet-bench run --players 100000 --leaderboard-members 100000 --rate 20000 --duration 10s`.

| Counter, over 200,000 operations | Per operation |
|---|---|
| `total_net_input_bytes` of all compute nodes | 65 B |
| `total_net_output_bytes` | 276 B |
| `tercet_storage_appended_bytes_total` of one replica | 29 B, in 0.2 records |

TCP and TLS framing, acknowledgements and lease renewals are not included. Redis's replication stream was not measured; the guide
assumes one copy of about the log's size. Fetches go to the nearest replica, so the guide counts none between zones.

The 12% of operations that miss with a quarter resident come from one run with 300,000 players. A larger key space at the same
Zipf exponent has not been measured.

## Corrections

A trial of 40fbccf1 as a user found that the guide was too low in several figures. The guide now has the measured ones, or later measurements.

| Figure | Guide | Measured |
|---|---|---|
| Bytes of client traffic for each operation, with TLS and IP headers | 341 | 450 |
| Bytes between zones' nodes for each operation | 57 | 102, and [65](append-pacing.md#bytes-between-zones) since appends are paced |
| Cores for 1.5M operations per second | 56, which was for lease reads | 122, and about 90 since then |
| Rebuild of 200 GB | 17 minutes, from `--catch-up-rate` | 40 minutes |
| Bytes written for each byte logged, with incompressible values | 2.1 to 2.6 | 4.2 to 5.1 |
