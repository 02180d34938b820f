//! Checks of docs/guarantees.md that share no code with `tercet-chaos`.

mod applications;
mod faults;
mod interruptions;
mod loading;
mod replay;
mod uncommitted_writes;
