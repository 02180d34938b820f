//! The compute role.
