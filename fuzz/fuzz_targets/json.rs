//! A document, a path and a delta, on three lines. Each match is found again by its location.
#![no_main]

use tercet_data::json::{Budget, Delta, DeltaTarget, Document, PackedValue, Path, Value};

fn check_path(root: Value, text: &[u8]) {
    let Ok(path) = Path::parse(text) else { return };
    assert!(path.is_singular() || !Path::is_plainly_singular(text));
    let Ok(matches) = path.find_matches(root, &mut Budget::new(0)) else { return };
    for (location, value) in matches.iter().take(4) {
        let text = location.to_string();
        let values = Path::parse(text.as_bytes()).unwrap().select_values(root, &mut { Budget::MAX });
        assert!(values.unwrap()[..] == [value]);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.splitn(3, |&byte| byte == b'\n');
    let [text, path, delta] = [(); 3].map(|()| lines.next().unwrap_or_default());
    let Ok(packed) = PackedValue::parse(text) else { return };
    let text = Value::decode(packed.as_bytes()).unwrap().to_string();
    assert_eq!(PackedValue::parse(text.as_bytes()).unwrap().as_bytes(), packed.as_bytes());

    let mut document = Document::from_packed(packed.as_bytes());
    check_path(document.as_value(), path);
    match DeltaTarget::decode(delta) {
        Some(DeltaTarget::Scalar(location)) => _ = location.has_index(),
        target => assert!(target.is_some() || Delta::decode(delta).is_none()),
    }
    if let Some(undo) = Delta::decode(delta).and_then(|delta| document.apply_delta(&delta)) {
        assert!(Value::decode(PackedValue::from(document.as_value()).as_bytes()).is_some());
        document.apply_undo(&undo);
    }
    assert_eq!(document.as_value().to_string(), text);
});
