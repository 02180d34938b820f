//! Walks the command table with large keys: whatever is estimated to be cheap must be cheap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tercet_commands::{Context, Handler, MAX_INLINE_COST, get_all_commands, resolve_command};
use tercet_resp::{Protocol, ReplyWriter};

use crate::cases::{CHEAP_COMMANDS, OTHER_COMMANDS};
use crate::{TestSlot, split_arguments};

/// The server's allocator. That of glibc charges one command for the previous one's deallocations.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const MAX_INLINE_TIME: Duration = Duration::from_millis(5);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

impl TestSlot {
    /// Creates `key` unless it still has most of its memory. A document is always created again.
    fn create_large_key(&mut self, key: &str, length: usize) {
        let is_large = |size: tercet_data::KeySize| size.memory_bytes > length && key != "j";
        if self.table.measure_key(key.as_bytes(), self.now_ms).is_some_and(is_large) {
            return;
        }
        self.get_reply(&format!("del {key}"));
        let mut add_elements = |prefix: &str, format_element: fn(usize) -> String| {
            for start in (0..length).step_by(1000) {
                let elements: String = (start..start + 1000).map(format_element).collect();
                assert_eq!(self.get_reply(&format!("{prefix}{elements}")).as_error(), None);
            }
        };
        match key {
            "h" => add_elements("hset h", |index| format!(" {index} v")),
            "e" => add_elements("hsetex e px 1 fields 1000", |index| format!(" {index} v")),
            "l" | "o" => add_elements(&format!("rpush {key}"), |index| format!(" {index}")),
            "t" => add_elements("sadd t", |index| format!(" {index}")),
            "z" => add_elements("zadd z", |index| format!(" {index} {index}")),
            _ => {}
        }
        match key {
            "s" => drop(self.get_reply(&format!("setrange s {} v", 50 * length))),
            "o" => drop(self.get_reply(&format!("lpush o {}", "v".repeat(50 * length)))),
            "e" => {
                self.get_reply("hset e live v");
                self.now_ms += 2;
            }
            "j" => {
                // A document has at most 64 MiB.
                let length = length.min(2_000_000);
                let members = String::from_iter((0..length).map(|index| format!("\"{index}\":1,")));
                let (elements, string) = ("1,".repeat(length), "v".repeat(length));
                let text = format!(
                    r#"{{"o":{{{members}"a":1}},"l":[{elements}1],"s":"{string}","b":true}}"#
                );
                self.assert_reply(&format!("json.set j $ {text}"), "+OK");
            }
            "x" => {
                (1..=length)
                    .for_each(|index| drop(self.get_reply(&format!("xadd x {index}-1 f v"))));
                self.get_reply("xgroup create x count 0");
                self.get_reply("xgroup create x g 0");
                self.get_reply(&format!("xreadgroup group g c count {} streams x >", length / 2));
            }
            _ => {}
        }
    }

    /// Executes `command` as an event loop would, if it is estimated to be cheap. Returns whether it
    /// is, and the event loop's CPU time.
    fn execute_inline(&mut self, command: &str) -> (bool, Duration) {
        let (arguments, mut output) = (split_arguments(command), Vec::new());
        let spec = resolve_command(&arguments).unwrap_or_else(|error| panic!("{command}: {error}"));
        // These are freed on another thread.
        drop((self.table.take_garbage(), std::mem::take(&mut self.effects)));
        let start = read_cpu_time();
        if spec.estimate_cost(&self.table, self.now_ms, &arguments) > MAX_INLINE_COST {
            return (false, read_cpu_time() - start);
        }
        let max_reply_bytes = if spec.is_pure_read() { MAX_INLINE_COST } else { usize::MAX };
        let reply = ReplyWriter::new(&mut output, Protocol::Resp2).with_limit(max_reply_bytes);
        let mut transaction = self.table.begin(self.now_ms, &mut self.effects);
        let mut context = Context::new(&mut transaction, reply);
        context.spare_bytes = tercet_commands::UNRESERVED_BYTES;
        let is_inline =
            spec.execute(&mut context, &arguments) != tercet_commands::Outcome::NeedsMemory;
        let duration = read_cpu_time() - start;
        assert!(output.len() <= MAX_INLINE_COST, "{command} replied with {} bytes", output.len());
        let record_length = self.effects.len();
        assert!(record_length <= MAX_INLINE_COST, "{command} logged {record_length} bytes");
        assert!(output.len() < 100 || !spec.has_short_reply(&arguments), "{command} returns data");
        (is_inline, duration)
    }
}

/// Checks each command's estimate, reply and record. Returns those that exceeded `max_time`.
fn find_slow_commands(length: usize, max_time: Duration) -> BTreeMap<&'static str, Duration> {
    let (mut slot, mut slow_commands) = (TestSlot::new(), BTreeMap::new());
    slot.get_reply("sadd small 7 8 9");
    slot.get_reply("setrange w 10000 v");
    slot.get_reply(&format!("setrange {{small}}7 {} v", 50 * length));
    let cases = [(CHEAP_COMMANDS, true), (OTHER_COMMANDS, false)]
        .map(|(commands, is_cheap)| commands.split('|').map(move |command| (command, is_cheap)));
    let is_data_command =
        |spec: &&&tercet_commands::CommandSpec| matches!(spec.handler, Handler::Data(_));
    let mut untested_names: BTreeSet<_> =
        get_all_commands().iter().filter(is_data_command).map(|spec| spec.name).collect();
    for (command, is_cheap) in cases.into_iter().flatten() {
        untested_names.remove(resolve_command(&split_arguments(command)).unwrap().name);
        for key in command.split(' ').filter(|word| word.len() == 1 && "shltzxoej".contains(word)) {
            slot.create_large_key(key, length);
        }
        slot.get_reply("del d");
        let (is_inline, duration) = slot.execute_inline(command);
        assert!(is_inline || !is_cheap, "{command} is estimated to be expensive");
        slow_commands.extend((duration >= max_time).then_some((command, duration)));
    }
    assert_eq!(untested_names, BTreeSet::new(), "these commands need a case");
    slow_commands
}

/// A command that visits every element takes 10 ns or more for most types. Other load can only add to a
/// thread's CPU time, so a command counts only if it is slow in every pass.
#[test]
fn cheap_commands_reply_and_log_little_for_large_keys() {
    let run_pass = || find_slow_commands(200_000, Duration::from_nanos(10) * 200_000);
    let mut slow_commands = run_pass();
    for _ in 0..3 {
        if !slow_commands.is_empty() {
            let repeated_commands = run_pass();
            slow_commands.retain(|command, _| repeated_commands.contains_key(command));
        }
    }
    assert_eq!(slow_commands, BTreeMap::new());
}

#[test]
#[ignore = "a benchmark, which needs a quiet machine, minutes and 5 GB of memory"]
fn benchmark_cheap_commands_on_large_keys() {
    for length in [1_000_000, 10_000_000] {
        assert_eq!(
            find_slow_commands(length, MAX_INLINE_TIME),
            BTreeMap::new(),
            "with {length} elements"
        );
    }
}

#[test]
fn fields_that_an_access_to_the_key_did_not_expire_stay_invisible() {
    for (command, expected) in [
        ("HLEN e", "1"),
        ("HGET e 9999", "null"),
        ("HSETNX e 9999 v", "1"),
        ("HKEYS e", r#"["live"]"#),
        ("HSCAN e 0 COUNT 99999 NOVALUES", r#"["0", ["live"]]"#),
    ] {
        let mut slot = TestSlot::new();
        slot.create_large_key("e", 10_000);
        slot.assert_reply("EXISTS e", "1");
        slot.assert_reply(command, expected);
    }
}

#[test]
fn hash_whose_fields_have_all_expired_is_deleted_as_a_whole() {
    let mut slot = TestSlot::new();
    slot.create_large_key("e", 10_000);
    slot.now_ms -= 2;
    slot.assert_reply("HDEL e live", "1");
    slot.now_ms += 2;
    slot.assert_reply("DEL e", "0");
    assert!(slot.effects.len() < 100, "the record has {} bytes", slot.effects.len());
    assert_eq!(slot.get_event_names(), ["hexpired", "del"]);
}

#[test]
fn sort_does_not_copy_a_value_without_limit() {
    let mut slot = TestSlot::new();
    slot.get_reply("SETRANGE {l}0 1000000 v");
    slot.get_reply(&format!("RPUSH l{}", " 0".repeat(10_000)));
    for command in ["SORT l BY {l}* ALPHA", "SORT l GET {l}* STORE {l}destination"] {
        let reply = slot.get_reply(command);
        assert!(reply.as_error().is_some_and(|error| error.contains("patterns")), "{command}");
    }
}

#[test]
fn removing_most_of_a_sorted_set_logs_only_the_rest() {
    let mut slot = TestSlot::new();
    slot.create_large_key("z", 10_000);
    slot.assert_reply("PEXPIRE z 5000", "1");
    slot.assert_reply("ZREMRANGEBYSCORE z 2 9998", "9997");
    assert!(slot.effects.len() < 200, "the record has {} bytes", slot.effects.len());
    assert_eq!(slot.get_event_names(), ["zremrangebyscore"]);
    slot.assert_reply("ZRANGE z 0 -1", r#"["0", "1", "9999"]"#);
    slot.assert_reply("PTTL z", "5000");
    slot.create_large_key("z", 10_000);
    slot.assert_reply("ZREMRANGEBYRANK z 0 -1", "10000");
    assert_eq!(slot.get_event_names(), ["zremrangebyrank", "del"]);
    slot.assert_reply("EXISTS z", "0");
}

#[test]
fn intersection_that_misses_its_limit_leaves_the_event_loop() {
    let mut slot = TestSlot::new();
    for key in ["t", "z"] {
        slot.create_large_key(key, 10_000);
    }
    for name in ["sintercard 2 t t", "zintercard 2 t z"] {
        assert!(slot.execute_inline(&format!("{name} limit 100")).0, "{name}");
        assert!(!slot.execute_inline(&format!("{name} limit 9000")).0, "{name}");
        slot.assert_reply(&format!("{name} limit 9000"), "9000");
    }
}
