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

## Result

`tercet-bench suite population --cases silent-zone-3000 -- --players 1000000 --warmup 10s --online-percent 30`, in three alternating pairs of runs.
Both are development builds, on five cores of a machine with a load average of 60 to 90. No answer was wrong.

| Build | Recovery, s | Collateral, s | `TRYAGAIN` replies | Compute RSS, GB | Compute cores |
|---|---|---|---|---|---|
| bbda1998 | 5.05; 5.90; 5.65 | 0; 0.05; 0.10 | 1,271; 2,037; 1,399 | 5.1 | 0.56 to 0.64 |
| 4e1e07e8 | 0.55; 0.65; 2.00 | 0.20; 0.05; 1.45 | 15; 80; 81 | 6.0 | 0.78 to 0.88 |

The target of 0.5 s is missed. Slots are served after about 0.3 s, and the last first answer came after 0.54 to 0.78 s. The few refused fetches are probably those of new keys, since a successor does not know which keys are absent.
In the third run, the other slots were late for almost as long, so most of its time was not the takeover's.

## What fits in 16 GiB

`tercet-bench suite warming --cases online-30`, with one run each. A node has 33 GB, and one falls silent. Without any fault and with 10% online, 5% of the windows are late, because the disks are scaled down to 22 reads per second.

| Players online; memory; disks | Late in the 5 s before the fault | Recovery, s | Failed requests | The same with bbda1998 |
|---|---|---|---|---|
| 20%; 16 GiB; 3,000 IOPS | 5 s | 58 | 14,502 | 23,091 |
| 30%; 16 GiB; 3,000 IOPS | 5 s | 59 | 27,317 | 29,736 |
| 20%; 16 GiB; 16,000 IOPS | 2.1 s | 32.5 | 641 | Not run |
| 30%; 48 GiB; 3,000 IOPS; a silent zone | 0.9 s | 21 | 802 | Not run |

Two things stand in the way.

- **Logins.** With 10% online, fetches already take 40% of the volumes' reads. Twice the logins leave almost none, whatever the memory, unless all data is resident.
- **A node underestimates its own keys in use.** With 20% online they need 7 of the 9.3 GB, but had 5.2, while followed keys had 3.9. The sweep counts only resident keys that were used twice and within a minute, and eviction keeps that share low.
  Counting every key that was used within 5 minutes was rejected, since a bulk load would then displace the followed keys. The age of the evicted keys would be a better signal. It was not tried.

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
