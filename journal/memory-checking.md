# Checking the unsafe code

## Problem

No tool checked the slab allocator, `ThinBytes`, `Entry`, the slot lock or the Lua binding.

| Option | Verdict |
|---|---|
| Miri | Not part of the stable toolchain, and it cannot run Lua's C code |
| AddressSanitizer | Needs a nightly toolchain and a second build of every dependency |
| Valgrind with client requests in the slabs | A freed block is the next one allocated, which hides most uses after free, and blocks have no red zones. Not built |
| Valgrind, with blocks or pages from the global allocator | Chosen. It runs the executables that `xtask test` has built |

Valgrind does not check Rust's aliasing rules or find data races, which Miri would.

## Findings

No error was found. `cargo xtask memcheck` takes 95 CPU-seconds, or 24 s on enough cores, without the build.

- The planted read of a freed page was missed at first, because Valgrind removes a load whose value is unused.
  That is why the task runs the planted errors every time.
- Six randomized tests of the slot table and one of the collector each took over 25 s, and are left out.
- The page pool's own test crashes under Valgrind 3.19, where rustix reads a vDSO that Valgrind has unmapped. It
  uses only anonymous mappings, in which Valgrind would see nothing.
