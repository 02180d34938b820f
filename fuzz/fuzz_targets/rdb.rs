//! RDB files, read whole and in parts. A value that decodes can be stored, replayed and dumped.
#![no_main]

use tercet_data::{KeyHasher, SlotTable};
use tercet_rdb::{FileEntry, FileReader, RdbError, decode_payload, decode_value};

fn read_keys(
    input: &[u8],
    read_value: impl Fn(&mut FileReader<&[u8]>) -> Result<(), RdbError>,
) -> Result<u64, RdbError> {
    let mut reader = FileReader::new(input)?;
    while let Some(entry) = reader.read_entry()? {
        if let FileEntry::Key = entry {
            read_value(&mut reader)?;
        }
    }
    Ok(reader.get_offset())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let whole_result = read_keys(input, |reader| {
        let (value, mut effects) = (reader.read_value()?, Vec::new());
        let [mut table, mut replica] = std::array::from_fn(|_| SlotTable::new(KeyHasher::new(1)));
        value.store(&mut table.begin(1, &mut effects), b"key").unwrap();
        replica.apply_effects(&effects).unwrap();
        decode_payload(&value.encode_payload(tercet_rdb::Dialect::Redis)).unwrap();
        Ok(())
    });
    let parts_result = read_keys(input, |reader| {
        while reader.read_value_part(0)? {
            _ = decode_value(reader.get_value_part());
        }
        Ok(())
    });
    if let Ok(length) = whole_result {
        assert_eq!(parts_result.unwrap(), length);
    }
});
