//! Command table and handlers.
