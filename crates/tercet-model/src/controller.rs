//! Epochs and the replica set, which both models share.

use crate::{Epoch, Guard, MAX_EPOCH_COUNT, Parameters, ReplicaIndex};

/// The replica change replaces replica 2 by replica 3.
const OLD_SET: &[ReplicaIndex] = &[0, 1, 2];
const RETAINED_SET: &[ReplicaIndex] = &[0, 1];
const NEW_SET: &[ReplicaIndex] = &[0, 1, 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum View {
    #[default]
    Old,
    Switching,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerAction {
    AssignEpoch {
        is_switching: bool,
    },
    CompleteChange,
    /// The owner of a switching epoch learns that the change has completed.
    ObserveCompletion(Epoch),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Controller {
    pub last_epoch: Epoch,
    pub is_change_complete: bool,
    /// What each epoch's owner believes.
    views: [View; MAX_EPOCH_COUNT],
}

impl Controller {
    pub fn get_members(&self) -> &'static [ReplicaIndex] {
        if self.is_change_complete { NEW_SET } else { OLD_SET }
    }

    /// The replicas that the owner of `epoch` counts.
    pub fn get_voters(&self, parameters: &Parameters, epoch: Epoch) -> &'static [ReplicaIndex] {
        match self.views[epoch as usize] {
            View::Switching if parameters.has_guard(Guard::CountRetainedReplicas) => RETAINED_SET,
            View::Switching | View::Old => OLD_SET,
            View::New => NEW_SET,
        }
    }

    pub fn list_actions(
        &self,
        parameters: &Parameters,
        is_serving: impl Fn(Epoch) -> bool,
    ) -> Vec<ControllerAction> {
        let mut actions = Vec::new();
        if self.last_epoch + 1 < parameters.epoch_count {
            actions.push(ControllerAction::AssignEpoch { is_switching: false });
            if parameters.has_replica_change && !self.is_change_complete {
                actions.push(ControllerAction::AssignEpoch { is_switching: true });
            }
        }
        for epoch in
            (0..=self.last_epoch).filter(|&epoch| self.views[epoch as usize] == View::Switching)
        {
            let is_current =
                epoch == self.last_epoch || !parameters.has_guard(Guard::CompareEpochOnCompletion);
            if self.is_change_complete && is_current {
                actions.push(ControllerAction::ObserveCompletion(epoch));
            } else if is_serving(epoch) && is_current {
                actions.push(ControllerAction::CompleteChange);
            }
        }
        actions
    }

    pub fn apply_action(&mut self, action: ControllerAction) {
        match action {
            ControllerAction::AssignEpoch { is_switching } => {
                self.last_epoch += 1;
                self.views[self.last_epoch as usize] = match (self.is_change_complete, is_switching)
                {
                    (true, _) => View::New,
                    (false, true) => View::Switching,
                    (false, false) => View::Old,
                };
            }
            ControllerAction::CompleteChange => self.is_change_complete = true,
            ControllerAction::ObserveCompletion(epoch) => self.views[epoch as usize] = View::New,
        }
    }
}
