//! Run with `--nocapture` to see state counts and counterexamples.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::{
    ConfirmationModel, Guard, HoldModel, LeaseModel, LeaseTransferModel, LogModel, Parameters,
    PromotionModel, ReadIndexModel,
};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    ReplicaChange,
    Restart,
    SecondRestart,
    SupersededProcess,
    DeferredPromise,
    Lag,
}
use Fault::{DeferredPromise, Lag, ReplicaChange, Restart, SecondRestart, SupersededProcess};

fn build_parameters(epoch_count: u8, write_count: u8, faults: &[Fault]) -> Parameters {
    Parameters {
        epoch_count,
        write_count,
        has_replica_change: faults.contains(&ReplicaChange),
        has_restart: faults.contains(&Restart),
        has_second_restart: faults.contains(&SecondRestart),
        has_superseded_process: faults.contains(&SupersededProcess),
        has_deferred_promise: faults.contains(&DeferredPromise),
        witness_count: faults.iter().filter(|&&fault| fault == Lag).count() as u8,
        removed_guard: None,
    }
}

/// Asserts that the model has a counterexample if and only if a guard is removed.
fn check_model<M>(model: M, parameters: Parameters)
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        > + Send
        + Sync
        + 'static,
{
    let properties = model.properties();
    let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let Some(guard) = parameters.removed_guard else {
        let checker = builder.threads(4).spawn_bfs().join();
        checker.assert_properties();
        return println!("{} states: {parameters:?}", checker.unique_state_count());
    };
    // With one thread the counterexample is a shortest one.
    let checker = builder.spawn_bfs().join();
    let mut invariants =
        properties.iter().filter(|property| property.expectation == Expectation::Always);
    let discovery =
        invariants.find_map(|property| Some((property.name, checker.discovery(property.name)?)));
    let (name, path) = discovery.unwrap_or_else(|| panic!("no counterexample without {guard:?}"));
    let actions = path.into_actions();
    println!("without {guard:?}, {name:?} fails in {} steps: {actions:?}", actions.len());
}

fn check_log(parameters: Parameters) {
    check_model(LogModel(parameters), parameters);
}

fn check_leases(parameters: Parameters, lease_ticks: u8) {
    check_model(LeaseModel { parameters, lease_ticks }, parameters);
}

fn check_stopped_clocks(has_one_host: bool, removed_guard: Option<Guard>) {
    let parameters = Parameters { removed_guard, ..Parameters::default() };
    check_model(ConfirmationModel { has_one_host, removed_guard }, parameters);
}

fn check_hold(removed_guard: Option<Guard>) {
    check_model(HoldModel { removed_guard }, Parameters { removed_guard, ..Parameters::default() });
}

#[test]
fn promotion_is_safe_and_needs_each_guard() {
    let guards = [
        Guard::ComparePromotionId,
        Guard::ProbeAfterHandover,
        Guard::ReadSourceFirst,
        Guard::RespectFence,
        Guard::RetainActiveFence,
        Guard::SwapPromotedRole,
        Guard::AwaitCancellation,
        Guard::RetainHandover,
        Guard::ListCurrentStandbys,
    ];
    for removed_guard in [None].into_iter().chain(guards.map(Some)) {
        let parameters = Parameters { removed_guard, ..Parameters::default() };
        check_model(PromotionModel { removed_guard }, parameters);
    }
}

#[test]
fn stopped_clocks_are_safe() {
    check_stopped_clocks(false, None);
    check_stopped_clocks(true, None);
    check_hold(None);
}

#[test]
fn stopped_clocks_need_each_guard() {
    check_stopped_clocks(true, Some(Guard::CompareHosts));
    for guard in [
        Guard::ConfirmReads,
        Guard::RenewAfterArrival,
        Guard::CompareClocks,
        Guard::BoundAnswerDelay,
        Guard::ReadBaselineBeforeRenewal,
    ] {
        check_stopped_clocks(false, Some(guard));
    }
    for guard in [Guard::HoldSilentOwner, Guard::EchoLaterGrant, Guard::ReportClockJump] {
        check_hold(Some(guard));
    }
}

#[test]
fn follower_reads_are_safe_and_need_each_guard() {
    let guards = [
        Guard::ProbeAfterArrival,
        Guard::ConfirmProbes,
        Guard::ProbeServingOwner,
        Guard::ReportCommitPosition,
        Guard::ReachReadIndex,
        Guard::StopAtReadIndex,
        Guard::PullFromIndexEpoch,
    ];
    for removed_guard in [None].into_iter().chain(guards.map(Some)) {
        let parameters = Parameters { removed_guard, ..Parameters::default() };
        check_model(ReadIndexModel { removed_guard }, parameters);
    }
}

#[test]
fn follower_that_relies_on_the_owners_lease_is_safe_and_needs_each_guard() {
    let guards = [
        Guard::CountLeaseFromEarlierProbe,
        Guard::RenewAfterArrival,
        Guard::CompareClocks,
        Guard::BoundAnswerDelay,
    ];
    for removed_guard in [None].into_iter().chain(guards.map(Some)) {
        let parameters = Parameters { removed_guard, ..Parameters::default() };
        check_model(LeaseTransferModel { removed_guard }, parameters);
    }
}

#[test]
fn log_is_safe() {
    check_log(build_parameters(3, 1, &[ReplicaChange]));
    check_log(build_parameters(2, 2, &[ReplicaChange, Restart]));
}

#[test]
fn witnesses_are_safe() {
    check_log(build_parameters(2, 0, &[Lag, Lag]));
    check_log(build_parameters(2, 0, &[Lag, ReplicaChange, Restart]));
    check_log(build_parameters(2, 1, &[Lag]));
}

#[test]
fn restarts_are_safe() {
    check_log(build_parameters(2, 1, &[Restart, SecondRestart]));
    check_log(build_parameters(2, 1, &[Restart, SupersededProcess]));
    check_log(build_parameters(2, 0, &[Restart, DeferredPromise]));
}

#[test]
#[ignore = "takes minutes and several GB of memory"]
fn larger_restart_models_are_safe() {
    check_log(build_parameters(2, 0, &[Lag, Restart, SecondRestart]));
    check_log(build_parameters(2, 0, &[Lag, Restart, SupersededProcess]));
    check_log(build_parameters(2, 0, &[Lag, Restart, DeferredPromise]));
    check_log(build_parameters(2, 1, &[ReplicaChange, Restart, SupersededProcess]));
    check_log(build_parameters(3, 0, &[Restart, SupersededProcess]));
}

#[test]
fn leases_are_safe() {
    check_leases(build_parameters(3, 0, &[ReplicaChange, Restart]), 1);
    check_leases(build_parameters(2, 0, &[ReplicaChange, Restart]), 3);
}

#[test]
#[ignore = "takes minutes and several GB of memory"]
fn larger_models_are_safe() {
    check_leases(build_parameters(3, 0, &[ReplicaChange, Restart]), 2);
    check_log(build_parameters(3, 1, &[ReplicaChange, Restart]));
    check_log(build_parameters(4, 0, &[]));
    check_log(build_parameters(2, 0, &[Lag, Lag, ReplicaChange, Restart]));
    check_log(build_parameters(2, 1, &[Lag, ReplicaChange, Restart]));
    check_log(build_parameters(2, 1, &[Lag, Lag, Restart]));
    check_log(build_parameters(3, 0, &[Lag, ReplicaChange]));
}

#[test]
fn log_needs_each_guard() {
    for (guard, parameters) in [
        (Guard::RejectStaleEpoch, build_parameters(2, 0, &[])),
        (Guard::CompareEpochs, build_parameters(3, 1, &[])),
        (Guard::CompareRecords, build_parameters(3, 0, &[])),
        (Guard::TruncateDivergentTail, build_parameters(2, 1, &[])),
        (Guard::RequireEpochStart, build_parameters(4, 0, &[])),
        (Guard::CountRetainedReplicas, build_parameters(3, 0, &[ReplicaChange])),
        (Guard::CompareEpochOnCompletion, build_parameters(3, 1, &[ReplicaChange])),
        (Guard::VerifyRestartedReplica, build_parameters(2, 0, &[Restart])),
        (Guard::RestorePromise, build_parameters(2, 0, &[Restart])),
        (Guard::ResetAcknowledgements, build_parameters(2, 1, &[Restart])),
        (Guard::CompareMark, build_parameters(2, 0, &[Restart])),
        (Guard::MarkWitnessLog, build_parameters(2, 0, &[Lag, Restart])),
        (Guard::MarkOnlyVerifiedDisk, build_parameters(2, 0, &[Restart, SecondRestart])),
        (Guard::LockMark, build_parameters(2, 0, &[Restart, SupersededProcess])),
        (Guard::PublishBootCount, build_parameters(2, 0, &[Restart, SupersededProcess])),
        (Guard::GreetWithBootCount, build_parameters(2, 1, &[Restart, SupersededProcess])),
        (Guard::PairWitnessWithPartner, build_parameters(2, 0, &[Lag])),
        (Guard::RequirePartnerPromise, build_parameters(2, 0, &[Lag])),
        (Guard::RequireVerifiedPartner, build_parameters(2, 0, &[Lag, Restart])),
        (Guard::RetainEarlierPartners, build_parameters(2, 0, &[Lag, Lag])),
        (Guard::WitnessAdoptedTail, build_parameters(2, 0, &[Lag])),
        (Guard::ReleaseAfterBothPeers, build_parameters(2, 0, &[Lag])),
        (Guard::ReleaseOnlyAcknowledgedRecords, build_parameters(2, 1, &[Lag])),
        (Guard::CompleteRetainedReplicas, build_parameters(2, 0, &[Lag, ReplicaChange])),
    ] {
        check_log(Parameters { removed_guard: Some(guard), ..parameters });
    }
}

#[test]
fn leases_need_each_guard() {
    for guard in [
        Guard::RejectStaleEpoch,
        Guard::WaitForLeaseBarrier,
        Guard::RetainEarlierLeases,
        Guard::AssumeLeaseAfterRestart,
        Guard::FixLeaseDuration,
        Guard::CountLeaseFromRequest,
        Guard::ReleaseOneEpoch,
        Guard::CompareReleasedEpoch,
        Guard::CountRetainedReplicas,
    ] {
        check_leases(
            Parameters {
                removed_guard: Some(guard),
                ..build_parameters(3, 0, &[ReplicaChange, Restart])
            },
            1,
        );
    }
}

#[test]
#[ignore = "takes minutes"]
fn witness_of_two_epochs_is_safe() {
    check_log(build_parameters(3, 0, &[Lag, Lag]));
}
