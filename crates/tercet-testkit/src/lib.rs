//! Starts and controls real clusters for tests and benchmarks.
