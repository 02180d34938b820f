//! `tercet backup` and `tercet restore` against real clusters.

mod bucket;
mod bucket_errors;
mod clocks;
mod consistency;
mod continuous;
mod destination;
mod interrupted_restore;
mod large_values;
mod log_reader;
mod metadata;
mod operation;
mod outages;
mod overwrite;
mod parts;
mod released_format;
mod replica_changes;
mod s3;
mod scripts;
mod snapshot;
mod support;
