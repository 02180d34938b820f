use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tercet_commands::resolve_command;

use super::*;

fn split_words(text: &str) -> Vec<&[u8]> {
    text.split(' ').map(str::as_bytes).collect()
}

fn check_command(rules: &str, command: &str) -> Result<(), Denial> {
    let mut user = User::new("alice");
    user.apply_rules(&split_words(rules)).unwrap();
    let arguments = split_words(command);
    user.check_command(resolve_command(&arguments).unwrap(), &arguments)
}

#[test]
fn later_command_rules_override_earlier_ones() {
    assert_eq!(check_command("~* +@read -get", "GET k"), Err(Denial::Command("get")));
    assert_eq!(check_command("~* -get +@read", "GET k"), Ok(()));
    assert_eq!(check_command("+client -client|kill", "CLIENT ID"), Ok(()));
    let expected = Err(Denial::Command("client|kill"));
    assert_eq!(check_command("+client -client|kill", "CLIENT KILL x"), expected);
}

#[test]
fn first_argument_rule_permits_only_that_argument_until_it_is_overridden() {
    let denied = Err(Denial::Command("select"));
    assert_eq!(check_command("+select|0", "SELECT 0"), Ok(()));
    assert_eq!(check_command("+select|0", "SELECT 1"), denied);
    assert_eq!(check_command("+select|0 -@connection", "SELECT 0"), denied);
}

#[test]
fn key_patterns_distinguish_reads_from_writes() {
    let rules = "+@all %R~in:* %W~out:*";
    assert_eq!(check_command(rules, "COPY in:1 out:1"), Ok(()));
    assert_eq!(check_command(rules, "GET out:1"), Err(Denial::Key("out:1".into())));
    assert_eq!(check_command(rules, "DEL in:1"), Err(Denial::Key("in:1".into())));
}

#[test]
fn one_selector_must_permit_the_whole_command() {
    let rules = "+mget ~a (+mget ~b)";
    assert_eq!(check_command(rules, "MGET a"), Ok(()));
    assert_eq!(check_command(rules, "MGET b"), Ok(()));
    assert!(matches!(check_command(rules, "MGET a b"), Err(Denial::Key(_))));
}

#[test]
fn subscription_pattern_must_equal_an_allowed_pattern() {
    assert_eq!(check_command("+@all &news:?", "SUBSCRIBE news:1"), Ok(()));
    assert_eq!(check_command("+@all &news:?", "PSUBSCRIBE news:?"), Ok(()));
    let expected = Err(Denial::Channel("news:*".into()));
    assert_eq!(check_command("+@all &news:?", "PSUBSCRIBE news:*"), expected);
}

#[test]
fn unchanged_default_user_follows_the_credentials() {
    let mut users = Users::new(None);
    users.apply_rules(b"alice", &[b"on"]).unwrap();
    let secured = Users::new(Some("secret")).decode(&users.encode()).unwrap();
    assert!(secured.get_default().accepts_digest(Some(&compute_digest(b"secret"))));
    assert!(!secured.get_default().accepts_digest(Some(&compute_digest(b"other"))));
}

#[test]
fn random_rule_sequences_survive_encoding() {
    let rules = split_words(
        "on off nopass >a >b <a resetpass reset ~* ~a* ~a) %R~* %W~* %R~b %W~b resetkeys &* &c &d* \
         resetchannels +@all -@all +@read -@string +get -get +client -client|id +client|id (+set \
         ~s) (&e +publish) (~*) clearselectors % ( +get|a +get|b -get|a",
    );
    let mut random = StdRng::seed_from_u64(1);
    let mut users = Users::new(None);
    let mut valid_count = 0;
    for _ in 0..3000 {
        let chosen: Vec<_> = (0..3).map(|_| *rules.choose(&mut random).unwrap()).collect();
        valid_count += usize::from(users.apply_rules(b"alice", &chosen).is_ok());
        let decoded = users.decode(&users.encode()).unwrap();
        assert_eq!(decoded.find(b"alice"), users.find(b"alice"));
    }
    assert!(valid_count > 1000, "only {valid_count} sequences were valid");
}

#[test]
fn remote_user_does_not_match_a_later_user_of_its_name() {
    let mut users = Users::new(None);
    users.apply_rules(b"service", &[]).unwrap();
    let creation_id = users.find(b"service").unwrap().creation_id;
    assert!(users.find_remote_user("service", creation_id).is_some());
    users.remove_users(&[b"service"]).unwrap();
    users.apply_rules(b"service", &[]).unwrap();
    assert!(users.find_remote_user("service", creation_id).is_none());
    assert!(users.find_remote_user("service", 0).is_some());
}
