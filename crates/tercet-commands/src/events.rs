//! Keyspace events. Commands record them; the server publishes them after the commit.

use std::fmt::{self, Write};

use tercet_data::{KeyEvent, Transaction};

bitflags::bitflags! {
    /// The value of `notify-keyspace-events`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct EventClasses: u16 {
        const KEYSPACE = 1 << 0;
        const KEYEVENT = 1 << 1;
        const GENERIC = 1 << 2;
        const STRING = 1 << 3;
        const LIST = 1 << 4;
        const SET = 1 << 5;
        const HASH = 1 << 6;
        const SORTED_SET = 1 << 7;
        const EXPIRED = 1 << 8;
        const EVICTED = 1 << 9;
        const STREAM = 1 << 10;
        const MODULE = 1 << 11;
        const KEY_MISS = 1 << 12;
        const NEW_KEY = 1 << 13;
        /// The classes from `GENERIC` to `MODULE`, which the letter `A` selects.
        const STANDARD = (1 << 12) - (1 << 2);
    }
}

const CLASS_LETTERS: [(u8, EventClasses); 15] = [
    (b'A', EventClasses::STANDARD),
    (b'g', EventClasses::GENERIC),
    (b'$', EventClasses::STRING),
    (b'l', EventClasses::LIST),
    (b's', EventClasses::SET),
    (b'h', EventClasses::HASH),
    (b'z', EventClasses::SORTED_SET),
    (b'x', EventClasses::EXPIRED),
    (b'e', EventClasses::EVICTED),
    (b't', EventClasses::STREAM),
    (b'd', EventClasses::MODULE),
    (b'n', EventClasses::NEW_KEY),
    (b'K', EventClasses::KEYSPACE),
    (b'E', EventClasses::KEYEVENT),
    (b'm', EventClasses::KEY_MISS),
];

impl EventClasses {
    /// Parses a setting such as `KEA`. `Display` is the inverse.
    pub fn parse_setting(letters: &[u8]) -> Option<Self> {
        letters
            .iter()
            .map(|letter| Some(CLASS_LETTERS.iter().find(|entry| entry.0 == *letter)?.1))
            .collect()
    }

    /// Returns whether this setting publishes events of `class` on any channel.
    #[inline]
    pub fn is_enabled(self, class: Self) -> bool {
        self.intersects(class) && self.intersects(Self::KEYSPACE | Self::KEYEVENT)
    }
}

impl fmt::Display for EventClasses {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut remaining = *self;
        for (letter, classes) in CLASS_LETTERS {
            if remaining.contains(classes) {
                remaining -= classes;
                formatter.write_char(letter.into())?;
            }
        }
        Ok(())
    }
}

/// An event of an enabled class.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyspaceEvent {
    pub name: &'static str,
    pub key: Vec<u8>,
}

impl KeyspaceEvent {
    /// Calls `publish(channel, message)` for each channel that `setting` enables.
    pub fn visit_messages(&self, setting: EventClasses, mut publish: impl FnMut(&[u8], &[u8])) {
        if setting.contains(EventClasses::KEYSPACE) {
            publish(&[b"__keyspace@0__:", &self.key[..]].concat(), self.name.as_bytes());
        }
        if setting.contains(EventClasses::KEYEVENT) {
            publish(&[b"__keyevent@0__:", self.name.as_bytes()].concat(), &self.key);
        }
    }
}

/// Collects the events that `setting` enables.
#[derive(Debug, Default)]
pub struct EventSink {
    pub setting: EventClasses,
    pub events: Vec<KeyspaceEvent>,
}

impl EventSink {
    pub fn record_event(&mut self, class: EventClasses, name: &'static str, key: &[u8]) {
        if self.setting.is_enabled(class) {
            self.events.push(KeyspaceEvent { name, key: key.to_vec() });
        }
    }

    /// Collects the events, such as expiry, that `transaction` recorded since `enable_events`.
    pub fn collect_events(&mut self, transaction: &mut Transaction) {
        self.record_change(transaction, None);
    }

    /// Records `change` after the expiry or creation that preceded it, and before the deletion of
    /// a collection that it emptied.
    pub(crate) fn record_change(
        &mut self,
        transaction: &mut Transaction,
        change: Option<(EventClasses, &[&'static str], &[u8])>,
    ) {
        let mut emptied_keys = Vec::new();
        for (event, key) in transaction.take_events() {
            match event {
                KeyEvent::Expired => self.record_event(EventClasses::EXPIRED, "expired", &key),
                KeyEvent::FieldsExpired => self.record_event(EventClasses::HASH, "hexpired", &key),
                KeyEvent::Created => self.record_event(EventClasses::NEW_KEY, "new", &key),
                KeyEvent::Emptied => emptied_keys.push(key),
            }
        }
        if let Some((class, names, key)) = change {
            names.iter().for_each(|name| self.record_event(class, name, key));
        }
        emptied_keys.iter().for_each(|key| self.record_event(EventClasses::GENERIC, "del", key));
    }

    pub(crate) fn record_misses<'a>(
        &mut self,
        transaction: &mut Transaction,
        keys: impl Iterator<Item = &'a [u8]>,
    ) {
        if !self.setting.is_enabled(EventClasses::KEY_MISS) {
            return;
        }
        for key in keys {
            if matches!(transaction.contains_key(key), Ok(false)) {
                self.record_change(transaction, Some((EventClasses::KEY_MISS, &["keymiss"], key)));
            }
        }
    }
}
