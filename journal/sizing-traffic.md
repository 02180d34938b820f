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
