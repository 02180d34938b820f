//! CLIENT TRACKING, CACHING, GETREDIR and TRACKINGINFO.

use std::sync::Arc;

use tercet_commands::{CommandError, CommandResult};

use super::{ServerContext, parse_integer, parse_keyword, parse_switch, quote_argument};
use crate::replica_endpoint::EndpointRole;
use crate::tracking::{Tracker, TrackingMode, TrackingOptions};

/// Sorts and deduplicates `prefixes`. Fails if one starts with another.
fn normalize_prefixes(prefixes: &[Vec<u8>]) -> CommandResult<Vec<Vec<u8>>> {
    let mut sorted = prefixes.to_vec();
    sorted.sort();
    sorted.dedup();
    let Some(pair) = sorted.array_windows().find(|[shorter, longer]| longer.starts_with(shorter))
    else {
        return Ok(sorted);
    };
    let mut pair = pair.each_ref();
    pair.sort_by_key(|&prefix| prefixes.iter().position(|other| other == prefix));
    let [first, second] = pair.map(|prefix| quote_argument(prefix));
    Err(format!(
        "Prefix '{first}' overlaps with another provided prefix '{second}'. Prefixes for a single \
         client must not overlap."
    )
    .into())
}

fn select_mode(
    requested: &[TrackingMode],
    current: Option<TrackingMode>,
) -> CommandResult<TrackingMode> {
    use TrackingMode::{Broadcast, OptIn, OptOut};
    let make_switch_error = |modes| {
        Err(format!(
            "You can't switch {modes} before disabling tracking for this client, and then \
             re-enabling it with a different mode."
        )
        .into())
    };
    let [is_broadcast, is_opt_in, is_opt_out] =
        [Broadcast, OptIn, OptOut].map(|mode| requested.contains(&mode));
    if current.is_some_and(|mode| (mode == Broadcast) != is_broadcast) {
        make_switch_error("BCAST mode on/off")
    } else if is_broadcast && (is_opt_in || is_opt_out) {
        Err("OPTIN and OPTOUT are not compatible with BCAST".into())
    } else if is_opt_in && is_opt_out {
        Err("You can't use both OPTIN and OPTOUT".into())
    } else if (is_opt_in && current == Some(OptOut)) || (is_opt_out && current == Some(OptIn)) {
        make_switch_error("OPTIN/OPTOUT mode")
    } else {
        Ok(requested.first().copied().unwrap_or_default())
    }
}

impl ServerContext<'_> {
    pub(super) fn execute_client_tracking(&mut self, operands: &[&[u8]]) -> CommandResult {
        let (mut options, mut modes) = (TrackingOptions::default(), Vec::new());
        let mut remaining = operands[1..].iter();
        while let Some(option) = remaining.next() {
            let mut take_value = || remaining.next().ok_or(CommandError::Syntax);
            match &*parse_keyword(option) {
                "redirect" if options.redirect.is_some() => {
                    return Err("A client can only redirect to a single other client".into());
                }
                "redirect" => {
                    let client = self.node.clients.find(parse_integer(take_value()?)? as u64);
                    options.redirect =
                        Some(client.ok_or("The client ID you want redirect to does not exist")?);
                }
                "prefix" => options.prefixes.push(take_value()?.to_vec()),
                "noloop" => options.skips_own_writes = true,
                "bcast" => modes.push(TrackingMode::Broadcast),
                "optin" => modes.push(TrackingMode::OptIn),
                "optout" => modes.push(TrackingMode::OptOut),
                _ => return Err(CommandError::Syntax),
            }
        }
        if parse_switch(operands[0])? {
            self.start_tracking(options, &modes)?;
        } else {
            // The application knows of this end, so the target of a REDIRECT gets no message.
            if let Some((tracker, _)) = &self.session.tracking {
                tracker.options.write().redirect = None;
            }
            self.session.stop_tracking();
        }
        self.reply.write_ok();
        Ok(())
    }

    fn start_tracking(
        &mut self,
        mut options: TrackingOptions,
        modes: &[TrackingMode],
    ) -> CommandResult {
        if !modes.contains(&TrackingMode::Broadcast) && !options.prefixes.is_empty() {
            return Err("PREFIX option requires BCAST mode to be enabled".into());
        }
        let (tracker, current_mode) = self.session.tracking.clone().unzip();
        let mode = select_mode(modes, current_mode)?;
        // A follower applies records only when a read needs them, so it cannot announce changes.
        if mode == TrackingMode::Broadcast
            && matches!(self.session.client.endpoints.role, EndpointRole::Follower(_))
        {
            return Err("a read replica sends no invalidations: enable BCAST on the primary".into());
        }
        if mode == TrackingMode::Broadcast && options.prefixes.is_empty() {
            options.prefixes.push(Vec::new());
        }
        let client = &self.session.client;
        let tracker = tracker
            .unwrap_or_else(|| Arc::new(Tracker::new(client.clone(), self.session.user.clone())));
        options.prefixes.extend_from_slice(&tracker.options.read().prefixes);
        options.prefixes = normalize_prefixes(&options.prefixes)?;

        let redirect_id = options.redirect.as_ref().map_or(0, |receiver| receiver.id);
        client.details.lock().tracking_redirect = Some(redirect_id);
        client.set_flag('t', true);
        client.set_flag('B', mode == TrackingMode::Broadcast);
        *tracker.options.write() = options;
        self.node.slots.tracking.register(&tracker, mode);
        self.session.tracking = Some((tracker, mode));
        Ok(())
    }

    pub(super) fn execute_client_caching(&mut self, choice: &[u8]) -> CommandResult {
        let (_, mode) = self.session.tracking.as_ref().ok_or(
            "CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or \
             OPTOUT mode enabled",
        )?;
        let (required_mode, choice_name, mode_name) = match &*parse_keyword(choice) {
            "yes" => (TrackingMode::OptIn, "YES", "OPTIN"),
            "no" => (TrackingMode::OptOut, "NO", "OPTOUT"),
            _ => return Err(CommandError::Syntax),
        };
        if *mode != required_mode {
            return Err(format!(
                "CLIENT CACHING {choice_name} is only valid when tracking is enabled in \
                 {mode_name} mode."
            )
            .into());
        }
        self.session.caching_command_count = 2;
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_client_getredir(&mut self) {
        let redirect = self.session.client.details.lock().tracking_redirect;
        self.reply.write_integer(redirect.map_or(-1, |id| id as i64));
    }

    pub(super) fn execute_client_trackinginfo(&mut self) {
        let (tracker, mode) = self.session.tracking.clone().unzip();
        let options = tracker.map(|tracker| tracker.options.read().clone()).unwrap_or_default();
        let is_caching_set = self.session.caching_command_count > 0;
        let flags = [
            ("off", mode.is_none()),
            ("on", mode.is_some()),
            ("bcast", mode == Some(TrackingMode::Broadcast)),
            ("optin", mode == Some(TrackingMode::OptIn)),
            ("caching-yes", mode == Some(TrackingMode::OptIn) && is_caching_set),
            ("optout", mode == Some(TrackingMode::OptOut)),
            ("caching-no", mode == Some(TrackingMode::OptOut) && is_caching_set),
            ("noloop", options.skips_own_writes),
            ("broken_redirect", options.redirect.is_some_and(|receiver| receiver.is_killed())),
        ];
        let flags = flags.iter().filter(|(_, is_set)| *is_set);
        self.reply.write_map_header(3);
        self.reply.write_bulk("flags");
        self.reply.write_set_header(flags.clone().count());
        flags.for_each(|(name, _)| self.reply.write_bulk(name));
        self.reply.write_bulk("redirect");
        self.execute_client_getredir();
        self.reply.write_bulk("prefixes");
        self.reply.write_bulk_array(options.prefixes);
    }
}
