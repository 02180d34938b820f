//! HyperLogLog commands. A sketch is a string with the same bytes as in Redis.

mod estimator;
mod sketch;

use tercet_data::{ExpiryUpdate, Transaction};

use self::estimator::{
    REGISTER_COUNT, Registers, build_histogram, estimate_cardinality, hash_element,
};
use self::sketch::{CACHE_OFFSET, STALE_FLAG, STALE_FLAG_OFFSET, Sketch};
use crate::{CommandResult, Context, EventClasses};

/// Up to this many elements are added to a dense sketch as individual 2-byte effects.
const MAX_INCREMENTAL_ELEMENT_COUNT: usize = 128;
const BLOCK_BYTES: usize = 128;

fn get_sketch<'a>(
    transaction: &'a mut Transaction,
    key: &[u8],
) -> CommandResult<Option<Sketch<&'a [u8]>>> {
    transaction.get_string(key)?.map(Sketch::parse).transpose()
}

/// Logs only the changed blocks, unless the length or many blocks change.
fn store_sketch(
    transaction: &mut Transaction,
    key: &[u8],
    Sketch(mut bytes): Sketch<Vec<u8>>,
) -> CommandResult {
    bytes[STALE_FLAG_OFFSET] |= STALE_FLAG;
    let old_bytes =
        transaction.get_string(key)?.filter(|old| old.len() == bytes.len()).unwrap_or_default();
    let blocks = bytes.chunks(BLOCK_BYTES).zip(old_bytes.chunks(BLOCK_BYTES)).enumerate();
    // The header is always written, because the command counts as a modification.
    let changed_blocks: Vec<_> = blocks
        .filter_map(|(index, (new, old))| (index == 0 || new != old).then_some((index, new)))
        .collect();
    if old_bytes.is_empty() || changed_blocks.len() * BLOCK_BYTES > bytes.len() / 4 {
        return Ok(transaction.set_string(key, &bytes, ExpiryUpdate::Keep)?);
    }
    for (index, block) in changed_blocks {
        transaction.set_range(key, index * BLOCK_BYTES, block)?;
    }
    Ok(())
}

/// Returns whether the key changed.
fn add_elements(
    transaction: &mut Transaction,
    key: &[u8],
    elements: &[&[u8]],
) -> CommandResult<bool> {
    let observations = elements.iter().map(|element| hash_element(element));
    let sketch = get_sketch(transaction, key)?;
    let mut is_changed = sketch.is_none();
    match sketch {
        Some(sketch) if sketch.is_dense() && elements.len() <= MAX_INCREMENTAL_ELEMENT_COUNT => {
            let flag_byte = sketch.0[STALE_FLAG_OFFSET];
            for (index, value) in observations {
                let sketch = Sketch(transaction.get_string(key)?.expect("the sketch exists"));
                if let Some((offset, bytes)) = sketch.plan_dense_update(index, value) {
                    transaction.set_range(key, offset, &bytes)?;
                    is_changed = true;
                }
            }
            if is_changed && flag_byte & STALE_FLAG == 0 {
                transaction.set_range(key, STALE_FLAG_OFFSET, &[flag_byte | STALE_FLAG])?;
            }
        }
        _ => {
            let mut sketch = Sketch::copy_or_create(sketch);
            for (index, value) in observations {
                is_changed |= sketch.raise_register(index, value)?;
            }
            if is_changed {
                store_sketch(transaction, key, sketch)?;
            }
        }
    }
    Ok(is_changed)
}

pub(crate) fn execute_pfadd(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let is_changed = add_elements(context.transaction, arguments[1], &arguments[2..])?;
    super::finish_counted_change(
        context,
        arguments[1],
        (EventClasses::STRING, "pfadd"),
        is_changed.into(),
    )
}

/// Merges the sketches of `keys` into `registers`. Returns whether any of them is dense.
fn merge_sketches(
    transaction: &mut Transaction,
    keys: &[&[u8]],
    registers: &mut Registers,
) -> CommandResult<bool> {
    let mut is_any_dense = false;
    for key in keys {
        if let Some(sketch) = get_sketch(transaction, key)? {
            is_any_dense |= sketch.is_dense();
            sketch.merge_into(registers)?;
        }
    }
    Ok(is_any_dense)
}

/// With a single key this stores the result in the sketch's header, as Redis does.
pub(crate) fn execute_pfcount(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let keys = &arguments[1..];
    let sketch = get_sketch(context.transaction, keys[0])?.filter(|_| keys.len() == 1);
    let cardinality = match (sketch, sketch.and_then(|sketch| sketch.get_cached_cardinality())) {
        (_, Some(cardinality)) => cardinality,
        (Some(sketch), None) => {
            let cardinality = estimate_cardinality(sketch.build_histogram()?);
            // The source's later changes would not invalidate it.
            if context.standby_id.is_none() {
                context.transaction.set_range(keys[0], CACHE_OFFSET, &cardinality.to_le_bytes())?;
            }
            cardinality
        }
        (None, None) => {
            let mut registers = [0; REGISTER_COUNT];
            merge_sketches(context.transaction, keys, &mut registers)?;
            estimate_cardinality(build_histogram(&registers))
        }
    };
    context.reply.write_integer(cardinality);
    Ok(())
}

pub(crate) fn execute_pfmerge(context: &mut Context, arguments: &[&[u8]]) -> CommandResult {
    let key = arguments[1];
    let mut registers = [0; REGISTER_COUNT];
    let is_any_dense = merge_sketches(context.transaction, &arguments[1..], &mut registers)?;
    let mut sketch = Sketch::copy_or_create(get_sketch(context.transaction, key)?);
    if is_any_dense {
        sketch.store_dense(&registers);
    } else {
        let mut old_registers = [0; REGISTER_COUNT];
        sketch.merge_into(&mut old_registers)?;
        let blocks = registers.as_chunks::<16>().0.iter().zip(old_registers.as_chunks().0);
        for (block_index, (new, old)) in blocks.enumerate().filter(|(_, (new, old))| new != old) {
            for offset in (0..new.len()).filter(|&offset| new[offset] > old[offset]) {
                sketch.raise_register(block_index * new.len() + offset, new[offset])?;
            }
        }
    }
    store_sketch(context.transaction, key, sketch)?;
    context.emit_event(EventClasses::STRING, "pfadd", key);
    context.reply.write_ok();
    Ok(())
}
