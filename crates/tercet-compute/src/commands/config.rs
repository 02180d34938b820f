//! CONFIG GET, SET and RESETSTAT.

use std::sync::Arc;

use tercet_commands::{CommandError, CommandResult, matches_glob};

use super::{ServerContext, parse_keyword, quote_argument};
use crate::acl::DEFAULT_USER_NAME;
use crate::metadata::{Metadata, MetadataKey};
use crate::metadata_encoding::encode_value;
use crate::node::Node;
use crate::owned_command::OwnedCommand;
use crate::settings::{PARAMETERS, Parameter, Settings};

fn get_parameter_value(node: &Node, parameter: &Parameter, settings: &Settings) -> String {
    parameter.get_value(&node.config, node.ownership.max_memory_bytes(), settings)
}

impl ServerContext<'_> {
    pub(super) fn execute_config_get(&mut self, patterns: &[&[u8]]) {
        let patterns: Vec<_> = patterns.iter().map(|pattern| parse_keyword(pattern)).collect();
        let mut matches = Vec::new();
        for parameter in PARAMETERS {
            for name in parameter.names {
                if patterns.iter().any(|pattern| matches_glob(pattern.as_bytes(), name.as_bytes()))
                {
                    matches.push((name, parameter));
                }
            }
        }
        self.reply.write_map_header(matches.len());
        for (name, parameter) in matches {
            self.reply.write_bulk(name);
            self.reply.write_bulk(get_parameter_value(
                self.node,
                parameter,
                &self.session.metadata.settings,
            ));
        }
    }

    pub(super) async fn execute_config_set(
        &mut self,
        command: &OwnedCommand,
        operands: &[&[u8]],
    ) -> CommandResult {
        let (pairs, []) = operands.as_chunks::<2>() else { return Err(CommandError::Syntax) };
        if let [[name, password]] = pairs
            && name.eq_ignore_ascii_case(b"requirepass")
        {
            let rule =
                if password.is_empty() { b"nopass".into() } else { [b">", *password].concat() };
            let rules = [b"resetpass", &rule[..]];
            return self.execute_acl_setuser(command, DEFAULT_USER_NAME.as_bytes(), &rules).await;
        }
        let node = self.node;
        let update = async |metadata: Arc<Metadata>| {
            let mut overrides = metadata.settings.overrides.clone();
            for [name, value] in pairs {
                let (name, value) = (quote_argument(name), String::from_utf8_lossy(value));
                // Redis may accept a parameter that is unknown or immutable here.
                let parameter = Parameter::find(&name.to_ascii_lowercase()).ok_or_else(|| {
                    let message =
                        format!("Unknown option or number of arguments for CONFIG SET - '{name}'");
                    CommandError::Internal(message.into())
                })?;
                let describe_failure = |reason: String| {
                    format!("CONFIG SET failed (possibly related to argument '{name}') - {reason}")
                };
                let is_alias = |[other, _]: &&[&[u8]; 2]| {
                    parameter.names.iter().any(|name| other.eq_ignore_ascii_case(name.as_bytes()))
                };
                if pairs.iter().filter(is_alias).count() > 1 {
                    return Err(describe_failure("duplicate parameter".to_owned()).into());
                }
                // A value that equals this node's may still differ from another node's.
                if parameter.is_mutable()
                    || value != get_parameter_value(node, parameter, &metadata.settings)
                {
                    let value = parameter.parse_value(&value).map_err(describe_failure).map_err(
                        |message| {
                            if parameter.is_mutable() {
                                message.into()
                            } else {
                                CommandError::Internal(message.into())
                            }
                        },
                    )?;
                    overrides.insert(parameter.names[0].to_owned(), value);
                }
            }
            Ok(((overrides != metadata.settings.overrides).then(|| encode_value(&overrides)), ()))
        };
        self.update_metadata(command, MetadataKey::Settings, update).await?;
        self.reply.write_ok();
        Ok(())
    }

    pub(super) fn execute_config_resetstat(&mut self) {
        self.node.statistics.reset();
        self.reply.write_ok();
    }
}
