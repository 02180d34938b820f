//! `tercet changes`. A producer turns snapshots and records into chunks of lines, and an output writes
//! the chunks and stores their positions.

mod arguments;
mod feed_entries;
mod producer;
mod standard_output;
mod state;
mod stream;

use std::time::Duration;

use anyhow::{Context, Result};
pub use arguments::ChangesArgs;
use producer::{Chunk, Producer};
use standard_output::StandardOutput;
use state::{Definition, State};
use stream::{LostWrites, StreamOutput};
use tercet_archive::find_positions_at;
use tercet_loader::{StopSignals, connect_to_cluster};
use tercet_reader::{LogGap, NamedPosition, Source};
use tokio::sync::mpsc;
use tokio::time::sleep;

/// Between two updates of the positions that no line depends on. A crash repeats this much of standard output.
const STORE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the output may take to finish after a signal or a failure.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUEUED_CHUNK_COUNT: usize = 2;

trait Output {
    /// The storage of the state, for messages. `None` if a feed cannot be resumed.
    fn describe_store(&self) -> Option<String>;

    /// The stream, if its changes can reach the log that the feed reads.
    fn get_looping_stream(&self) -> Option<&str> {
        None
    }

    /// Returns the stored state, if there is one. No earlier process can store another afterwards.
    async fn acquire_state(
        &mut self,
        check: impl Fn(&Definition) -> Result<()>,
    ) -> Result<Option<State>>;

    async fn create_state(&mut self, state: &State) -> Result<()>;

    /// Returns once `chunks` has ended and all positions are stored.
    async fn write_chunks(
        &mut self,
        state: State,
        chunks: mpsc::Receiver<Chunk>,
        position: Option<&NamedPosition>,
    ) -> Result<()>;
}

pub fn run_changes(args: ChangesArgs) -> Result<()> {
    crate::run_command(async {
        let (network, controller) = connect_to_cluster(&args.network).await?;
        let archive = args.fallback.open_location().await?;
        let source = Source { archive, ..Source::new(network, controller) };
        match (&args.target, &args.stream) {
            (Some(address), Some(stream)) => {
                let output = StreamOutput::connect(&args.target_access, address, stream).await;
                let output = output.with_context(|| format!("cannot use --target {address}"))?;
                run_feed(&args, &source, output).await
            }
            _ => {
                run_feed(&args, &source, StandardOutput::open(args.position_file.as_deref())?).await
            }
        }
    })
}

/// Returns where a new feed starts.
async fn find_start(args: &ChangesArgs, source: &Source, definition: Definition) -> Result<State> {
    let positions = match (args.since, &source.archive) {
        (Some(time_ms), Some(archive)) => {
            let slots = args.slots.clone().collect();
            let result = find_positions_at(archive, source.cluster_id, slots, time_ms).await;
            result.context("cannot start at --since")?
        }
        _ if args.snapshot => Default::default(),
        _ => source.read_present_positions(args.slots.clone()).await?,
    };
    Ok(State { definition, positions })
}

async fn run_feed(args: &ChangesArgs, source: &Source, mut output: impl Output) -> Result<()> {
    let (requested, store) = (Definition::new(args, source.cluster_id), output.describe_store());
    let describe_failure =
        || format!("cannot use {}", store.as_deref().unwrap_or("standard output"));
    let mut signals = None;
    loop {
        let stored = output.acquire_state(|stored| stored.check_matches(&requested)).await;
        let state = match stored.with_context(describe_failure)? {
            Some(state) => state,
            None => {
                let state = find_start(args, source, requested.clone()).await?;
                output.create_state(&state).await.with_context(describe_failure)?;
                state
            }
        };
        let position = match store {
            Some(_) => Some(NamedPosition::register(source, &state.definition.reader_name).await),
            None => None,
        };
        let signals = match &mut signals {
            Some(signals) => signals,
            None => signals.insert(StopSignals::listen()?),
        };
        tracing::info!("reading slots {}", state.definition.slots);
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNK_COUNT);
        let producer = Producer::new(args, output.get_looping_stream(), sender);
        let positions = state.positions.clone();
        let mut failure = None;
        // The lines before a failure are still written.
        let produce = async {
            let produce = async {
                let Err(error) = producer.read_log(source, args.slots.clone(), positions).await;
                Ok(error)
            };
            failure = signals.run(produce).await.ok();
            sleep(STOP_TIMEOUT).await;
        };
        let result = tokio::select! {
            result = output.write_chunks(state, receiver, position.as_ref()) => result,
            () = produce => Err(anyhow::anyhow!("the output did not take the last lines within {STOP_TIMEOUT:?}")),
        };
        match (failure, result) {
            (Some(error), _) if error.is::<LogGap>() => {
                let advice = store
                    .map(|store| format!(", or delete {store} and start again with --snapshot"));
                let advice = advice.map(|advice| format!("; pass --backup-location{advice}"));
                return Err(
                    error.context(format!("the feed has a gap{}", advice.unwrap_or_default()))
                );
            }
            (None, Err(error)) if error.is::<LostWrites>() => tracing::warn!("{error}"),
            (_, Err(error)) | (Some(error), _) => return Err(error),
            (None, Ok(())) => return Ok(()),
        }
    }
}
