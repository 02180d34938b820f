//! Compares compression codecs on the data blocks of a run file.
//!
//! `cargo run --release -p tercet-engine --example codec_comparison -- RUN_FILE`

use std::time::Instant;

use lz4::block::CompressionMode;

const MAX_INPUT_BYTES: usize = 24 << 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let file = std::fs::read(std::env::args().nth(1).ok_or("expected the path of a run file")?)?;
    let mut input = &file[..MAX_INPUT_BYTES.min(file.len() * 3 / 4)];
    let mut blocks = Vec::new();
    while let Some(header) = input.split_off(..12) {
        let [stored_length, length] =
            [1, 2].map(|index| u32::from_le_bytes(header.as_chunks().0[index]) as usize);
        let Some(stored) = input.split_off(..stored_length) else { break };
        blocks.push(match stored_length == length {
            true => stored.to_vec(),
            false => lz4_flex::block::decompress(stored, length)?,
        });
    }
    measure_codec("lz4_flex", &blocks, |block, output| {
        lz4_flex::block::compress_into(block, output).unwrap()
    });
    for acceleration in [1, 4, 8, 16, 32] {
        measure_codec(&format!("liblz4 {acceleration}"), &blocks, |block, output| {
            let mode = Some(CompressionMode::FAST(acceleration));
            lz4::block::compress_to_buffer(block, mode, false, output).unwrap()
        });
    }
    for level in [-5, 1] {
        let mut compressor = zstd::bulk::Compressor::new(level)?;
        measure_codec(&format!("zstd {level}"), &blocks, |block, output| {
            compressor.compress_to_buffer(block, output).unwrap()
        });
    }
    Ok(())
}

fn measure_codec(
    name: &str,
    blocks: &[Vec<u8>],
    mut compress: impl FnMut(&[u8], &mut [u8]) -> usize,
) {
    let input_bytes = blocks.iter().map(Vec::len).sum::<usize>() as f64;
    let mut output = vec![0; 1024 + 2 * blocks.iter().map(Vec::len).max().unwrap_or(0)];
    let start_time = Instant::now();
    let output_bytes: usize = blocks.iter().map(|block| compress(block, &mut output)).sum();
    let nanoseconds = start_time.elapsed().as_nanos() as f64 / input_bytes;
    println!("{name}: size {:.3}, {nanoseconds:.2} ns/B", output_bytes as f64 / input_bytes);
}
