//! Settings, users and functions, which the controller stores once for the whole cluster.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Mutex, RwLock};
use tercet_cluster::{ChangeTimes, MetadataEntry, Topology};
use tercet_commands::check_cluster_version;
use tercet_controller_client::ControllerClient;
use tercet_scripting::Libraries;

use crate::acl::Users;
use crate::metadata_encoding::{decode_value, encode_value};
use crate::settings::Settings;
use crate::standby::{STANDBY_CLOCK_MS, Standby};

pub(crate) const IMPORT_CLOCK_PARAMETER: &str = "import-clock-ms";
pub(crate) const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) enum MetadataKey {
    Settings,
    Users,
    Functions,
}

const KEY_NAMES: [&str; 3] = ["compute/settings", "compute/users", "compute/functions"];

/// Indexed by [`MetadataKey`].
pub(crate) type MetadataEntries = [Option<MetadataEntry>; 3];

pub(crate) fn collect_entries(topology: &Topology) -> MetadataEntries {
    KEY_NAMES.map(|name| topology.metadata.get(name).map(|entry| MetadataEntry::clone(entry)))
}

impl MetadataKey {
    pub fn get_name(self) -> &'static str {
        KEY_NAMES[self as usize]
    }
}

/// Returns what a restore stores under `key_name`, for its `value` in a backup. An absent value
/// becomes the default one, since nodes keep the last value of a deleted key. Fails if a node of
/// the cluster version in `topology` could not read it.
pub fn convert_restored_value(
    key_name: &str,
    value: Option<&[u8]>,
    topology: &Topology,
) -> anyhow::Result<Vec<u8>> {
    if let Some(value) = value.filter(|_| key_name == MetadataKey::Users.get_name()) {
        for user in Users::new(None).decode(value).context("cannot read the users")?.iter() {
            let subject = format!("an ACL rule of user {:?}", user.name);
            for selector in &user.selectors {
                check_cluster_version(
                    &subject,
                    selector.find_min_version(),
                    topology.get_cluster_version(),
                )
                .map_err(|error| anyhow::anyhow!("{error}"))?;
            }
        }
    }
    if key_name == MetadataKey::Settings.get_name() {
        let mut overrides: BTreeMap<String, String> =
            value.map(decode_value).transpose()?.unwrap_or_default();
        // It belongs to a running import, and would stop expiry.
        overrides.remove(IMPORT_CLOCK_PARAMETER);
        return Ok(encode_value(&overrides));
    }
    Ok(match value {
        Some(value) => value.to_vec(),
        None if key_name == MetadataKey::Users.get_name() => Users::new(None).encode(),
        None => Libraries::default().encode(),
    })
}

/// An immutable snapshot. Each session keeps one, and replaces it when the generation changes.
#[derive(Clone)]
pub(crate) struct Metadata {
    pub generation: u64,
    pub settings: Settings,
    pub users: Arc<Users>,
    pub libraries: Arc<Libraries>,
    /// Indexed by [`MetadataKey`].
    revisions: [Option<u64>; 3],
    change_times: [ChangeTimes; 3],
}

/// The password file may be absent once `topology` has a changed default user.
pub(crate) fn load_initial_users(
    password_path: Option<&Path>,
    topology: &Topology,
) -> anyhow::Result<Users> {
    if password_path.is_some_and(|path| !path.exists()) {
        let users = Users::with_disabled_default_user();
        if !Metadata::load(users.clone(), topology)?.users.has_initial_default_user() {
            return Ok(users);
        }
    }
    Ok(Users::new(password_path.map(tercet_net::read_password_file).transpose()?.as_deref()))
}

impl Metadata {
    fn load(initial_users: Users, topology: &Topology) -> anyhow::Result<Self> {
        let initial = Self {
            generation: 0,
            settings: Settings::new(Default::default()),
            users: Arc::new(initial_users),
            libraries: Arc::default(),
            revisions: [None; 3],
            change_times: Default::default(),
        };
        Ok(initial.apply_entries(&collect_entries(topology))?.unwrap_or(initial))
    }

    /// Equal on two nodes that have the same settings, users and functions.
    pub fn hash_revisions(&self) -> u64 {
        let revisions = self.revisions.iter().map(|revision| revision.unwrap_or(0));
        revisions.fold(0, |hash: u64, revision| hash.rotate_left(21) ^ revision)
    }

    pub fn get_revision(&self, key: MetadataKey) -> Option<u64> {
        self.revisions[key as usize]
    }

    pub fn get_change_times(&self, key: MetadataKey) -> ChangeTimes {
        self.change_times[key as usize]
    }

    /// Returns the next generation, if `entries` differ.
    fn apply_entries(&self, entries: &MetadataEntries) -> anyhow::Result<Option<Self>> {
        let entries = entries.each_ref().map(Option::as_ref);
        let revisions = entries.map(|entry| entry.map(|entry| entry.revision));
        if revisions == self.revisions {
            return Ok(None);
        }
        let parts = entries.map(|entry| entry.map(|entry| ChangeTimes::split_value(&entry.value)));
        let change_times = parts.map(|parts| parts.unwrap_or_default().1);
        let find_changed_value = |key: MetadataKey| {
            let (value, _) = parts[key as usize]?;
            (revisions[key as usize] != self.revisions[key as usize]).then_some(value)
        };
        let mut next =
            Self { generation: self.generation + 1, revisions, change_times, ..self.clone() };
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

pub(crate) struct MetadataCache {
    /// Every command on a slot reads it.
    pub standby: crossbeam_utils::CachePadded<Standby>,
    generation: crossbeam_utils::CachePadded<AtomicU64>,
    current: RwLock<Arc<Metadata>>,
    /// That of `current`, once the connections that it forbids are closed.
    users_revision: AtomicU64,
    /// The entries of a topology version that this node has yet to receive. The lock also orders
    /// refreshes, so that an older topology never replaces a newer one.
    early_entries: Mutex<Option<(u64, MetadataEntries)>>,
}

impl MetadataCache {
    pub fn new(initial_users: Users, topology: &Topology) -> anyhow::Result<Self> {
        let metadata = Metadata::load(initial_users, topology)?;
        Ok(Self {
            standby: Standby::new(topology).into(),
            generation: AtomicU64::new(metadata.generation).into(),
            users_revision: metadata.get_revision(MetadataKey::Users).unwrap_or(0).into(),
            current: RwLock::new(Arc::new(metadata)),
            early_entries: Mutex::default(),
        })
    }

    #[inline]
    pub fn get_generation(&self) -> u64 {
        self.generation.load(Acquire)
    }

    pub fn get_users_revision(&self) -> u64 {
        self.users_revision.load(Acquire)
    }

    pub fn get_current(&self) -> Arc<Metadata> {
        self.current.read().clone()
    }

    /// The latest Unix time that expiry sees.
    pub fn get_max_clock_ms(&self) -> u64 {
        match self.standby.get_following_role_id() {
            Some(_) => STANDBY_CLOCK_MS,
            None => self.current.read().settings.max_clock_ms,
        }
    }

    /// Makes refreshes use `entries` until the topology reaches `topology_version`.
    pub fn set_early_entries(&self, topology_version: u64, entries: MetadataEntries) {
        let mut early_entries = self.early_entries.lock();
        if early_entries.as_ref().is_none_or(|(version, _)| *version < topology_version) {
            *early_entries = Some((topology_version, entries));
        }
    }

    /// Returns the entries that a refresh would adopt, and their topology version.
    pub fn get_latest_entries(&self, controller: &ControllerClient) -> (u64, MetadataEntries) {
        select_latest_entries(&mut self.early_entries.lock(), &controller.get_topology())
    }

    /// Adopts the metadata of the latest topology. If it differs, calls `apply_change` with the
    /// previous and the new generation, before any later refresh.
    pub fn refresh(
        &self,
        controller: &ControllerClient,
        apply_change: impl FnOnce(&Metadata, &Metadata),
    ) -> anyhow::Result<()> {
        let mut early_entries = self.early_entries.lock();
        let topology = controller.get_topology();
        self.standby.record_topology(&topology);
        let (_, entries) = select_latest_entries(&mut early_entries, &topology);
        let previous = self.get_current();
        if let Some(next) = previous.apply_entries(&entries)?.map(Arc::new) {
            *self.current.write() = next.clone();
            self.generation.store(next.generation, Release);
            apply_change(&previous, &next);
            self.users_revision.store(next.get_revision(MetadataKey::Users).unwrap_or(0), Release);
        }
        Ok(())
    }
}

fn select_latest_entries(
    early_entries: &mut Option<(u64, MetadataEntries)>,
    topology: &Topology,
) -> (u64, MetadataEntries) {
    early_entries.take_if(|(version, _)| *version <= topology.version);
    early_entries.clone().unwrap_or_else(|| (topology.version, collect_entries(topology)))
}
