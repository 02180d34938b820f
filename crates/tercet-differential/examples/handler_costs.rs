//! Prints the execution time of commands on small and large values, beside that of the
//! `valkey-server` on `PATH`. Both exclude networking and request parsing: Tercet's handlers run in
//! this process and encode their effects, and Valkey's times come from `INFO commandstats`.

use std::time::{Duration, Instant};

use tercet_commands::{Context, Outcome, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::{Protocol, ReplyWriter, encode_request};
use tercet_testkit::{Connection, ReferenceServer};

/// Repetition counts and commands, run in order. `$i` is the repetition's index, `$r` a scattered
/// number below 100,000, and `$p` a position within a square of 10 degrees.
const STEPS: &str = "\
100000 SET string:$i value EX 1000
100000 GET string:$r
100000 INCRBY counter $i
100000 INCRBYFLOAT float 0.$r
100000 APPEND text $r
1000 GETRANGE text $r 1$r
100000 SETRANGE text $r value
200 APPEND left $r
200 APPEND right $i
10 LCS left right
30 HSET small-hash field:$i $r
100000 HGET small-hash field:20
100000 HINCRBY small-hash field:20 1
20000 HGETALL small-hash
100000 HSET hash $i value
100000 HEXPIRE hash 1$r FIELDS 1 $i
100000 HTTL hash FIELDS 1 $r
20000 HRANDFIELD hash 10
20000 HSCAN hash 0 COUNT 10
10 HKEYS hash
50000 HGETEX hash PERSIST FIELDS 1 $r
50000 HDEL hash $r
100000 RPUSH list $r
20000 LRANGE list 50000 50099
20000 LINDEX list $r
100 LPOS list missing
10 SORT list LIMIT 0 10
10 SORT list BY nosort LIMIT 0 10
10 SORT list ALPHA
100 LINSERT list BEFORE $r 7
100 LREM list 1 $r
20000 LTRIM list 1 -1
1000 LPOP list 20
100000 SADD set member:$i
100 SADD small-set member:$r
500 SADD integer-set $r
100000 SISMEMBER integer-set $r
100000 SRANDMEMBER integer-set
1000 SINTER integer-set integer-set
5000 SINTER set small-set
10 SUNION set small-set
10 SDIFF set small-set
10 SUNIONSTORE result set small-set
20000 SMOVE result moved member:$r
20000 SPOP result
100000 ZADD board $r.5 player:$i
100 ZADD small-board $r player:$i
100000 ZINCRBY board 7 player:$r
100000 ZREVRANK board player:$r
20000 ZREVRANGE board 0 49 WITHSCORES
20000 ZREVRANGE small-board 0 49 WITHSCORES
20000 ZRANGEBYSCORE board $r +inf LIMIT 0 10
10 ZUNIONSTORE result 2 board small-board
2000 ZINTER 2 board small-board
10 ZDIFF 2 board small-board
10 ZINTERSTORE result 2 board board
20000 ZRANDMEMBER board 5
20000 ZPOPMIN result
20000 ZREM result player:$r
200 ZREMRANGEBYRANK result 0 99
100000 ZADD words 0 $r
20000 ZRANGEBYLEX words [$r + LIMIT 0 10
100000 XADD stream 1$i-* name value count $r
20000 XRANGE stream 1$r + COUNT 10
20000 XREVRANGE stream + - COUNT 1
1 XGROUP CREATE stream group 0
10000 XREADGROUP GROUP group consumer COUNT 10 STREAMS stream >
20000 XPENDING stream group - + 10
5000 XAUTOCLAIM stream group other 0 1$r COUNT 10
20000 XINFO STREAM stream
100000 XACK stream group 1$i-0
20000 XDEL stream 1$r-0
20000 XTRIM stream MINID 1$i
100000 SETBIT bitmap 1$r0 1
100000 GETBIT bitmap 1$r
100000 BITFIELD bitmap GET u8 $r GET i32 $i
1000 BITCOUNT bitmap
1 SETBIT sparse-bitmap 8000000 1
1000 BITPOS sparse-bitmap 1
100 BITOP XOR result bitmap sparse-bitmap
500 PFADD small-sketch $i
100000 PFADD small-sketch 1
100000 PFADD sketch $i
100000 PFCOUNT sketch
2000 PFCOUNT sketch small-sketch
2000 PFMERGE merged sketch small-sketch
100000 GEOADD places $p $i
50000 GEOPOS places $r
50000 GEODIST places $r $i
5000 GEOSEARCH places FROMLONLAT $p BYRADIUS 10 km ASC WITHDIST
20000 DUMP small-hash
10 DUMP board
10 COPY board result REPLACE";

const ROUND_COUNT: usize = 3;

fn expand_template(template: &str, index: u64) -> String {
    let scattered = index * 61_803 % 100_000;
    let position =
        format!("{} {}", scattered as f64 / 1e4, (index * 41_421 % 100_000) as f64 / 1e4);
    template
        .replace("$i", &index.to_string())
        .replace("$r", &scattered.to_string())
        .replace("$p", &position)
}

fn time_tercet(table: &mut SlotTable, commands: &[Vec<&[u8]>]) -> Duration {
    let spec = resolve_command(&commands[0]).expect("the command is valid");
    let (mut effects, mut output, start) = (Vec::new(), Vec::new(), Instant::now());
    for arguments in commands {
        effects.clear();
        output.clear();
        let reply = ReplyWriter::new(&mut output, Protocol::Resp2);
        let outcome =
            spec.execute(&mut Context::new(&mut table.begin(1, &mut effects), reply), arguments);
        assert_eq!(outcome, Outcome::Succeeded, "{}", output.escape_ascii());
    }
    start.elapsed()
}

fn time_valkey(connection: &mut Connection, commands: &[Vec<&[u8]>]) -> Duration {
    connection.call(["CONFIG", "RESETSTAT"]);
    for batch in commands.chunks(100) {
        let mut requests = Vec::new();
        batch.iter().for_each(|arguments| encode_request(&mut requests, arguments));
        connection.send_raw(&requests).expect("cannot send requests");
        batch.iter().for_each(|_| assert_ne!(connection.receive_raw().expect("no reply")[0], b'-'));
    }
    let info = connection.call(["INFO", "commandstats"]);
    let line =
        info.as_str().and_then(|text| text.lines().skip(1).find(|line| !line.contains("config|")));
    let microseconds = line.and_then(|line| line.split([',', '=']).nth(3)?.parse().ok());
    Duration::from_micros(microseconds.expect("INFO has no time for the command"))
}

fn main() {
    let server = ReferenceServer::start("valkey-server", &[]);
    let mut connection = server.connect();
    let mut best_times = vec![[Duration::MAX; 2]; STEPS.lines().count()];
    for round in 1..=ROUND_COUNT {
        eprintln!("round {round} of {ROUND_COUNT}");
        let mut table = SlotTable::new(KeyHasher::new(1));
        connection.call(["FLUSHALL", "SYNC"]);
        for (step, best) in STEPS.lines().zip(&mut best_times) {
            let (count, template) = step.split_once(' ').expect("a step has a count");
            let count: u32 = count.parse().expect("the count is a number");
            let texts: Vec<_> =
                (0..count).map(|index| expand_template(template, index.into())).collect();
            let commands: Vec<_> =
                texts.iter().map(|text| text.split(' ').map(str::as_bytes).collect()).collect();
            best[0] = best[0].min(time_tercet(&mut table, &commands) / count);
            best[1] = best[1].min(time_valkey(&mut connection, &commands) / count);
        }
    }
    println!(
        "{:>10} {:>10} {:>6}  best of {ROUND_COUNT} rounds",
        "tercet ns", "valkey ns", "ratio"
    );
    for (step, [tercet, valkey]) in STEPS.lines().zip(best_times) {
        println!(
            "{:>10} {:>10} {:>6.2}  {step}",
            tercet.as_nanos(),
            valkey.as_nanos(),
            tercet.div_duration_f64(valkey)
        );
    }
}
