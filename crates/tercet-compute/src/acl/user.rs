//! A user: passwords, and the selectors that grant permissions.

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use tercet_commands::{CommandFlags, CommandSpec};

use super::selector::matches_pattern;
use super::{Denial, Selector, describe_object};
use crate::pubsub::ChannelKind;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct User {
    pub name: String,
    /// Distinguishes this user from a deleted one with the same name. It is 0 for the default user,
    /// and for users that an older release has stored.
    pub creation_id: u64,
    pub is_enabled: bool,
    pub accepts_any_password: bool,
    skips_payload_sanitization: bool,
    /// SHA-256, in hexadecimal.
    pub password_digests: Vec<String>,
    /// The root selector, followed by those in parentheses.
    pub selectors: Vec<Selector>,
    /// Lets the hot path skip the selectors.
    is_unrestricted: bool,
}

pub(crate) fn compute_digest(password: &[u8]) -> String {
    Sha256::digest(password).iter().map(|byte| format!("{byte:02x}")).collect()
}

fn parse_digest(text: &[u8]) -> Result<String, &'static str> {
    if text.len() != 64 || !text.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')) {
        return Err("The password hash must be exactly 64 characters and contain only lowercase \
                    hexadecimal characters");
    }
    Ok(String::from_utf8_lossy(text).into_owned())
}

impl User {
    /// A disabled user with no password and no permission.
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            creation_id: 0,
            is_enabled: false,
            accepts_any_password: false,
            skips_payload_sanitization: false,
            password_digests: Vec::new(),
            selectors: vec![Selector::default()],
            is_unrestricted: false,
        }
    }

    pub fn accepts_digest(&self, password_digest: Option<&str>) -> bool {
        let digest = password_digest.unwrap_or_default();
        let is_match = |other: &String| other.as_bytes().ct_eq(digest.as_bytes()).into();
        self.is_enabled && (self.accepts_any_password || self.password_digests.iter().any(is_match))
    }

    pub fn can_read_key(&self, key: &[u8]) -> bool {
        self.is_unrestricted
            || self.iter_readable_patterns().any(|pattern| matches_pattern(pattern, key))
    }

    pub fn can_read_all_keys(&self) -> bool {
        self.iter_readable_patterns().any(|pattern| pattern == b"*")
    }

    fn iter_readable_patterns(&self) -> impl Iterator<Item = &[u8]> {
        self.selectors.iter().flat_map(Selector::iter_readable_patterns)
    }

    pub(super) fn permits_channel(&self, channel: &[u8], kind: ChannelKind) -> bool {
        self.selectors.iter().any(|selector| selector.permits_channel(channel, kind))
    }

    #[inline]
    pub fn check_command(&self, spec: &CommandSpec, arguments: &[&[u8]]) -> Result<(), Denial> {
        if self.is_unrestricted || spec.flags.contains(CommandFlags::NO_AUTH) {
            return Ok(());
        }
        let mut denial = Denial::Command(spec.name);
        for selector in &self.selectors {
            match selector.check_command(spec, arguments) {
                Ok(()) => return Ok(()),
                Err(selector_denial) => denial = denial.max(selector_denial),
            }
        }
        Err(denial)
    }

    /// On an error, the earlier rules stay applied.
    pub(super) fn apply_rules(&mut self, mut rules: &[&[u8]]) -> Result<(), String> {
        while let Some(first) = rules.first() {
            // A selector may span several arguments.
            let last_index = match first.starts_with(b"(") {
                false => 0,
                true => rules.iter().position(|rule| rule.ends_with(b")")).ok_or_else(|| {
                    let start = describe_object(first);
                    format!("Unmatched parenthesis in acl selector starting at '{start}'.")
                })?,
            };
            let rule = rules[..=last_index].join(&b' ');
            self.apply_rule(&rule).map_err(|reason| {
                format!("Error in ACL SETUSER modifier '{}': {reason}", describe_object(&rule))
            })?;
            rules = &rules[last_index + 1..];
        }
        self.is_unrestricted = self.selectors[0].is_unrestricted();
        Ok(())
    }

    fn apply_rule(&mut self, rule: &[u8]) -> Result<(), &'static str> {
        match (&*rule.to_ascii_lowercase(), rule) {
            (b"", _) => {}
            (b"on", _) => self.is_enabled = true,
            (b"off", _) => self.is_enabled = false,
            (b"sanitize-payload", _) => self.skips_payload_sanitization = false,
            (b"skip-sanitize-payload", _) => self.skips_payload_sanitization = true,
            (keyword @ (b"nopass" | b"resetpass"), _) => {
                self.accepts_any_password = keyword == b"nopass";
                self.password_digests.clear();
            }
            (b"clearselectors", _) => self.selectors.truncate(1),
            (b"reset", _) => {
                *self = Self { creation_id: self.creation_id, ..Self::new(&self.name) }
            }
            (_, [b'>', password @ ..]) => self.add_digest(compute_digest(password)),
            (_, [b'#', digest @ ..]) => self.add_digest(parse_digest(digest)?),
            (_, [b'<', password @ ..]) => self.remove_digest(&compute_digest(password))?,
            (_, [b'!', digest @ ..]) => self.remove_digest(&parse_digest(digest)?)?,
            (_, [b'(', rules @ .., b')']) => {
                let mut selector = Selector::default();
                let mut rules = rules.split(|&byte| byte == b' ').filter(|rule| !rule.is_empty());
                rules.try_for_each(|rule| selector.apply_rule(rule))?;
                self.selectors.push(selector);
            }
            _ => self.selectors[0].apply_rule(rule)?,
        }
        Ok(())
    }

    fn add_digest(&mut self, digest: String) {
        self.accepts_any_password = false;
        if !self.password_digests.contains(&digest) {
            self.password_digests.push(digest);
        }
    }

    fn remove_digest(&mut self, digest: &str) -> Result<(), &'static str> {
        let index = (self.password_digests.iter().position(|other| other == digest))
            .ok_or("The password you are trying to remove from the user does not exist")?;
        self.password_digests.remove(index);
        Ok(())
    }

    pub fn collect_flags(&self) -> Vec<&'static str> {
        let mut flags = vec![if self.is_enabled { "on" } else { "off" }];
        flags.extend(self.accepts_any_password.then_some("nopass"));
        flags.push(match self.skips_payload_sanitization {
            true => "skip-sanitize-payload",
            false => "sanitize-payload",
        });
        flags
    }

    /// The rules that turn a new user into this one.
    pub fn collect_rules(&self) -> Vec<Vec<u8>> {
        let mut rules: Vec<Vec<u8>> = self.collect_flags().into_iter().map(Vec::from).collect();
        rules.extend(self.password_digests.iter().map(|digest| format!("#{digest}").into()));
        rules.extend(self.selectors[0].collect_rules());
        for selector in &self.selectors[1..] {
            rules.push([b"(", &selector.collect_rules().join(&b' ')[..], b")"].concat());
        }
        rules
    }
}
