# Profile-guided optimization and fat LTO

**Problem.** No function has more than 7% of a compute node's profile on `game`. A breakdown by command found no
expensive one: at depth 16, the handlers of HGETALL and ZREVRANGE have 0.8% each, integer formatting 0.5%, and Lua's
two largest functions 0.9%. What remains is spread over code that each system call has evicted from the caches.

**Options.** Three builds of commit b66ab13, alternately, on a machine with up to 24% steal. Figures are CPU µs per
operation, as compute + storage.

| Case | Thin LTO, 4 units | Fat LTO, 1 unit | **Thin LTO and PGO** |
|---|---|---|---|
| `game`, depth 16 | 4.76 + 1.11, 4.67 + 1.09, 4.55 + 1.12 | 5.00 + 1.25, 4.43 + 1.11, 4.74 + 1.15 | 4.38 + 1.09, 4.12 + 1.07, 4.05 + 1.03 |
| `game`, depth 1 | 21.2 + 3.2, 18.4 + 2.8, 19.2 + 3.0 | | 18.1 + 2.8, 18.5 + 2.9, 17.6 + 3.1 |
| SET, depth 16 | 6.18 + 4.30 | | 5.56 + 3.95 |
| GET and SET, 1 thread, under 1% steal | 2.32 + 2.10 | | 2.08 + 1.72 |
| ZINCRBY, no steal | 6.65 + 1.35 | | 5.53 + 1.30 |

PGO saves about a tenth on compute, and fat LTO nothing. `cargo xtask dist` and `cargo xtask bench` use PGO, which
takes 5 minutes on 32 cores instead of 1.5. `cargo install` and the Dockerfile do not: they would need a committed
profile, which goes stale with each change and each compiler.

**Training** runs every command family on small values, `game` at two depths, and a takeover. It therefore includes
the measured workload, with other data. Code that it does not run keeps the ordinary inlining thresholds and is not
optimized for size. Import, TLS, backup and takeover times were not measured on this build.

**What failed.** The benchmark kills its nodes, so they write no profile at exit. LLVM's continuous mode maps the
counters to the file, but `llvm-profdata` rejected those files as truncated until value profiling was disabled.
