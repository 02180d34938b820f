//! Random commands whose replies depend only on the keys' state.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub type Command = Vec<String>;

/// In a template, `$t` is one of two keys of type `t`, and `$*` a key of any type. `%m` is a
/// member, `%i` an index, `%r` a short index range, `%n` a small number and `%t` a distant deadline.
const WRITES: &str = "APPEND $s %n|SETRANGE $s %i %m|SETBIT $s %i 1|SET $v %m|SET $v %n GET|\
    SET $v %m NX|SET $v %m KEEPTTL|SET $v %m PXAT %t|INCRBY $v %n|GETDEL $v|MSET $v %m $v %n|\
    HSET $h %m %n|HSET $h %m %n %m %n|HSETNX $h %m %n|HINCRBY $h %m %n|HDEL $h %m|\
    HPEXPIREAT $h %t FIELDS 1 %m|HPERSIST $h FIELDS 1 %m|HPEXPIREAT $h 1 FIELDS 1 %m|\
    SADD $e %m|SADD $e %m %m|SREM $e %m|SMOVE $e $e %m|\
    ZADD $z %i %m|ZADD $z GT CH %i %m %i %m|ZADD $z NX %i %m|ZINCRBY $z %n %m|ZINCRBY $z -%n %m|\
    ZREM $z %m|ZPOPMIN $z|ZPOPMAX $z 2|\
    LPUSH $l %m %m|RPUSH $l %m %m %m|LPOP $l|RPOP $l 2|LMOVE $l $l LEFT RIGHT|LSET $l %i %m|\
    LINSERT $l BEFORE %m %m|LREM $l 1 %m|LTRIM $l 1 -2|\
    XADD $x 1-* f %m|XADD $x 1-* f %n|XDEL $x 1-%i|XACK $x g 1-%n|\
    XREADGROUP GROUP g c COUNT 1 STREAMS $x >|PEXPIREAT $* %t|PERSIST $*";
/// These work on a large key that is still loading.
const MEMBER_WRITES: &str = "HSET $h %m %n|HINCRBY $h %m %n|SADD $e %m|ZADD $z %i %m|\
    ZINCRBY $z %n %m|PEXPIREAT $z %t|PERSIST $h|PEXPIREAT $h %t|SET $v %m|\
    HDEL $h %m|SREM $e %m|ZREM $z %m";
const REPLACEMENTS: &str = "DEL $*|UNLINK $*|PEXPIREAT $* 1|RENAME $z $z|RENAME $h $h|RENAME $l $l|\
    COPY $s $s REPLACE|COPY $h $h REPLACE|COPY $e $e REPLACE|COPY $z $z REPLACE|COPY $l $l REPLACE|\
    COPY $x $x REPLACE|COPY $* $v REPLACE|SUNIONSTORE $e $e $e|ZUNIONSTORE $z 2 $z $z AGGREGATE MAX|\
    ZREMRANGEBYRANK $z %r|XTRIM $x MINID 1-%n|XGROUP CREATE $x g 0 MKSTREAM";
const READS: &str = "GET $v|MGET $v $v|STRLEN $s|GETRANGE $s %r|GETRANGE $s -9 -1|BITCOUNT $s %r|\
    EXISTS $* $*|TYPE $*|PEXPIRETIME $*|HLEN $h|HMGET $h %m %m|HPEXPIRETIME $h FIELDS 1 %m|\
    SCARD $e|SMISMEMBER $e %m %m|ZCARD $z|ZRANK $z %m|ZREVRANK $z %m|ZRANGE $z %r WITHSCORES|\
    ZREVRANGE $z 0 3 WITHSCORES|ZCOUNT $z %i +inf|ZRANGEBYSCORE $z %i +inf LIMIT 1 3|\
    ZREVRANGEBYSCORE $z %i -inf LIMIT 0 2|LLEN $l|LINDEX $l %i|LRANGE $l 0 2|LRANGE $l -3 -1|\
    LPOS $l %m MAXLEN 200|XLEN $x|XREVRANGE $x + - COUNT 2|XRANGE $x 1-%i + COUNT 1|XPENDING $x g";
const MEMBER_READS: &str = "HGET $h %m|HEXISTS $h %m|HSTRLEN $h %m|SISMEMBER $e %m|ZSCORE $z %m|\
    ZMSCORE $z %m %m|PEXPIRETIME $z|PEXPIRETIME $h|GET $v";
const WHOLE_KEY_READS: &str =
    "GET $s|GET $v|HGETALL $h|SMEMBERS $e|ZRANGE $z 0 -1 WITHSCORES|LRANGE $l 0 -1|XRANGE $x - +";
const COMBINING_READS: &str = "SINTER $e $e|SDIFF $e $e|ZINTER 2 $z $z WITHSCORES|ZDIFF 2 $z $z";
/// `%l` is a value of up to 5 MB. Records from 2 MiB on are stored in files of their own.
const LARGE_WRITES: &str = "SET $b %l|SETRANGE $b %i %l|COPY $b $b REPLACE|MSET $b %l $v %m";
const LARGE_VALUE_READS: &str = "STRLEN $b|GETRANGE $b %r|GETRANGE $b -9 -1|BITCOUNT $b";
/// Valkey has no JSON, so [`translate_for_model`] maps each member of the document to a key.
const DOCUMENT_WRITES: &str = "JSON.NUMINCRBY $j .number %n|JSON.SET $j .number %n|\
    JSON.STRAPPEND $j .text \"%n\"|JSON.ARRAPPEND $j .array %n %n|JSON.ARRPOP $j .array 0";
const DOCUMENT_READS: &str = "JSON.GET $j .number|JSON.STRLEN $j .text|JSON.ARRLEN $j .array";
const EMPTY_DOCUMENT: &str = r#"JSON.SET $j . {"number":0,"text":"","array":[]}"#;
const KEY_TYPES: [char; 7] = ['s', 'v', 'h', 'e', 'z', 'l', 'x'];
/// Half of all accesses use these members, so that reads meet uncommitted writes.
const HOT_MEMBER_COUNT: usize = 6;

/// Returns a command that has the same reply on Valkey.
pub fn translate_for_model(command: &Command) -> Command {
    let Some(name) = command[0].strip_prefix("JSON.") else { return command.clone() };
    let (name, path, operands) = match (name, command[2].as_str(), &command[3..]) {
        ("SET", ".", _) => ("SET", ".number", vec!["0".to_owned()]),
        ("STRAPPEND", path, [text]) => ("APPEND", path, vec![text.replace('"', "")]),
        ("ARRPOP", path, _) => ("LPOP", path, Vec::new()),
        ("ARRAPPEND", path, operands) => ("RPUSH", path, operands.to_vec()),
        ("ARRLEN", path, _) => ("LLEN", path, Vec::new()),
        ("NUMINCRBY", path, operands) => ("INCRBYFLOAT", path, operands.to_vec()),
        (name, path, operands) => (name, path, operands.to_vec()),
    };
    [vec![name.to_owned(), format!("{}{path}", command[1])], operands].concat()
}

/// The keys of one slot.
#[derive(Debug)]
pub struct KeyGroup {
    pub tag: String,
    pub member_count: usize,
    pub member_length: usize,
    pub has_large_records: bool,
    pub has_documents: bool,
}

impl KeyGroup {
    pub fn get_order_key(&self) -> String {
        format!("{}order", self.tag)
    }

    fn is_large(&self) -> bool {
        self.member_count * self.member_length > 1 << 20
    }

    pub fn generate_write(&self, generator: &mut ChaCha8Rng) -> Command {
        let templates = if self.has_documents && generator.random() {
            DOCUMENT_WRITES
        } else if generator.random_range(0..self.member_count + 20) == 0 {
            REPLACEMENTS
        } else if self.has_large_records && generator.random_ratio(1, 200) {
            LARGE_WRITES
        } else if self.is_large() && generator.random_bool(0.8) {
            MEMBER_WRITES
        } else {
            [WRITES, WRITES, WRITES, READS][generator.random_range(0..4)]
        };
        self.expand_any(templates, generator)
    }

    pub fn generate_read(&self, generator: &mut ChaCha8Rng) -> Command {
        let templates =
            match generator.random_range(0..self.member_count * self.member_length / 50 + 9) {
                _ if self.has_documents && generator.random() => DOCUMENT_READS,
                0 => WHOLE_KEY_READS,
                1 => COMBINING_READS,
                2 if self.has_large_records => LARGE_VALUE_READS,
                _ if generator.random_bool(if self.is_large() { 0.7 } else { 0.2 }) => MEMBER_READS,
                _ => READS,
            };
        self.expand_any(templates, generator)
    }

    /// Commands that give every collection `member_count` members.
    pub fn generate_contents(&self) -> Vec<Command> {
        let mut commands = Vec::new();
        for template in ["APPEND $s %m", "HSET $h %m %i", "SADD $e %m", "ZADD $z %i %m"]
            .into_iter()
            .chain(["RPUSH $l %m", "XADD $x 1-* f %i"])
        {
            for index in 0..self.member_count {
                let command = template.replace("%m", &self.format_member(index));
                commands
                    .extend(self.expand_for_both_keys(&command.replace("%i", &index.to_string())));
            }
        }
        commands.extend(self.expand_for_both_keys("XGROUP CREATE $x g 0"));
        if self.has_documents {
            commands.extend(self.expand_for_both_keys(EMPTY_DOCUMENT));
        }
        commands
    }

    /// Commands that read every key completely.
    pub fn generate_audit(&self) -> Vec<Command> {
        let deadlines = KEY_TYPES.map(|key_type| format!("PEXPIRETIME ${key_type}"));
        let templates = WHOLE_KEY_READS
            .split('|')
            .chain(["GET $b"])
            .chain(DOCUMENT_READS.split('|').filter(|_| self.has_documents))
            .chain(deadlines.iter().map(String::as_str));
        templates.flat_map(|template| self.expand_for_both_keys(template)).collect()
    }

    fn expand_for_both_keys(&self, template: &str) -> [Command; 2] {
        [0, 1].map(|key_index| {
            let expand_word = |word: &str| match word.strip_prefix('$') {
                Some(key_type) => format!("{}{key_type}{key_index}", self.tag),
                None => word.to_owned(),
            };
            template.split(' ').map(expand_word).collect()
        })
    }

    fn format_member(&self, index: usize) -> String {
        format!("{index:_<0$}", self.member_length)
    }

    fn expand_any(&self, templates: &str, generator: &mut ChaCha8Rng) -> Command {
        let mut command = Vec::new();
        for word in templates.split('|').choose(generator).unwrap().split(' ') {
            let is_hot = generator.random();
            let index_limit = if is_hot { HOT_MEMBER_COUNT } else { self.member_count * 5 / 4 };
            let index = generator.random_range(0..index_limit);
            let (number, key_index) = (generator.random_range(1..50), generator.random_range(0..2));
            let argument = match word {
                "%m" => self.format_member(index),
                "%l" => {
                    let pattern = format!("{:016x}.", generator.random::<u64>());
                    pattern.repeat(generator.random_range(5000..300_000))
                }
                "%t" => {
                    generator.random_range(9_000_000_000_000_u64..9_100_000_000_000).to_string()
                }
                "%r" => {
                    command.push(index.to_string());
                    (index + 2).to_string()
                }
                "$*" => format!("{}{}{key_index}", self.tag, KEY_TYPES.choose(generator).unwrap()),
                _ if word.starts_with('$') => format!("{}{}{key_index}", self.tag, &word[1..]),
                _ => word.replace("%i", &index.to_string()).replace("%n", &number.to_string()),
            };
            command.push(argument);
        }
        command
    }
}
