//! The controllers and the admin commands, on real processes.

mod capacity;
mod cluster_identity;
mod cold_moves;
mod disk_trust;
mod large_packets;
mod late_requests;
mod misconfiguration;
mod quarantine;
mod recovery;
mod replica_recovery;
mod scale;
mod scale_out;
mod status;
mod support;
