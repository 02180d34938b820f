# Use and memory limit the hot set

**Problem.** The lists were limited to 14% of a node's resident data. With 30% of the players online, a takeover took 11.4 s although the successors had free memory, and 0.45 s once the flag was raised.

## Options

| Rule | Verdict |
|---|---|
| A higher percentage | It fails in the same way at the next size |
| Keys whose use for each byte exceeds a threshold | Not built. A session of `game` that is used every 100 s is worth 80 times as much as a saved game of `population` with 30% online, so this keeps all of `game` too |
| End the list where the curve of misses flattens | Not built. The idle times give that curve, but its slope at 4 minutes is the same for both workloads, because players log out. That is calculated |
| Admit a key only if its last two uses were within 2 minutes | Not built. By calculation it would cut the hot set of 25M `game` players from 28 to 10% of the data. An entry has no bit left for it, and eviction needs the present meaning of the reference bit |
| **Every key that was used twice, and last within 5 minutes, up to 45% of `--max-memory`** | Chosen. It was already the rule for data that is not all resident. The flag remains as a limit |

## Cost

`game` at 30,000 operations per second on three compute nodes, with development builds on five cores of a shared machine. Each figure is from one run.

| Players; time under load | Compute RSS, GB: 14%; no limit | Compute cores: the same |
|---|---|---|
| 200,000; 170 s | 0.73; 0.87 | 1.37; 1.58 |
| 2.5M; 320 s | 3.37; 3.78 | 1.37; 1.57 |

## Small keys come first

A node whose own keys in use filled its memory followed nothing. Yet in `population`, the keys up to 8 KiB are 12% of the bytes and get 85% of the operations.
They now precede the node's own keys between 8 KiB and 2 MiB. Larger own keys keep their rank, since one read does not restore them.

Eviction does not know sizes, so it makes that room by recency. Visiting keys in proportion to their size was not tried.
