//! Topology, controller messages, placement and failure detection.
