//! Linearizability of commands on every type, with Valkey as the sequential model.
//!
//! Each transaction or script appends its ID to a list in its slot. That list gives the order of the
//! writes that took effect, so the checker needs no search: it replays them on Valkey in that order.

mod checker;
mod recorder;
mod workload;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tercet_testkit::{Cluster, ClusterBuilder, DEFAULT_TIMEOUT, ReferenceServer, Role, wait_until};

use self::recorder::{History, Outcome, Read, Recorder};
use self::workload::KeyGroup;
use crate::faults::{
    FAULTS, StopGuard, create_generator, inject_fault, inject_faults, read_metric, restart_nodes,
    run_schedule, split_command, wait_until_ready,
};
use crate::interruptions::inject_interruptions;
use crate::sequences::{inject_owner_faults, inject_witness_faults};

const WRITER_COUNT: usize = 2;
const READER_COUNT: usize = 2;
/// Bounds the size of the history.
const REQUEST_INTERVAL: Duration = Duration::from_millis(3);
const PHASE_DURATION_MS: usize = 100;
/// Small, so that keys are read back from flushed and compacted files too.
const MEMTABLE_SIZE: &str = "2MiB";
const MIN_WRITE_COUNT: usize = 200;
/// A slot of this shape also has JSON documents.
const DOCUMENT_SHAPE: (usize, usize) = (10, 100);

/// `shapes` has the member count and the member length of each slot's collections. A slot is used in
/// one of every `phase_count` phases, so that its keys can become cold in the others.
fn record_and_check(builder: ClusterBuilder, shapes: &[(usize, usize)], phase_count: usize) {
    record_with_faults(builder, shapes, phase_count, false, |cluster, generator, _| {
        inject_faults(cluster, generator);
    });
}

/// `inject_faults` gets one key of each slot that the workload does not use.
fn record_with_faults(
    builder: ClusterBuilder,
    shapes: &[(usize, usize)],
    phase_count: usize,
    has_large_records: bool,
    inject_faults: fn(&mut Cluster, &mut ChaCha8Rng, &[String]),
) {
    let mut generator = create_generator();
    let mut cluster = builder.env("TERCET_MEMTABLE_SIZE", MEMTABLE_SIZE).start();
    let nodes = Vec::from_iter(0..cluster.nodes().len());
    if cluster.has_separate_hosts() {
        // A node gets its `--host` when it restarts.
        restart_nodes(&mut cluster, &nodes, Duration::ZERO);
        wait_until_ready(&cluster);
    }
    let addresses = cluster.get_addresses(Role::Compute);
    let create_group = |&(member_count, member_length)| KeyGroup {
        tag: format!("{{{}}}", generator.random::<u32>()),
        member_count,
        member_length,
        has_large_records,
        has_documents: (member_count, member_length) == DOCUMENT_SHAPE,
    };
    let groups: Vec<_> = shapes.iter().map(create_group).collect();
    let mut histories: Vec<_> = groups.iter().map(|_| History::default()).collect();
    let mut create_recorder = |group, client_index| {
        Recorder::new(&addresses, group, client_index, ChaCha8Rng::from_rng(&mut generator))
    };
    let client_count = WRITER_COUNT + READER_COUNT;
    let mut auditors: Vec<_> =
        groups.iter().map(|group| create_recorder(group, client_count + 1)).collect();
    auditors.iter_mut().for_each(Recorder::fill_keys);
    assert!(cluster.connect().call(["CONFIG", "SET", "script-time-limit", "100"]).is_ok());

    let is_stopped = &AtomicBool::new(false);
    let clients = (0..groups.len()).flat_map(|group| (0..client_count).map(move |id| (group, id)));
    let recorders: Vec<_> =
        clients.map(|(group, id)| (group, id, create_recorder(&groups[group], id))).collect();
    let start = Instant::now();
    let run_client = move |group: usize, id: usize, mut recorder: Recorder| {
        while !is_stopped.load(Relaxed) {
            let phase = start.elapsed().as_millis() as usize / PHASE_DURATION_MS;
            if (phase + group).is_multiple_of(phase_count) {
                recorder.send_random_pipeline(id < WRITER_COUNT);
            }
            std::thread::sleep(REQUEST_INTERVAL);
        }
        recorder.history
    };
    std::thread::scope(|scope| {
        let stop_guard = StopGuard(is_stopped);
        let threads: Vec<_> = (recorders.into_iter())
            .map(|(group, id, recorder)| {
                (group, scope.spawn(move || run_client(group, id, recorder)))
            })
            .collect();
        let probe_keys = Vec::from_iter(groups.iter().map(|group| format!("{}probe", group.tag)));
        if cluster.has_separate_hosts() {
            wait_until("a read within its zone", DEFAULT_TIMEOUT, || {
                let metric = "tercet_compute_local_confirmations_total";
                cluster
                    .find_nodes(Role::Compute)
                    .into_iter()
                    .any(|index| read_metric(&cluster, index, metric) > 0)
            });
        }
        inject_faults(&mut cluster, &mut generator, &probe_keys);
        drop(stop_guard);
        for (group, thread) in threads {
            histories[group].merge(thread.join().unwrap());
        }
    });

    let writes = histories.iter().flat_map(|history| history.writes.values());
    let write_count =
        writes.filter(|write| matches!(write.outcome, Outcome::Acknowledged(_))).count();
    assert!(write_count >= MIN_WRITE_COUNT, "only {write_count} writes were acknowledged");

    // The first audit reads what compute nodes hold, and the second what storage holds.
    auditors.iter_mut().for_each(Recorder::read_all_keys);
    wait_until_ready(&cluster);
    restart_nodes(&mut cluster, &nodes, Duration::ZERO);
    auditors.iter_mut().for_each(Recorder::read_all_keys);

    std::thread::scope(|scope| {
        for ((mut auditor, mut history), group) in auditors.into_iter().zip(histories).zip(&groups)
        {
            scope.spawn(move || {
                let order = auditor.read_write_order();
                history.merge(auditor.history);
                println!("{group:?}: {}", history.summarize(&order));
                let model = ReferenceServer::start("valkey-server", &[]);
                if let Err(violation) = checker::check_history(&history, &order, &model) {
                    panic!("{group:?}: {violation:#}");
                }
            });
        }
    });
}

#[test]
fn every_type_is_linearizable_under_faults() {
    // From four event loops on, replication has a thread of its own.
    record_and_check(
        Cluster::builder().threads(4).separate_hosts(),
        &[(4, 1), (12, 8), (150, 8), (600, 8), (600, 80), DOCUMENT_SHAPE],
        1,
    );
}

#[test]
fn large_keys_are_linearizable_while_they_load() {
    record_and_check(Cluster::builder(), &[(6000, 250), (6000, 250), (9000, 1000)], 1);
}

#[test]
fn large_keys_are_linearizable_while_they_are_evicted_and_reloaded() {
    record_and_check(Cluster::builder().env("TERCET_MAX_MEMORY", "24MB"), &[(5000, 250); 6], 6);
}

#[test]
fn evicted_keys_are_linearizable_under_faults() {
    let builder = Cluster::builder().env("TERCET_MAX_MEMORY", "1MB");
    let shapes = [(12, 80), (150, 200), (300, 100), (20, 1500)].repeat(4);
    record_and_check(builder, &[&shapes[..], &[DOCUMENT_SHAPE]].concat(), 8);
}

#[test]
fn interrupted_catch_ups_and_handoffs_are_linearizable() {
    let shapes = [(12, 8), (600, 80), (20, 1500), (20, 1500)];
    record_with_faults(Cluster::builder(), &shapes, 1, false, inject_interruptions);
}

#[test]
fn retained_and_followed_tables_are_linearizable() {
    let shapes = [
        (4, 1),
        (12, 8),
        (150, 8),
        (600, 80),
        (20, 1500),
        (6000, 250),
        (6000, 250),
        DOCUMENT_SHAPE,
    ];
    record_with_faults(Cluster::builder().separate_hosts(), &shapes, 1, false, inject_owner_faults);
}

#[test]
fn witnessed_writes_are_linearizable() {
    let shapes = [(12, 8), (600, 80), (20, 1500), (20, 1500)];
    record_with_faults(Cluster::builder(), &shapes, 1, false, inject_witness_faults);
}

#[test]
fn large_records_are_linearizable_under_faults() {
    record_with_faults(Cluster::builder(), &[(12, 8); 2], 1, true, |cluster, generator, _| {
        run_schedule(cluster, generator, FAULTS, inject_fault);
    });
}

#[test]
fn checker_rejects_each_kind_of_violation() {
    let cluster = Cluster::builder().compute_nodes(1).start();
    assert!(cluster.connect().call(["CONFIG", "SET", "script-time-limit", "100"]).is_ok());
    let group = KeyGroup {
        tag: "{t}".to_owned(),
        member_count: 10,
        member_length: 4,
        has_large_records: false,
        has_documents: false,
    };
    let addresses = cluster.get_addresses(Role::Compute);
    let mut recorder = Recorder::new(&addresses, &group, 1, ChaCha8Rng::seed_from_u64(1));
    recorder.fill_keys();
    (0..50).for_each(|_| recorder.send_random_pipeline(true));
    let (order, model) =
        (recorder.read_write_order(), ReferenceServer::start("valkey-server", &[]));
    let (first_id, last_id, length) = (order[0], order[order.len() - 1], order.len() as i64);
    let find_violation = |modify: &dyn Fn(&mut History, &mut Vec<i64>)| {
        let (mut history, mut order) = (recorder.history.clone(), order.clone());
        modify(&mut history, &mut order);
        let result = checker::check_history(&history, &order, &model);
        result.map_or_else(|violation| format!("{violation:#}"), |()| String::new())
    };
    let add_read = |history: &mut History, length: i64| {
        let (command, interval) = (split_command("LLEN {t}order"), Instant::now()..Instant::now());
        history.reads.push(Read {
            command,
            interval,
            preceding_write_id: None,
            reply: length.into(),
        });
    };
    let set_outcome = |history: &mut History, id, outcome| {
        history.writes.get_mut(&id).unwrap().outcome = outcome;
    };
    let read_unanswered_write = |lengths: [i64; 2]| {
        find_violation(&|history, _| {
            history.reads.clear();
            set_outcome(history, last_id, Outcome::NoReply);
            lengths.iter().for_each(|&length| add_read(history, length));
        })
    };

    assert_eq!(find_violation(&|history, _| add_read(history, length)), "");
    assert_eq!(read_unanswered_write([length - 1, length]), "");
    assert!(read_unanswered_write([length, length - 1]).starts_with("read"));
    assert!(find_violation(&|history, _| add_read(history, length - 1)).starts_with("read"));
    assert!(find_violation(&|history, _| add_read(history, length + 1)).starts_with("read"));
    assert!(find_violation(&|_, order| _ = order.pop()).contains("is lost"));
    assert!(find_violation(&|_, order| order.push(last_id)).contains("twice"));
    assert!(find_violation(&|_, order| order.swap(0, 1)).contains("already completed"));
    let refuse_write = |history: &mut History, _: &mut _| {
        set_outcome(history, first_id, Outcome::Refused("MOVED".to_owned()));
    };
    assert!(find_violation(&refuse_write).contains("after MOVED"));
    let tear_transaction = |history: &mut History, _: &mut _| {
        set_outcome(history, first_id, Outcome::Unknown);
        history.writes.get_mut(&first_id).unwrap().commands.truncate(30);
    };
    assert!(find_violation(&tear_transaction).contains("expected"));
}
