//! Settings, users and functions, which the controller stores once for the whole cluster.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tercet_cluster::{ControllerError, MAX_METADATA_BYTES, Topology};
use tercet_commands::{CommandError, CommandResult};
use tercet_scripting::Libraries;
use tokio::time::timeout;

use crate::acl::Users;
use crate::node::Node;
use crate::settings::Settings;

/// The magic number and version of stored settings, users and scripts.
const HEADER: &[u8] = b"TRCM\x01";
pub(crate) const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(crate) enum MetadataKey {
    Settings,
    Users,
    Functions,
}

const KEY_NAMES: [&str; 3] = ["compute/settings", "compute/users", "compute/functions"];

/// An immutable snapshot. Each session keeps one, and replaces it when the generation changes.
#[derive(Clone)]
pub(crate) struct Metadata {
    pub generation: u64,
    pub settings: Settings,
    pub users: Arc<Users>,
    pub libraries: Arc<Libraries>,
    /// Indexed by [`MetadataKey`].
    revisions: [Option<u64>; 3],
}

impl Metadata {
    /// Returns the next generation, if `topology` differs.
    fn apply_topology(&self, topology: &Topology) -> anyhow::Result<Option<Self>> {
        let entries = KEY_NAMES.map(|name| topology.metadata.get(name));
        let revisions = entries.map(|entry| entry.map(|entry| entry.revision));
        if revisions == self.revisions {
            return Ok(None);
        }
        let find_changed_value = |key: MetadataKey| {
            let entry = entries[key as usize]?;
            (Some(entry.revision) != self.revisions[key as usize]).then_some(&entry.value)
        };
        let mut next = Self { generation: self.generation + 1, revisions, ..self.clone() };
        if let Some(value) = find_changed_value(MetadataKey::Settings) {
            next.settings = Settings::new(decode_value(value).context("cannot read the settings")?);
        }
        if let Some(value) = find_changed_value(MetadataKey::Users) {
            next.users = Arc::new(self.users.decode(value).context("cannot read the users")?);
        }
        if let Some(value) = find_changed_value(MetadataKey::Functions) {
            next.libraries = Arc::new(Libraries::decode(value)?);
        }
        Ok(Some(next))
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, HEADER.to_vec()).expect("encoding to a vector is infallible")
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    Ok(decode_prefix(bytes)?.0)
}

/// Also returns the bytes that follow the value.
pub(crate) fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<(T, &[u8])> {
    let body = bytes.strip_prefix(HEADER).context("unknown magic number or version")?;
    Ok(postcard::take_from_bytes(body)?)
}

pub(crate) struct MetadataCache {
    generation: crossbeam_utils::CachePadded<AtomicU64>,
    current: RwLock<Arc<Metadata>>,
    /// Orders refreshes, so that an older topology never replaces a newer one.
    refresh_lock: Mutex<()>,
}

impl MetadataCache {
    pub fn new(default_password: Option<&str>, topology: &Topology) -> anyhow::Result<Self> {
        let initial = Metadata {
            generation: 0,
            settings: Settings::new(Default::default()),
            users: Arc::new(Users::new(default_password)),
            libraries: Arc::default(),
            revisions: [None; 3],
        };
        let metadata = initial.apply_topology(topology)?.unwrap_or(initial);
        Ok(Self {
            generation: AtomicU64::new(metadata.generation).into(),
            current: RwLock::new(Arc::new(metadata)),
            refresh_lock: Mutex::default(),
        })
    }

    #[inline]
    pub fn get_generation(&self) -> u64 {
        self.generation.load(Acquire)
    }

    pub fn get_current(&self) -> Arc<Metadata> {
        self.current.read().clone()
    }
}

impl Node {
    /// Adopts the metadata of the latest topology, and closes the connections that it forbids.
    pub fn refresh_metadata(&self) -> anyhow::Result<()> {
        let _guard = self.metadata.refresh_lock.lock();
        let previous = self.metadata.get_current();
        let Some(next) = previous.apply_topology(&self.controller.get_topology())? else {
            return Ok(());
        };
        let next = Arc::new(next);
        *self.metadata.current.write() = next.clone();
        self.metadata.generation.store(next.generation, Release);
        self.apply_memory_limit(next.settings.max_memory_bytes);
        if !Arc::ptr_eq(&previous.users, &next.users) {
            for client in self.clients.collect_all() {
                if !next.users.permits_connection(&client) {
                    client.request_close();
                }
            }
        }
        Ok(())
    }

    /// Catches up with the controller, unless it is unavailable.
    pub async fn synchronize_metadata(&self) {
        _ = timeout(SYNCHRONIZATION_TIMEOUT, self.controller.read_topology()).await;
        // The task that follows the topology reports errors.
        _ = self.refresh_metadata();
    }

    /// Stores the value that `update` derives from the latest metadata, if it returns one, by
    /// compare-and-swap. Repeats `update` after a conflict.
    pub async fn update_metadata<R>(
        &self,
        key: MetadataKey,
        mut update: impl AsyncFnMut(Arc<Metadata>) -> CommandResult<(Option<Vec<u8>>, R)>,
    ) -> CommandResult<R> {
        let refresh = || self.refresh_metadata().map_err(|error| format!("{error:#}"));
        // Without this, an update could fail, or change nothing, because of stale metadata.
        (timeout(UPDATE_TIMEOUT, self.controller.read_topology()).await)
            .map_err(|_| "the controllers, which store this change, are unavailable")?;
        loop {
            refresh()?;
            let metadata = self.metadata.get_current();
            let (name, revision) = (KEY_NAMES[key as usize], metadata.revisions[key as usize]);
            let (value, result) = update(metadata).await?;
            let Some(value) = value else { return Ok(result) };
            let can_fit = name.len() + value.len() <= MAX_METADATA_BYTES;
            let swap = self.controller.swap_metadata(name.to_owned(), revision, Some(value.into()));
            match timeout(UPDATE_TIMEOUT, swap).await {
                Ok(Ok(())) => return Ok(refresh().map(|()| result)?),
                Ok(Err(ControllerError::RevisionMismatch)) => {}
                Ok(Err(error @ ControllerError::MetadataTooLarge { size })) if can_fit => {
                    if !self.evict_stored_scripts(size - MAX_METADATA_BYTES).await {
                        return Err(error.to_string().into());
                    }
                }
                Ok(Err(error)) => return Err(error.to_string().into()),
                Err(_) => {
                    let message = "The controllers did not confirm the change in time";
                    return Err(CommandError::UnknownOutcome(message.into()));
                }
            }
        }
    }
}
