//! Each command family, directly, in MULTI and from Lua. A read is compared with the peers without
//! persistence, and a write with the durable peers.

use crate::experiment::System::{self, *};
use crate::report::{Report, format_table, get_median, group_by_label};

use super::SuiteConfig;

const COMMON_FLAGS: &str = "--compute-nodes 1 --storage-nodes 3 --compute-threads 1 \
    --threads 4 --connections 50 --pipeline 16 --warmup 200ms --duration 1s";
const SIZES: [(&str, &str); 2] = [
    ("small", "--keys 10000 --members 16 --value-size 16"),
    ("large", "--keys 20 --members 10000 --value-size 1024"),
];
const PRINTED_RATIO_COUNT: usize = 25;

struct Family {
    name: &'static str,
    setup: &'static str,
    reads: &'static [&'static str],
    /// Commands joined by ` & ` are sent in equal shares, so that the value keeps its size.
    writes: &'static [&'static str],
}

/// `KEY` stands for a key with a hash tag of its own.
#[rustfmt::skip]
const FAMILIES: &[Family] = &[
    Family {
        name: "string",
        setup: "SET KEY <value>",
        reads: &["GET KEY", "MGET KEY KEY:absent", "GETRANGE KEY 2 9"],
        writes: &["SET KEY <random>", "INCR KEY:counter", "SETRANGE KEY 4 <member>"],
    },
    Family {
        name: "key",
        setup: "SET KEY <value> EX 86400",
        reads: &["EXISTS KEY", "TTL KEY", "DUMP KEY"],
        writes: &["EXPIRE KEY 1000<integer>", "COPY KEY KEY:copy REPLACE"],
    },
    Family {
        name: "hash",
        setup: "HSET KEY [ <member> <value> ]",
        reads: &["HGET KEY <member>", "HSCAN KEY 0", "HRANDFIELD KEY 5"],
        writes: &["HSET KEY <member> <random>", "HINCRBY KEY counter 1", "HEXPIRE KEY 1000<integer> FIELDS 1 <member>"],
    },
    Family {
        name: "list",
        setup: "RPUSH KEY [ <random> ]",
        reads: &["LINDEX KEY <index>", "LRANGE KEY 0 9"],
        writes: &["LSET KEY <index> <random>", "LMOVE KEY KEY LEFT RIGHT", "RPUSH KEY <random> & LPOP KEY"],
    },
    Family {
        name: "set",
        setup: "SADD KEY [ m<member> ] & SADD KEY:other [ m<member> ]",
        reads: &["SISMEMBER KEY m<member>", "SRANDMEMBER KEY 5", "SINTERCARD 2 KEY KEY:other LIMIT 100"],
        writes: &["SADD KEY m<member> & SREM KEY m<member>"],
    },
    Family {
        name: "zset",
        setup: "ZADD KEY [ <integer> m<member> ]",
        reads: &["ZSCORE KEY m<member>", "ZRANK KEY m<member>", "ZRANGE KEY 0 9 WITHSCORES", "ZCOUNT KEY 0 <integer>"],
        writes: &["ZADD KEY <integer> m<member>", "ZINCRBY KEY <integer> m<member>", "ZRANGESTORE KEY:top KEY 0 9"],
    },
    Family {
        name: "stream",
        setup: "XADD KEY * member <member> value <random>",
        reads: &["XRANGE KEY - + COUNT 10", "XREAD COUNT 10 STREAMS KEY 0"],
        writes: &["XADD KEY MAXLEN 10000 * member <member> value <random>"],
    },
    Family {
        name: "bitmap",
        setup: "SETBIT KEY 1<index>00 1",
        reads: &["GETBIT KEY <index>", "BITCOUNT KEY", "BITPOS KEY 1"],
        writes: &["SETBIT KEY <index> 1 & SETBIT KEY <index> 0", "BITFIELD KEY INCRBY u8 <index> 1"],
    },
    Family {
        name: "hll",
        setup: "PFADD KEY [ <member> ]",
        reads: &["PFCOUNT KEY"],
        writes: &["PFADD KEY <sequence>"],
    },
    Family {
        name: "geo",
        setup: "GEOADD KEY [ 13.<integer> 52.<index> m<member> ]",
        reads: &["GEOPOS KEY m<member>", "GEOSEARCH KEY FROMMEMBER m<member> BYRADIUS 2 km ASC COUNT 10"],
        writes: &["GEOADD KEY 13.<integer> 52.<index> m<member>"],
    },
];

/// Returns the template that runs `command` in `mode`.
fn wrap_command(mode: &str, command: &str) -> String {
    let template = match mode {
        "multi" => format!("MULTI ; {command} ; EXEC"),
        "lua" => format!("EVALSHA \"return redis.call(unpack(ARGV))\" 1 KEY {command}"),
        _ => command.to_owned(),
    };
    template.replace("KEY", "{<key>}")
}

/// Returns the name and the `--command` flags of each case that `system` runs.
fn list_cases(family: &Family, size_name: &str, system: System) -> Vec<(String, String)> {
    let commands = match system {
        Tercet => [family.reads, family.writes].concat(),
        ValkeyMemory | RedisMemory => family.reads.to_vec(),
        _ => family.writes.to_vec(),
    };
    let mut cases = Vec::new();
    for command in commands {
        for mode in ["direct", "multi", "lua"] {
            let command_name = command.split(' ').next().unwrap_or_default();
            let flags = command
                .split(" & ")
                .map(|part| format!(" --command '{}'", wrap_command(mode, part)));
            cases.push((
                format!("{}/{command_name}/{size_name}/{mode}", family.name),
                flags.collect(),
            ));
        }
    }
    cases
}

pub(super) fn run_cases(
    config: &SuiteConfig,
    add_result: &mut impl FnMut(String, anyhow::Result<Vec<Report>>),
) -> anyhow::Result<()> {
    for (family, (size_name, size_flags)) in
        FAMILIES.iter().flat_map(|family| SIZES.map(|size| (family, size)))
    {
        let family_flags = format!(
            "{COMMON_FLAGS} {size_flags} --setup '{}'",
            wrap_command("direct", family.setup).replace(" & ", "' --setup '")
        );
        for system in [Tercet, ValkeyMemory, RedisMemory, ValkeyDurable, RedisDurable] {
            // The cases of a family share one preloaded cluster.
            let mut shared_testbed = None;
            for (name, flags) in list_cases(family, size_name, system)
                .iter()
                .filter(|case| config.is_selected(&case.0, system))
            {
                let label = format!("{name} {}", system.get_name());
                let Some(experiment) =
                    config.build_experiment(&label, &format!("{family_flags}{flags}"))?
                else {
                    continue;
                };
                let testbed = match &mut shared_testbed {
                    Some(testbed) => testbed,
                    None => {
                        let testbed = shared_testbed.insert(experiment.start_testbed(system)?);
                        experiment.preload(system, &**testbed)?;
                        testbed
                    }
                };
                add_result(
                    label,
                    experiment.measure(system, &mut **testbed).map(|report| vec![report]),
                );
            }
        }
    }
    Ok(())
}

/// Returns the lowest ratios of Tercet's median throughput to that of the faster peer.
pub(super) fn format_ratios(reports: &[Report]) -> String {
    let mut throughputs = std::collections::BTreeMap::<&str, [f64; 2]>::new();
    for (label, runs) in group_by_label(reports) {
        let (name, system_name) = label.split_once(' ').unwrap_or_default();
        let best = &mut throughputs.entry(name).or_default()[usize::from(system_name != "tercet")];
        *best = best.max(get_median(&runs, Report::get_throughput));
    }
    let mut cases: Vec<_> = throughputs
        .into_iter()
        .map(|(name, [tercet, peer])| (name, tercet, peer, tercet / peer))
        .collect();
    cases.sort_by(|left, right| left.3.total_cmp(&right.3));
    let format_row = |&(name, tercet, peer, ratio): &(&str, f64, f64, f64)| {
        vec![
            name.to_owned(),
            format!("{:.0}", tercet / 1e3),
            format!("{:.0}", peer / 1e3),
            format!("{ratio:.2}"),
        ]
    };
    let rows = cases.iter().take(PRINTED_RATIO_COUNT).map(format_row).collect();
    format!(
        "{}\n{} cases, {} slower than the peer, median ratio {:.2}",
        format_table(&["lowest ratios, kops/s", "tercet", "peer", "ratio"], rows),
        cases.len(),
        cases.iter().filter(|case| case.3 < 1.0).count(),
        cases[cases.len() / 2].3,
    )
}
