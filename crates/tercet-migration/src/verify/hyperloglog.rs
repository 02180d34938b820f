//! Comparison of HyperLogLogs, whose bytes depend on a server's settings and on its clients' reads.

use tercet_commands::{Context, resolve_command};
use tercet_data::{KeyHasher, SlotTable};
use tercet_resp::{Protocol, ReplyWriter};

const MAGIC: &[u8] = b"HYLL";
const DENSE_BYTES: usize = 12_304;

/// Returns replies that have the count of `sketch` and its registers, or `None` if it is invalid.
fn describe_sketch(sketch: &[u8]) -> Option<Vec<u8>> {
    let mut dense = sketch.starts_with(MAGIC).then(|| MAGIC.to_vec())?;
    dense.resize(DENSE_BYTES, 0);
    let commands: [&[&[u8]]; 4] = [
        &[b"MSET", b"sketch", sketch, b"dense", &dense],
        &[b"PFCOUNT", b"sketch"],
        &[b"PFMERGE", b"dense", b"sketch"],
        &[b"GET", b"dense"],
    ];
    let (mut table, mut effects, mut replies) =
        (SlotTable::new(KeyHasher::new(rand::random())), Vec::new(), Vec::new());
    let mut transaction = table.begin(0, &mut effects);
    for arguments in commands {
        let offset = replies.len();
        let mut context =
            Context::new(&mut transaction, ReplyWriter::new(&mut replies, Protocol::Resp2));
        _ = resolve_command(arguments).ok()?.execute(&mut context, arguments);
        if replies.get(offset)? == &b'-' {
            return None;
        }
    }
    Some(replies)
}

pub fn are_sketches_equal(left: &[u8], right: &[u8]) -> bool {
    describe_sketch(left).is_some_and(|description| Some(description) == describe_sketch(right))
}
