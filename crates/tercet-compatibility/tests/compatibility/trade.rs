//! The trade of examples/purchase creates and loses no item, whichever step a crash interrupts.

use std::time::Duration;

use tercet_testkit::{Cluster, Role, wait_until};

use crate::{PROGRAM_TIMEOUT, build_script_command, run_program, wait_for_success};

const STEP_COUNT: usize = 5;
const DECISION_STEP_INDEX: usize = 1;

struct Case {
    seller: String,
    buyer: String,
    /// The client stops before this step.
    step_index: usize,
    can_buyer_pay: bool,
    is_client_killed: bool,
    pid: u32,
}

impl Case {
    fn start(cluster: &mut Cluster, index: usize) -> Self {
        let [seller, buyer] = ["seller", "buyer"].map(|role| format!("{role}{index}"));
        let (step_index, can_buyer_pay, is_client_killed) =
            (index / 4, index & 1 == 1, index & 2 == 2);
        let mut client = cluster.connect();
        for (player, item, count) in
            [(&seller, "sword", 1), (&buyer, "shield", can_buyer_pay.into())]
        {
            client.call_until_success([
                "HSET",
                &format_key(player, "inventory"),
                item,
                &count.to_string(),
            ]);
        }
        let mut command = build_script_command("python/interrupted_trade.py");
        command.arg(step_index.to_string());
        command.args(["--nodes", &cluster.get_addresses(Role::Compute).join(",")]);
        command.args(["--trade", &seller, "sword", &buyer, "shield"]);
        let pid = cluster.processes_mut().spawn(&mut command, &seller);
        Self { seller, buyer, step_index, can_buyer_pay, is_client_killed, pid }
    }

    fn is_stopped(&self) -> bool {
        std::fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap().contains(") T ")
    }

    fn send_signal(&self, signal: libc::c_int) {
        // SAFETY: `kill` accesses no memory, and `pid` is a child that has not been reaped.
        assert_eq!(unsafe { libc::kill(self.pid as i32, signal) }, 0);
    }
}

fn format_key(player: &str, name: &str) -> String {
    format!("player:{{{player}}}:{name}")
}

/// Runs one trade for each step, outcome and fate of the client, and kills every compute node.
fn check_trades(is_step_in_flight: bool) {
    let mut cluster = Cluster::start();
    let cases = Vec::from_iter((0..4 * STEP_COUNT).map(|index| Case::start(&mut cluster, index)));
    wait_until("every client is at its step", PROGRAM_TIMEOUT, || {
        cases.iter().all(Case::is_stopped)
    });

    let (compute_nodes, storage_nodes) =
        (cluster.find_nodes(Role::Compute), cluster.find_nodes(Role::Storage));
    if is_step_in_flight {
        // The steps reach the paused nodes' sockets, and commit only after their owners have died.
        storage_nodes.iter().for_each(|&index| cluster.pause(index));
        cases.iter().for_each(|case| case.send_signal(libc::SIGCONT));
        std::thread::sleep(Duration::from_millis(200));
    }
    let (killed_cases, surviving_cases): (Vec<_>, Vec<_>) =
        cases.iter().partition(|case| case.is_client_killed);
    killed_cases.iter().for_each(|case| case.send_signal(libc::SIGKILL));
    cluster.kill_nodes(&compute_nodes);
    storage_nodes.iter().for_each(|&index| cluster.resume(index));
    compute_nodes.iter().for_each(|&index| cluster.restart(index));
    surviving_cases.iter().for_each(|case| case.send_signal(libc::SIGCONT));
    for case in surviving_cases {
        wait_for_success(cluster.processes_mut(), case.pid, &case.seller);
    }
    let mut recovery = build_script_command("../../examples/purchase/trade.py");
    recovery.args(["--nodes", &cluster.get_addresses(Role::Compute).join(","), "--recover"]);
    run_program(recovery.args(cases.iter().map(|case| &case.seller)));

    let mut client = cluster.connect();
    for case in &cases {
        let counts = [&case.seller, &case.buyer].map(|player| {
            ["sword", "shield"].map(|item| {
                client
                    .call_until_success(["HGET", &format_key(player, "inventory"), item])
                    .as_integer()
                    .unwrap_or(0)
            })
        });
        let is_undecided = case.is_client_killed && case.step_index <= DECISION_STEP_INDEX;
        let may_be_accepted =
            !is_undecided || (is_step_in_flight && case.step_index == DECISION_STEP_INDEX);
        let is_exchanged = counts == [[0, 1], [1, 0]] && case.can_buyer_pay && may_be_accepted;
        let is_unchanged = counts == [[1, 0], [0, case.can_buyer_pay.into()]];
        assert!(
            is_exchanged || (is_unchanged && (is_undecided || !case.can_buyer_pay)),
            "{}: {counts:?}",
            case.seller
        );
        assert_eq!(
            client
                .call_until_success(["EXISTS", &format_key(&case.seller, "escrows")])
                .as_integer(),
            Some(0)
        );
    }
}

#[test]
fn trade_survives_a_crash_before_any_step() {
    check_trades(false);
}

#[test]
fn trade_survives_a_crash_during_any_step() {
    check_trades(true);
}
