//! Lets a connection's EVALSHA find the script of its EVAL, whichever nodes execute the two.
//!
//! Other nodes get a script from the controllers, a moment after its first execution. So this node
//! caches the scripts that it forwards, and sends a script's source in place of its digest meanwhile.

use std::time::Duration;

use tercet_commands::{CommandSpec, Handler, ServerCommand, resolve_command};
use tercet_resp::{RequestParser, encode_request};
use tercet_scripting::{Retention, compute_digest, parse_digest};

use super::SessionState;
use crate::replication::read_time;

/// The controllers have distributed a script within this time.
const DISTRIBUTION_DURATION: Duration = Duration::from_secs(1);

pub(super) fn has_source(spec: &CommandSpec) -> bool {
    matches!(spec.handler, Handler::Server(ServerCommand::Eval | ServerCommand::EvalRo))
}

pub(super) fn has_digest(spec: &CommandSpec) -> bool {
    matches!(spec.handler, Handler::Server(ServerCommand::EvalSha | ServerCommand::EvalShaRo))
}

/// The first operand of `request`, which must be complete.
pub(super) fn copy_source(request: &[u8]) -> Option<Vec<u8>> {
    Some(RequestParser::default().parse(request).ok()??.arguments.get(1)?.to_vec())
}

impl SessionState {
    /// Call when a forwarded EVAL has succeeded.
    pub(super) fn cache_forwarded_script(&mut self, source: &[u8]) {
        self.node.scripts.cache.insert(compute_digest(source), source, Retention::Evaluated);
        self.last_eval_time = read_time();
    }

    /// Returns the EVAL that replaces the EVALSHA in `request`, if its owner may lack the script.
    pub(super) fn expand_digest(&self, request: &[u8]) -> Option<Vec<u8>> {
        if read_time() > self.last_eval_time + DISTRIBUTION_DURATION {
            return None;
        }
        let mut parser = RequestParser::default();
        let mut arguments = parser.parse(request).ok()??.arguments.to_vec();
        let source = self.node.scripts.cache.get_source(&parse_digest(arguments[1])?)?;
        let is_read_only = arguments[0].eq_ignore_ascii_case(b"EVALSHA_RO");
        let name: &[u8] = if is_read_only { b"EVAL_RO" } else { b"EVAL" };
        // The user needs the permissions for both forms.
        self.user.check_command(resolve_command(&arguments).ok()?, &arguments).ok()?;
        (arguments[0], arguments[1]) = (name, &source);
        self.user.check_command(resolve_command(&arguments).ok()?, &arguments).ok()?;
        let mut encoded = Vec::new();
        encode_request(&mut encoded, &arguments);
        Some(encoded)
    }
}
