//! The slots of this node.

#[derive(Default)]
pub struct Slots {}
