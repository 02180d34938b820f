//! The Pub/Sub commands.

use tercet_commands::{CommandError, CommandResult, check_glob, matches_glob};

use super::{Origin, ServerContext};
use crate::long_names::{filter_names, is_long_name, is_match_slow};
use crate::pubsub::ChannelKind;
use crate::pubsub::{Message, PublishScope};

impl ServerContext<'_> {
    pub(super) fn execute_subscribe(
        &mut self,
        kind: ChannelKind,
        channels: &[&[u8]],
    ) -> CommandResult {
        if kind == ChannelKind::Shard && self.origin != Origin::Client {
            return Err("SSUBSCRIBE isn't allowed for a DENY BLOCKING client".into());
        }
        if kind == ChannelKind::Pattern {
            channels.iter().copied().try_for_each(check_glob)?;
        }
        let client = &self.session.client;
        client.details.lock().has_used_shard_channels |= kind == ChannelKind::Shard;
        for channel in channels {
            self.node.slots.subscriptions.subscribe(kind, channel, client);
            let count = kind.count_subscriptions(client);
            kind.write_confirmation(&mut self.reply, "subscribe", Some(channel), count);
        }
        Ok(())
    }

    pub(super) fn execute_unsubscribe(&mut self, kind: ChannelKind, channels: &[&[u8]]) {
        let client = &self.session.client;
        let channels: Vec<_> = match channels {
            [] => client.subscriptions.lock()[kind as usize].iter().cloned().collect(),
            _ => channels.iter().map(|channel| channel.to_vec()).collect(),
        };
        let mut write_confirmation = |channel: Option<&[u8]>| {
            let count = kind.count_subscriptions(client);
            kind.write_confirmation(&mut self.reply, "unsubscribe", channel, count);
        };
        for channel in &channels {
            self.node.slots.subscriptions.unsubscribe(kind, channel, client);
            write_confirmation(Some(channel));
        }
        if channels.is_empty() {
            write_confirmation(None);
        }
        self.session.must_flush_messages = true;
    }

    pub(super) async fn execute_publish(
        &mut self,
        scope: PublishScope,
        channel: &[u8],
        payload: &[u8],
    ) {
        let subscriptions = &self.node.slots.subscriptions;
        let receiver_count = if self.origin == Origin::Client {
            self.node.bus.match_and_publish(scope, channel, payload).await
        } else {
            let publication = Some(self.session.get_publication());
            self.execution.defer_message(Message::new(scope, channel, payload, publication));
            match scope {
                PublishScope::Shard => subscriptions.count_subscribers(ChannelKind::Shard, channel),
                _ => {
                    if is_long_name(channel) {
                        self.execution.prepare_suspension();
                    }
                    subscriptions.count_receivers(channel).await
                }
            }
        };
        self.reply.write_count(receiver_count);
    }

    pub(super) async fn execute_pubsub_channels(
        &mut self,
        kind: ChannelKind,
        arguments: &[&[u8]],
    ) -> CommandResult {
        if arguments.len() > 3 {
            return Err(CommandError::from_subcommand_syntax(arguments));
        }
        let pattern = arguments.get(2).copied();
        pattern.map(check_glob).transpose()?;
        let (role, mut channels) = (self.session.client.endpoints.role, Vec::new());
        let (pattern, mut long_channels) = (pattern.unwrap_or(b"*"), Vec::new());
        self.node.slots.subscriptions.visit_channels(kind, role, |channel| {
            if is_match_slow(pattern, channel) {
                long_channels.push(channel.to_vec());
            } else if matches_glob(pattern, channel) {
                channels.push(channel.clone());
            }
        });
        if !long_channels.is_empty() {
            self.execution.prepare_suspension();
            let matches = Box::pin(filter_names(long_channels, pattern.to_vec())).await;
            channels.extend(matches.into_iter().map(Into::into));
        }
        self.reply.write_bulk_array(channels);
        Ok(())
    }

    pub(super) fn execute_pubsub_numpat(&mut self) {
        let (role, mut pattern_count) = (self.session.client.endpoints.role, 0);
        self.node
            .slots
            .subscriptions
            .visit_channels(ChannelKind::Pattern, role, |_| pattern_count += 1);
        self.reply.write_count(pattern_count);
    }

    pub(super) fn execute_pubsub_shardnumsub(&mut self, channels: &[&[u8]]) -> CommandResult {
        if self.session.client.get_profile().probes_for_shard_channels
            && matches!(channels, [] | [b"0"])
        {
            return Err("this client library would lose its shard channels when a slot moves, so its probe for them is refused".into());
        }
        self.execute_pubsub_numsub(ChannelKind::Shard, channels);
        Ok(())
    }

    pub(super) fn execute_pubsub_numsub(&mut self, kind: ChannelKind, channels: &[&[u8]]) {
        let (subscriptions, role) =
            (&self.node.slots.subscriptions, self.session.client.endpoints.role);
        self.reply.write_array_header(channels.len() * 2);
        for channel in channels {
            self.reply.write_bulk(channel);
            self.reply.write_count(subscriptions.count_endpoint_subscribers(kind, channel, role));
        }
    }
}
