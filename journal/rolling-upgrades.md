# Rolling upgrades

**Problem.** Both upgrades so far needed a full stop. Messages are positional postcard encodings of internal types, the handshake checked a
version that nothing then used, and no test noticed when a field was inserted or a variant removed.

## One version for the cluster

| Option | Verdict |
|---|---|
| Negotiate a version for each connection | Not enough. Deltas are encoded once for all sessions, sessions are relayed, Raft entries must apply identically, and effects outlive every connection |
| Raise the version when the last node has been upgraded | It would end the option to roll back at the moment when the new release first carries all the load |
| **One version in the topology, raised by a command** | Chosen. It is a key of the existing map, so no snapshot or delta changed |

The leader needs each process's highest version. Storing it with each registration would change replicated types, and would still miss tools and
controllers. The handshake already carried it, so the leader looks at its open connections. A node without one counts as outdated, unless it is drained.
There is no `--force`: a node that is down is started, drained or replaced.

The check and the commit are not atomic, so an old binary can connect in between. Two rules make that harmless. A sender compares the version with
its peer's before each message, which is one relaxed load. A process that receives a topology of a version that it lacks exits.

**An old binary on a newer disk.** The first design, which was not built, wrote the version to a marker file in each data directory. It has a hole: a compute node can learn
of the raise first, and send a new opcode to a storage node whose marker is still old. The old binary would then call its WAL corrupt and quarantine it.
A storage node cannot serve without the controllers anyway, so it now gets the topology before recovery, and there is no marker. A controller
finds the raise in its own log, before the entries that it could not decode.

The handshake is not authenticated, so a refusal ends only a tool or a node that has no topology yet. Otherwise one forged header could end a serving node.

## Fields

| Option | Verdict |
|---|---|
| A self-describing format, or Protocol Buffers | Not built. It adds tags to the append path, and the stored types would still need other rules |
| A map of tagged extensions in each report | Not built. Each new field would need its own accessor and encoding |
| **Ignore trailing bytes, and read missing ones as zero** | Chosen. postcard encodes `None`, 0, `false` and an empty value as one zero byte, so this is a decoder of 25 lines, and no byte on the wire changed |

That covers the last struct of every message, which includes both reports. The rows of the status are in the middle of theirs, and got length prefixes.
Padding is limited to 64 bytes: without the limit, a false length would produce zeros until memory ends.

## Golden tests

Hand-written samples need one for each of several hundred variants and fields, and cannot name private types from one place. A `Deserializer` that
generates values visits every variant at every path, including openraft's, and writes the schema as it goes.

A field in a stored struct also only adds a line, and is not compatible. So the generator tracks whether bytes follow a struct, and
if so records its field count. Effects and records have hand-written layouts: commands produce their samples, and an opcode without one fails the test.

Not frozen by bytes: what the engine writes into a run's blocks, which tuning may change. The fixtures show that the reader accepts earlier files, and the
upgrade test that this release opens the next one's.

## The test

`cargo xtask upgrade` copies the sources, applies nine insertions, and builds them with another package version, so the dependencies are reused. A `cfg` would have
put the demonstration in the product's files, and a patch would conflict with every variant that somebody appends.

On a machine with a load average of 80, the build took 53 s and the cluster 52 s: 31 restarts of single nodes under three clients that check every reply.

With the gate of the new command removed, the test fails: the first upgraded node never becomes ready, because the old leader closes its session.
