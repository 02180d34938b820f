//! The cases of each suite, as flags of `tercet-bench compare`.

use crate::experiment::System::{self, *};

/// A name, the systems that run it, and its flags.
pub(super) type Case = (&'static str, &'static [System], &'static str);

const ALONE: &[System] = &[Tercet];
const WITH_ASYNC: &[System] = &[Tercet, ValkeyAsync, RedisAsync];
const WITH_DURABLE: &[System] = &[Tercet, ValkeyDurable, RedisDurable];
const WITH_MEMORY: &[System] = &[Tercet, ValkeyMemory, RedisMemory];
const WITH_REPLICATED: &[System] = &[Tercet, ValkeyDurable, RedisDurable, ValkeyAsync, RedisAsync];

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
    ("memory-limit", ALONE, "--fault kill:zone-a@2s --duration 30s --leaderboard-members 100000 --env TERCET_MAX_MEMORY=500MB"),
];

#[rustfmt::skip]
pub(super) const LATENCY_CASES: &[Case] = &[
    ("healthy", WITH_REPLICATED, ""),
    ("zipf-0.7", ALONE, "--zipf 0.7"),
    ("zipf-1.2", ALONE, "--zipf 1.2"),
    ("loopback", WITH_REPLICATED, "--zone-round-trip 0ms"),
    ("quorum-reads", ALONE, "--env TERCET_READ_MODE=quorum"),
    // The reference for the next three cases, whose loop devices have a cost of their own.
    ("disk-reference", ALONE, "--fault stall-disk:zone-a@0s+0s"),
    ("disk-stalled", ALONE, "--fault stall-disk:zone-a@10s+60s"),
    ("disk-slow", ALONE, "--fault slow-disk:zone-a@10s+60s"),
    ("disk-flapping", ALONE, "--fault stall-disk:zone-a@10s+3s --fault stall-disk:zone-a@16s+3s --fault stall-disk:zone-a@22s+3s --fault stall-disk:zone-a@28s+3s"),
    ("stall-then-crash", ALONE, "--fault stall-disk:zone-a@10s+60s --fault kill:storage-1@70100ms"),
    ("zone-slow", ALONE, "--fault delay:zone-a@10s+60s"),
    ("zone-lossy", ALONE, "--fault lossy-delay:zone-a@10s+60s"),
    ("zone-flapping", ALONE, "--fault delay:zone-a@10s+3s --fault delay:zone-a@16s+3s --fault delay:zone-a@22s+3s --fault delay:zone-a@28s+3s"),
    ("mass-expiry", ALONE, "--background '--rate 50000 --pipeline 16 --command \"SET expiring:<sequence> 1 PXAT <deadline>\"'"),
    ("large-delete", ALONE, "--background '--rate 10 --keys 1 --members 5000000 --setup \"ZADD large [ <integer> user<member> ]\" --command \"DEL large\"'"),
    ("table-growth", ALONE, "--background '--rate 50000 --pipeline 16 --command \"SET {growing}:<sequence> 1\"'"),
    ("reconnects", ALONE, "--background '--rate 1000 --connections 10000 --duration 5s --command \"GET key:<key>\"'"),
    ("large-values", ALONE, "--background '--rate 20 --keys 100 --value-size 1000000 --command \"SET large:<key> <random>\"'"),
    ("hot-key", WITH_DURABLE, "--rate 0 --compute-nodes 1 --compute-threads 8 --command 'INCR counter'"),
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
    ("set-10KB", WITH_DURABLE, "--compute-nodes 1 --storage-nodes 3 --connections 200 --duration 15s --keys 100000 --value-size 10000 --command 'SET key:<key> <random> => OK'"),
];

#[rustfmt::skip]
pub(super) const MEMORY_CASES: &[Case] = &[
    ("string", WITH_MEMORY, "--keys 5000000 --setup 'SET key:<key> <value> EX 86400' --command 'GET key:<key> => <value>'"),
    ("hash", WITH_MEMORY, "--keys 1000000 --members 30 --value-size 16 --setup 'HSET key:<key> [ field:<index> <value> ]' --command 'HGET key:<key> field:<index> => <value>'"),
    ("zset", WITH_MEMORY, "--keys 1 --members 5000000 --setup 'ZADD board [ <integer> user<member> ]' --command 'ZSCORE board user<member> => *'"),
    ("game-30GB", WITH_ASYNC, "--compute-nodes 6 --players 25000000"),
];
