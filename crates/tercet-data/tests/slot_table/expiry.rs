//! Active and lazy expiry.

use std::collections::BTreeMap;

use tercet_data::{ExpiryUpdate, KeyEvent, SlotTable};

use crate::HASHER;
use crate::workload::Workload;

#[test]
fn active_expiry_removes_exactly_the_due_keys_in_bounded_batches() {
    for (seed, deadline_count) in [(0, 1), (1, 40), (2, 3000)] {
        let (mut workload, mut table) = (Workload::new(seed), SlotTable::new(HASHER));
        let (mut deadlines, mut effects) = (BTreeMap::new(), Vec::new());
        for now_ms in (1..5000).step_by(7) {
            for _ in 0..if now_ms < 1000 { 200 } else { 0 } {
                let key = workload.draw_index(20_000).to_le_bytes();
                let deadline_ms =
                    u64::next_multiple_of(now_ms, 500) + workload.draw_index(deadline_count) as u64;
                table
                    .begin(now_ms, &mut effects)
                    .set_string(&key, b"", ExpiryUpdate::At(deadline_ms))
                    .unwrap();
                deadlines.insert(key, deadline_ms);
            }
            while table.next_expiry_ms().is_some_and(|time_ms| time_ms <= now_ms) {
                assert!(table.begin(now_ms, &mut effects).expire_due(20) < 25);
            }
            deadlines.retain(|_, deadline_ms| *deadline_ms >= now_ms);
            assert_eq!(table.key_count(), deadlines.len());
        }
        assert_eq!((table.next_expiry_ms(), table.memory_bytes()), (None, 0));
    }
}

#[test]
fn hash_is_deleted_when_its_last_field_expires() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    for (field, deadline_ms) in [(b"a", 10), (b"b", 20)] {
        table.begin(1, &mut effects).write_hash(b"hash").unwrap().insert_with_expiry(
            field,
            b"",
            ExpiryUpdate::At(deadline_ms),
        );
    }
    for (now_ms, expected) in [
        (10, &[][..]),
        (11, &[KeyEvent::FieldsExpired]),
        (21, &[KeyEvent::FieldsExpired, KeyEvent::Emptied]),
    ] {
        let mut transaction = table.begin(now_ms, &mut effects);
        transaction.enable_events();
        transaction.expire_due(10);
        assert!(transaction.take_events().iter().map(|(event, _)| event).eq(expected));
    }
    assert_eq!(table.key_count(), 0);
}

#[test]
fn active_field_expiry_is_bounded() {
    let (mut table, mut effects) = (SlotTable::new(HASHER), Vec::new());
    for index in 0..1000u32 {
        let mut transaction = table.begin(1, &mut effects);
        let mut writer = transaction.write_hash(b"hash").unwrap();
        writer.insert_with_expiry(&index.to_le_bytes(), b"", ExpiryUpdate::At(10));
    }
    // Without a live field, the key would be deleted in one step.
    table.begin(1, &mut effects).write_hash(b"hash").unwrap().insert(b"live", b"");
    for batch_count in 1..=100 {
        assert!(table.next_expiry_ms().is_some_and(|time_ms| time_ms <= 11));
        table.begin(11, &mut effects).expire_due(10);
        assert_eq!(table.count_expired_fields(b"hash", 11), 1000 - 10 * batch_count);
    }
}
