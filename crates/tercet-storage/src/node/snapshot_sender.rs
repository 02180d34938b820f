//! Turns the items of one slot's scan into the answer to `ReadSnapshots`.

use std::ops::ControlFlow;

use tercet_engine::fs::FileSystem;
use tercet_engine::{BlockEncoder, ScanRequest, Scanner};
use tercet_log::message::{ReadError, ReadItem};

use super::StorageNode;
use super::response_writer::{ResponseWriter, convert_error};

/// Sends `item`, if `compare` accepts it. `compare` returns whether a peer has the same contents.
///
/// The checksum is taken before the comparison. So the receiver of a matching checksum has the bytes
/// that the peer has confirmed, whenever a fault struck.
pub(super) fn send_item(
    encoder: &mut BlockEncoder,
    item: ReadItem,
    compare: impl FnOnce(ReadItem) -> Result<bool, ReadError>,
    writer: &mut ResponseWriter<'_>,
) -> Result<ControlFlow<()>, ReadError> {
    Ok(match item {
        ReadItem::Effects { slot, ref effects } => {
            let blocks = encoder.encode_effects(effects).map_err(convert_error)?;
            compare(item)?;
            writer.add_item(ReadItem::Blocks { slot, blocks })
        }
        ReadItem::SnapshotEnd { slot, .. } => {
            let (checksum, is_compared) = (encoder.get_checksum(), compare(item.clone())?);
            _ = writer.add_item(ReadItem::SnapshotChecksum { slot, checksum, is_compared });
            writer.add_item(item)
        }
        _ => unreachable!("a scan without max_key_bytes has no other item"),
    })
}

impl<F: FileSystem> StorageNode<F> {
    pub(super) fn send_uncompared_snapshot(
        &self,
        scan: ScanRequest<'_>,
        scanner: &mut Scanner<F>,
        writer: &mut ResponseWriter<'_>,
    ) -> Result<(), ReadError> {
        let mut encoder = self.engine.create_block_encoder(scan.slot);
        let mut result = Ok(ControlFlow::Continue(()));
        let scan_result = scanner.scan(scan, &mut |item| {
            result = send_item(&mut encoder, item, |_| Ok(false), writer);
            result.unwrap_or(ControlFlow::Break(()))
        });
        scan_result.map_err(|error| writer.handle_error(error)).and(result).map(drop)
    }
}
