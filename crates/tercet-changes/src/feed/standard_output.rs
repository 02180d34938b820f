//! Prints the lines, and stores their positions in `--position-file` once they have left this process.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tercet_reader::NamedPosition;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::producer::Chunk;
use super::state::{Definition, State};
use super::{Output, STORE_INTERVAL};

/// It also ends a line that a kill has cut, so that no change is lost with that line.
const RESUME_LINE: &[u8] = b"{\"op\":\"resume\"}\n";
const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Far more than the positions of all slots take.
const MAX_FILE_BYTES: u64 = 16 << 20;

/// What has been written.
#[derive(Clone)]
struct Progress {
    state: State,
    transaction_count: usize,
    byte_count: u64,
    complete_time: Option<Instant>,
}

pub struct StandardOutput {
    file: Arc<File>,
    position_path: Option<PathBuf>,
    /// The position file itself is replaced, so it cannot hold the lock.
    lock_file: Option<File>,
    is_resumed: bool,
}

fn store_state(path: &Path, state: &State) -> Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(&state.encode_fields())?)?;
    file.sync_all()?;
    std::fs::rename(temporary_path, path)?;
    Ok(File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?)
}

impl StandardOutput {
    pub fn open(position_path: Option<&Path>) -> Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?).into();
        Ok(Self {
            file,
            position_path: position_path.map(Path::to_owned),
            lock_file: None,
            is_resumed: false,
        })
    }

    async fn write_lines(&self, lines: Vec<u8>) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let file = self.file.clone();
        spawn_blocking(move || (&*file).write_all(&lines))
            .await?
            .context("cannot write to standard output")
    }

    /// Returns once a pipe's reader has taken the first `byte_count` bytes, or a file has them on disk.
    async fn wait_for_delivery(
        &self,
        byte_count: u64,
        progress: &watch::Receiver<Progress>,
    ) -> Result<()> {
        let (file, file_type) = (self.file.clone(), self.file.metadata()?.file_type());
        if file_type.is_file() {
            return spawn_blocking(move || file.sync_data())
                .await?
                .context("cannot sync standard output");
        }
        while file_type.is_fifo() {
            // The order of these two reads can only underestimate what was taken.
            let written_count = progress.borrow().byte_count;
            if written_count - byte_count >= rustix::io::ioctl_fionread(&*file)? {
                break;
            }
            sleep(PIPE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns after the last progress is stored.
    async fn store_progress(
        &self,
        progress: watch::Receiver<Progress>,
        position: Option<&NamedPosition>,
    ) -> Result<()> {
        let (Some(path), Some(position)) = (&self.position_path, position) else { return Ok(()) };
        let mut stored_count = 0;
        loop {
            let is_last =
                timeout(STORE_INTERVAL, progress.clone().wait_for(|_| false)).await.is_ok();
            let Progress { state, transaction_count, byte_count, complete_time } =
                progress.borrow().clone();
            if std::mem::replace(&mut stored_count, transaction_count) != transaction_count {
                self.wait_for_delivery(byte_count, &progress).await?;
                let owned_path = path.clone();
                let result = spawn_blocking(move || store_state(&owned_path, &state)).await?;
                result.with_context(|| format!("cannot write {}", path.display()))?;
            }
            complete_time.into_iter().for_each(|time| position.advance_to(time));
            if is_last {
                return Ok(());
            }
        }
    }
}

impl Output for StandardOutput {
    fn describe_store(&self) -> Option<String> {
        self.position_path.as_ref().map(|path| format!("position file {}", path.display()))
    }

    async fn acquire_state(
        &mut self,
        check: impl Fn(&Definition) -> Result<()>,
    ) -> Result<Option<State>> {
        let Some(path) = &self.position_path else { return Ok(None) };
        match self.lock_file.insert(File::create(path.with_added_extension("lock"))?).try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another `tercet changes` is using it"),
            result => result?,
        }
        let metadata = match std::fs::metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        ensure!(metadata.is_file() && metadata.len() <= MAX_FILE_BYTES, "it is no position file");
        let fields =
            serde_json::from_slice(&std::fs::read(path)?).context("it is no position file")?;
        let state = State::decode_fields(fields)?;
        check(&state.definition)?;
        self.is_resumed = true;
        Ok(Some(state))
    }

    async fn create_state(&mut self, state: &State) -> Result<()> {
        self.position_path.as_ref().map_or(Ok(()), |path| store_state(path, state))
    }

    async fn write_chunks(
        &mut self,
        state: State,
        mut chunks: mpsc::Receiver<Chunk>,
        position: Option<&NamedPosition>,
    ) -> Result<()> {
        let (sender, receiver) = watch::channel(Progress {
            state,
            transaction_count: 0,
            byte_count: 0,
            complete_time: None,
        });
        let this = &*self;
        let write = async move {
            if this.is_resumed {
                this.write_lines(RESUME_LINE.into()).await?;
            }
            while let Some(Chunk { lines, transactions, complete_time }) = chunks.recv().await {
                let byte_count = lines.len() as u64;
                this.write_lines(lines).await?;
                sender.send_modify(|progress| {
                    progress
                        .state
                        .positions
                        .extend(transactions.iter().map(|last| (last.slot, last.position)));
                    progress.transaction_count += transactions.len();
                    progress.byte_count += byte_count;
                    progress.complete_time = complete_time.or(progress.complete_time);
                });
            }
            Ok(())
        };
        tokio::try_join!(write, this.store_progress(receiver, position)).map(drop)
    }
}
