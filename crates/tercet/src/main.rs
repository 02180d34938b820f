//! A durable, Redis Cluster-compatible store.

fn main() {}
