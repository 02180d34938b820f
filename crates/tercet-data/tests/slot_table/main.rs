//! Seeded tests of the public API against a model built from standard collections.

mod committed_reads;
mod effects;
mod eviction;
mod expiry;
mod large_values;
mod model;
mod residency;
mod storage;
mod workload;

use tercet_data::KeyHasher;

const HASHER: KeyHasher = KeyHasher::new(0x5eed);
