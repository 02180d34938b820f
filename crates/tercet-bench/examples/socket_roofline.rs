//! Measures the CPU time per request of a server thread that only receives and sends, with epoll
//! and with io_uring. That is the lower bound for any server at pipeline depth 1.
//!
//! `cargo run --release -p tercet-bench --example socket_roofline`

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use io_uring::{IoUring, cqueue, opcode, squeue, types};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{ClockId, clock_gettime};

const CONNECTION_COUNT: usize = 168;
const CLIENT_THREAD_COUNT: usize = 4;
const REQUEST_COUNT: usize = 200_000;
const REQUEST_BYTES: usize = 48;
static REPLY: [u8; 16 << 10] = [b'x'; _];

type Server = fn(&[TcpStream], usize) -> io::Result<()>;

fn main() -> io::Result<()> {
    for reply_bytes in [350, 16 * 350] {
        for (name, server) in
            [("epoll", serve_with_epoll as Server), ("io_uring", serve_with_io_uring)]
        {
            let microseconds = measure_server(server, reply_bytes)?.as_secs_f64() * 1e6;
            println!("{name}, {reply_bytes} B replies: {microseconds:.2} µs per request");
        }
    }
    Ok(())
}

fn measure_server(server: Server, reply_bytes: usize) -> io::Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let connect = |_| {
        let client = TcpStream::connect(listener.local_addr()?)?;
        let (stream, _) = listener.accept()?;
        client.set_nodelay(true)?;
        stream.set_nodelay(true)?;
        Ok((client, stream))
    };
    let (clients, streams): (Vec<_>, Vec<_>) =
        (0..CONNECTION_COUNT).map(connect).collect::<io::Result<_>>()?;
    let is_finished = AtomicBool::new(false);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    std::thread::scope(|scope| {
        for clients in clients.chunks(CONNECTION_COUNT / CLIENT_THREAD_COUNT) {
            scope.spawn(|| send_requests(clients, &is_finished).expect("a client failed"));
        }
        let start = read_cpu_time();
        let result = server(&streams, reply_bytes);
        is_finished.store(true, Relaxed);
        result.map(|()| (read_cpu_time() - start) / REQUEST_COUNT as u32)
    })
}

/// Answers each readable stream with `message`, until `is_finished` accepts the count of answers.
fn answer_streams(
    streams: &[TcpStream],
    message: &[u8],
    timeout: Option<Duration>,
    is_finished: impl Fn(usize) -> bool,
) -> io::Result<()> {
    let mut poll = Poll::new()?;
    for (index, stream) in streams.iter().enumerate() {
        poll.registry().register(
            &mut SourceFd(&stream.as_raw_fd()),
            Token(index),
            Interest::READABLE,
        )?;
    }
    let mut events = Events::with_capacity(CONNECTION_COUNT);
    let (mut buffer, mut answer_count) = (vec![0; REPLY.len()], 0);
    while !is_finished(answer_count) {
        poll.poll(&mut events, timeout)?;
        for event in &events {
            let mut stream = &streams[event.token().0];
            if stream.read(&mut buffer)? > 0 {
                stream.write_all(message)?;
                answer_count += 1;
            }
        }
    }
    Ok(())
}

fn send_requests(clients: &[TcpStream], is_finished: &AtomicBool) -> io::Result<()> {
    let request = &REPLY[..REQUEST_BYTES];
    clients.iter().try_for_each(|mut client| client.write_all(request))?;
    answer_streams(clients, request, Some(Duration::ZERO), |_| is_finished.load(Relaxed))
}

fn serve_with_epoll(streams: &[TcpStream], reply_bytes: usize) -> io::Result<()> {
    answer_streams(streams, &REPLY[..reply_bytes], None, |count| count >= REQUEST_COUNT)
}

/// Uses registered files, multishot receives, deferred task work and one system call per batch.
fn serve_with_io_uring(streams: &[TcpStream], reply_bytes: usize) -> io::Result<()> {
    const BUFFER_COUNT: u16 = 512;
    let buffers = vec![0u8; usize::from(BUFFER_COUNT) * REQUEST_BYTES].leak().as_mut_ptr();
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?;
    ring.submitter().register_files(&Vec::from_iter(streams.iter().map(AsRawFd::as_raw_fd)))?;
    let provide_buffers = |id: u16, count| {
        let address = buffers.wrapping_add(usize::from(id) * REQUEST_BYTES);
        let entry = opcode::ProvideBuffers::new(address, REQUEST_BYTES as i32, count, 0, id);
        entry.build().flags(squeue::Flags::SKIP_SUCCESS)
    };
    let receive =
        |index: u32| opcode::RecvMulti::new(types::Fixed(index), 0).build().user_data(index.into());
    let mut entries = vec![provide_buffers(0, BUFFER_COUNT)];
    entries.extend((0..streams.len() as u32).map(receive));
    let mut request_count = 0;
    while request_count < REQUEST_COUNT {
        // SAFETY: the entries refer only to static or leaked buffers.
        unsafe { ring.submission().push_multiple(&entries) }.map_err(io::Error::other)?;
        entries.clear();
        ring.submit_and_wait(1)?;
        for completion in ring.completion() {
            let Some(buffer_id) = cqueue::buffer_select(completion.flags()) else {
                return Err(io::Error::from_raw_os_error(-completion.result()));
            };
            let index = completion.user_data() as u32;
            let send = opcode::Send::new(types::Fixed(index), REPLY.as_ptr(), reply_bytes as u32);
            entries.extend([
                send.build().flags(squeue::Flags::SKIP_SUCCESS),
                provide_buffers(buffer_id, 1),
            ]);
            entries.extend((!cqueue::more(completion.flags())).then(|| receive(index)));
            request_count += 1;
        }
    }
    Ok(())
}
