//! The commands that use the connection, the node or the cluster.

mod acl;
mod client;
mod client_filters;
mod client_tracking;
mod cluster;
mod config;
mod connection;
mod context;
mod cross_slot;
mod data_command;
mod diagnostics;
mod exec_conditions;
mod exec_parts;
mod fence;
mod hotkeys;
mod info;
mod keyless;
mod keyspace;
mod pause;
mod pubsub;
mod script_host;
mod script_stack;
mod scripting;
mod side_effects;
mod standby;
mod transaction;
mod working_memory;

use tercet_commands::{CommandError, CommandResult, CommandSpec, ServerCommand};
use tercet_resp::hash_slot;
use tercet_scripting::Invocation;

pub(crate) use tercet_commands::make_abort_error;

pub(crate) use self::client::set_library_attribute;
pub(crate) use self::context::ServerContext;
pub(crate) use self::cross_slot::Aggregation;
pub(crate) use self::fence::Fence;
pub(crate) use self::transaction::{QueuedTransaction, Watches, queue_command};
use crate::clients::Origin;
use crate::clients::describe_client;
use crate::diagnostics::quote_argument;
use crate::owned_command::OwnedCommand;
use crate::pubsub::ChannelKind;
use crate::pubsub::PublishScope;
use crate::replication::read_clocks;

impl ServerContext<'_> {
    async fn execute_server_command(
        &mut self,
        command: ServerCommand,
        spec: &'static CommandSpec,
        arguments: &[&[u8]],
    ) -> CommandResult {
        use ChannelKind::{Global, Pattern, Shard};
        use ServerCommand::*;
        let is_subcommand = spec.name.as_bytes().contains(&b'|');
        let operands = &arguments[1 + usize::from(is_subcommand)..];
        let copy_command = || OwnedCommand::new(spec, None, arguments);
        self.session.check_primary(spec)?;
        self.record_side_effect(command, spec);
        match command {
            Auth => self.execute_auth(operands)?,
            Hello => self.execute_hello(operands)?,
            Ping => self.execute_ping(operands)?,
            Quit => self.execute_quit(),
            Reset => self.execute_reset().await,
            Select => self.execute_select(operands[0])?,
            Asking => self.reply.write_ok(),
            // As in Redis, a script has its own flags.
            ReadOnly | ReadWrite if self.origin == Origin::Script => self.reply.write_ok(),
            ReadOnly | ReadWrite => self.set_client_flag('r', command == ReadOnly),
            Wait => self.execute_wait(operands)?,
            WaitAof => self.execute_waitaof(operands)?,

            ClientFence => self.execute_client_fence().await,
            ClientId => self.reply.write_integer(self.session.client.id as i64),
            ClientGetName => self.execute_client_getname(),
            ClientSetName => self.execute_client_setname(operands[0])?,
            ClientSetInfo => self.execute_client_setinfo(operands[0], operands[1])?,
            ClientInfo => self.write_text(describe_client(&self.session.client) + "\n"),
            ClientList => self.execute_client_list(operands).await?,
            ClientKill => self.execute_client_kill(operands)?,
            ClientMaintNotifications => self.execute_client_maint_notifications(operands[0])?,
            ClientNoEvict => self.set_client_flag('e', parse_switch(operands[0])?),
            ClientNoTouch => {
                self.session.is_no_touch = parse_switch(operands[0])?;
                self.set_client_flag('T', self.session.is_no_touch);
            }
            ClientPause => self.execute_client_pause(arguments)?,
            ClientUnpause => self.execute_client_unpause(),
            ClientReply => self.execute_client_reply(operands[0])?,
            ClientUnblock => self.execute_client_unblock(arguments)?,
            ClientTracking => self.execute_client_tracking(operands)?,
            ClientCaching => self.execute_client_caching(operands[0])?,
            ClientGetRedir => self.execute_client_getredir(),
            ClientTrackingInfo => self.execute_client_trackinginfo(),

            AclCat => self.execute_acl_cat(arguments)?,
            AclDelUser => self.execute_acl_deluser(&copy_command(), operands).await?,
            AclDryRun => self.execute_acl_dryrun(operands[0], &operands[1..])?,
            AclGenPass => self.execute_acl_genpass(arguments)?,
            AclGetUser => self.execute_acl_getuser(operands[0]),
            AclList => self.execute_acl_list(),
            AclLog => self.execute_acl_log(arguments)?,
            AclSetUser => {
                self.execute_acl_setuser(&copy_command(), operands[0], &operands[1..]).await?
            }
            AclUsers => self.execute_acl_users(),
            AclWhoAmI => self.reply.write_bulk(&self.session.user.name),

            ConfigGet => self.execute_config_get(operands),
            ConfigSet => self.execute_config_set(&copy_command(), operands).await?,
            ConfigResetStat => self.execute_config_resetstat(),

            Info => self.execute_info(operands),
            Debug => self.execute_debug(operands).await?,
            LastSave => self.reply.write_integer((read_clocks().wall_clock_ms / 1000) as i64),
            LatencyDoctor => self.execute_latency_doctor(),
            LatencyGraph => self.execute_latency_graph(operands[0])?,
            LatencyHistogram => self.execute_latency_histogram(operands),
            LatencyHistory => self.execute_latency_history(operands[0]),
            LatencyLatest => self.execute_latency_latest(),
            LatencyReset => self.reply.write_count(self.node.latency_monitor.reset(operands)),
            MemoryDoctor => self.execute_memory_doctor(),
            MemoryStats => self.execute_memory_stats(),
            ModuleList => self.reply.write_array_header(0),
            Monitor => self.execute_monitor()?,
            Role => self.execute_role(),
            SlowlogGet => self.execute_slowlog_get(arguments)?,
            SlowlogLen => self.execute_commandlog_len(b"slow")?,
            SlowlogReset => self.execute_commandlog_reset(b"slow")?,
            CommandLogGet => self.execute_commandlog_get(operands[0], operands[1])?,
            CommandLogLen => self.execute_commandlog_len(operands[0])?,
            CommandLogReset => self.execute_commandlog_reset(operands[0])?,
            HotkeysGet => self.node.key_profiler.write_profile(&mut self.reply),
            HotkeysReset => {
                self.node.key_profiler.reset_profile().map(|()| self.reply.write_ok())?
            }
            HotkeysStart => {
                self.node.key_profiler.start_profile(hotkeys::parse_profile_options(operands)?)?;
                self.reply.write_ok();
            }
            HotkeysStop if self.node.key_profiler.stop_profile() => self.reply.write_ok(),
            HotkeysStop => self.reply.write_null(),
            StandbyMetadata => {
                Box::pin(self.execute_standby_metadata(&copy_command(), operands)).await?
            }
            StandbyReport => self.execute_standby_report(operands)?,
            StandbyRole => Box::pin(self.execute_standby_role(operands)).await?,
            Time => self.execute_time(),

            ClusterInfo => self.execute_cluster_info(),
            ClusterSlots | ClusterShards | ClusterNodes => self.write_topology_reply(command).await,
            ClusterMyId => self.execute_cluster_myid(self.session.client.endpoints.role),
            ClusterMyShardId => self.execute_cluster_myshardid(),
            ClusterKeySlot => self.reply.write_count(hash_slot(operands[0]).into()),
            ClusterLinks => self.reply.write_array_header(0),
            ClusterReplicas | ClusterSlaves => self.execute_cluster_replicas(operands[0])?,
            ClusterCountFailureReports => {
                self.execute_cluster_count_failure_reports(operands[0])?
            }
            ClusterCountKeysInSlot => self.execute_countkeysinslot(operands[0]).await?,
            ClusterGetKeysInSlot => self.execute_getkeysinslot(operands[0], operands[1]).await?,
            ClusterSlotStats => self.execute_cluster_slot_stats(arguments)?,

            DbSize => self.execute_dbsize().await?,
            FlushAll | FlushDb => self.execute_flushall(operands).await?,
            Keys => self.execute_keys(operands[0]).await?,
            RandomKey => self.execute_randomkey().await?,
            ClusterScan => self.execute_clusterscan(operands[0], &operands[1..]).await?,
            Scan => self.execute_scan(operands[0], &operands[1..]).await?,

            Multi => self.execute_multi()?,
            Exec => return Err("EXEC without MULTI".into()),
            ExecParts => Box::pin(self.execute_execparts(spec, operands[0], operands[1])).await?,
            Discard => self.execute_discard().await?,
            Watch => self.execute_watch(spec, arguments)?,
            Unwatch => self.execute_unwatch().await,

            Eval | EvalRo => self.execute_script(Invocation::Eval, spec, arguments).await?,
            EvalSha | EvalShaRo => {
                self.execute_script(Invocation::EvalSha, spec, arguments).await?
            }
            Fcall | FcallRo => {
                self.execute_script(Invocation::FunctionCall, spec, arguments).await?;
            }
            ScriptExists | ScriptFlush | ScriptLoad | ScriptShow => {
                Box::pin(self.execute_script_subcommand(command, arguments)).await?
            }
            ScriptKill | FunctionKill => self.execute_script_kill(command == FunctionKill)?,
            FunctionDump | FunctionList => self.execute_function_query(arguments)?,
            FunctionStats => self.execute_function_stats(),
            FunctionDelete | FunctionFlush | FunctionLoad | FunctionRestore => {
                self.execute_function_update(copy_command()).await?;
            }

            Subscribe => self.execute_subscribe(Global, operands)?,
            Psubscribe => self.execute_subscribe(Pattern, operands)?,
            Ssubscribe => self.execute_subscribe(Shard, operands)?,
            Unsubscribe => self.execute_unsubscribe(Global, operands),
            Punsubscribe => self.execute_unsubscribe(Pattern, operands),
            Sunsubscribe => self.execute_unsubscribe(Shard, operands),
            Publish => self.execute_publish(PublishScope::Cluster, operands[0], operands[1]).await,
            Spublish => self.execute_publish(PublishScope::Shard, operands[0], operands[1]).await,
            PubsubChannels => self.execute_pubsub_channels(Global, arguments).await?,
            PubsubShardChannels => self.execute_pubsub_channels(Shard, arguments).await?,
            PubsubNumSub => self.execute_pubsub_numsub(Global, operands),
            PubsubShardNumSub => self.execute_pubsub_shardnumsub(operands)?,
            PubsubNumPat => self.execute_pubsub_numpat(),
        }
        Ok(())
    }

    fn write_text(&mut self, text: impl AsRef<[u8]>) {
        self.reply.write_verbatim(b"txt", text);
    }
}

pub(crate) fn make_coded_error(message: impl ToString) -> CommandError {
    CommandError::Coded(message.to_string().into())
}

fn parse_integer(argument: &[u8]) -> CommandResult<i64> {
    tercet_resp::parse_integer(argument).ok_or(CommandError::NotInteger)
}

fn parse_timeout_ms(argument: &[u8]) -> CommandResult<u64> {
    let timeout_ms =
        parse_integer(argument).map_err(|_| "timeout is not an integer or out of range")?;
    if timeout_ms.checked_add_unsigned(read_clocks().wall_clock_ms).is_none() {
        return Err("timeout is out of range".into());
    }
    Ok(u64::try_from(timeout_ms).map_err(|_| "timeout is negative")?)
}

fn parse_switch(argument: &[u8]) -> CommandResult<bool> {
    match &*parse_keyword(argument) {
        "on" => Ok(true),
        "off" => Ok(false),
        _ => Err(CommandError::Syntax),
    }
}

fn parse_keyword(argument: &[u8]) -> String {
    quote_argument(argument).to_ascii_lowercase()
}
