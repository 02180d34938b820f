//! Checks of docs/guarantees.md that share no code with `tercet-chaos`.

mod applications;
mod faults;
mod interruptions;
mod listing;
mod loading;
mod pipelines;
mod replay;
mod sequences;
mod uncommitted_writes;
