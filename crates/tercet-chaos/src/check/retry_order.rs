//! Clients retry a refused command after the rest of its pipeline, so that rest must not execute.

use std::collections::HashMap;

use tercet_bench::generator::is_refusal;

use crate::history::{Operation, Outcome};

/// Returns each refused operation that is followed, in its pipeline and slot, by one that executed.
/// The operations of a pipeline have the same connection and call time.
pub(super) fn find_reordered_refusals(operations: &[Operation]) -> Vec<&Operation> {
    let get_pipeline_key = |operation: &Operation| {
        (operation.connection_id, operation.call_time, operation.group.slot)
    };
    let mut refusals = HashMap::<_, Vec<&Operation>>::new();
    for operation in operations {
        if matches!(&operation.outcome, Outcome::Refused(code) if is_refusal(code)) {
            refusals.entry(get_pipeline_key(operation)).or_default().push(operation);
        }
    }
    let mut reordered = Vec::new();
    for operation in operations {
        if matches!(operation.outcome, Outcome::Success(_) | Outcome::Undetermined)
            && let Some(refusals) = refusals.get_mut(&get_pipeline_key(operation))
        {
            reordered
                .extend(refusals.extract_if(.., |refused| refused.sequence < operation.sequence));
        }
    }
    reordered
}
