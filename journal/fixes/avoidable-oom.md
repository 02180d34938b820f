# Three causes of `OOM` on a node that could have freed memory

| Cause | Fix | Test in `memory_pressure.rs` |
|---|---|---|
| A key that expires within 1 s keeps its name, but a name cannot hold field deadlines. So a hash that always had such a field was never evicted | It gets a fingerprint whose deadline is due. Expiry reads it back whole, so expiry pauses while the usage is above 105% and eviction makes progress | `hashes_whose_fields_keep_expiring_are_evicted` |
| The tables of a handoff's target grow with the source's writes, and eviction does not touch them | Above 95%, the largest are dropped until followed tables take half of the limit. If eviction is futile, the budget of all followed tables is 0 | `target_of_a_stalled_move_drops_the_followed_table` |
| A lowered `maxmemory` put the usage above 120% at once, so all writes waited until eviction had finished | The threshold follows the usage down, at 120% of its lowest value | `writes_do_not_wait_for_eviction_after_maxmemory_is_lowered` |

Each test got `OOM` before its fix.

**Cost.** A hash whose fields keep expiring is read from storage every one or two seconds while memory is short. Leaving its fields
to the next access would save that, but would withhold their `hexpired` events.

**Rejected.** Dropping followed tables at 120% itself: a burst of writes reaches that for milliseconds, and would discard the hot keys of all successors.
