//! EXECPARTS, which executes a request that was pushed to a list in parts.
//!
//! A stored element can exceed `--max-request-buffer`, so a restore cannot always send it. A list is
//! covered by the memory for keys, and the command by a reservation of working memory.

use std::sync::Arc;

use tercet_commands::{
    CommandFlags, CommandResult, CommandSpec, Handler, check_cluster_version, resolve_command,
};
use tercet_resp::{Limits, RequestParser, hash_slot};

use super::{Origin, ServerContext, parse_integer};
use crate::owned_command::SharedInput;

/// The request is parsed on an event loop.
const MAX_ARGUMENT_COUNT: usize = 1 << 22;
/// The list, its parts in the undo log, and the joined request.
const REQUEST_COPY_COUNT: usize = 3;

impl ServerContext<'_> {
    pub(super) async fn execute_execparts(
        &mut self,
        spec: &CommandSpec,
        parts_key: &[u8],
        length: &[u8],
    ) -> CommandResult {
        if self.origin != Origin::Transaction {
            return Err("EXECPARTS without MULTI".into());
        }
        let result = self.execute_parts(spec, parts_key, length).await;
        // This returns the parts to their list.
        result.inspect_err(|_| self.abort_enclosing_execution())
    }

    async fn execute_parts(
        &mut self,
        spec: &CommandSpec,
        parts_key: &[u8],
        length: &[u8],
    ) -> CommandResult {
        let version = self.node.network.get_cluster_version();
        check_cluster_version(spec.name, spec.min_cluster_version, version)?;
        let limits = Limits { max_argument_count: MAX_ARGUMENT_COUNT, ..Limits::DEFAULT };
        let length = usize::try_from(parse_integer(length)?).ok();
        let length = length.filter(|&length| length <= limits.max_request_bytes);
        let bytes = self.pop_parts(parts_key, length.ok_or("length is out of range")?).await?;
        let input = Arc::new(SharedInput { bytes, deallocator: &self.node.slots.deallocator });
        let mut parser = RequestParser::new(limits);
        let request = parser.parse(&input.bytes).map_err(|error| error.to_string())?;
        let arguments = request
            .filter(|request| request.length == input.bytes.len() && !request.arguments.is_empty())
            .ok_or("the parts are not one request")?
            .arguments;
        let (command, slot) = (resolve_command(&arguments)?, hash_slot(parts_key));
        if !matches!(command.handler, Handler::Data(_))
            || !command.is_write()
            || command.flags.contains(CommandFlags::NO_MULTI)
            || command.get_keys(&arguments).any(|key| hash_slot(key) != slot)
        {
            return Err("the parts are not a write to the keys of their slot".into());
        }
        self.session.check_permissions(command, &arguments, self.origin)?;
        self.execution.input = Some(input.clone());
        Box::pin(self.execute_command(command, &arguments)).await;
        Ok(())
    }

    async fn pop_parts(&mut self, parts_key: &[u8], length: usize) -> CommandResult<Vec<u8>> {
        let (arguments, offset) = ([b"LPOP", parts_key], self.reply.get_offset());
        let (pop, mut request) = (resolve_command(&arguments)?, Vec::new());
        // Each command reserves this much first, and each pop subtracts the list's share.
        self.execution.added_table_bytes += length * REQUEST_COPY_COUNT;
        while request.len() < length {
            self.execute_data_command(pop, &arguments).await?;
            let part = find_bulk_contents(&self.reply.buffer[offset..])
                .filter(|part| !part.is_empty() && request.len() + part.len() <= length)
                .ok_or_else(|| format!("the parts do not add up to {length} bytes"))?;
            request.reserve_exact(length - request.len());
            request.extend_from_slice(part);
            self.reply.buffer.truncate(offset);
            self.execution.prepare_suspension();
            tokio::task::yield_now().await;
        }
        Ok(request)
    }
}

/// Returns `None` for a null or an error.
fn find_bulk_contents(reply: &[u8]) -> Option<&[u8]> {
    let header_length = reply.strip_prefix(b"$")?.iter().position(|&byte| byte == b'\n')? + 2;
    reply[header_length..].strip_suffix(b"\r\n")
}
