//! Appends the lines to a stream, exactly once.
//!
//! A hash in the stream's slot has the feed's state and a *token*. A script changes both together with
//! the stream, and only from the token that this process expects. So a repeated or late call does
//! nothing, and after the target has lost writes the feed continues from the positions that are left.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use tercet_archive::Position;
use tercet_loader::{ClusterClient, Pipeline};
use tercet_log::Slot;
use tercet_migration::TargetArgs;
use tercet_migration::topology::Info;
use tercet_reader::NamedPosition;
use tercet_resp::{Value, find_slot_tag, hash_slot};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::producer::{CHUNK_BYTES, Chunk};
use super::state::{Definition, Fields, State};
use super::{Output, STORE_INTERVAL};

pub const STATE_KEY_PREFIX: &str = "tercet-changes:";
const SCRIPT: &str = include_str!("append.lua");

#[derive(Debug, thiserror::Error)]
#[error("the target does not have this feed's last writes; reading its positions again")]
pub struct LostWrites;

pub struct StreamOutput {
    client: ClusterClient,
    stream: String,
    state_key: String,
    /// If so, it may be the cluster that the feed reads.
    is_target_tercet: bool,
    /// 1 more than that of the process which this one replaced. A lower one on the target means that it has
    /// lost writes, and any other of another process that this one is superseded.
    generation: Option<u64>,
    run_id: u64,
    call_count: u64,
    /// After the last call.
    token: String,
    /// Not yet executed.
    calls: Pipeline,
}

/// Returns the stream whose state `key` is.
pub fn parse_state_key(key: &[u8]) -> Option<&[u8]> {
    let rest = key.strip_prefix(STATE_KEY_PREFIX.as_bytes())?;
    rest.splitn(2, |&byte| byte == b'}').nth(1)?.strip_prefix(b":")
}

fn parse_fields(reply: &Value) -> Option<Fields> {
    let parse_pair =
        |[name, value]: &[Value; 2]| Some((name.as_str()?.to_owned(), value.as_str()?.to_owned()));
    reply.as_array()?.as_chunks().0.iter().map(parse_pair).collect()
}

fn encode_positions(positions: BTreeMap<Slot, Position>) -> Fields {
    positions.into_iter().map(|(slot, position)| (slot.to_string(), position.to_string())).collect()
}

impl StreamOutput {
    pub async fn connect(access: &TargetArgs, address: &str, stream: &str) -> Result<Self> {
        let slot = hash_slot(stream.as_bytes());
        let connector = access.create_connector()?;
        let address = connector.find_reachable_address(address).await?;
        // The user may lack the permission for INFO.
        let info = Info::read(&mut connector.connect(address).await?).await.ok();
        let output = Self {
            is_target_tercet: info
                .is_none_or(|info| info.find_field("server_name") == Some("tercet")),
            client: ClusterClient::connect(connector, address).await?,
            stream: stream.to_owned(),
            state_key: format!("{STATE_KEY_PREFIX}{{{}}}:{stream}", find_slot_tag(slot)),
            generation: None,
            run_id: rand::random(),
            call_count: 0,
            token: String::new(),
            calls: Pipeline::new(slot),
        };
        output
            .execute_pipeline(Pipeline::from_command(slot, &[b"XLEN", stream.as_bytes()]))
            .await?;
        Ok(output)
    }

    /// Returns the last reply.
    async fn execute_pipeline(&self, pipeline: Pipeline) -> Result<Value> {
        let describe_failure = || format!("cannot append to stream {:?}", self.stream);
        let mut replies = self
            .client
            .execute_pipelines(&[pipeline])
            .await
            .with_context(describe_failure)?
            .remove(0);
        if let Some(error) = replies.iter().find_map(Value::as_error) {
            bail!("{}: {error}", describe_failure());
        }
        Ok(replies.pop().unwrap_or(Value::Null))
    }

    fn add_call(&mut self, lines: &[&[u8]], fields: Fields) {
        self.call_count += 1;
        let token =
            format!("{}:{:016x}:{}", self.generation.unwrap_or(1), self.run_id, self.call_count);
        let (expected, line_count) =
            (std::mem::replace(&mut self.token, token), lines.len().to_string());
        let header = [
            "EVAL",
            SCRIPT,
            "2",
            &self.stream,
            &self.state_key,
            &expected,
            &self.token,
            &line_count,
        ];
        let mut arguments = [&header.map(str::as_bytes), lines].concat();
        arguments
            .extend(fields.iter().flat_map(|(name, value)| [name.as_bytes(), value.as_bytes()]));
        self.calls.add_command(&arguments);
    }

    /// Fails with [`LostWrites`] if the target had another token.
    async fn execute_calls(&mut self) -> Result<()> {
        let empty = Pipeline::new(self.calls.slot);
        let calls = std::mem::replace(&mut self.calls, empty);
        // After a retry, the calls that had executed before answer 0. Only the last one counts.
        ensure!(
            calls.count_commands() == 0 || self.execute_pipeline(calls).await? == Value::Integer(1),
            LostWrites
        );
        Ok(())
    }

    /// Adds the positions that no entry depends on to `deferred`. A snapshot takes several calls. If it is
    /// interrupted, its slot has no position, and gets another.
    fn add_chunk(&mut self, chunk: &Chunk, deferred: &mut BTreeMap<Slot, Position>) {
        let (mut remaining, mut lines, mut positions) =
            (&chunk.lines[..], Vec::new(), BTreeMap::new());
        let mut byte_count = 0;
        for transaction in &chunk.transactions {
            let text = remaining.split_off(..transaction.length).expect("the chunk has the lines");
            if text.is_empty() {
                deferred.insert(transaction.slot, transaction.position);
                continue;
            }
            for line in text[..text.len() - 1].split(|&byte| byte == b'\n') {
                if transaction.is_snapshot && byte_count >= CHUNK_BYTES {
                    self.add_call(
                        &std::mem::take(&mut lines),
                        encode_positions(std::mem::take(&mut positions)),
                    );
                    byte_count = 0;
                }
                byte_count += line.len();
                lines.push(line);
            }
            deferred.remove(&transaction.slot);
            positions.insert(transaction.slot, transaction.position);
        }
        if !lines.is_empty() {
            self.add_call(&lines, encode_positions(positions));
        }
    }

    fn check_token(&mut self, token: &str) -> Result<()> {
        let generation = token.split(':').next().and_then(|text| text.parse::<u64>().ok());
        let generation =
            generation.context("it has no valid field \"token\", so no feed wrote it")?;
        let own_generation = *self.generation.get_or_insert(generation.saturating_add(1));
        let is_own = token.starts_with(&format!("{own_generation}:{:016x}:", self.run_id));
        ensure!(
            is_own || generation < own_generation,
            "another `tercet changes` has superseded this one"
        );
        Ok(())
    }
}

impl Output for StreamOutput {
    fn describe_store(&self) -> Option<String> {
        Some(format!("key {:?} of the target", self.state_key))
    }

    fn get_looping_stream(&self) -> Option<&str> {
        self.is_target_tercet.then_some(&self.stream)
    }

    async fn acquire_state(
        &mut self,
        check: impl Fn(&Definition) -> Result<()>,
    ) -> Result<Option<State>> {
        loop {
            let query =
                Pipeline::from_command(self.calls.slot, &[b"HGETALL", self.state_key.as_bytes()]);
            let fields = parse_fields(&self.execute_pipeline(query).await?);
            let mut fields = fields.context("its fields are not text, so no feed wrote it")?;
            self.token = fields.remove("token").unwrap_or_default();
            if fields.is_empty() {
                ensure!(
                    self.generation.is_none(),
                    "it was deleted or lost, so the stream may lack changes"
                );
                return Ok(None);
            }
            let state = State::decode_fields(fields)?;
            check(&state.definition)?;
            self.check_token(&self.token.clone())?;
            self.add_call(&[], Fields::new());
            match self.execute_calls().await {
                // The earlier process still appends.
                Err(error) if error.is::<LostWrites>() => {}
                result => return result.map(|()| Some(state)),
            }
        }
    }

    async fn create_state(&mut self, state: &State) -> Result<()> {
        self.generation = Some(1);
        self.add_call(&[], state.encode_fields());
        match self.execute_calls().await {
            Err(error) if error.is::<LostWrites>() => {
                bail!("another `tercet changes` has just created it")
            }
            result => result,
        }
    }

    async fn write_chunks(
        &mut self,
        _: State,
        mut chunks: mpsc::Receiver<Chunk>,
        position: Option<&NamedPosition>,
    ) -> Result<()> {
        let (mut deferred, mut complete_time) = (BTreeMap::new(), None);
        let (mut received, mut timer) = (Vec::new(), pin!(sleep(STORE_INTERVAL)));
        loop {
            let (is_due, is_last) = tokio::select! {
                biased;
                () = &mut timer => (true, false),
                count = chunks.recv_many(&mut received, usize::MAX) => (count == 0, count == 0),
            };
            for chunk in received.drain(..) {
                self.add_chunk(&chunk, &mut deferred);
                complete_time = chunk.complete_time.or(complete_time);
            }
            // Without positions too, since it finds the writes that the target has lost.
            if is_due {
                self.add_call(&[], encode_positions(std::mem::take(&mut deferred)));
            }
            self.execute_calls().await?;
            if is_due {
                timer.as_mut().reset(Instant::now() + STORE_INTERVAL);
                position
                    .zip(complete_time)
                    .into_iter()
                    .for_each(|(position, time)| position.advance_to(time));
            }
            if is_last {
                return Ok(());
            }
        }
    }
}
