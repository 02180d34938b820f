use tercet_commands::{BlockRequest, Outcome};

use crate::TestSlot;

#[track_caller]
fn expect_block_request(slot: &mut TestSlot, command: &str) -> BlockRequest {
    match slot.execute_command(command) {
        (Outcome::WouldBlock(request), _) => *request,
        (_, reply) => panic!("{command} replied {reply:?}"),
    }
}

#[test]
fn pop_reports_keys_and_timeout() {
    let mut slot = TestSlot::new();
    let request = expect_block_request(&mut slot, "BLPOP a b 0.0001");
    assert_eq!((request.keys, request.timeout_ms), (vec![b"a".to_vec(), b"b".to_vec()], Some(1)));
    assert_eq!(expect_block_request(&mut slot, "BZMPOP 0 1 a MIN").timeout_ms, None);
    assert_eq!(expect_block_request(&mut slot, "BLMOVE a b LEFT LEFT 1").keys, [b"a"]);
}

#[test]
fn retried_pop_skips_key_of_another_type() {
    let mut slot = TestSlot { is_retry: true, ..TestSlot::new() };
    slot.assert_reply("SET a text", "+OK");
    expect_block_request(&mut slot, "BLPOP a b 0");
    slot.assert_reply("RPUSH b element", "1");
    slot.assert_reply("BLPOP a b 0", r#"["b", "element"]"#);
}

#[test]
fn xread_resolves_last_id_once() {
    let mut slot = TestSlot::new();
    slot.assert_reply("XADD a 5-1 f v", r#""5-1""#);
    let request = expect_block_request(&mut slot, "XREAD BLOCK 9 STREAMS a b $ $");
    assert_eq!(
        request.rewritten_arguments.unwrap().join(&b' '),
        b"XREAD BLOCK 9 STREAMS a b 5-1 0-0"
    );
}

/// A write would wake the other blocked readers, whose retries would wake this one again.
#[test]
fn retried_group_read_without_entries_writes_nothing() {
    let command = "XREADGROUP GROUP g c BLOCK 0 STREAMS s >";
    let mut slot = TestSlot::new();
    slot.assert_reply("XGROUP CREATE s g $ MKSTREAM", "+OK");
    expect_block_request(&mut slot, command);
    assert!(!slot.effects.is_empty(), "the first attempt creates the consumer");

    (slot.now_ms, slot.is_retry) = (2000, true);
    expect_block_request(&mut slot, command);
    assert_eq!(slot.effects, b"");
    slot.assert_reply("DEL s", "1");
    assert!(slot.get_reply(command).as_error().unwrap().starts_with("NOGROUP"));
}
