//! The slots of this node.

#[derive(Default)]
pub struct Slots {}

impl Slots {
    pub async fn hold(&self, _: u16) { todo!() }
    pub async fn serve(&self, _: u16, _: Option<tercet_data::SlotTable>, _: std::sync::Arc<crate::replication::SlotLog>) { todo!() }
    pub async fn discard(&self, _: u16) -> Option<tercet_data::SlotTable> { todo!() }
    pub fn drop_in_background(&self, _: impl Send + 'static) { todo!() }
}
