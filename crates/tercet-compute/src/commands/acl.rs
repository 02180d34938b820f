//! The ACL subcommands.

use std::sync::Arc;

use tercet_commands::{
    AclCategories, CommandError, CommandResult, get_all_commands, resolve_command,
};

use super::{ServerContext, parse_integer, quote_argument};
use crate::acl::{Selector, Users};
use crate::metadata::{Metadata, MetadataKey};
use crate::owned_command::OwnedCommand;

impl ServerContext<'_> {
    async fn update_users<R>(
        &mut self,
        command: &OwnedCommand,
        mut update: impl FnMut(&mut Users) -> CommandResult<R>,
    ) -> CommandResult<R> {
        let update = async |metadata: Arc<Metadata>| {
            let mut users = Users::clone(&metadata.users);
            let result = update(&mut users)?;
            Ok((Some(users.encode()).filter(|encoded| *encoded != metadata.users.encode()), result))
        };
        let result = self.update_metadata(command, MetadataKey::Users, update).await?;
        Box::pin(self.node.wait_for_peer_functions()).await.map(|()| result)
    }

    pub(super) async fn execute_acl_setuser(
        &mut self,
        command: &OwnedCommand,
        name: &[u8],
        rules: &[&[u8]],
    ) -> CommandResult {
        let version = self.node.network.get_cluster_version();
        let update = |users: &mut Users| {
            users.apply_rules(name, rules)?;
            // A node that cannot decode one stored rule cannot load any user.
            (users.find(name).iter().flat_map(|user| &user.selectors)).try_for_each(|selector| {
                tercet_commands::check_cluster_version(
                    "an ACL rule",
                    selector.find_min_version(),
                    version,
                )
            })
        };
        self.update_users(command, update).await?;
        self.reply.write_ok();
        Ok(())
    }

    pub(super) async fn execute_acl_deluser(
        &mut self,
        command: &OwnedCommand,
        names: &[&[u8]],
    ) -> CommandResult {
        let removed_count =
            self.update_users(command, |users| Ok(users.remove_users(names)?)).await?;
        self.reply.write_count(removed_count);
        Ok(())
    }

    pub(super) fn execute_acl_users(&mut self) {
        self.reply.write_bulk_array(self.session.metadata.users.iter().map(|user| &user.name));
    }

    pub(super) fn execute_acl_list(&mut self) {
        self.reply.write_bulk_array(self.session.metadata.users.iter().map(|user| {
            [b"user", user.name.as_bytes(), &user.collect_rules().join(&b' ')].join(&b' ')
        }));
    }

    pub(super) fn execute_acl_getuser(&mut self, name: &[u8]) {
        let Some(user) = self.session.metadata.users.find(name).cloned() else {
            return self.reply.write_null();
        };
        self.reply.write_map_header(6);
        self.reply.write_bulk("flags");
        let flags = user.collect_flags();
        self.reply.write_set_header(flags.len());
        flags.iter().for_each(|flag| self.reply.write_bulk(flag));
        self.reply.write_bulk("passwords");
        self.reply.write_bulk_array(&user.password_digests);
        self.write_selector(&user.selectors[0]);
        self.reply.write_bulk("selectors");
        self.reply.write_array_header(user.selectors.len() - 1);
        for selector in &user.selectors[1..] {
            self.reply.write_map_header(3);
            self.write_selector(selector);
        }
    }

    fn write_selector(&mut self, selector: &Selector) {
        for (name, rules) in [
            ("commands", selector.collect_command_rules()),
            ("keys", selector.collect_key_rules()),
            ("channels", selector.collect_channel_rules()),
        ] {
            self.reply.write_bulk(name);
            self.reply.write_bulk(rules.join(&b' '));
        }
    }

    pub(super) fn execute_acl_cat(&mut self, arguments: &[&[u8]]) -> CommandResult {
        match &arguments[2..] {
            [] => self.reply.write_bulk_array(AclCategories::all().get_names()),
            [name] => {
                let name = quote_argument(name);
                let category = AclCategories::parse_name(&name)
                    .ok_or_else(|| format!("Unknown category '{name}'"))?;
                let specs = get_all_commands().iter();
                let members = specs.filter(|spec| spec.categories.contains(category));
                self.reply.write_bulk_array(members.map(|spec| spec.name).collect::<Vec<_>>());
            }
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        }
        Ok(())
    }

    pub(super) fn execute_acl_dryrun(&mut self, name: &[u8], command: &[&[u8]]) -> CommandResult {
        let user = (self.session.metadata.users.find(name))
            .ok_or_else(|| format!("User '{}' not found", quote_argument(name)))?;
        let spec = resolve_command(command).map_err(|error| match error {
            CommandError::WrongArity(_) => error,
            _ => format!("Command '{}' not found", quote_argument(command[0])).into(),
        })?;
        match user.check_command(spec, command) {
            Ok(()) => self.reply.write_ok(),
            Err(denial) => self.reply.write_bulk(denial.describe(user, true)),
        }
        Ok(())
    }

    pub(super) fn execute_acl_genpass(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let bit_count = match &arguments[2..] {
            [] => 256,
            [bit_count] => parse_integer(bit_count)?,
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        };
        if !(1..=4096).contains(&bit_count) {
            return Err(
                "ACL GENPASS argument must be the number of bits for the output password, \
                        a positive number up to 4096"
                    .into(),
            );
        }
        // The thread's generator is a CSPRNG that the operating system seeds.
        let generate_digit = |_| b"0123456789abcdef"[rand::random_range(0..16_usize)];
        self.reply.write_bulk((0..bit_count).step_by(4).map(generate_digit).collect::<Vec<_>>());
        Ok(())
    }

    pub(super) fn execute_acl_log(&mut self, arguments: &[&[u8]]) -> CommandResult {
        let log = &self.node.acl_log;
        match &arguments[2..] {
            [] => log.write_entries(10, &mut self.reply),
            [option] if option.eq_ignore_ascii_case(b"reset") => {
                log.clear();
                self.reply.write_ok();
            }
            [count] => log.write_entries(parse_integer(count)?.max(0) as usize, &mut self.reply),
            _ => return Err(CommandError::from_subcommand_syntax(arguments)),
        }
        Ok(())
    }
}
