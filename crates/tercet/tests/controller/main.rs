//! The controllers and the admin commands, on real processes.

mod capacity;
mod recovery;
mod scale;
mod status;
mod support;
