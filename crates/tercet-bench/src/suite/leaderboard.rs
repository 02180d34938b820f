//! The cases of the suite `leaderboard`.

use super::cases::Case;
use crate::experiment::System::{self, *};

const ALONE: &[System] = &[Tercet];
const WITH_VALKEY: &[System] = &[Tercet, ValkeyMemory];

macro_rules! with_replicas {
    ($flags:literal) => {
        concat!(
            "--hot-leaderboard --compute-nodes 3 --compute-threads 5 --zone-round-trip 1ms \
             --client-zones a,b,c --replica-reads --env TERCET_READ_REPLICAS=true --wait-for-successors ",
            $flags
        )
    };
}

/// The scores have fractions, and 3% of the operations are writes.
macro_rules! with_range_reads {
    ($read:literal) => {
        concat!(
            "--keys 1 --members 1000000 --setup 'ZADD board:<key> [ <integer>.<integer> user<member> ]' \
             --setup 'ZADD board:<key> 1000000 last' \
             --command '1 ZINCRBY board:<key> <integer> user<member> => *' --command '30 ",
            $read,
            " => *'"
        )
    };
}

#[rustfmt::skip]
pub(super) const LEADERBOARD_CASES: &[Case] = &[
    ("replicas-d1", ALONE, with_replicas!("--rate 620000 --connections 18000")),
    ("replicas-d8", ALONE, with_replicas!("--rate 620000 --connections 3000 --pipeline 8")),
    ("replicas-saturated", ALONE, with_replicas!("--connections 1200 --pipeline 16")),
    ("owner-d1", WITH_VALKEY, "--hot-leaderboard"),
    ("owner-d16", WITH_VALKEY, "--hot-leaderboard --connections 200 --pipeline 16"),
    ("any-page", WITH_VALKEY, with_range_reads!("ZRANGEBYSCORE board:<key> <integer> +inf WITHSCORES LIMIT 0 100")),
    ("transaction", WITH_VALKEY, with_range_reads!("MULTI ; ZREVRANGE board:<key> 0 99 WITHSCORES ; EXEC")),
    ("script", WITH_VALKEY, with_range_reads!("EVALSHA \"return redis.call(\\\"ZREVRANGE\\\", KEYS[1], 0, 99, \\\"WITHSCORES\\\")\" 1 board:<key>")),
];
