//! The CLIENT subcommands, except those of tracking.

use std::time::Duration;

use tercet_commands::{CommandError, CommandResult};

use super::client_filters::make_address_filter;
use super::{
    ServerContext, parse_integer, parse_keyword, parse_switch, parse_timeout_ms, quote_argument,
};
use crate::clients::{BlockState, Client, describe_client};
use crate::replication::read_time;
use crate::session::ReplyMode;
use crate::worker::TimeSlice;

/// Names are not charged to `--max-client-memory`.
const MAX_NAME_BYTES: usize = 16 << 10;

/// Refuses whatever would make a line of CLIENT LIST ambiguous.
fn parse_printable(value: &[u8], description: &str) -> CommandResult<String> {
    if !value.iter().all(u8::is_ascii_graphic) {
        let message = "cannot contain spaces, newlines or special characters.";
        return Err(format!("{description} {message}").into());
    }
    if value.len() > MAX_NAME_BYTES {
        let message = format!("{description} cannot be longer than {MAX_NAME_BYTES} bytes.");
        return Err(CommandError::Internal(message.into()));
    }
    Ok(String::from_utf8_lossy(value).into_owned())
}

pub(super) fn parse_client_name(name: &[u8]) -> CommandResult<String> {
    parse_printable(name, "Client names")
}

pub(crate) fn set_library_attribute(
    client: &Client,
    attribute: &[u8],
    value: &[u8],
) -> CommandResult {
    let name = quote_argument(attribute);
    let is_name = match &*parse_keyword(attribute) {
        "lib-name" => true,
        "lib-ver" => false,
        _ => return Err(format!("Unrecognized option '{name}'").into()),
    };
    let value = parse_printable(value, &name)?;
    client.update_identity(|identity| match is_name {
        true => identity.library_name = value,
        false => identity.library_version = value,
    });
    Ok(())
}

impl ServerContext<'_> {
    pub(super) fn set_client_flag(&mut self, flag: char, is_set: bool) {
        self.session.client.set_flag(flag, is_set);
        self.reply.write_ok();
    }

    pub(super) fn execute_client_getname(&mut self) {
        let details = self.session.client.details.lock();
        self.reply.write_optional_bulk(Some(&details.name).filter(|name| !name.is_empty()));
    }

    pub(super) fn execute_client_setname(&mut self, name: &[u8]) -> CommandResult {
        self.session.client.details.lock().name = parse_client_name(name)?;
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_client_setinfo(
        &mut self,
        attribute: &[u8],
        value: &[u8],
    ) -> CommandResult {
        set_library_attribute(&self.session.client, attribute, value)?;
        self.reply.write_ok();
        Ok(())
    }

    /// Ignores the options, which apply only to notifications that are never sent.
    pub(super) fn execute_client_maint_notifications(&mut self, switch: &[u8]) -> CommandResult {
        let is_enabled = parse_switch(switch)?;
        if is_enabled && !self.reply.is_resp3() {
            return Err("CLIENT MAINT_NOTIFICATIONS requires RESP3".into());
        }
        let client = &self.session.client;
        client.update_identity(|identity| identity.accepts_maintenance_pushes = is_enabled);
        self.reply.write_ok();
        Ok(())
    }

    pub(super) async fn execute_client_list(&mut self, operands: &[&[u8]]) -> CommandResult {
        let clients = self.find_clients(&self.parse_client_filters(operands, false)?);
        let (mut text, mut time_slice) = (String::new(), TimeSlice::start());
        for client in clients {
            text += &(describe_client(&client) + "\n");
            time_slice.yield_if_exhausted().await;
        }
        self.write_text(text);
        Ok(())
    }

    pub(super) fn execute_client_kill(&mut self, operands: &[&[u8]]) -> CommandResult {
        let clients = match operands {
            [address] => self.find_clients(&[make_address_filter(address)]),
            _ => self.find_clients(&self.parse_client_filters(operands, true)?),
        };
        for client in &clients {
            if client.id == self.session.client.id { client.request_close() } else { client.kill() }
        }
        match (operands, clients.len()) {
            ([_], 0) => return Err("No such client".into()),
            ([_], _) => self.reply.write_ok(),
            (_, client_count) => self.reply.write_count(client_count),
        }
        Ok(())
    }

    pub(super) fn execute_client_pause(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let includes_reads = match &arguments[3..] {
            [] => true,
            [mode] if mode.eq_ignore_ascii_case(b"all") => true,
            [mode] if mode.eq_ignore_ascii_case(b"write") => false,
            [_] => return Err("CLIENT PAUSE mode must be WRITE or ALL".into()),
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        };
        let duration = Duration::from_millis(parse_timeout_ms(arguments[2])?);
        self.node.pause.extend(read_time() + duration, includes_reads);
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_client_unpause(&mut self) {
        self.node.pause.cancel();
        self.reply.write_ok();
    }

    pub(super) fn execute_client_reply(&mut self, mode: &[u8]) -> CommandResult {
        self.session.reply_mode = match (&*parse_keyword(mode), self.session.reply_mode) {
            ("on", _) => ReplyMode::On,
            ("off", _) | ("skip", ReplyMode::Off) => ReplyMode::Off,
            ("skip", _) => ReplyMode::SkipNext,
            _ => return Err(CommandError::Syntax),
        };
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_client_unblock(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let new_state = match &arguments[3..] {
            [] => BlockState::UnblockedWithTimeout,
            [mode] if mode.eq_ignore_ascii_case(b"timeout") => BlockState::UnblockedWithTimeout,
            [mode] if mode.eq_ignore_ascii_case(b"error") => BlockState::UnblockedWithError,
            [_] => return Err("CLIENT UNBLOCK reason should be TIMEOUT or ERROR".into()),
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        };
        let client = self.node.clients.find(parse_integer(arguments[2])? as u64);
        let unblocked_client = client
            .filter(|client| {
                client.block_state.compare_exchange(BlockState::Blocked, new_state).is_ok()
            })
            .inspect(|client| client.waker.wake_by_ref());
        self.reply.write_count(unblocked_client.is_some().into());
        Ok(())
    }
}
