//! The interface between a running script and the server.

use tercet_commands::CommandSpec;
use tercet_resp::ReplyWriter;

/// The host's decision to stop a script. `pcall` cannot catch it, and no further command runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the host aborted the script")]
pub struct Abort;

/// Executes a script's commands. Any method may suspend the stackful coroutine that it runs on.
pub trait ScriptHost {
    /// Executes `command` and writes exactly one reply, which may be an error.
    ///
    /// The caller has checked the arity, that scripts may use `command`, and that it is not a write
    /// from a read-only script.
    fn call(
        &mut self,
        command: &'static CommandSpec,
        arguments: &[&[u8]],
        reply: &mut ReplyWriter,
    ) -> Result<(), Abort>;

    /// Called after about every 100 µs of execution.
    fn check_interrupt(&mut self) -> Result<(), Abort>;

    /// Permits the interpreter to hold `total_bytes`, which is more than it has asked for before.
    /// It asks before it allocates, and `reply` in [`Self::call`] is not included.
    fn reserve_memory(&mut self, _total_bytes: usize) -> Result<(), Abort> {
        Ok(())
    }

    /// Calls `step`, which takes over a millisecond or so and cannot be interrupted, on any thread.
    fn offload_step(&mut self, step: &mut (dyn FnMut() + Send)) {
        step();
    }

    /// Returns whether the client's ACL allows the command, for `redis.acl_check_cmd`.
    fn is_permitted(&mut self, command: &'static CommandSpec, arguments: &[&[u8]]) -> bool;
}
