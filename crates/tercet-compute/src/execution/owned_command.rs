//! A command that outlives the input buffer.

use smallvec::SmallVec;
use tercet_commands::CommandSpec;
use tercet_log::Slot;
use tercet_resp::Arguments;

#[derive(Clone)]
pub(crate) struct OwnedCommand {
    pub spec: &'static CommandSpec,
    pub slot: Option<Slot>,
    bytes: Vec<u8>,
    lengths: SmallVec<[u32; 8]>,
}

impl OwnedCommand {
    pub fn new(spec: &'static CommandSpec, slot: Option<Slot>, arguments: &[&[u8]]) -> Self {
        let get_length = |argument: &&[u8]| {
            u32::try_from(argument.len()).expect("the parser limits argument lengths")
        };
        let lengths = arguments.iter().map(get_length).collect();
        Self { spec, slot, bytes: arguments.concat(), lengths }
    }

    pub fn get_arguments(&self) -> Arguments<'_> {
        let mut remaining = &self.bytes[..];
        let take_argument =
            |&length| remaining.split_off(..length as usize).expect("the lengths sum to the size");
        self.lengths.iter().map(take_argument).collect()
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + size_of_val(&self.lengths[..])
    }
}
