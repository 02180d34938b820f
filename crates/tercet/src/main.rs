//! The `tercet` binary: every role, the development cluster and the admin commands.

#![forbid(unsafe_code)]

mod allocator;
mod configuration;
mod dev;
mod logging;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, FromArgMatches};
use rustix::fs::Mode;
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit, umask,
};
use tercet_controller::admin;
use tercet_net::exit::start_exit_timer;
use tercet_wire::ClusterVersion;

/// A durable, Redis Cluster-compatible store
#[derive(Debug, clap::Parser)]
#[command(name = "tercet", version = format_version(), max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// TOML file with values for flags; flags and TERCET_* variables override it
    #[arg(long, global = true, value_name = "FILE", help_heading = "Global options")]
    config: Option<PathBuf>,

    #[command(flatten, next_help_heading = "Global options")]
    logging: logging::LoggingConfig,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Run a three-zone cluster on this machine, one process per node
    Dev(dev::DevConfig),
    /// Run a compute node, which serves Redis clients
    Compute(tercet_compute::ComputeConfig),
    /// Run a storage node, which keeps slots durable on disk
    Storage(tercet_storage::StorageConfig),
    /// Run a controller, which assigns slots to nodes
    Controller(tercet_controller::ControllerConfig),
    /// Show the state of a cluster and what is wrong with it
    Status(admin::StatusArgs),
    /// Exit with status 0 only if the next node of a rolling restart can be stopped now
    CheckRestart(admin::ConnectionArgs),
    /// Move all slots off compute or storage nodes
    Drain(admin::DrainArgs),
    /// Spread the slots evenly over the nodes
    Rebalance(admin::RebalanceArgs),
    /// Stop moving slots, except for failures and drains
    FreezeMoves(admin::ConnectionArgs),
    /// Undo freeze-moves
    ResumeMoves(admin::ConnectionArgs),
    /// End a rolling upgrade: raise the cluster version, after which there is no rollback
    FinalizeUpgrade(admin::ConnectionArgs),
    /// Replace a controller by one at another address
    ReplaceController(admin::ReplaceControllerArgs),
    /// Let rebooted storage nodes or controllers serve although a peer stays down
    TrustDisks(admin::TrustDisksArgs),
    /// Rebuild the replica sets from the storage nodes, after two controllers' disks were lost
    RecoverReplicas(admin::RecoverReplicasArgs),
    /// Copy data from RDB files, or from a live Redis or Valkey cluster
    Import(tercet_import::ImportArgs),
    /// Copy data to an RDB file, to a live Redis or Valkey cluster, or to a standby
    Export(tercet_export::ExportArgs),
    /// Make a cluster refuse writes, before its standby is promoted
    Demote(tercet_export::DemoteArgs),
    /// Make a standby or a demoted cluster accept writes
    Promote(tercet_export::PromoteArgs),
    /// Back up a cluster to a directory or S3
    Backup(tercet_backup::BackupArgs),
    /// Write a backup's keys to a cluster
    Restore(tercet_backup::RestoreArgs),
    /// List backups and the times that they can restore
    ListBackups(tercet_backup::ListBackupsArgs),
    /// Print a key's value or history from a backup
    Inspect(tercet_changes::InspectArgs),
    /// Print every change as a JSON line, or append it to a stream
    Changes(tercet_changes::ChangesArgs),
    /// Stop retaining the log for a feed, export or backup that will not resume
    RemoveReader(tercet_changes::RemoveReaderArgs),
    /// Create the certificates and password that a cluster needs beyond loopback
    CreateCredentials(tercet_net::CreateCredentialsArgs),
}

fn format_version() -> String {
    let (min, max) = (ClusterVersion::MIN, ClusterVersion::MAX);
    format!("{} (cluster versions {min} to {max})", env!("CARGO_PKG_VERSION"))
}

fn main() -> ExitCode {
    abort_on_panic();
    let result = run_command();
    let exit_code = i32::from(result.is_err());
    start_exit_timer(move || std::process::exit(exit_code));
    logging::flush_logs();
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command() -> anyhow::Result<()> {
    restrict_data_access()?;
    let definition = configuration::add_environment_variables(Cli::command());
    let cli = configuration::parse_arguments(&definition, std::env::args_os().collect())
        .and_then(|matches| Cli::from_arg_matches(&matches))
        .unwrap_or_else(|error| error.exit());
    logging::start_logging(&cli.logging);
    configuration::warn_about_unknown_variables(&definition);
    raise_open_file_limit()?;
    match cli.command {
        Command::Dev(config) => dev::run(config, cli.config, &cli.logging),
        Command::Compute(config) => tercet_compute::run(config),
        Command::Storage(config) => {
            allocator::release_large_blocks_at_once();
            tercet_storage::run(config)
        }
        Command::Controller(config) => tercet_controller::run(config),
        Command::Status(arguments) => admin::run_status(arguments),
        Command::CheckRestart(arguments) => admin::run_check_restart(arguments),
        Command::Drain(arguments) => admin::run_drain(arguments),
        Command::Rebalance(arguments) => admin::run_rebalance(arguments),
        Command::FreezeMoves(arguments) => admin::run_set_moves_frozen(arguments, true),
        Command::ResumeMoves(arguments) => admin::run_set_moves_frozen(arguments, false),
        Command::FinalizeUpgrade(arguments) => admin::run_finalize_upgrade(arguments),
        Command::ReplaceController(arguments) => admin::run_replace_controller(arguments),
        Command::TrustDisks(arguments) => admin::run_trust_disks(arguments),
        Command::RecoverReplicas(arguments) => admin::run_recover_replicas(arguments),
        Command::Import(arguments) => tercet_import::run_import(arguments),
        Command::Export(arguments) => tercet_export::run_export(arguments),
        Command::Demote(arguments) => tercet_export::run_demote(arguments),
        Command::Promote(arguments) => tercet_export::run_promote(arguments),
        Command::Backup(arguments) => tercet_backup::run_backup(arguments),
        Command::Restore(arguments) => {
            tercet_backup::run_restore(arguments, tercet_compute::convert_restored_value)
        }
        Command::ListBackups(arguments) => tercet_backup::run_list_backups(arguments),
        Command::Inspect(arguments) => tercet_changes::run_inspect(arguments),
        Command::Changes(arguments) => tercet_changes::run_changes(arguments),
        Command::RemoveReader(arguments) => tercet_changes::run_remove_reader(arguments),
        Command::CreateCredentials(arguments) => Ok(tercet_net::run_create_credentials(arguments)?),
    }
}

/// A node with a broken invariant must not keep serving from its other threads. This is a hook
/// rather than `panic = "abort"` because Lua errors unwind.
fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        start_exit_timer(|| std::process::abort());
        print_panic(panic);
        logging::flush_logs();
        std::process::abort();
    }));
}

/// Makes every new file private, and disables core dumps, which hold values and keys and keep the
/// sockets open while they are written. `RLIMIT_CORE` would not stop a dump that is piped to a
/// program such as systemd-coredump.
fn restrict_data_access() -> anyhow::Result<()> {
    umask(Mode::RWXG | Mode::RWXO);
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot disable core dumps")
}

/// The usual soft limit of 1,024 is far below a node's connection count.
fn raise_open_file_limit() -> anyhow::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open-file limit")
}
