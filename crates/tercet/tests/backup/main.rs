//! `tercet backup` and `tercet restore` against real clusters.

mod clocks;
mod continuous;
mod destination;
mod interrupted_restore;
mod metadata;
mod operation;
mod outages;
mod released_format;
mod replica_changes;
mod s3;
mod scripts;
mod snapshot;
mod support;
