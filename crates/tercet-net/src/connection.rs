//! Message framing: a 32-bit little-endian length, then the postcard encoding.
//!
//! If the length's top bit is set, the frame is that encoding's length and its LZ4 block.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_wire::{ClusterVersion, decode_message, decode_shared_message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::version::KnownVersion;

/// Holds the largest record and the rest of its message.
const MAX_FRAME_LENGTH: usize = (1 << 30) + (64 << 20);
const LENGTH_PREFIX_SIZE: usize = 4;
const COMPRESSION_FLAG: u32 = 1 << 31;
/// The lengths of the encodings that are compressed. A receiver refuses a longer one.
const COMPRESSED_LENGTHS: RangeInclusive<usize> = 4 << 10..=4 << 20;
const MIN_READ_CAPACITY: usize = 16 << 10;
/// A buffer that one large message has grown past this is freed once empty.
const MAX_RETAINED_CAPACITY: usize = 4 << 20;

pub(crate) fn make_invalid_data_error(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}

/// The other end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Peer {
    pub socket_address: SocketAddr,
    /// The highest cluster version that its binary supports.
    pub max_version: ClusterVersion,
}

/// An established connection. The halves can be moved to separate tasks.
pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Connection {
    pub(crate) fn new<R, W>((reader, writer): (R, W), peer: Peer, version: KnownVersion) -> Self
    where
        R: AsyncRead + Send + Sync + Unpin + 'static,
        W: AsyncWrite + Send + Sync + Unpin + 'static,
    {
        Self {
            sender: Sender {
                writer: Box::new(writer),
                buffer: Vec::new(),
                written_length: 0,
                peer,
                version,
            },
            receiver: Receiver { reader: Box::new(reader), buffer: BytesMut::new() },
        }
    }

    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.sender.send(message).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.receiver.receive().await
    }
}

struct PayloadSkippingWriter<'a> {
    buffer: &'a mut Vec<u8>,
    payload: &'a [u8],
    /// Where in `buffer` the payload belongs.
    payload_offset: Option<usize>,
}

impl io::Write for PayloadSkippingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.payload_offset.is_none() && std::ptr::eq(bytes, self.payload) {
            self.payload_offset = Some(self.buffer.len());
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Sender {
    writer: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    buffer: Vec<u8>,
    written_length: usize,
    peer: Peer,
    version: KnownVersion,
}

impl Sender {
    pub fn peer(&self) -> Peer {
        self.peer
    }

    /// Buffers `message`, so that one [`Self::flush`] sends several in one system call.
    pub fn enqueue<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.enqueue_frame(|buffer| {
            postcard::to_io(message, buffer).expect("messages are serializable");
            0
        })
    }

    /// Like [`Self::enqueue`], for a link whose bandwidth is scarcer than CPU time. The message is sent
    /// as it is unless compression saves an eighth.
    pub fn enqueue_compressed<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        let start = self.buffer.len();
        self.enqueue(message)?;
        let encoded = &self.buffer[start + LENGTH_PREFIX_SIZE..];
        let length = encoded.len();
        if !COMPRESSED_LENGTHS.contains(&length) {
            return Ok(());
        }
        let block = lz4_flex::block::compress(encoded);
        if block.len() < length - length / 8 {
            let prefix = (LENGTH_PREFIX_SIZE + block.len()) as u32 | COMPRESSION_FLAG;
            self.buffer.truncate(start);
            self.buffer.extend([prefix, length as u32].map(u32::to_le_bytes).as_flattened());
            self.buffer.extend_from_slice(&block);
        }
        Ok(())
    }

    /// Like [`Self::send`], without a copy of `payload`, which is a byte string in `message`. After a
    /// cancellation the connection must be closed.
    pub async fn send_with_payload<T: Serialize>(
        &mut self,
        message: &T,
        payload: &[u8],
    ) -> io::Result<()> {
        let mut payload_offset = 0;
        self.enqueue_frame(|buffer| {
            let writer = PayloadSkippingWriter { buffer, payload, payload_offset: None };
            let writer = postcard::to_io(message, writer).expect("messages are serializable");
            payload_offset = writer.payload_offset.expect("message contains payload");
            payload.len()
        })?;
        let suffix = self.buffer.split_off(payload_offset);
        self.flush().await?;
        self.writer.write_all(payload).await?;
        self.buffer.extend(suffix);
        self.flush().await
    }

    /// `encode` appends a message, and returns the number of its bytes that it has omitted.
    #[inline]
    fn enqueue_frame(&mut self, encode: impl FnOnce(&mut Vec<u8>) -> usize) -> io::Result<()> {
        // The version can have been raised since the handshake, and the message can depend on that.
        let (version, max_version) = (self.version.get_range().min, self.peer.max_version);
        if version > max_version {
            return Err(make_invalid_data_error(format!(
                "the cluster version is {version}, but the peer supports at most {max_version}"
            )));
        }
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; LENGTH_PREFIX_SIZE]);
        let omitted_length = encode(&mut self.buffer);
        let length = omitted_length + self.buffer.len() - start - LENGTH_PREFIX_SIZE;
        check_frame_length(length).inspect_err(|_| self.buffer.truncate(start))?;
        self.buffer[start..][..LENGTH_PREFIX_SIZE].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(())
    }

    /// Cancellation-safe: the next call continues where this one stopped.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.written_length < self.buffer.len() {
            match self.writer.write(&self.buffer[self.written_length..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => self.written_length += length,
            }
        }
        self.written_length = 0;
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_CAPACITY);
        self.writer.flush().await
    }

    pub async fn send<T: Serialize>(&mut self, message: &T) -> io::Result<()> {
        self.enqueue(message)?;
        self.flush().await
    }
}

pub struct Receiver {
    reader: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
}

impl Receiver {
    /// Cancellation-safe. A closed connection is the error `UnexpectedEof`.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(message) = self.receive_buffered()? {
                return Ok(message);
            }
            self.fill_buffer().await?;
        }
    }

    /// Reads at least one byte. Cancellation-safe.
    pub async fn fill_buffer(&mut self) -> io::Result<()> {
        // The length that a frame declares is believed only once megabytes of it have arrived.
        self.buffer.reserve(MIN_READ_CAPACITY);
        if self.reader.read_buf(&mut self.buffer).await? == 0 {
            let kind = io::ErrorKind::UnexpectedEof;
            return Err(io::Error::new(kind, "the peer closed the connection"));
        }
        Ok(())
    }

    /// Like `receive`, but fails after a period of `timeout` in which no byte arrives.
    pub async fn receive_unless_silent<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> io::Result<T> {
        loop {
            let previous_length = self.buffer.len();
            match tokio::time::timeout(timeout, self.receive()).await {
                Err(_) if self.buffer.len() > previous_length => {}
                result => return result?,
            }
        }
    }

    /// Grows while a large message arrives.
    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the next message if it has already been read, without a system call.
    pub fn receive_buffered<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let Some((prefix, rest)) = self.buffer.split_first_chunk() else { return Ok(None) };
        let prefix = u32::from_le_bytes(*prefix);
        let length = (prefix & !COMPRESSION_FLAG) as usize;
        check_frame_length(length)?;
        let Some((frame, rest)) = rest.split_at_checked(length) else {
            // Doubling would copy a large frame several times. The reserved pages are not yet resident.
            if rest.len() > MAX_RETAINED_CAPACITY {
                self.buffer.reserve(length - rest.len() + MIN_READ_CAPACITY);
            }
            return Ok(None);
        };
        if prefix & COMPRESSION_FLAG != 0 {
            let encoded = decompress_frame(frame)?;
            self.buffer.advance(LENGTH_PREFIX_SIZE + length);
            return decode_shared_message(encoded.into())
                .map(Some)
                .map_err(make_invalid_data_error);
        }
        if length > MAX_RETAINED_CAPACITY {
            let rest = BytesMut::from(rest);
            let buffer = std::mem::replace(&mut self.buffer, rest).freeze();
            let frame = buffer.slice(LENGTH_PREFIX_SIZE..LENGTH_PREFIX_SIZE + length);
            return decode_shared_message(frame).map(Some).map_err(make_invalid_data_error);
        }
        let message = decode_message(frame).map_err(make_invalid_data_error)?;
        self.buffer.advance(LENGTH_PREFIX_SIZE + length);
        Ok(Some(message))
    }
}

fn decompress_frame(frame: &[u8]) -> io::Result<Vec<u8>> {
    let (length, block) =
        lz4_flex::block::uncompressed_size(frame).map_err(make_invalid_data_error)?;
    if !COMPRESSED_LENGTHS.contains(&length) {
        return Err(make_invalid_data_error(format!(
            "uncompressed length {length} is outside {COMPRESSED_LENGTHS:?}"
        )));
    }
    lz4_flex::block::decompress(block, length).map_err(make_invalid_data_error)
}

fn check_frame_length(length: usize) -> io::Result<()> {
    if length > MAX_FRAME_LENGTH {
        let message = format!("frame length {length} exceeds the limit {MAX_FRAME_LENGTH}");
        return Err(make_invalid_data_error(message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[tokio::test]
    async fn payload_is_sent_in_order_without_entering_the_buffer() {
        let peer =
            Peer { socket_address: ([127, 0, 0, 1], 1).into(), max_version: ClusterVersion::MAX };
        let mut connection =
            Connection::new(tokio::io::duplex(1 << 20), peer, KnownVersion::default());
        let expected = (1u8, bytes::Bytes::from(vec![2; 100_000]), 3u8);
        connection.sender.enqueue(&4u8).unwrap();
        connection.sender.send_with_payload(&expected, &expected.1).await.unwrap();
        assert!(connection.sender.buffer.capacity() < 100);
        assert_eq!(connection.receive::<u8>().await.unwrap(), 4);
        assert!(expected == connection.receive().await.unwrap());
    }

    fn create_loopback() -> Connection {
        let peer =
            Peer { socket_address: ([127, 0, 0, 1], 1).into(), max_version: ClusterVersion::MAX };
        Connection::new(tokio::io::duplex(8 << 20), peer, KnownVersion::default())
    }

    #[tokio::test]
    async fn message_is_compressed_only_if_it_shrinks() {
        let mut random = StdRng::seed_from_u64(1);
        let mut connection = create_loopback();
        for length in [0, 100, 5000, 200_000, 5 << 20] {
            for is_compressible in [false, true] {
                let mut bytes = vec![0u8; length];
                random.fill(&mut bytes[..if is_compressible { length / 2 } else { length }]);
                let expected = bytes::Bytes::from(bytes);
                connection.sender.enqueue(&1u8).unwrap();
                connection.sender.enqueue_compressed(&expected).unwrap();
                assert_eq!(
                    connection.sender.buffer.len() < length,
                    is_compressible && COMPRESSED_LENGTHS.contains(&length)
                );
                connection.send(&2u8).await.unwrap();
                assert_eq!(connection.receive::<u8>().await.unwrap(), 1);
                assert!(expected == connection.receive::<bytes::Bytes>().await.unwrap());
                assert_eq!(connection.receive::<u8>().await.unwrap(), 2);
            }
        }
    }

    #[test]
    fn invalid_compressed_frame_is_an_error() {
        let frame = lz4_flex::block::compress_prepend_size(&[7; 5000]);
        assert_eq!(decompress_frame(&frame).unwrap(), [7; 5000]);
        let oversized_frame = lz4_flex::block::compress_prepend_size(&vec![7; 5 << 20]);
        for invalid in [&frame[..2], &frame[..frame.len() - 1], &oversized_frame] {
            assert_eq!(decompress_frame(invalid).unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
    }

    #[test]
    fn sends_nothing_once_the_cluster_version_exceeds_that_of_the_peer() {
        let (version, max_version) = (KnownVersion::default(), ClusterVersion::MAX);
        let peer = Peer { socket_address: ([127, 0, 0, 1], 1).into(), max_version };
        let streams = (tokio::io::empty(), tokio::io::sink());
        let mut sender = Connection::new(streams, peer, version.clone()).sender;
        version.raise_to(max_version);
        sender.enqueue(&1u8).unwrap();
        version.raise_to(ClusterVersion(max_version.0 + 1));
        assert_eq!(sender.enqueue(&2u8).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(sender.buffer, [1, 0, 0, 0, 1]);
    }
}
