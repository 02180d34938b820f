//! Load generator that checks its answers.
