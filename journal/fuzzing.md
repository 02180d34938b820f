# Fuzzing the parsers

Random changes to a WAL or run file only ever test its checksum, which the engine's tests already do. These
two targets therefore change the sample directory and recompute the checksums. That models a bug in the
writer, or bad memory. Each execution recovers, scans and compacts, so they are slow.

Each target ran for 60 s on one core of a busy machine, with AddressSanitizer.

| Target | Executions | Finding |
|---|---|---|
| `resp` | 554,990 | None |
| `rdb` | 94,322 | None |
| `internal_message` | 679,248 | None |
| `wal` | 4,374 after the fix | After 180: a record with the wrong LSN made recovery panic, so the node would never start or rebuild. It now counts as corruption |
| `run_file` | 8,675 after the fix | After 2,180: a length field caused an allocation of 3.5 GB. Block lengths are now bounded by the file and by LZ4's ratio, and the directory is validated |

A minute is a smoke test. For the last two targets it covers changes of only one or two bytes.

After the JSON parser and the stream codec had changed, two targets ran for 120 s each, with debug assertions and without AddressSanitizer: `json` made 4,865,409 executions and `rdb` 2,531,029,
without a finding. `rdb` had stopped compiling, because no routine build includes the fuzz targets.
