//! The subcommands of STANDBY that use no slot. Only `tercet export` sends them.

use std::collections::BTreeMap;
use std::sync::Arc;

use tercet_cluster::promotion::can_exporter_swap;
use tercet_cluster::{STANDBY_VERSION, StandbyRole, Topology};
use tercet_commands::{CommandError, CommandResult, check_standby_id};
use tercet_log::SlotRange;
use tercet_scripting::Libraries;
use tokio::time::timeout;

use super::{ServerContext, parse_integer};
use crate::metadata::{Metadata, MetadataKey, UPDATE_TIMEOUT, convert_restored_value};
use crate::metadata_encoding::{decode_value, encode_value};
use crate::owned_command::OwnedCommand;

fn format_role(topology: &Topology) -> String {
    StandbyRole::find(topology).map(|role| role.to_string()).unwrap_or_default()
}

/// Returns the value to store for the source's `value`, and the current one.
fn convert_value(
    metadata: &Metadata,
    key: MetadataKey,
    value: &[u8],
    own_user: &str,
    topology: &Topology,
) -> anyhow::Result<[Vec<u8>; 2]> {
    let value = convert_restored_value(
        key.get_name(),
        Some(value).filter(|value| !value.is_empty()),
        topology,
    )?;
    Ok(match key {
        MetadataKey::Settings => {
            let overrides: BTreeMap<String, String> = decode_value(&value)?;
            [&overrides, &metadata.settings.overrides].map(encode_value)
        }
        MetadataKey::Users => {
            [metadata.users.decode_others(&value, own_user)?.encode(), metadata.users.encode()]
        }
        MetadataKey::Functions => {
            [Libraries::decode(&value)?.encode(), metadata.libraries.encode()]
        }
    })
}

impl ServerContext<'_> {
    /// Replies with the cluster's ID and its role. With an expected and a new role, it first tries to swap them.
    pub(super) async fn execute_standby_role(&mut self, operands: &[&[u8]]) -> CommandResult {
        let topology = self.node.read_topology().await?;
        if topology.get_cluster_version() < STANDBY_VERSION {
            let version = STANDBY_VERSION.0;
            return Err(format!(
                "a standby needs cluster version {version}; run `tercet finalize-upgrade`"
            )
            .into());
        }
        match operands {
            [] => {}
            [expected, new] => {
                let role = str::from_utf8(new).ok().and_then(StandbyRole::parse);
                let role = role.ok_or(CommandError::Syntax)?;
                if format_role(&topology).as_bytes() == *expected {
                    let old_role = StandbyRole::find(&topology);
                    if !can_exporter_swap(old_role, role) {
                        return Err(
                            "this change of the role needs `tercet demote` or `tercet promote`"
                                .into(),
                        );
                    }
                    if old_role.is_none() {
                        let key_count = self.count_keys(SlotRange::ALL).await;
                        // A concurrent exporter's keys and incomplete slots do not count.
                        if StandbyRole::find(&self.node.controller.get_topology()).is_none()
                            && key_count? > 0
                        {
                            return Err(
                                "a cluster that has keys needs `tercet demote` first".into()
                            );
                        }
                    }
                    let revision =
                        topology.metadata.get(StandbyRole::KEY).map(|entry| entry.revision);
                    let swap = self.node.controller.swap_metadata(
                        StandbyRole::KEY.into(),
                        revision,
                        Some(role.to_string().into()),
                    );
                    // The reply shows the outcome.
                    _ = timeout(UPDATE_TIMEOUT, swap).await;
                }
            }
            _ => return Err(CommandError::Syntax),
        }
        self.reply.write_array_header(2);
        self.reply.write_bulk(topology.cluster_id.to_string());
        self.reply.write_bulk(format_role(&self.node.controller.get_topology()));
        Ok(())
    }

    /// Takes the role's ID, the first and the last slot, and the time up to which they are complete.
    pub(super) fn execute_standby_report(&mut self, operands: &[&[u8]]) -> CommandResult {
        check_standby_id(self.node.metadata.standby.get_role_id(), operands[0])?;
        let parse = |index: usize| {
            usize::try_from(parse_integer(operands[index])?).or(Err(CommandError::NotInteger))
        };
        self.node.metadata.standby.record_report(parse(1)?..=parse(2)?, parse(3)? as u64);
        self.reply.write_ok();
        Ok(())
    }

    /// Takes the role's ID, and a key and its value in the source's controllers.
    pub(super) async fn execute_standby_metadata(
        &mut self,
        command: &OwnedCommand,
        operands: &[&[u8]],
    ) -> CommandResult {
        let keys = [MetadataKey::Settings, MetadataKey::Users, MetadataKey::Functions];
        let key = keys
            .into_iter()
            .find(|key| key.get_name().as_bytes() == operands[1])
            .ok_or(CommandError::Syntax)?;
        let (node, user) = (self.node, self.session.user.clone());
        let update = async |metadata: Arc<Metadata>| {
            check_standby_id(node.metadata.standby.get_following_role_id(), operands[0])?;
            let topology = node.controller.get_topology();
            let [new, current] = convert_value(&metadata, key, operands[2], &user.name, &topology)
                .map_err(|error| format!("cannot decode {}: {error:#}", key.get_name()))?;
            Ok(((new != current).then_some(new), ()))
        };
        self.update_metadata(command, key, update).await?;
        self.reply.write_ok();
        Ok(())
    }
}
