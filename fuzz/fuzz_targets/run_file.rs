//! Reads of run files whose contents are wrong and whose block checksums are valid.
#![no_main]

use std::sync::LazyLock;

use tercet_fuzz::{MutableBytes, read_length, write_checksum};

static MUTABLE_BYTES: LazyLock<MutableBytes> = LazyLock::new(|| MutableBytes::find("run-"));

fn repair_checksums(run_id: u32, _original: &[u8], run: &mut [u8]) {
    let mut offset = 0;
    while let Some(length @ 1..) = read_length(run, offset + 4) {
        write_checksum(run, offset, 8 + length, run_id.wrapping_mul(0x9e37_79b1) ^ offset as u32);
        offset += 12 + length;
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| MUTABLE_BYTES.run_engine(input, repair_checksums));
