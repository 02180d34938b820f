//! Execution of one command.

use std::cell::Cell;

use tercet_data::Transaction;
use tercet_rdb::Dialect;
use tercet_resp::ReplyWriter;
use tercet_wire::ClusterVersion;

use crate::{
    CommandError, CommandFlags, CommandResult, CommandSpec, EventClasses, EventSink, Handler,
    KeyFlags,
};

/// The first cluster version whose storage nodes know the effects of JSON documents.
pub const JSON_CLUSTER_VERSION: ClusterVersion = ClusterVersion(6);

/// The first whose nodes know the stream deltas of `XADD IDMP`.
pub const DEDUPLICATION_CLUSTER_VERSION: ClusterVersion = ClusterVersion(7);

/// Fails if `feature` is too new for a rollback of the cluster's upgrade.
#[inline]
pub fn check_cluster_version(
    feature: &str,
    min_version: ClusterVersion,
    version: ClusterVersion,
) -> CommandResult {
    if version >= min_version {
        return Ok(());
    }
    let message = format!(
        "{feature} needs cluster version {}; finalize the upgrade with `tercet finalize-upgrade`",
        min_version.0
    );
    Err(CommandError::Internal(message.into()))
}

/// The source of the replies to OBJECT FREQ.
pub trait KeyFrequencies {
    fn get_frequency(&self, key: &[u8]) -> u8;
}

/// What a data command runs against. Build one for each command.
pub struct Context<'a, 't> {
    pub transaction: &'a mut Transaction<'t>,
    pub reply: ReplyWriter<'a>,
    /// Receives keyspace events. Leave it `None` when notifications are off.
    pub events: Option<&'a mut EventSink>,
    /// Set when retrying a blocked command, which stays blocked if a key now has another type.
    pub is_retry: bool,
    /// The setting of CLIENT NO-TOUCH.
    pub is_no_touch: bool,
    /// The ID of the cluster's role, if that refuses clients' writes.
    pub standby_id: Option<u64>,
    /// The actual time, if an import has stopped the transaction's clock.
    pub wall_clock_ms: Option<u64>,
    /// How much later than the transaction's clock the actual time may be.
    pub clock_uncertainty_ms: u64,
    /// Set if the command has derived a deadline from the clock.
    pub has_relative_deadline: Cell<bool>,
    pub cluster_version: ClusterVersion,
    /// Whether the replies of JSON commands have the same shape in RESP3 as in RESP2, as in Valkey JSON.
    pub has_valkey_json_replies: bool,
    /// The format of DUMP.
    pub dialect: Dialect,
    pub key_frequencies: Option<&'a dyn KeyFrequencies>,
    /// The undeclared keys that made the command return [`Outcome::NotResident`], if it found several.
    pub missed_keys: Vec<Vec<u8>>,
    /// Set if the command failed with [`CommandError::Internal`].
    pub internal_error: Option<CommandError>,
    /// The memory that the command may take beyond [`CommandSpec::estimate_working_bytes`].
    pub spare_bytes: usize,
    pub(crate) block_request: Option<Box<BlockRequest>>,
}

/// The result of executing a command.
#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    /// A reply was written.
    Succeeded,
    /// An error reply was written.
    Failed,
    /// The command found no data, and wrote the reply that it gives in MULTI or a script. To block
    /// instead, discard that reply.
    WouldBlock(Box<BlockRequest>),
    /// A key was not resident, and no reply was written. Keys before it may have been changed, so
    /// satisfy [`CommandSpec::visit_requirements`] before executing a write of several keys.
    NotResident,
    /// [`Context::spare_bytes`] is too small. Nothing was changed, and no reply was written.
    NeedsMemory,
    /// The command was executed, but its reply exceeded the writer's limit and was discarded.
    ReplyTooLarge { length: usize },
}

/// A command to retry whenever one of `keys` changes. On timeout, reply with a null array.
#[derive(Debug, PartialEq, Eq)]
pub struct BlockRequest {
    pub keys: Vec<Vec<u8>>,
    /// `None` blocks indefinitely. Only the first execution's value counts.
    pub timeout_ms: Option<u64>,
    /// When to retry even if no key has changed.
    pub retry_delay_ms: Option<u64>,
    /// The arguments of the retry, if they differ: XREAD resolves `$` once.
    pub rewritten_arguments: Option<Vec<Vec<u8>>>,
}

impl<'a, 't> Context<'a, 't> {
    #[inline]
    pub fn new(transaction: &'a mut Transaction<'t>, reply: ReplyWriter<'a>) -> Self {
        Self {
            transaction,
            reply,
            events: None,
            is_retry: false,
            is_no_touch: false,
            standby_id: None,
            wall_clock_ms: None,
            clock_uncertainty_ms: 0,
            has_relative_deadline: Cell::new(false),
            cluster_version: ClusterVersion::MAX,
            has_valkey_json_replies: false,
            dialect: Dialect::Redis,
            key_frequencies: None,
            missed_keys: Vec::new(),
            internal_error: None,
            spare_bytes: usize::MAX,
            block_request: None,
        }
    }

    #[inline]
    pub(crate) fn get_now_ms(&mut self) -> i64 {
        self.transaction.now_ms() as i64
    }

    /// The time for what is not a deadline, such as a delivery to a stream's consumer.
    pub(crate) fn get_activity_time_ms(&self) -> u64 {
        self.wall_clock_ms.unwrap_or(self.transaction.now_ms())
    }

    /// Whether an import has stopped the clock. Its commands repeat what their source has decided.
    pub(crate) fn is_import(&self) -> bool {
        self.wall_clock_ms.is_some()
    }

    /// Call before any change, if the effects will repeat `name_bytes` that no estimate can know.
    pub(crate) fn check_repeated_bytes(&self, name_bytes: usize) -> CommandResult {
        let is_reserved = name_bytes * crate::EFFECT_COPY_COUNT <= self.spare_bytes;
        if is_reserved { Ok(()) } else { Err(CommandError::NeedsMemory) }
    }

    /// Records the event of a change that has just been made.
    #[inline]
    pub(crate) fn emit_event(&mut self, class: EventClasses, name: &'static str, key: &[u8]) {
        self.emit_events(class, &[name], key);
    }

    #[inline]
    pub(crate) fn emit_events(&mut self, class: EventClasses, names: &[&'static str], key: &[u8]) {
        if let Some(sink) = &mut self.events {
            sink.record_change(self.transaction, Some((class, names, key)));
        }
    }

    pub(crate) fn request_block(
        &mut self,
        keys: &[&[u8]],
        timeout_ms: Option<u64>,
    ) -> &mut BlockRequest {
        let keys = keys.iter().map(|key| key.to_vec()).collect();
        self.block_request.insert(Box::new(BlockRequest {
            keys,
            timeout_ms,
            retry_delay_ms: None,
            rewritten_arguments: None,
        }))
    }
}

impl CommandSpec {
    /// Executes a command whose `arguments` passed [`crate::resolve_command`].
    ///
    /// # Panics
    /// If the handler is [`Handler::Server`].
    #[inline]
    pub fn execute(&self, context: &mut Context, arguments: &[&[u8]]) -> Outcome {
        let Handler::Data(handler) = self.handler else {
            return self.execute_without_slot(&mut context.reply, arguments);
        };
        let reply_offset = context.reply.get_offset();
        context.transaction.record_accesses(self.touches_keys && !context.is_no_touch);
        if let Some(sink) = &mut context.events {
            context.transaction.enable_events();
            if !self.flags.contains(CommandFlags::READONLY)
                && sink.setting.is_enabled(EventClasses::NEW_KEY)
                && self
                    .get_keys(arguments)
                    .any(|key| context.transaction.contains_key(key).is_err())
            {
                // The `new` event depends on whether a key existed, even if it is only overwritten.
                return Outcome::NotResident;
            }
            sink.record_misses(context.transaction, self.iter_read_keys(arguments));
        }
        let result =
            check_cluster_version(self.name, self.min_cluster_version, context.cluster_version)
                .and_then(|()| self.check_key_lengths(arguments))
                .and_then(|()| handler(context, arguments));
        if let Some(sink) = &mut context.events {
            sink.collect_events(context.transaction);
        }
        if let Err(error @ CommandError::Internal(_)) = &result {
            context.internal_error = Some(error.clone());
        }
        match context.block_request.take() {
            Some(request) => Outcome::WouldBlock(request),
            None => finish_reply(result, &mut context.reply, reply_offset),
        }
    }

    /// Whether the command can execute in a transaction of [`tercet_data::SlotTable::begin_shared`].
    #[inline]
    pub fn can_read_shared(
        &self,
        table: &tercet_data::SlotTable,
        now_ms: u64,
        arguments: &[&[u8]],
    ) -> bool {
        // SORT_RO reads keys that it does not declare.
        self.is_pure_read()
            && self.name != "sort_ro"
            && self.get_keys(arguments).all(|key| table.can_read_shared(key, now_ms))
    }

    /// The keys that Redis looks up for reading, and so reports with `keymiss` if they are absent.
    fn iter_read_keys<'a>(&'a self, arguments: &'a [&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
        let reads_all_keys = match self.name {
            "getdel" | "getex" | "getset" | "pfmerge" | "xack" | "xautoclaim" | "xclaim"
            | "xreadgroup" => true,
            "set" => !self.has_short_reply(arguments),
            _ => self.flags.contains(CommandFlags::READONLY),
        };
        (self.get_keys_with_flags(arguments))
            .filter(move |(_, flags)| reads_all_keys || flags.contains(KeyFlags::RO))
            .map(|(key, _)| key)
    }

    /// Executes a command for which [`CommandSpec::get_slot`] returned `None`: a stateless command,
    /// or a data command whose key list is malformed and which therefore fails.
    ///
    /// # Panics
    /// If the handler is [`Handler::Server`].
    pub fn execute_without_slot(&self, reply: &mut ReplyWriter, arguments: &[&[u8]]) -> Outcome {
        match self.handler {
            Handler::Stateless(handler) => {
                let reply_offset = reply.get_offset();
                finish_reply(handler(self, reply, arguments), reply, reply_offset)
            }
            Handler::Data(_) => {
                let mut table = tercet_data::SlotTable::new(tercet_data::KeyHasher::new(0));
                let mut effects = Vec::new();
                let reply = ReplyWriter::new(reply.buffer, reply.protocol);
                self.execute(&mut Context::new(&mut table.begin(0, &mut effects), reply), arguments)
            }
            Handler::Server(command) => panic!("{command:?} must be executed by the server"),
        }
    }
}

#[inline]
fn finish_reply(result: CommandResult, reply: &mut ReplyWriter, reply_offset: usize) -> Outcome {
    if result.is_ok() && reply.get_discarded_length() == 0 {
        return Outcome::Succeeded;
    }
    let length = reply.get_offset() - reply_offset + reply.get_discarded_length();
    reply.buffer.truncate(reply_offset);
    let Err(error) = result else { return Outcome::ReplyTooLarge { length } };
    match error {
        CommandError::NotResident => Outcome::NotResident,
        CommandError::NeedsMemory => Outcome::NeedsMemory,
        error => {
            error.write_to(reply);
            Outcome::Failed
        }
    }
}
