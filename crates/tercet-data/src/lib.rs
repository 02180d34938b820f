//! Value types, effects and the slot table.
