//! The storage side of the protocol.
