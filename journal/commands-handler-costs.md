# Handler costs beside Valkey's

## Problem

No read may be slower than Valkey's. Network costs hide a slow handler on small values, so handlers were timed alone:
`cargo run --release -p tercet-differential --example handler_costs`, against Valkey 9.1's `INFO commandstats`.

The machine had a load average above 50 on 32 cores. Times are wall-clock, best of 3, and unchanged Valkey commands
moved by up to a factor of 2 between the two runs. They locate outliers and prove nothing else.

## Changes

Each change affects only its own row.

| Command | Before | After | Valkey (second run) | Change |
|---|---|---|---|---|
| SORT BY nosort LIMIT 0 10, 100,000 elements | 319 µs | 1.5 µs | 2.0 µs | Read only the requested range. |
| BITCOUNT, 250 KB | 20.7 µs | 5.9 µs | 5.4 µs | Run-time dispatch to AVX2 and POPCNT. |
| PFCOUNT of two keys | 25.7 µs | 8.4 µs | 13.6 µs | Vectorizable unpacking, and 8 histograms instead of 1 (not timed separately). |
| PFMERGE | 32.9 µs | 5.9 µs | 4.1 µs | Vectorizable unpacking and packing. |
| SUNION, 100,000 and 100 members | 26.4 ms | 7.2 ms | 27.2 ms | Hash only the members of the smaller sets. |
| ZREVRANGE of 50 with fractional scores | 9.5 µs | 2.6 µs | 6.7 µs | Grisu2 in 64-bit arithmetic; the first version divided 128-bit numbers per digit. |
| INCRBYFLOAT | 2.65 µs | 2.63 µs | 1.5 µs | Parse short decimals with one division. **No gain, so removed.** Probably the stored 17-digit value, which it does not cover, dominates. |

## Second round

One run before and two after, on the same loaded machine, which has AVX-512.

| Command | Before | After | Valkey (three runs) | Change |
|---|---|---|---|---|
| INCRBYFLOAT | 1.81 µs | 0.37, 0.46 µs | 0.98 to 1.22 µs | One 128-bit division parses up to 38 digits, which covers the stored value; `itoa` formats (not timed separately). |
| BITCOUNT, 250 KB | 5.3 µs | 1.7, 1.8 µs | 4.4 to 4.9 µs | Dispatch to AVX-512 VPOPCNTDQ. Other CPUs gain nothing. |
| SUNIONSTORE, 100,000 members | 24.8 ms | 14.0, 9.6 ms | 11.4 to 14.1 ms | Clone the largest source, unless it is the destination. |
| PFMERGE | 4.4 µs | 3.5, 3.9 µs | 3.1 to 3.7 µs | Dispatch to AVX-512 VBMI. |
| Sparse PFADD, no change | 542 ns | 342, 369 ns | 331 to 405 ns | Skip up to 8 one-byte runs per step. |
| Sparse PFADD, new element | 963 ns | 816, 1,161 ns | 396 to 486 ns | The same change. No measurable gain. |
| BITPOS, 1 MB | 43 µs | 48 µs (one run) | 37, 44 µs | Compare 256-byte blocks. **No gain, so removed.** |

## Still slower than Valkey's handler

- PFADD of a new element to a sparse sketch (1.8 to 2.4 times) copies and logs the whole sketch, at most 3,000 bytes.
- BITPOS over 1 MB (1.1 to 1.2 times).
- GET of a random key showed 477 ns against 163 ns, and several other commands below 1 µs showed ratios of 1.1 to 2.4.
  Valkey prefetches a pipeline's keys outside the time that it reports, and this harness prefetches nothing and reads
  its arguments from cold memory. Use `tercet-bench` for such commands.
