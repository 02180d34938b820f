//! The cases of each suite, as flags of `tercet-bench compare`.

use crate::experiment::System::{self, *};

/// A name, the systems that run it, and its flags.
pub(super) type Case = (&'static str, &'static [System], &'static str);

const ALONE: &[System] = &[Tercet];
const PEERS: &[System] = &[ValkeyDurable, RedisDurable, ValkeyAsync, RedisAsync];
const WITH_ASYNC: &[System] = &[Tercet, ValkeyAsync, RedisAsync];
const WITH_DURABLE: &[System] = &[Tercet, ValkeyDurable, RedisDurable];
const WITH_MEMORY: &[System] = &[Tercet, ValkeyMemory, RedisMemory];
const WITH_REPLICATED: &[System] = &[Tercet, ValkeyDurable, RedisDurable, ValkeyAsync, RedisAsync];

/// Each rate puts the surviving nodes at peak load. Slot 10845 holds `leaderboard:0`.
#[rustfmt::skip]
pub(super) const RECOVERY_CASES: &[Case] = &[
    ("crash", WITH_ASYNC, "--fault kill:owner-0@5s"),
    ("silent-machine", WITH_ASYNC, "--fault pause:owner-0@5s"),
    ("silent-zone", ALONE, "--fault pause:leader-zone@5s --rate 200000"),
    ("board-owner", ALONE, "--fault kill:owner-10845@5s --env TERCET_MAX_TOTAL_LOAD_RATE=1MB"),
    ("size-1GB", ALONE, "--fault kill:compute-0@5s --ballast 1GB"),
    ("size-8GB", ALONE, "--fault kill:compute-0@5s --ballast 8GB"),
    ("size-33GB", ALONE, "--fault kill:compute-0@5s --ballast 33GB"),
    ("random-pauses", ALONE, "--random-pauses 100ms --packet-loss 1 --rate 300000 --duration 30m"),
];

#[rustfmt::skip]
pub(super) const POPULATION_CASES: &[Case] = &[
    ("crash-3000", ALONE, "--fault kill:owner-0@5s --disk-iops 3000"),
    ("silent-machine-3000", ALONE, "--fault pause:owner-0@5s --disk-iops 3000"),
    ("silent-zone-3000", ALONE, "--fault pause:leader-zone@5s --disk-iops 3000"),
    ("doubling-3000", ALONE, "--resize 12/3@5s --disk-iops 3000 --duration 4m"),
    ("restart-3000", ALONE, "--fault terminate:owner-0@5s+0s --disk-iops 3000 --duration 4m"),
    // Ten times the usual writes, and over twice the disk's bandwidth, until the fault.
    ("burst-silent-zone", ALONE, "--fault pause:leader-zone@10s --disk-iops 3000 --duration 70s \
        --background '--duration 10s --rate 15000 --pipeline 16 --keys 100000 --value-size 1000 --command \"SET burst:<key> <random>\"'"),
    ("crash-16000", ALONE, "--fault kill:owner-0@5s --disk-iops 16000 --disk-bandwidth 1GB"),
    ("silent-zone-16000", ALONE, "--fault pause:leader-zone@5s --disk-iops 16000 --disk-bandwidth 1GB"),
    ("doubling-16000", ALONE, "--resize 12/3@5s --disk-iops 16000 --disk-bandwidth 1GB"),
    ("quarter-crash", ALONE, "--fault kill:owner-0@5s --disk-iops 3000 --memory-percent 25"),
    ("quarter-silent-zone", ALONE, "--fault pause:leader-zone@5s --disk-iops 3000 --memory-percent 25"),
    ("quarter-doubling", ALONE, "--resize 12/3@5s --disk-iops 3000 --memory-percent 25 --duration 4m"),
];

/// The nodes compute-0 and compute-1 are each other's successors, as are compute-3 and compute-4.
#[rustfmt::skip]
pub(super) const WARMING_CASES: &[Case] = &[
    // No slot is affected, so the collateral is the time that misses on scaled disks make late.
    ("baseline", ALONE, "--fault pause:controller-0@5s+1ms"),
    ("cold-node", ALONE, "--fault kill:compute-0,compute-1@5s"),
    ("cold-zone", ALONE, "--fault kill:zone-a@5s --fault kill:compute-1,compute-4@5s+0s --duration 2m"),
    // A storage node replays its memtable from the WAL.
    ("cold-cluster", ALONE, "--fault kill:compute,storage@5s+0s --duration 3m --scaled-env TERCET_MEMTABLE_SIZE=64MiB"),
    ("node-takeover", ALONE, "--fault kill:compute-0@5s"),
    ("node-restart", ALONE, "--fault kill:compute-0@5s+0s --duration 2m"),
    ("node-return", ALONE, "--fault pause:compute-0@5s+15s"),
    ("zone-takeover", ALONE, "--fault kill:zone-a@5s --duration 2m"),
    ("zone-restart", ALONE, "--fault kill:zone-a@5s+0s --duration 3m"),
    ("zone-return", ALONE, "--fault pause:zone-a@5s+40s --duration 2m"),
    // All data is resident in 128 GiB.
    ("online-30-128GiB", ALONE, "--fault pause:leader-zone@5s --online-percent 30 --node-memory 128GiB"),
    ("online-30-48GiB", ALONE, "--fault pause:leader-zone@5s --online-percent 30 --node-memory 48GiB"),
    ("online-30-16GiB", ALONE, "--fault pause:compute-0@5s --online-percent 30"),
];

#[rustfmt::skip]
pub(super) const LAUNCH_CASES: &[Case] = &[
    ("game", ALONE, "--players 20000000"),
    ("population", ALONE, "--population --players 1000000"),
];

#[rustfmt::skip]
pub(super) const REBUILD_CASES: &[Case] = &[
    ("empty-disk", ALONE, "--fault wipe:storage-0@15s+0s"),
    ("restart", ALONE, "--fault kill:storage-0@15s+0s"),
];

/// In each case, one request or pipeline for every connection takes longer than the clients' timeout.
#[rustfmt::skip]
pub(super) const OVERLOAD_CASES: &[Case] = &[
    ("commands", ALONE, "--connections 10000"),
    ("pipelines", ALONE, "--connections 5000 --pipeline 16"),
    ("scripts", ALONE, "--connections 1000 --command 'EVALSHA \"for i = 1, 1e5 do end return 1\" 1 key:<key> => 1'"),
    ("large-writes", ALONE, "--connections 1000 --keys 1000 --value-size 100000 --command 'SET key:<key> <value> => OK'"),
];

macro_rules! with_string_reads {
    ($flags:literal) => {
        concat!(
            "--compute-nodes 1 --storage-nodes 3 --compute-threads 4 --duration 4s --keys 12000000 \
             --setup 'SET key:<key> <value>' --command 'GET key:<key> => <value>' ",
            $flags
        )
    };
}

#[rustfmt::skip]
pub(super) const COLD_CASES: &[Case] = &[
    ("cold-node", ALONE, "--compute-nodes 1 --storage-nodes 3 --compute-threads 4 --players 6000000 --zipf 0 --leaderboard-members 100 \
        --rate 25000 --threads 2 --cold --env TERCET_MAX_LOAD_RATE=1MB"),
    ("cold-get", ALONE, with_string_reads!("--cold --env TERCET_MAX_LOAD_RATE=1MB")),
    ("resident-get", ALONE, with_string_reads!("")),
    // The data takes 15.5 GB when all of it is resident.
    ("quarter-memory", WITH_ASYNC, "--players 15000000 --rate 300000 --warmup 20s --duration 20s --env TERCET_MAX_MEMORY=645MB"),
];

#[rustfmt::skip]
pub(super) const TAKEOVER_CASES: &[Case] = &[
    ("crash", WITH_ASYNC, "--fault kill:owner-0@2s"),
    ("pause", WITH_ASYNC, "--fault pause:owner-0@2s"),
    ("zone-loss", WITH_ASYNC, "--fault kill:leader-zone@2s"),
    ("zone-freeze", ALONE, "--fault pause:leader-zone@2s"),
    ("partition", ALONE, "--fault partition:owner-0@2s"),
    ("size-1GB", ALONE, "--fault kill:compute-0@2s --ballast 1GB"),
    ("size-8GB", ALONE, "--fault kill:compute-0@2s --ballast 8GB"),
    ("size-33GB", ALONE, "--fault kill:compute-0@2s --ballast 33GB --duration 30s"),
    ("tail-distinct", ALONE, "--fault kill:owner-0@2s --log-tail distinct"),
    ("tail-overwrite", ALONE, "--fault kill:owner-0@2s --log-tail overwrite"),
    ("tail-zset", ALONE, "--fault kill:owner-0@2s --log-tail sorted-set"),
    ("tail-list", ALONE, "--fault kill:owner-0@2s --log-tail list"),
    ("30M-members", ALONE, "--fault kill:owner-0@2s --log-tail sorted-set --log-tail-members 30000000 --log-tail-size 0B"),
    ("drain", ALONE, "--fault terminate:compute-0@2s"),
    ("rolling-restart", ALONE, "--duration 60s --fault terminate:compute-0,compute-3@2s+0s --fault terminate:storage-0,storage-3,controller-0@12s+0s \
        --fault terminate:compute-1,compute-4@20s+0s --fault terminate:storage-1,storage-4,controller-1@30s+0s \
        --fault terminate:compute-2,compute-5@38s+0s --fault terminate:storage-2,storage-5,controller-2@48s+0s"),
    ("memory-limit", ALONE, "--fault kill:zone-a@2s --duration 30s --leaderboard-members 100000 --env TERCET_MAX_MEMORY=346MB"),
];

macro_rules! with_slow_onset {
    ($fault:literal) => {
        concat!(
            "--players 500000 --leaderboard-members 500000 --rate 100000 --connections 3000 \
             --threads 4 --wait-for-successors --duration 20s --fault ",
            $fault,
            ":zone-a@1s"
        )
    };
}

#[rustfmt::skip]
pub(super) const LATENCY_CASES: &[Case] = &[
    ("healthy", ALONE, ""),
    ("zipf-0.7", ALONE, "--zipf 0.7"),
    ("zipf-1.2", ALONE, "--zipf 1.2"),
    ("disk-faults", ALONE, "--phase healthy@0s \
        --phase stalled@40s --fault stall-disk:zone-a@40s+60s --phase catch-up@100s \
        --phase slow@120s --fault slow-disk:zone-a@120s+40s \
        --phase flapping@160s --fault stall-disk:zone-a@163s+3s --fault stall-disk:zone-a@169s+3s --fault stall-disk:zone-a@175s+3s \
        --fault stall-disk:zone-a@181s+1s --fault stall-disk:zone-a@183s+1s --fault stall-disk:zone-a@185s+5s \
        --phase recovered@195s \
        --phase stalled-again@220s --fault stall-disk:zone-a@220s+60s \
        --phase second-failure@280s --fault kill:storage-1@280100ms"),
    // A node in the slow zone has 420 writes in flight until its slots have moved.
    ("slow-zone", ALONE, "--connections 6000 --phase healthy@0s \
        --phase onset@20s --fault delay:zone-a@20s+40s --phase slow@23s --phase return@60s \
        --phase lossy-onset@140s --fault lossy-delay:zone-a@140s+40s --phase lossy@143s --phase return@180s \
        --phase flapping@260s --fault delay:zone-a@260s+3s --fault delay:zone-a@266s+3s --fault delay:zone-a@272s+3s \
        --fault delay:zone-a@278s+3s --fault delay:zone-a@284s+3s --fault delay:zone-a@290s+3s"),
    ("slow-onset", ALONE, with_slow_onset!("delay")),
    ("lossy-onset", ALONE, with_slow_onset!("lossy-delay")),
    ("background", ALONE, "--phase none@0s \
        --phase mass-expiry@40s --background '--start 40s --duration 40s --rate 50000 --pipeline 16 --command \"SET expiring:<sequence> 1 PXAT <deadline>\"' \
        --phase large-delete@110s --background '--start 110s --duration 2s --rate 10 --keys 1 --members 5000000 --setup \"ZADD large [ <integer> user<member> ]\" --command \"DEL large\"' \
        --phase table-growth@115s --background '--start 115s --duration 55s --rate 10000 --pipeline 16 --command \"SET {growing}:<sequence> 1\"' \
        --phase reconnects@170s --background '--start 170s --duration 2s --rate 1000 --connections 10000 --command \"GET key:<key>\"' \
        --background '--start 173s --duration 2s --rate 1000 --connections 10000 --command \"GET key:<key>\"' \
        --phase large-values@177s --background '--start 177s --duration 33s --rate 20 --keys 100 --value-size 1000000 --command \"SET large:<key> <random>\"' \
        --phase large-replies@210s --background '--start 210s --duration 20s --rate 20 --keys 20 --value-size 1000000 --setup \"SET reply:<key> <value>\" --command \"GET reply:<key> => <value>\"' \
        --phase deep-pipelines@230s --background '--start 230s --duration 20s --rate 25000 --pipeline 500 --command \"GET {deep}:<key>\"' \
        --phase long-scripts@250s --background '--start 250s --duration 20s --rate 5 --command \"EVALSHA \\\"for i = 1, 5e6 do end return 1\\\" 1 script:<key> => 1\"' \
        --phase none@270s"),
    ("loopback", ALONE, "--duration 30s --zone-round-trip 0ms"),
    ("uneven-zones", ALONE, "--duration 30s --zone-round-trip 1200us --near-zone-round-trip 200us"),
    ("tls", ALONE, "--duration 30s --rate 150000 --tls"),
    ("many-connections", ALONE, "--duration 30s --rate 25000 --compute-nodes 1 --storage-nodes 3 --connections 10000"),
    ("quorum-reads", ALONE, "--duration 30s --connections 3000 --env TERCET_READ_MODE=quorum"),
    ("hot-key", WITH_DURABLE, "--duration 15s --rate 0 --compute-nodes 1 --storage-nodes 3 --compute-threads 8 --command 'INCR counter'"),
    ("peers", PEERS, "--duration 15s"),
];

macro_rules! with_string_mix {
    ($flags:literal) => {
        concat!(
            "--compute-nodes 1 --storage-nodes 3 --pipeline 16 --setup 'SET key:<key> <value>' \
             --command '80 GET key:<key> => <value>' --command '20 SET key:<key> <value> => OK' ",
            $flags
        )
    };
}

#[rustfmt::skip]
pub(super) const THROUGHPUT_CASES: &[Case] = &[
    ("game-d1", WITH_REPLICATED, ""),
    ("game-d16", WITH_REPLICATED, "--pipeline 16"),
    ("set-d1", WITH_DURABLE, "--command 'SET key:<key> <random> => OK'"),
    ("set-d16", WITH_DURABLE, "--command 'SET key:<key> <random> => OK' --pipeline 16"),
    ("threads-1", ALONE, with_string_mix!("--compute-threads 1")),
    ("threads-2", ALONE, with_string_mix!("--compute-threads 2")),
    ("threads-4", ALONE, with_string_mix!("--compute-threads 4")),
    ("threads-8", WITH_MEMORY, with_string_mix!("--compute-threads 8 --peer-arguments '--io-threads 8'")),
    ("zincrby", WITH_MEMORY, "--compute-nodes 1 --storage-nodes 3 --pipeline 16 --keys 1 --members 5000000 --setup 'ZADD board [ <integer> user<member> ]' --command 'ZINCRBY board <integer> user<member> => *'"),
    ("zrevrank", WITH_MEMORY, "--compute-nodes 1 --storage-nodes 3 --pipeline 16 --keys 1 --members 5000000 --setup 'ZADD board [ <integer> user<member> ]' --command 'ZREVRANK board user<member> => *'"),
    ("set-10KB", WITH_DURABLE, "--compute-nodes 1 --storage-nodes 3 --connections 200 --duration 20s --keys 100000 --value-size 10000 --measure-disk --setup 'SET key:<key> <random>' --command 'SET key:<key> <random> => OK'"),
    ("disk-game", ALONE, "--measure-disk --pipeline 16 --duration 90s"),
    ("disk-overwrite", ALONE, "--measure-disk --pipeline 16 --rate 300000 --warmup 10s --duration 50s --keys 12000000 --setup 'SET key:<key> <random>' --command 'SET key:<key> <random> => OK'"),
];

#[rustfmt::skip]
pub(super) const MEMORY_CASES: &[Case] = &[
    ("string", WITH_MEMORY, "--keys 5000000 --setup 'SET key:<key> <value> EX 86400' --command 'GET key:<key> => <value>'"),
    ("hash", WITH_MEMORY, "--keys 1000000 --members 30 --value-size 16 --setup 'HSET key:<key> [ field:<index> <value> ]' --command 'HGET key:<key> field:<index> => <value>'"),
    ("zset", WITH_MEMORY, "--keys 1 --members 5000000 --setup 'ZADD board [ <integer> user<member> ]' --command 'ZSCORE board user<member> => *'"),
    ("game-30GB", WITH_ASYNC, "--compute-nodes 6 --players 25000000 --warmup 15s"),
];
