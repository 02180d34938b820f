//! Each fixture is the snapshot of a real server after `redis-cli < fixtures/populate.txt`, with
//! packed hashes, sets and sorted sets limited to 2 entries. A server refuses the commands it lacks.
//! Redis 8.12 also ran `fixtures/encodings.txt` by itself, for `redis-8.12-encodings.rdb`.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tercet_data::stream::{Stream, StreamDelta, StreamId, encode_items};
use tercet_data::{KeyHasher, SlotTable, ValueView};
use tercet_rdb::{
    Dialect, FileEntry, FileReader, KeyHeader, PayloadLimits, RdbError, RdbValue,
    decode_library_payload, decode_payload, decode_payload_within, decode_value,
    encode_library_payload,
};

/// The file, its number of function libraries, and whether it has field deadlines.
const FIXTURES: [(&[u8], usize, bool); 6] = [
    (include_bytes!("fixtures/redis-6.2.rdb"), 0, false),
    (include_bytes!("fixtures/redis-7.2.rdb"), 1, false),
    (include_bytes!("fixtures/redis-8.8.rdb"), 1, true),
    (include_bytes!("fixtures/valkey-9.1.rdb"), 1, true),
    (include_bytes!("fixtures/redis-8.12.rdb"), 1, true),
    (include_bytes!("fixtures/valkey-9.2.rdb"), 1, true),
];

const EXPECTED_KEYS: &str = "\
compressed@9000000000000 aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
integer -70000
integer-set -70000 1
large-hash a=1@9000000000001 b=2 c=3
large-set a b c
large-sorted-set a=1 b=2 c=inf
list a 5 -100 -4000 30000 8000000 -2000000000 9000000000000 \
0123456789012345678901234567890123456789012345678901234567890123456789
small-hash a=1@9000000000001
small-set a b
small-sorted-set a=1.5 b=-inf
stream 1-5:a=1 3-0:b=3 3-0:c=4 group:2";

#[derive(Default)]
struct Contents {
    keys: Vec<(KeyHeader, RdbValue<'static>)>,
    libraries: Vec<Vec<u8>>,
    module_names: Vec<String>,
}

fn read_entries(file: &[u8]) -> Result<Contents, RdbError> {
    let (mut reader, mut contents) = (FileReader::new(file)?, Contents::default());
    while let Some(entry) = reader.read_entry()? {
        match entry {
            FileEntry::Key => contents.keys.push((reader.get_key().clone(), reader.read_value()?)),
            FileEntry::FunctionLibrary(source) => contents.libraries.push(source),
            FileEntry::ModuleMetadata(name) => contents.module_names.push(name),
        }
    }
    Ok(contents)
}

fn format_deadline(deadline_ms: Option<u64>) -> String {
    deadline_ms.map(|deadline_ms| format!("@{deadline_ms}")).unwrap_or_default()
}

fn format_value(value: &RdbValue) -> String {
    let escape = |bytes: &[u8]| bytes.escape_ascii().to_string();
    let mut parts: Vec<_> = match value {
        RdbValue::String(bytes) => return escape(bytes),
        RdbValue::List(elements) => {
            return elements.iter().map(|element| escape(element)).collect::<Vec<_>>().join(" ");
        }
        RdbValue::Set(members) => members.iter().map(|member| escape(member)).collect(),
        RdbValue::SortedSet(entries) => {
            entries.iter().map(|(member, score)| format!("{}={score}", escape(member))).collect()
        }
        RdbValue::Hash(fields) => fields
            .iter()
            .map(|field| {
                escape(&field.name)
                    + "="
                    + &escape(&field.value)
                    + &format_deadline(field.deadline_ms)
            })
            .collect(),
        RdbValue::Json(document) => panic!("the fixtures have no document: {document:?}"),
        RdbValue::Stream(stream) => {
            let fields = stream.iter_from(StreamId::MIN).flat_map(|entry| {
                let StreamId { milliseconds, sequence } = entry.id;
                entry.iter_fields().map(move |(name, value)| {
                    format!("{milliseconds}-{sequence}:{}={}", escape(name), escape(value))
                })
            });
            let groups = stream
                .get_groups()
                .iter()
                .map(|(name, group)| format!("{}:{}", escape(name), group.pending_entries.len()));
            fields.chain(groups).collect()
        }
    };
    parts.sort();
    parts.join(" ")
}

#[test]
fn reads_and_reencodes_the_snapshots_of_each_server() {
    for (file, library_count, has_field_deadlines) in FIXTURES {
        let Contents { keys, libraries, .. } = read_entries(file).unwrap();
        let format_key = |(key, value): &(KeyHeader, RdbValue)| {
            let deadline = format_deadline(key.deadline_ms);
            format!("{}{deadline} {}", key.name.escape_ascii(), format_value(value))
        };
        let mut lines: Vec<_> = keys.iter().map(format_key).collect();
        lines.sort();
        let expected = if has_field_deadlines {
            EXPECTED_KEYS.into()
        } else {
            EXPECTED_KEYS.replace("@9000000000001", "")
        };
        assert_eq!((lines.join("\n"), libraries.len()), (expected, library_count));
        let payload = encode_library_payload(libraries.iter().map(Vec::as_slice));
        assert_eq!(decode_library_payload(&payload).unwrap(), libraries);
    }
}

#[test]
fn reads_templates_and_roaring_bitmaps_as_plain_values() {
    let file = include_bytes!("fixtures/redis-8.12-encodings.rdb");
    let (mut reader, mut lines) = (FileReader::new(&file[..]).unwrap(), Vec::new());
    while reader.read_entry().unwrap().is_some() {
        assert!(!reader.read_value_part(0).unwrap());
        let value = format_value(&decode_value(reader.get_value_part()).unwrap());
        lines.push(format!("{} {value}", reader.get_key().name.escape_ascii()));
    }
    lines.sort();
    let expected = ["array a=1 b=0123456789", "bits \\x04@\\x00", "packed a=1 b=2", "set a b"];
    assert_eq!(lines, expected);
    let payload =
        b"\x1d\0\r\r\0\0\0\x02\0\x81x\x02\x81y\x02\xff\r\r\0\0\0\x03\0\0\x01\x01\x01\x02\x01\xff";
    assert_eq!(format_value(&decode_value(payload).unwrap()), "x=1 y=2");
}

#[test]
fn reads_an_early_file_that_has_no_checksum() {
    let zipmap = b"\x09\x01h\x0e\x02\x01a\x01\x02x..\x01b\x01\0y\xff";
    let file = [b"REDIS0003\xfe\0", &zipmap[..], b"\0\x01k\x01v\xff"].concat();
    let keys = read_entries(&file).unwrap().keys;
    assert_eq!(Vec::from_iter(keys.iter().map(|key| format_value(&key.1))), ["a=x b=y", "v"]);
    assert!((0..file.len()).all(|length| read_entries(&file[..length]).is_err()));
}

#[test]
fn parts_of_a_value_hold_each_element_once() {
    let sort_words = |text: &str| {
        let mut words: Vec<_> = text.split(' ').map(String::from).collect();
        words.sort();
        words
    };
    for (file, ..) in FIXTURES {
        let mut expected_keys = read_entries(file).unwrap().keys.into_iter();
        let mut reader = FileReader::new(file).unwrap();
        while let Some(entry) = reader.read_entry().unwrap() {
            let FileEntry::Key = entry else { continue };
            let (mut parts, mut has_more) = (Vec::new(), true);
            while has_more {
                has_more = reader.read_value_part(0).unwrap();
                parts.push(format_value(&decode_value(reader.get_value_part()).unwrap()));
            }
            let (key, value) = expected_keys.next().unwrap();
            assert_eq!(sort_words(&parts.join(" ")), sort_words(&format_value(&value)));
            assert!(parts.len() == 3 || !key.name.starts_with(b"large"));
        }
        assert_eq!(reader.get_offset(), file.len() as u64);
    }
}

#[test]
fn leaves_the_input_after_the_file_unread_with_any_buffer_size() {
    for (file, ..) in FIXTURES {
        let bytes = [file, b"PING"].concat();
        for capacity in (1..40).chain([4096, bytes.len()]) {
            let mut input = std::io::BufReader::with_capacity(capacity, &bytes[..]);
            let mut reader = FileReader::new(&mut input).unwrap();
            while let Some(entry) = reader.read_entry().unwrap() {
                let FileEntry::Key = entry else { continue };
                while reader.read_value_part(0).unwrap() {}
                decode_value(reader.get_value_part()).unwrap();
            }
            assert_eq!(std::io::read_to_string(input).unwrap(), "PING", "capacity {capacity}");
        }
    }
}

#[test]
fn stores_a_sorted_set_in_order_with_the_last_score_of_a_repeated_member() {
    let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    for (element_count, member_count) in [(1, 1), (5, 4), (128, 128), (129, 129), (300, 200)] {
        let create_element = |index: u32| {
            ((index % member_count).to_string().into_bytes(), f64::from(index * 7 % 5))
        };
        let elements = (0..element_count).map(create_element);
        let entries =
            elements.clone().map(|(member, score)| (tercet_rdb::Bytes::Owned(member), score));
        RdbValue::SortedSet(entries.collect()).store(&mut transaction, b"key").unwrap();
        let mut expected = Vec::from_iter(std::collections::BTreeMap::from_iter(elements));
        expected.sort_by(|left, right| left.1.total_cmp(&right.1));
        let set = transaction.get_sorted_set(b"key").unwrap().unwrap();
        let actual: Vec<_> = set.iter().map(|(member, score)| (member.to_vec(), score)).collect();
        assert_eq!(actual, expected);
        assert!(expected.iter().all(|(member, score)| set.get_score(member) == Some(*score)));
    }
}

#[test]
fn stores_the_last_value_of_a_repeated_field() {
    let (mut table, mut effects) = (SlotTable::new(KeyHasher::new(1)), Vec::new());
    let mut transaction = table.begin(1, &mut effects);
    let value = decode_value(b"\x04\x03\x01a\x011\x01b\x012\x01a\x013").unwrap();
    value.store(&mut transaction, b"key").unwrap();
    assert_eq!(format_value(&transaction.get_value(b"key").unwrap().unwrap().into()), "a=3 b=2");
}

#[test]
fn reports_the_module_that_wrote_metadata() {
    let module_id = 0xb1c7_6dca_97b4_d001_u64.to_be_bytes();
    let file = [b"REDIS0012\xf7\x81", &module_id[..], b"\x02\x01\x05\x02ab\0\xff", &[0; 8]];
    assert_eq!(read_entries(&file.concat()).unwrap().module_names, ["scdtype00"]);
}

#[test]
fn detects_every_truncation_and_changed_byte_of_a_file() {
    for (file, ..) in FIXTURES {
        for index in 0..file.len() {
            let mut changed_file = file.to_vec();
            changed_file[index] ^= 0x10;
            assert!(
                read_entries(&file[..index]).is_err() && read_entries(&changed_file).is_err(),
                "index {index}"
            );
        }
    }
}

/// A client can send any payload with a valid checksum.
#[test]
fn mutated_payload_is_refused_or_replays_to_the_stored_value() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let [mut table, mut replayed_table] =
        std::array::from_fn(|_| SlotTable::new(KeyHasher::new(1)));
    let mut accepted_count = 0;
    for _ in 0..200_000 {
        let file = FIXTURES[rng.random_range(..FIXTURES.len())].0;
        let line =
            EXPECTED_KEYS.lines().nth(rng.random_range(..EXPECTED_KEYS.lines().count())).unwrap();
        let key = line.split([' ', '@']).next().unwrap().as_bytes();
        // A file has the type, the key's length, the key and the value. A payload omits the key.
        let offset = file
            .windows(key.len() + 1)
            .position(|bytes| usize::from(bytes[0]) == key.len() && bytes[1..] == *key)
            .unwrap();
        let mut payload = [&file[offset - 1..offset], &file[offset + 1 + key.len()..]].concat();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(..payload.len().min(250));
            payload[index] =
                [0, 0xff, payload[index].wrapping_add(1), rng.random()][rng.random_range(..4usize)];
        }
        payload.extend([11, 0]);
        payload
            .extend(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Redis, &payload).to_le_bytes());

        let Ok(value) = decode_payload(&payload) else { continue };
        let mut effects = Vec::new();
        value.store(&mut table.begin(1, &mut effects), key).unwrap();
        replayed_table.apply_effects(&effects).unwrap();
        let [stored, replayed] = [&mut table, &mut replayed_table].map(|table| {
            table
                .begin(1, &mut effects)
                .get_value(key)
                .unwrap()
                .map(|view| RdbValue::from(view).encode_payload(Dialect::Valkey))
        });
        let [stored, replayed] = [stored, replayed]
            .map(|payload| Some(format_value(&decode_payload(&payload?).unwrap())));
        assert_eq!(stored, replayed);
        accepted_count += 1;
    }
    assert!(accepted_count > 1000, "only {accepted_count} payloads were accepted");
}

#[test]
fn limits_the_expansion_of_shared_field_names() {
    let mut stream = Stream::default();
    let items = &encode_items(&[&[b'n'; 1000][..], b"v"]);
    for milliseconds in 1..=100 {
        let id = StreamId { milliseconds, sequence: 0 };
        stream.apply(&StreamDelta::Append { id, items }).unwrap();
    }
    let payload = RdbValue::from(ValueView::Stream(&stream)).encode_payload(Dialect::Redis);
    let limit_expansion = |expanded_bytes| PayloadLimits { expanded_bytes, ..PayloadLimits::NONE };
    assert!(decode_payload_within(&payload, limit_expansion(1 << 20)).is_ok());
    assert!(matches!(
        decode_payload_within(&payload, limit_expansion(50_000)),
        Err(RdbError::TooLarge)
    ));
}

#[test]
fn document_has_the_encoding_of_valkey_json() {
    // The reply of the module to DUMP, whose text is compressed.
    let payload = b"\x07\x81\x45\xe2\x52\x38\xdf\x91\x2c\x03\x05\xc3\x40\x63\x40\xab\x1f{\"id\":18446744073709551615,\"name\
        \x0d\":\"\xc3\xa9\\n\",\"pric \x0e\x1f1.10,\"items\":[1,-2,null,true,{}] (\0a Q\x02\"ab\xe0E\x01\x01\"}\0\
        P\0uU\x08\x3e\x0d\x90\x57\x82";
    let expected = format!(
        r#"{{"id":18446744073709551615,"name":"é\n","price":1.1,"items":[1,-2,null,true,{{}}],"pad":"{}"}}"#,
        "ab".repeat(40)
    );
    let value = decode_payload(payload).unwrap();
    assert!(
        matches!(&value, RdbValue::Json(document) if document.as_value().to_string() == expected)
    );
    let length = [0x40, expected.len() as u8];
    let encoded = [&payload[..11], &length, expected.as_bytes(), b"\0\x0b\0"].concat();
    assert!(value.encode_payload(Dialect::Redis).starts_with(&encoded));
}

fn decode_cbor_document(cbor: &[u8]) -> Option<String> {
    let length = (cbor.len() as u32).to_be_bytes();
    let value =
        [b"\x07\x81\x45\xe2\x52\x38\xdf\x91\x2c\x04\x05\x80", &length[..], cbor, b"\0"].concat();
    match tercet_rdb::decode_value(&value).ok()? {
        RdbValue::Json(document) => Some(document.as_value().to_string()),
        _ => None,
    }
}

#[test]
fn document_of_redis_8_8_is_decoded() {
    // The reply of the module to DUMP.
    let payload = b"\x07\x81\x45\xe2\x52\x38\xdf\x91\x2c\x04\x05\x04\xd8\x48\x41\x01\0\x0e\0\x6c\x30\x6c\xf0\x3a\x2e\x8a\xe3";
    let value = decode_payload(payload).unwrap();
    assert!(matches!(&value, RdbValue::Json(document) if document.as_value().to_string() == "[1]"));

    let cases: [(&[u8], _); 11] = [
        (b"\xa2\x61b\x83\xf4\xf5\xf6\x62\xc3\xa9\x62\"\n", r#"{"b":[false,true,null],"é":"\"\n"}"#),
        (b"\x82\x1b\xff\xff\xff\xff\xff\xff\xff\xff\x38\x63", "[18446744073709551615,-100]"),
        (
            b"\x83\xf9\x3c\x00\xfa\x47\xc3\x50\x00\xfb\x3f\xf1\x99\x99\x99\x99\x99\x9a",
            "[1.0,100000.0,1.1]",
        ),
        (b"\x82\xd8\x40\x41\xff\xd8\x48\x41\xff", "[[255],[-1]]"),
        (b"\x82\xd8\x45\x42\x00\xff\xd8\x4d\x42\x00\xff", "[[65280],[-256]]"),
        (b"\x82\xd8\x46\x44\xfe\xff\xff\xff\xd8\x4e\x44\xfe\xff\xff\xff", "[[4294967294],[-2]]"),
        (
            b"\x82\xd8\x47\x48\0\0\0\0\0\0\0\x80\xd8\x4f\x48\0\0\0\0\0\0\0\x80",
            "[[9223372036854775808],[-9223372036854775808]]",
        ),
        (b"\xd8\x54\x46\xcd\x34\x00\x3e\x00\xc0", "[0.3,1.5,-2.0]"),
        (b"\xda\0\x01\0\0\x44\x9a\x3e\xc0\x3f", "[0.3,1.5]"),
        (b"\xd8\x55\x44\x9a\x99\x99\x3e", "[0.3]"),
        (b"\xd8\x56\x48\x9a\x99\x99\x99\x99\x99\xf1\x3f", "[1.1]"),
    ];
    for (cbor, expected) in cases {
        assert_eq!(decode_cbor_document(cbor).as_deref(), Some(expected));
        assert!((0..cbor.len()).all(|length| decode_cbor_document(&cbor[..length]).is_none()));
        // No damage causes a panic.
        for (index, byte) in
            (0..cbor.len()).flat_map(|index| (0..=255).map(move |byte| (index, byte)))
        {
            decode_cbor_document(&[&cbor[..index], &[byte], &cbor[index + 1..]].concat());
        }
    }
    for cbor in
        [&b"\xa1\x01\x01"[..], b"\xf9\x7c\x00", b"\x01\x01", b"\xd8\x45\x41\0", &[0x81; 100_000]]
    {
        assert_eq!(decode_cbor_document(cbor), None);
    }
}
