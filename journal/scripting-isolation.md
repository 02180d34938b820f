# What a script leaves behind

## Outside its slot

A killed script is undone by reloading its slot, but its `FLUSHALL` had already logged the other slots. Going through
every command that a script or transaction may call gave three groups:

| Commands | Treatment |
|---|---|
| `PUBLISH`, `FLUSHALL`, `FLUSHDB` | Deferred until the slot's record commits. Meanwhile other slots read as empty |
| `READONLY`, `READWRITE`, `WAIT` in a script | No longer touch the connection |
| `CONFIG SET`, `ACL SETUSER`, `FUNCTION LOAD`, `CLIENT KILL` and others | Their replies depend on their effects, so they cannot wait. A rollback after one is `UNKNOWNOUTCOME` |

Refusing `FLUSHALL` in scripts would have been shorter, but breaks programs that work today. Making such a script
unkillable, as Redis does, does not help against the time limit or a lost slot.

## In the interpreter

- The collector's settings and the random seed were per state. Both now end with the script. Restarting the collector
  after every script would force a step each time, so `lua_gc` sets a flag.
- Patching `tostring` alone leaves a leak: a table hashes object keys by address, so the order of `pairs` reveals
  the address modulo several table sizes. Tables, closures and threads now have serial numbers, used for both.
- Libraries' top-level code and the parser ran on whichever stack called them. Each interpreter now has a stack for
  them, so no caller can get it wrong.
- A library's local variables still persist between calls, as in Redis. Running the top-level code for every call
  would cost up to its 500 ms limit. An aborted function now discards its interpreter.

## A sound binding

`check_string` returned a slice that a safe `pop` let the collector free.

| Option | Verdict |
|---|---|
| Copy each string | A copy of every argument of `redis.call` |
| Stop the collector while a string is borrowed | Garbage counts against the limit during a long `cjson.decode` |
| A pin count in the string's header, held by a guard | Chosen. It fits in padding, and saturates at 255 |

`LUA_USE_APICHECK` in release builds would have checked some indexes, but not pseudo-indexes or all operand counts,
and it would abort the node if Lua's own libraries broke a rule. The binding checks them itself.

The checks, pins and serial numbers together cost 9 to 13% of the interpreter's instructions; they were not measured
separately. These are per run, from callgrind on a release build of the `measure_script` example, whose host executes
no commands:

| Script | Before | After |
|---|---|---|
| `return 1` | 7,639 | 8,315 |
| Three calls of `redis.call` | 13,838 | 15,572 |
| `cjson` round trip of a small object | 31,042 | 33,902 |
