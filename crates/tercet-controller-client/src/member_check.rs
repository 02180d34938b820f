//! Keeps a process that has no cluster ID yet from joining another cluster with the same credentials.
//! An outdated DNS record can lead one configured address to a controller of that cluster.

use std::collections::{BTreeMap, BTreeSet};

pub struct MemberCheck {
    configured_addresses: BTreeSet<String>,
    /// The configured addresses, and the members that accepted controllers have named.
    known_addresses: BTreeSet<String>,
    /// The last members that were refused at each configured address.
    refused_members: BTreeMap<String, Vec<String>>,
}

impl MemberCheck {
    pub fn new(addresses: &[String]) -> Self {
        let addresses = BTreeSet::from_iter(addresses.iter().cloned());
        Self {
            configured_addresses: addresses.clone(),
            known_addresses: addresses,
            refused_members: BTreeMap::new(),
        }
    }

    /// Whether to use the controller that has named `members` at `address`. The configured addresses
    /// can be aliases of the members. Two of them must then agree, unless there is only one.
    pub fn accept_members(&mut self, address: &str, members: &[String]) -> bool {
        let is_configured = self.configured_addresses.contains(address);
        let is_confirmed = self.refused_members.iter().any(|(other_address, others)| {
            other_address != address && others.iter().any(|other| members.contains(other))
        });
        let is_accepted = members.iter().any(|member| self.known_addresses.contains(member))
            || (is_configured && (is_confirmed || self.configured_addresses.len() == 1));
        if is_accepted {
            self.known_addresses.extend(members.iter().cloned());
        } else if is_configured {
            self.refused_members.insert(address.to_owned(), members.to_vec());
        }
        is_accepted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(text: &str) -> Vec<String> {
        text.split(' ').map(str::to_owned).collect()
    }

    #[test]
    fn one_address_that_leads_to_other_members_is_refused() {
        let mut check = MemberCheck::new(&parse_addresses("a b c"));
        for _ in 0..2 {
            assert!(!check.accept_members("a", &parse_addresses("x y z")));
        }
        assert!(check.accept_members("b", &parse_addresses("a b d")));
        assert!(!check.accept_members("d", &parse_addresses("x y z")));
    }

    #[test]
    fn aliases_are_accepted_once_two_agree() {
        let (mut check, members) =
            (MemberCheck::new(&parse_addresses("a b c")), parse_addresses("x y z"));
        assert!(!check.accept_members("a", &members));
        assert!(!check.accept_members("b", &parse_addresses("u v w")));
        assert!(check.accept_members("c", &members));
        assert!(check.accept_members("a", &members) && check.accept_members("y", &members));
        assert!(MemberCheck::new(&parse_addresses("a")).accept_members("a", &members));
    }
}
