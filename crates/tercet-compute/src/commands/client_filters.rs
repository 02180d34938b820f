//! The options by which CLIENT LIST and CLIENT KILL select connections.

use std::sync::Arc;

use tercet_commands::{CommandError, CommandResult};
use tercet_log::Time;

use super::{ServerContext, parse_integer, parse_keyword, quote_argument};
use crate::clients::{Client, ClientDetails};
use crate::replication::read_time;

pub(super) type ClientFilter<'a> = Box<dyn Fn(&Client) -> bool + 'a>;

fn parse_type_filter(name: &[u8]) -> CommandResult<ClientFilter<'static>> {
    Ok(match &*parse_keyword(name) {
        "normal" => Box::new(|client| !client.is_subscribed()),
        "pubsub" => Box::new(Client::is_subscribed),
        "master" | "primary" | "replica" | "slave" => Box::new(|_| false),
        _ => return Err(format!("Unknown client type '{}'", quote_argument(name)).into()),
    })
}

pub(super) fn make_address_filter(address: &[u8]) -> ClientFilter<'_> {
    Box::new(move |client| client.endpoints.remote.to_string().as_bytes() == address)
}

fn make_detail_filter(value: &[u8], get_detail: fn(&ClientDetails) -> &str) -> ClientFilter<'_> {
    Box::new(move |client| get_detail(&client.details.lock()).as_bytes() == value)
}

/// Selects the clients for which at least `value` seconds have passed since `get_start`.
fn parse_age_filter(
    name: &str,
    value: &[u8],
    get_start: fn(&Client) -> Time,
) -> CommandResult<ClientFilter<'static>> {
    match parse_integer(value) {
        Ok(seconds @ 1..) => Ok(Box::new(move |client| {
            read_time().duration_since(get_start(client)).as_secs() >= seconds as u64
        })),
        Ok(_) => Err(format!("{name} should be greater than 0").into()),
        Err(_) => Err(format!("{name} is not an integer or out of range").into()),
    }
}

impl ServerContext<'_> {
    pub(super) fn find_clients(&self, filters: &[ClientFilter]) -> Vec<Arc<Client>> {
        let mut clients = self.node.clients.collect_all();
        clients.retain(|client| filters.iter().all(|filter| filter(client)));
        clients
    }

    /// `is_kill` selects the default of `SKIPME`, and the error for an invalid ID.
    pub(super) fn parse_client_filters<'a>(
        &self,
        mut options: &[&'a [u8]],
        is_kill: bool,
    ) -> CommandResult<Vec<ClientFilter<'a>>> {
        let (mut filters, mut skips_own_client) = (Vec::<ClientFilter>::new(), is_kill);
        while !options.is_empty() {
            let Some(&[option, value]) = options.split_off(..2) else {
                return Err(CommandError::Syntax);
            };
            let option = parse_keyword(option);
            let negated_name = option.strip_prefix("not-");
            let filter = match (negated_name.unwrap_or(&option), negated_name) {
                ("id", _) => {
                    let first_id = parse_integer(value).ok().filter(|&id| id > 0 || !is_kill);
                    let message = if is_kill {
                        "client-id should be greater than 0"
                    } else {
                        "Invalid client ID"
                    };
                    let later_ids = options.iter().map_while(|id| parse_integer(id).ok());
                    let mut ids =
                        Vec::from_iter([first_id.ok_or(message)?].into_iter().chain(later_ids));
                    options = &options[ids.len() - 1..];
                    ids.sort_unstable();
                    Box::new(move |client: &Client| ids.binary_search(&(client.id as i64)).is_ok())
                }
                ("type", _) => parse_type_filter(value)?,
                ("addr", _) => make_address_filter(value),
                ("laddr", _) => Box::new(move |client: &Client| {
                    client.endpoints.local.to_string().as_bytes() == value
                }),
                ("ip", _) => Box::new(move |client: &Client| {
                    client.endpoints.remote.ip().to_string().as_bytes() == value
                }),
                ("user", _) if self.session.metadata.users.find(value).is_none() => {
                    return Err(format!("No such user '{}'", quote_argument(value)).into());
                }
                ("user", _) => make_detail_filter(value, |details| &details.user_name),
                ("name", _) => make_detail_filter(value, |details| &details.name),
                ("lib-name", _) => {
                    make_detail_filter(value, |details| &details.identity.library_name)
                }
                ("lib-ver", _) => {
                    make_detail_filter(value, |details| &details.identity.library_version)
                }
                ("db", _) => {
                    let is_default_database = parse_integer(value)? == 0;
                    Box::new(move |_: &Client| is_default_database)
                }
                ("maxage", None) => {
                    parse_age_filter("maxage", value, |client| client.creation_time)?
                }
                ("idle", None) => parse_age_filter("idle", value, |client| {
                    Time(client.activity.last_input_ns.get())
                })?,
                ("skipme", None) if matches!(&*parse_keyword(value), "yes" | "no") => {
                    skips_own_client = value.eq_ignore_ascii_case(b"yes");
                    continue;
                }
                _ => return Err(CommandError::Syntax),
            };
            let is_negated = negated_name.is_some();
            filters.push(Box::new(move |client| filter(client) != is_negated));
        }
        let own_id = self.session.client.id;
        filters.push(Box::new(move |client| !skips_own_client || client.id != own_id));
        Ok(filters)
    }
}
