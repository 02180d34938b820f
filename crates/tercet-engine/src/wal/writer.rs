use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::{ErrorKind, IoSlice, Write};

use memmap2::{Advice, MmapMut};

use super::Wal;
use super::frame::{Frame, HEADER_LENGTH};
use crate::error::{EngineError, IoContext, Result};
use crate::format::FileKind;
use crate::fs::{File, FileSystem};

pub struct WalWriter<F: FileSystem> {
    /// Between batches, at most one.
    open_segments: BTreeMap<u64, F::File>,
    /// Huge pages, if possible: a direct write pins each page and makes it a DMA segment.
    frame_buffer: MmapMut,
    /// `None` if the current segment was started before the last restart.
    segment_frame_count: Option<u64>,
}

impl<F: FileSystem> WalWriter<F> {
    pub fn new(wal: &Wal<F>) -> Self {
        let mut frame_buffer = MmapMut::map_anon(wal.segment_bytes as usize)
            .expect("cannot allocate the WAL frame buffer");
        _ = frame_buffer.advise(Advice::HugePage);
        // The first write must not wait for the page fault.
        frame_buffer[0] = 1;
        Self { open_segments: BTreeMap::new(), frame_buffer, segment_frame_count: None }
    }

    /// Makes `batch` durable at `wal.durable_position`. After a non-fatal error nothing is written.
    pub fn write_batch(
        &mut self,
        wal: &Wal<F>,
        mut batch: &mut [IoSlice],
        retained_bytes: u64,
    ) -> Result<()> {
        let batch_length = batch.iter().map(|slice| slice.len()).sum();
        let frames = split_batch(batch_length, wal.durable_position.get(), wal.segment_bytes);
        let (last_position, last_frame) = frames.clone().last().expect("batch is not empty");
        let end_position = last_position + last_frame.padded_length() as u64;
        wal.reserve(end_position, retained_bytes)?;
        // Opening a segment can fail for lack of space, which is harmless before the first write.
        for number in frames.clone().map(|(position, _)| position / wal.segment_bytes) {
            if let Entry::Vacant(entry) = self.open_segments.entry(number) {
                let name = FileKind::Segment.format_name(number);
                entry.insert(match wal.fs.open_synchronous(&name) {
                    Err(error) if error.kind() == ErrorKind::StorageFull => {
                        return Err(EngineError::no_space(&name));
                    }
                    result => result.sync_context(&name)?,
                });
            }
        }
        for (position, frame) in frames {
            let mut payload = &mut self.frame_buffer[HEADER_LENGTH..][..frame.payload_length];
            let length = payload.write_vectored(batch).expect("writing to a slice cannot fail");
            assert_eq!(length, frame.payload_length);
            IoSlice::advance_slices(&mut batch, length);
            if let error @ Err(_) = self.write_frame(wal, position, &frame) {
                return error
                    .sync_context(&FileKind::Segment.format_name(position / wal.segment_bytes));
            }
        }
        self.open_segments.retain(|&number, _| number >= end_position / wal.segment_bytes);
        wal.durable_position.set(end_position);
        Ok(())
    }

    fn write_frame(&mut self, wal: &Wal<F>, position: u64, frame: &Frame) -> std::io::Result<()> {
        if position.is_multiple_of(wal.segment_bytes)
            && let Some(frame_count) = self.segment_frame_count.replace(0)
        {
            wal.frames_per_segment.set(frame_count);
        }
        self.segment_frame_count = self.segment_frame_count.map(|count| count + 1);
        let file = &self.open_segments[&(position / wal.segment_bytes)];
        let encoded = frame.encode(position, wal.salt, &mut self.frame_buffer);
        file.write_direct(position % wal.segment_bytes, encoded)
    }
}

/// Yields each frame with its position. A frame costs a sync, so only a segment boundary ends it.
fn split_batch(
    batch_length: usize,
    mut position: u64,
    segment_bytes: u64,
) -> impl Iterator<Item = (u64, Frame)> + Clone {
    let mut remaining_length = batch_length;
    std::iter::from_fn(move || {
        if remaining_length == 0 {
            return None;
        }
        let capacity = (segment_bytes - position % segment_bytes) as usize;
        let is_first = remaining_length == batch_length;
        let payload_length = remaining_length.min(capacity - HEADER_LENGTH);
        remaining_length -= payload_length;
        let frame = Frame { is_first, is_last: remaining_length == 0, payload_length };
        let frame_position = position;
        position += frame.padded_length() as u64;
        Some((frame_position, frame))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::LocalFileSystem;
    use crate::wal::WalReader;

    #[test]
    fn log_is_readable_across_pre_written_and_allocated_segments() {
        let directory = tempfile::tempdir().unwrap();
        let fs = LocalFileSystem::new(directory.path()).unwrap();
        let wal = Wal::open(fs.into(), 256 << 10, 1, 0).unwrap();
        let (mut writer, mut reader) = (WalWriter::new(&wal), WalReader::new(&wal, 0));
        let mut expected_batches = Vec::new();
        for frames_per_segment in [2, 4, 1] {
            for index in 0..3 * frames_per_segment {
                let frame_bytes = (wal.segment_bytes / frames_per_segment) as usize;
                let batch = vec![index as u8; frame_bytes - HEADER_LENGTH];
                writer.write_batch(&wal, &mut [std::io::IoSlice::new(&batch)], u64::MAX).unwrap();
                while wal.run_step(u64::MAX, u64::MAX).unwrap() {}
                expected_batches.push(batch);
            }
            assert_eq!(wal.frames_per_segment.get(), frames_per_segment);
        }
        for expected in expected_batches {
            assert!(reader.read_batch(u64::MAX).unwrap().unwrap().entries == expected);
        }
        reader.verify_end().unwrap();
    }
}
