use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_json::{
    Delta, DeltaList, Document, LocationBuffer, Operation, PackedValue, Step, Value,
    apply_to_packed,
};

use crate::{join_items, parse_text};

/// Sizes vary around the limits of packed values and of chunks.
fn generate_text(random: &mut ChaCha8Rng, depth: usize) -> String {
    let max_count = [3, 3, 12, 400 / (1 + 20 * depth)][random.random_range(0..4)];
    let count = random.random_range(0..=max_count);
    match random.random_range(0..if depth < 3 { 6 } else { 3 }) {
        0 => random.random_range(-300..300).to_string(),
        1 => format!("{:?}", f64::from(random.random::<i32>()) / 100.0),
        2 => format!("\"{}\"", "é".repeat([0, 5, 11, 12, 130, 700][random.random_range(0..6)])),
        3 => format!("[{}]", join_items(count, |index| index.to_string())),
        4 => format!("[{}]", join_items(count, |_| generate_text(random, depth + 1))),
        _ => {
            let format_member =
                |index| format!("\"m{index}\":{}", generate_text(random, depth + 1));
            format!("{{{}}}", join_items(count, format_member))
        }
    }
}

fn generate_delta(root: Value, random: &mut ChaCha8Rng) -> Vec<u8> {
    let (mut location, mut target) = (LocationBuffer::default(), root);
    while let Some(items) = target.as_collection().filter(|items| !items.is_empty())
        && random.random_bool(0.6)
    {
        let index = random.random_range(0..items.len());
        let item = items.iter_from(index).next().unwrap();
        let is_array = matches!(target, Value::Array(_));
        let step = if is_array { Step::Index(index) } else { Step::Name(item.name) };
        assert_eq!(items.get(step).map(Value::packed_length), Some(item.value.packed_length()));
        location.push(step);
        target = item.value;
    }
    let depth = random.random_range(0..8);
    let value = parse_text(&generate_text(random, depth));
    let array =
        parse_text(&format!("[{}]", join_items(depth % 3 * depth, |_| generate_text(random, 2))));
    let name = format!("{}{}", "n".repeat([0, 0, 0, 1500][depth % 4]), random.random::<u64>());
    let operation = match target {
        _ if !location.as_location().is_root() && random.random_bool(0.2) => {
            Operation::Replace(value.as_value())
        }
        Value::Object(members) if !members.is_empty() && random.random_bool(0.5) => {
            let member = members.iter_from(random.random_range(0..members.len())).next();
            Operation::RemoveMember { name: member.unwrap().name }
        }
        Value::Object(_) => Operation::AddMember { name: name.as_bytes(), value: value.as_value() },
        Value::Array(elements) => {
            let index = random.random_range(0..=elements.len());
            let max_count = [0, 1, 3, 200][random.random_range(0..4)];
            let removed_count = random.random_range(0..=(elements.len() - index).min(max_count));
            let elements = array.as_value().as_collection().unwrap();
            Operation::Splice { index, removed_count, elements }
        }
        Value::String(_) => Operation::AppendString(name.as_bytes()),
        _ => Operation::Replace(value.as_value()),
    };
    let mut deltas = DeltaList::new(Some(root));
    deltas.push(location.as_location(), operation).unwrap();
    deltas.iter().next().unwrap().to_vec()
}

#[track_caller]
fn assert_contents(document: &Document, expected: &[u8]) {
    assert!(PackedValue::from(document.as_value()).as_bytes() == expected);
    assert_eq!(document.as_value().packed_length(), expected.len());
}

/// The model is one packed value, whose edits use no chunk or index.
#[test]
fn chunked_document_follows_its_model_and_reverts_every_change() {
    for seed in 0..60 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut model = parse_text(&generate_text(random, 0)).as_bytes().to_vec();
        let (mut document, mut history) = (Document::from_packed(&model), Vec::new());
        for _ in 0..600 {
            let encoded = generate_delta(document.as_value(), random);
            let delta = Delta::decode(&encoded).unwrap();
            history.push((model.clone(), document.apply_delta(&delta).unwrap()));
            apply_to_packed(&mut model, &delta).unwrap();
            assert_contents(&document, &model);
            if random.random_bool(0.02) {
                let start = history.len().saturating_sub(random.random_range(1..20));
                for (expected, undo) in history.drain(start..).rev() {
                    document.apply_undo(&undo);
                    assert_contents(&document, &expected);
                    model = expected;
                }
            }
            history.drain(..history.len().saturating_sub(20));
        }
        let text = Value::decode(&model).unwrap().to_string();
        assert!(parse_text(&text).as_bytes() == model, "seed {seed}");
    }
}

#[test]
fn damaged_delta_is_refused_or_leaves_a_valid_document() {
    // The location is a string, whose contents are no packed value.
    assert!(Delta::decode(b"\x01\xa1}\0").is_none());
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for _ in 0..5000 {
        let packed = parse_text(&generate_text(random, 1));
        let mut document = Document::from_packed(packed.as_bytes());
        let mut encoded = generate_delta(document.as_value(), random);
        let index = random.random_range(0..encoded.len().min(12));
        encoded[index] ^= 1 << random.random_range(0..8);
        match Delta::decode(&encoded).and_then(|delta| document.apply_delta(&delta)) {
            Some(_) => {
                assert!(Value::decode(PackedValue::from(document.as_value()).as_bytes()).is_some())
            }
            None => assert_contents(&document, packed.as_bytes()),
        }
    }
}

fn apply_operation(document: &mut Document, operation: Operation) {
    let mut deltas = DeltaList::new(None);
    deltas.push(tercet_json::Location::ROOT, operation).unwrap();
    document.apply_delta(&Delta::decode(deltas.iter().next().unwrap()).unwrap()).unwrap();
}

#[track_caller]
fn assert_compact(document: &Document) {
    let (heap_bytes, text) = (document.heap_bytes(), document.as_value().to_string());
    assert!(heap_bytes <= 2 * text.len(), "{heap_bytes} bytes for {} of {text:.60}", text.len());
}

#[test]
fn document_takes_at_most_twice_its_text() {
    let elements = ["0", "0.1", "1e30", "\"\"", "[]", "{\"a\":1}", "[1,[2]]"];
    for count in [100, 1000, 100_000] {
        let arrays = elements.map(|element| format!("[{}]", join_items(count, |_| element.into())));
        let object = format!("{{{}}}", join_items(count, |index| format!("\"{index}\":0")));
        for text in arrays.iter().chain([&object]) {
            assert_compact(&Document::from_packed(parse_text(text).as_bytes()));
        }
    }
}

#[test]
fn object_stays_compact_while_it_grows_and_shrinks() {
    let mut document = Document::from_packed(parse_text("{}").as_bytes());
    let names = Vec::from_iter((0..50_000).map(|index| format!("item{index}")));
    for name in names.iter().map(String::as_bytes) {
        apply_operation(&mut document, Operation::AddMember { name, value: Value::Integer(1) });
    }
    assert_compact(&document);
    for (index, name) in names.iter().map(String::as_bytes).enumerate() {
        if index % 10 != 0 {
            apply_operation(&mut document, Operation::RemoveMember { name });
        }
    }
    assert_compact(&document);
    let members = document.as_value().as_collection().unwrap();
    for (index, name) in names.iter().enumerate() {
        assert_eq!(members.get(Step::Name(name.as_bytes())).is_some(), index % 10 == 0, "{name}");
    }
}

#[test]
fn document_with_many_blocks_of_chunks_follows_its_model() {
    let string = format!("\"{}\"", "v".repeat(150));
    let array = format!("[{}]", join_items(4000, |_| string.clone()));
    let object = format!("{{{}}}", join_items(4000, |index| format!("\"{index}\":{string}")));
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for text in [array, object] {
        let mut model = parse_text(&text).as_bytes().to_vec();
        let mut document = Document::from_packed(&model);
        for _ in 0..40 {
            for _ in 0..100 {
                let encoded = generate_delta(document.as_value(), random);
                let delta = Delta::decode(&encoded).unwrap();
                document.apply_delta(&delta).unwrap();
                apply_to_packed(&mut model, &delta).unwrap();
            }
            assert_contents(&document, &model);
        }
    }
}
