//! The replica's side of Redis's replication protocol.

use std::io::{self, BufRead, Read};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tercet_loader::{Connection, Stream};
use tercet_resp::encode_request;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::topology::read_text;

/// The default `repl-timeout`. An idle primary sends PING every 10 s.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// Offset 0 keeps the link alive, and never lets a client's WAIT count the importer as a copy.
/// The `upstream` module deals with the source's other uses of acknowledgements.
const HEARTBEAT: &[u8] = b"*3\r\n$8\r\nREPLCONF\r\n$3\r\nACK\r\n$1\r\n0\r\n";
const CHUNK_BYTES: usize = 64 << 10;
const MAX_QUEUED_CHUNKS: usize = 32;
const MAX_LINE_BYTES: u64 = 1024;

/// A point in a primary's replication stream.
#[derive(Clone, Debug)]
pub struct Position {
    pub replication_id: String,
    pub offset: u64,
}

/// The bytes that a primary sends after PSYNC, for a blocking thread.
pub struct ReplicationStream {
    chunks: mpsc::Receiver<io::Result<Vec<u8>>>,
    chunk: io::Cursor<Vec<u8>>,
    heartbeat_trigger: Option<oneshot::Sender<()>>,
    resume_position: Option<Position>,
    is_disconnected: bool,
    sends_heartbeats: bool,
}

async fn transfer_bytes(
    stream: Box<dyn Stream>,
    chunks: &mpsc::Sender<io::Result<Vec<u8>>>,
    heartbeat_trigger: oneshot::Receiver<()>,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let receive = async {
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            if timeout(READ_TIMEOUT, reader.read_buf(&mut chunk)).await?? == 0 {
                return Err(io::Error::other("the source closed the connection"));
            }
            chunks.send(Ok(chunk)).await.map_err(io::Error::other)?;
        }
    };
    let send_heartbeats = async {
        heartbeat_trigger.await.map_err(io::Error::other)?;
        loop {
            writer.write_all(HEARTBEAT).await?;
            writer.flush().await?;
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    };
    tokio::select! {
        result = receive => result,
        result = send_heartbeats => result,
        () = chunks.closed() => Ok(()),
    }
}

impl ReplicationStream {
    /// Asks for the stream after `resume_position`, or for a snapshot and the stream after it. The
    /// connection is closed when `disconnection` completes.
    pub async fn request(
        mut connection: Connection,
        resume_position: Option<Position>,
        disconnection: impl Future<Output = io::Error> + Send + 'static,
    ) -> Result<Self> {
        read_text(&mut connection, &["REPLCONF", "capa", "eof", "capa", "psync2"]).await?;
        // Otherwise Valkey uses an RDB version without field deadlines. Redis replies with an error.
        connection.call(&["REPLCONF", "version", "9.2.0"]).await?;
        let (replication_id, offset) = match &resume_position {
            Some(position) => (&*position.replication_id, (position.offset + 1).to_string()),
            None => ("?", "-1".to_owned()),
        };
        let (mut stream, mut request) = (connection.into_stream(), Vec::new());
        encode_request(&mut request, &["PSYNC", replication_id, &offset]);
        stream.write_all(&request).await?;
        stream.flush().await?;
        let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
        let (trigger_sender, trigger_receiver) = oneshot::channel();
        tokio::spawn(async move {
            let result = tokio::select! {
                result = transfer_bytes(stream, &sender, trigger_receiver) => result,
                error = disconnection => Err(error),
            };
            if let Err(error) = result {
                _ = sender.send(Err(error)).await;
            }
        });
        Ok(Self {
            chunks,
            chunk: io::Cursor::default(),
            heartbeat_trigger: Some(trigger_sender),
            resume_position,
            is_disconnected: false,
            sends_heartbeats: true,
        })
    }

    /// Asks for a snapshot only. The source may close the connection once it has sent that, and a
    /// heartbeat would then cause a reset, which discards the unread bytes.
    pub async fn request_snapshot(
        connection: Connection,
        disconnection: impl Future<Output = io::Error> + Send + 'static,
    ) -> Result<Self> {
        Ok(Self {
            sends_heartbeats: false,
            ..Self::request(connection, None, disconnection).await?
        })
    }

    /// Returns whether an error was caused by the connection, and not by its content.
    pub fn is_disconnected(&self) -> bool {
        self.is_disconnected
    }

    /// Returns an error after which the caller reconnects.
    pub fn disconnect(&mut self, reason: String) -> anyhow::Error {
        self.is_disconnected = true;
        io::Error::other(reason).into()
    }

    /// Returns where the commands start, and whether a snapshot precedes them.
    pub fn read_psync_reply(&mut self) -> Result<(Position, bool)> {
        let line = self.read_protocol_line()?;
        let words: Vec<_> = line.split(' ').collect();
        let (replication_id, offset, has_snapshot) = match (&words[..], &self.resume_position) {
            (["+FULLRESYNC", id, offset], _) => (*id, offset.parse()?, true),
            (["+CONTINUE", id], Some(position)) => (*id, position.offset, false),
            _ => {
                self.is_disconnected = ["-LOADING", "-NOMASTERLINK"].contains(&words[0]);
                bail!("the source answered PSYNC with {line:?}");
            }
        };
        if let Some(trigger) = self.heartbeat_trigger.take_if(|_| self.sends_heartbeats) {
            _ = trigger.send(());
        }
        Ok((Position { replication_id: replication_id.to_owned(), offset }, has_snapshot))
    }

    /// Removes the framing around the RDB data, which `read_data` must consume.
    pub fn read_snapshot<T>(
        &mut self,
        read_data: impl FnOnce(&mut io::Take<&mut Self>) -> Result<T>,
    ) -> Result<T> {
        let header = self.read_protocol_line()?;
        if let Some(delimiter) = header.strip_prefix("$EOF:") {
            let result = read_data(&mut self.take(u64::MAX))?;
            let mut trailer = vec![0; delimiter.len()];
            self.read_exact(&mut trailer)?;
            ensure!(trailer == delimiter.as_bytes(), "the snapshot lacks its end delimiter");
            Ok(result)
        } else {
            let length = header.strip_prefix('$').and_then(|length| length.parse().ok());
            let mut data =
                self.take(length.with_context(|| format!("the snapshot header is {header:?}"))?);
            let result = read_data(&mut data)?;
            ensure!(data.limit() == 0, "the snapshot has {} bytes after its end", data.limit());
            Ok(result)
        }
    }

    /// Skips the empty lines that a primary sends while it prepares a snapshot.
    fn read_protocol_line(&mut self) -> io::Result<String> {
        loop {
            let mut line = String::new();
            self.take(MAX_LINE_BYTES).read_line(&mut line)?;
            if !line.trim_end().is_empty() {
                return Ok(line.trim_end().to_owned());
            }
        }
    }
}

impl Read for ReplicationStream {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        Read::read(&mut self.chunk, buffer)
    }
}

impl BufRead for ReplicationStream {
    /// Never returns an empty slice: the end of the stream is an error.
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.chunk.fill_buf()?.is_empty() {
            let chunk =
                self.chunks.blocking_recv().unwrap_or(Err(io::ErrorKind::BrokenPipe.into()));
            self.chunk = io::Cursor::new(chunk.inspect_err(|_| self.is_disconnected = true)?);
        }
        self.chunk.fill_buf()
    }

    #[inline]
    fn consume(&mut self, length: usize) {
        self.chunk.consume(length);
    }
}
