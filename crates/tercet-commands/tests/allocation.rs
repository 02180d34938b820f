//! Walks the command table under a counting allocator: no command may allocate much more than a
//! compute node reserves for it. The allocator is global, so this is a test program of its own.

#[path = "commands/cases.rs"]
mod cases;

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_commands::{
    Context, EFFECT_COPY_COUNT, Handler, MAX_INLINE_COST, Outcome, UNRESERVED_BYTES,
    get_all_commands, increase_spare_bytes, resolve_command,
};
use tercet_data::effect::decode_effects;
use tercet_data::{KeyHasher, SlotTable, get_slab_bytes};
use tercet_resp::{Protocol, ReplyWriter, Value};

/// What a compute node of 1 GiB can reserve.
const MAX_RESERVED_BYTES: usize = 500 << 20;
const MAX_REPLY_BYTES: usize = 50 << 20;
/// The keys of [`cases`], and the names of groups, consumers and producers.
const NAMES: [&str; 15] =
    ["s", "h", "l", "t", "z", "x", "o", "e", "j", "d", "u", "g", "c", "p", "q"];

/// The words between `<` and `>` repeat for each element, with `#` for the element and `@` for its
/// number. `N` is their count, and `^k` the payload of DUMP for `k`. `u` is a stream with many groups.
const BULK_COMMANDS: &str = "\
    sadd d < # >|sadd t < n# >|srem t < # >|smismember t < # >|spop t 20000|hset d < # v >|hset h < n# v >|\
    hmset h < # w >|hdel h < # >|hmget h < # >|hsetex h ex 999 fields N < # v >|hgetdel h fields N < # >|\
    hexpire h 999 fields N < # >|hexpire h 999 fields N < large >|hgetex h ex 999 fields N < # >|\
    zadd d < @ # >|zadd z < @ n# >|zrem z < # >|geoadd d < 1 1 # >|zmovemember z d members N < # >|\
    zremrangebyrank z 0 1500|zremrangebyrank z 0 15000|zremrangebyrank z 1500 -1|zpopmax z 1500|\
    bzmpop 0 1 z max count 1500|zrangestore d z 0 1500|zunionstore d 2 z t|zmove z d min count 1500|\
    rpush l < # >|lpush d < # >|pfadd p < # >|mset < key# v >|msetnx < new# v >|mget < key# >|\
    exists < key# >|del < key# >|sunion < key# >|sinter t < key# >|zunion N < key# >|bitop or d < key# >|\
    copy t d|copy h d|copy l d|copy x d|copy s d|copy u d|rename x d|rename h d|rename l d|rename j d|\
    restore d 0 ^t|restore d 0 ^z|restore d 0 ^h|restore d 0 ^l|restore d 0 ^x|restore d 0 ^j|restore d 0 ^s|\
    dump t|dump h|dump l|dump x|dump s|sort l alpha store d|sort t alpha store d|\
    xadd x * < # v >|xdel x < @-1 >|xack x g < @-1 >|xclaim x g q 0 < @-1 >|xnack x g fail ids N < @-1 >|\
    xdelex x delref ids N < @-1 >|xackdel x g delref ids N < @-1 >|xtrim x maxlen 0 delref|\
    xadd x maxlen 0 delref * f v|\
    xadd x nomkstream maxlen ~ 0 delref * f v|xdelex u delref ids 9 1-1 2-1 3-1 4-1 5-1 6-1 7-1 8-1 9-1|xtrim u maxlen 0 delref|\
    xreadgroup group g q claim 0 streams x >|xreadgroup count 99999999 group g c streams x 0|\
    setrange d 20000000 v|setbit s 160000000 1|bitfield d < set u8 #@ 1 >|\
    json.set j $.l[*] \"0123456789\"|json.del j $.o.*|json.del j $.l[::2]|json.clear j $.l[*]|\
    json.numincrby j $.o.* 1|json.merge j $.l[*] {\"a\":1}|json.arrappend j .l < @ >|json.get j < $.l[@] >|\
    json.mset < j $.l[@] 2 >|json.mset < key# $ 2 >|json.mget < j > $.b|json.get j indent # newline # $|\
    json.mset j $.l[*] \"#\" j $.l[*] 2 j $.l[*] \"#\" j $.l[*] 3 j $.l[*] \"#\" j $.l[*] 4";

#[derive(Clone, Copy, Debug)]
struct Shape {
    name_bytes: usize,
    element_bytes: usize,
    element_count: usize,
}

#[derive(Debug)]
struct Usage {
    /// `None` if the node refuses the command.
    reply: Option<Value>,
    reserved_bytes: usize,
    /// The peak, beyond the copies of the request and of the reply.
    allocated_bytes: usize,
}

struct TestSlot {
    table: SlotTable,
    shape: Shape,
    now_ms: u64,
    last_lsn: u64,
    /// The keys that no command has changed since their creation.
    intact_keys: BTreeSet<&'static str>,
    /// The effects that create each key, which are faster to repeat than its commands.
    key_effects: BTreeMap<&'static str, Vec<u8>>,
    /// Collects them during a key's first creation.
    new_effects: Option<Vec<u8>>,
}

impl TestSlot {
    fn new(shape: Shape) -> Self {
        let mut table = SlotTable::new(KeyHasher::new(1));
        table.enable_versions();
        let (intact_keys, key_effects, new_effects) = Default::default();
        Self { table, shape, now_ms: 1000, last_lsn: 0, intact_keys, key_effects, new_effects }
    }

    fn expand_word(&mut self, word: &str, number: usize) -> Vec<u8> {
        let Shape { name_bytes, element_bytes, element_count } = self.shape;
        match word {
            "N" => element_count.to_string(),
            _ if NAMES.contains(&word) => format!("{word:_<name_bytes$}"),
            _ if word.starts_with('^') => {
                let reply = self.execute_case(&format!("dump {}", &word[1..])).reply.unwrap();
                return reply.as_bytes().unwrap().to_vec();
            }
            // Some cases have offsets of BITFIELD, or filters of JSON paths.
            _ if word.starts_with('#') && word.len() > 1 => word.replace('@', &number.to_string()),
            _ if word.contains('?') => word.to_string(),
            _ => (word.replace('@', &number.to_string()))
                .replace('#', &format!("{number:0element_bytes$}")),
        }
        .into_bytes()
    }

    fn execute_case(&mut self, case: &str) -> Usage {
        let (prefix, rest) = case.split_once(" < ").unwrap_or((case, " >"));
        let (repeated, suffix) = rest.split_once(" >").unwrap();
        let mut arguments = Vec::new();
        let repetitions = (1..=self.shape.element_count).map(|number| (repeated, number));
        for (words, number) in [(prefix, 0)].into_iter().chain(repetitions).chain([(suffix, 0)]) {
            arguments.extend(words.split_whitespace().map(|word| self.expand_word(word, number)));
        }
        self.execute_command(&Vec::from_iter(arguments.iter().map(Vec::as_slice)))
    }

    /// Reserves memory and repeats the command as a compute node does.
    fn execute_command(&mut self, arguments: &[&[u8]]) -> Usage {
        let spec = resolve_command(arguments).unwrap();
        let request_bytes: usize = arguments.iter().map(|argument| argument.len() + 6).sum();
        let mut usage = Usage { reply: None, reserved_bytes: 0, allocated_bytes: 0 };
        let mut spare_bytes = UNRESERVED_BYTES;
        while usage.reply.is_none() {
            let mut required_bytes = if spare_bytes > UNRESERVED_BYTES { spare_bytes } else { 0 };
            if spec.estimate_cost(&self.table, self.now_ms, arguments) > MAX_INLINE_COST {
                required_bytes += spec.estimate_working_bytes(&self.table, self.now_ms, arguments);
            }
            if required_bytes > MAX_RESERVED_BYTES {
                break;
            }
            let (mut output, mut effects, mut outcome) = (Vec::new(), Vec::new(), Outcome::Failed);
            let old_slab_bytes = get_slab_bytes();
            let allocations = allocation_counter::measure(|| {
                let mut transaction = self.table.begin(self.now_ms, &mut effects);
                let reply =
                    ReplyWriter::new(&mut output, Protocol::Resp2).with_limit(MAX_REPLY_BYTES);
                let mut context = Context::new(&mut transaction, reply);
                context.spare_bytes = spare_bytes;
                outcome = spec.execute(&mut context, arguments);
                let _record = std::hint::black_box(effects.clone());
            });
            let peak_bytes =
                allocations.bytes_max as usize + get_slab_bytes().saturating_sub(old_slab_bytes);
            // The table has one more copy of the request. A reply's buffer moves when it grows.
            let buffer_bytes = (EFFECT_COPY_COUNT + 1) * request_bytes + output.capacity() / 2 * 3;
            usage.allocated_bytes =
                usage.allocated_bytes.max(peak_bytes.saturating_sub(buffer_bytes));
            usage.reserved_bytes = required_bytes;
            match outcome {
                Outcome::NeedsMemory => {
                    assert!(effects.is_empty(), "{} has changed data", spec.name)
                }
                _ => {
                    usage.reply =
                        Some(Value::parse(&output).unwrap().map_or(Value::Null, |reply| reply.0))
                }
            }
            spare_bytes = increase_spare_bytes(spare_bytes);
            self.new_effects.iter_mut().for_each(|new_effects| new_effects.extend(&effects));
            self.last_lsn += 1;
            self.table.seal_record(self.last_lsn);
            self.table.advance_commit(self.last_lsn);
            drop(self.table.take_garbage());
        }
        usage
    }

    fn execute_setup(&mut self, cases: &str) {
        for case in cases.split('|') {
            let reply = self.execute_case(case).reply.expect("the set-up fits");
            assert_eq!(reply.as_error(), None, "{case:.80}");
        }
    }

    fn restore_key(&mut self, key: &'static str) {
        if !self.intact_keys.insert(key) {
            return;
        }
        self.execute_setup(&format!("del {key}"));
        if let Some(effects) = self.key_effects.get(key) {
            decode_effects(effects)
                .for_each(|effect| self.table.apply_effect(effect.unwrap()).unwrap());
        } else {
            self.new_effects = Some(Vec::new());
            self.create_key(key);
            self.key_effects.insert(key, self.new_effects.take().unwrap());
        }
    }

    fn create_key(&mut self, key: &str) {
        let Shape { element_count, element_bytes, name_bytes } = self.shape;
        let string_bytes = element_count * element_bytes;
        let name = |word: &str| format!("{word:_<name_bytes$}");
        match key {
            "s" => self.execute_setup(&format!("setrange s {string_bytes} v")),
            "h" => self.execute_setup(&format!("hset h < # v >|hset h large {}", "v".repeat(9000))),
            "l" => self.execute_setup("rpush l < # >"),
            "o" => self.execute_setup(&format!("rpush o {} < # >", "v".repeat(string_bytes))),
            "t" => self.execute_setup("sadd t < # >"),
            "z" => self.execute_setup("zadd z < @ # >"),
            "e" => {
                self.execute_setup("hsetex e px 1 fields N < # v >|hset e live v");
                self.now_ms += 2;
            }
            "j" => {
                let members =
                    String::from_iter((0..element_count).map(|index| format!("\"{index}\":1,")));
                let (elements, string) = ("1,".repeat(element_count), "v".repeat(string_bytes));
                self.execute_setup(&format!(
                    r#"json.set j $ {{"o":{{{members}"a":1}},"l":[{elements}1],"s":"{string}","b":true}}"#
                ));
            }
            "x" => {
                self.execute_setup("xgroup create x g 0 mkstream|xgroup create x count 0|xcfgset x idmp-maxsize 10000");
                let (stream, producer) = (name("x"), name("p"));
                for number in 1..=element_count {
                    let (id, value) = (format!("{number}-1"), format!("{number:0element_bytes$}"));
                    self.execute_command(&["xadd", &stream, &id, "f", &value].map(str::as_bytes));
                    if number <= 3000 {
                        self.execute_command(
                            &["xidmprecord", &stream, &producer, &id, &id].map(str::as_bytes),
                        );
                    }
                }
                // Alternating delivery counts keep the entries from sharing an effect.
                self.execute_setup(&format!(
                    "xreadgroup group g c count {} streams x >",
                    element_count / 4 * 3
                ));
                let ids = String::from_iter(
                    (1..element_count / 2).step_by(2).map(|number| format!(" {number}-1")),
                );
                self.execute_setup(&format!("xclaim x g c 0{ids}"));
            }
            "u" => {
                (1..10).for_each(|number| self.execute_setup(&format!("xadd u {number}-1 f v")));
                for group in (0..300).map(|index| name(&index.to_string())) {
                    self.execute_setup(&format!(
                        "xgroup create u {group} 0|xreadgroup group {group} c streams u >"
                    ));
                }
            }
            _ => {}
        }
    }
}

fn is_within_reservation(usage: &Usage) -> bool {
    // Both the estimate and the spare memory are unreserved up to that size.
    usage.allocated_bytes <= usage.reserved_bytes / 4 * 5 + 2 * UNRESERVED_BYTES
}

/// Returns the cases that exceed their reservation, or that are refused although they would fit.
fn find_violations(shape: Shape) -> Vec<String> {
    let (mut slot, mut violations) = (TestSlot::new(shape), Vec::new());
    slot.execute_setup("sadd small 7 8 9|setrange w 2000 v");
    let specs = get_all_commands().iter().filter(|spec| matches!(spec.handler, Handler::Data(_)));
    let mut untested_names = BTreeSet::from_iter(specs.map(|spec| spec.name));
    let lists = [cases::CHEAP_COMMANDS, cases::OTHER_COMMANDS, BULK_COMMANDS];
    for case in lists.into_iter().flat_map(|list| list.split('|')) {
        let words = Vec::from_iter(case.split(' ').map(|word| word.trim_start_matches('^')));
        let spec =
            resolve_command(&Vec::from_iter(words.iter().map(|word| word.as_bytes()))).unwrap();
        untested_names.remove(spec.name);
        let keys = Vec::from_iter(NAMES.into_iter().filter(|name| words.contains(name)));
        keys.iter().for_each(|key| slot.restore_key(key));
        let usage = slot.execute_case(case);
        // The cheap commands change too little to matter, unless they replace a key.
        let is_replaced = ["set", "del", "unlink"].iter().any(|stem| spec.name.contains(stem));
        if (spec.is_write() && (is_replaced || !cases::CHEAP_COMMANDS.contains(case)))
            || words.contains(&"e")
        {
            keys.iter().for_each(|key| _ = slot.intact_keys.remove(key));
        }
        slot.intact_keys.remove("d");
        if usage.reply.is_none() || !is_within_reservation(&usage) {
            let Usage { reserved_bytes, allocated_bytes, reply } = usage;
            let is_refused = reply.is_none();
            violations.push(format!(
                "{case}: {allocated_bytes} of {reserved_bytes} bytes, refused: {is_refused}"
            ));
        }
    }
    assert_eq!(untested_names, BTreeSet::new(), "these commands need a case");
    violations
}

/// The parts run in turn, because the size of the slabs is global.
#[test]
fn commands_allocate_about_what_is_reserved() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let mut violations = Vec::new();
    for (name_bytes, element_bytes, element_count) in
        [(8, 8, 60_000), (4096, 8, 2500), (8, 1000, 4000)]
    {
        let [name_bytes, element_bytes, element_count] = [name_bytes, element_bytes, element_count]
            .map(|max| random.random_range(max - max / 5..=max));
        let shape = Shape { name_bytes, element_bytes, element_count };
        violations.extend(find_violations(shape).iter().map(|case| format!("{shape:?} {case}")));
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
    check_json_commands();
    check_small_stream_commands();
}

/// A reservation evicts other keys, so it must not follow the size of the stream or of the group.
fn check_small_stream_commands() {
    let mut slot =
        TestSlot::new(Shape { name_bytes: 100, element_bytes: 8, element_count: 20_000 });
    slot.restore_key("x");
    slot.execute_setup("xclaim x g c 0 500-1 idle 900");
    slot.execute_setup("xgroup create x late 0");
    for case in [
        "xadd x maxlen 10 acked * f v",
        "xtrim x minid 10 delref",
        "xadd x minid 20 acked * f v",
        "xreadgroup group g q streams x 0",
        "xreadgroup group g q streams x >",
        "xreadgroup group g q claim 800 streams x >",
    ] {
        let usage = slot.execute_case(case);
        assert!(usage.reserved_bytes < UNRESERVED_BYTES, "{case}: {}", usage.reserved_bytes);
    }
}

fn check_json_commands() {
    let mut slot = TestSlot::new(Shape { name_bytes: 8, element_bytes: 500, element_count: 100 });
    let array = format!("[{}0]", "0,".repeat(100_000));
    slot.execute_setup(&format!("json.set j $ {array}"));
    let usage = slot.execute_case("json.mset < j $[*] \"#\" >");
    assert!(usage.reply.is_none() && usage.allocated_bytes < MAX_RESERVED_BYTES, "{usage:?}");

    // One assignment needs much, and the others must not multiply that.
    slot.shape.element_count = 1000;
    slot.execute_setup(&format!("json.set j $ {{\"a\":[{}0]}}", "1000000,".repeat(300_000)));
    let usage = slot.execute_case("json.mset j $.a [] < j $.m@ 1 >");
    assert!(usage.reply.is_some() && usage.reserved_bytes < 50 << 20, "{usage:?}");

    for (prefix, part, suffix) in [
        ("$[?", "@||", "@]"),
        ("$[?", "@.a==1&&", "@]"),
        ("$", ".a", ""),
        ("$[", "1,", "1]"),
        ("$", ".*", ""),
    ] {
        let path = format!("{prefix}{}{suffix}", part.repeat(100_000));
        let usage = slot.execute_case(&format!("json.get j {path} {path}.b"));
        assert!(usage.reply.is_some() && is_within_reservation(&usage), "{part}: {usage:?}");
    }
}
