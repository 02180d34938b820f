# Own engine or lsm-tree

## Order of work

The design asks for a measurement of a library before writing an engine. The order was the reverse:
everything else waited for a working storage node, so the engine was written first and lsm-tree was measured
afterwards. That biases the decision toward what existed, so the numbers are given in full.

## Method

lsm-tree 3.1.14 (the tree inside fjall) with 16 KiB blocks, leveled compaction and otherwise default settings,
in a harness outside the repository. The key was slot, key hash, key, member hash and member. Two modes:
`ingest` sorts and deduplicates 64 MiB of records and uses sorted ingestion; `insert` uses the library's
memtable. fjall itself was not measured. The engine's figures come from

    cargo run --release -p tercet-engine --example engine_benchmark -- game --log-bytes 1010000000 --batch-size 2000

and the same with `distinct`. Both used the same generator. Three alternating runs each, on a 32-core
machine with a load average of 60 to 170, so only CPU times are meaningful. Ranges are over the three runs.

| | Engine | lsm-tree, ingest | lsm-tree, insert |
|---|---|---|---|
| `game`, flush, ns per record | 513-598 | 751-796 | 6,076-7,213 |
| `game`, compaction, ns per record | 353-412 | 593-686 | 689-888 |
| `game`, scan of all slots, CPU s | 0.32-0.38 | 0.76-1.04 | 0.78-1.21 |
| `distinct`, flush, ns per record | 411-434 | 1,221-1,433 | 6,034-7,472 |
| `distinct`, compaction, ns per record | 402-579 | 985-1,404 | 1,097-1,221 |
| `distinct`, scan of 800 MB, CPU s | 0.84-1.37 | 3.55-4.46 | 3.87-4.21 |
| WAL write of 300-400 KB, p50, ms | 1.5-3.8 | 0.6-1.2 | 0.6-1.5 |
| The same, p99 | 6.4-13.5 | 4.9-10.9 | 5.6-19.5 |
| The same, p99.9 | 13-21 | 18-41 | 11-64 |

The WAL rows decide nothing. Other jobs used the disk, neither side's background I/O was paced, and
the harnesses differ: the library's wrote zero pages to one file, while the engine's time includes encoding
and applying 4,000 entries, which is 0.5 to 1.8 ms of CPU per batch. Zero pages alone were 20% faster than
random ones (0.48 against 0.60 ms). WAL latency during compaction still needs a quiet machine.

## Decision

Keep the engine. With ingestion the library costs 1.5 to 2.8 times the background CPU and 2 to 4 times the scan
CPU, and its scan rate would have been enough for a 2 GB slot. What it lacks mattered more:

- It has no merge operator. The harness did less work than the engine: it neither folded hashes nor dropped a
  replaced key's members, and it could not store list deltas at all.
- It uses `std::fs` directly, so it cannot run on a simulated disk.
- The shared WAL, truncation, `ReadLog` and atomic snapshot installation would be ours in either case.
