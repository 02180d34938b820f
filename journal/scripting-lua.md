# Embedding Lua

## Problem

Scripts need Lua 5.1 exactly, and come from clients. Comparing lua-src 551.1.1 with Valkey's copy showed that
upstream lacks the fixes to the parser, the lexer and `unpack`, loads bytecode, and has no read-only tables.
Both copies recurse without limit in pattern matching. A count hook cannot interrupt a library function, so
`string.find` with an exponential pattern would stop an event loop and cause a takeover.

## Getting a patched interpreter

| Option | Verdict |
|---|---|
| Commit all of Lua | Hides about 30 small changes in a whole interpreter. Not built |
| A `[patch]` crate that replaces lua-src | Still needs the sources from somewhere. Not built |
| Find lua-src with `cargo metadata` in the build script | Resolves, and may download, the whole workspace. Not built |
| mlua-sys with `external`, and our own build of lua-src's files | Chosen |

lua-src does not expose its directory. The build script compiles it once at `-O0` with `-MMD` and reads the
path from a dependency file. Each patch must match exactly once, so an upstream change fails the build.
`-fwrapv` replaces the separate signed-overflow patches.

## Errors are Rust unwinds

Any allocating Lua call can raise an error once there is a memory limit, and `longjmp` over a Rust frame with a
destructor is undefined. mlua guards against that with a protected call around such operations. Instead,
`LUAI_THROW` and `LUAI_TRY` call `resume_unwind` and `catch_unwind`. Native libraries then use ordinary `Vec`s.
The costs: a raised error is slower (last row below), and the binary must abort from a panic hook, not through
`panic = "abort"`. The mlua variant was not built, so its cost is unmeasured.

## Interrupts

The interpreter decrements a budget at each jump and call, and in the loops of `string` and `table` functions;
long strings are charged by size. Every 512 units it reads the clock, and after 100 µs calls the host. After an
abort the budget stays at zero, so the first jump or call after a `pcall` raises again.

Not interruptible: compilation (hence the 4 MiB source limit), and a single copy, hash or collection of up to the
heap limit. A loop over an uncharged linear-time function, such as `tonumber` on a huge string, polls only every
few hundred iterations.

## Cost

Instructions per EVALSHA with two keys and two arguments, by callgrind over 2,000 runs. Tercet is
`examples/measure_script` (this crate at opt-level 3, glibc's allocator). Redis 7.2.11 is everything under
`evalShaCommand`. Tercet's figure excludes the host's work (ACL, slot check, coroutine switch), which Redis's
includes, so this shows only that the interpreter is not a bottleneck.

| Script | Tercet | Redis |
|---|---|---|
| `return 1` | 6,571 | 9,516 |
| Four `redis.call('ECHO', ...)` | 13,377 | 21,939 |
| A loop of 1,000 additions | 90,008 | 107,849 |
| `cjson` round trip of a small object | 36,191 | 49,227 |
| `pcall(error, 'x')` | 39,015 | 11,148 |

The profile of the second row is flat: string interning leads with 9%.

## Wrong guesses

- Replacing Lua's string hash outright looked harmless. It changed the order of `pairs`, and so the bytes from
  `cjson.encode` and `cmsgpack.pack`; a Tcl test caught it. Strings under 32 bytes now keep the original hash.
  Longer ones, which the original only samples, are hashed in full.
- Reserving a safety margin with `lua_checkstack` broke `redis.call(..., unpack(t))` with 7,999 elements, because
  that function refuses to pass 8,000 slots. Native code now grows the stack by its own function.

## FUNCTION on a cluster

Libraries are cluster-wide, but redis-py sends `FUNCTION LOAD` to every node, and all but the first would reply
"already exists". Accepting every identical reload would lose an error that Redis's tests expect. So a library or
deletion records the process that made it, and only other processes treat a repeat as success.
