//! Recovery from WAL segments whose contents are wrong and whose checksums are valid.
#![no_main]

use std::sync::LazyLock;

use tercet_engine::fs::PAGE_SIZE;
use tercet_fuzz::{MutableBytes, read_length, write_checksum};
use tercet_log::Record;

static MUTABLE_BYTES: LazyLock<MutableBytes> = LazyLock::new(|| MutableBytes::find("wal-"));

fn repair_checksums(_segment_number: u32, original: &[u8], segment: &mut [u8]) {
    for (offset, header) in original.windows(Record::HEADER_LENGTH).enumerate() {
        if header.ends_with(&[1]) && Record::parse(&original[offset..]).is_ok() {
            let length = Record::HEADER_LENGTH - 4 + read_length(segment, offset + 4).unwrap();
            write_checksum(segment, offset, length, 0);
        }
    }
    for offset in (0..segment.len()).step_by(PAGE_SIZE) {
        if segment[offset..].starts_with(b"TCTW") {
            write_checksum(segment, offset + 4, 24 + read_length(segment, offset + 24).unwrap(), 0);
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| MUTABLE_BYTES.run_engine(input, repair_checksums));
