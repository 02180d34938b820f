//! The handshake, and other commands on the connection itself.

use tercet_commands::{CommandError, CommandResult};
use tercet_log::QUORUM_SIZE;
use tercet_resp::Protocol;

use super::client::parse_client_name;
use super::info::REDIS_VERSION;
use super::{
    Origin, ServerContext, make_coded_error, parse_integer, parse_keyword, parse_timeout_ms,
    quote_argument,
};
use crate::acl::{DEFAULT_USER_NAME, Denial, compute_digest};
use crate::clients::Login;
use crate::session::{Credentials, ReplyMode};

impl ServerContext<'_> {
    fn authenticate_user(&mut self, name: &[u8], password: &[u8]) -> CommandResult {
        let (user, digest) = (self.session.metadata.users.find(name), compute_digest(password));
        let Some(user) = user.filter(|user| user.accepts_digest(Some(&digest))).cloned() else {
            let (name, denial) = (quote_argument(name), Denial::Authentication);
            self.session.record_denial(&name, &denial, self.origin);
            let message = "WRONGPASS invalid username-password pair or user is disabled.";
            return Err(make_coded_error(message));
        };
        let login = Login { arrival: self.session.earlier_arrival, password_digest: Some(digest) };
        self.session.set_user(user, Credentials::Login(login));
        Ok(())
    }

    pub(super) fn execute_auth(&mut self, operands: &[&[u8]]) -> CommandResult {
        match operands {
            [_] if self.session.metadata.users.get_default().accepts_any_password => {
                return Err("AUTH <password> called without any password configured for the \
                            default user. Are you sure your configuration is correct?"
                    .into());
            }
            [password] => self.authenticate_user(DEFAULT_USER_NAME.as_bytes(), password)?,
            [name, password] => self.authenticate_user(name, password)?,
            _ => return Err(CommandError::Syntax),
        }
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_hello(&mut self, mut operands: &[&[u8]]) -> CommandResult {
        let protocol = match operands.split_off_first().map(|version| parse_integer(version)) {
            None => self.session.protocol,
            Some(Ok(2)) => Protocol::Resp2,
            Some(Ok(3)) => Protocol::Resp3,
            Some(Ok(_)) => return Err(make_coded_error("NOPROTO unsupported protocol version")),
            Some(Err(_)) => return Err("Protocol version is not an integer or out of range".into()),
        };
        let (mut credentials, mut client_name) = (None, None);
        while let Some(option) = operands.split_off_first() {
            operands = match (&*parse_keyword(option), operands) {
                ("auth", [name, password, rest @ ..]) => {
                    credentials = Some((name, password));
                    rest
                }
                ("setname", [name, rest @ ..]) => {
                    client_name = Some(parse_client_name(name)?);
                    rest
                }
                _ => {
                    let option = quote_argument(option);
                    return Err(format!("Syntax error in HELLO option '{option}'").into());
                }
            };
        }
        if let Some((name, password)) = credentials {
            self.authenticate_user(name, password)?;
        }
        if !self.session.is_authenticated {
            return Err(make_coded_error(
                "NOAUTH HELLO must be called with the client already authenticated, otherwise the \
                 HELLO <proto> AUTH <user> <pass> option can be used to authenticate the client \
                 and select the RESP protocol version at the same time",
            ));
        }
        if let Some(name) = client_name {
            self.session.client.details.lock().name = name;
        }
        self.session.set_protocol(protocol);
        let reply = &mut self.reply;
        reply.protocol = protocol;
        reply.write_map_header(8);
        for text in ["server", "redis", "version", REDIS_VERSION, "proto"] {
            reply.write_bulk(text);
        }
        reply.write_integer(if reply.is_resp3() { 3 } else { 2 });
        reply.write_bulk("id");
        reply.write_integer(self.session.client.id as i64);
        let role = self.session.client.endpoints.role.get_name();
        for text in ["mode", "cluster", "role", role, "modules"] {
            reply.write_bulk(text);
        }
        reply.write_array_header(0);
        reply.write_bulk("availability_zone");
        reply.write_bulk(&self.node.config.node.zone);
        Ok(())
    }

    pub(super) fn execute_ping(&mut self, operands: &[&[u8]]) -> CommandResult {
        match operands {
            [_, _, ..] => return Err(CommandError::WrongArity("ping")),
            _ if !self.reply.is_resp3() && self.session.client.is_subscribed() => {
                let message = operands.first().copied().unwrap_or_default();
                self.reply.write_bulk_array([b"pong", message]);
            }
            [] => self.reply.write_raw(b"+PONG\r\n"),
            [message] => self.reply.write_bulk(message),
        }
        Ok(())
    }

    pub(super) fn execute_quit(&mut self) {
        self.session.client.request_close();
        self.reply.write_ok();
    }

    pub(super) async fn execute_reset(&mut self) {
        self.session.release_registrations().await;
        self.session.set_protocol(Protocol::Resp2);
        self.session.reset_user(self.session.earlier_arrival);
        self.session.reply_mode = ReplyMode::On;
        self.session.is_no_touch = false;
        let mut details = self.session.client.details.lock();
        details.name.clear();
        details.flags.clear();
        self.reply.write_simple("RESET");
    }

    pub(super) fn execute_select(&mut self, index: &[u8]) -> CommandResult {
        if parse_integer(index)? != 0 {
            return Err("SELECT is not allowed in cluster mode".into());
        }
        self.reply.write_ok();
        Ok(())
    }

    /// The number of zones known to hold the connection's earlier writes, which have completed.
    fn take_durable_zone_count(&mut self) -> i64 {
        // The enclosing script or transaction is logged only when it ends.
        let execution = &self.execution;
        if self.origin == Origin::Script
            || execution.has_written()
            || execution.side_effects.has_pending_flush
        {
            return 0;
        }
        if self.session.pipeline.take_unknown_outcome() { 0 } else { QUORUM_SIZE as i64 }
    }

    pub(super) fn execute_wait(&mut self, operands: &[&[u8]]) -> CommandResult {
        let replica_count = parse_integer(operands[0])?;
        parse_timeout_ms(operands[1])?;
        let zone_count = self.take_durable_zone_count();
        self.reply.write_integer(replica_count.clamp(0, zone_count));
        Ok(())
    }

    pub(super) fn execute_waitaof(&mut self, operands: &[&[u8]]) -> CommandResult {
        let local_count @ (0 | 1) = parse_integer(operands[0])? else {
            return Err("value is out of range, value must between 0 and 1".into());
        };
        let Ok(replica_count @ 0..) = parse_integer(operands[1]) else {
            return Err("value is out of range, must be positive".into());
        };
        parse_timeout_ms(operands[2])?;
        let zone_count = self.take_durable_zone_count();
        self.reply.write_array_header(2);
        self.reply.write_integer(local_count.min(zone_count));
        self.reply.write_integer(replica_count.min(zone_count));
        Ok(())
    }
}
