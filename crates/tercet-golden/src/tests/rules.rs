//! Which changes count as compatible.

use crate::Golden;

/// The golden lines of `Message`, as a message and as a stored value.
macro_rules! describe_types {
    ({ $($variants:tt)* }, { $($report_fields:tt)* }, { $($row_fields:tt)* }) => {{
        #[derive(serde::Serialize, serde::Deserialize)]
        enum Message { $($variants)* }
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Report { rows: Vec<Row>, $($report_fields)* }
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Row { $($row_fields)* }
        [Golden::default().add_message::<Message>("m"), Golden::default().add_stored::<Message>("m")]
    }};
}

#[test]
fn only_appended_variants_and_trailing_fields_are_compatible() {
    let old = describe_types!({ Ping, Report(Report) }, { a: u32, b: u32 }, { id: u32 });
    let assert_compatible = |new: [Golden; 2], expected: [bool; 2]| {
        assert_ne!(new[0].lines, old[0].lines);
        assert_eq!([0, 1].map(|index| new[index].extends(&old[index].lines)), expected);
    };
    let new = describe_types!({ Ping, Report(Report), Pong }, { a: u32, b: u32 }, { id: u32 });
    assert_compatible(new, [true, true]);
    let new = describe_types!({ Ping, Report(Report) }, { a: u32, b: u32, c: u32 }, { id: u32 });
    assert_compatible(new, [true, false]);
    for new in [
        describe_types!({ Ping, Pong, Report(Report) }, { a: u32, b: u32 }, { id: u32 }),
        describe_types!({ Ping, Report(Report) }, { b: u32, a: u32 }, { id: u32 }),
        describe_types!({ Ping, Report(Report) }, { a: u32, b: u64 }, { id: u32 }),
        describe_types!({ Ping, Report(Report) }, { a: u32 }, { id: u32 }),
        describe_types!({ Ping, Report(Report) }, { a: u32, b: u32 }, { id: u32, c: u32 }),
    ] {
        assert_compatible(new, [false, false]);
    }
}
