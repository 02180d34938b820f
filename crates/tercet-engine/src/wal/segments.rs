//! The set of segment files: pre-writing, recycling and removal.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::{EngineError, IoContext, Result};
use crate::format::FileKind;
use crate::fs::{AlignedBuffer, File, FileSystem, PAGE_SIZE};
use crate::statistics::SharedU64;

const TEMPORARY_NAME: &str = "wal-next.tmp";
const MAX_SPARE_SEGMENT_COUNT: u64 = 3;
const ZERO_WRITE_BYTES: u64 = 128 << 10;
/// From this mean frame size on, pre-writing costs more than the metadata updates that it avoids.
const MIN_BULK_FRAME_BYTES: u64 = 128 << 10;

pub struct Wal<F> {
    pub fs: Arc<F>,
    pub segment_bytes: u64,
    pub salt: u64,
    /// The end of the last durable batch.
    pub durable_position: SharedU64,
    /// Where recovery would start. Earlier segments serve only `read_log`.
    pub replay_position: SharedU64,
    /// The number of frames in the last segment that the writer has filled.
    pub frames_per_segment: SharedU64,
    first_segment: SharedU64,
    end_segment: SharedU64,
    /// Serializes changes to the segment range. The writer takes it only if no spare is ready.
    change_lock: Mutex<()>,
}

impl<F: FileSystem> Wal<F> {
    pub fn open(fs: Arc<F>, segment_bytes: u64, salt: u64, replay_position: u64) -> Result<Self> {
        let names = fs.list().context("list", "the data directory")?;
        let replay_segment = replay_position / segment_bytes;
        let mut range = 0..0;
        for number in names.iter().filter_map(|name| FileKind::Segment.parse_name(name)) {
            if number != range.end {
                if number > replay_segment {
                    let name = FileKind::Segment.format_name(number - 1);
                    return Err(EngineError::corrupt(&name, 0, "file is missing"));
                }
                for name in range.map(|number| FileKind::Segment.format_name(number)) {
                    fs.remove(&name).context("remove", &name)?;
                }
                range = number..number;
            }
            range.end += 1;
        }
        if range.end * segment_bytes < replay_position {
            let name = FileKind::Segment.format_name(replay_segment);
            return Err(EngineError::corrupt(&name, 0, "file is missing"));
        }
        Ok(Self {
            fs,
            segment_bytes,
            salt,
            durable_position: SharedU64::new(replay_position),
            replay_position: SharedU64::new(replay_position),
            frames_per_segment: SharedU64::new(u64::MAX),
            first_segment: SharedU64::new(range.start),
            end_segment: SharedU64::new(range.end),
            change_lock: Mutex::new(()),
        })
    }

    /// The numbers of the existing segments, spares included.
    pub fn get_segment_range(&self) -> Range<u64> {
        self.first_segment.get()..self.end_segment.get()
    }

    /// Whether the segment `number` has expired, or is being removed or recycled just now.
    pub(super) fn is_segment_gone(&self, number: u64) -> bool {
        let _guard = self.change_lock.lock();
        number < self.first_segment.get()
    }

    /// The number of spares grows with the log, so that a new node uses little disk.
    fn needs_spare(&self) -> bool {
        let position = self.durable_position.get();
        let spare_bytes = position.min(MAX_SPARE_SEGMENT_COUNT * self.segment_bytes);
        self.end_segment.get() * self.segment_bytes <= position + spare_bytes
    }

    fn is_first_segment_expired(&self, retained_bytes: u64) -> bool {
        let end = (self.first_segment.get() + 1) * self.segment_bytes;
        end <= self.replay_position.get()
            && end.saturating_add(retained_bytes) < self.durable_position.get()
    }

    /// Segments beyond `retained_bytes` are kept for recycling, up to `max_bytes`.
    pub fn needs_step(&self, max_bytes: u64) -> bool {
        self.needs_spare() || self.is_first_segment_expired(max_bytes)
    }

    pub fn run_step(&self, retained_bytes: u64, max_bytes: u64) -> Result<bool> {
        let _guard = self.change_lock.lock();
        if self.needs_spare() {
            self.add_segment(retained_bytes)?;
        } else if self.is_first_segment_expired(max_bytes) {
            let name = FileKind::Segment.format_name(self.first_segment.get());
            self.fs.remove(&name).context("remove", &name)?;
            self.first_segment.add(1);
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Ensures that segments exist up to `end_position`.
    pub fn reserve(&self, end_position: u64, retained_bytes: u64) -> Result<()> {
        let is_reserved = || self.end_segment.get() * self.segment_bytes >= end_position;
        if !is_reserved() {
            let _guard = self.change_lock.lock();
            while !is_reserved() {
                self.add_segment(retained_bytes)?;
            }
        }
        Ok(())
    }

    /// Writes zeros to the page of the next frame. The log's position does not change.
    pub fn probe_write(&self) -> Result<()> {
        let position = self.durable_position.get();
        let number = position / self.segment_bytes;
        if !self.get_segment_range().contains(&number) {
            return Ok(());
        }
        let name = FileKind::Segment.format_name(number);
        let file = self.fs.open_synchronous(&name).context("open", &name)?;
        file.write_direct(position % self.segment_bytes, &AlignedBuffer::new(PAGE_SIZE))
            .context("write", &name)
    }

    fn add_segment(&self, retained_bytes: u64) -> Result<()> {
        let is_recycled = self.is_first_segment_expired(retained_bytes)
            || match self.write_empty_segment() {
                Ok(()) => false,
                // On a full disk, appends take priority over retention.
                Err(error) if !error.is_fatal() && self.is_first_segment_expired(0) => true,
                Err(error) => return Err(error),
            };
        let old_name = match is_recycled {
            true => FileKind::Segment.format_name(self.first_segment.get()),
            false => TEMPORARY_NAME.to_owned(),
        };
        let new_name = FileKind::Segment.format_name(self.end_segment.get());
        self.fs.rename(&old_name, &new_name).context("rename", &old_name)?;
        self.first_segment.add(is_recycled.into());
        self.fs.sync_directory().sync_context(&new_name)?;
        self.end_segment.add(1);
        Ok(())
    }

    /// Writes every page, so that later synchronous writes change no file system metadata. Under a
    /// bulk load, whose disk traffic that would double, it only allocates the pages.
    fn write_empty_segment(&self) -> Result<()> {
        let file = self.fs.create(TEMPORARY_NAME).context("create", TEMPORARY_NAME)?;
        let is_bulk_load =
            self.frames_per_segment.get() <= self.segment_bytes.div_ceil(MIN_BULK_FRAME_BYTES);
        // Writing zeros works without `fallocate`, and reports any other failure again.
        if !is_bulk_load || file.allocate(self.segment_bytes).is_err() {
            let zeros = AlignedBuffer::new(ZERO_WRITE_BYTES.min(self.segment_bytes) as usize);
            for offset in (0..self.segment_bytes).step_by(zeros.len()) {
                let length = zeros.len().min((self.segment_bytes - offset) as usize);
                file.write_direct(offset, &zeros[..length]).context("write", TEMPORARY_NAME)?;
            }
        }
        file.sync().sync_context(TEMPORARY_NAME)
    }
}
