//! Storage engine: WAL, runs and checkpoints.
