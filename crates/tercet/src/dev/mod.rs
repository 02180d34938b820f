//! `tercet dev`: a whole cluster on one machine.

mod layout;
mod readiness;
mod supervisor;

use std::fs::{self, File};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, bail};
use clap::value_parser;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::logging::LoggingConfig;
use layout::Layout;
use supervisor::Supervisor;

const CLUSTER_FILE_NAME: &str = "cluster.json";

#[derive(Debug, clap::Args)]
pub struct DevConfig {
    /// Directory for data, logs and cluster.json; an existing cluster in it is reopened
    #[arg(long, value_name = "DIR", default_value = "tercet-data")]
    data_dir: PathBuf,

    /// Client port of the first compute node; all other ports follow it, below PORT+1000
    #[arg(long, default_value_t = 6379, value_parser = value_parser!(u16).range(1..))]
    port: u16,

    /// Number of compute nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=200))]
    compute_nodes: u16,

    /// Number of storage nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(3..=150))]
    storage_nodes: u16,

    /// Event loops in each compute node [default: half of the cores, divided among the nodes]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,

    /// Keep each slot's hot keys in all three zones, and list those nodes as its replicas, on free ports
    #[arg(long)]
    read_replicas: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    mut config: DevConfig,
    config_path: Option<PathBuf>,
    logging: &LoggingConfig,
) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // Absolute paths let an entry's `argv` run from any working directory.
    config.data_dir = path::absolute(&config.data_dir).context("invalid --data-dir")?;
    let mut shared_flags = logging.to_flags().to_vec();
    if let Some(config_path) = config_path {
        shared_flags
            .extend(["--config".to_owned(), layout::convert_path(&path::absolute(config_path)?)?]);
    }
    let layout = Layout::new(&config, shared_flags)?;
    let _lock = lock_directory(&config.data_dir)?;
    layout.check_ports()?;
    layout::check_and_save_settings(&config)?;
    let cluster_file = config.data_dir.join(CLUSTER_FILE_NAME);
    if cluster_file.exists() {
        fs::remove_file(&cluster_file).context("cannot remove the previous cluster.json")?;
    }

    let mut supervisor = Supervisor::new(config.data_dir.join("logs"))?;
    let result = tokio::select! {
        // Ctrl-C also reaches the children, whose exit is then no failure.
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = run_cluster(&config, &layout, &mut supervisor) => result,
    };
    supervisor.stop_nodes().await;
    result
}

/// Returns only if start-up fails.
async fn run_cluster(
    config: &DevConfig,
    layout: &Layout,
    supervisor: &mut Supervisor,
) -> anyhow::Result<()> {
    tracing::info!("starting {} nodes in {}", layout.nodes.len(), config.data_dir.display());
    let mut processes = Vec::new();
    for node in &layout.nodes {
        let pid = supervisor.start_node(&node.name, &node.argv)?;
        processes.push(json!({
            "role": node.role, "zone": node.zone, "pid": pid, "address": node.address,
            "data_dir": node.data_directory, "argv": node.argv,
        }));
    }
    tokio::select! {
        result = readiness::wait_until_serving(layout) => result?,
        description = supervisor.wait_for_exit() => bail!("start-up failed: {description}"),
    }
    write_json(&config.data_dir.join(CLUSTER_FILE_NAME), &json!({ "processes": processes }))?;
    let controllers = Vec::from_iter(layout.nodes.iter().filter(|node| node.role == "controller"));
    let addresses = Vec::from_iter(controllers.iter().map(|node| node.address.to_string()));
    tracing::info!("status: `tercet status --controllers {}`", addresses.join(","));
    tracing::info!("status page: http://{}/", controllers[0].metrics_address);
    tracing::info!("ready: connect with `redis-cli -c -p {}`, stop with Ctrl-C", config.port);
    loop {
        let description = supervisor.wait_for_exit().await;
        tracing::warn!("{description}");
    }
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let lock = fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let lock = lock.with_context(|| format!("cannot open --data-dir {}", directory.display()))?;
    lock.try_lock().with_context(|| {
        format!("--data-dir {} is in use by another `tercet dev`", directory.display())
    })?;
    Ok(lock)
}

/// Replaces `path` atomically, so that neither a polling reader nor a crash sees part of it.
fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_string_pretty(value)? + "\n")
        .and_then(|()| File::open(&temporary_path)?.sync_all())
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
