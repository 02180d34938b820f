//! Replaces one controller by another.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tokio::time::{sleep, timeout};

use super::{Raft, RaftNode, compute_member_id};

const LEARNER_TIMEOUT: Duration = Duration::from_secs(10);
const JOINT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl RaftNode {
    /// The change continues if the caller is cancelled.
    pub async fn replace_controller(
        self: Arc<Self>,
        old_address: String,
        new_address: String,
    ) -> anyhow::Result<()> {
        tokio::spawn(async move { self.change_voter(old_address, new_address).await }).await?
    }

    /// Runs on the leader, and completes a change that an error or an election has interrupted.
    pub async fn complete_membership_changes(&self, raft: &Raft) -> Infallible {
        loop {
            sleep(JOINT_CHECK_INTERVAL).await;
            let _guard = self.membership_lock.lock().await;
            if let Err(error) = end_joint_configuration(raft).await {
                tracing::warn!(%error, "cannot complete the replacement of a controller");
            }
        }
    }

    async fn change_voter(&self, old_address: String, new_address: String) -> anyhow::Result<()> {
        let (_guard, raft) = (self.membership_lock.lock().await, self.get_raft()?);
        end_joint_configuration(raft).await?;
        let mut voters = BTreeSet::from_iter(self.get_members());
        let (had_old, had_new) = (voters.remove(&old_address), !voters.insert(new_address.clone()));
        ensure!(had_old || had_new, "{old_address} is not a controller");
        ensure!(!had_old || !had_new, "{new_address} is already a controller");
        ensure!(old_address != new_address, "the old and the new address are both {old_address}");
        if !had_new {
            let id = compute_member_id(&new_address);
            let catch_up = raft.add_learner(id, BasicNode::new(&new_address), true);
            let Ok(result) = timeout(LEARNER_TIMEOUT, catch_up).await else {
                let removal = ChangeMembers::RemoveNodes([id].into());
                raft.change_membership(removal, false).await?;
                let members = Vec::from_iter(voters).join(",");
                bail!("{new_address} did not copy the log; start it with --controllers {members}");
            };
            result?;
        }
        let voter_ids: BTreeSet<_> =
            voters.iter().map(|address| compute_member_id(address)).collect();
        raft.change_membership(voter_ids, false).await?;
        Ok(())
    }
}

/// A joint configuration needs a majority of the old voters too, and openraft does not end it by itself.
async fn end_joint_configuration(raft: &Raft) -> anyhow::Result<()> {
    let configuration = raft.metrics().borrow_watched().membership_config.clone();
    if let [_, new_voters] = &configuration.membership().get_joint_config()[..] {
        raft.change_membership(new_voters.clone(), false).await?;
    }
    Ok(())
}
