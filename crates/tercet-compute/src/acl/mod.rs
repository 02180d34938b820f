//! Access control with Redis's users and rules.

mod log;
mod selector;
mod user;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use self::log::AclLog;
pub(crate) use self::selector::Selector;
pub(crate) use self::user::{User, compute_digest};
use crate::clients::Client;
use crate::diagnostics::quote_argument;
use crate::metadata_encoding::{decode_prefix, encode_value};
use crate::pubsub::ChannelKind;

pub(crate) const DEFAULT_USER_NAME: &str = "default";

/// Why a command is refused. Of several selectors' denials, the greatest is reported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Denial {
    Authentication,
    Command(&'static str),
    Key(String),
    Channel(String),
}

impl Denial {
    /// Only an administrator gets the `is_verbose` form, which names the key or channel.
    pub fn describe(&self, user: &User, is_verbose: bool) -> String {
        let (name, (_, reason, object)) = (&user.name, self.get_components());
        match self {
            Self::Key(_) | Self::Channel(_) if is_verbose => {
                format!("User {name} has no permissions to access the '{object}' {reason}")
            }
            Self::Key(_) | Self::Channel(_) => format!("No permissions to access a {reason}"),
            _ => format!("User {name} has no permissions to run the '{object}' command"),
        }
    }

    /// The index of the variant, its name in ACL LOG, and what was accessed.
    fn get_components(&self) -> (usize, &'static str, &str) {
        match self {
            Self::Authentication => (0, "auth", "AUTH"),
            Self::Command(name) => (1, "command", name),
            Self::Key(key) => (2, "key", key),
            Self::Channel(channel) => (3, "channel", channel),
        }
    }
}

/// Each user's name and rules.
pub(crate) type StoredUsers = Vec<(String, Vec<Vec<u8>>)>;

#[derive(Clone)]
pub(crate) struct Users {
    users: BTreeMap<Vec<u8>, Arc<User>>,
    /// Not stored until a rule changes it, so that adding credentials to a cluster protects it.
    initial_default_user: Arc<User>,
}

impl Users {
    pub fn new(default_password: Option<&str>) -> Self {
        let password_rule = default_password.map_or("nopass".into(), |text| format!(">{text}"));
        let mut user = User::new(DEFAULT_USER_NAME);
        let rules = ["on", "~*", "&*", "+@all", &password_rule].map(str::as_bytes);
        user.apply_rules(&rules).expect("the rules are valid");
        Self::from_default_user(Arc::new(user))
    }

    /// Nobody can log in as the initial default user.
    pub fn with_disabled_default_user() -> Self {
        Self::from_default_user(Arc::new(User::new(DEFAULT_USER_NAME)))
    }

    pub fn has_initial_default_user(&self) -> bool {
        Arc::ptr_eq(self.get_default(), &self.initial_default_user)
    }

    fn from_default_user(user: Arc<User>) -> Self {
        Self {
            users: [(DEFAULT_USER_NAME.into(), user.clone())].into(),
            initial_default_user: user,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let changed = self.iter().filter(|user| !Arc::ptr_eq(user, &self.initial_default_user));
        let (stored, creation_ids): (StoredUsers, Vec<_>) = changed
            .map(|user| ((user.name.clone(), user.collect_rules()), user.creation_id.to_le_bytes()))
            .unzip();
        // Older releases ignore the bytes after the value.
        [encode_value(&stored), creation_ids.concat()].concat()
    }

    /// Returns the users in `bytes`, with the same initial default user as `self`.
    pub fn decode(&self, bytes: &[u8]) -> anyhow::Result<Self> {
        let mut decoded = Self::from_default_user(self.initial_default_user.clone());
        let (stored, suffix) = decode_prefix::<StoredUsers>(bytes)?;
        let mut creation_ids = suffix.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        for (name, rules) in stored {
            let mut user = User::new(&name);
            user.creation_id = creation_ids.next().unwrap_or(0);
            let rules: Vec<_> = rules.iter().map(Vec::as_slice).collect();
            user.apply_rules(&rules).map_err(anyhow::Error::msg)?;
            decoded.users.insert(name.into(), Arc::new(user));
        }
        Ok(decoded)
    }

    /// Returns the users in `bytes`, but with the present default user and `kept_name`.
    pub fn decode_others(&self, bytes: &[u8], kept_name: &str) -> anyhow::Result<Self> {
        let mut decoded = self.decode(bytes)?;
        for name in [DEFAULT_USER_NAME, kept_name].map(str::as_bytes) {
            decoded.users.extend(self.find(name).map(|user| (name.into(), user.clone())));
        }
        Ok(decoded)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<User>> {
        self.users.values()
    }

    pub fn find(&self, name: &[u8]) -> Option<&Arc<User>> {
        self.users.get(name)
    }

    /// The current version of `user`, unless it was deleted, even if its name is in use again.
    pub fn find_current_version(&self, user: &User) -> Option<&Arc<User>> {
        let current = self.find(user.name.as_bytes());
        current.filter(|current| [0, user.creation_id].contains(&current.creation_id))
    }

    /// The user that another node has authenticated, unless it was deleted since. A `creation_id`
    /// of 0 matches by name.
    pub fn find_remote_user(&self, name: &str, creation_id: u64) -> Option<&Arc<User>> {
        let user = self.find(name.as_bytes());
        user.filter(|user| creation_id == 0 || [0, creation_id].contains(&user.creation_id))
    }

    pub fn get_default(&self) -> &Arc<User> {
        self.find(DEFAULT_USER_NAME.as_bytes()).expect("the default user cannot be removed")
    }

    /// Creates or changes a user. On an error nothing changes.
    pub fn apply_rules(&mut self, name: &[u8], rules: &[&[u8]]) -> Result<(), String> {
        let is_invalid = |character: char| character.is_whitespace() || character.is_control();
        let text = (str::from_utf8(name).ok().filter(|text| !text.contains(is_invalid)))
            .ok_or("Usernames can't contain spaces or null characters")?;
        let create_user = || {
            let mut user = User::new(text);
            user.creation_id = rand::random_range(1..=u64::MAX);
            user
        };
        let mut user = self.find(name).map_or_else(create_user, |user| User::clone(user));
        user.apply_rules(rules)?;
        self.users.insert(name.to_vec(), Arc::new(user));
        Ok(())
    }

    pub fn remove_users(&mut self, names: &[&[u8]]) -> Result<usize, &'static str> {
        if names.contains(&DEFAULT_USER_NAME.as_bytes()) {
            return Err("The 'default' user cannot be removed");
        }
        Ok(names.iter().filter_map(|name| self.users.remove(*name)).count())
    }

    /// Whether the client's user, one of `previous`, still exists and may use all of the client's
    /// subscriptions, and no user under which it has subscribed has lost one of them.
    pub fn permits_connection(&self, previous: &Self, client: &Client) -> bool {
        let details = client.details.lock();
        let (name, former_names) = (details.user_name.clone(), details.subscriber_names.clone());
        drop(details);
        let user = previous.find(name.as_bytes()).or_else(|| self.find(name.as_bytes()));
        let Some(user) = user.and_then(|user| self.find_current_version(user)) else {
            return false;
        };
        let former_users = former_names.iter().filter_map(|name| previous.find(name.as_bytes()));
        ChannelKind::ALL.into_iter().zip(&*client.subscriptions.lock()).all(|(kind, channels)| {
            channels.iter().all(|channel| {
                let permits = |user: &Arc<User>| user.permits_channel(channel, kind);
                permits(user)
                    && (former_users.clone().filter(|user| permits(user)))
                        .all(|user| self.find_current_version(user).is_some_and(permits))
            })
        })
    }
}

fn describe_object(name: &[u8]) -> String {
    quote_argument(name).into_owned()
}

#[cfg(test)]
mod tests;
