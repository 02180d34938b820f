//! `tercet backup` and `tercet restore` against real clusters.

mod continuous;
mod destination;
mod operation;
mod released_format;
mod s3;
mod scripts;
mod snapshot;
mod support;
