//! Random seeds, and scripted interleavings that random search is unlikely to reach.

mod detection;
mod latency;
mod recovery;
mod replica_reads;
mod returning_members;
mod seeds;
mod stopped_clocks;
mod warmth;
